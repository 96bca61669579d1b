# Reads on the threads that have the connections
<!-- Nodes: why bytes should not cross cores, 4.7 GB/s and 325,000 reads a second from one node, and what is left of a node's cost in the main job -->

The aims were a node that costs less in the main job, and one that serves 400,000 reads of 4 KiB a second or 4 GB/s over TLS on eight cores.
**One node now serves over 4 GB/s. It serves 305,000 to 326,000 small reads, which is 1.8 times as many as before and misses the goal.** In the main job it costs about 2% less.

All figures are of the profile `quick`, on eight cores of an AMD EPYC VM with AVX-512. Compilers kept its other 24 cores full, and the load of the one node ran among them.

## One node

    cargo bench --bench node_devices -- direct-reads --tls --without-fio --under /dev/shm --data 1GiB --connections 12 --node-cores 24-31 --slots 1 --depths 512

The store's thread was full in every run, although other threads had its sockets. Its profile showed why. A kernel thread filled a buffer, the store's thread checked it, and a third thread encrypted
and freed it. Each step began by fetching the buffer from another core. The ring's bookkeeping, the check and the allocator's lists of buffers that others had freed were a third of the thread, and waking others a sixth.

Now the thread that has a connection makes and checks its reads (`device/reader`). The store's thread still finds, admits and schedules each one, and the device still times it and counts its errors.
The buffer goes back to the store's thread as a handle, and is sent from the core that filled it. So there is one way to reply, and a failed check ends where it always did: the store reads the slots again.

| Three runs in turn, on tmpfs | Before | After |
|---|---|---|
| 4 KiB at depth 512: thousand reads a second | 154, 173, 224 | **325, 305, 326** |
| µs for each, in all | 20.1, 19.3, 16.9 | 11.7, 11.7, 10.8 |
| and on the store's thread | 6.4, 5.7, 4.4 | 2.9, 3.1, 2.8 |
| 60 KiB at depth 192: GB/s | 3.4, 3.5, 3.7 | **4.7, 5.0, 2.5** |
| µs for each, in all | 104, 101, 100 | 71, 76, 93 |
| and on the store's thread | 13.3, 13.5, 12.0 | 7.9, 6.8, 17.7 |
| 128 KiB at depth 128: GB/s | 2.7, 2.3, 3.7 | **4.2, 4.7, 5.0** |
| µs for each, in all | 171, 187, 158 | 132, 127, 133 |
| and on the store's thread | 38, 44, 24 | 11, 10, 9 |

Both had up to six further threads. In the run with 2.5 GB/s the node used under four cores, and we did not find out what it waited for.
The later build also has heaps on huge pages. Without them, the first row was 311, 329 and 311.

On the VM's own disk under ext4, the disk is the bound. It gave 70,000 and 77,000 small reads a second before, and 80,000 and 79,000 after. With 128 KiB it gave 1.3 and 1.2 GB/s.

| Design | Verdict |
|---|---|
| **A connection's thread reads and checks, and the store's thread replies** | Kept. It replaces the kernel's polling threads, which spun, and which passed every read of a file in memory on to yet another thread |
| That thread sends no more than 256 KiB at a time | Kept. It would otherwise hand the bytes to a helper on another core. Not timed by itself |
| Heads of replies are copied into the pipe, so that two cores do not count the users of one buffer | No gain: 2.9, 3.1 and 2.8 µs against 2.9, 2.8 and 3.0. Not kept |
| That thread also replies | Not built. It would save a wake-up and the reply's encoding, perhaps a third of what is left, for a second way to answer a call |
| Shards | Not built. Each needs its own journal, recovery and share of the spindles, and old disks would have to be cut up. Only they would also spread appends |

Of the 2.9 µs, waking the other threads is 13% and the allocator 17%. Nothing else has over 3%. A release build inlines more, and was not timed.
A read that the scheduler merges with others or cuts into slices is still checked by the store's thread or its helpers. So are all appends.

**Under faults.** Four unthrottled nodes served a closed loop of checked reads and writes, and each came to lend its connections. Meanwhile 300 bytes were flipped on one, another was killed and restarted, and a third was paused.
No answer was wrong, and every block was read back. The longest stall was 2.1 s, and 2.2 s with the build before, where it followed the kill. That has since been [traced](cost-of-small-requests.md#the-stall-on-four-nodes).

## The main job

Nine equal nodes ran the mix of `real-peak` at 9,000 op/s, or that of `peak-from-nodes` at 42,000. **Four nodes had the old build and four the new, in one cell.**
That cancels the machine's noise: with one build on both sides, the halves differed by 0.3 to 4%, while whole runs differed by a third. It works only while both builds speak the same calls.

| Share of the nodes' time, % | Real sizes | The same in a repair | 4 KiB | Real sizes on a real disk, at 3,000 op/s |
|---|---|---|---|---|
| Files, with their copies | 25 | 25 | 20 | 19 |
| Sockets, with their copies | 14 | 15 | 15 | 11 |
| TLS | 8 | 9 | | 6 |
| Checksums | 3 | 4 | 2 | 2 |
| Copies in user space | 5 | 5 | 4 | 4 |
| Sleeping and waking | 9 | 8 | 7 | 15 |
| Page faults | 0.3 | 4 | 0 | 0 |
| Weir's own code, its loop, RPC and the allocator | 33 | 29 | 53 | 36 |
| **µs for an operation** | **309** | **415** | **49** | **664** |

The first four rows and the sleeping are the floor for these messages and bytes, which is half to three fifths. We looked for slots that a node checks twice, and found none: each check follows a network or a device.
A node punches no holes. In Weir's own code no function has over 1.2%.

| Change | Its gain by itself |
|---|---|
| A fill of the cache shares the slots' buffers, and makes only new checksums. It used to copy each slot twice | Copies fell from 5.3 to 3.2% of the nodes' time, and writes to files rose from 16.0 to 16.7. The halves' ratio was 0.986 |
| A job gives its own node its parts without a connection | The jobs' thread took 27% less in one repair. The nodes as a whole did not change by more than the noise |
| Devices are told the journal's fill only when it has changed, the journal is looked for from the end, and a summary that cannot fit is not encoded | Each was 0.4 to 0.9% of the profile at 4 KiB. None was timed |
| A segment that closes without a summary looks each of its pieces up once | That step was 1.4% of the profile at 4 KiB. Not timed |

| Idea | Why not |
|---|---|
| Mapping files in memory, or putting them on huge pages | Finding their pages is a tenth of a node, but only tmpfs would gain |
| Checking a long read in the job that reads it | It saves one pass over cold memory, which is about 1% |
| A hash table for the pieces | About 2% at 4 KiB. With a million pieces, growing it would stop the node for tens of milliseconds |
| Fewer commits | A commit takes three turns, and commits are about a fifth of a node at 4 KiB. But writes would wait longer, and their p99 is at its limit |

**Only fewer bytes will make a node much cheaper.** Its devices get eleven for each that a guest writes, and three of those are logs that are destaged just before they are flushed.

## Replaced tests

| Test | Successor |
|---|---|
| `requests_that_are_handed_to_another_thread_get_their_own_bytes` tested a ring with a polling thread, which is gone | `reads_that_other_threads_make_get_their_own_bytes_and_leave_the_device_free` reads from two other threads, with each engine, on a disk and in memory. No other thread submits writes any more |
