// Real handsets' own pages, each framed from its own process.

import { h, show, theirs } from "../shared/dom.js";
import { pocket } from "./pocket.js";

const SAME_MACHINE = /^http:\/\/127\.0\.0\.1:\d+$/;

/** `page` is a path and a view, like `/#/till`. */
function phone(valley, name, role, page, ...controls) {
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
      const [{ origin, hash }, [path, view]] = [new URL(link), page.split("#")];
      frame.src = origin + path + hash + view;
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
  const shopper = phone(valley, valley.shopper, "shopper", "/#/home", h("button.small.plain", { onclick: lose }, "Lose it"), scan);
  const stall = phone(valley, valley.stallholder, "cheese stall", "/#/till");
  const steward = phone(valley, valley.steward, "steward", "/site/steward/#/");
  shopper.element.firstChild.after(words);
  addEventListener("message", ({ origin, data }) => {
    if (SAME_MACHINE.test(origin) && data.code) [code, scan.disabled] = [data.code, false];
  });
  const all = [shopper, stall, steward];
  const pocketeer = valley.nodes.find((node) => node.pocket)?.members[0];
  const own = pocketeer && pocket(pocketeer, (link) => steward.open(`/site/steward/${new URL(link).hash}`));
  const others = h("p.others");
  const opener = ({ link, members }) =>
    h("a", { href: link, target: "_blank" }, theirs(members.map(({ name }) => name).join(" and ") || "A blank one, to join with"));
  return {
    element: h("div.phones", {}, own, all.map((one) => one.element), others),
    draw(now) {
      all.forEach((one) => one.draw(now));
      const rest = now.nodes.filter((node, index) => !node.relay && !node.pocket && all.every((one) => one.index !== index));
      show(others, rest, () => ["Open another handset:", rest.map(opener)]);
    },
  };
}
