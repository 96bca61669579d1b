// Fetches the status again and again, and fills in everything beside the picture.

import { drawHistory } from "./history.js";
import { drawPicture } from "./picture.js";
import { showVolumes } from "./volumes.js";
import { byId, count, html, latency, percent, size, someOf, sum, svg, whole, within } from "./words.js";

const REFRESH_MS = 2000;
const TIMEOUT_MS = 8000;
const TREND = { points: 60, width: 120, height: 26 };

const trends = { load: [], read: [], write: [], hits: [] };
let latest = null;

const say = (id, text) => byId(id).replaceChildren(text);

function judge(verdict, tone) {
  say("verdict", verdict);
  byId("verdict").className = tone;
  document.title = `Weir: ${verdict}`;
}

function warningsOf(status) {
  const about = (chosen, words) => {
    const names = status.nodes.filter(chosen).map((node) => node.name);
    return names.length ? [`${someOf(names)} ${names.length === 1 ? "is" : "are"} ${words}.`] : [];
  };
  return [
    ...status.warnings,
    ...about((node) => node.state === "lost", "lost, and no longer counted on"),
    ...about((node) => node.state === "suspect" && node.maintenance_seconds === null, "suspect, and given no new data"),
  ];
}

function showSummary(status) {
  const warnings = warningsOf(status);
  if (status.degraded_bytes > 0) judge("Degraded", "bad");
  else if (warnings.length > 0) judge("Needs attention", "wary");
  else judge("Healthy", "good");
  const up = status.nodes.filter((node) => node.state === "up").length;
  say("facts", [
    `${whole(up)} of ${count(status.nodes.length, "node")} up`,
    count(status.gateways.length, "gateway"),
    count(status.volumes, "volume"),
    ...(status.deleted.volumes ? [`${whole(status.deleted.volumes)} deleted, still taking ${size(status.deleted.raw_bytes)} raw`] : []),
    `controller ${status.active_controller}`,
  ].join(" · "));
  const items = warnings.map((warning) => html("li", { class: "wary" }, warning));
  byId("warnings").replaceChildren(...(items.length ? items : [html("li", {}, "None.")]));
}

function showRepair({ degraded_bytes: left, repaired_bytes: done, redundancy_bound_seconds: bound, redundancy_estimate_seconds: estimate, no_bound_reason: reason, scrub, rebalance }) {
  const progress = byId("repair-progress");
  progress.hidden = left === 0;
  if (left === 0) {
    const notes = ["All data has its full count of pieces."];
    if (scrub.checked_bytes > 0 && scrub.checked_bytes < scrub.total_bytes) {
      notes.push(`Scrub has checked ${percent(scrub.checked_bytes / scrub.total_bytes)}.`);
    }
    if (rebalance.gain_bytes > 0) notes.push(`Rebalancing will make room for up to ${size(rebalance.gain_bytes)} more.`);
    say("repair-figure", "Whole");
    say("repair-words", "");
    say("repair-bound", notes.join(" "));
    return;
  }
  progress.value = done / (done + left);
  say("repair-figure", percent(progress.value));
  say("repair-words", `rebuilt; ${size(left)} is degraded`);
  say("repair-bound", reason ? `No time can be promised: ${reason}.` : `Whole in about ${within(estimate ?? bound)}, and certainly within ${within(bound)}, if nothing else fails.`);
}

function showTrend(id, value, text) {
  say(id, text);
  const values = (trends[id] = [...trends[id], value].slice(-TREND.points));
  const highest = Math.max(...values) || 1;
  const pitch = TREND.width / Math.max(values.length - 1, 1);
  const points = values.map((each, index) => [TREND.width - (values.length - 1 - index) * pitch, TREND.height - (TREND.height - 3) * (each / highest)]);
  const [line, [x, y]] = [`M${points.join("L")}`, points.at(-1)];
  byId(`${id}-trend`).replaceChildren(
    svg("path", { class: "area", d: `${line}V${TREND.height}H${points[0][0]}z` }),
    svg("path", { class: "line", d: line }),
    svg("circle", { cx: x, cy: y, r: 2.5 }),
  );
}

function showLoad({ load, nodes }) {
  const operations = load.reads_per_second + load.writes_per_second;
  showTrend("load", operations, whole(operations));
  say("load-words", `Reading ${size(load.read_bytes_per_second)}/s, writing ${size(load.written_bytes_per_second)}/s.`);
  showTrend("read", load.read_p99_seconds, latency(load.read_p99_seconds));
  showTrend("write", load.write_p99_seconds, latency(load.write_p99_seconds));
  say("latency-words", operations ? `Medians: reads ${latency(load.read_p50_seconds)}, writes ${latency(load.write_p50_seconds)}.` : "No requests lately.");

  const reads = sum(nodes, (node) => node.load.reads_per_second);
  const hits = reads && sum(nodes, (node) => node.load.reads_per_second * node.load.flash_hit_ratio) / reads;
  showTrend("hits", hits, reads ? percent(hits, 1) : "–");
  say("hits-words", `Holds ${size(sum(nodes, (node) => node.load.cached_bytes))}, promoting ${size(sum(nodes, (node) => node.load.promoted_bytes_per_second))}/s.`);
}

function showSnapshots({ snapshots }) {
  byId("snapshots").hidden = snapshots.count + snapshots.hidden === 0;
  const deleted = snapshots.hidden ? ` ${count(snapshots.hidden, "deleted snapshot")} still shared.` : "";
  say("snapshots-figure", size(snapshots.raw_bytes));
  say("snapshots-words", `raw, in ${count(snapshots.count, "snapshot")}`);
  say("snapshots-note", `${size(snapshots.frees_raw_bytes)} of it is held by one snapshot alone.${deleted}`);
}

function showCompression({ compression }) {
  byId("compression").hidden = !compression?.saved_bytes;
  if (!compression) return;
  say("compression-figure", size(compression.saved_bytes));
  say("compression-words", `saved of ${size(compression.plain_bytes)}`);
}

function showBackups({ backups }) {
  byId("backups").hidden = !backups || backups.schedules + backups.shipments + backups.movers === 0;
  if (!backups) return;
  say("backups-figure", whole(backups.schedules - backups.overdue_schedules));
  say("backups-words", `of ${count(backups.schedules, "schedule")} on time`);
  say("backups-note", `${count(backups.shipments, "shipment")} under way, with ${count(backups.movers, "mover")}.`);
}

function showMirrors({ mirrors }) {
  byId("mirrors").hidden = !mirrors?.mirrors;
  if (!mirrors) return;
  say("mirrors-figure", whole(mirrors.mirrors - mirrors.overdue));
  say("mirrors-words", `of ${count(mirrors.mirrors, "mirror")} on time`);
  say("mirrors-note", `This site has ${count(mirrors.standbys, "standby")}. The longest lag is ${count(mirrors.longest_lag_seconds, "second")}.`);
}

function showMoves({ moves }) {
  byId("moves").hidden = !moves?.leaving && !moves?.draining_cells;
  if (!moves) return;
  say("moves-figure", count(moves.leaving, "volume"));
  say("moves-words", "on the way to another cell");
  say("moves-note", moves.draining_cells ? `${count(moves.draining_cells, "cell")} being drained.` : "");
}

function showWater() {
  if (!latest) return;
  // Three copies need a fourth failure domain to rebuild on.
  const usual = new Set(latest.nodes.map((node) => node.domain)).size > 3 ? "3" : "2";
  const copies = { "#2": "2", "#3": "3" }[location.hash] ?? usual;
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === `#${copies}`;
  say("room", size(latest.free_bytes[copies]));
  say("room-words", `of new data fits under it, with ${copies} copies`);
  drawPicture(latest, copies);
}

// Fetches a file again and again. Each has its own loop, so that a slow one holds up no other.
async function follow(file, show, fail) {
  try {
    const response = await fetch(file, { signal: AbortSignal.timeout(TIMEOUT_MS) });
    if (!response.ok) throw new Error(await response.text());
    show(await response.json());
  } catch (error) {
    fail(error.message);
  }
  setTimeout(follow, REFRESH_MS, file, show, fail);
}

function showStatus(status) {
  latest = status;
  [showSummary, showRepair, showLoad, showSnapshots, showCompression, showBackups, showMirrors, showMoves, showWater].forEach((show) => show(latest));
  document.body.className = "";
}

// Old figures stay, faded, so that nobody takes them for the present.
function loseTouch(why) {
  document.body.className = "stale";
  judge("Out of touch", "bad");
  say("facts", why);
}

addEventListener("hashchange", showWater);
new ResizeObserver(showWater).observe(byId("frame"));
follow("status.json", showStatus, loseTouch);
follow("history.json", drawHistory, (why) => say("history-words", why));
follow("volumes.json", showVolumes, (why) => {
  byId("volume-rows").replaceChildren();
  say("volume-words", `They cannot be listed: ${why}`);
});
