# What has not been traced or built since 0.3.1
<!-- Finding out whether it is right: seeds that fail, outside checks whose scenes have changed, and what is still to be built -->

[The known issues](../docs/reference/known-issues.md) have the confirmed bugs, and [the older leads](open-at-0.3.1.md) still stand.

## Seeds that fail at ee7f6f6c

Of 1,515 new seeds of eight kinds, these 7 failed, and they fail in the same way at 14bbf5b8. No checker reported a lost write or a wrong byte. That is one in 216, where 0.3.1 had one in 850 on another mix of kinds.
Their logs were read at 14bbf5b8, and only one has led to a change.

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

At 73e3ece4, the scripts of L7, L16 to L20, S1 to S5, S10 and S11 pass, with their controls. So do `power-loss`, `snapshots`, and `lose-the-store` in all six ways with the word given in advance. `one-writer` passes at ee7f6f6c. These used the tests' build.

Two scripts can no longer set their scenes, and have [reviewed copies](replaced-tests-0.4.0.md). That of L15's deletion needs a held name to be given out. That of L4 needs a cell that 0.3.1 has begun, so it passes without showing anything, and its control stops.

The scripts of the older bugs were not run as a whole. Those for protocols will need copies, because they run unlabelled nodes at one address and give each NVMe path a new identity. Others will need `If-Match`, a goodbye, or `weir metadata begin`.

## Leads

- Nobody has tried whether a snapshot of 0.3.1 [can begin a checkpoint](bugs/checkpoint-of-a-snapshot.md).
- Seed 7300043 of `--tiny-blocks` waits after a fault for a node without its disks, while status advises `weir go-on`. It has not been traced.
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
