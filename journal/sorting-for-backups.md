# Backups of nightly snapshots
<!-- Volumes: making backups of nightly snapshots fast, without copying what they share -->

**Sorting has been replaced by [sorted runs](sorted-runs.md).** This entry describes it as it was in 0.3.1.

With a snapshot every night, nearly all of a volume's blocks are shared, and [arranging](layout.md) may not move those. So a full backup paid a seek for every old write.
A volume that gets full backups now sorts each day's blocks by address before the snapshot freezes them. No shared block is copied.

## Options

| Option | Verdict |
|---|---|
| Copy shared blocks | Built once. It [doubled the snapshots' space](layout.md#snapshots), and each copy shows as changed in an incremental backup |
| The same within a budget of an eighth of the volume | Not built. With seven snapshots that orders 1.8% a day, while 5% is scattered |
| Store a permutation when an extent is squeezed | Not built. It orders only one extent, and a slow volume's day is hundreds of them |
| Read gigabytes ahead, into the nodes' flash | Not built. Nightly backups of the fleet would write its flash nine times a day |
| **Sort what the volume still keeps, in zones of 32 MiB** | Chosen. A zone then takes a seek for each day, and one for each write that was still unsorted that night |

Arranging did some of this already, but only for a mebibyte that got four writes in one day. A zone is as large as read-ahead can afford, and windows are now aligned to zones, since one that lies across two pays for both.

## What bounds the cost

A zone is sorted when that saves eight seeks, and one for each 128 KiB that it moves. Fetching an unsorted write takes a seek, and the moving adds about a third to that. The next backup saves that seek, and so does each later one.
Without full backups it would be pure waste: by computation about a fifth of the fleet's spindle time. An incremental backup reads each write once, so it gains nothing either.

A snapshot may be served by another gateway than its volume. But its owner already reports its traffic, so the controller adds up the long reads, and tells the volume's owner with each new extent.

## Measured

These are `nightly_backup --volume-mib 512`, in the simulator with one seed and seven snapshots. Both columns have the aligned windows, whose own gain we did not measure.

| Writes | Unsorted, MiB/s | Sorted | Space, unsorted and sorted | Bytes moved for each written, likewise |
|---|---|---|---|---|
| 5% a day for 20 days, uniform, 16 KiB | 107 | 238 | 2.24, 2.27 | 0.7, 13 |
| 1% a day | 238 | 250 | 1.81, 1.82 | 3.6, 6.1 |
| 5% a day for 10 days, Zipf 0.9, 4 KiB | 185 | 287 | 1.96, 1.97 | 1.4, 15 |

A fresh volume of 1 GiB reads at 724 MiB/s. Small volumes flatter the unsorted column, since one window covers much of each day's log: the first row gives 66 at 1 GiB. The sorted runs of that size did not end in the time that they had.

**It moves about twice as much as we had computed.** We think that the cleaner moves the blocks again, when sorting leaves their extents half dead. We have not traced that, or run sorting on real processes.

## Left open

- That a volume is backed up is not stored. After a failover, the writes until the next backup stay unsorted.
- A new owner has not counted the earlier writes, so it sorts a zone only after eight more.
- Nothing mends what a snapshot has frozen unsorted, except being overwritten.
- Many backups through one gateway share 256 MiB of read-ahead. Beyond about four, they get less than a zone at a time.
- The runs that status shows do not fall with sorting, since it brings runs together and does not join them.
