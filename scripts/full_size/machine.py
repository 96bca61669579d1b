"""What one machine of the fleet does in each step, and what it records."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import zlib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import streams
from fleet import NBD_PORT, ROLE_PORT, Fleet

SAMPLE_SECONDS, ECHO_SECONDS, FLOOD_SECONDS, LOSS_AT = 2, 0.2, 15, 40


def cpu_ticks(stat: Path) -> int:
    return sum(map(int, stat.read_text().rpartition(")")[2].split()[11:13]))


@dataclass
class Machine:
    fleet: Fleet
    me: int
    weir: Path
    load: Path
    data: Path
    out: Path

    def command(self, words: str) -> str:
        where = f"--cluster {self.fleet.host(0)}:{ROLE_PORT} --credentials {self.fleet.credentials('operator')}"
        done = subprocess.run([self.weir, *words.split(), *where.split()], capture_output=True, text=True, check=False)
        if not done.stdout and done.returncode:
            raise RuntimeError(f"weir {words}: {done.stderr}")
        return done.stdout

    def status(self) -> dict[str, Any]:
        return dict(json.loads(self.command("status --json")))

    def record(self, file: str, **fields: Any) -> None:
        with (self.out / f"{file}.jsonl").open("a") as lines:
            lines.write(json.dumps({"at": time.time(), **fields}, separators=(",", ":")) + "\n")

    def pid(self, name: str) -> int:
        return int((self.data / f"{name}.pid").read_text())

    def start(self) -> None:
        """Starts the machine's role, and this program once more as its watcher."""
        self.data.mkdir(parents=True)
        self.out.mkdir(parents=True, exist_ok=True)
        (self.out / "machine").write_text(str(self.me))
        watcher = [sys.executable, *("watch" if word == "start" else word for word in sys.argv)]
        role = [str(self.weir), *self.fleet.role_flags(self.me, self.data)]
        for name, words in {"role": role, "watcher": watcher}.items():
            with (self.out / f"{name}.log").open("w") as log:
                process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            (self.data / f"{name}.pid").write_text(str(process.pid))

    def stop(self) -> None:
        for name in ("role", "watcher"):
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid(name), signal.SIGKILL)
        shutil.rmtree(self.data)

    def watch(self) -> None:
        threading.Thread(target=streams.serve, daemon=True).start()
        echoes: list[float] = []
        if self.me in self.fleet.gateways:
            threading.Thread(target=self.keep_timing_echoes, args=[echoes], daemon=True).start()
        if self.me == 0:
            threading.Thread(target=self.keep_recording_status, daemon=True).start()
        route = subprocess.check_output(["ip", "-json", "route", "get", self.address_of_another()])
        traffic, role = Path("/sys/class/net", json.loads(route)[0]["dev"], "statistics"), self.pid("role")
        ticks = {"role": 0, "thread": 0}
        while True:
            # A node that has been lost keeps its last figures.
            with contextlib.suppress(OSError):
                ticks["role"] = cpu_ticks(Path(f"/proc/{role}/stat"))
                ticks["thread"] = cpu_ticks(Path(f"/proc/{role}/task/{role}/stat"))
            cores = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
            sent, received = (int((traffic / name).read_text()) for name in ("tx_bytes", "rx_bytes"))
            taken = [round(echoes.pop() * 1000, 2) for _ in range(len(echoes))]
            self.record("samples", cores=cores, sent=sent, received=received, echoes_ms=taken, **ticks)
            time.sleep(SAMPLE_SECONDS)

    def address_of_another(self) -> str:
        return socket.gethostbyname(self.fleet.host(int(self.me == 0)))

    def keep_timing_echoes(self, echoes: list[float]) -> None:
        while True:
            with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
                hosts = map(self.fleet.host, self.fleet.nodes_paired_with(self.me)[:4])
                partners = [stack.enter_context(streams.connect(host, streams.ECHO)) for host in hosts]
                while True:
                    echoes.extend(map(streams.time_echo, partners))
                    time.sleep(ECHO_SECONDS)
            time.sleep(1)

    def keep_recording_status(self) -> None:
        while True:
            with contextlib.suppress(RuntimeError):
                status = self.status()
                kept = {it: status[it] for it in ("counters", "degraded_bytes", "redundancy_bound_seconds")}
                kept["slow_reads"] = status["latencies"]["slow_reads"]["micros"]
                kept["warnings"] = sorted({it["code"] for it in status["warning_details"]})
                loads = {it["name"]: it["load"] for it in status["nodes"] if it["state"] == "up" and it["load"]}
                shares = {name: it["spindle_shares"] for name, it in loads.items() if it["spindle_shares"]}
                kept["spindles"] = {name: round(it["spindle_busy_share"], 2) for name, it in loads.items()}
                kept["repairing"] = [name for name, it in shares.items() if it["repair"] > 0.01]
                self.record("status", **kept)
            time.sleep(SAMPLE_SECONDS)

    def links(self) -> None:
        if self.me in self.fleet.gateways:
            began = time.time()
            streams.flood([self.fleet.host(it) for it in self.fleet.nodes_paired_with(self.me)], FLOOD_SECONDS)
            self.record("phases", label="links", began=began, loads=[])

    def begin(self) -> None:
        if self.me != 0:
            return
        while sum(node["state"] == "up" for node in self.status()["nodes"]) < len(self.fleet.nodes):
            time.sleep(1)
        self.command("metadata begin")
        for group, shape in self.fleet.job["groups"].items():
            names = " ".join(self.fleet.volumes(group))
            self.command(f"volume create {names} --size {shape['mib']}MiB {self.fleet.job['policy']}")

    def run_phase(self, name: str, label: str, rate_scale: float, lost: int | None) -> bool:
        """Returns whether every answer was right, and every request has had one."""
        phase, began = next(it for it in self.fleet.job["phases"] if it["name"] == name), time.time()
        if self.me == lost:
            time.sleep(LOSS_AT)
            os.kill(self.pid("role"), signal.SIGKILL)
            self.record("losses", label=label)
            shutil.rmtree(self.data / "disks")
        if self.me not in self.fleet.gateways:
            return True
        wanted = [it for it in phase["loads"] if self.fleet.volumes(it["group"], self.me)]
        running = [(it["group"], self.start_load(it, label, rate_scale)) for it in wanted]
        loads = [{"group": group, **json.loads(process.communicate()[0] or "{}")} for group, process in running]
        self.record("phases", label=label, began=began, loads=loads)
        if (group := phase.get("snapshots")) and (volumes := self.fleet.volumes(group, self.me)):
            self.command("snapshot create " + " ".join(f"{it}@nightly" for it in volumes))
            shutil.copy(self.data / f"{group}.state", self.data / f"{group}@nightly.state")
        for load in loads:
            print({it: load.get(it) for it in ("group", "result", "rate", "slow_read_percent", "wrong_answers")})
        return all(process.returncode == 0 for _, process in running)

    def start_load(self, load: dict[str, Any], label: str, rate_scale: float) -> subprocess.Popen[str]:
        group, suffix = load["group"], "@nightly" if load.get("of_snapshots") else ""
        volumes, targets = self.fleet.volumes(group, self.me), self.data / f"{group}{suffix}.targets"
        targets.write_text("".join(f"nbd://127.0.0.1:{NBD_PORT}/{it}{suffix}\n" for it in volumes))
        flags = [*load["flags"].split(), "--targets", str(targets), "--state", str(targets.with_suffix(".state"))]
        if "rate" in load:
            share = len(volumes) / self.fleet.job["groups"][group]["volumes"]
            flags += ["--rate", str(max(1, round(load["rate"] * share * rate_scale)))]
            # With one seed, all machines would send their requests at the same instants.
            flags += ["--seed", str(zlib.crc32(f"{label} {self.me}".encode()))]
        environment = {**os.environ, "NBDLOAD_CREDENTIALS": str(self.fleet.credentials("operator"))}
        with (self.out / "load.log").open("a") as log:
            return subprocess.Popen([self.load, *flags], stdout=subprocess.PIPE, stderr=log, text=True, env=environment)
