# Direct I/O through io_uring
<!-- Nodes: io_uring, reads against fio, and sixteen nodes on one disk -->

Nodes now bypass the page cache, and no disk access blocks their loop. A direct read costs a node 8 to 14 µs of processor time, where it cost 162.
At depth 256 a node gets 77 to 83% of fio's reads a second, which is as many as fio gets when it reads two pages, as a node must.
Sixteen nodes at a quarter of the main job ask more of one shared disk than it can do.

## The design

- **One ring for each loop, driven by an ordinary task.** The task is woken by the first request of a turn and runs after the tasks that were
  already ready, so one system call submits them all. The loop needed no hook: the ring's eventfd is watched like a socket.
  With `DEFER_TASKRUN`, completions do not interrupt the loop's naps. Older kernels get a plain ring, and those that refuse io_uring a pool.
- **Files in memory** (tmpfs) are read on the spot, and written on the spot unless the request is a whole slice. Figures taken under `/dev/shm` use
  that path, and so leave out the cost of the kernel's block layer.
- **No holes are made.** A local cluster's files are sparse, and the file system lays them out as it likes. A file that is given a whole file
  system is preallocated.
- **A device is locked,** with `O_EXCL` or `flock`. A killed process keeps the lock until its last request has completed, so its writes cannot land
  on top of its successor's. Opening therefore waits up to 5 s for it.

## Reads against fio

`cargo bench --bench node_devices -- direct-reads`: random reads of one slot over four connections, all from the disk, against the better of one and four
fio jobs at the same total depth. On a quiet 32-core VM with a virtio disk under ext4, one run of 2 s each.

| Depth | fio, aligned 4 KiB | The node | Ratio | Processor time for each | With I/O threads from 70% busy |
|---|---|---|---|---|---|
| 32 | 117,000 | 60,400 | 0.52 | 11.7 µs | 46,400 at 15.7 µs |
| 128 | 179,000 | 96,800 | 0.54 | 10.0 µs | 97,200 at 11.6 µs |
| 256 | 162,000 | 97,300 | 0.60 | 9.5 µs | 87,100 at 13.9 µs |

Those were the first figures, and the goal is 80%. The next two sections say what was done about them.

## What a slot costs a disk

The first guess was the node's one core, but more threads gained nothing. The second was that a buffer of nine sectors is two segments in memory, and the third that a read which touches two
pages costs 1.6 times as much. A C program at depth 128 then varied one thing at a time, on a shared, busy VM whose disk has logical sectors of 512 bytes and physical ones of 4,096.

| Bytes | Starts on the disk at | Buffer | Reads a second, best of three |
|---|---|---|---|
| 4,096 | a page | one page | 167,000 |
| 4,096 | a page | two pages | 145,000 |
| 4,096 | a sector | one page | 113,000 |
| 4,608, as a slot was read | a sector | two pages | 105,000 |
| 4,608 | a sector | contiguous | 110,000 |
| 8,192 | a page | two pages | 133,000 |
| **8,192** | **a page** | **contiguous** | **145,000** |

**So the third guess was wrong too.** What costs most is asking for a part of a physical sector, and reading more is quicker. The second page and the second segment each cost about a tenth.

| Option | Verdict |
|---|---|
| **Read whole physical sectors** | Chosen. It is what the device reports, so one with sectors of 512 bytes is still asked for 4.5 KiB. A spindle reads them anyway. On a SATA SSD that reports 4,096, the link would carry 60,000 slots a second where it could carry 110,000 |
| **Lend such reads a part of one huge page, and copy the slot out** | Chosen: `linux/device/huge_pages.rs`. It takes 2 MiB once a node has made 10,000 of them, and needs Linux 6.18 beside this allocator |
| Blocks on page boundaries, checksums in a second read | Two requests cost more than the 13% that is left |
| The same, with checksums in memory | 50 MB for each TB, of a budget of 16 |
| NVMe formatted with 16 bytes of metadata for each sector | Would leave nothing, on the drives that can. Not tried |

## More than one core

| Option | Verdict |
|---|---|
| A store for each group of devices, each on its own thread | The journal and the cache are shared by all spindles, and would have to be cut up. Not built |
| Threads of our own, each with a ring | Last in d2df8c6, and removed in c770d3d. They never gained: a request crossed over as a boxed closure and came back through a channel, with two wake-ups, which cost the loop about what submitting does |
| `SQPOLL` always | A kernel thread that spins whenever there is any load, for each of many nodes on a machine |
| **A second ring with `SQPOLL`, used while the loop is over 70% busy** | Chosen: `linux/device/polling_threads.rs`. A hand-over is a write to shared memory, and the thread sleeps a millisecond after its last request |

A loop also used to submit only after all its ready tasks had run, so requests went round in a few large batches, and the disk and the node took turns. It now submits every eight.
One run of 1 s each, on eight cores of a shared VM, where fio got 173,000 to 232,000:

| Submits after | Hands over at | Depth 64 | 128 | 256 | Cores at 256 |
|---|---|---|---|---|---|
| All tasks | 90% | 90,000 | 140,000 | 108,000 | 0.8 |
| All tasks | 65% | 80,000 | 119,000 | 138,000 | 1.8 |
| 8 requests | 90% | 83,000 | 110,000 | 133,000 | 1.7 |
| **8 requests** | **65%** | 92,000 | 150,000 | 164,000 | 1.8 |
| 2 requests | 65% | 95,000 | 125,000 | 162,000 | 1.7 |

Such runs differ by a fifth, so only the last column of rates is clear. The result, on a quiet 32-core VM, in runs of 1 s:

| Depth | fio, one page | fio, two pages | The node | Ratio | Processor time for each | Cores |
|---|---|---|---|---|---|---|
| 128 | 182,000 | 136,000 | 131,000 | 0.72 | 13.0 µs | 1.7 |
| 256 | 159,000; 153,000; 173,000 | 130,000; 122,000; 139,000 | 127,000; 118,000; 143,000 | 0.80, 0.77, 0.83 | 12.4 to 14.4 µs | 1.7 to 1.8 |
| 256, with no polling thread | 178,000 | 134,000 | 127,000 | 0.71 | 8.1 µs | 1.0 |

**The goal is met only just, and only at depth 256.** At lower depths, too many of the requests are in sockets and not at the disk. The second core buys about a tenth here, where the disk runs out.
Sockets and TLS are still on the one loop, which spends 4 to 6 µs on a read and so stops at about 200,000.

## Sixteen nodes on one disk

`quarter-peak` as written, on the quiet VM's disk, managed 25,000 of its 75,000 op/s. The disk was then doing 50,000 reads and 13,000 writes a second, 430 and 460 MB/s. From fio, it takes
about 5.5 µs for a request and 0.55 ms for a MB, so it was full. Over that phase clients wrote 3.3 GB, and nodes wrote 20 GB to flash and 18 GB to spindles, rebuild included.

`benches/node_devices/quarter-peak.fio` has the same load without Weir.

| fio asks for | It gets |
|---|---|
| Clients' reads, durable commits of three copies, and half of those written to spindles | All of it: read p99 2.0 ms, commit p99 6.3 ms |
| Half of that | All of it: read p99 1.2 ms, commit p99 3.2 ms |
| The first, with each block also read from the journal and written to a spindle once: 120,000 reads and 8,400 commits a second | 72,100 reads at a p99 of 24.5 ms, and 404 commits at 40 ms each |

So **the disk alone cannot carry sixteen nodes' direct I/O** at that rate, even before promotion, cleaning, encoding and repair. Once it is full, commits suffer most: each is
a write, an inode and a flush in a row, and each step waits behind all the reads. That is also how Weir's run looked, with 470 flushes a second.

**The highest rate that passes on that disk is not known.** It is below a third of the full rate. The one run at a fifth was on a shared, busy VM whose disk had other users.
It failed on latency before anything was killed, and gave no wrong answer.

Destaging from a copy in memory would save more than half of the reads here. It was not built, because at true size a journal holds gigabytes, and the gain would exist
only in a scaled-down test.

## Threads at a start

`thousand` could not start at 4debd44: the kernel ran out of thread numbers. Recovery asked for dozens of large reads together, and for files in memory each took a thread of the pool,
38 to 51 on a node with twelve spindles. Reads of such files are now done on the loop, which also saved a quarter of a node's processor time in large reads.
