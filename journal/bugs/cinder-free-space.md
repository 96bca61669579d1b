# Cinder was told of room that its volumes could not use

An independent test of the platforms found this at 4c34823a. After one snapshot, a cluster that was three quarters full showed as empty. With two cells, clones got ENOSPC while half of the room was said to be free.

**Cause.** The driver took `stored_bytes` for all that is used, which leaves out what snapshots share. It also summed the cells, although all clones of a volume are in its cell.

**Fix.** The total is `free_bytes` and `used_bytes` together. With several cells, each is a pool, and an empty volume is made in its pool's cell. Cinder keeps a clone in its source's pool.
The default pool stays, since the scheduler must find the pool of each older volume. It has the figures of the cell that fills first.

Reporting only that cell would have been shorter. But one full cell would then stop all new volumes, and adding a cell would not help.

**Cost.** While one cell is full, the scheduler refuses to clone, snapshot or extend any volume of the default pool. While the cells are about equally full, that pool also gets some new volumes. Whoever sums the pools counts one cell twice.

**Tests.** `drivers/cinder/tests/test_pools.py` covers it, with a made-up answer for several cells. Cinder 29 with two real cells put each volume, clone and retyped volume in its pool's cell.
