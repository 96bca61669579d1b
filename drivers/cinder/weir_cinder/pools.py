"""The room that Cinder's scheduler is told of.

A volume and all its clones live in one cell, so with several cells each is a pool. The back end's default pool stays,
for the volumes from before that. They may be in any cell, so it has the room of the cell that fills first.
"""

import re

from .api import Json, WeirError

GIB = 1 << 30


def cell_of(host: str) -> int | None:
    """Returns the cell that `HOST@BACKEND#POOL` names, if any."""
    found = re.search(r"#weir-cell-(\d+)$", host)
    return int(found[1]) if found else None


def room_of_default_pool(capacity: Json, copies: int) -> Json:
    if "tightest" not in capacity:
        raise WeirError("this driver needs API servers of release 0.3.1 or later", "needs_upgrade")
    tightest = _policy(capacity["tightest"], copies)
    spaces = [it["space"] for it in capacity["cells"] if it["space"] and tightest in it["space"]["policies"]]
    return _room(max(spaces, key=lambda it: it["provisioned_bytes"]), copies)


def rooms_of_cells(capacity: Json, copies: int) -> dict[str, Json]:
    """A cell that does not answer has no pool for now, and an only cell needs none."""
    cells = capacity["cells"] if len(capacity["cells"]) > 1 else []
    return {f"weir-cell-{it['cell']}": _room(it["space"], copies) for it in cells if it["space"]}


def _room(space: Json, copies: int) -> Json:
    policy = _policy(space["policies"], copies)
    return {
        "free_capacity_gb": round(policy["free_bytes"] / GIB, 2),
        "total_capacity_gb": round((policy["free_bytes"] + policy["used_bytes"]) / GIB, 2),
        "provisioned_capacity_gb": round(space["provisioned_bytes"] / GIB, 2),
        # An API server of 0.3 knows no compression.
        "compression_saved_gb": round(space.get("saved_bytes", 0) / GIB, 2),
        "total_volumes": space["volumes"],
    }


def _policy(policies: list[Json], copies: int) -> Json:
    return next(it for it in policies if it["copies"] == copies)
