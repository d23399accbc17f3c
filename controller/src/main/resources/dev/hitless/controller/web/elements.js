// Builds the page from nodes, never from markup, so that no name or comment can inject any.

export const byId = (id) => document.getElementById(id);

export const element = (tag, attributes, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const shape = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function fill(node, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.append(...children.flat());
  return node;
}

export const quiet = (text) => element("p", { class: "quiet" }, text);

export const key = (kind) => element("span", { class: `key ${kind}` });

export function table(headings, rows, whenEmpty = "None.") {
  if (rows.length === 0) return quiet(whenEmpty);
  const row = (tag, cells) => element("tr", {}, cells.map((cell) => element(tag, {}, cell)));
  return element("table", {}, row("th", headings), rows.map((cells) => row("td", cells)));
}

/** Leaves alone what hasn't changed, so that a refresh doesn't undo a selection or a focus. */
export function show(id, ...children) {
  const parent = byId(id);
  const fresh = fill(parent.cloneNode(false), {}, children);
  if (!fresh.isEqualNode(parent)) parent.replaceChildren(...fresh.childNodes);
}

/** What is selected lives in the address, so that any view can be bookmarked. */
export const selection = () => new URLSearchParams(location.hash.slice(1));

export const tenantLink = (tenant, version, text = tenant) =>
  element("a", { href: `#${new URLSearchParams(version ? { tenant, version } : { tenant })}` }, text);

export const switchLink = (id) => element("a", { href: `#switch=${id}` }, id);

export const clock = (time) => new Date(time).toLocaleTimeString([], { hourCycle: "h23" });
