"""Runs the main job on separate machines, and makes the table of where the time goes.

    python3 scripts/full_size FLEET plan --hosts 'host{}' [--quarters 4]

That makes the folder FLEET, and prints how many cores each machine should have. Copy the folder, this script and the two
programs to all of them. Then give each of these steps on all machines at once, with the machine's number as --me:

    start, links, begin, phase fill, phase age, phase warm, phase peak --lose 1, phase verify, stop

Gather every machine's --out below one folder, and give that to the step `table`. Run as root, with a tmpfs for --data.
The load comes from nbdload, which checks every block that it reads. `rehearse` runs a small fleet on one machine.
"""

import argparse
import itertools
import sys
from pathlib import Path

from fleet import Fleet
from machine import Machine
from time_table import table


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("fleet", type=Path)
    parser.add_argument("--me", type=int, default=0, help="this machine's number")
    parser.add_argument("--weir", type=Path, default=Path("target/release/weir"))
    parser.add_argument("--load", type=Path, default=Path("nbdload"))
    parser.add_argument("--data", type=Path, default=Path("/dev/shm/weir"), help="where the disks go")
    parser.add_argument("--out", type=Path, default=Path("results"), help="where the records go")
    steps = parser.add_subparsers(dest="step", required=True)
    for name in ("start", "watch", "links", "begin", "stop"):
        steps.add_parser(name)
    plan = steps.add_parser("plan")
    plan.add_argument("--hosts", required=True, help="each machine's host name, with {} for its number")
    plan.add_argument("--quarters", type=int, default=4)
    plan.add_argument("--job", type=Path, default=Path(__file__).with_name("main-job.toml"))
    phase = steps.add_parser("phase")
    phase.add_argument("name")
    phase.add_argument("--label", help="its column in the table, if it is run more than once")
    phase.add_argument("--rate-scale", type=float, default=1)
    phase.add_argument("--lose", type=int, help="the machine whose node is destroyed after 40 s")
    steps.add_parser("table").add_argument("results", type=Path)
    return parser.parse_args()


def main() -> bool:
    flags = parse()
    if flags.step == "plan":
        fleet = Fleet.create(flags.fleet, flags.job, flags.quarters, flags.hosts, flags.weir)
        for (role, cores), alike in itertools.groupby(fleet.machines, lambda it: (fleet.role(it), fleet.cores(it))):
            print(f"{len(list(alike))} with {cores} cores, each for a {role}")
        return True
    fleet = Fleet.read(flags.fleet)
    machine = Machine(fleet, flags.me, flags.weir, flags.load, flags.data, flags.out)
    match flags.step:
        case "table":
            print(table(fleet, flags.results))
        case "phase":
            return machine.run_phase(flags.name, flags.label or flags.name, flags.rate_scale, flags.lose)
        case step:
            getattr(machine, step)()
    return True


sys.exit(not main())
