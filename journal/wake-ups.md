# Wake-ups
<!-- Nodes: when a role's thread sleeps, and what waking it costs -->

A third of a gateway's time went to waking the processes that it sent to.
A thread that serves many connections now sleeps briefly, so that it handles several messages for each wake-up.
Doing so for every load halved a closed loop's throughput, and was removed.

**The problem.** At a quarter of the main job, each of four gateways used a whole core for 19,000 op/s, and reads
queued there for milliseconds. A profile put 54% of a gateway's time in `sendmsg`, and 32% in one place within it:
waking the receiver, which on a VM is an exit to the hypervisor. Weir's own code was about a third.

Most figures here are from a shared machine, where the same binary's throughput varied by a factor of two within minutes.
They show direction only. [Another entry](earlier-figures.md) has the figures from a quiet one.

| Attempt | Result | |
|---|---|---|
| Nap up to 400 µs before waiting, as long as naps gather 1.5 messages or more (0119df2) | CPU for an operation fell from 49 to 42 µs, but closed-loop throughput fell from 232,000 to 128,000 op/s, and one write went from 0.16 to 1.04 ms | removed in 30f55d5 |
| Nap up to 300 µs, only while serving 32 streams or more | Closed loops on a few volumes are untouched. With a crowd, a read's median is about 2.5 ms | kept |
| A Unix socket in place of loopback TCP between our own processes | Not separable from the noise. It helps only processes on one machine | kept |
| Watch a socket for room only while it is full | A Unix socket woke its writer each time that the reader took a buffer: `recvfrom` was 17% of a gateway, against 9% on TCP | kept |
| A second thread that sends for a stretched loop | Takes a third of a core off each gateway at half the main job; they still run at 90 to 99% | kept |
| Receive through one warm buffer, not a fresh 64 KiB | Aimed at 2 to 4% in the allocator and page faults; not separable from the noise | kept |
| Poll for 250 µs while a lone client sends back to back | One read 0.156 and 0.190 ms before, 0.132 and 0.098 after; one write 0.19 and 0.22, then 0.16 and 0.12 (alternating) | kept |

**The wrong guess** was that a loop could tell from what its naps gather whether they pay. It cannot. Three
acknowledgements of one write look like a crowd, and a closed loop that is slowed by naps asks for longer ones. Only the
role knows how many independent streams it serves, so it says so.

[The event loop](event-loop.md) goes on from here. It changed the naps, and measured io_uring.

## Again, with several threads

Once a gateway had [shards](gateway-threads.md), each aid of the single thread was looked at again. The figures are from a quiet 32-core VM, one
run of 5 s each, on the whole cluster of `peak`. Processor time is in µs for an operation, of nodes and of gateways.

| Turns are spaced | 150,000 op/s | Read median and p99, ms | 225,000 op/s | Read median and p99, ms |
|---|---|---|---|---|
| Not at all | 103 + 59 | 2.6, 16.0 | | |
| 60 µs, and more as pauses end late | 99 + 58 | 2.3, 12.2 | | |
| 120 µs, and more as pauses end late (kept) | 94 + 59, 93 + 59 | 2.6, 14.3; 2.4, 10.5 | 70 + 42 | 5.1, 63 |
| 300 µs, and 400 at the higher rate | 95 + 60 | 2.4, 11.1 | 70 + 43 | 5.7, 158 |

We had expected short pauses to bring the median under 1 ms. They did not, because at half rate Weir and its load already fill that machine, and requests
wait for a core. Pauses still save a tenth of the nodes' time. That the period should follow the machine's load is reasoned, and these runs do not show it.

| Aid | Now | Why |
|---|---|---|
| Naps | `coalescing`, from 12 streams up | A shard has fewer volumes than a gateway had. On `one-gateway`, pausing from 8 streams and not from 32 took the nodes from 69 to 58 µs, and the gateway from 53 to 50 |
| The courier | deleted | It spent 0.4 of a core to save the loop 0.2, and began at 85% load. A shard is now split at 80%. It was not run beside shards |
| The porter and the loan | `bulk_send`, `bulk_receive` | One volume still has one thread. Without them, writes of 1 MiB ran at 630 MiB/s against 579, because the nodes were the limit. They are kept for reads, on [the earlier figures](large-requests.md); the two runs of reads were not comparable. Measure them again |
| The ration | `read_budget` | It is a bound, and costs nothing |
| The shelter | `affinity` | [Its cause](real-disk.md) is still there for each shard. It was not measured again |
| Polling for a lone client | `route/busy_poll` | Unchanged, for each shard |

The pool for large copies now runs as `SCHED_BATCH`, which [had given writes a sixth](large-requests.md#scheduling-the-threads-that-copy). What stood in the way was that
the same pool did the syncs, and those now go through io_uring.

### Memory

Four allocators ran side by side, each on a cluster of its own on eight cores, on a VM whose host was taking cores away. These are µs for an operation of a closed loop.

| mimalloc | The same on huge pages, never returning memory | jemalloc | The same on huge pages, never returning memory |
|---|---|---|---|
| 67.7, 67.6 | 64.0, 63.8 | 68.8, 67.3 | 65.4, 64.2 |

So the allocator does not matter, and the way it treats pages is worth 5%. Huge pages were left out, since an idle node would not shrink again. A busy process now
keeps its free memory for 10 s and not for one, and returns it all when it falls idle. With a minute, a node's page faults fell from 0.32 to 0.09 for an operation.
The minute was cut to 10 s when a busy cluster was seen to hold three to five times its former memory. It was not shown that this was the cause.
