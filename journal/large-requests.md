# Large requests
<!-- Volumes: long reads and writes on a fragmented volume -->

Long reads and writes of a fragmented volume were limited by the gateway's one thread.
Three rounds of work removed copies, moved the remaining ones to other threads, and read ahead.
This entry has each attempt, including those that failed.

One volume of 256 MiB, on 12 unthrottled nodes on tmpfs with 3 copies, is fragmented by skewed 4 KiB writes and then
read and written in order, 1 MiB at a time at depth 8. The aim was about 1,800 and 600 MiB/s on a quiet machine.

Everything below was measured on ten shared cores of a machine with a load average of 45 to 130, in runs of three
seconds. Rates swing by a factor of three. The CPU time of the busiest event loop is steadier, and was the guide.

There were three rounds. [The third](#the-third-round) has the latest figures.

## Before and after

Three alternating pairs, with seven other volumes on other gateways.

| | Before | After |
|---|---|---|
| Reads, MiB/s | 816, 639, 615 | 1,282, 583, 823 |
| Gateway's loop, ms for a MiB read | 1.09, 1.39, 1.49 | 0.62, 0.91, 0.89 |
| Writes, MiB/s | 285, 219, 189 | 635, 197, 377 |
| Gateway's loop, ms for a MiB written | 1.81, 2.38, 2.26 | 0.65, 1.07, 1.00 |
| Busiest node's loop, ms for a MiB written | 1.92, 2.31, 2.12 | 0.50, 1.11, 1.05 |

In the second run after, the gateway's loop waited for a core for a third to a half of the time. **The aim for reads
has not been reached, and that for writes in one run of the three.**

## Attempts, in order

Each figure is from one run. Those marked "alone" had no other large volume in the cluster.

1. **No copies or zeroing in a node.** Cells and bound slots are written as vectors, the drain passes on the journal's
   bytes still bound, and files are read into uninitialised memory. `memmove` and `memset` fell from 15% of the nodes'
   time to about 2%, and their CPU from 18.0 to 15.2 ms a MiB. The rate did not move: 284 to 278.
2. **One `Gather` call to each node.** A call for each piece was the first idea, and was not built: the rewritten blocks
   of one MiB are spread over many extents. The gateway went from 1.45 to 1.24 ms a MiB, far less than expected. Most of
   its time was in the kernel, copying and waking others.
3. **Watching a socket for room only while it is full.** A Unix socket wakes its sender for each buffer that the receiver
   takes, at the receiver's expense: 5% of the gateway's samples, and then none. Reads went from 1.24 to 0.83 ms a MiB,
   some of which must be noise.
4. **Large file transfers in the blocking pool, on tmpfs too.** Alone, writes went from 379 to 499 MiB/s, and the busiest
   node's loop from 0.79 to 0.33 ms a MiB. Now the gateway was the limit, with its three sends.
5. **Rationing each socket's sends and receives. Failed.** At 512 KiB a turn, alone, writes fell from 499 to 422 MiB/s,
   and the median of a small read beside them rose from 1.8 to 4.2 ms: it needs several turns, and each is still long.
6. **Large sends in the blocking pool.** Alone, writes went from 519 to 593 MiB/s, and the gateway's loop from 1.71 to
   1.07 ms a MiB, for a quarter more CPU in all. Reads went from 612 to 851. With that, rations of 256 KiB and 1 MiB for
   receiving could hardly be told from none. 1 MiB was kept, as a bound.

A 4 KiB read through the same gateway as the large writes had a p99 of 26 ms before and 5.4 ms after. Its median rose
from 0.3 to 0.6 ms, beside 722 MiB/s of writes in place of 312.

## Wrong guesses

- **That sharing seeks would help throttled disks.** After 12,000 uniform 4 KiB writes, 256 KiB reads at depth 2 ran at 23
  a second before and 21 after, and 1 MiB reads at depth 8 at 5 and 4. Presumably the seeks are for the rewritten blocks,
  which lie too far apart in the log to share one. Only cleaning, which sorts by address, can mend that.
- **That page faults mattered.** The fault handler had under 1% of the nodes' samples once the copies were gone, so the
  allocator was left alone.
- **That the overwritten volume's cleaner was the waste.** More was cleaned than written (818 MB and 584 MB), but most of
  the gateways' CPU was in the other seven, whose volumes come to rest ten seconds after their last write and are then
  tidied at full speed. Alone, a MiB written cost 13 ms and not 25. Tidying is still not paced.

## The second round

The aims were now 2,000 and 1,000 MiB/s. The cluster and its client shared eight cores, and the machine's other cores
were busy: the same binary's rate varied by a quarter from run to run. Three alternating pairs of two seconds each,
against b01f850, on a fresh cluster each time:

| | Before | After |
|---|---|---|
| Reads, MiB/s | 1,106, 1,045, 1,162 | 1,670, 2,072, 1,673 |
| Writes, MiB/s | 638, 682, 647 | 720, 815, 683 |
| Gateway's loop, ms for a MiB read | 0.61, 0.61, 0.56 | 0.39, 0.32, 0.40 |
| Gateway's loop, ms for a MiB written | 0.72, 0.72, 0.77 | 0.43, 0.39, 0.47 |
| One volume, 4 KiB at depth 64, thousand op/s | 95, 82, 93 | 79, 101, 90 |
| Eight volumes, 4 KiB at depth 256, thousand op/s | 198, 198, 238 | 225, 243, 225 |
| One read, ms | 0.077, 0.090, 0.071 | 0.078, 0.068, 0.071 |
| One write, ms | 0.116, 0.127, 0.111 | 0.121, 0.102, 0.112 |
| Throttled, a sweep of 64 KiB at depth 1, op/s | 279, 188, 195 | 340, 276, 298 |
| Throttled, a sweep of 1 MiB at depth 8, MiB/s | 32, 22, 31 | 34, 26, 38 |

**Reads reached the aim in one run of three, and writes in none.** Writes keep seven of the eight cores busy.

What showed the way was not a profile but a chart of which thread had each core, every 100 µs. The bound moved three
times: from the gateway's loop, to the loop of the node that held that stretch of the volume, to TCP. These steps were
measured in one or two runs each, often beside builds:

1. **Receiving, checking and slot-building on other threads, above 256 KiB,** and reading only a header ahead of a large
   message, where 64 KiB had been copied twice. The loop went from 0.55 to 0.40 ms a MiB read, and from 0.88 to 0.49
   written. A threshold of 24 KB gained nothing more.
2. **Reading ahead in gathered windows,** of 4 MiB once a sweep passes 320 MiB/s. Alone it left reads at about 1,000
   MiB/s: one node then worked for 5 to 10 ms on each window while all else waited. Slower sweeps keep windows of 1 MiB
   and 16 runs, since each run may be a seek that others queue behind.
3. **A node reads a gather's cached slots in one step, and large reads go side by side on other threads:** about 1,250.
4. **Reno on loopback, and sends of 1 MiB at a time.** Reading a blank volume, which needs no node, showed that the way to
   the client was itself a bound. In eight runs each: BBR and whole sends 1,880 to 2,260 MiB/s; Reno 2,480 to 3,310; Reno
   and 1 MiB 2,210 to 4,970. Sends of 256 KiB were worse than whole ones under BBR, at 1,550 to 2,320.

Handing off a read showed a flaw: a connection took any pending read to mean that its socket was empty, and so that its
[backlog](../docs/design/abandoned-writes.md) had been taken in. A read that had used up its ration already broke that.

### What failed

- **A crew of our own threads, which polled for 100 µs before sleeping.** Reads ran at 1,179 and 1,012 MiB/s with it, and
  at 1,350 and 1,210 with tokio's blocking pool. Removed.
- **The drain's reads and checks on other threads.** Filling eight volumes left 580 to 670 extents in place of 170 to 185,
  and joining the slivers later slowed small writes. On busy cores the drain fell behind the appends, the journals became
  crowded, and gateways left their extents. With the drain back on the loop there are 214 to 229. Not leaving an extent
  for a backlog in its first 250 ms gave 182 in one run, even with the hand-offs, and was not tried further.
- **Commits of 4 MiB, drains of 1 MiB, reading a drain in parallel, and a gap of 1 slot in place of 16.** None was better
  than the noise.
- **Having the allocator keep free memory for 10 s.** The nodes' page faults fell to a third once warm, but the rates
  went both ways.

## The third round

The aims were 1,950 and 1,100 MiB/s, and one 4 KiB read in 0.125 ms. **The machine was hardly ever quiet:** its load average was 40 to 450,
and the cluster had in effect ten cores, some shared. Two clusters took turns, a464f13 and the same with the four changes below, in runs of one to three
seconds. These are the first two sessions that were run so, the second after the semicolon:

| | Before | After |
|---|---|---|
| Reads, MiB/s | 1,736, 1,694, 1,549, 1,474; 914, 1,250, 1,482 | 1,850, 1,766, 1,544, 2,046; 1,302, 1,471, 1,934 |
| Writes, MiB/s | 725, 625, 618, 634; 680, 612, 628 | 752, 692, 696, 755; 714, 701, 810 |
| Nodes' CPU, ms for a MiB written | 7.2, 8.2, 8.5, 8.3; 8.0, 9.0, 8.7 | 6.5, 7.1, 6.9, 6.4; 7.1, 7.5, 6.4 |
| Eight volumes, 4 KiB, thousand op/s | 207, 228, 195, 214, 229; 145 | 200, 222, 220, 215, 231; 208 |
| and µs of CPU for each | 39.6, 37.6, 40.5, 38.1, 36.5; 38.4 | 43.0, 39.0, 37.5, 39.1, 35.8; 40.5 |
| One volume, 4 KiB, thousand op/s | 66, 71, 79; 66 | 67, 71, 81; 52 |
| One read, ms | 0.103, 0.091, 0.104 | 0.098, 0.109, 0.102 |

Other work came and went in two more. One pair fell in a few quiet seconds, on twenty cores: reads 1,773 and 2,108 MiB/s, writes 817 and 959. In the
other pairs reads were 959 to 1,516 and 910 to 1,804, and writes 504 to 871 and 481 to 862.

**Reads reached the aim in two runs, writes in none, and one read is no faster.** The guide was a chart of each thread's system calls, every 50 µs.

1. **Large appends are drained from the bytes that arrived** (673bafd). A drain read, checked and then wrote, which took longer than the appends did.
   Up to 16 MiB are kept. No read is served from them, and the stand-in flash is still charged for the read that is saved. It has a cost: appends now run
   further ahead, small journals are crowded sooner, and filling eight volumes left 206 to 308 extents in place of 196 to 239.
2. **The loop does not receive from a TCP socket while a large send holds it** (04459cc). Such a receive sleeps on the socket's lock, blocking or
   not: the gateway's loop spent 110 ms of 410 in small receives. No profile showed it. Reads went from 1,457 to 1,703 MiB/s to 1,837 to 1,969, in four runs each.
3. **The sending thread goes on to the next reply, and takes in requests between helpings** (1dc23c2). Requests had been left unread until a whole batch
   was sent. By itself this could not be told from the noise, perhaps because the loop was the bound again.
4. **Tags are read with the checksums,** off the loop (041f0c0). With the third change, reads went from 1,728 to 1,843 MiB/s to 1,810 to 2,071, in four runs each.

### What failed

- **Nodes polling after each read,** for a lone client. One read took 0.10 and 0.12 ms without it, 0.13 and 0.16 with 150 µs of polling, and 0.19 and 0.23 with
  400 µs, for 3 to 8 times the nodes' CPU. Cores were short, so a quiet machine might gain. Most of a lone read is waking the node and then the client.
- **Reading further ahead** (four or five windows), windows of 2 MiB, and keeping the fast stride across a jump: no better than the noise, and the small windows worse.
- **Helpings of 256 and 512 KiB,** commits or drains of 1 and 2 MiB, and never calling a journal crowded: no faster. The last left 173 to 185 extents.
- **Having the receiving thread wait for the rest of a message.** The gateway's loop fell from 0.67 to 0.55 of a core, and the rates stayed.

## What is left

A MiB written costs the nodes 6 to 7 ms of CPU. Over half is the kernel copying it into files, twice for each copy, at 0.45 to 0.6 ms a time. Writes kept
about eight cores busy, and more cores may not help: in the quiet pair too, the gateway's loop spent 30% of its time waiting to run, and the nodes' loops 1.5
cores' worth. The chart shows loops preempted just after they wake another thread. A guess is that the kernel takes a halted virtual core for a busy one, and so
puts the woken thread on its waker's. That was [tried](#scheduling-the-threads-that-copy). A node's commits are one at a time, which bounds
a volume at about 1,500 MiB/s by that arithmetic.

Letting a large append skip the journal would save a fifth of the CPU, and was not built: its answer would wait for a seek and for the spindle, and then for a
commit of its row. TLS has [its own entry](fast-tls.md).

## Scheduling the threads that copy

If a woken thread is put on its waker's core, it should help to have it not preempt (`SCHED_BATCH`), or to keep it elsewhere. Weir's side of `peers/compare`, on VMs that ran nothing
else, in turn, with every thread of the pool so treated. The first run on a new VM is left out: it has a third fewer op/s whatever the build.

| | Sequential writes, MiB/s | Sequential reads, MiB/s |
|---|---|---|
| As it is | 862, 641, 786, 895, 896 | 1,740, 1,689, 1,704, 1,732, 1,853 |
| `SCHED_BATCH` | 747, 1,037, 1,007, 1,052, 986 | 1,666, 1,832, 1,835, 1,838, 1,835 |
| Each pinned to a core | 958, 1,068 | 1,552, 1,707 |
| All on half of the cores | 772, 962 | 1,680, 1,723 |

So the guess was right, and worth about a sixth for writes. **It was not kept.** The same pool does the syncs of the main job, and we could not show that it does them no harm: both runs
of `quarter-peak` with it failed (1.6 and 1.4% slow from the kill), but in both the host took cores, for 102 and 247 s. `peak` at half rate passed once with it and once without, and failed once each way.
Batching the nodes' loops too could not be judged either. **Try next:** a pool of its own for large copies, so that syncs are left as they are.

## Reading further ahead

After the nodes were rebuilt for real disks, sequential reads ran at 0.73 of 5a1a03f's rate. No thread was full: the client and the gateway's loop each used 0.6 of a core. Settings were switched on one running
cluster, in runs of 2 s, on a 32-core VM that ran nothing else but whose host was short of cores.

| | MiB/s | Nodes' µs for a MiB |
|---|---|---|
| 8 MiB ahead, as it was | 1,282 to 1,701 | 1,852 to 2,730 |
| 16, 24 and 32 MiB ahead | 1,522; 1,866; 1,834 | |
| 24 MiB, and reading ahead sooner after the reader wraps round | 2,212 | 1,554 |
| The same on another cluster, with nodes reading files in memory and checking slots on their loops | 2,026 | 1,381 |
| And sending on their loops too | 2,032 | 1,417 |
| Calls of 128 slots; handing off receives and checks from 64 KiB; sends of 512 KiB or 2 MiB | 1,672 to 1,874 | |

A stretch of a volume that lies in one extent comes from one node, more slowly than a client can take it, so 8 MiB ahead kept too few nodes at work. A fast sweep is now read ahead of by half of what it has read, from 8 to
24 MiB, so a sweep that stops wastes no more than about half. A reader that jumps after a fast sweep is taken to be fast at once, but only for one jump. Counting a sweep as fast after 4 MiB would do the same for a
wrap, but the first eight requests of a deep queue always arrive at once, whatever the disks.

**The bound is now the one thread that sends to the client.** With enough read ahead, the gateway used 2.7 to 2.8 cores in every run, whatever the rate, and a third of its profile is that send: the kernel clears a page and
copies a cold block into it. The client is then three quarters busy. Zero-copy sends do not help on loopback, where the kernel copies anyway, and `vmsplice` never says when a buffer may be used again.

Against 5a1a03f, in turn on a quiet 32-core VM: 1,817, 2,220, 2,421 and 2,518 MiB/s, where it had 1,536, 1,792, 2,061 and 2,275. **That is 1.11 to 1.24 times, and the aim was 1.3.** Random reads of 1 MiB are level, at 2,054
against 2,040, for 27% less of the nodes' time. Small reads beside the sweep had a p99 of 5.1 ms against 3.7, in one run. On a machine whose cores are all busy the gain is lost, and runs were up to a third slower than 5a1a03f's:
the pool's threads do not preempt, and so wait out other threads' slices.
