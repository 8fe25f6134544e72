// Real handsets' own pages, each framed from its own process.

import { h, theirs } from "../shared/dom.js";

const SAME_MACHINE = /^http:\/\/127\.0\.0\.1:\d+$/;

function phone(valley, name, role, view, ...controls) {
  const index = valley.nodes.findIndex((node) => node.members[0]?.name === name);
  const frame = h("iframe", { title: `${name}’s handset` });
  let link;
  const open = (address) => frame.contentWindow.location.replace(new URL(address, link));
  return {
    index,
    open,
    element: h("section.phone", {}, h("div.caption", {}, h("h2", {}, theirs(name), h("small", {}, ` ${role}`)), controls), frame),
    draw({ nodes }) {
      if (!nodes[index].link || nodes[index].link === link) return;
      link = nodes[index].link;
      frame.src = `${link}/${view}`;
    },
  };
}

export function phones(valley, mischief) {
  let code;
  const scan = h("button.small", { disabled: true, onclick: () => shopper.open(new URL(code).hash) }, "Scan code");
  const words = h("p.note");
  const lose = async () => {
    const { name, members } = valley.nodes[shopper.index];
    await mischief({ do: "lose", node: name });
    words.replaceChildren(`${valley.shopper}’s recovery words: `, h("code", {}, members[0].words));
  };
  const shopper = phone(valley, valley.shopper, "shopper", "home", h("button.small.plain", { onclick: lose }, "Lose it"), scan);
  const stall = phone(valley, valley.stallholder, "cheese stall", "till");
  const third = phone(valley, "Cleo", "and Dan, at the farm", "home");
  shopper.element.append(words);
  addEventListener("message", ({ origin, data }) => {
    if (SAME_MACHINE.test(origin) && data.code) [code, scan.disabled] = [data.code, false];
  });
  const all = [shopper, stall, third];
  return { element: h("div.phones", {}, all.map((one) => one.element)), draw: (now) => all.forEach((one) => one.draw(now)) };
}
