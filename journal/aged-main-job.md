# The main job on an aged cell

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
