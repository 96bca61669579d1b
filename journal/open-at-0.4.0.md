# What has not been traced or built since 0.3.1
<!-- Finding out whether it is right: seeds that fail, outside checks whose scenes have changed, and what is still to be built -->

[The known issues](../docs/reference/known-issues.md) have the confirmed bugs, and [the older leads](open-at-0.3.1.md) still stand.

## Seeds that fail at ee7f6f6c

Of 1,515 new seeds of eight kinds, these 7 failed, and none has been traced. No checker reported a lost write or a wrong byte. That is one in 216, where 0.3.1 had one in 850 on another mix of kinds.
Some may only show that the simulated operator does not give `weir go-on` or `weir node rejoin` while it waits for something else. The failed read needs tracing first.

| Seed | Failure |
|---|---|
| `660400085 --outages` | A read of v6 at g2 ended with an error |
| `660400110 --outages` | A read of v5 waits for the controllers |
| `660100102` | g0 answered no write of v0 within 15 s of the last fault |
| `660300015 --commands`, `660500271 --nvme` | No read within 15 s of the last fault, and then blank disks were not added in 120 s |
| `660700119 --bad-sectors` | Blank disks were not added in 120 s |
| `660500125 --nvme` | A volume was not read back in 120 s |

## The outside checks

At 73e3ece4, the scripts of L7, L16 to L20, S1 to S5, S10 and S11 pass, with their controls. So do `power-loss`, `snapshots`, and `lose-the-store` in all six ways with the word given in advance. `one-writer` passes at ee7f6f6c. These used the tests' build.

Two scripts can no longer set their scenes, and have [reviewed copies](replaced-tests-0.4.0.md). That of L15's deletion needs a held name to be given out. That of L4 needs a cell that 0.3.1 has begun, so it passes without showing anything, and its control stops.

The scripts of the older bugs were not run as a whole. Those for protocols will need copies, because they run unlabelled nodes at one address and give each NVMe path a new identity. Others will need `If-Match`, a goodbye, or `weir metadata begin`.

## Leads

- Once, a use remained after `weir volume evict --all` had succeeded.
- `weir volume undelete` under the volume's own name is refused while the name of one of its deleted snapshots is held.
- After a restore with a dead node, a log waited for that node, and status advised no `weir go-on` within 120 s.
- The random seeds use neither holds nor schedules, and the model of NVMe hosts lacks the rule of one address.
- `Config::begins_with_old_data` is set only by tests, which have no other source of 0.2.0's slots.
- The look at the label, and the destaging that pays for it, have not been measured on a real disk.

## Still to be built

[Sorted runs](sorted-runs.md) have a model, a format and a plan, but no role uses them. [Shipping](shipping.md) has identities, holds and schedules, but no mover, and listing the changes of a sparse 1 TiB still takes 29 s on throttled nodes.
Three of the stops in the known issues were to be fixed and are not: a move between threads before an outage, the stop of a shared volume's owner, and a link that turns slow.
