# What has not been traced or built since 0.3.1
<!-- Finding out whether it is right: seeds that fail, outside checks whose scenes have changed, and what is still to be built -->

[The known issues](../docs/reference/known-issues.md) have the confirmed bugs, and [the older leads](open-at-0.3.1.md) still stand.

## Seeds

Of 1,713 new seeds of twenty kinds, on builds from 59874ecb to 4e6b21a4, these two ended in a wait. No checker reported a lost write or a wrong byte. The goal was 10,000, for which the machine had no time.
Over a third were of the cheap kinds `--full`, `--beyond`, `--promised-room`, `--backups` and `--mirrors`, so the rate cannot be compared with earlier ones.

| Seed | Failure | What its log shows |
|---|---|---|
| `800007002 --outages`, at a17a0794 with the changes of 59874ecb | A write waits for the controllers | Slow syncs made its log move four times in the outage, and a node died. Each move wastes the rest of an extent, and the gateway had 16 MB of credit. That had probably run out, which is a stated limit that these seeds do not allow for |
| `800045004 --commands`, at 488702ed with the changes of 7554bf23 and of the simulated operator | No read within 15 s of the last fault | A node's flash went back to before it had rejoined, so its disks had two identities. A blackout then erased the store. Only a controller can tell such a node which disks are its own, and the recovery waited for that node's copy. The node could try its spindles' identity meanwhile, which has not been built |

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

With sorted runs, the tests' build of c12e5106 passes `compressible`, `snapshots`, `power-loss`, `one-writer`, `stolen-disk.py` and the scripts of L7, L16, S1 and S2. The other scripts of bugs were not run again.
`backup.py` misses only its limits on speed, beside the running tests: 22 MiB/s of scattered changes where it asks for 30, and restores of 136 and 173 where it asks for 250.

**`full-cell` fails, and 0.3.1 passes it.** In one run of each, side by side on an otherwise idle machine, both carried the rate. The write p99 was 446 ms against 6.6, and the longest stall 1.3 s against 0.24.
Beside the running tests, the new build carried only two thirds of the rate. It is the tests' build against a release build, and the cause has not been traced.

At 73e3ece4, `snapshots` and the scripts of S10 and S11 pass. With the changes of 59874ecb, in the profile `quick`, so do `power-loss`, `one-writer`, and `lose-the-store` in all six ways with the word given in advance.
So do the scripts of L7, L15's rename, L17 to L20, and S1 to S5, with their controls. These can no longer set their scenes:

| Script | Why | In its place |
|---|---|---|
| L15's deletion | It needs a held name to be given out | A copy passes, with its control. It wants the guest's read and write to fail, and the name to be held before and after |
| L16 | The recipe has given way to `weir backup` | The seeds of `--backups` |
| L4 | It needs a cell that an earlier release has begun, so it passes without showing anything, and its control stops | `real::old_gateways` runs its scenes beside 0.3.1. [An earlier copy](replaced-tests-0.4.0.md) passed beside 0.3.0 |
| S3's control | Its data compresses, so the cell never fills | A copy that writes noise passes, with its control and with `lose` |

**`thousand` fails on 24 busy cores, and has not run on a quiet machine.** Both runs had no error, carried the rate and healed within 4.4 s, but missed the limit of 1% of slow reads. The load itself ran 5 to 9 ms late.
At 488702ed, 49% were slow, and some volume fell 17 s behind. At 4e6b21a4, 16% were, with a p99 of 41 ms. Nearly idle it takes 2.3 cores, where 3 are allowed and an earlier release took 1.1. It needs about 65 GB.

The scripts of the older bugs were not run as a whole. Those for protocols will need copies, because they run unlabelled nodes at one address and give each NVMe path a new identity. Others will need `If-Match`, a goodbye, or `weir metadata begin`.

## Leads

- Two scenarios hold only for some seeds. At 59874ecb, `fills_that_outrun_their_flushes_are_slowed_and_never_stalled` failed with 4 of 7, and `a_hundred_clones_on_sixteen_gateways…` with 1 of 9. Their own seeds were among those.
- Once, a use remained after `weir volume evict --all` had succeeded.
- `weir volume undelete` under the volume's own name is refused while the name of one of its deleted snapshots is held.
- After a restore with a dead node, a log waited for that node, and status advised no `weir go-on` within 120 s.
- The model of NVMe hosts lacks the rule of one address.
- `Config::begins_with_old_data` is set only by tests, which have no other source of 0.2.0's slots.
- The look at the label, and the destaging that pays for it, have not been measured on a real disk.

## Tests that have become less strict

[The independent check](check-of-sorted-runs.md) names them, and they have not been mended. The changes of tests after fcb668e9 have had no independent review.

## Still to be built

- [`real-peak`](real-peak.md) passes at no rate, and that entry has the next steps. The judge's other scenarios of ageing and full cells, and `scripts/aged-main-job`, have not run with sorted runs.
- Requests still have [their own tasks](turns.md), and [nodes have no shards](node-batches.md). One window of the mixed load was 40% slower after the nodes' changes, and nothing has run in turn to confirm or refute that.
- The default stripe is still 4+2. [The second copy on flash](second-flash-copy.md) lost, so 8+2 no longer waits for it.
- [Backups](backups.md) missed the outside check's two limits on speed, with a debug build on a busy machine. Their targets' keys are not under the root key. Mirrors and moves are not built.
- Three of the stops in the known issues were to be fixed and are not: a move between threads before an outage, the stop of a shared volume's owner, and a link that turns slow.
