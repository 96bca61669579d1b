# A gateway filled a slow link with appends that it had given up on (P14, P15)

**How it showed.** An independent tester of the clients found it on real processes. A gateway had 100 Mbit/s to the nodes, and four volumes each kept 16 MiB of writes in flight.
Nine tenths of what it sent was waste, and a volume had no answer for 123 s.

**The cause.** A volume could have 16 MiB in flight, whatever the link carried. Probes take another connection and got past that queue, so the nodes seemed to be at fault. The volume
abandoned all its appends, and sent them to another extent. But the abandoned ones still took their turn on the link, so the repeats were later still.

**The fix.** A volume that abandons appends shrinks its window to 128 KiB. The window grows again by each append that has spent under 0.2 s on the network, so it settles at what the
link carries, and a further move wastes little. Time at the node does not count, so slow disks do not keep it small. The rules for leaving a node are as they were.

| Four volumes at 100 Mbit/s | Sent for each byte answered | Longest time without an answer |
|---|---|---|
| 3 copies, writes of 4 MiB | 22 before, and 4.2 now | 123 s before, and 39 s now |
| 3 copies, writes of 1 MiB | 19 before, and 4.1 now | 97 s before, and 27 s now |
| 2 copies, writes of 4 MiB | Nothing was answered before, and 2.8 now | The whole run before, and 19 s now |

**What that left.** Those longest waits are all for a volume's first answers. What is in flight when the link turns out to be slow is still abandoned once, and the link needed 16 s to carry it here.
After that, nine tenths of the link are useful, and no volume with writes of 4 MiB went over 7 s without an answer. Status does not warn of a slow link. `a_gateway_with_a_slow_link_does_not_waste_its_first_appends` is expected to fail.

**The tests** are `a_gateway_with_a_slow_link_does_not_fill_it_with_repeated_appends`, whose load took about 400 s before and takes 30 s now, and
`little_is_sent_after_a_failure_until_the_network_is_prompt_however_slow_the_nodes_are`. The first needs small socket buffers: with large ones the simulator's probes are late too, and the nodes are not blamed.

**The cost.** After any move of its log, a busy volume needs seven round trips to have its whole window again. While the network takes over 0.2 s, the window does not grow. So a gateway that is 220 ms from its nodes, whose first appends are late without any fault, writes 0.5 MiB/s to a volume, and no longer 3 to 4. No format has changed.

## Attempts at the rest

None was kept. They ran in that test's scene, where the link needs 16 s, the limit is 20 s, and the load takes 29 to 32 s with a first answer after 9 to 12.

| Attempt | Result |
|---|---|
| Blame no node while the links to as many nodes as an extent has copies have queues that move | First answers came after 4 s, but the load took 47 to 50 s. Late probes of appends still got nodes blamed, and to send none made that worse |
| Count a node's window as full once its link has 1 MiB queued, in place of 16 | First answers came after 4 s, but the load took 41 to 52 s. With whole segments it took 18.7 to 20.6 s. It misses signed appends, which are queued later, and a fast link would wait for an answer before each append |
| Keep each append in its log until its links have under 1 MiB queued, as one is that is being signed | With whole segments, 13 of 16 seeds took 18.7 to 19.6 s, with no wait over 4.1 s. The unchanged gateway takes 24 to 27 s there, with waits of up to 9.8. But three took 26 to 33 s, and one had no answer for 15.8 s |
| The same, and the cleaner's output waits likewise | No change |
| The third, and the cleaner sends 256 KiB in each call | The test's own two seeds took 20.8 and 21.6 s. With whole segments, 14 of 16 seeds took 18.5 to 19.4 s, and the others 20.9 and 30.2 s |

**The simulator's sockets distort this scene.** They take any few bytes that they have room for, and each segment costs a narrow link 1 KiB more. So the window of a socket that stays full crumbles.
"Whole segments" means that a socket was made to wait for a third of its buffer, as Linux does. The test probably needs that before any fix can pass it.

**The third attempt is the one to go on with.** Its three bad seeds were those in which the cleaner ran. Its calls of 4 MiB probably take the link for seconds, so that the log moves, and then keeps its window of 128 KiB,
which grows only by prompt answers. With 3.5 times the load, that attempt and the unchanged gateway took equally long. The cleaner's calls must shrink on a slow link first.

The last attempt did shrink them, but on every link, which would cost spindles many more seeks. It came close, and still missed the test. So a safe fix probably exists. It needs a measure of when a link is slow, and runs of the main job.

## Abandoned appends are withdrawn

**The fix.** Most of what a volume abandons on a slow link has never left the gateway. A link now gives its socket's queue little over 1 MiB at a time, and keeps the other calls whole and in order (`wire/rpc/unsent`).
An append that is abandoned is taken out of those. To its node that looks like a connection that broke before it, and the extent is sealed without it as before. The socket's own queue cannot be edited, since TLS or another thread may have begun on any of it.

| The test's scene, 12 seeds | With whole segments | Without |
|---|---|---|
| Nothing is withdrawn | 24.4 to 27.5 s | 28 to 38 s, with a median of 29 |
| Abandoned appends are withdrawn | 19.7 to 20.6 s, and once 24.5 | 22 to 54 s, with a median of 25 |
| The same, and a node is waited for 3 s while several have queues in the gateway. Not kept | 27 to 38 s | 43 to 60 s |

**The test** is `a_slow_link_does_not_carry_the_appends_that_were_abandoned_in_its_queue`. It uses whole segments, which are now a condition of the simulated world. The fix has not been measured on real processes.

**The cost.** One write to a socket is offered about 2 MiB at most, unless a single call is larger. No format has changed.

**What is left.** The first appends are still abandoned, and up to 2 MiB on each link are carried in vain. The cleaner's large calls still seem to make logs move, as in the slowest seeds above. The expected failure stays, unchanged: its seeds take 23.5 and 21.8 s.
The one longer wait that was tried made it worse, as the table shows. A fix must tell a full link at the gateway from a slow node before the first timeout. That changes when every write goes around a late node, so it needs the main job's measurements.
