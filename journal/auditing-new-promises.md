# Auditing the new promises
<!-- Finding out whether it is right: trials of NVMe paths, repeated calls and lost blocks, and one that proved nothing at first -->

**Problem.** [The check of 9ec143b3](promise-check.md) judged nothing of P65 to P67, only reads of P64, and only a late node of P68. Its power cuts also spared the metadata stores, which an earlier review's had not.

## Choices

| For | Chosen | Instead of |
|---|---|---|
| NVMe paths (P66) | A host of 150 lines in Python, whose requests go into the same record as NBD's | `weir bench`, which shares its code with the target and knows nothing of attachments that have ended. Linux under emulation is too slow, and cannot be made to hold one write up |
| The API (P67) | Each call is made twice at once, and each guarded one again when it is out of date | Only repeating after a fault, which an earlier review had done |
| Stores that lose power | The nodes' write cache, taught to make and map files | A second file system |
| Lost blocks (P65) | Known blocks are found on the disks by their bytes, and rot there | Random damage, after which nobody can say which blocks may fail |

The earlier review's disks that hang, crawl or fail now and then were not brought in. The simulator has those faults.

## A trial that proved nothing at first

`held-path` held one write up on a path, wrote the same block over another, and then let the first arrive. It passed, and so did a build with `nvme-no-probe.patch`.
The write that has a gateway reopen a path is always sent back, whether or not the probe is answered. Only one that arrives **after** the reopening can land.
The trial now holds two writes, and lets them arrive one by one. The patched build then broke P3 14 times in 30 s.

## The first runs

These ran for 20 to 40 s each, on a machine with a load of over 100, with builds from 9ec143b3 to 60d00982.

| Trial | Runs | Found |
|---|---|---|
| `repeats` | 3 | [Two bugs](http-api.md#what-the-audit-found) in the first. With their fixes, 1,900 checks held |
| `paths`, and `held-path` as it is now | 2 each | Nothing |
| `beyond` | 2 | Nothing. In the first, just the six rotten blocks of the copied volume failed |
| `health` | 2 | Nothing, in eight faults |
| `power-etcd`, `power-cells` | 2 each | Nothing. Both etcd and the embedded stores lost sectors |
| `credit-steady`, `credit-power`, `credit-swap`, `refit` | 1 each | In `credit-swap`, one writer stopped at its second write, as some had in that check |
