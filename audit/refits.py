"""Trials of the rewriting of older data that follows `upgrade finish`."""

import asyncio

import records
from cluster import MIB, Cluster
from faults import Faults
from load import BLOCK, READS, Guest, Load
from trials import UNEQUAL, Rounds, trial


@trial(sizes=UNEQUAL[:8], begins_old=True)
async def refit(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """The last release makes and squeezes snapshots. They are read while they are refitted, through crashes."""

    def step(text: str) -> None:
        cluster.record(records.Step(e="step", text=text, t=cluster.now()))

    def is_fragile() -> bool:
        return "only once" in str(cluster.status["warnings"])

    async def make(name: str) -> None:
        guest = Guest(cluster, disk := await load.create(name, 2 * MIB, BLOCK))
        await guest.request("write", 0, MIB)
        await guest.request("write", MIB, MIB)
        await guest.request("trim", 16 * BLOCK, cluster.random.choice([1, 400, 480]) * BLOCK)
        command = await cluster.insist(f"snapshot create {name}@old")
        load.snapshots[f"{name}@old"] = load.announce(
            f"{name}@old", disk, snapshot_of=disk["disk"], t0=command["t0"], t1=command["t1"], group=None
        )
        await guest.stop()

    await asyncio.gather(*(make(f"v{nth}") for nth in range(40)))
    await cluster.until(lambda: cluster.status["counters"]["extents_squeezed"] > 15, 40)
    step(f"{cluster.status['counters']['extents_squeezed']} extents are squeezed")
    with faults.fault("blackout that installs the new release", tests=[53]):
        await cluster.stop(*cluster.release)
        cluster.release = dict.fromkeys(cluster.release, cluster.binary)
        cluster.start(*cluster.everyone)
    await cluster.whole()
    for nth in range(8):
        load.use(f"v{nth}", rate=30)
        load.guests[f"v{nth + 4}@old"] = [Guest(cluster, load.snapshots[f"v{nth + 4}@old"]).run(1, 40, READS)]
    await asyncio.sleep(2)
    await cluster.insist("upgrade finish")
    await cluster.until(is_fragile, 5)
    for _ in range(2):
        await asyncio.sleep(cluster.random.uniform(0, 1))
        step(f"a crash follows, and status says {cluster.status['warnings']}")
        await faults.crash()
        await faults.recover()
    cluster.expect(53, await cluster.until(lambda: not is_fragile(), 90), "the refits have not ended in 90 s")
    found = (await cluster.insist("scrub --wait"))["out"]["damaged_pieces"]
    cluster.expect(27, found == 0, f"a scrub after the refits found {found} damaged pieces")


@trial(sizes=UNEQUAL[:8], begins_old=True, tls=True)
async def refit_tls(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """The same under TLS, where the data is signed too."""
    await refit(cluster, load, faults, rounds)
