"""Runs a cluster of several cells on up to 1,000 machines, as the guides deploy it, and makes a table of what happened.

    python3 scripts/many_cells/trial.py SITE plan --hosts 'host{}' [--machines 1000] [--cells 8]

That makes the folder SITE. Copy it, this folder of scripts, weir, etcd and nbdload to every host. Then give each of these steps on all
hosts, with the host's number as --me, and with the same Unix time as --at:

    start, fill, load, verify, blackout, stop

During `load`, one cell loses a node, one loses a rack, and the controllers of one are paused. `blackout` kills every process
of Weir and etcd, and starts them together while the guests wait to read everything back.
Gather every host's --out below one folder, and give that to the step `table`. `rehearse` runs a small cluster on one machine.
"""

import argparse
import sys
import time
from pathlib import Path

from hosts import Host
from layout import Layout
from outcome import table

STEPS = ("start", "watch", "fill", "load", "verify", "blackout", "stop")


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("site", type=Path)
    parser.add_argument("--me", type=int, default=0, help="this host's number")
    parser.add_argument("--at", type=float, default=time.time(), help="when the step begins")
    parser.add_argument("--data", type=Path, default=Path("/dev/shm/weir"), help="where disks and logs go")
    parser.add_argument("--out", type=Path, default=Path("results"), help="where the records go")
    steps = parser.add_subparsers(dest="step", required=True)
    for name in STEPS:
        steps.add_parser(name)
    plan = steps.add_parser("plan")
    plan.add_argument("--hosts", required=True, help="each host's name, with {} for its number")
    plan.add_argument("--machines", type=int, default=1000)
    plan.add_argument("--cells", type=int, default=8)
    plan.add_argument("--rate", type=int, default=150, help="op/s of each machine's guests")
    plan.add_argument("--shared-hosts", type=int, help="for a rehearsal: put all machines with nodes on so many hosts")
    steps.add_parser("table").add_argument("results", type=Path)
    return parser.parse_args()


def main() -> bool:
    flags = parse()
    if flags.step == "plan":
        layout = Layout(flags.site, flags.hosts, flags.machines, flags.cells, flags.rate, flags.shared_hosts)
        layout.write()
        print(f"{len(set(map(layout.host_number, range(flags.machines))))} hosts, with {len(layout.workers)} nodes")
    elif flags.step == "table":
        print(table(Layout.read(flags.site), flags.results))
    else:
        return Host(Layout.read(flags.site), flags.me, flags.data.resolve(), flags.out).take(flags.step, flags.at)
    return True


sys.exit(not main())
