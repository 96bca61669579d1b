// The table of volumes, which can be searched and sorted.

import { byId, count, html, latency, size, whole } from "./words.js";

const FIRST_ROWS = 15;
const MORE_ROWS = 100;
const SLOW_SECONDS = 0.01;
const NONE = "–";

const faint = (words) => html("span", { class: "faint" }, words);
const p99 = (seconds) => html("span", { class: seconds >= SLOW_SECONDS ? "wary" : "" }, latency(seconds));

function attachment({ attached_at: at, migrating_to: to, owner }) {
  if (to) return [`migrating from ${at ?? owner ?? NONE} to ${to}`];
  if (at) return [`attached at ${at}`];
  return [faint(owner ? `none; served by ${owner}` : "none")];
}

// A column of figures is set flush right, and sorted with the largest first.
const COLUMNS = [
  { heading: "Volume", key: (v) => v.name, cell: (v) => [v.name, ...(v.origin ? [faint(` from ${v.origin}`)] : [])] },
  { heading: "Tenant", key: (v) => v.tenant ?? "", cell: (v) => [v.tenant ?? NONE] },
  { heading: "Stored", figure: true, key: (v) => v.stored_bytes, cell: (v) => [size(v.stored_bytes), faint(` of ${size(v.size_bytes)}`)] },
  { heading: "Op/s", figure: true, key: (v) => v.ops_per_second, cell: (v) => (v.ops_per_second ? [...(v.is_capped ? [faint("capped ")] : []), whole(v.ops_per_second)] : [NONE]) },
  { heading: "Bandwidth", figure: true, key: (v) => v.bytes_per_second, cell: (v) => [v.bytes_per_second ? `${size(v.bytes_per_second)}/s` : NONE] },
  { heading: "Read p99", figure: true, key: (v) => v.read_p99_seconds, cell: (v) => [p99(v.read_p99_seconds)] },
  { heading: "Write p99", figure: true, key: (v) => v.write_p99_seconds, cell: (v) => [p99(v.write_p99_seconds)] },
  { heading: "Attachment", key: (v) => v.attached_at ?? "", cell: attachment },
  { heading: "Snapshots", figure: true, key: (v) => v.snapshots, cell: (v) => (v.snapshots ? [whole(v.snapshots), faint(` in ${size(v.snapshot_raw_bytes)} raw`)] : [NONE]) },
];

const names = new Intl.Collator("en", { numeric: true });
const search = byId("volume-search");
let volumes = { count: 0, listed: [] };
let order = COLUMNS[3];
let rows = FIRST_ROWS;

function compare(a, b) {
  const first = order.figure ? order.key(b) - order.key(a) : names.compare(order.key(a), order.key(b));
  return first || names.compare(a.name, b.name);
}

function summary(found, shown) {
  if (volumes.count === 0) return "There are no volumes.";
  const unlisted = volumes.count > volumes.listed.length ? ` Only the ${whole(volumes.listed.length)} busiest of ${whole(volumes.count)} are known here.` : "";
  if (found === 0) return `No volume matches.${unlisted}`;
  return `${shown < found ? `${whole(shown)} of ` : ""}${count(found, "volume")}.${unlisted}`;
}

export function showVolumes(latest = volumes) {
  volumes = latest;
  const wanted = search.value.trim().toLowerCase();
  const matches = (v) => [v.name, v.tenant, v.owner, v.attached_at, v.origin].some((text) => text?.toLowerCase().includes(wanted));
  const found = volumes.listed.filter(matches).sort(compare);
  const cells = (volume) => COLUMNS.map((column) => html("td", { class: column.figure ? "figure" : "" }, ...column.cell(volume)));
  byId("volume-rows").replaceChildren(...found.slice(0, rows).map((volume) => html("tr", {}, ...cells(volume))));
  byId("volume-words").replaceChildren(summary(found.length, Math.min(rows, found.length)));
  byId("volume-more").hidden = found.length <= rows;
  headings.forEach((heading, index) => (heading.ariaSort = COLUMNS[index] !== order ? null : order.figure ? "descending" : "ascending"));
}

const headings = COLUMNS.map((column) => {
  const button = html("button", { type: "button" }, column.heading);
  button.addEventListener("click", () => {
    order = column;
    showVolumes();
  });
  return html("th", { class: column.figure ? "figure" : "" }, button);
});

byId("volume-headings").append(...headings);
byId("volume-more").addEventListener("click", () => {
  rows += MORE_ROWS;
  showVolumes();
});
search.value = new URLSearchParams(location.search).get("volume") ?? "";
search.addEventListener("input", () => showVolumes());
