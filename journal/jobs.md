# Jobs: which piece to read, and how not to hold up clients
<!-- Space and redundancy: which piece a job reads, and how it keeps out of clients' way -->

Repair and encoding run on nodes, read pieces that may be damaged, and share a thread with clients.
A job remembers the bad slots that it has heard of, and works in short turns.
That took a client's median wait behind a job from about 4 ms to 0.4 ms.

## Damage

A node answers a read that crosses a bad slot with that slot's number and no data. The obvious reply, to read up
to it, fetch the one slot elsewhere and go on, costs seeks for every bad slot: hundreds for one ruined MiB. A job
instead remembers the bad slots that it has heard of, and asks whichever pieces could get furthest in one read. A
wholly ruined piece of a 4+2 stripe then costs 5 reads for a row, and two copies damaged in different places
still make a whole one. A property test checks that a job fails exactly when some slot cannot be had at all.

## Sharing the thread

Jobs have since got [a thread of their own](bulk-work-in-nodes.md), and the short turns are gone.

Jobs run on the thread that answers clients. Measured over loopback: 1 GiB encoded to 4+2 against nodes that
answer from memory, so flat out, while another thread timed an empty call to the job's thread. The machine was
busy (load 6 to 14 on 32 cores), and ranges are over repeated runs.

| | Call, p50 | Call, p99 | Time for 1 GiB |
|---|---|---|---|
| No job | 0.04 ms | 0.1 ms | |
| Job that never rests | 3.9 to 5.1 ms | 11 to 13 ms | 1.8 to 2.1 s |
| **Turns of 150 µs, rests of 20 µs** | 0.36 to 0.44 ms | 4.4 to 7.1 ms | 2.4 to 3.2 s |
| ... and glibc told to keep its memory | 0.39 to 0.43 ms | 5.1 to 5.2 ms | 2.5 to 2.6 s |
| ... and sockets that yield every 128 KiB | 0.38 to 0.41 ms | 2.0 to 3.6 ms | 2.6 to 2.8 s |

The process, with its seven stand-in nodes, peaked under 60 MB.

The aim was 200 µs, and the tail misses it. Slicing the arithmetic was expected to be enough, but a socket whose
peer keeps up never blocks, so whole MiB are copied through the kernel in one go. Page faults on fresh buffers
were the first guess, and wrong. Any bulk transfer does this, so the cure belongs in the sockets, not in jobs.

## Checking

An encoding decodes a data unit from each parity unit before the row is sent. A repair from k pieces is not
compared with a further one, which would cost a quarter more reads under 4+2; the parity check covers that. If that
check finds all of several parity pieces wrong, it blames none: one wrong data piece looks just the same, and parity
made again from it would make the damage final.
