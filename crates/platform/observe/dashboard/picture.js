// The water-level picture: a bar for each node, largest first, with one path for each part of all the bars.

import { byId, count, html, percent, shortened, size, sum, svg, whole } from "./words.js";

// From the bottom of a bar to its top. The water level lies on top of the free part.
const PARTS = [
  { name: "Copies", field: "copied_bytes", meaning: "new and hot data" },
  { name: "Stripes", field: "striped_bytes", meaning: "cold data, parity" },
  { name: "Garbage", field: "garbage_bytes", meaning: "awaits cleaning" },
  { name: "Free", field: "free_bytes", meaning: "will take writes" },
  { name: "Reserve", field: "reserve_bytes", meaning: "for cleaning" },
  { name: "Headroom", field: "headroom_bytes", meaning: "for a rebuild" },
  { name: "Stranded", field: "stranded_bytes", meaning: "has no partner" },
];
const UNDER_WATER = PARTS.slice(0, 4);
const MARGIN = { left: 62, right: 44, top: 24, bottom: 42 };
const LETTER_WIDTH = 7.2;
// A bar narrower than this is labelled along with the others of its size.
const NAMED_WIDTH = 58;
const TIP_WIDTH = 220;

const isMember = (node) => node.state !== "lost" && !node.draining;
const toneOf = (node) => (node.state === "lost" ? "bad" : "wary");
const styleOf = (part) => part.name.toLowerCase();
const swatch = (part) => svg("svg", { class: "swatch" }, svg("rect", { class: styleOf(part), width: 13, height: 13 }));
const box = (bar, top, bottom) => `M${bar.x} ${top}h${bar.width}V${bottom}h${-bar.width}z`;

let pointerX = null;

function troubleOf(node) {
  if (node.state !== "lost" && node.maintenance_seconds !== null) return "maintenance";
  if (node.state !== "up") return node.state;
  if (node.draining) return "draining";
  const unhealthy = node.disks.find((disk) => stateOf(disk) !== "active");
  return unhealthy ? `disk ${stateOf(unhealthy)}` : null;
}

// A failed disk's state carries its reason, so it is an object and not a word.
const stateOf = (disk) => (typeof disk.state === "string" ? disk.state : "failed");

function diskSummary(disk) {
  const errors = disk.errors.read + disk.errors.write + disk.errors.checksum;
  const state = stateOf(disk) === "active" ? `${percent(disk.busy_share)} busy` : stateOf(disk);
  return errors > 0 ? `${state}, ${count(errors, "error")}` : state;
}

export function drawPicture(status, copies) {
  const picture = byId("picture");
  const plot = layOut(status.nodes, copies, picture.getBoundingClientRect());
  const cursor = svg("path", { class: "cursor" });
  picture.replaceChildren(...axis(plot), ...parts(plot), ...absentees(plot), ...level(plot), ...names(plot), ...flags(plot), cursor);
  const point = (x) => showTip(plot, cursor, (pointerX = x));
  picture.onpointermove = (event) => point(event.clientX - picture.getBoundingClientRect().left);
  picture.onpointerleave = () => point(null);
  point(pointerX);
  byId("legend").replaceChildren(...PARTS.map((part) => legendEntry(part, plot.members)));
}

function layOut(nodes, copies, frame) {
  const byName = new Intl.Collator("en", { numeric: true }).compare;
  const [left, right, floor] = [MARGIN.left, frame.width - MARGIN.right, frame.height - MARGIN.bottom];
  const pitch = (right - left) / Math.max(nodes.length, 1);
  // Bars too thin to tell apart merge into a shore, which is smooth only if the fullest come first.
  const fuller = (a, b) => (pitch < 6 ? b.used_bytes - a.used_bytes : 0);
  const sorted = nodes.toSorted((a, b) => b.capacity_bytes - a.capacity_bytes || fuller(a, b) || byName(a.name, b.name));
  const gap = pitch < 6 ? 0 : Math.max(1, pitch * 0.14);
  const bars = sorted.map((node, index) => {
    const x = left + index * pitch + gap / 2;
    return { node, space: node.space[copies], x, width: pitch - gap, middle: x + (pitch - gap) / 2 };
  });
  const tallest = sorted[0]?.capacity_bytes ?? 1;
  const y = (bytes) => floor - (bytes / tallest) * (floor - MARGIN.top);
  return { bars, members: bars.filter((bar) => isMember(bar.node)), left, right, floor, pitch, tallest, y };
}

function axis({ left, right, tallest, y }) {
  const step = 2 ** Math.ceil(Math.log2(Math.max(tallest / 6, 1)));
  return Array.from({ length: Math.floor(tallest / step) + 1 }, (_, index) => index * step).flatMap((bytes) => [
    svg("path", { class: "rule", d: `M${left} ${Math.round(y(bytes)) + 0.5}H${right}` }),
    svg("text", { class: "tick", x: left - 8, y: y(bytes) + 4 }, bytes ? size(bytes) : "0"),
  ]);
}

const heightOf = (bar, someParts) => sum(someParts, (part) => bar.space[part.field]);

function parts({ members, y }) {
  return PARTS.map((part, index) => {
    const edge = (bar, partsBelow) => y(heightOf(bar, PARTS.slice(0, partsBelow)));
    return svg("path", { class: styleOf(part), d: members.map((bar) => box(bar, edge(bar, index + 1), edge(bar, index))).join("") });
  });
}

// A node that is lost or draining is an outline, filled with what still has to be made again elsewhere.
function absentees({ bars, pitch, floor, y }) {
  const words = ({ node, middle }) => {
    const label = (text, above) => svg("text", { class: "flag", x: middle, y: y(node.used_bytes) - above }, text);
    const fits = pitch >= NAMED_WIDTH + 16 && node.used_bytes > 0 && y(node.used_bytes) - y(node.capacity_bytes) > 44;
    return fits ? [label(size(node.used_bytes), 22), label(node.state === "lost" ? "to rebuild" : "to move", 8)] : [];
  };
  return bars.filter((bar) => !isMember(bar.node)).map((bar) =>
    svg("g", { class: toneOf(bar.node) },
      svg("path", { class: "absent", d: box(bar, y(bar.node.capacity_bytes), floor) }),
      svg("path", { class: "owed", d: box(bar, y(bar.node.used_bytes), floor) }),
      ...words(bar)));
}

// How high each node will stand when new data is refused. It breaks off at a node that is not a member.
function level({ members, pitch, right, y }) {
  if (members.length === 0) return [];
  const height = (bar) => y(heightOf(bar, UNDER_WATER));
  const steps = members.map((bar, index) => {
    const isJoined = index > 0 && bar.x - members[index - 1].x < Math.max(1.5 * pitch, 6);
    const start = isJoined ? `H${bar.middle - pitch / 2}V${height(bar)}` : `M${bar.x} ${height(bar)}`;
    return `${start}H${bar.x + bar.width}`;
  });
  const name = (word, below) => svg("text", { class: "level-name", x: right + 6, y: height(members.at(-1)) + below }, word);
  return [svg("path", { class: "level", d: steps.join("") }), name("water", -3), name("level", 10)];
}

function names({ bars, pitch, floor }) {
  const label = (x, first, second) => [
    svg("text", { class: "name", x, y: floor + 21 }, first),
    svg("text", { x, y: floor + 36 }, second),
  ];
  if (pitch >= NAMED_WIDTH) {
    const most = Math.floor(pitch / LETTER_WIDTH);
    return bars.flatMap(({ node, middle }) => label(middle, shortened(node.name, most), size(node.capacity_bytes)));
  }
  let taken = 0;
  return [...Map.groupBy(bars, (bar) => size(bar.node.capacity_bytes))].flatMap(([capacity, alike]) => {
    const [from, to] = [alike[0].x + 1, alike.at(-1).x + alike.at(-1).width - 1];
    if ((from + to - NAMED_WIDTH) / 2 < taken) return [];
    taken = (from + to + NAMED_WIDTH) / 2;
    const who = alike.length === 1 ? shortened(alike[0].node.name, 8) : count(alike.length, "node");
    return [svg("path", { class: "bracket", d: `M${from} ${floor + 2}v4H${to}v-4` }), ...label((from + to) / 2, capacity, who)];
  });
}

// Every node in trouble gets a dot, however thin its bar, and words where there is room for them.
function flags({ bars, pitch, y }) {
  let taken = 0;
  return bars.filter((bar) => troubleOf(bar.node)).map(({ node, middle }) => {
    const words = pitch >= NAMED_WIDTH ? troubleOf(node) : `${shortened(node.name, 12)} ${troubleOf(node)}`;
    const [top, reach] = [y(node.capacity_bytes), (words.length * LETTER_WIDTH) / 2];
    const flag = svg("g", { class: toneOf(node) }, svg("circle", { class: "flag", cx: middle, cy: top, r: 3.5 }));
    if (middle - reach >= taken) {
      taken = middle + reach;
      flag.append(svg("text", { class: "flag", x: middle, y: top - 9 }, words));
    }
    return flag;
  });
}

function legendEntry(part, members) {
  const total = size(sum(members, (bar) => bar.space[part.field]));
  return html("div", {}, html("dt", {}, swatch(part), part.name), html("dd", {}, html("b", {}, total), html("p", {}, part.meaning)));
}

function showTip({ bars, left, right, pitch, floor, y }, cursor, x) {
  const [tip, bar] = [byId("tip"), x === null ? undefined : bars[Math.floor((x - left) / pitch)]];
  tip.hidden = !bar;
  cursor.setAttribute("d", bar ? box(bar, y(bar.node.capacity_bytes), floor) : "");
  if (!bar) return;
  const { node, space } = bar;
  const row = (value, ...label) => html("p", {}, ...label, html("span", {}, value));
  tip.replaceChildren(
    html("strong", {}, `${node.name} · ${size(node.capacity_bytes)} · ${troubleOf(node) ?? "up"}`),
    ...PARTS.toReversed().map((part) => row(size(space[part.field]), swatch(part), part.name)),
    row(node.domain, "Domain"),
    row(whole(node.load.reads_per_second), "Reads a second"),
    ...node.disks.map((disk) => row(diskSummary(disk), shortened(disk.path.split("/").at(-1), 14))),
  );
  tip.style.left = `${x + 16 + TIP_WIDTH < right ? x + 16 : x - 16 - TIP_WIDTH}px`;
}
