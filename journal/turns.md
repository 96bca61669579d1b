# Turns
<!-- Nodes: one measure of load for pauses, polling and relief, one send in a turn, code on huge pages, and why requests keep their tasks -->

With every read served by a node over TCP, the main job took 90 µs an operation and was not carried. The goal was 55, and half the time for real requests.
The plan was to do away with each request's task, timer and allocations. The profile said that those are a twentieth of a gateway, so we changed what decides the size of a batch instead.
**The main job now costs 7% less at a rate that is carried, and 12% less in gateways. Real requests cost what they did, and the goals are missed.**

**How we measured.** Unless a row says otherwise, it is from a quiet 32-core AMD EPYC VM without AVX-512, with Linux 6.18 and files on tmpfs. There the main job began at 112 µs, and not at 90.
The read cache was off, and the roles used TCP. *Peak* is the cluster and the load of `peak` for 2 or 3 s, without its failure. The loads on one volume and *mixed* are those of `peers/compare`, for 1 s.
A temporary patch let a running cluster switch each setting. Four VMs were used, so compare only within a table. Equal windows differ by 5% at the peak, and by 15% on one volume.

## Where a gateway's time is

This is 14bbf5b8 with TLS, on eight cores of a VM with AVX-512 that also ran compilers. It had a quarter of the cluster.

| µs for an operation | 4 KiB, at 40,000 op/s | Real sizes, at 12,000 op/s |
|---|---|---|
| Sending, receiving and the kernel's copies | 22.4 | 50.2 |
| Waking others, sleeping and timers | 9.0 | 25.8 |
| The roles' code | 24.7 | 59.2 |
| The loop, tasks and RPC | 10.2 | 28.2 |
| TLS, signatures and checksums | 8.8 | 30.7 |
| Copies in user space | 1.5 | 5.8 |
| The allocator | 0.5 | 3.9 |
| Together, with the rest | 77 | 204 |

The same code takes about 10 µs in a closed loop on a few volumes. The difference is that every turn finds its memory cold, and pays for one send and one receive on nearly every connection that it touches.
Of the 77 µs, running tasks takes about 1.5, alarms 1 and allocating 0.5. The rest of that row is the first touch of a connection's objects, which a slab of requests would need too.

## One measure of load

Four heuristics each had a measure of their own. Pauses followed how late they ended, a node's polling its wait for a core, and relief the count of runnable threads. A gateway polled after a streak of lone requests.
The first two mislead in a VM, whose kernel queues a thread on a busy core rather than wake a halted one. So a crowd paused for at least 0.1 ms, and often for longer, while most cores were idle.

`linux/load` now reads the idle time of the process's own cores five times a second, and only while a loop is in use.

| Busy cores | What follows |
|---|---|
| Under 40% | A loop without a crowd polls while its messages are steady. A full one is relieved |
| From 60% | Shards are split later, and a loop that is not full keeps transfers of up to 2 MiB to itself |
| From 65% | A process with a crowd pauses, for up to 1.5 ms at 80% |

**A third of the cores may be idle when pauses begin.** They are then near zero. Waiting for a full machine would make the load settle there, since pauses are what lowers it.
They first began at 50% and were longest at 75%, and the tables below were made so. That saved 7% with a third of the cores idle, but took the median read from 1.0 to 2.4 ms. It is now 0.9 and 1.3.

| Turns at the peak, 171,000 op/s | µs, gateways + nodes, twice | Reads over 10 ms |
|---|---|---|
| No pauses | 72 + 84, 71 + 83 | 5.2, 2.2% |
| 1 ms apart | 63 + 78, 63 + 79 | 1.5, 3.4% |
| 1.5 ms apart | 60 + 76, 55 + 72 | 2.7, 1.1% |
| **By the load** | 59 + 76, 56 + 72 | 2.4, 1.1% |
| 2 ms apart | 56 + 73, 53 + 70 | 3.0, 1.5% |
| 1.5 ms, with all processes on one grid | 58 + 74, 55 + 72 | 2.0, 1.2% |
| The same, with nodes half a period behind | 56 + 73, 55 + 72 | 1.1, 1.2% |
| 1.5 ms, and a commit does not cut a pause short | 59 + 69, 58 + 68 | 1.8, 1.2% |
| 1.5 ms, and groups of writes stay open for up to 4 ms | 56 + 71, 55 + 72 | 1.0, 1.4% |

Without commits cutting pauses short, the write p99 was 22 and 17 ms against 21 and 15, where the limit is 20. That and 2 ms would each save 2 to 3%, which is not worth the tail.

| Switched off | One read, ms | One write, ms | One volume, op/s | |
|---|---|---|---|---|
| Nothing | 0.112, 0.128 | 0.136, 0.144 | 127,000, 137,000 | |
| Polling | 0.198 | 0.324 | 90,000 | kept |
| Polling for longer than 150 µs | 0.144 | 0.252 | 95,000 | kept, at 500 |
| Relief | | | 92,000 | kept |

Polling and relief gain only together. Polling whatever the load took *mixed* from 286,000 op/s to 375,000, but each cost a tenth more, and the p99 at a steady rate rose from 1.0 to 3.2 ms.
Pauses of 100 to 200 µs without a crowd gave 261,000 to 295,000, which is no change. The time that a thread polls does not count as its load, or shards would split for it.

## What each change gave

| Change | Without | With |
|---|---|---|
| The measure of load (245a31ea) | No row has it alone. At a light load nothing pauses any more | |
| Writers run last in a turn (17b2014a) | In an overload: 201,000 op/s, and 3.06 TCP segments for each. At 171,000: 136 and 130 µs | 210,000 to 225,000, and 2.86. At 171,000: 136 and 126 µs |
| Shards are split later while cores are short (1e1191fe) | 32 shards; gateways take 55 to 57 µs | 16 shards; 50 µs. That was with a fixed threshold. As built, it comes to 21 shards and 51.5 µs |
| Code on huge pages (43ae4448) | 120 µs, in six windows side by side on a busy VM with Linux 7.3 | 109 µs. Nothing where the kernel refuses, as 6.18 did for a file on disk |
| A relieved loop keeps only messages of up to 32 KiB (d03a7663) | Sequential reads: 1,936 and 2,459 MiB/s. Writes: 1,047 | 2,171 and 2,581. Writes: 1,097. With TLS there was no change |
| Large transfers stay on the loop while cores are short (ad53eb1d) | Real sizes: 136 µs. Sequential reads: 3,044 µs for a MiB | 127 and 2,534, in one window each |
| A full loop hands them off all the same | Real sizes, with the host taking cores: 276, 245 and 142 µs | 211, 193 and 209. With nothing that heeds a shortage, in nodes too, 310, 328 and 283 |
| Spare buffers of up to 160 KiB, five allocations fewer for a gathered call, and 160 KiB in a batch of TLS | Each was 1 to 2% of a profile. None was timed by itself | |

A miss in the table of translations costs 50 to 60 ns more on small pages than on huge ones, in a test that only chases pointers. The program is now linked with its segments 2 MiB apart, and a busy process asks for huge pages for its code.
All of a machine's processes share those, but each counts 30 MiB more as resident until it falls idle.

## Together

14bbf5b8 ran in turn with b2e40df3, which also has encryption, and the reading of cold extents.

| | 14bbf5b8 | b2e40df3 | Goal |
|---|---|---|---|
| Peak, offered 300,000: op/s carried, and µs, in one window | 244,000; 112 | 292,000; **90** | 0.6 times the µs |
| Peak at 171,000: µs of gateways + nodes | 60 + 77, 58 + 75 | 52 + 72, 52 + 73 | |
| The real configuration on 8 cores, closed loop: µs | 310, 307, 320 | **310, 308, 298** | Half |
| The same at 7,000 op/s: µs, and the median read in ms | 754; 1.0 | 698; **2.4** | |
| Mixed: thousand op/s | 226, 216, 281 | **209, 251, 285** | 1.6 times |
| Real sizes: thousand op/s | 138, 115, 118 | **115, 101, 117** | 1.7 times |
| One read, ms | 0.156, 0.210, 0.158 | **0.186, 0.184, 0.182** | Three quarters |
| One write, ms | 0.204, 0.304, 0.172 | 0.172, 0.198, 0.178 | No slower |
| One volume: thousand op/s | 80, 94, 96 | **84, 97, 107** | 1.6 times |
| Sequential reads, MiB/s | 1,684, 1,802, 1,961 | **1,874, 1,942, 1,869** | 1.6 times |
| Sequential writes, MiB/s | 715, 991, 1,060 | **831, 1,064, 1,024** | 1.7 times |

The p99 at a steady rate was 4 to 15 ms for both, since the other cluster was encoding. NVMe/TCP shares all of this path behind its parser, and was not timed. Nor was a real disk.

A last run had all of this, and the nodes' changes of the same day, but no older build beside it. Its host was taking up to 1.4 cores.
**`peak-from-nodes` failed as written,** with 216,000 op/s at 122 µs and no wrong answer. Without the failure it carried 235,000, so the 292,000 above did not repeat.
The real configuration took 273, 291 and 335 µs. *Mixed* had only 152,000 op/s at 116 µs in its one window, and we do not know whether the host or a change is the cause.

## The budget beside the floor

This is a profile of that last run, offered 300,000 op/s.

| µs for an operation | Gateways | Nodes |
|---|---|---|
| Sockets, with their copies | 18.5 | 11.7 |
| Waking, sleeping and timers | 3.7 | 2.9 |
| Files | | 8.2 |
| Copies in user space, and checksums | 2.0 | 4.4 |
| The roles' code | 16.6 | 22.3 |
| The loop, tasks and RPC | 7.1 | 8.7 |
| The allocator, page faults and the rest of the kernel | 1.4 | 4.5 |
| Together, without the controller's 2.2 | 49 | 63 |
| The first four rows, which any design with these messages has | 24 | 27 |
| A skeleton with the same messages and no logic, on a faster VM, with turns 0.6 and 0.3 ms apart | 19 to 23 | 23 to 32 |

So 55 µs is the floor itself on these machines. To reach it, Weir's own code would have to cost nothing, or there would have to be fewer messages.

## What did not help, or was not built

| Attempt | Result |
|---|---|
| Heaps on huge pages too (43ae4448, removed in c387990a) | 109 µs, as with the code alone. With a program on tmpfs, both together gave 125 against 127 at the peak, for 4,362 MiB against 2,817. An earlier window had shown 20%, but the host was then taking cores |
| Nodes that do not preempt (removed in cf5b5958), or gateways too | 129 and 127 µs with both, against 130 and 128 with neither. The tail was the same |
| Four lingering threads in a crew, for two | Within the noise |
| Splitting a shard only above 85%, however long it waits for a core | In an overload its hot volumes starved: a median read of 90 to 960 ms |
| Signatures by the `aes-gcm-siv` crate | 1.29 µs for a slot, against 0.76. POLYVAL is now the largest function of a gateway with TLS |
| A slab of requests, without tasks | Not built. It could save 3 µs of 77, and hedging, decoding and retries would need a second path |
| A queue of deadlines for each link | Not built. At the peak a link has a call every 5 ms, so its alarm would wake a cold task where a cancelled one wakes nothing |
| Decrypting straight into a message | Not built. By [an earlier test](one-busy-volume.md#what-did-not-make-large-requests-faster) it saves 0.05 µs for a KiB, which is under 1% of a real request |

**Try next.** A third of a gateway is its sends, and only fewer messages would change that. Returning free memory every 10 s, and faulting it in again, took 3% of a gateway with real sizes on a busy machine.

## Replaced tests

| Deleted | Successor |
|---|---|
| The seven tests of `linux/coalescing` | Those of `linux/pacing` check the same for a crowd, a few streams, a trickle, both limits of the period and a shared wait, and that nothing pauses while cores are idle. The test of sampling for a crowd with one hot stream has none, since the load is known without a pause |
| `a_loop_polls_only_just_after_one_of_many_close_messages_and_only_on_a_core_of_its_own` | `a_loop_polls_only_just_after_one_of_many_close_messages_and_only_while_cores_are_spare`, and `a_loop_does_not_poll_between_bursts` |
| `a_machine_that_does_not_count_its_threads_is_not_taken_for_idle` | `only_the_idle_time_of_our_own_cores_counts`, whose empty table has no idle time |
| `a_loop_stops_preempting_only_while_it_has_many_streams` | None. The mechanism is gone |

The two other tests of relief now pass a load. The test of spare blocks allows a thread 8 MiB of them, where it allowed 4, since there are nine larger classes.

## How threads rest

This is the detail behind [the manual's page](../docs/design/architecture.md), as it stood at release 0.4.0.

A node, a controller and a directory each decide on one thread, and leave most work on over 256 KiB to a pool, whose threads make way for them.
A node runs its jobs on one more thread. A gateway's main
thread has the handshakes and the leases. Its **shards** are further threads, each of which serves some volumes with connections of
its own. One volume never uses more than one shard. Every renewal of a lease waits for every shard, so a gateway with a thread
that hangs loses its lease.

A thread works in **turns**, and sends on each connection once at the end of a turn. Flushes and merges follow that, and have connections of their own. The share of the machine's cores that is busy
(`linux/load`) decides how it rests. Below 40%, or six busy cores on a small machine, a thread with a few steady streams polls. Below 40%, a full shard has other threads move
its bytes. Above 65%, a process with many streams spaces its turns up to 1.5 ms apart, so that each takes more requests.
