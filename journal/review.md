# The code as a newcomer reads it
<!-- Finding out whether it is right: the code as a newcomer reads it, and tests that were changed after they failed -->

Each part of the code had been read only by its author.
Independent readers followed requests through it, and checked each test that had been changed after it failed.
This entry lists what they found, and what was reshaped.

**Problem.** Each part had been read only by its author. Someone who wrote none of it followed a write, a read, an
encoding and a repair from end to end, and read the takeover and the cleaner. That showed no wrong answer or loss.
The rest, such as the command line, placement and TLS, was not read. No file was over 600 lines, and no crate depended
the wrong way.

## Reshaped, with no change of behaviour

| Where the path wandered | Now |
|---|---|
| The function that every request passes, with its check of the lease, lay amid a volume's life cycle | `volume/request.rs` |
| Writes took their block arithmetic from the read path, which also held block status | `blocks.rs` and `volume/survey.rs` |
| A "slot" was also a job that a node may run at once | Those are lanes |
| "Gather" meant three things on the read path | It is only the node's call |
| Pauses that double were written out wherever they were needed | `Backoff`, for those of reads, routing, repair and the store |

## Left as it was then

- **"Cell" has three meanings:** a group of nodes, a place for a slot on a node's flash, and Rust's own type. The
  second runs through the node's code and its written format, and is the one to rename.
- **The controller's `Cell` and the gateway's `Volume` each have methods in many files.** Each is the one owner of
  its state, which is worth more than small types would be. But the folders, not the compiler, keep them in order.
- **The controller and the directory each have a `Desk`** that turns calls away while they stand by. The ten lines
  differ in when a call takes effect, which matters to the controller.
- **The log's writer and the takeover each list an extent's copies** with their incarnations, in nearly the same way.

## A second reading

Some 25,000 lines later, someone else read nearly all the source of every crate, and the same four paths, but few of the tests.
No crate depended the wrong way, and every link in the documents resolved. Of the above, the places on flash are now
berths, and the copies of an open extent are listed in one place. After each batch of changes, seeds 0 to 149 of the
simulator gave the same digests as before it, so every poll and every byte sent were the same.

| Where the path wandered | Now |
|---|---|
| A piece's siblings were asked in two ways, in two files, and nothing said why | Both are in `read/siblings.rs`, with the reason. They stay two: one adds the least load, and the other also asks around a slow spindle |
| `read/fetch.rs` also chose a slot's piece, and read for a recovery | `read/home.rs`, `read/recovery.rs` |
| A gateway's record of a node also held its probing; the list of nodes, their timing | `cell/node/probing.rs`, `cell/timing.rs` |
| Second ideas in a node's store, files and heartbeat; in leaving a volume; in the controller's heartbeat; in `weir up` | `store/writing.rs`, `store/health.rs`, `load.rs`; `volume/progress.rs`; `membership/settings.rs`; `local/launch.rs` |
| Slots were cut out of a buffer by hand in seven places. Plain names were checked in two, and two more pauses doubled by hand | `slot::slice`, `is_plain_name`, `Backoff` |
| A node's jobs had a second bound that was never reached. A restore had a hook that only tests used | Both are gone |
| "Probe" was also a role's health report, "cell" a part of a block in the simulator, and "identity" a group of flags | A monitor, a register, and common flags |

It also found three faults:

- **Under TLS, large passes ran on the role's own thread.** The secured host left out `offload`, and got the trait's
  default. It has a test, and a lint now demands every method there. The effect on speed was not measured.
- **A stripe whose data disagreed with all its parity went unreported.** The node rightly refused to blame the parity,
  and the controller dropped its answer, so the scrub said that nothing was damaged. Status now names the volume.
- **Four of the planted bugs no longer applied.** `make test` does not try them, so this can happen again.

Left as it is:

- `Room`, `Writer`, `Terms`, `Place` and `VolumeList` each name a different type in two or more modules. Few of them meet in one file.
- The controller's upkeep was being changed at the time. "Is up, or answers" and a node's free bytes are each written out
  in several places.
- The Fenwick tree, the bitmap of vacancies and the latency histogram are written by hand. Each is shaped by a budget
  of memory, or by being summed over the wire. The token bucket is too, because it runs on the simulated clock.

## Tests that had been changed after they failed

| Change | As strict? | Now |
|---|---|---|
| Three controller tests let nodes speak before they expect a grant after a failover | Their assertions are whole, and the wait is the fix itself. But the rig asks the controller whether to deliver heartbeats, so nothing said how long the wait may be | Two tests pin it from both sides: three of four nodes and not two, and later one but never none |
| A seed's limit of 120 s is on CPU time, not wall time | For a seed that spins, yes. One that blocks would have hung the hunt for ever | It also fails after 20 minutes of wall time |
| Maintenance joined the controller's random histories | No. The new steps draw random numbers and call off drains, so the first hundred histories were no longer run | Each seed runs with and without |
| The audit counts a write's copies on five nodes, not four | The failure was the test's: with one of four nodes lost, three copies must be refused. But with five, fewer writes meet the frozen node | It also runs on four, frozen for one write at a time. All 16 writes were on three nodes |

A later round, again by someone who had changed none of them:

| Change | As strict? | Now |
|---|---|---|
| The random histories let a claim wait while three nodes are dead and unheard | No. It counted nodes that were lost before the term, and took a grant for as good as a wait | It must wait exactly while three that took pieces as the term began are unheard, and be granted otherwise |
| `once_the_silent_nodes_are_suspect…` became a test of lost nodes, [since replaced](replaced-tests.md) | For its new name, yes. But no test was left of the majority lapsing once the silent are suspect | That has a test again. So has each end of the [wait for witnesses](rollbacks.md), which was unbounded |
| `an_inventory_does_not_judge…` expects no wounds, not zero degraded bytes | Yes. The old figure was a sum over the wounds | Unchanged |
| The scenario of a short rollback restores the store in its last step | Yes. The refusals are asserted before that, and a restore cannot bring back a write that was deleted | It also asserts that there are witnesses, and that they are a minority |
| The stuck owner's scenario speeds up the network for the successor | Yes, but nothing showed that the owner was still recovering | That is asserted |
| The catch-up scenario rests for 15 s first | Yes. It fails without the second request, and asserts that the backlog outlasts the write | Unchanged |
| The checker fences an abandoned write by when the later one was sent, not by its connection's first | Stricter: it fences all that it did, and more | Unchanged |
| `a_forwarded_write_gets_its_turn…` | Yes. It fails if no place is kept | It also reads the blocks back |

A third round, by someone who had changed none of these:

| Change | As strict? | Now |
|---|---|---|
| The replacement of a disk no longer gives its command a second time | Stricter for the job: it must finish with no command at all. But nothing was left to show that the same command follows a job | That has a test of its own |
| The interrupted restart signals its worker with SIGTERM, not its command with SIGINT | Yes. It stops the same work at the same moment and asserts the same. SIGINT has a new test, with the new meaning | Unchanged |
| The random histories demand a wait or a grant, by who took pieces as the term began | Stricter. It borrows the controller's `takes_pieces`, which named tests pin. But nothing showed that any history meets a wait | Both must occur. There are 836 grants and 23 waits |
| `no_volume_is_granted_while…` expects the time left in the warning, not `weir node forget` | Yes: that advice was withdrawn, and the new text is exact to the second. Neither checked that the nodes are named, as the docs promise | It does |

A fourth round, by someone who had changed none of these:

| Change | As strict? | Now |
|---|---|---|
| The checker's search for a rival skips old writes | Yes. Old and new agreed on all 21,985,407 verdicts in 300,000 random histories, of which 8,781,485 were refusals | Unchanged |
| `scripts/plant` gave a bug 2,000 seeds, not 400 | No, and none had needed more than 281 | 400 again |
| Odd seeds of several cells were nudged | No. Their histories without nudges were no longer run | Each seed runs with and without |
| The test of a packed layout went with its type | No. The catalogue's had only likely numbers | The extreme ones are back |
| A new controller no longer waits a whole lease from its own start | That is the [change itself](failover.md). The lease from the last renewal is now asserted at every tick, for a failover at each of 64 | Unchanged |
| The interrupted takeover is swept from 300 ms, not from a second | Yes. It still goes on until a takeover completes, and must meet the gap | Unchanged |
| The scenario of a recovery behind a backlog has 32 times the data, on three nodes | Yes. Its limits are the same, it asserts the backlog, and it fails without the second request | Unchanged |
| The controller's rig answers `Inconsistent`, and a node in trouble settles nothing | Yes. The one older test of wrong parity has a single piece, and gets the same answer as before | Unchanged |
| The guest boots with `no_timer_check`. `status_warns_of_a_directory…` waits until it listens | Yes. Both concern only the setting up | Unchanged |
| Two scenarios share an ending, `carried` calls `load`, restores edit the backup, and a drain's test moved | Yes. The steps and assertions are the same | Unchanged |

A fifth round, by someone else again, checked what that one had changed, and two more:

| Change | Why | As strict? |
|---|---|---|
| Real tests of several cells name the cell | [The choice depends on timing](flakes.md) | Yes. They demand 501 volumes in each cell, not over 400. The simulator asserts the old spread of the same 1,000, and one volume in each of two cells |
| `a_volume_goes_to_the_cell_that_is_named…` asks once and waits 15 s, as the command does | The refusal now takes longer than the 1.5 s after which it used to ask again | Yes. The assertions are the same, and it no longer has 120 s of retries |
| A late write is allowed only from a connection that was open while its own gateway was cut off | One cut used to excuse every connection for the rest of the run. Seeds 0 to 1,999 are clean | Stricter. Whatever it excuses was excused before |
| The scenario of a gateway's full network runs five seeds | [Four of them dipped](overload.md) | Stricter. The old seed, load and limit are kept |
| `a_rollback_that_no_node_could_expose…` replaces the audit's probe | It must assert, not print | Yes, with the same 120 seeds and faults. With the nodes cut off the first read may now go unanswered, which is the fix. It fails if every renewal counts as witnessed, and if a new term forgets the limit |

## Tests that were changed with the new node

An independent review read about 90 changes to existing tests between 5a1a03f and 4debd44. Seven had been weakened. Six were put back as they were, and pass: a scenario of a slow store that
loses requests, a damaged copy on flash, the time for a disk to return, the seeds of the hung disk, the scheduler's shares, and the error of a full file system. The seventh is
[a real loss in the cache's hit ratio](flash-policy.md#at-true-size).

It left two doubts. Random storms roll back only one failure domain between healings, so two rollbacks at once are checked only by the model and one scenario. And no planted bug covers the
journal's copy of a page that is written again, because only the node's own tests noticed it.

The tests that were changed while the bugs of 6ad5a2e were fixed have [an entry of their own](replaced-tests.md).

## An independent reading

Someone who had never seen Weir followed a write, a takeover, a repair and a snapshot's deletion from the architecture page.

| Stumble | Now |
|---|---|
| The page had no path for a takeover or a deletion. That of a write ended before the map, and that of a repair lacked the loss and the switch | It has them |
| Claim, grant, adoption, heir, review, holding, leaf, summary, inventory, policy and others were not explained | They are in the glossary |
| The glossary said that each word has one meaning. Version, rollback, fence, session, shard, record, holding and journal have more | It lists them |
| An "owner" was also a part of the controller's state | The comments say "part" or "module" |
| "A write waits for no read" left out a cell that is short of room, and "only the tags are fetched" left out a tail that lacks a copy | Both are stated |
| Several comments on repair, reviews and the watch on nodes could be understood only from their code | They are rewritten |

Left, because they are names in the code: `Answer::MarkedLost` means forgotten and not lost. `Holding::inherited_bytes` counts what a version does not
keep, while an `Inheritance` is what it comes to keep. Two wire types are called `Holding`. A fragment is `Record::Partial`. Snapshots are deleted in `state/volumes.rs`.

The tests were compared token by token with those of 8753c86, before the controller was reshaped, and none is weaker. `a_tenant_s_lookup_…` now sets its tenant through
the real call, and asserts the same. But 11 of the 27 planted bugs did not apply at 7c2cb7e, against 4 before. They have been brought up to date since, but `make test` still does not try them.
Reading the three fixes that end at 531475d showed no mistake. Nothing was run for this reading.
