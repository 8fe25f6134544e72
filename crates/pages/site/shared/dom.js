// Elements are built from values and never from markup, so no name or message can become part of the page.

import { plainDigits } from "./format.js";
import { said } from "./said.js";

const SVG = "http://www.w3.org/2000/svg";

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (value !== false && value != null) element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...present(children));
  return element;
}

const present = (children) => children.flat(Infinity).filter((child) => child || child === 0);

/** `h("a.button.plain", { href }, "Back")`. Children that are false, null or empty are left out. */
export function h(selector, attributes = {}, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = fill(document.createElement(tag), attributes, children);
  element.classList.add(...classes);
  return element;
}

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS(SVG, tag), attributes, children);

/** A line drawing on a grid of 24 by 24. */
export const icon = (d) =>
  svg("svg", { class: "icon", viewBox: "0 0 24 24", "aria-hidden": "true" }, svg("path", { d }));

/** What a member wrote or is called. Its direction cannot spill into the words around it. */
export const theirs = (words) => h("bdi", {}, words);

/** A state in a word, a shape and a colour. `tone` is good, waiting, bad or quiet. */
export const badge = (tone, words) => h(`span.badge.${tone}`, {}, words);

const shown = new WeakMap();

/** Redraws `parent` only if `data` has changed, so that focus and a screen reader's place survive. */
export function show(parent, data, draw) {
  const signature = JSON.stringify(data);
  if (shown.get(parent) === signature) return;
  shown.set(parent, signature);
  parent.replaceChildren(...present([draw(data)]));
}

/** The same for a list: only the items that changed are drawn again. */
export function showEach(parent, items, draw) {
  const old = new Map([...parent.children].map((row) => [shown.get(row), row]));
  const rows = items.map((item) => {
    const signature = JSON.stringify(item);
    const row = old.get(signature) ?? draw(item);
    old.delete(signature);
    shown.set(row, signature);
    return row;
  });
  const kept = new Set(rows);
  [...parent.children].filter((row) => !kept.has(row)).forEach((row) => row.remove());
  rows.forEach((row, place) => {
    if (parent.children[place] !== row) parent.insertBefore(row, parent.children[place] ?? null);
  });
}

let fields = 0;

/** An input with its label. With `rows` among the attributes it is a text area. */
export function field(label, attributes, hint) {
  const id = `field-${++fields}`;
  const described = hint && `${id}-hint`;
  const tag = attributes.rows ? "textarea" : "input";
  return h("div.field", {},
    h("label", { for: id }, label),
    hint && h("small", { id: described }, hint),
    h(tag, { id, autocomplete: "off", "aria-describedby": described, ...attributes }));
}

/** A list to pick from, with its label. Each option is `[value, words]`. */
export function choice(label, name, options, chosen) {
  const id = `field-${++fields}`;
  return h("div.field", {},
    h("label", { for: id }, label),
    h("select", { id, name }, options.map(([value, words]) => h("option", { value, selected: value === chosen }, words))));
}

/** The API's errors read `field: what is wrong: the cure`. */
export function sentence(error) {
  const words = said(error.message.replace(/^[a-z_]+: /, ""));
  return words[0].toUpperCase() + words.slice(1) + (/[.?]$/.test(words) ? "" : ".");
}

/** What is in the form's fields, and the name and value of the button that was pressed. */
function valuesOf(element, button) {
  const values = Object.fromEntries(new FormData(element));
  for (const { name, value } of element.querySelectorAll("[inputmode=numeric]")) values[name] = plainDigits(value);
  return button?.name ? { ...values, [button.name]: button.value } : values;
}

/** The code of a key that an input method has taken. Safari marks the Enter that picks a word in no other way. */
const INPUT_METHODS_KEY = 229;

// That Enter reaches no field and no form.
addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || !(event.isComposing || event.keyCode === INPUT_METHODS_KEY)) return;
  event.preventDefault();
  event.stopPropagation();
}, { capture: true });

/**
 * Calls `submit(values, form)`, and ignores taps until it is done. Whatever it throws is shown as a
 * sentence above the last child, and what was typed stays.
 */
export function form(submit, ...children) {
  const problem = h("p.problem", { role: "alert" });
  const onsubmit = async (event) => {
    event.preventDefault();
    if (element.ariaBusy) return;
    element.ariaBusy = "true";
    problem.textContent = "";
    try {
      await submit(valuesOf(element, event.submitter), element);
    } catch (error) {
      problem.textContent = sentence(error);
      element.elements[error.message.split(":")[0]]?.focus?.();
      problem.scrollIntoView({ block: "nearest" });
    } finally {
      element.ariaBusy = null;
    }
  };
  const element = h("form", { novalidate: true, onsubmit }, children.slice(0, -1), problem, children.at(-1));
  return element;
}

/** A button that does something by itself. `look` may be `.plain` or `.danger`. */
export const action = (label, act, look = "") => form(act, h(`button${look}`, {}, label));

const voice = document.body.appendChild(h("p.unseen", { role: "status" }));

/** Tells a screen reader. */
export function announce(words) {
  voice.textContent = words;
}
