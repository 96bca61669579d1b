// Figures as words, and words as elements. Text enters the page only as text nodes, so it is never markup.

const UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
const MAX_NAMES = 5;

const threeDigits = (value) => String(Number(value.toFixed(value >= 100 ? 0 : value >= 10 ? 1 : 2)));

export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);
export const whole = (value) => Math.round(value).toLocaleString("en");
export const count = (value, noun) => `${whole(value)} ${noun}${value === 1 ? "" : "s"}`;
// Rounded down, so that 100% means all.
export const percent = (share, decimals = 0) => `${(Math.floor(share * 10 ** (2 + decimals)) / 10 ** decimals).toFixed(decimals)}%`;

export function size(bytes) {
  const power = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${threeDigits(bytes / 1024 ** power)} ${UNITS[power]}`;
}

export function latency(seconds) {
  if (seconds === 0) return "–";
  if (seconds < 1e-3) return `${whole(seconds * 1e6)} µs`;
  return seconds < 1 ? `${threeDigits(seconds * 1e3)} ms` : `${threeDigits(seconds)} s`;
}

// A bound is a promise, so it is rounded up.
export function within(seconds) {
  const minutes = Math.ceil(seconds / 60);
  if (seconds < 120) return `${seconds} s`;
  return minutes < 120 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

export function someOf(names) {
  const rest = names.length - MAX_NAMES;
  return names.slice(0, MAX_NAMES).join(", ") + (rest > 0 ? ` and ${rest} more` : "");
}

export const shortened = (text, most) => (text.length > most ? `${text.slice(0, most - 1)}…` : text);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
export const byId = (id) => document.getElementById(id);
