# Wake-ups

**The problem.** At a quarter of the main job, each of four gateways used a whole core for 19,000 op/s, and reads
queued there for milliseconds. A profile put 54% of a gateway's time in `sendmsg`, and 32% in one place within it:
waking the receiver, which on a VM is an exit to the hypervisor. Weir's own code was about a third.

Most figures here are from a shared machine, where the same binary's throughput varied by a factor of two within minutes.
They show direction only. [Performance](../docs/performance.md) has the figures from a quiet one.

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
