# Slack at the peak
<!-- Nodes: a budget for an operation, longer pauses that commits cut short, and why a backlog did not drain -->

[`peak` passed](peak.md) at 76 µs an operation, but failed whenever the host took a core away, and a long backlog might never drain.
We made a budget, and found that **a turn of a loop is the largest thing that can be saved.** Loops now pause longer while cores are short, and a commit no longer waits out those pauses.
The cleaner skips dead slots, probes are bounded, and a gateway takes about half the memory.
An operation now takes about 65 µs. **The goals of 60 µs, of a pass over TCP and of half as much again are all missed.**

**How we measured.** A temporary patch counted events, and gave each change a switch that a running cluster read once a second. The machine was a 32-core AMD EPYC VM with files on tmpfs,
and the load ran on it too. Unless it says otherwise, a row is one window of 5 or 6 s of `peak`'s load, without the loss of a node. Only rows of one table come from one cluster.

## The budget

This is one profile at 300,000 op/s, before the changes, in µs for an operation. Each row has what its functions call, so it includes the kernel's time.

| Work | Gateways | Nodes | For each second |
|---|---|---|---|
| Clients' sockets | 11.2 | | 125,000 sends and 116,000 receives |
| Sockets between roles | 6.2 | 7.9 | 146,000 sends of calls and 120,000 of replies, for 160,000 calls |
| Sleeping, waking and polling, with the stand-in disks' timers | 2.0 | 2.7 | 39,000 and 50,000 turns |
| Taking requests in, and answering reads from memory | 3.0 | | |
| Reads that go to a node | 1.5 | 1.3 | 20,000 |
| Writes: groups, the log and the map; checking, queueing and answering | 6.0 | 2.8 | 127,000 appends at nodes |
| Planning, encoding and applying commits | | 4.3 | 22,000 commits, with 180,000 records and 76,000 moved slots |
| Writing files: the journal, destaging and the cache | | 5.1 | About 800,000 pages |
| The rest of destaging and of filling the cache, and the device scheduler | | 4.7 | 18,000 destages and 56,000 fills |
| Cleaning and checkpoints | 0.9 | 0.5 | 84,000 slots read, of which about 1,000 were live |
| Invalidations and probes, without their sockets | | 0.7 | 5,700 and 7,100 calls |
| Page faults | 0.3 | 0.5 | 29,000 |
| All else, of which nothing has 0.5 | 4.8 | 7.5 | Encoding is here: 19 jobs |
| Together, without the controller's 1.8 | 35.9 | 38.0 | |

A skeleton with the same messages and no logic took 20 µs for sockets, 9 for sleeping, 6 for files, 3 for copies and 7 for its own code. So the sockets are near that floor. What is far from it is all that a node
does after it has a slot, which the skeleton does not do. Much of that is large only because this cell's journals have 1 to 12 MiB.

**The profile hides what a turn costs.** Sleeping is 4.7 µs, but going from 112,000 context switches a second to 60,000 saved 11.6, or about 65 µs for each. The rest is spread over every function, as cold caches.
It also hides every other saving, since a loop with less to do takes more turns. With 12 other threads spinning, so that no core ever halted, the same load cost 58 µs in place of 75.

## Pauses

| Turns of all loops are spaced | µs | Idle cores | A hot volume's write, mean ms | Write p99, ms | Slow reads |
|---|---|---|---|---|---|
| As before, by up to 0.8 ms | 75.4 | 3.5 | 7.2 | 13 | 0.48% |
| The same, on every thread of a gateway | 75.2 | 4.0 | | 13 | 0.50% |
| And a commit cuts the pause short | 72.7 | 4.2 | 6.1 | 13 | 0.48% |
| By 1.5 ms | 63.6 | 6.7 | 9.4 | 16 | 0.56% |
| **By 1.5 ms, and a commit cuts the pause short** | **64.8** | 6.4 | 6.7 | 12 | 0.52% |
| The same, with 3 ms on nodes | 63.4 | 6.7 | 7.6 | 14 | 0.55% |
| By 2 ms, with commits 5 ms apart and groups open for 4 | 59.9 | 7.5 | 14.6 | **24** | 0.93% |

Longer pauses had been [tried before](peak.md#what-did-not-help), and cost too much latency, because a commit and its receipt each waited for the next turn. Those two waits now end a pause.
The last row meets the goal of 60 µs and fails the scenario. We did not take 3 ms on nodes, since a spindle has one request at a time, and idles from its end until the next turn.

The long pauses apply only in a process that serves 32 streams or more on one thread, and only while pauses end over 110 µs late. Before, a thread that had one hot volume among 370 quiet ones counted as
having few streams, and so never found out that cores were short. A closed loop on 64 volumes is no slower: on 8 cores, in eight runs of each build in turn, it had 123,000 to 179,000 op/s against 132,000 to 171,000.

## The other changes

Their processor time could not be seen by itself, for the reason above, except in the first row.

| Change | Without | With |
|---|---|---|
| The cleaner reads only a victim's live slots, if they are under an eighth and the pages in memory account for all of them | 93,000 pages and 3,200 reads of spindles a second; 68.9 µs | 39,000 and 2,000; 65.7 µs |
| Short batches of invalidations go once a second, and not four times | 5,600 calls a second | 2,500 |
| A thread probes at most four nodes that are in doubt in each review | Up to 35,000 probes a second in an overload | At most 128 a second for each thread. That is computed, and the probes of suspect nodes come on top |
| mimalloc is built without its 4 MiB pages, of which each thread kept some for each of a dozen sizes | On a quarter of the cluster, the gateways held 491 to 668 MiB, of which under 300 were in use | 266 to 310 MiB, in one run each, and with four threads where the other came to have six |

Without those pages, one volume read 2,309 to 2,865 MiB/s against 2,408 to 2,787, and wrote 939 to 1,035 against 915 to 1,019, in three runs in turn. That cluster held a quarter less memory.

## The backlog

We had other threads spin for 15 to 20 s, and watched what followed at 300,000 op/s.

| Spinning threads | Build | Op/s meanwhile | Afterwards |
|---|---|---|---|
| 10 | Before | 210,000 | 293,000, 289,000 and 285,000: **it did not drain** |
| 12 | The old pauses and the old cleaner, with fewer invalidations | 234,000 | About 345,000, and nearly drained after 25 s |
| 12 | The old pauses, the new cleaner, and a larger read cache | 299,000 | There was no backlog |
| 24 | The new pauses and the new cleaner, without the bound on probes | 246,000 | 353,000 and 377,000, and drained within 13 s |

**An operation costs more in a backlog,** 83 µs in place of 73, which was more than the machine had to spare. Full journals triple compaction's moves. A quarter of the nodes come into doubt on every thread, and probes become a fifth of all calls.
Logs leave crowded nodes, which doubles the openings. Cleaners that are behind are no longer paced, and take seeks from destaging. And the hot volumes, whose operations are the cheapest, are the ones that are held back.

## The runs

These have all the changes, and the host took no more than 0.1 cores. Neither `peak` without either option nor `peak-two-copies` was run as written.

| As written, one run each | Op/s | µs | MiB | Reads over 10 ms: before, from the kill, afterwards | Write p99 | |
|---|---|---|---|---|---|---|
| `peak` over TCP | 299,908 | 74 | 3,797 | 0.73, **1.05**, 0.69% | 17.2 ms | **failed** |
| `peak` at 1.25 times its rate | 374,942 | 62 | 4,162 | **1.9, 11, 5.1%** | **118 ms** | **failed** |

Before the loss, earlier builds had 0.50 to 0.54% of slow reads without TCP. The longer pauses explain about 0.04 of the difference, since they push more misses past 10 ms. We do not know whether TCP explains the rest.

**Later, `peak` itself passed only [one run of four](earlier-figures.md#the-main-job-at-20d733ec),** at c8c063b4 and 20d733ec. The host took 0.01 cores in that run, and 0.3 to 0.4 in the others. None fell seconds behind.
`peak-two-copies` failed with a core taken, and `peak` over TCP failed again with next to none. So these changes saved time and memory, but have not been shown to give the target any slack.
The run that passed had 0.91% of reads slow from the kill, where [b51d1036](earlier-figures.md#the-main-job-at-b51d1036) had 0.64 to 0.70%. The longer pauses may be the cause. So may the VM, on which 21f389c9 carried at most 270,000 op/s, against 277,000 to 297,000 before.
Running b51d1036 and this build in turn would tell.

## Half as much again

It fails. 400,000 op/s were carried at 58 µs, with 0.6% of reads slow and a write p99 of 13 ms, though with a read cache of 64 MiB. Offered 450,000, the cell carried 384,000 at first and **247,000 to 396,000 from then on,** without the bound on probes.
It was well again as soon as a new load asked for 300,000.

Both the cores and the spindles run out. On a quarter of the cluster in that state, a large node's spindles were 95% busy. Two thirds of all spindles' requests were destages, of 19 slots on average, and a fifth were syncs.
A destage moves what the journal has gathered of a piece, so small journals need seeks in proportion to the rate. Compaction then moved more slots than clients wrote.

## What did not help

| Attempt | Result |
|---|---|
| Pinning each thread to one core, or to two | No less time in user space, on a quarter of the cluster, and far more slow reads. We had guessed that migrations caused the cache misses |
| Heaps on huge pages | 62.4 and 63.0 µs against 63.2, for three fifths more memory |
| Replacing a block in the read cache at every write | As many reads went to nodes |
| A read cache of 64 MiB; and one that also takes a block at its first fetch while it has room | 18,400 and 13,500 reads a second went to nodes, for 20,200. That should save under 2 µs, and cost 900 MiB. A guest's own cache would take most of the gain |
| Long writes to tmpfs on the loop's thread | 74.1 µs against 72.8 |
| No receipts at all, which is unsafe; no fills of written blocks | Each within 1 µs, for the loops took more turns |
| Not holding a commit while a heavy flow has slots left, larger shares for such flows, and keeping bursts in the urgent lane | No change at 300,000 op/s, and no relief at 450,000 |
| Not probing a node whose appends and reads are evidence enough | There were still 15,000 probes a second after an overload |
| One codegen unit for each crate, to shrink an idle node | It held 19.8 MiB, where incremental builds had 21 to 22. That leaves no room for TLS or a used heap. Its own memory is 3.4 MiB, and the rest is the program's file, which the kernel maps in large runs |

We expected longer rounds of destaging to save syncs. The simulator, which has no limit of processor time, says otherwise. Eight nodes of four spindles and 26 MiB of flash were offered 23,000 writes a second, with one seed.

| Destaging and compaction | Writes carried |
|---|---|
| As they are, with up to five pieces in a round | 16,900 |
| Ten pieces; and with worse ones taken along | 15,100; 13,000 |
| Three pieces; two | 17,800; 17,900 |
| The next round is chosen without waiting for a commit | 16,900 |
| A full journal weighs age as any other does | 16,100 |
| No log leaves a crowded node | 17,000 |
| Nearly full segments are compacted only in urgent need | 14,700, with a quarter less written to flash |

**Try next.** Shorter rounds while a journal is nearly full may give 5%. A segment without a summary has every record in it logged again, which is most of the 180,000.
Rings in shared memory would save most of the 14 µs between roles, but only on one machine, so they were not built.

## The tuning modules

[All but two have been measured again](fast-path.md#the-tuning-modules-again), and the pauses once more above. `affinity` needs a real disk on a quiet machine, and still has not been.

## Shorter pauses do not bring the passes back

We suspected the pauses of 1.5 ms, so e71d8d17 cut them to 0.9. The next commit takes that out again, since it failed `peak` in three runs of three, on another quiet VM.
Its read p99 was 18, 13 and 57 ms, and its write p99 33, 24 and 83 ms, on 22.5 to 23.6 cores. The host took only 0.3, 0.1 and 0 cores, and yet the load itself ran 2.4 to 3.8 ms late.
So stolen cores do not explain the failures either. Either these VMs were slower, or another change since b51d1036 costs latency.

## There was no regression

b51d1036 and 9cdf7740 then ran `peak` in turn, three times each, on one VM.

| Build | Passed | Cores | Read p99, ms | Write p99, ms |
|---|---|---|---|---|
| b51d1036 | 2 of 3 | 22.5 to 23.6 | **10.9**, 5.7, 6.7 | **25**, 13.6, 16.3 |
| 9cdf7740 | 3 of 3 | 20.3 to 20.7 | 7.5, 7.5, 7.6 | 13.6 to 13.8 |

The host took 0.4 cores in the run that failed. So both builds fail on a busy host. On a quiet one, the newer takes two cores less and its read p99 is about 1.5 ms longer. [The tail](peak-tail.md) goes on from here.
