"""What one host does in each step for its machines, and what it records."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from layout import VOLUME_MIB, Layout

SAMPLE_SECONDS, STATUS_SECONDS, STATUS_WITHIN = 3, 1, 8
LOAD_SECONDS, FAULTS_AT, PAUSE_SECONDS, DARK_SECONDS = 100, 35, 8, 5
FILLS_BEGIN_WITHIN = 20
LOSES_A_NODE, LOSES_A_RACK, IS_PAUSED = 0, 1, 2
PASSING_REFUSALS = ["no controller is active", "no active controller"]
KEPT = ["result", "rate", "read_ms", "write_ms", "longest_stall_ms", "wrong_answers", "given_up", "unanswered", "ops"]


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


@dataclass
class Host:
    layout: Layout
    me: int
    data: Path
    out: Path

    @property
    def machines(self) -> list[int]:
        return [it for it in range(self.layout.machines) if self.layout.host_number(it) == self.me]

    def take(self, step: str, at: float) -> bool:
        """Returns whether the step has gone well for every machine of this host."""
        if step == "watch":
            self.watch()
        if step == "start":
            self.prepare()
        sleep_until(at)
        with ThreadPoolExecutor(len(self.machines)) as pool:
            is_well = all(list(pool.map(lambda machine: getattr(self, step)(machine, at), self.machines)))
        if step == "stop":
            self.signal(self.data / "watcher", signal.SIGKILL)
            shutil.rmtree(self.data)
        return is_well

    def record(self, file: str, **fields: Any) -> None:
        with (self.out / f"{file}.jsonl").open("a") as lines:
            lines.write(json.dumps({"at": round(time.time(), 1), **fields}, separators=(",", ":")) + "\n")

    def folder(self, machine: int, role: str) -> Path:
        return self.data / f"{machine}-{role}"

    def spawn(self, folder: Path, words: list[str]) -> None:
        with (folder / "log").open("a") as log:
            process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0)
        (folder / "pid").write_text(str(process.pid))

    def signal(self, folder: Path, number: int) -> None:
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            os.killpg(int((folder / "pid").read_text()), number)

    def prepare(self) -> None:
        self.out.mkdir(parents=True, exist_ok=True)
        shutil.copytree(self.layout.folder / "ca", self.data / "ca")
        holders = [(it, role) for it in self.machines for role in self.layout.roles(it)] + [(self.me, "operator")]
        for machine, role in holders:
            self.folder(machine, role).mkdir()
            words = f"weir ca issue {role.replace('directory', 'controller')} m{machine} --ca {self.data}/ca"
            words += {"etcd": f" --host {self.layout.host(machine)}", "gateway": " --host 127.0.0.1"}.get(role, "")
            words += f" --out {self.folder(machine, role)}/credentials"
            subprocess.run(words.split(), check=True, stdout=subprocess.DEVNULL)
        (self.data / "watcher").mkdir()
        self.spawn(self.data / "watcher", [sys.executable, *("watch" if it == "start" else it for it in sys.argv)])

    def command(self, cluster: str, words: list[str], seconds: int = 600) -> subprocess.CompletedProcess[str]:
        where = ["--cluster", cluster, "--credentials", f"{self.folder(self.me, 'operator')}/credentials"]
        words = ["timeout", str(seconds), "weir", *words, *where]
        return subprocess.run(words, capture_output=True, text=True, check=False)

    def status(self, cell: int) -> dict[str, Any]:
        done = self.command(self.layout.controllers(cell), ["status", "--json"], STATUS_WITHIN)
        return dict(json.loads(done.stdout or "{}"))

    def cell_to_operate(self) -> int | None:
        return next((it for it in range(self.layout.cells) if self.layout.members(it)[-1] == self.me), None)

    def watch(self) -> None:
        if (cell := self.cell_to_operate()) is not None:
            threading.Thread(target=self.keep_recording_status, args=[cell], daemon=True).start()
        while True:
            ticks: Counter[str] = Counter()
            files: Counter[str] = Counter()
            for machine in self.machines:
                for role in self.layout.roles(machine):
                    with contextlib.suppress(OSError, ValueError):
                        process = Path("/proc", (self.folder(machine, role) / "pid").read_text())
                        files[role] = max(files[role], len(os.listdir(process / "fd")))
                        ticks[role] += sum(map(int, (process / "stat").read_text().split()[13:15]))
            cores = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
            self.record("samples", host=self.me, ticks=ticks, files=files, idle=cores[3], all=sum(cores))
            time.sleep(SAMPLE_SECONDS)

    def keep_recording_status(self, cell: int) -> None:
        while True:
            if "nodes" in (status := self.status(cell)):
                self.record(
                    "status",
                    cell=cell,
                    nodes=Counter(it["state"] for it in status["nodes"]),
                    degraded=status["degraded_bytes"],
                    bound=status["redundancy_bound_seconds"],
                    warnings=sorted({it["code"] for it in status["warning_details"]}),
                )
            time.sleep(STATUS_SECONDS)

    def start_roles(self, machine: int) -> None:
        for role in self.layout.roles(machine):
            if not (self.folder(machine, role) / "lost").exists():
                self.spawn(self.folder(machine, role), self.layout.command(machine, role, self.folder(machine, role)))

    def start(self, machine: int, at: float) -> bool:
        """Starts a machine's roles. One machine of each cell also begins the cell, and creates its volumes."""
        self.start_roles(machine)
        if (cell := self.cell_to_operate()) is None:
            return True
        workers = self.layout.workers_of(cell)
        while sum(it["state"] == "up" for it in self.status(cell).get("nodes", [])) < len(workers):
            time.sleep(1)
        names = [name for it in workers for name in self.layout.volumes(it)]
        create = ["volume", "create", *names, "--size", f"{VOLUME_MIB}MiB", "--cell", str(cell)]
        directory = self.layout.addresses(self.layout.directories, "directory")
        for cluster, words in [(self.layout.controllers(cell), ["metadata", "begin"]), (directory, create)]:
            while (done := self.command(cluster, words)).returncode:
                print(done.stderr, flush=True)
                if not any(it in done.stderr for it in PASSING_REFUSALS):
                    return False
        self.record("starts", cell=cell, began=at)
        return True

    def run_guests(self, machine: int, label: str, flags: str) -> bool:
        if machine not in self.layout.workers:
            return True
        folder, began = self.folder(machine, "gateway"), time.time()
        uris = (f"nbd://127.0.0.1:{self.layout.port(machine, 'nbd')}/{it}\n" for it in self.layout.volumes(machine))
        (folder / "targets").write_text("".join(uris))
        words = f"nbdload {flags} --targets {folder}/targets --state {folder}/state --threads 1 --timeout 120"
        environment = {**os.environ, "NBDLOAD_CREDENTIALS": f"{self.folder(self.me, 'operator')}/credentials"}
        done = subprocess.run(words.split(), capture_output=True, text=True, env=environment, check=False)
        answer = json.loads(done.stdout or "{}")
        seconds = [[it["reads"], it["slow_reads"], it["rate"]] for it in answer.get("timeline", [])]
        kept = {it: answer.get(it) for it in [*KEPT, "start_unix"]}
        self.record("guests", machine=machine, label=label, began=began, seconds=seconds, errors=done.stderr, **kept)
        return done.returncode == 0

    def fill(self, machine: int, at: float) -> bool:
        sleep_until(at + FILLS_BEGIN_WITHIN * machine / self.layout.machines)
        return self.run_guests(machine, "fill", "fill --depth 2 --patience 90")

    def verify(self, machine: int, _at: float) -> bool:
        return self.run_guests(machine, "verify", "verify --depth 2 --patience 90")

    def load(self, machine: int, at: float) -> bool:
        fault = threading.Thread(target=self.suffer, args=[machine, at + FAULTS_AT])
        fault.start()
        flags = f"run --rate {self.layout.rate} --seconds {LOAD_SECONDS} --drain 40 --volume-skew 1 --skew 1"
        is_well = self.run_guests(machine, "load", f"{flags} --seed {machine}")
        fault.join()
        return is_well

    def suffer(self, machine: int, at: float) -> None:
        """What is lost falls silent for good. Its machine's gateway goes on, as a hypervisor would."""
        cell = self.layout.cell(machine)
        is_lost = machine == self.layout.workers_of(LOSES_A_NODE)[0]
        is_lost |= cell == LOSES_A_RACK % self.layout.cells and self.layout.rack(machine) == 0
        sleep_until(at)
        if is_lost:
            for role in set(self.layout.roles(machine)) - {"gateway"}:
                self.signal(self.folder(machine, role), signal.SIGSTOP)
                (self.folder(machine, role) / "lost").touch()
        elif cell == IS_PAUSED:
            self.signal(self.folder(machine, "controller"), signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
            self.signal(self.folder(machine, "controller"), signal.SIGCONT)

    def blackout(self, machine: int, at: float) -> bool:
        self.stop(machine, at)
        sleep_until(at + DARK_SECONDS)
        self.start_roles(machine)
        return self.run_guests(machine, "blackout", "verify --depth 2 --patience 150")

    def stop(self, machine: int, _at: float) -> bool:
        for role in self.layout.roles(machine):
            self.signal(self.folder(machine, role), signal.SIGKILL)
        return True
