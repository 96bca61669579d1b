# The checks of the later fixes for 0.5.0
<!-- Finding out whether it is right: what independent tests found at f40d404d and in the fixes after it, what was not run, and their leads -->

Of the 115 bugs that were listed in 0.4.0, 112 are fixed. The other three are fixed in part: the two lists of old cases of [lost data and wrong answers](what-cannot-be-fixed.md), and [serving on 1,000 machines](thousand-machines.md).
Several of the 112 keep a narrow gap, which is among [the known issues](../docs/reference/known-issues.md).

Six more tests followed [the first checks](checks-of-the-first-fixes.md). Each was made by a language model that wrote none of the code, on the real programs as separate processes. The machine was overloaded throughout.

## What they found

| Part | Commit | New bugs | The worst | What held |
|---|---|---|---|---|
| The core | f40d404d | 2 | [One slow spindle holds up all overwrites](bugs/slow-node-holds-up-all-outputs.md) | 12.9 million answers under about 620 faults |
| Clients and drivers | f40d404d | 6 | CSI fenced a node that was reconnecting | 338 disks and 1,009 attachments under 122 faults |
| The operator's tools | f40d404d | 6 | An upgrade could be finished beside a mover of 0.4.0 | About a million requests across upgrades, revocations and changes of site |
| The fixes of the core | e888aaf1 | 4 | [A block changed after it had been read](bugs/reads-wait-after-a-takeover.md#reading-the-other-blocks-was-wrong) | 2.4 million answers |
| The fixes of shipments and upgrades | e888aaf1 | 6 | A small clone's move dragged its large deleted template along | 136 restores, 108 moves, 115 backups, and 245,000 requests across upgrades |
| The fixes of drivers | e888aaf1 | 1 | [A drain copies each of Kubernetes' snapshots whole](bugs/drain-copies-kubernetes-snapshots-whole.md) | The scripts of the six bugs above |

Seven of the last eleven came with our own fixes. One of those was a wrong answer, and its fix was undone. **Nobody independent has tried what was mended after e888aaf1.**
The last tester also read [the changed tests](tests-changed-after-f40d404d.md) and [the arguments for what is left](check-of-what-cannot-be-fixed.md).

## The main job

`peak` ran three times on each of two builds, in turn, on a quiet machine with 32 cores of Zen 3. **All six runs failed,** since over 1% of the reads took 10 ms or more in the 20 s after the loss. One run of each build also missed the writes' p99 of 20 ms.
Each served 300,000 op/s on 20 to 21 cores with no wrong answer, and healed in 7 to 8 s.

| Build | Slow reads after the loss, % | Read p99, ms | Write p99, ms |
|---|---|---|---|
| f40d404d | 2.7, 1.1, 1.3 | 14.3, 8.3, 9.0 | 23.3, 15.9, 15.9 |
| a3b04bbd, which lacks only the last few fixes | 1.3, 1.6, 2.1 | 9.2, 10.2, 12.8 | 16.3, 17.4, 20.7 |

The later build's medians are a little worse, but lie within the earlier one's range. So three runs neither show a cost of the fixes nor rule out a small one.

## What was not run

- `real-peak` and the main job at full size were not measured again.
- The new seeds are far fewer than were wanted: 47 of forty days, about 590 others with shipments, 34 of full cells, 19 of outages and 30 of upgrades.
- Many of the new tests were never run without their fixes.
- Three scripts pass only as copies: those for a lost cluster's unfinished backup, for Cinder's image, and for spindles without their paths. The reading above accepts each copy.
- The script for a full cell with written zeros gave no verdict on the busy machine.
- No tester tried the fixes of flash, of a gateway's room or of repair's pace, nor hydration in a full cell.

## Leads that nobody has followed

These come from reading, unless a count is given.

**Possibly wrong answers, or data kept badly**

- Eight answers of 404 in a row are tried with no pause, so a pack that is missing for a moment fails a restore and is marked as damaged (`read` in the mover's `vault`).
- A site that names a third site and not its partner takes that one's "no such mirror" for the partner's, and may allow `mirror end` beside a demoted primary.
- A swollen volume was refused 19 of 18,624 overwrites with as much noise as the blocks that they replaced. Those may have been larger by a byte.

**Keys and upgrades**

- Several revocations of controllers within a second date the root key in the future, so credentials that are issued just then may not derive the one before it.
- After a revocation with 0.4.0's `weir ca`, a renewal with this release's replaces no secret.
- `weir ca create --succeeds` dates the secret as a revocation does, so going back to 0.4.0 may be as unsafe after it.
- A remote keeps the authority and the revocation list of the day on which it was added, and the guide's steps do not mention that.
- A site of 0.4.0 could not begin a mirror from a site of two cells with version 12, once. The guide says nothing of upgrading two sites.

**Drivers and commands**

- Proxmox may no longer make a template of a disk that has a schedule or a mirror, since that rename needs `force`.
- CSI's CreateVolume leaves its clone behind if a setting is refused in a repeated call. CreateSnapshot gave NOT_FOUND three times beside moves, and ListSnapshots shows a move's own snapshots.
- Retiring a cell by the guide makes every `node forget` but the last exit with an error, and needs `--lose-data` if old copies have not been purged.
- Without io_uring, a hung flash device held about 50 threads. Two at their full depth would use up the pool that all disks share.
- Flattening a sparse clone of 32 MiB under writes took 9 to 36 s with no fault, and a plain one 3 to 7 s.
