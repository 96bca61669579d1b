# How much garbage to keep, and where

Garbage used to fill 80% of all spare room, so that a loss of nodes stopped writes until it was cleaned.
It is now sized for the cell as it would be after the worst loss that the policy survives, which costs much more cleaning on a half-empty cell.
Dividing it by the square root of each volume's write rate wins back up to half of that.

## The problem

In `garbage-and-loss`, user data is an eighth of raw capacity, and garbage filled the rest. When two nodes were declared lost, the
headroom was gone, and writes waited for 3.7 s while the cleaners made it up. Cleaning already began when nodes became suspect, but
that gives the cleaners only `rebuild_after`. At true size, that is minutes in which to clean tens of terabytes.

## Options

| Option | Verdict |
|---|---|
| Let overwrites go on while garbage covers the missing headroom | No. Garbage is not room until it is cleaned, and promise 4 says that writes are refused without headroom |
| Search the ledger as it would be without the largest nodes | Not built. With much garbage its answer is far below zero, and cannot tell whether the live data alone would fit |
| **The water-filling bound of the nodes that would be left, less the live bytes** | Chosen. It changes only with the members, and so costs nothing |

The controller plans for the largest number of losses that both the policy and the live data would survive: two, one or none.

- **The planned allowance is never under a quarter of the live data.** Where live data would only just fit after a loss, the exact answer is no garbage at all, and
  cleaning without end. In that narrow band a loss may still make writes wait for the cleaners, which begin when the nodes become suspect.
- **During a repair the allowance does not fall for a further loss,** since that cleaning would compete with the repair.
- The bound is that of copies. On very skewed shapes stripes use up the small nodes sooner, so there the plan is optimistic.

## Who gets it

Under uniform overwrites, a volume's cleaning costs about its write rate times its live bytes over its garbage. The sum is least when each
volume's garbage follows the square root of its rate times its live bytes.

The controller counts each volume's writes from the seals of its log, and halves all counts whenever their sum passes the cell's live bytes, so the memory
follows the cell's size and needs no clock. I first meant to count them in the gateway. But a restarted gateway would then take a hot volume for a cold one, and
clean most of its garbage at once.

## What it costs

Bytes moved by the cleaner for each byte that clients wrote, in the simulator, one seed. Nodes of 96, 64, 48, 3x32 and 2x24 MiB, 3 copies and no stripe. Eight
volumes take uniform 16 KiB overwrites, and their rates follow a Zipf law.

| Live data, of the bound | Skew among volumes | Planned losses | Before | Planned for a loss | **And divided by need** |
|---|---|---|---|---|---|
| 37% | none | 2 | 0.17 | 1.62 | 1.56 |
| 37% | 2 | 2 | 0.07 | 1.61 | 0.89 |
| 51% | 2 | 1 | 0.36 | 1.66 | 0.89 |
| 73% | none | 0 | 2.41 | 2.41 | 2.35 |
| 73% | 1 | 0 | 2.35 | 2.35 | 2.00 |
| 73% | 2 | 0 | 2.30 | 2.28 | 1.23 |

The table is from before the allowance was stated against sealed extents alone, which gives volumes a little more.

The main job pays too. In a shortened `quarter-peak` on tmpfs with nothing failing, one run each on a quiet VM, read p99 was 4.7 ms on 11.6 cores with the plan,
and 3.4 ms on 11.1 without. About 0.5% of reads were over 10 ms in both.

The simulated figures are near the worst cases: two nodes are almost half of this cell, and uniform overwrites are the hardest to clean. On Harrowgate's fleet two largest
nodes are 6% of the capacity, so the plan changes the allowance only when the cell is more than half full.

## What is still missed

`garbage-and-loss` does not pass. At 4debd44 on a quiet VM its longest stall was 721 ms, against 3.7 s before and a limit of 500 ms. But it carried only 9,540 of 10,000 op/s, so requests fell
up to 10 s behind. The extra cleaning is the likely cause, and that has not been shown. One run on the node as it was before direct I/O, on a shared VM, kept the rate with a stall of 262 ms and a
write p99 of 1 s. Others there, on an overloaded VM, were as bad as without the plan. Next: have the cleaner write its survivors as stripes when the allowance is low, which halves both their room
and their writes.
