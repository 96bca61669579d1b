# The outside checks of the fixes since 0.3.0
<!-- Finding out whether it is right: the outside checks of the fixes since 0.3.0 -->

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

## At 76906900

This is the last build that changes behaviour. Each check ran once.

- The scripts of 91 of the 95 bugs passed. D7 and T5 pass as changed copies, and O13 is open. That of A4 cannot set its scene, since it draws a new NQN for each connection. It passed with one NQN before 8453d655.
- Of the 29 scripts of 0.2.0, 28 passed, and the other passed as a copy.
- The scenarios `lose-a-disk`, `power-loss`, `lose-the-giant`, `drain`, `snapshots` and `skew` passed. So did `scripts/try-upgrade`, `mixed-load`, and the operator's `lifecycle` from 0.2.0 and from 0.3.0, with TLS and two cells.
- An independent audit at 4f884d3a judged 19 million answers, and found no lost write and no wrong byte. Of the 158 promises, 82 held at least in part, 71 were not judged, and P19, P50, P62, P64 and P110 were broken.
  Eleven of its mixes of faults ran again on this build, with 3.8 million answers, and all held. They leave out the known issues.
