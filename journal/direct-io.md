# Direct I/O through io_uring

Nodes now bypass the page cache, and no disk access blocks their loop. A direct read costs a node 10 µs of processor time, where it cost 162.
A node gets 97,000 reads a second from a disk that gives fio 180,000, because a slot crosses a page boundary and fio's reads do not.
Sixteen nodes at a quarter of the main job ask more of one shared disk than it can do.

## The design

- **One ring for each loop, driven by an ordinary task.** The task is woken by the first request of a turn and runs after the tasks that were
  already ready, so one system call submits them all. The loop needed no hook: the ring's eventfd is watched like a socket.
  With `DEFER_TASKRUN`, completions do not interrupt the loop's naps. Older kernels get a plain ring, and those that refuse io_uring a pool.
- **Files in memory** (tmpfs) are read and written on the spot, unless the request is a whole slice. Figures taken under `/dev/shm` use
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

**The goal was 80%, and it is missed.** The first guess was the node's one core, which was 96% busy. But more threads gained nothing. The second
guess was that a buffer of nine sectors is two segments in memory, and huge pages would make it one. They changed little. It is the disk: on a shared, busy
VM, with a small C program at depth 128,

| Read | Reads a second, best of three |
|---|---|
| 4,096 bytes, aligned to a page | 175,000 |
| 4,096 bytes, aligned to a sector | 110,000 |
| 4,608 bytes, aligned to a sector, as a slot is | 106,000 |
| The same, into huge pages | 122,000 |

A read that touches two of the disk's pages costs 1.6 times as much, and every slot does, because it carries its own tag and checksum. SSDs map in units of 4 KiB, so they
should behave alike. Blocks on page boundaries would need their checksums in a second read, which costs more, or in memory, which at 4 bytes
a cached block is 50 MB for each TB. Formatting NVMe with 16 bytes of metadata for each sector would avoid both, and has not been tried.

## More than one core

| Option | Verdict |
|---|---|
| A store for each group of devices, each on its own thread | The journal and the cache are shared by all spindles, and would have to be cut up. Not built |
| `SQPOLL` | A kernel thread that spins whenever there is any load, for each of many nodes on a machine. Not built |
| **Decide on one thread, and let others submit when it is full** | Built: `linux/device/io_threads.rs`. Checksums of large transfers, erasure coding and large sends were on other threads already |

Handing over from 70% busy lost a quarter of the rate at depth 32, because each request then waits for two more wake-ups, so it now starts at 90%.
The one disk here runs out just as the core does, so **a gain from these threads has not been shown.** Submitting and completing is about a quarter of the profile, which
bounds it. The rest of a small request, sockets and TLS included, is still on one thread.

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
38 to 51 on a node with twelve spindles. Four such reads now run at once, and that node starts with 13.
