# A leader with 30,000 volumes
<!-- Control and operation: why standbys deposed a busy leader, why reconnecting collapsed, and where the leader's time goes -->

## The problem

A stress test had 30,000 volumes take a minute to connect again, while standbys deposed a live leader. The goal is 10 s after the death of a gateway or the leader.

The trial has three controllers on etcd, eight unthrottled nodes, four gateways and 30,000 NBD clients with a volume each. All run on the same few cores, in the profile `quick`.
A client that is disconnected comes again after 0.25 s. A time is that of the last client's first answer, from the kill. Each figure is one run, and no answer was wrong.

| Seconds, on 8 cores | Before | With change 1 | With 1 to 4, on 6 cores | With all |
|---|---|---|---|---|
| All connect and write | 2.3 | 3.1 | 3.8 | 2.9 |
| A gateway dies, and its 7,500 clients write through others | 3.0 | 7.2 | 8.2 | 7.3 |
| The leader dies, and all write | 0.6 | 1.9 | 2.6 | 1.5 |
| All gateways restart, and all read | 3.0 | **44.5** | 8.3 | 3.9 |
| All then write | 5.1 | 2.1 | 3.8 | 3.1 |
| The leader and two gateways die together | | Not within 40 | 12.6 | **11.0** |
| Needless failovers | **4** | **11 or more** | 0 | 0 |

The first column is from a slightly older build. A gateway's death took either 3 or 7 s. That fits the two lengths of a lease, 2.4 and 6.4 s, but was not traced.

On two cores, the old build had connected nobody after 100 s, in which it had 28 failovers. Change 1 alone did no better.
With changes 1 to 4, all connected in 21 s, and a gateway's death took 16 s. Two needless failovers remained, and 594 clients still waited 40 s after all gateways had restarted. The clients alone take much of those cores.

## The causes and the changes

**1. A full leader sent pings away.** It holds at most 65,536 calls, but counted references to itself, of which a call has several. Beyond that it told everybody that it was not active, and a standby takes that for "the leader has stopped".
Calls are now counted, and pings, heartbeats and the calls of sessions are never sent away.

That alone made things worse, which we had not expected. The wrong limit had been shedding load, and the leader now fell silent under three loops that feed themselves.

**2. Calls timed out in the leader's queue, and were repeated.** A process now has at most 512 calls of one kind under way to a cell, and the rest wait with no clock running.
One window for all kinds was rejected, since claims that wait for a dead gateway's lease would keep a live guest's next extent waiting. A leader also lets other connections go first after 64 calls from one.

**3. The gateway evicted the very handshakes that were about to end.** Beyond 4,096 it dropped the oldest. Those clients came again at once and asked the leader again, 1.9 million times in 100 s.
It now spares an address's oldest quarter, which is more than the window. Refusing newcomers would let silent connections lock everybody out. Silent ones can now hold that quarter for 60 s, and a newcomer still outlasts 3,000 arrivals.

**4. Each lookup went through all polls of clients.** Guests that have only read claim ahead, and each such claim is a poll. That was the top of the leader's profile in the collapse. Polls are now found by volume.

Changes 2 to 4 were measured only together.

**5. Two regular passes go through all volumes.** They plan flushes and add up the room that is kept. Beyond 4,096 volumes they are now rarer in proportion, and new snapshots and clones are still counted at once.
Just after all guests had written, the leader went from 73% of a core to 40%, and its ticks from 53% to 17%. Each pass was still one step, of about 20 and 50 ms here, so change 7 has replaced this.

**6. The start of a term.** More than 8,192 records are checked on another thread, while the leader shows its standbys that it works. Unlocking and counting the extents, and taking up the volumes, now go in slices.

**7. Only what has changed.** A profile with call stacks showed that we had missed the largest pass. The review of credits looked up every owned volume four times, twice a second, which was 35% of a resting leader's time. Status, which the metrics ask for, took another 10%.

| Option | Verdict |
|---|---|
| Make each pass rarer, as in change 5 | The step stays as long, and promised room is counted up to a second late |
| Add up a slice in each tick | A command needs an exact sum, and a pass that is under way would overwrite it |
| Correct each sum wherever a volume changes | Dozens of places would have to remember that |
| **The table lists the volumes that have been borrowed for a change** | Chosen. Seventeen sums remember each volume's part, and work it out again for those. The same list keeps a set of the few volumes that are migrating, in doubt or otherwise looked for |

The sums are exact at any moment, and cost 136 bytes for each volume. The tests' builds compare them with a full count at each tick of a small cell. Flushes are planned 4,096 versions at a time, against a budget that counts the other slices as they were last seen.
Two scenarios gave the same figures to the nanosecond before and after, so the decisions seem to be the same.

These runs shared 24 cores with builds at a lower priority, and had three client processes. The last two of each build ran in turn. No answer was wrong, and no leader was deposed.

| Seconds | Changes 1 to 6 | With 7, and a few unrelated commits |
|---|---|---|
| All connect and write | 8.6, 5.5 | 5.1, 6.0 |
| A gateway dies | 8.0, 8.7 | **7.8, 7.5** |
| The leader dies | 3.2, 2.9 | **2.1, 2.2** |
| The leader and a gateway die | 9.5, 13.8 | **9.2, 8.6** |
| All gateways restart, and all read | 14.8, 17.0 | 10.2, 9.8 |
| The leader's share of a core in the 8 s after all have written | 0.54, 0.51 | 0.29, 0.31 |

## The leader's time in the main job

[At full size](where-the-time-goes.md) its thread was up to 83% busy. That was imitated with 64 unequal nodes of 10 MiB for each TB, and 228 volumes.

| | Busy, before | After | Searches of the headroom for admission and placement, before | After |
|---|---|---|---|---|
| Filling at 0.9 GB/s | 39% | 28% | 40% of that | 18% |
| 3,500 writes and 280 new extents a second | 20% | 20% | About 10% | Less |

Near the reserves, every step read the levels again, and each reading sorted the domains ten times or more. One reading or placement now shares its searches, and the sort has one number as its key. The decisions are the same.

With steady writes nothing was gained. A third of the process's time is in committing and in shipping to the recorders, and no other part is large. A round takes whatever has been queued, so that cost should fall for each change as the load grows.
A busy share would then overstate how near the leader is to its limit, but that limit was not measured. Small nodes also overstate the work: a fleet of true size opens far fewer extents for the same bytes.

A later profile had 3,000 writes of 16 KiB a second, with flushes and merges, and the thread was 28% busy. The kernel took 36% of that, above all to wake the receivers of its messages on the same machine. Placement took about 5%, and no function of Weir's over 2%.

## What is left

- Once a second, the division of garbage and the look at tenants' caps go through all volumes, which is about 3% of a resting leader's time. A renewal names all of its gateway's volumes, and an inventory looks at all open extents.
- Status goes through the snapshots, and a change of the members counts all sums again. A dry run copies the space map, which grows with the extents.
- The window bounds each gateway's calls, and not their sum. Many gateways with a thousand volumes each were not tried.
- Claims that wait for a lease to run out are repeated four times a second, which costs the leader half a core meanwhile.

## Tests

`a_leader_that_holds_all_the_calls_that_it_can_keeps_its_term_its_nodes_and_its_gateways` has the first cause, and a unit test the third. The simulator has no processor time, so only the trial shows the others.

`no_more_clones_are_made_than_can_be_trimmed` was replaced. It demanded 20 clones, made one by one, of a cell that is full after 16 to 19. More are made only if they come before the leader next looks at its room,
so it failed with 10 of 12 shifts of its seed, with or without these changes. One successor asks for the clones in one command, and has the same bounds and checks. The other makes them one by one, and demands that status offers no room once one is refused.
