# Sixteen journals on one real disk

**The problem.** A quarter of the main job ran on tmpfs, and collapsed on the real disk: write p99 of 6 s. `iostat` showed
43,000 writes a second of 18 KiB, on a disk that does about 38,000 synced ones.

The journal leaves a slow piece's cells where they are and steps over them, which saves spindle seeks. But it scatters each
commit over several short runs, and each run became a request to the device.

| Option | Result |
|---|---|
| As it was | 43,300 requests and 770 MB a second |
| Copy live cells forward, so that the head is always contiguous | Not built. It writes the same bytes as the next option, and changes the format |
| **Write the gaps again, up to 26 KiB, in the same request** | 27,000 to 41,000 requests and 740 to 860 MB a second. The collapse went: write p99 145 ms, with other changes in the same run |

The gain in requests is smaller than we expected. A sample showed why: on ext4 without a journal each sync also writes the
inode (6,100 a second) and flushes (4,200), and the embedded store adds 2,200.

The stand-in flash is charged as before, for the runs and not for the gaps: bridging is about the real device under it.

## What is left: the wipe

The scenario deletes the dead node's 2 GB at the moment that it kills it. With the two set 12 s apart:

| | Slow reads in the next seconds | Write p99 | The disk |
|---|---|---|---|
| The kill alone | 2,347, 897, 549 | 13 ms | 800 MB/s, 0.5 ms a write |
| The wipe alone | 6,406, 26,848, 27,559, 19,880 | 1.6 s | 530 to 650 MB/s, 4.5 ms a write, while it discards 1 GB a second |

This file system is mounted with `discard`. For two seconds the disk then takes less than the 590 MB a second that the
journals and drains need even with no bridging, and the journals hold 0.2 s. Writes back up, a hot volume's 128 requests in flight
fill with them, and its reads wait in the client. On separate disks a dead node's wipe would cost the others nothing, but the
scenario as written counts it, and we miss it.

We first blamed duplicate decodes and the rewarming of flash for that stall. Both were changed, and the stall stayed.
