"""Turns the machines' records into the table of where the time goes."""

import json
import os
import statistics
from bisect import bisect_left
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from fleet import Fleet

Record = dict[str, Any]
IDLE, WAITING_FOR_DISKS, WITHHELD = 3, 4, 7
COPIES = 3
CAUSES = {
    "guests' reads": "asked_for_clients_bytes",
    "appends": "appended_bytes",
    "reads of flushes and merges": "asked_for_rewriting_bytes",
    "their outputs": "rewritten_bytes",
    "repair's reads": "asked_for_repair_bytes",
    "its pieces": "rebuilt_bytes",
    "warming": "asked_for_warming_bytes",
}


def read_records(file: Path) -> list[Record]:
    return [json.loads(line) for line in file.read_text().splitlines()] if file.exists() else []


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values) or [float("nan")]
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))]


def within(records: list[Record], began: float, ended: float) -> list[Record]:
    """Returns at least two records, from the one at the beginning to the one at the end."""
    times = [it["at"] for it in records]
    first = min(bisect_left(times, began), len(times) - 2)
    return records[first : max(first + 2, bisect_left(times, ended))]


def rate(records: list[Record], field: str, key: Any = None) -> float:
    first, last = (it[field] if key is None else it[field][key] for it in (records[0], records[-1]))
    return float((last - first) / (records[-1]["at"] - records[0]["at"]))


@dataclass
class Run:
    fleet: Fleet
    folders: dict[int, Path]

    def of(self, machine: int, file: str) -> list[Record]:
        return read_records(self.folders[machine] / f"{file}.jsonl")

    def phases(self) -> dict[str, dict[int, Record]]:
        found: dict[str, dict[int, Record]] = {}
        for gateway in self.fleet.gateways:
            for phase in self.of(gateway, "phases"):
                found.setdefault(phase["label"], {})[gateway] = phase
        return found

    def samples(self, began: float, ended: float) -> dict[int, list[Record]]:
        return {it: within(self.of(it, "samples"), began, ended) for it in self.fleet.machines}

    def link_bytes_per_second(self) -> float:
        """Returns what bare TCP has carried to the gateways' machines and from them, in the middle of its trial."""
        trials = self.phases().get("links", {}).values()
        if not trials:
            return float("nan")
        samples = self.samples(max(it["began"] for it in trials), min(it["at"] for it in trials))
        return sum(rate(it, "sent") for it in samples.values())

    def columns(self) -> dict[str, dict[str, str]]:
        columns, losses = {}, [it for node in self.fleet.nodes for it in self.of(node, "losses")]
        for label, parts in self.phases().items():
            if label == "links":
                continue
            began, ends = min(it["began"] for it in parts.values()), {me: it["at"] for me, it in parts.items()}
            loss = next((it["at"] for it in losses if it["label"] == label), None)
            until = loss or quantile(ends.values(), 0.9)
            columns[label] = self.ends(began, ends) | self.requests(parts) | self.shares(began, until)
            if loss:
                columns[f"{label}, rebuild"] = self.rebuild(loss, min(ends.values()))
        return columns

    def ends(self, began: float, ends: dict[int, float]) -> dict[str, str]:
        half, most, last = (quantile(ends.values(), share) - began for share in (0.5, 0.9, 1))
        withheld = {me: rate(it, "cores", WITHHELD) / 100 for me, it in self.samples(began, began + last).items()}
        slowest = sorted(ends, key=lambda it: ends[it])[-3:]
        return {
            "Half, 90% and the last, s": f"{half:.0f}, {most:.0f}, {last:.0f}",
            "The long tail, s": f"{last - most:.0f}",
            "The last ones, with their withheld cores": ", ".join(
                f"{self.fleet.name(it)} {withheld[it]:.1f}" for it in slowest
            ),
            "Withheld cores of the median one": f"{quantile((withheld[it] for it in ends), 0.5):.1f}",
        }

    def requests(self, parts: dict[int, Record]) -> dict[str, str]:
        loads = [load for part in parts.values() for load in part["loads"]]
        guests = [it for it in loads if it["group"] == "guests" and "rate" in it]

        def latency(kind: str) -> str:
            return ", ".join(f"{statistics.median(it[kind][at] for it in guests):.1f}" for at in ("p50", "p99"))

        return {
            "Offered, op/s": f"{sum(it.get('offered_rate') or 0 for it in guests):,.0f}",
            "Reads at the median gateway: typical, slowest 1%, ms": latency("read_ms"),
            "Writes likewise": latency("write_ms"),
            "Wrong answers, and loads that did not end well": f"{sum(it.get('wrong_answers', 0) for it in loads)}, "
            f"{sum(it.get('result') != 'ok' for it in loads)}",
        }

    def rebuild(self, loss: float, load_ended: float) -> dict[str, str]:
        status = [it for it in self.of(0, "status") if it["at"] > loss]
        first = next((nth for nth, it in enumerate(status) if it["degraded_bytes"]), 0)
        healed = next((it["at"] for it in status[first:] if not it["degraded_bytes"]), status[-1]["at"])
        numbers = {self.fleet.name(it): it for it in self.fleet.nodes}
        ends = {numbers[name]: it["at"] for it in within(status, loss, healed) for name in it["repairing"]}
        stated = f"{healed - loss:.0f}, {status[first]['redundancy_bound_seconds']}"
        return (
            {"Whole again, and as stated, s": stated}
            | self.ends(loss, ends)
            | self.shares(loss, min(healed, load_ended))
        )

    def shares(self, began: float, ended: float) -> dict[str, str]:
        samples, status = self.samples(began, ended), within(self.of(0, "status"), began, ended)
        kinds = [sum(rate(it, "cores", kind) for it in samples.values()) for kind in range(8)]
        weir, idle = sum(rate(it, "role") for it in samples.values()), kinds[IDLE] + kinds[WAITING_FOR_DISKS]
        cores = [
            100 * it / sum(kinds) for it in (weir, sum(kinds) - weir - idle - kinds[WITHHELD], kinds[WITHHELD], idle)
        ]
        counted = {name: rate(status, "counters", name) for name in status[0]["counters"]}
        operations = max(1.0, counted["client_reads"] + counted["client_writes"])
        needed = max(1.0, counted["client_read_bytes"] + COPIES * counted["client_written_bytes"])
        sent, links = sum(rate(it, "sent") for it in samples.values()), self.link_bytes_per_second()
        between_nodes = sum(rate(samples[it], "sent") for it in self.fleet.nodes) - sum(
            rate(samples[it], "received") for it in self.fleet.gateways
        )
        by_cause = [counted.get(it, 0.0) for it in CAUSES.values()]
        by_cause.append(sent - sum(by_cause))
        echoes = [ms for records in samples.values() for it in records for ms in it["echoes_ms"]]
        waits = {name: rate(status, "slow_reads", name) for name in status[0]["slow_reads"]}
        largest = [it for it in self.fleet.nodes if self.fleet.terabytes(it) == self.fleet.terabytes(1)]
        spindles = (it["spindles"].get(self.fleet.name(node), 0) for it in status for node in largest)
        ticks = os.sysconf("SC_CLK_TCK")
        return {
            "Carried, op/s": f"{operations:,.0f}",
            "The network's limit for these requests alone, op/s": f"{operations * links / needed:,.0f}",
            "On the network, and its limit, GB/s": f"{sent / 1e9:.1f}, {links / 1e9:.1f}",
            "For an operation: sent, needed, KB": f"{sent / operations / 1e3:.0f}, {needed / operations / 1e3:.0f}",
            "Of that: from gateways, to gateways, between nodes": ", ".join(
                f"{it / operations / 1e3:.0f}"
                for it in (
                    sum(rate(samples[it], "sent") for it in self.fleet.gateways),
                    sum(rate(samples[it], "received") for it in self.fleet.gateways),
                    between_nodes,
                )
            ),
            "Of that: " + ", ".join([*CAUSES, "the rest"]): ", ".join(
                f"{it / operations / 1e3:.0f}" for it in by_cause
            ),
            "Written by guests, flushed and merged, GB/s": ", ".join(
                f"{counted[it] / 1e9:.2f}" for it in ("client_written_bytes", "flushed_bytes", "cleaned_bytes")
            ),
            "Decodings for a hundred reads": f"{100 * counted['decoded_reads'] / max(1.0, counted['client_reads']):.2f}",
            "A bare echo: typical, slowest 1%, ms": f"{quantile(echoes, 0.5):.1f}, {quantile(echoes, 0.99):.1f}",
            "Cores: in Weir, sending and the load, withheld, idle, %": ", ".join(f"{it:.0f}" for it in cores),
            "The largest nodes' spindles busy, %": f"{100 * statistics.fmean(spindles):.0f}",
            "Their own thread, and the controller's, busy, %": ", ".join(
                f"{100 * max(rate(samples[it], 'thread') for it in some) / ticks:.0f}" for some in (largest, [0])
            ),
            "Slow reads waited for, %": ", ".join(
                f"{name} {100 * it / sum(waits.values()):.0f}" for name, it in waits.items() if it > 0
            ),
        }


def table(fleet: Fleet, results: Path) -> str:
    """The `results` have each machine's folder, at any depth."""
    columns = Run(fleet, {int(it.read_text()): it.parent for it in results.rglob("machine")}).columns()
    rows = dict.fromkeys(row for column in columns.values() for row in column)
    lines = [["", *columns], ["---"] * (1 + len(columns))]
    lines += [[row, *(column.get(row, "") for column in columns.values())] for row in rows]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)
