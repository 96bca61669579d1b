# The outside checks of the fixes since 0.3.0

These ran on a release build of f207e82e, on one busy machine with its disks in memory. They judge behaviour, and say nothing about speed.

| Check | Result |
|---|---|
| The scenarios `lose-a-disk`, `power-loss`, `lose-the-giant`, `full-cell`, `skew`, `skew-striped`, `overwrite`, `drain` and `snapshots` | Each passed in its one run. |
| `lose-the-store`, in all six ways, and `one-writer` | Each passed in its one run. |
| `scripts/try-upgrade`, the operator's `lifecycle` and the platforms' `lifecycles` | Each passed in both of its runs. |
| `mixed-load` | It passed in its one run. |
| Tempest's volume tests | 194 passed, none failed and 21 were skipped. |
| The scripts of the 95 bugs of 4c34823a | 91 passed. |

Of the other four scripts, that of O13 still shows its bug. Those of D7 and T5 pass only as changed copies, which fail at 4c34823a.
That of T3 could not set its scene, because the API closed each connection after one answer. 23e16f35 keeps connections again.

At c910624c, `quarter-peak` and `full-cell` missed their limits of latency, with a load of about 100 on 32 cores.
