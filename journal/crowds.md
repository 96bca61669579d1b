# Thousands of guests that begin at once
<!-- Volumes: why thousands of guests that began at once stalled, and what misses wait for -->

When 3,000 guests began to write in the same second, they stalled for 0.8 to 3 s, where 6ad5a2e had taken 0.08 s. Since then, each claim and each new extent has had to be saved on nodes.
That wait is about a millisecond, and is kept. The seconds came from counting failure domains by their names, and later from recorders that were too small.
A second kind of stall comes from cold flash, and has a remedy of its own.

## The controller

| Build | How we knew | Cause |
|---|---|---|
| 21f389c9 | In a profile of the controller, about 70% of its time went to comparing strings, sorting them and building trees | Each claim and extent asked eight witnesses, and each answer had the domains of all 64 nodes counted about ten times, as a set of names |
| 62b637f1, with recorders | The stall was still 1.0 s on a quiet machine. In a smaller run the log said that five of seven recorders had no room, within 0.4 s, and hardly an extent was opened for the next 3 s | The recorders were the first seven nodes to join, which are the small ones. Their copies grow in step, and outgrew their flash together |
| The same | 23% of the controller's time was in `is_saved_for_claim` | While saves stalled, every waiting claim counted domains by name again at every wake-up |

Domains are now counted in a set of bits. Recorders are chosen by their flash, up to 2 GiB, and a cell that has had no volume yet lets a much larger node take a seat. At true size every node has that much, so only small cells notice.

**The wrong guess** was that the recorders' added round trip was the cost. With empty volumes and a light load, 3,000 first writes stalled for 0.15 s, against 0.05 s at 6ad5a2e, on a busy machine. It took the metadata of a fill to show the fault.

Not built: rounds of saves that many openings share, since recorders get one call for each commit anyway.

## Misses do not wait behind repair

We expected `long-rebuild` to fail because misses queue behind repair. In the simulator's main job on eight spindles, forked at the moment of the kill, no change to the spindles' queues moved the share of slow reads. One run each:

| Change | Reads over 10 ms in the 40 s from the kill | Longest request |
|---|---|---|
| None | 1.39% | 349 ms |
| Background work never goes ahead of clients until it is owed 500 ms, and not 20 | 1.39% | 207 ms |
| Background slices of 64 KiB, and not 256 | 1.36% | 334 ms |
| Rewarming is never clients' work | 1.38% | 244 ms |
| It is for 500 ms, and not 150 | 1.40% | 415 ms |
| Hot and warm blocks are rewarmed in one pass | 1.40% | 412 ms |
| Only hot blocks are | 1.35% | 349 ms |

After the first second, background work went ahead of a waiting client for under 0.5% of the spindles' time. Repair took 15 to 22%, all of it while no client waited. Slow reads rose because the misses did, from 65 a second to 150,
and a third of all seeks take over 10 ms by themselves. So none of these was kept.

On a quiet machine 62b637f1 already met that goal, with 0.38% before the kill and 0.64% from it. It had the gateway's cache of hot blocks and fewer seeks for destaging, and we did not tell their gains apart. It failed only on one stall of 265 ms.

## Cold flash

The longest stalls come in the load's first second, when every read misses, and not at the kill. A volume with few requests may have all of them in one long queue. The node cannot know that, but the gateway can.
So when a volume has had no answer for 60 ms, it asks again for one slot of a late read, with a mark that puts it first. The spindle merges the two, so this costs no seek unless the read is a decode.
At half of that scenario's size, on a busy machine, the longest stall was 219 ms with this, and 332 ms on an older build without. That is one run each.

## The outside checks

These ran as written, on quiet machines with 32 cores.

| `all-at-once` | Longest stall | Write p99 | Writes a second in the fill | |
|---|---|---|---|---|
| 21f389c9 | 1,660 ms | 1,556 ms | 2,209 | failed |
| 62b637f1 | 1,032 ms | 926 ms | 3,094 | failed |
| de0390f4, two runs | 87 and 57 ms | 13 and 12 ms | 2,915 and 3,442 | passed |

The last build has other changes too, and the two fixes above were not measured apart. Its fill still stalls for 2 s, which was not traced.

| `long-rebuild`, one run each | Slow reads before the kill, and from it | Write p99 | Longest stall | Whole again / bound | |
|---|---|---|---|---|---|
| 62b637f1 on tmpfs | 0.38, 0.64% | 5.2 ms | **265 ms** | 32 / 57 s | failed |
| de0390f4 on tmpfs | 0.42, 0.72% | 5.5 ms | 131 ms | 36 / 61 s | Only the check of the page cache failed, as it must on tmpfs |
| de0390f4 on a real disk | 0.51, 0.62% | 11.6 ms | **244 ms** | 29 / 50 s | **failed** |

That last stall is not dated. Writes had a p99 of 303 ms in the load's first second, and of 89 ms in that of the kill, so it probably came from the cold start too.

## Three runs side by side

These are of 9d0ffb28 with f4ee0de4's change, and with some counters added. They shared one 32-core VM, so none but `all-at-once` had a quiet machine. The two of `long-rebuild` had six cores each, `late-node` four, and [`neighbours`](neighbours.md#commits-that-outgrew-one-request) sixteen.

| Scenario | Read p99, ms | Write p99, ms | Longest stall, ms | |
|---|---|---|---|---|
| `late-node`, the worst of its phases | 2.9, 2.1, 2.8 | 6.8, 5.3, 6.8 | 16, 10, 10 | passed |
| `all-at-once` | 15, 15, 14 | 7.6, 8.7, 6.5 | 61, 52, 52 | passed |
| `neighbours` | 6.7, 6.3, 7.2 | **10.2, 14.6, 14.2** | 61, 57, 65 | **failed** |
| `long-rebuild` on tmpfs | 9.0, 8.0, 8.6 | 14, 12, 13 | 124, 170, 160 | **1.02**, 0.93 and 0.93% of reads were slow from the kill. The last two failed only the check of the page cache |
| `long-rebuild` on a real disk | 11.5, 9.0, 11.9 | **22**, 19, **31** | 127, **219, 232** | **failed** |

Every rebuild kept its bound. On the real disk, our time limit ended the first and third runs during or just after their last phase, so their shares of slow reads are not known. The second had 0.96% from the kill, and its worst second for writes was the 28th, long before it.
`long-rebuild`'s writes are twice as slow as at de0390f4, which had the whole VM. We do not know how much of that is the build.
