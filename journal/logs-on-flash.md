# Whether a log can stay on flash, and what else the background can spare
<!-- Space and redundancy: why the main job's log is destaged, a profile of flushes and merges, more room for garbage, and two waits in full cells -->

In `real-peak` the spindles get 6.8 bytes for each that guests write, and 3 of them are log that is destaged just before its flush. We suspected a threshold.
**It is the size of the journals, and no split of that flash does better.** Flushes and merges have no large part to cut either. What was left to gain is room for garbage.

Figures are from single runs of real processes on a shared, overloaded machine, unless a line says otherwise. So counts and the stand-ins' busy time are good, and latencies are not.
The *sixth* is [that of the last entry](cheaper-merges.md), with nine volumes.

## The split of flash

This is calculation. At half its rate `real-peak` writes 330 MiB/s to 57 volumes, in three copies. The journals are sure to take 1,240 MiB, which is **1.25 s**.
A slot must stay for half the time in which its volume writes one flush, and then for about 0.7 s of sealing, flushing and deleting.

| Journals' share of flash | Flushes that would come in time | Misses | Verdict |
|---|---|---|---|
| 16%, as it is | 4 MiB, at a fill of 85% | As now | Their seeks cost 50 ms for each MiB, which is what destaging costs, and merges get dearer |
| 32% | 12 MiB, as now, at a fill of 70% | About half as many again | Slow reads are what the scenario fails on |
| 16%, kept for the ten busiest volumes | 12 MiB, for 38% of the bytes | As now | It spares the long, cheap destages, and the journal would have to be compacted |

Destaging takes about a fifth of the spindles, which are half idle, and by estimate 0.4 cores. The budget for waiting logs plays no part there: nodes say that they fill too fast to await flushes, so it is not applied.
At true size the journals hold 180 s of the whole rate. That budget then gives 3,000 equally busy volumes flushes of 120 MB, so nothing needs to change by this calculation.

## Writes of 17 KiB

[The earlier 127 ms](cheaper-merges.md#spindles-and-raw-bytes-on-real-processes) for each MiB were measured with journals of 36 MiB. With 144 MiB, eleven spindles of 900 MiB, and one volume in 8+2 that is 84% of what fits, the log stays on flash.

| The last three spans of 10 s, at 42 MiB/s | Flushed, merged | Written to spindles | Spindles destaging and rewriting, % | ms for each MiB |
|---|---|---|---|---|
| | 0.57, 1.36 | 2.5 | 1, 19 | 53 |
| | 0.76, 1.88 | 3.3 | 1, 20 | 55 |
| | 0.71, 2.42 | 4.0 | 1, 27 | **72** |

The garbage had only just reached its allowance, so the last is nearest to the truth, and **the aim of 55 is missed.** Transfers alone take 40 ms of the 72. The rest is the seeks of outputs of 28 MiB, which are a gigabyte at true size.

## The processor time

In a profile of the sixth under writes of 128 KiB alone, no function of the keeper, the map or the packer has 0.2%.

| Part | % |
|---|---|
| Waking and switching threads | 29 |
| The kernel's copies | 6 |
| TLS | 5 |
| Copies and zeroing in user space | 3 |
| XTS and signatures | 3 |
| Checksums | 2 |
| Parity | 1 |

A merged byte is passed over about 26 times, of which 10 are for its pieces on their way to the spindles. A gateway already skips the checksum of what is signed, and a node must check what it stores.
The wake-ups are mostly those of the spindles' slices of 256 KiB, which keep a miss from waiting behind a merge. Filling the cache reads the pages at both ends of each run, which we estimate at 1% of the main job.
So only fewer bytes make merges cheaper.

## More room for garbage

Garbage was allowed four fifths of the spare room, and on average held about 85% of that. On a machine that keeps up, 400 of the sixth's MiB lay idle above the GC reserve, beside 1,040 of garbage.

| Share of the spare room | Garbage before a loss and after it, MiB | Merged in the 80 s around the loss, MiB | Longest stall, ms |
|---|---|---|---|
| 0.8 | 1,120, 1,030 | 6,510 | 20 |
| 0.9 | 1,250, 1,120 | 5,750 | 35 |

The rest is there for bursts, and those of many volumes even out. So the share now rises from 0.8 at 16 volumes to 0.9 at 32, and beside a repair to 0.95.
The plan for a loss keeps 0.8. A cell thus meets its loss with room to fill during the repair, when cores are shortest. That combination was not measured by itself.

**At first that held in every cell, which was a mistake.** `flash-wear` has 48 volumes and room for nearly as much garbage as data. Its writers ran out of room, with a p99 of 274 and 303 ms where the build before had 31 beside it.
Merges are cheap there anyway. So the gain is now whole only while the spare room is under a quarter of the live data, as in the main job, and is gone at a half.

## Tried, and not kept

Each was a few lines, and none was committed.

| Change | Result |
|---|---|
| A put's sync waits up to 200 ms for another on its spindle, and so does a destage's | In the sixth, rewriting took 18% of the spindles instead of 24, with 8% less to merge, and destaging 20% instead of 18. Outputs hold their room for longer |
| Spare rounds take only the pieces that compaction has moved | A node's wear stays within 0.5%. It might spare a large journal needless destages, which we did not measure |
| A fill is flushed once its copies take what is still free, and not twice that | Two of six seeds stalled, as before. [The cause was another](#a-fill-that-stalled) |

## `garbage-and-loss`

Nothing presses its logs. They are flushed when they have rested, and at a Zipf exponent of 0.6 only a fifth has died by then. **The spindles that are left cannot carry the load.**

| | Carried, MiB/s | Spindles: clients, destaging, rewriting, % | Flash's bytes for each |
|---|---|---|---|
| Before the loss | 134 | 15, 41, 12 | 6.8 |
| In the repair | 86 | 25, 40, 14 | 12 |
| After it | 105 | 23, 45, 22 | 12 |

The last two rows had the syncs that wait, and the rate without them was the same. The whole rate would take 115% of them after the repair, and more during it. The journals that are left hold a seventh of a second, for 168 open pieces. So a destage moves about 300 KB, and its round pays for a sync and a look at the label.
With nothing merged at all it would still take over 90%. [Without the stand-ins' seeks it passed](garbage-allowance.md#why-garbage-and-loss-still-fails) in an earlier release.

## A fill that stalled

`fills_that_outrun_their_flushes_…` failed with two or more seeds of six. A volume whose writes had waited for room for half a second seemed to rest. Its keeper then wanted the log to end before the next flush,
and waited a second for that, in vain. So the volumes that most needed room stopped making it. A log with queued records is now flushed as it is.

That left one seed of fourteen, with 1.2 s. Room for new blocks goes to whoever asks first, and the log that had waited longest asked least often: every 80 ms, against 5 to 40.
For its first second it now asks every 20 ms. With both changes, 36 seeds of 36 pass. A queue at the controller would be fairer, but it would have overwrites wait for another volume's turn.

## Refusals that took a minute

`compressible` showed stalls of 76 and 68 s. The first is no wait: the load counts the time without a write that succeeded, and each was refused within 2 s.

The second was real, and broke a promise. A volume that compresses worse is held up until its flushes have shown whether it has swollen. All that queued up meanwhile then went in unweighed, which was enough to take a small cell down to its GC reserve.
There every volume's overwrites waited for a minute, and were refused. In a full cell a queued overwrite now comes back when the verdict arrives, and is weighed like any later one.
`a_deep_queue_of_larger_overwrites_…` fails without that, and the scenario's longest stall there is now 5 s.

**It is only half mended.** What a volume writes before it is held up can still take the neighbours' room, if its data had compressed manyfold. `a_neighbour_is_never_refused_…` is expected to fail. We have not traced it further.

## The outside checks

Each ran once, in the profile `quick`, on the code of 09a2d945. The machine was overloaded, and only the first four had twelve cores that nothing else was given.

| Check | Result |
|---|---|
| `scripts/aged-main-job` | Passes, with a read p99 of 7.1 ms, a write p99 of 10.5 and a longest wait of 663 |
| `full-cell` | Passes, with a write p99 of 4.3 ms |
| `one-large-volume`, beside that | **Fails** with a write p99 of 121 ms, against 20. It carried its rate, with no stall over 41 ms. This is not traced |
| `flash-wear` | [Failed](#more-room-for-garbage) on its write p99. After 13f439b7 it passes with 5.5 ms, in a build for tests |
| `snapshots`, `skew`, `encode-race`, `compressible` and `aged-scan.py` | Pass. The first scan of an aged volume costs 13.8 ms for each MiB |
| `skew-striped` | Passes, with 91.5% of the bound |
| `wide-volumes.py` | Keeps its limits on reads of nodes and spindles. **Fails** on slow reads, with 1.6 and 4.2%, on cores that others had filled |
| `one-stream.py` | Not run |

## Replaced tests

None.
