# One busy volume
<!-- Volumes: other threads send for a full loop, prefetching, and the floors for large requests -->

Five goals for a single volume were still missed against 21f389c9. **That for small requests is now met, by having other threads send for a full loop. Those for sequential reads and writes, and two of those with TLS, are not.**

Unless it says otherwise, a figure is from a quiet 32-core VM without AVX-512, with one gateway, one volume of 256 MiB and three copies on tmpfs. Clusters took turns, in runs of 1.5 s.
There were twelve nodes and the loads of `peers/compare`, or with TLS six nodes and [those of `weir bench`](fast-tls.md#what-each-change-gained). Three such VMs were used, so compare only within a row.

## Where it stands

| | 21f389c9 | cec8a378 | Ratio of the medians | Goal |
|---|---|---|---|---|
| 4 KiB at depth 64, thousand op/s | 64, 79, 72 | 190, 162, 161 | 2.2 | 2 |
| Sequential reads, MiB/s | 2,172, 2,405, 2,199 | 2,281, 2,150, 1,925 | **1.0** | 1.6 |
| Sequential writes, MiB/s | 870, 956, 1,003 | 1,101, 1,032, 1,053 | **1.1** | 1.5 |
| With TLS, thousand op/s | 63, 62, 60 | 87, 81, 106 | **1.4** | 1.6 |
| With TLS, reads, MiB/s | 696, 582, 710 | 1,023, 1,061, 952 | **1.5** | 2 |
| With TLS, writes, MiB/s | 263, 274, 304 | 827, 805, 822 | 3.0 | 2 |

A second cluster of cec8a378 gave 130, 183 and 188 in the first row. [The lone write on a real disk](one-durable-step.md#the-trace) was not worked on.

## Relief for a full loop

A quarter of the volume's thread went on waking nodes and the client, and more on copying to them. Handing sends off [had made it slower](fast-tls.md#without-tls), because each hand-off was a wake-up too.
So each loop now has a *crew* (`linux/crew`), whose threads can linger between jobs. While a gateway's loop is full and most cores are idle, two of them do all its sending and encrypting (`linux/relief`).

| Thousand op/s | Runs | µs of all servers for each |
|---|---|---|
| The loop sends | 80, 82, 78, 71 | 41 to 58 |
| One thread sends | 98, 96, 103, 122 | 46 to 56 |
| One thread for short sends, and a job for each over 16 KiB | 95, 104, 104, 110 | 53 to 65 |
| One thread for short sends, and one for longer ones (e17b46cf) | 112, 124, 130, 114 | 52 to 71 |
| **The same, and the loop polls for their outcomes** | 122, 137, 154, 132 | 53 to 69 |

On the VM of the first table, relief alone took 93, 97 and 92 to 190, 162 and 161. With TLS, the two threads took 52, 55 and 52 to 90, 78 and 98, and the loop's polling added nothing.
That loop is still 97% busy, since it decrypts and checks signatures. To move the receiving too was not tried.

**It costs about two cores while it lasts,** so it must not begin on a full machine. The kernel's count of runnable threads decides. That is cheap to read and has no lag, which idle times in `/proc/stat` do.
A loop with a dozen busy volumes or more is never relieved. Nor did one request at a time cost more: 117 to 127 µs for a read against 110 to 179, and 554 to 681 for a write against 585 to 659.

Eight volumes on eight gateways want about half of the cores. With relief allowed they had 377, 329 and 319 thousand op/s against 394, 354 and 335, and on another VM 313, 351 and 232 against 296, 334 and 357.
One of those runs took three more cores, so relief had probably begun at times. It then began below 40% of the cores and ended at 60%. It now begins below a third and ends at 45%.
One volume wants about 19% before and 26% after. **The new limits have not been timed.**

**A trap.** A link took each write that had been pending for a sign that its peer was reading. With every send handed off, its own pings would have kept a frozen node alive.
Only a socket that was really full counts now, which `sends_that_are_handed_off_are_no_sign_that_the_peer_reads` checks.

With relief forced on, on a machine with three times as many runnable threads as cores, `node-faults` and `control-faults` passed. `restart` over TCP gave no wrong answer, but missed its limits on latency. It was not run there without relief.

## Prefetching

These are µs for a MiB that is in no cache, on a processor with AVX-512.

| | Plain | With prefetching | In the cache |
|---|---|---|---|
| Checksums, two slots ahead | 68 | 34 | 22 |
| Gathering and encrypting, one record ahead | 122 | 92 | 60 |

By itself it took sequential writes from 983, 1,027, 1,022 and 1,027 MiB/s to 1,029, 1,051, 1,070 and 1,063. It did nothing for reads, or for TLS without AVX-512.
With AVX-512, on eight cores of a busy machine, reads with TLS went from 1,590, 1,451, 1,720 and 1,795 to 2,045, 1,611, 1,638 and 1,841. A long write now also looks up its heat once for each granule, which was not timed apart.

## What did not make large requests faster

| Attempt | Outcome |
|---|---|
| The thread that worked last gets the next job | Within the noise by itself. Relief needs it |
| The crew lingers for 100 µs between large jobs (e17b46cf) | 3% more for writes and for TLS, at about as much more processor time. With 500 µs and no yielding, writes lost a fifth |
| A node receives appends on its loop, so that it checks them while they are in its cache (e17b46cf) | 11% less processor time, but 11% fewer MiB/s |
| The same at the gateway, with files written on the loop too | Reads halved |
| A lone signed run is checked in one pass (e17b46cf) | 882, 881, 892 against 877, 885, 847 |
| A receipt is written before the next commit begins | 0 to 4% on tmpfs. On a real disk, 291, 295, 308 against 277, 307, 302 |
| A reply's 256 blocks are prefetched before the send, or joined, or joined on another thread | Medians of 2,155, 2,015 and 2,091 against 2,234 |
| Encrypting out of place | 125 µs against 122 in the test above, and 264 with a record for each block |
| Decrypting straight into the message | 77 µs against 130 in that test. Not built, since the sender is the bound |

cec8a378 takes out those that were in e17b46cf. The others were switches of a few lines, and were not committed.

## The floors

| For a MiB | The client's busiest thread | So at most | Which is | What bounds it now |
|---|---|---|---|---|
| Read | 0.32 to 0.44 ms | 2,300 to 3,100 MiB/s | Up to 1.4 times 21f389c9 | The kernel's copy to the client, 0.45 ms on one thread |
| Written | 0.68 to 0.76 ms | 1,300 to 1,450 MiB/s | Up to 1.5 times | About ten hand-offs, with eight writes in flight |
| Read with TLS | 0.62 to 0.83 ms | 1,200 to 1,600 MiB/s | 1.7 to 2.3 times | One thread gathers, encrypts (0.43 ms) and sends, in about 1.1 ms |

So without TLS the goals are at or beyond what the load's one thread can take on this processor. With TLS we had blamed the client, but it is only 70 to 74% busy. One stream would have to be encrypted on several cores.
With AVX-512 the cipher costs a seventh as much, and one pair of runs gave 1,537 MiB/s against 780. Another run of 21f389c9 there had 1,246.

**Hand-offs are unusually dear on these VMs.** Their kernel packs threads onto few cores. In a trace of sequential writes, with three quarters of the machine idle, two thirds of the wake-ups of the nodes' loops and of the crews
went to a core that was busy, and waited there for 0.15 to 0.45 ms on average. That is a setting of these machines, so nothing was built to suit it.
A MiB written costs the servers 6.5 ms, of which the kernel's copies into sockets and files are about two fifths, and checksums a tenth.
