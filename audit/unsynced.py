"""What a power cut leaves of the writes that a disk had not synced."""

import os
import random
import struct
from collections import defaultdict
from collections.abc import Iterator

SECTOR, PAGE = 512, 4096
# An entry of write_cache.c: the offset and length of a write, and whether it was durable by itself.
ENTRY = struct.Struct("=QII")
WAYS = ["lose all", "lose pages", "tear", "keep all"]


def entries(log: bytes) -> Iterator[tuple[int, bytes, bool]]:
    """Yields each write's offset, old bytes and durability. An entry that is cut short stands for no write."""
    at = 0
    while at + ENTRY.size <= len(log):
        offset, length, is_durable = ENTRY.unpack_from(log, at)
        assert offset % SECTOR == length % SECTOR == 0, "entries are of whole sectors"
        at += ENTRY.size + length
        if at <= len(log):
            yield offset, log[at - length : at], bool(is_durable)


def undo(disk: int, log: bytes, way: str, chance: random.Random) -> int:
    """Gives each sector of an open file something that it has held since it was last durable. Counts those set back."""
    earlier: dict[int, list[bytes]] = defaultdict(list)
    for offset, old, is_durable in entries(log):
        for at in range(0, len(old), SECTOR):
            if is_durable:
                earlier.pop(offset + at, None)
            else:
                earlier[offset + at].append(old[at : at + SECTOR])
    grain = SECTOR if way == "tear" else PAGE
    share = {"lose all": 1, "keep all": 0}.get(way, chance.choice([0.1, 0.5, 0.9]))
    lost = {part for part in sorted({offset // grain for offset in earlier}) if chance.random() < share}
    sectors = [offset for offset in earlier if offset // grain in lost]
    size = os.fstat(disk).st_size
    for offset in sectors:
        os.pwrite(disk, chance.choice(earlier[offset]) if way == "tear" else earlier[offset][0], offset)
    os.ftruncate(disk, size)
    return len(sectors)
