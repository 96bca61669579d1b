"""What the scheduler is told of a cluster with three cells: one full of snapshots, one roomy and one silent."""

from stand_ins import VolumeBackendAPIException
from support import GIB, DriverCase, intercepted, new_volume
from weir_cinder.api import Json


def space(free_gib: int, used_gib: int, provisioned_gib: int) -> Json:
    policies = [{"copies": 3, "free_bytes": free_gib * GIB, "used_bytes": used_gib * GIB}]
    return {"volumes": 1, "provisioned_bytes": provisioned_gib * GIB, "stored_bytes": 0, "policies": policies}


CAPACITY = {
    "total": space(91, 109, 520),
    "cells": [{"cell": nth, "space": it} for nth, it in enumerate([space(1, 99, 500), space(90, 10, 20), None])],
    "tightest": space(1, 99, 500)["policies"],
}


def figures(stats: Json) -> tuple[float, ...]:
    return tuple(stats[f"{kind}_capacity_gb"] for kind in ("free", "total", "provisioned"))


class PoolTest(DriverCase):
    def test_each_cell_has_its_own_room_and_what_snapshots_keep_counts_as_taken(self) -> None:
        with intercepted(lambda *_: CAPACITY):
            self.driver._update_volume_stats()
        self.assertEqual(figures(self.driver._stats), (1, 100, 500))
        pools = {it["pool_name"]: figures(it) for it in self.driver._stats["pools"]}
        self.assertEqual(pools, {"weir": (1, 100, 500), "weir-cell-0": (1, 100, 500), "weir-cell-1": (90, 100, 20)})

    def test_a_pool_says_what_compression_saves_in_its_cell(self) -> None:
        saving = space(1, 99, 500) | {"saved_bytes": 7 * GIB}
        cells = [{"cell": nth, "space": it} for nth, it in enumerate([saving, space(90, 10, 20)])]
        with intercepted(lambda *_: CAPACITY | {"cells": cells}):
            self.driver._update_volume_stats()
        saved = {it["pool_name"]: it["compression_saved_gb"] for it in self.driver._stats["pools"]}
        self.assertEqual(saved, {"weir": 7, "weir-cell-0": 7, "weir-cell-1": 0})

    def test_a_volume_is_in_the_cell_of_its_pool_or_nowhere(self) -> None:
        volume, here, absent = new_volume(), "node@weir#weir-cell-0", "node@weir#weir-cell-1"
        volume.host = absent
        with self.assertRaisesRegex(VolumeBackendAPIException, "cell"):
            self.driver.create_volume(volume)
        volume.host = here
        self.driver.create_volume(volume)
        retyped = [self.driver.retype(None, volume, {"id": "cheap"}, None, {"host": it}) for it in (absent, here)]
        self.assertEqual(retyped, [False, True])
