# The checks of the first fixes for 0.5.0
<!-- Finding out whether it is right: what independent tests found in 0.4.0 and in the first fixes after it, what was not run, and their leads -->

Independent tests had listed 115 bugs in 0.4.0, which is 7384e329. At the time of these checks, 82 were fixed, 5 were fixed in part, and 28 were open. [Later checks](checks-of-the-later-fixes.md) have the counts since. Three of the 82 keep a narrow gap:
[a backup of 0.4.0 that no list shows](proof-in-a-bucket.md#backups-of-040), [an import's first pass](knowing-a-source.md#what-can-go-unnoticed), and [damage that another cluster cannot mark](bugs/unmarked-damage-was-inherited.md).
All that is open is in [the known issues](../docs/reference/known-issues.md).

Six more tests followed. Each was made by a language model that wrote none of the code, on the real programs as separate processes. The machine was overloaded throughout, so nothing here says anything about speed.

## What they found

| Part | Commit | New bugs | The worst | What held |
|---|---|---|---|---|
| The operator's tools | 7384e329 | 7 | `policy --wait` returned before snapshots had their copies, so one loss cost data | Upgrades, drains and rejoins with no wrong byte |
| Clients | 7384e329 | 10 | A tenant's empty volumes aborted every leader | 1.1 million requests under about 90 faults, and 345,000 odd or broken ones |
| The core | 7384e329 | 4 | Guests that wait stop the others of their gateway | 3.66 million checked answers under about 510 faults |
| The fixes of backups and imports | f55d3587 | 6 | [Damage without a mark was inherited](bugs/unmarked-damage-was-inherited.md) | 180 backups and 122 restores under 124 faults, with a folder and with MinIO. 300 backups of clones with lagging lists. Four imports with 8 exchanged sources |
| The fixes of moves and mirrors | f55d3587 | 7 | A volume that was deleted as its move began stayed closed for good | 28 moves, 11 changes of site and 120 renames under 47 faults, and moves across an upgrade |
| The fixes of cold starts, keys, uses and room | 89c4ff3c and 5b947c8b | 3 | A gateway went by a word of `go-on` that had ended, and served older bytes | 1.77 million checked answers under 101 faults and 22 disasters, with three upgrades that each went back first |

Of those 37 bugs, 23 are fixed. Three of the last sixteen came with our own fixes: [a bad sector among an import's samples](bugs/bad-sector-stopped-an-import.md), [a short error that counted as damage](bugs/short-error-failed-a-restore.md), and [going back after a revocation](bugs/going-back-after-a-revocation.md).
Seed 36 of `--snapshots` found a fourth, a flattening that never ended. **Nobody independent has tried what was mended after these tests.**

## The scripts of the listed bugs

The testers' scripts for the grave bugs ran on a build of 5b947c8b, without their controls, which each fix had run before. Of the 53 bugs there that have scripts, 49 passed unchanged.

| The other four | Why | What was run instead |
|---|---|---|
| A flattening keeps a purged key, and the first copy of the authority recovers nothing | Their scripts create a volume in a cell that they have not begun, which [is now refused](bugs/creation-began-an-erased-cell.md) | Copies that differ only by `weir metadata begin` pass on 67a41523, and so do their controls. Nobody else has checked the copies |
| A lost store before the finish deposes every leader | Its script rolls from 0.3.1, which cannot speak version 12 | It passes unchanged on b991edec, and on version 12 if it rolls from 0.4.0 |
| Drained flash shows tenants' names | It was fixed later | It passes unchanged on 67a41523 |

The script of a leader that aborts over a clone's move takes over 16 minutes, and was not run.

## One run of the main job

`real-peak` ran once at 0.3 of its rate, on 86858f74 without optimisation across crates, on a machine whose host withheld 5.5 cores. So its times are no measurement.
It carried 22,351 of 22,500 op/s with no error, and healed in 29.6 s against a stated 36. **Its read p99 was 9.2 s,** and it missed every limit on latency. The run was cut off during its verification, which had found no error until then.
7384e329 was not run beside it, so whether the machine or the fixes caused those times is not known. That comparison should come before any work on speed.

## What was not run

- **The costs in the files of the bugs are reasoned or counted, and not timed.** Those that could touch the main job are two or three `statx` calls for each of a node's commits, identifiers of volumes that have 16 bytes instead of 8, and [the counting of garbage](garbage-in-stored-bytes.md). `peak` was not run.
- The run at full size has [a script](where-the-time-goes.md), which was rehearsed on one machine only.
- No random seed upgrades from version 11 to 12. Those that upgrade begin at 10. A few scenarios and the tests with real processes begin at 11.
- No test opens a whole cluster that 0.4.0 has stored and the repository keeps. The samples of its records and of its bucket are kept.
- The fuzzers were linted, and not run.

| New seeds | Run, of the 2,000 that each should have | Outcome |
|---|---|---|
| `--buckets` | 1,270, from 100 | Clean, on a build from before the last changes to backups |
| `--mixed` | 330, from 83000000 | Clean. An earlier build had failed 2 of 121 |
| `--unequal-blocks` | 126, from 100 | Seed 146 took 0.3% less than it was offered, which was [a bug](bugs/offer-shrinks-after-overwrites.md) |

## Leads that nobody has followed

These were seen once:

- Two nodes of a move's target were killed 0.5 s before the departure. The move ended, and a snapshot had lost 4 MiB that the old cell still had. That is beyond 2 copies' tolerance, and at 2 s it was noticed.
- A mover that names no existing gateway lets a move begin. The volume stayed closed for five minutes, and nothing said why.
- After `NAME.moved-ID` is brought back, its backup schedule and its snapshots are gone, and nothing says so.
- After a cell that is gone for good has been replaced, a running gateway serves none of its new volumes.
- `metadata recover --without` takes the nodes of another cell, and `volume policy --wait` did not end while no gateway ran.
- A site of 0.4.0 cannot begin a mirror of a volume with `--flash never` at a site that has finished its upgrade. It lists a backup of one with `--compress off` as damaged.
- A host with TLS that pads its records to 16 KiB never connected.
- A demotion calls a flattening off, and calling the demotion off does not resume it.

These come from reading:

- Two uses of an operator's word [get no second check](bugs/word-outlived-a-restart.md), and a restore that loses its checkpoint may hang as copies did.
- After a lost answer, a roll's new edition gets no copy. If it then rots, the family's room is never freed.
- A failover just after an attachment's first NVMe host has been bound leaves an earlier NBD client connected.
- Whether a disk's path may be checked on the node's own thread goes by the file's file system, and not the path's. A link on a share that hangs would stop the node.
- A revocation by 0.4.0 replaces no secret if the controllers are then renewed only by the new `weir ca`.
- Disks from another cell whose spindles are empty count as blank, although they may have a copy of that cell's metadata.
- Conversions never begin while any extent is degraded, as during a day of maintenance.
- A replay cannot evict the map's changed pages, so a gateway may pass its cache's size.
- A piece has at most 1,024 spans, which the controller does not know of on a fragmented spindle.
- A Proxmox container behind its node's address can probably open that node's disks, since only the CSI driver gives a password.
