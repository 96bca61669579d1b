# The main job on an aged cell
<!-- Volumes: the main job at 80% full beside a backup, its scenario, and why it still fails at the whole rate -->

The job is the main one at 80% full, with requests of 4 to 64 KiB, a backup, and the loss of one node in sixteen.
**It passes at a sixth of the main job's rate for each spindle, in the simulator. At the whole rate it fails, on real processes.** No answer was wrong.

`aged_cell` with its defaults ran out of memory at 33 GB, so that size still has no simulated verdict.

## Two faults that showed at a low rate

With nodes of 160 MiB and 800 writes a second, spindles were 44% busy before the backup. Yet after the loss requests waited for 18 s, and the cell had not recovered 30 s later.

- **Garbage had the room that the loss took.** The [planned allowance](garbage-allowance.md) was never under a quarter, which is more than a cell at 80% has left after a loss. For one loss it now goes down to an eighth, if that is enough. By computation such a cell then cleans about two fifths more.
- **The backup starved the cleaners.** Its reads are a client's, and cleaning was sure of only 15% of a spindle. In a crowded cell the cleaners' puts now say so, and they get up to 70%, from what repair and destaging leave.

With both, this passes in one seed, with a read p99 of 0.8 ms, a write p99 of 1.2 ms and a longest wait of 171 ms. The backup reads 66 to 99 MB/s.

    aged_cell --node-mib 112 --flash-mib 24 --volumes 7 --writes 600 --reads 1400 --seconds 90 --backup-from 50 --loss-at 60

That cell is smaller than the one that failed, for lack of memory, and we ran neither change alone in it.

## At the whole rate

Sixteen nodes had one spindle of 1 GiB each, and 32 volumes got 12,000 op/s. Four were backed up, and the table is of the other 28, with 10,500 op/s offered.
Each row is one run. All ran at once beside five simulations, and kept 27 of a VM's 32 cores busy, so differences between them mean little.

| | Carried | Write p99 | The backup, MiB/s |
|---|---|---|---|
| Both changes | 9,323 | 19 s | 137 |
| Without the cleaners' share | 8,562 | 24 s | 358 |
| Without the plan for one loss | 9,024 | 23 s | 107 |

Up to 7.5% of reads were slow even before the loss, and 80% after it. Of the fifteen spindles that were left, 13.6 were busy, and writers were short of room for half of the time.
Pieces are under 2 MiB here, so most of that time goes on seeks. At true size they are a hundred times as large, but we have not shown that the job then fits.

## Other cases, on real processes

Fourteen nodes of 128 MiB held 800 MiB in 10+2, and took overwrites of 64 KiB. They carried 280 of 300 a second with a p99 of 4.4 s, and came to rest at 1.34 raw bytes for each.
Three new nodes then got 31 MiB each within 40 s, beside 70 on the old ones. That was one run on a busy machine, before these changes.

## A scenario for real processes

`scripts/aged-main-job` derives its rates from the fleet's in its first lines. Its backups are weekly, which is 50 MB/s and less than in the runs above, and the volumes that are backed up count too.
Its disks of 1,200 MiB are as large as 25 GB allow. With [longer stripes](logs-into-stripes.md), a cleaner's pieces average 3 MiB, so seeks still take half of its time. **It fails in every run.**

Each row is one run, measured from the loss on, with 12,000 op/s offered. None had the final read-back, and all but the last were cut to between 110 and 155 s. None had a quiet machine.

| Build and machine | Carried | Read p99, s | Write p99, s | Repaired after, s |
|---|---|---|---|---|
| Before the changes, but without the pace for overloads, on 8 cores of a busy machine | 7,485 | 14 | 17 | 21 |
| With most of them, beside five other cells on 32 cores | 11,219 | 11 | 11 | 18 |
| The same, with spindles that count as busy from 35% on and not 60% | 11,876 | 0.66 | 1.3 | 17 |
| 960e1daa, on 8 cores of a busy machine | 9,939 | 28 | 28 | 17 |

Reads wait that long because a volume's writes fill its 256 places. Before the backups and the loss, the first three runs carried the whole rate, and spindles made a seek for at most 0.5% of the reads.

| Spindles at work | First row, before the loss | After it | Second row, after it |
|---|---|---|---|
| Destaging, with its syncs | 4.1 | 1.2 | 3.4 |
| Cleaners' reads | 1.7 | 4.4 | 4.0 |
| Their writes and syncs | 2.5 | 2.9 | 3.7 |
| Clients and backups | 0.1 | 1.6 | 1.9 |
| Repair and rewarming, averaged over 16 s and 36 s | | 3.4 | 1.4 |
| Together, of 16 and then 15 | 8.5 | 13.6 | 14.3 |

**The plan for one loss had not applied to this cell.** It counted the growth reserve and all open extents as taken, found under an eighth left for garbage, and gave up. So 950 MiB were free when the loss took 1,200.
It now counts down to the GC reserve, and such a cell spares its room as a crowded one does. Then 1,550 to 1,690 MiB were free. The price is high: the cell moved twice as much before the loss, and its spindles were 80% busy in place of 53%.
A part of that came from late reads that were decoded, which has been mended since. We did not measure the plan alone, nor the cleaners' larger share.

**Rounds take 2 s here, so the log is still destaged,** and now in shorter extents. By computation the job fits if that is avoided: it needs about 11 of the 15 spindles.
The third row suggests waiting for the cleaners sooner. It is one run, and that threshold also applies to `peak`, so it was not kept. Try it for crowded cells alone.

An uncapped fill was refused with ENOSPC in one run, and probably in a second. The script held the fill to 180 MB/s until new blocks were made to wait for encoding. It has no cap now, and its fill passed in the one run that was made, on a busy machine.
