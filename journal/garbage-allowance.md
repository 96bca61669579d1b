# How much garbage to keep, and where
<!-- Volumes: how much garbage a cell can afford, and which volumes get it -->

Garbage used to fill 80% of all spare room, so that a loss of nodes stopped writes until it was cleaned.
It is now sized for the cell as it would be after the worst loss that the policy survives, which costs much more cleaning on a half-empty cell.
Dividing it by the square root of each volume's write rate, and lending what cold volumes do not use, wins most of that back under skewed loads.

## The problem

In `garbage-and-loss`, user data is an eighth of raw capacity, and garbage filled the rest. When two nodes were declared lost, the
headroom was gone, and writes waited for 3.7 s while the cleaners made it up. Cleaning already began when nodes became suspect, but
that gives the cleaners only `rebuild_after`. At true size, that is minutes in which to clean tens of terabytes.

## Options

| Option | Verdict |
|---|---|
| Let overwrites go on while garbage covers the missing headroom | No. Garbage is not room until it is cleaned, and promise 4 says that writes are refused without headroom |
| Search the space map as it would be without the largest nodes | Not built. With much garbage its answer is far below zero, and cannot tell whether the live data alone would fit |
| **The water-filling bound of the nodes that would be left, less the live bytes** | Chosen. It changes only with the members, and so costs nothing |

The controller plans for the largest number of losses that both the policy and the live data would survive: two, one or none.

- **The planned allowance is never under a quarter of the live data.** Where live data would only just fit after a loss, the exact answer is no garbage at all, and
  cleaning without end. In that narrow band a loss may still make writes wait for the cleaners, which begin when the nodes become suspect. (For a single loss it [now goes down to an eighth](aged-main-job.md).)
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

## Cold volumes do not use their part

In a run shaped like `peak` (16 nodes, 750 volumes, 30,000 op/s, on an eight-core VM), the cell allowed about 1,250 MiB of garbage and held 400. The square-root rule is right once every
volume has filled its part, but a cold volume takes hours to, and tidies up whenever it rests. Meanwhile the hot ones cleaned hard.

The controller now searches once a second for the largest factor, up to four, at which the garbage that volumes have or will soon have still fits.

| One run each | Clients write, MB/s | Cleaner moves, MB/s | Garbage, MiB |
|---|---|---|---|
| Square root alone | 37 | 19 to 21 | 360 to 590 |
| **And unused parts lent to the others** | 37 | 6 to 11 | 815 to 1,180 |

The 6 is from while the garbage was still building up, so 11 is the fairer figure. The repair had about as much to copy in both runs.

## Why `garbage-and-loss` still fails

Our first guess, that the extra cleaning was the cause, was only a quarter of it. We counted the spindles' time by class, on eight-core VMs, at the scenario's 10,000 op/s.
The unit is one spindle kept busy. The cell has 76 before the loss and 52 after it.

| | Client reads | Destage writes | Destage syncs | Cleaning | Repair and rewarming | All |
|---|---|---|---|---|---|---|
| Before the loss | 12 | 15 | 7 | 13 | | 47 |
| During the repair, if all were served | about 22 | 15 | 7 | 13 | 5 to 8 | over 60 |

So the spindles that are left cannot carry the load, whatever is done about room. The cause is the scenario's scale: its journals hold a quarter of a second of writes, so a destage moves 290 KB for its
two seeks. On a true node it moves tens of megabytes. The scenario kept its rate on the node of 5a1a03f, whose syncs were free.
With `throttle = false` and nothing else changed, it passes: 9,991 op/s, a longest stall of 169 ms and a write p99 of 168 ms, in one run of d23fbc4. So garbage no longer takes the room.

Three things did make it worse than it had to be, and are mended:

- **The encoder competed with the cleaner.** Under pressure it took 45 young extents a second, at 13 seeks each, and left the cleaner half its rate. Cleaning frees about four times as much for each seek while
  garbage is plentiful. Now [young extents are left alone](when-data-is-cold.md) while that is so, and the cleaner writes stripes.
- **A busy gateway paced its cleaning until writes were already waiting.** By then the garbage had taken the room that is kept for a loss. A volume that is a quarter over its allowance is no longer paced.
- **A nearly full journal destaged eight pieces on every spindle,** however small, and those seeks kept it full. It now takes one or two.

| One run each, at 8,000 op/s, with the first two mended | Destages a second before the loss | Write p99 | Longest stall |
|---|---|---|---|
| Nothing more | 1,030 | 2.2 s | 414 ms |
| Twelve reads at once in a round, not four | 1,060 | 2.2 s | 370 ms |
| The same, and logs never leave a crowded journal | 920 | 6.2 s | 716 ms |
| Twelve reads, and rounds of 3 MiB, not 1 | 1,010 | 1.8 s | 380 ms |
| **Rounds of 3 MiB, and one or two destages for each spindle** | 820 | 0.9 s | 312 ms |
| The same with none: flash is then the limit, because of compaction | 730 | 5.1 s | 764 ms |

At the full rate, the build before these changes carried 9,411 op/s with a stall of 4.6 s, and the one after them 9,702 with 0.72 s. They ran on different VMs, and at 7,000 op/s with the VMs swapped they were about level (stalls of 412 and 421 ms, write p99 of 1.0 and 1.5 s).

Two more designs were weighed and not built:

- **A journal that borrows flash from the cache.** A fixed journal of 45% of flash, which is the most that it could gain, halved the destages' time. It carried 9,841 op/s and still failed, since degraded reads took the time that was freed.
  It would do nothing for a node of true size.
- **Syncs of the cleaner that wait for a destage's.** On full spindles most already share one, so it could save only 1.5 of the 52.

After [the journal's rounds were shortened](slow-reads.md), 531475d kept the scenario's rate on a quiet VM, with 9,965 op/s and a stall of 216 ms. It now fails only on its write p99, which was 631 ms against 250.
