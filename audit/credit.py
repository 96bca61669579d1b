"""Trials of writes that gateways take on credit while no controller answers."""

import asyncio
import itertools
import shutil

import records
from cluster import DATA, MIB, Cluster
from faults import Faults
from load import BLOCK, Guest, Load
from power import Power
from trials import Rounds, trial

SIZES = [384, 256, 256, 256, 192, 192, 192, 192]
WRITES, WRITE_BYTES = 32, MIB // 8


async def has_credit(cluster: Cluster) -> bool:
    for _ in range(30):
        if (await cluster.insist("status"))["out"]["credit_bytes"]:
            return True
        await asyncio.sleep(1)
    return False


async def connect(cluster: Cluster, load: Load) -> list[Guest]:
    """Returns a writer at each gateway, since nothing connects without a controller."""
    guests = []
    for gateway in cluster.gateways:
        disk = load.volumes.get(f"at-{gateway}") or await load.create(f"at-{gateway}", 8 * MIB, BLOCK)
        guests.append(Guest(cluster, disk, 100, gateways=[gateway]))
        await guests[-1].request("write", 0, BLOCK)
    await asyncio.sleep(3)
    cluster.expect(64, await has_credit(cluster), "a whole cell with room gave no credit in 30 s")
    return guests


async def spend(cluster: Cluster, guests: list[Guest], ending: str) -> None:
    """Each writes 4 MiB, and then goes on with small requests."""

    async def write(guest: Guest) -> int:
        for done in range(WRITES):
            request = asyncio.create_task(guest.request("write", 4 * MIB + done * WRITE_BYTES, WRITE_BYTES))
            if not (await asyncio.wait([request], timeout=10))[0] or request.result()["result"] != "ok":
                return done
            await asyncio.sleep(0.1)
        return WRITES

    done = await asyncio.gather(*map(write, guests))
    cluster.expect(
        64, min(done) == WRITES, f"of {WRITES} writes at each gateway, {done} were taken without a controller"
    )
    cluster.record(records.Step(e="step", text=f"{done} writes, and then {ending}", t=cluster.now()))
    for guest in guests:
        guest.run(2, 30)
    await asyncio.sleep(cluster.random.uniform(0, 1))


async def read_back(cluster: Cluster, guests: list[Guest]) -> None:
    await asyncio.gather(*(guest.stop() for guest in guests))
    await asyncio.gather(*(Guest(cluster, guest.disk).sweep("read") for guest in guests))


@trial(sizes=SIZES)
async def credit(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Writes go on without controllers. Before they are handed in, gateways, nodes or the store are lost."""
    await load.start()
    await outages(cluster, load, faults, rounds)


@trial(sizes=SIZES)
async def credit_steady(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """The same without the usual load, so no volume changes its gateway."""
    await outages(cluster, load, faults, rounds)


async def outages(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    endings = ["gateways", "blackout", "frozen", "erased", "set back", "failover"]
    cluster.random.shuffle(endings)
    for _, ending in zip(rounds(), itertools.cycle(endings)):
        if ending == "set back":
            with faults.fault("copy the store"):
                await faults.save_store()
        guests = await connect(cluster, load)
        gone = cluster.random.choice([cluster.controllers, cluster.etcd[1:]])
        lost = cluster.random.sample(cluster.nodes, cluster.random.choice([0, cluster.tolerance, cluster.tolerance]))
        with faults.fault(f"fail gateways ({ending}) in an outage of", gone, [1, 2, 63, 64]):
            await cluster.stop(*gone, *lost[: cluster.random.randint(0, 1)])
            await spend(cluster, guests, ending)
            if ending in ("erased", "set back"):
                await cluster.stop(*cluster.etcd, *cluster.controllers, *cluster.random.sample(cluster.gateways, 2))
            await cluster.stop(*{"gateways": cluster.gateways, "blackout": cluster.everyone}.get(ending, []))
            await faults.destroy(*lost)
            if ending == "set back":
                faults.swap_stores()
                faults.drop_other_store()
            for name in cluster.etcd * (ending == "erased"):
                shutil.rmtree(DATA / name)
            cluster.start(*cluster.everyone)
            if ending == "frozen":
                reader = Guest(cluster, guests[0].disk, 60, gateways=cluster.gateways[1:])
                await asyncio.gather(faults.pause("g0", 20), reader.sweep("read"))
            elif ending == "failover":
                await asyncio.sleep(cluster.random.uniform(1, 5))
                await cluster.stop(*cluster.controllers, cluster.random.choice(cluster.gateways))
                cluster.start(*cluster.everyone)
        await cluster.whole()
        await read_back(cluster, guests)


@trial(sizes=SIZES, tls=True)
async def credit_tls(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """The same under TLS, where a credit has a key."""
    await credit(cluster, load, faults, rounds)


@trial(sizes=SIZES)
async def credit_power(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Writes go on without controllers, and then all lose power."""
    supply = Power(cluster)
    await supply.install(faults)
    await load.start()
    for _ in rounds():
        guests = await connect(cluster, load)
        with faults.fault(
            "blackout that loses what was not synced, in an outage of", cluster.controllers, [1, 2, 16, 64]
        ):
            await cluster.stop(*cluster.controllers)
            await spend(cluster, guests, "a power cut")
            await supply.cut(cluster.everyone)
            await supply.switch_on(cluster.everyone)
        await cluster.whole()
        await read_back(cluster, guests)


@trial(sizes=SIZES)
async def credit_swap(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Writers that are using their credit meet an old store, and after some seconds the right one is put back."""
    await load.start()
    for _ in rounds():
        guests, control = await connect(cluster, load), cluster.etcd + cluster.controllers
        with faults.fault("old store in an outage of", control, [1, 48, 63, 64]):
            await faults.save_store()
            await asyncio.sleep(3)
            await asyncio.gather(*(guest.request("write", 0, BLOCK) for guest in guests))
            await cluster.stop(*control)
            await spend(cluster, guests, "an old store")
            for seconds in cluster.random.choice([2, 3, 4, 6, 10]), 0:
                await cluster.stop(*control, *cluster.random.sample(cluster.gateways, int(not seconds)))
                faults.swap_stores()
                cluster.start(*cluster.everyone)
                await asyncio.sleep(seconds)
            faults.drop_other_store()
        await cluster.whole()
        await read_back(cluster, guests)
