// Every element is made here, and every string becomes a text node. So users' data is never markup.

const svgTags = new Set(["svg", "g", "path", "line", "text"]);

// These would hide in a name, or make the text around it read backward.
const unseen = /[\0-\x08\x0b\x0c\x0e-\x1f\x7f-\x9f\u061c\u200b\u200e\u200f\u202a-\u202e\u2060\u2066-\u2069\ufeff]/g;
const spelled = (char) => `\\u${char.charCodeAt(0).toString(16).padStart(4, "0")}`;

// h makes an element from "tag#id.class", attributes if there are any, and children. Falsy ones but 0 are left out.
export function h(selector, ...children) {
  const [name, ...classes] = selector.split(".");
  const [tag, id] = name.split("#");
  const element = svgTags.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  const given = children[0]?.constructor === Object ? children.shift() : {};
  for (const [attribute, value] of Object.entries({ id, class: classes.join(" ") || null, ...given })) {
    if (typeof value === "function") element[attribute] = value;
    else if (value != null && value !== false) element.setAttribute(attribute, value);
  }
  for (const child of children.flat(Infinity)) {
    if (child instanceof Node) element.append(child);
    else if (child || child === 0) element.append(String(child).replace(unseen, spelled));
  }
  return element;
}

// patch gives a parent new children, and touches only what differs, so that a page can refresh under
// its reader's focus and selection. An element with data-key looks after itself while its key stays the same.
export function patch(parent, ...children) {
  const fresh = [...h("div", children).childNodes];
  while (parent.childNodes.length > fresh.length) parent.lastChild.remove();
  fresh.forEach((next, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(next);
    else if (old.nodeName !== next.nodeName || old.dataset?.key !== next.dataset?.key) old.replaceWith(next);
    else if (old instanceof Text) old.data !== next.data && (old.data = next.data);
    else if (old.dataset.key === undefined) update(old, next);
  });
}

function update(old, next) {
  for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of next.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  old.onclick = next.onclick;
  patch(old, [...next.childNodes]);
}
