// Building blocks for the panels. Text only ever becomes text nodes: some of it is a stranger's.

/** Makes an element. `style` is an object, and `on…` attributes are listeners. */
export const html = (tag, attributes, ...children) =>
  fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") Object.assign(element.style, value);
    else if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

/** Replaces the children, unless nothing has changed: that would lose a selection or the focus. */
export function show(parent, ...children) {
  const fresh = children.flat().filter(Boolean);
  const old = parent.childNodes;
  if (fresh.length === old.length && fresh.every((child, at) => child.isEqualNode(old[at]))) return;
  parent.replaceChildren(...fresh);
}

export const span = (style, ...children) => html("span", { class: style }, children);
export const empty = (text) => html("p", { class: "empty" }, text);
export const txLink = (txid) =>
  html("a", { class: "id", href: `#${txid}`, title: txid }, txid.slice(0, 12));

/** `columns` are `[title, class, cell(row)]`. */
export function table(columns, rows) {
  const line = (cells) => html("tr", {}, cells);
  const titles = columns.map(([title, style]) => html("th", { class: style }, title));
  const cells = (row) => columns.map(([, style, cell]) => html("td", { class: style }, cell(row)));
  return html("table", {}, html("thead", {}, line(titles)), html("tbody", {}, rows.map(cells).map(line)));
}

/** `parts` are `[class, share of the whole]`. */
export function bar(...parts) {
  const part = ([style, share]) => html("span", { class: style, style: { width: `${100 * share}%` } });
  return span("bar", parts.map(part));
}

/** Shows buttons of which one is pressed. `labels` maps each value to its text. */
export function choices(parent, labels, chosen, choose) {
  Object.entries(labels).forEach(([value, label], at) => {
    const button = parent.children[at] ?? parent.appendChild(html("button", { value }));
    button.textContent = label;
    button.setAttribute("aria-pressed", value === chosen);
    button.onclick = () => choose(value);
  });
}

const format = (options) => new Intl.NumberFormat("en", options).format;
export const whole = format({ maximumFractionDigits: 0 });
export const rounded = format({ maximumSignificantDigits: 3 });
export const rate = (value) => (value >= 100 ? whole(value) : rounded(value));
export const plural = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;
export const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;

/** 1,500 of "B" is "1.5 kB". */
export function scaled(value, unit) {
  const power = Math.min(4, Math.max(0, Math.floor(Math.log10(value * 1.0005) / 3)));
  return `${rounded(value / 1000 ** power)} ${["", "k", "M", "G", "T"][power]}${unit}`;
}

export function duration(seconds) {
  const units = [[86400, "d"], [3600, "h"], [60, "min"]];
  const [length, name] = units.find(([length]) => seconds >= 2 * length) ?? [1, "s"];
  return `${Math.floor(Math.max(0, seconds) / length)} ${name}`;
}
