// Text from the server reaches the page only through text nodes and attributes.

const numberFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

const upperBoundFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3, roundingMode: "ceil" });

export const UNKNOWN = "–";
export const getElement = (id) => document.getElementById(id);
export const formatNumber = (value) => (Number.isFinite(value) ? numberFormat.format(value) : UNKNOWN);

export const formatUpperBound = (value) => upperBoundFormat.format(value);

export function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/**
 * Makes the children of `parent` equal to `children`. It edits the existing nodes, so that the focus
 * and the selection stay. Selected text keeps its value until it is deselected.
 */
export function updateChildren(parent, children) {
  const selection = getSelection();
  const selectedRange = selection.isCollapsed ? null : selection.getRangeAt(0);
  patchChildren(parent, children.map((child) => (child instanceof Node ? child : new Text(child))), selectedRange);
}

function patchChildren(parent, sources, selectedRange) {
  const targets = [...parent.childNodes];
  for (const target of targets.slice(sources.length)) target.remove();
  for (const [index, source] of sources.entries()) {
    const target = targets[index];
    if (!target) {
      parent.append(source);
    } else if (target.nodeName !== source.nodeName || target.dataset?.key !== source.dataset?.key) {
      target.replaceWith(source);
    } else if (target instanceof Element) {
      patchAttributes(target, source);
      patchChildren(target, [...source.childNodes], selectedRange);
    } else if (target.data !== source.data && !selectedRange?.intersectsNode(target)) {
      target.data = source.data;
    }
  }
}

function patchAttributes(target, source) {
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    if (target.getAttribute(name) !== value) target.setAttribute(name, value);
  }
}
