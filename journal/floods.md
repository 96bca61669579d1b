# Sharing a gateway's network and threads
<!-- Volumes: sharing a gateway's network and threads, by holding floods to a rate -->

Two volumes that flood a gateway's link made a quiet volume's p99 122 ms, since links and threads serve in order of arrival.
Now floods are held to one common rate for as long as quiet volumes find their requests delayed on the way, and the p99 is 5 to 6 ms.
While that lasts the floods move a quarter less. With no quiet volume, or none that is delayed, they lose nothing.

## The problem

[Nodes share their journals and disks fairly](neighbours.md), and small requests have connections of their own. But all connections share a
card and a switch's port, where TCP keeps megabytes queued for each flood. A queue that we do not own cannot be reordered. It can only be kept empty.

| Option | |
|---|---|
| A fixed limit on each volume's bytes in flight | Not built. A flood that reads spindles needs tens of megabytes in flight, and 4 MiB already fills a 10 Gbit link for 3 ms |
| A window that shrinks while quiet volumes are delayed | Not built. If the delay has another cause, such as a busy hypervisor, the window shrinks to one request, and the flood loses nearly everything |
| Tell the gateway its link's speed | The bottleneck may be a switch, a node's link or a thread |
| **One rate for every flood, which falls while quiet volumes are delayed** | Chosen. It takes from the heaviest first, and the loss can be bounded |

Linux's `io.latency` and LEDBAT work in the same way. The signal is the share of quiet requests that spend over 4 ms outside the nodes.
Time at a node does not count, since slowing a flood of reads would not empty a journal.

Two guards keep it from doing harm:

- **A flood keeps 4 MiB in flight.** A connection has at most 128 requests, so a volume of small requests is never held back. Otherwise a hot volume with a fixed
  rate, once slowed by mistake, would fall ever further behind.
- **The floods together keep two thirds of what they had.** Delays beyond that are not theirs. If three seconds at that rate have not halved
  the delays, the floods are left alone for 30 s.

## Figures

In the simulator: a link of 625 MB/s for both directions together, quick disks, eight quiet volumes, and two floods each of reads and of writes, with 64 requests of 256 KiB.
Measured from 3 to 5 s after the floods began, with one seed.

| Each connection may have under way | | Quiet read and write p99, ms | Floods read and write, MB/s | Of the link |
|---|---|---|---|---|
| 4 MiB, as on Linux | No limit | 122, 122 | 341, 87 | 96% |
| | **With the limit** | 5.1, 5.6 | 222, 74 | 71% |
| 256 KiB | No limit | 9.8, 9.7 | 252, 121 | 98% |
| | With a limit that acts at 3 ms | 3.6, 3.9 | 226, 75 | 72% |

The price is higher than it need be. The limit goes on falling while the first long queue drains, and then rises by only 4% a second.

What the floods "had" must be seen in two steps running. Behind a long queue answers come in bursts, and one step once counted 899 MB/s on this link. Two thirds of
that still filled it, so the limit was lifted as useless. The scenario then failed in 4 of 18 seeds. It then failed in 1 of 36, in which the limit came down just too late.

**That was the rest of the cause.** The limit begins at the heaviest flood's rate, which such a burst may have doubled, and fell by 12% a step. Nothing improves until it is below an even share, since the other floods
take up what the heaviest gives up. A lull between bursts also passed for the floor, and cost a step. The scenario allows twelve steps, and over 60 seeds the queue lasted for 4 to 11.

Now a limit that has not helped yet falls by 23% a step, but never so far that the floods would lose over a third, nor below two thirds of an even share. Over 45 seeds the queue lasted for 4 to 8 steps, and the
floods moved as much as before. At 6ad5a2e the seeds 24, 27, 31 and 35 failed with a p99 of 72 to 92 ms. With both changes to the limit, and no other, they have 5 to 6 ms. The scenario is unchanged.
The test of the second change is `floods_that_take_up_each_other_s_room_are_soon_held_back_and_keep_their_share`.

On a shared, busy 32-core VM, quiet requests are delayed by other tenants of the machine, and the limit cannot tell. In `neighbours` the reading floods
there fell from about 1,500 op/s to 830, and the quiet volumes gained nothing. That was before a useless limit was lifted. On a quiet VM they kept 1,465.

**`neighbours` does not pass reliably.** A shortened run, alone on a quiet 32-core VM, had a quiet write p99 of 7.4 ms. As written at 49aedd4, on half of such a VM
beside another cluster, it had 13.4 ms. Three quarters of its slow writes' time was at the nodes, which this limit does not see.
Since [floods' commits stay small](neighbours.md), it passed once on 16 cores of a busy VM, at real-time priority, with a quiet read p99 of 2.7 ms and a write p99 of 5.1.
On a quiet VM of only 8 cores it failed, with 8.7 and 12.8 ms. There, loops often waited for a core for over a millisecond.

It has not been tried on a real link that is the bottleneck. A single request of many megabytes is not spread out in time.
