# What has not been traced or built since 0.3.1
<!-- Finding out whether it is right: seeds that fail, outside checks whose scenes have changed, and what is still to be built -->

[The known issues](../docs/reference/known-issues.md) have the confirmed bugs, and [the older leads](open-at-0.3.1.md) still stand.

## Seeds

The last sweep ran 480 new seeds of 21 kinds, and none failed. Of those, 318 ran at c1def48e, and 162 at 41313385 with the change of b74fb1c9. The goal of 10,000 is missed, since builds took nearly all of the machine.

| Seeds of each | Kinds |
|---|---|
| 48 | `--upgraded`, which converts |
| 36 | The plain kind, `--snapshots`, `--commands` |
| 30 | `--moves`, `--hydration`, `--resting` |
| 24 | `--tiny-blocks`, `--nvme`, `--keys` |
| 18 | `--cells`, `--beyond`, `--lifelike`, `--mirrors`, `--crowded`, `--signed-late` |
| 12 | `--checked`, `--backups`, `--outages`, `--bad-sectors` |
| 6 | `--promised-room`. None was of `--full` |

Before that, of 1,713 new seeds of twenty kinds, on builds from 59874ecb to 4e6b21a4, these two ended in a wait. No checker reported a lost write or a wrong byte.
Over a third were of the cheap kinds `--full`, `--beyond`, `--promised-room`, `--backups` and `--mirrors`, so the rate cannot be compared with earlier ones.

| Seed | Failure | What its log shows |
|---|---|---|
| `800007002 --outages`, at a17a0794 with the changes of 59874ecb | A write waits for the controllers | Slow syncs made its log move four times in the outage, and a node died. Each move wastes the rest of an extent, and the gateway had 16 MB of credit. That had probably run out, which is a stated limit that these seeds do not allow for |
| `800045004 --commands`, at 488702ed with the changes of 7554bf23 and of the simulated operator | No read within 15 s of the last fault | A node's flash went back to before it had rejoined, so its disks had two identities. A blackout then erased the store. Only a controller can tell such a node which disks are its own, and the recovery waited for that node's copy. The node [now offers its spindles meanwhile](bugs/turned-away-by-an-old-store.md#disks-of-two-identities) |

Earlier, 7 of 1,515 seeds failed at ee7f6f6c, and 7300043 of `--tiny-blocks` waited for a node without its disks, while status advised `weir go-on`. All eight pass at 59874ecb, which only shows that their schedules have changed.
The simulated host now repeats a read that is sent back, and the operator gives the word that status advises for a node that a blackout has destroyed. Those are meant for 660400085, 660500271 and 7300043, and could not be tried on them.
The logs of the seven were read at 14bbf5b8.

| Seed | Failure | What its log shows |
|---|---|---|
| `660400085 --outages` | A read ended without its bytes | An NVMe read had waited for 25 s, rightly, for the controllers. The gateway sent it back for the host to repeat, which the checker does not allow for |
| `660400110 --outages` | A read of v5 waits for the controllers | It began 10 ms after they were lost. It has not been traced |
| `660100102` | g0 answered no write of v0 within 15 s of the last fault | The store's validation took 8 s, and then other writers took the volume from the trial three times |
| `660500271 --nvme` | No read within 15 s of the last fault | A blackout destroyed a node. Status advised `weir go-on`, which the simulated operator gives only at the seed's end |
| `660500125 --nvme` | A volume was not read back in 120 s | A blackout destroyed two of three recorders. Status advised `weir go-on`, but only `weir node forget` helps then, which another warning says |
| `660300015 --commands` | No read within 15 s of the last fault | The store was lost while two nodes waited for other disks, since an older store had turned theirs away. Its recovery waited for their copies. Seed 4 of `--bad-sectors` later showed the same, and a node now opens its disks again when no controller answers |
| `660700119 --bad-sectors` | Blank disks were not added in 120 s | A node has a copy of another's flash, and is rightly turned away. The simulated operator does not erase it |

## The outside checks

These ran once at 2c9a07b0, in the profile `quick`, on a machine that did nothing else. All but the first shared it side by side, on eight cores each, and `quarter-peak` on sixteen.

| Check | Result |
|---|---|
| `thousand` | Has passed since [idle nodes take less memory](idle-memory.md) |
| `flash` and `late-node`, without the read cache | Pass |
| `flash-classes` | **Fails** its limit of 2% of slow reads after the loss, and [did so again later](after-a-loss.md#the-other-outside-checks) |
| `neighbours` | **Fails** with a write p99 of 10.4 ms, against 10. [A later build passed once](after-a-loss.md#the-other-outside-checks), with 7.9 |
| `quarter-peak` | **Fails** narrowly. A release build of about bb154906, on 32 cores with other work beside it, had 1.06% of slow reads in the 20 s after the loss, against 1, and met all other limits. The second of the loss had 3.7%, and the repair about 0.9. It passed at b22fb960, and failed by far on [12](after-a-loss.md#the-other-outside-checks) and 16 cores |
| `backup.py` | **Fails** only its limit on [restores](backups.md#speeds), with 207 and 187 MiB/s against 250 in a release build |
| `compressible` and `stolen-disk.py` | Pass. The first's [long waits](logs-on-flash.md#refusals-that-took-a-minute) have since been mended |

The checks of old and full cells [ran later](logs-on-flash.md#the-outside-checks). `one-large-volume` and `wide-volumes.py` missed their limits on latency there.

At 73e3ece4, `snapshots` and the scripts of S10 and S11 pass. With the changes of 59874ecb, in the profile `quick`, so do `power-loss`, `one-writer`, and `lose-the-store` in all six ways with the word given in advance.
So do the scripts of L7, L15's rename, L17 to L20, and S1 to S5, with their controls. These can no longer set their scenes:

| Script | Why | In its place |
|---|---|---|
| L15's deletion | It needs a held name to be given out | A copy passes, with its control. It wants the guest's read and write to fail, and the name to be held before and after |
| L16 | The recipe has given way to `weir backup` | The seeds of `--backups` |
| L4 | It needs a cell that an earlier release has begun, so it passes without showing anything, and its control stops | `real::old_gateways` runs its scenes beside 0.3.1. [An earlier copy](replaced-tests-0.4.0.md) passed beside 0.3.0 |
| S3's control | Its data compresses, so the cell never fills | A copy that writes noise passes, with its control and with `lose` |

[The last check](last-check-of-0.4.0.md#the-scripts-of-the-older-bugs) ran the scripts of the older bugs.

A build from `cargo install --git`, and its package on a clean root, each started the README's eight nodes, created a volume, showed a healthy status and stopped. The first also gave back what QEMU's tools had written.

## Leads

- Two scenarios hold only for some seeds. `a_hundred_clones_on_sixteen_gateways…` failed with 1 of 9 at 59874ecb, and `an_overload_of_cold_reads…` later with 1 of 4.
- `a_repair_through_narrow_links…` fails with one seed of four, and `quiet_volumes_stay_quick_beside_random_floods` has little margin.
- `weir volume undelete` under the volume's own name is refused while the name of one of its deleted snapshots is held.
- After a restore with a dead node, a log waited for that node, and status advised no `weir go-on` within 120 s.
- The model of NVMe hosts lacks the rule of one address.
- `Config::begins_with_old_data` is set only by tests, which have no other source of 0.2.0's slots.
- The look at the label, and the destaging that pays for it, have not been measured on a real disk.

## Tests that have become less strict

[An independent check](check-of-sorted-runs.md) named them, and [the next](check-of-merges-and-moves.md#changed-tests) found most of them mended. It has reviewed every change of a test from 8a610585 to fbb26545.

## Still to be built

- [`real-peak`](real-peak.md) has passed at no rate with a release build, and that entry has the next steps. The run at full size has not been repeated since [its table](where-the-time-goes.md).
- Requests still have [their own tasks](waiting-for-memory.md), and [nodes have no shards](reads-on-borrowed-threads.md). `peak-from-nodes` is [not carried](cost-of-small-requests.md).
- [`garbage-and-loss`](logs-on-flash.md#garbage-and-loss), [`skew-striped` at 95%](cheaper-merges.md#what-is-open) and [the spindles' time for a MiB written](logs-on-flash.md#writes-of-17-kib) miss their aims.
- The default stripe is still 4+2. [The second copy on flash](second-flash-copy.md) lost, so 8+2 no longer waits for it.
- Running guests do not [move between cells](moves.md#what-remains). The [CSI driver](csi.md#what-has-not-been-tried) has not run with KubeVirt.
- [The run on 1,000 machines](scale-runs.md#1000-machines) should be repeated with three controllers for each cell, now that the main cause of [its storms of connections](connection-storms.md) is mended. It also left stalled fills and a rack's loss untraced.
- Three of the stops in the known issues were to be fixed and are not: a move between threads before an outage, the stop of a shared volume's owner, and a link that turns slow. Each has its expected failure.
  To keep the epoch would not be enough for the first, since the old thread's last seal and checkpoint need a controller too.
- Nova is not told that blocks have 4 KiB. Two keys in the connection's data would do that, but they change the disk of a running guest at its next migration, which could not be tried.
