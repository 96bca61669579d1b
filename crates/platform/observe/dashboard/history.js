// The last hour: the p99 of reads and writes above, and the data that lacked its redundancy below.

import { byId, latency, size, svg } from "./words.js";

// The plot covers the first of these numbers of seconds that holds the whole record.
const SPANS = [360, 720, 1800, 3600];
// Points come every 5 s. A longer wait means that no controller answered, and the line is broken there.
const LONGEST_STEP = 9;
const MARGIN = { left: 62, right: 8 };
const LATENCY = { top: 10, bottom: 130 };
const REPAIR = { top: 156, bottom: 212 };
const GOAL_SECONDS = 0.01;

let points = [];
let span = SPANS[0];
let x = () => 0;

// Splits the points into stretches that have a value and no gap.
function stretches(valueOf) {
  const all = [];
  points.forEach((point, index) => {
    if (valueOf(point) === null) return;
    const last = points[index - 1];
    if (!last || valueOf(last) === null || last.seconds_ago - point.seconds_ago > LONGEST_STEP) all.push([]);
    all.at(-1).push([x(point.seconds_ago).toFixed(1), valueOf(point).toFixed(1)]);
  });
  return all;
}

const rule = (y, words, kind = "rule") => [
  svg("path", { class: kind, d: `M${x(span)},${y}H${x(0)}` }),
  svg("text", { class: "tick", x: MARGIN.left - 8, y: y + 4 }, words),
];

// The scale is logarithmic, in whole powers of ten, and always shows the goal.
function latencies() {
  const values = points.flatMap((point) => [point.read_p99_seconds, point.write_p99_seconds]).filter((value) => value > 0);
  const low = Math.floor(Math.log10(Math.min(...values, GOAL_SECONDS / 10)));
  const high = Math.ceil(Math.log10(Math.max(...values, GOAL_SECONDS * 2)));
  const y = (seconds) => LATENCY.bottom - ((Math.log10(seconds) - low) / (high - low)) * (LATENCY.bottom - LATENCY.top);
  const powers = Array.from({ length: high - low + 1 }, (_, step) => Number(`1e${low + step}`));
  const line = (kind) => {
    const valueOf = (point) => (point[`${kind}_p99_seconds`] > 0 ? y(point[`${kind}_p99_seconds`]) : null);
    // The stub at the end makes a stretch of one point visible.
    return svg("path", { class: `${kind}s`, d: stretches(valueOf).map((stretch) => `M${stretch.join("L")}h0`).join("") });
  };
  return [...powers.flatMap((power) => rule(y(power), latency(power), power === GOAL_SECONDS ? "goal" : "rule")), line("write"), line("read")];
}

function repairs() {
  const most = Math.max(...points.map((point) => point.degraded_bytes), 0);
  const y = (point) => REPAIR.bottom - (point.degraded_bytes / (most || 1)) * (REPAIR.bottom - REPAIR.top);
  const area = (stretch) => `M${stretch[0][0]},${REPAIR.bottom}L${stretch.join("L")}V${REPAIR.bottom}z`;
  const middle = { x: x(span / 2), y: (REPAIR.top + REPAIR.bottom) / 2 + 4 };
  return [
    ...rule(REPAIR.bottom, "0"),
    ...(most > 0 ? rule(REPAIR.top, size(most)) : [svg("text", middle, points.length ? "Nothing was degraded." : "Nothing has been recorded yet.")]),
    svg("path", { class: "degraded", d: most > 0 ? stretches(y).map(area).join("") : "" }),
  ];
}

export function drawHistory(latest = points) {
  points = latest;
  const plot = byId("history");
  const width = plot.clientWidth - MARGIN.left - MARGIN.right;
  span = SPANS.find((seconds) => seconds >= (points[0]?.seconds_ago ?? 0)) ?? SPANS.at(-1);
  x = (secondsAgo) => MARGIN.left + width * (1 - secondsAgo / span);
  const times = (width > 500 ? [6, 5, 4, 3, 2, 1, 0] : [6, 3, 0]).map((sixths) => (sixths * span) / 360).map((minutes) =>
    svg("text", { class: minutes ? "" : "tick", x: x(minutes * 60), y: REPAIR.bottom + 18 }, minutes ? `${minutes} min ago` : "now"),
  );
  plot.replaceChildren(...latencies(), ...repairs(), ...times, svg("path", { id: "history-cursor" }));
}

// Tells the figures of the point under the pointer.
function point(event) {
  const offset = event.clientX - byId("history").getBoundingClientRect().left;
  const distance = (each) => Math.abs(x(each.seconds_ago) - offset);
  const nearest = points.reduce((best, each) => (distance(each) < distance(best) ? each : best), points[0]);
  const isNear = event.type === "pointermove" && nearest && distance(nearest) < 20;
  byId("history-cursor")?.setAttribute("d", isNear ? `M${x(nearest.seconds_ago)},${LATENCY.top}V${REPAIR.bottom}` : "");
  byId("history-words").replaceChildren(isNear ? describe(nearest) : "");
}

function describe({ seconds_ago: ago, read_p99_seconds: read, write_p99_seconds: write, degraded_bytes: degraded }) {
  const time = new Date(Date.now() - ago * 1000).toLocaleTimeString();
  return `${time}: reads ${latency(read)}, writes ${latency(write)}, ${size(degraded)} degraded`;
}

for (const type of ["pointermove", "pointerleave"]) byId("history").addEventListener(type, point);
new ResizeObserver(() => drawHistory()).observe(byId("history"));
