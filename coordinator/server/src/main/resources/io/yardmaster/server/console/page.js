// Formats values and updates the page. Text from the cluster enters it only as textContent.
const SMALL_NUMBER_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });
const LARGE_NUMBER_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

export const find = (selector) => document.querySelector(selector);
export const setText = (selector, text) => updateText(find(selector), text);
export const formatTime = (millis) => new Date(millis).toLocaleString("sv");
export const formatNumber = (value) => (value < 100 ? SMALL_NUMBER_FORMAT : LARGE_NUMBER_FORMAT).format(value);
export const formatOptional = (value, format) => (value == null ? "–" : format(value));

export function formatMillis(millis) {
  return millis < 1000 ? `${formatNumber(millis)} ms` : `${formatNumber(millis / 1000)} s`;
}

/** Leaves unchanged text alone, because an assignment clears the selection in it. */
export function updateText(element, text) {
  if (element.textContent !== String(text)) element.textContent = text;
}

/** Keeps the elements that `parent` has, so that a selection in unchanged text survives. */
export function updateChildren(parent, tagName, items, updateChild) {
  while (parent.children.length > items.length) parent.lastElementChild.remove();
  items.forEach((item, index) =>
    updateChild(parent.children[index] ?? parent.appendChild(document.createElement(tagName)), item));
}

export function renderRows(selector, rows) {
  updateChildren(find(selector), "tr", rows, (row, cells) => updateChildren(row, "td", cells, updateText));
}
