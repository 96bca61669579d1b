"""Turns the hosts' records into a table, with a column for each cell."""

import json
import os
import statistics
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from hosts import FAULTS_AT
from layout import Layout

Record = dict[str, Any]
WARM_AFTER, AFTERMATH = 10, 30


def read(results: Path, name: str) -> list[Record]:
    files = results.rglob(f"{name}.jsonl")
    return [json.loads(line) for file in files for line in file.read_text().splitlines()]


def spread(seconds: list[float]) -> str:
    """Returns when half had finished, when 90% had, and when the last had."""
    ordered = sorted(seconds) or [float("nan")]
    return ", ".join(f"{ordered[min(len(ordered) - 1, int(share * len(ordered)))]:.0f}" for share in (0.5, 0.9, 1))


def served(loads: list[Record], began: float, seconds: int) -> tuple[float, float]:
    """Returns the op/s, and the percentage of reads that took over 10 ms."""
    starts = [(it, max(0, round(began - (it["start_unix"] or 0)))) for it in loads]
    rows = [row for it, first in starts for row in it["seconds"][first : first + seconds]]
    reads, slow, ops = (sum(row[nth] for row in rows) for nth in range(3))
    return ops / seconds, 100 * slow / max(1, reads)


def use(samples: list[Record], role: str, began: float, ended: float) -> float:
    """Returns how many cores a host's processes of one role have used."""
    within = [it for it in samples if began <= it["at"] <= ended and role in it["ticks"]]
    if len(within) < 2:
        return 0
    first, last = within[0], within[-1]
    return float((last["ticks"][role] - first["ticks"][role]) / os.sysconf("SC_CLK_TCK") / (last["at"] - first["at"]))


def repair(statuses: list[Record], fault: float, ended: float) -> dict[str, str]:
    after = [it for it in statuses if fault <= it["at"] <= ended]
    degraded = [it for it in after if it["degraded"]]
    rows = {"Most nodes not up": str(max((it["nodes"].total() - it["nodes"]["up"] for it in after), default="?"))}
    if degraded:
        whole = next((it["at"] - fault for it in after if it["at"] > degraded[-1]["at"]), float("inf"))
        stated = degraded[0]["at"] - fault + (degraded[0]["bound"] or 0)
        rows["Most MiB degraded"] = f"{max(it['degraded'] for it in degraded) / 2**20:.0f}"
        rows["Whole after the fault, and as first stated, in s"] = f"{whole:.0f}, {stated:.0f}"
    return rows


def table(layout: Layout, results: Path) -> str:
    guests, samples = read(results, "guests"), defaultdict(list)
    for sample in read(results, "samples"):
        samples[sample["host"]].append(sample)
    statuses = [{**it, "nodes": Counter(it["nodes"])} for it in read(results, "status")]
    began = statistics.median(it["began"] for it in guests if it["label"] == "load")
    warm, fault = began + WARM_AFTER, began + FAULTS_AT
    dark = min((it["began"] for it in guests if it["label"] == "blackout"), default=float("inf"))

    def column(cell: int) -> dict[str, str]:
        starts = [it["at"] - it["began"] for it in read(results, "starts") if it["cell"] == cell]
        rows = {"Nodes": str(len(layout.workers_of(cell))), "Volumes made after, in s": f"{sum(starts):.0f}"}
        own = [it for it in guests if layout.cell(it["machine"]) == cell]
        for label in ("fill", "load", "verify", "blackout"):
            steps = [it for it in own if it["label"] == label]
            rows[f"{label}: machines with every answer"] = str(sum(it["result"] == "ok" for it in steps))
            rows[f"{label}: half, 90% and all done, in s"] = spread([it["at"] - it["began"] for it in steps])
        loads = [it for it in own if it["label"] == "load"]
        for when, moment, seconds in [("before", warm, FAULTS_AT - WARM_AFTER), ("from", fault, AFTERMATH)]:
            rows[f"Op/s and slow reads {when} the faults"] = "{:.0f}, {:.1f}%".format(*served(loads, moment, seconds))
        rows["Longest stall, in s"] = f"{max((it['longest_stall_ms'] or 0 for it in loads), default=0) / 1000:.1f}"
        rows["Wrong answers"] = str(sum(it["wrong_answers"] or 0 for it in own))
        return rows | servers(layout.leaders(cell), "controller") | repair(statuses_of(cell), fault, dark - 5)

    def statuses_of(cell: int) -> list[Record]:
        return [it for it in statuses if it["cell"] == cell]

    def servers(hosts: range, role: str) -> dict[str, str]:
        files = max((it["files"].get(role, 0) for host in hosts for it in samples[host]), default=0)
        cores = max(use(samples[host], role, warm, fault) for host in hosts)
        return {"The leader's cores before the faults": f"{cores:.2f}", "Most files open in one": str(files)}

    columns = {f"Cell {it}": column(it) for it in range(layout.cells)}
    columns["Directory"] = servers(layout.directories, "directory")
    lines = [["", *columns], ["---"] * (1 + len(columns))]
    for row in dict.fromkeys(row for it in columns.values() for row in it):
        lines.append([row, *(it.get(row, "") for it in columns.values())])
    cores = sum(use(it, role, warm, fault) for it in samples.values() for role in ("node", "gateway"))
    rate, _ = served([it for it in guests if it["label"] == "load"], warm, FAULTS_AT - WARM_AFTER)
    cost = f"Before the faults, nodes and gateways took {1e6 * cores / rate:.0f} µs for each of {rate:.0f} op/s."
    return "\n".join([*(f"| {' | '.join(it)} |" for it in lines), "", cost])
