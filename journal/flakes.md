# Tests that failed now and then
<!-- Finding out whether it is right: tests that failed now and then, and the races behind them -->

A few tests with real processes failed now and then on a busy machine.
We ran them many times under load, and traced each failure to a race in Weir or in the test.
This entry lists each cause and its fix.

**Problem.** `weir restart --cancel` once said that no restart was under way, though the job had already reported.
So the tests that use real time, sockets, files or random seeds were read for luck, and run again and again. The
machine was very busy, with a load of 70 to 330 on 22 cores. Nodes do not sync on tmpfs, so most runs were on an
overlay of it, and many had up to 300 ms added to a sync.

| What went wrong | Cause | Now |
|---|---|---|
| The cancelled restart | A worker began while its command was still syncing the record | It waits on a pipe, and then checks that the record names it. A lock would have let a paused worker hold up other commands |
| Found by reading: a killed process looked alive | Its thread drops the pending signal before it is marked as exiting. A watcher met that gap in 26 of 1,752 kills | The signal of the whole process is read, which stays: 0 of 1,752 |
| A drain that was allowed ended short of headroom | It was not quite its [rehearsal](placement.md) | There is a margin. The property held for 60,000 cases |
| A guest died, in 10 of 36 runs | Its kernel times its first timer ticks. Seven of the twelve deaths said so, and the rest left no console | That check is off. None in 22 runs |
| With TLS, a starved controller was said not to be running | A handshake that timed out passed for nobody listening | A command waits its full 15 s, and says what it met |

The other real-time tests (bench, linux, nbd, observe, stores, tls) passed all of 21 or 22 runs.

## A stuck write that was not dropped

A write behind unread replies landed on a later one, once in CI. With 30 copies of its test and 12 busy loops on ten cores, that took 55 of 375 runs.
**The wrong guess** was Nagle's algorithm: in every failure the client had nothing left to send. A trace showed two causes.

- **The gateway's.** It measured a backlog in the bytes that requests *ask for*, so one read of 32 MiB passed for all that a socket can hold.
  Counting only data would make a newcomer wait for 4,096 large reads at a volume's cap. So a client that has received 16 MiB of replies
  meanwhile also ends the wait: a closed socket receives nothing.
- **The test's,** in 7 of the next 1,143 runs. It took the first reply to mean that its other requests had arrived. In the five that were traced, TCP had not yet acknowledged them.
  It now sends all in one segment, and a second test has the gateway take in a large read at the right moment.

## Disks that stand still

Want of processor time broke nothing more, at a load of 90 on ten cores. So the clusters were put on an ext4 of their own, which was frozen about
once a second, for a random time of up to 0.6, 0.9 or 1.5 s. Six of the first 11 whole runs failed.

| What went wrong | Cause | Now |
|---|---|---|
| The directory refused a volume | Its 6 s of patience ended at the first round of refusals, and standbys refuse at once while the active controller is slow or changing | It keeps asking. A scenario failed before |
| A rolling restart gave up | A node was suspected between the look at status and the request for maintenance | It waits and asks again, up to ten times |
| A test's load had no gateway | It took them from status, which leaves out one whose renewal is late | It takes them from `processes.json` |
| A second copy was promoted, in 11 of 237 runs | The gateway had rightly gone around a node. Once it had logged nothing: a silent node was not logged, and another gateway may adopt the volume | The reader first writes, and silence is logged. Another copy is allowed only if the reader has logged going around that very node. The simulator has the scenario with no such excuse, and a reader that never writes |
| Data was degraded while nodes were added or replaced | Other nodes had stood still for over a second, and were rightly suspected | Left as it is: it takes a stall of 1.5 s |

Those two were first told again whenever any log showed a stall. An independent audit found that weaker, and it is a rerun by another name.

The property tests held for 85,000 cases each (placement), 915,000 (jobs), 580,000 (erasure) and 330,000 (gateway). `make test` now fixes their seed.

## What is left

Two of the last 22 runs of the first hunt failed.

- One ran at low priority beside another at normal priority, and its processes stood still for ten seconds at a time.
  Besides the handshakes above, three tests ran out of patience, and one lost a second node and rightly refused writes.
  A run of the guest tests alone, at the same moment, ran out of patience too.
- In the other, `two_cells` found its first volume in the second cell. The directory passes over a cell that takes
  700 ms to tell its room. That is the likely cause, but it is not logged. Those tests now name the cell, and the simulator tests the
  choice. A named cell also had only 700 ms, so a cell now gets 6 s more if no other has answered.
- A launcher that got SIGKILL between starting processes and saving `processes.json` left them running and unlisted. They now
  wait until it is saved, and end if the launcher does first. Saving after each would still have left one.
- At a load of four times the cores, Chromium once idled for 18 minutes in a test of the dashboard, with no connection to the server open. The cause inside it was not found.
  The test now fails after five minutes instead of hanging. A second start was tried, and an independent review found that it could hide a fault of the server.
  At ten times the cores it hung in 3 of 10 starts. The likely cause is the screenshot, which nothing checked, and which waits for a frame after virtual time has stopped. It is no longer taken.
- `a_node_cannot_answer_in_the_place_of_another` found a port by binding it, and then bound it again. An independent test showed that a process which another test forks meanwhile holds the first listener until its `exec`.
  Four tests did this. They now take an address that nothing has bound.
- In the guest of the NVMe test, fio died of SIGPIPE just as a gateway was killed. The kernel had logged `failed to send request -32`, so it had sent a command from fio's own context. The guest's fio now ignores that signal.
  The first try had the whole shell ignore it, and the test then hung at its `wait` for two held-up writes, in 2 of 2 runs. With only fio ignoring it, 4 of 4 passed. Why it hung was not traced.

## The simulator's tests that depend on the moment

`a_dead_nodes_blocks_that_were_read_only_once_come_back_to_flash_too_if_it_has_room` missed one block in 3 of 210 other runs, and always block 1800. A gateway halves its read counts once a minute, going round its table,
and a count of one becomes none. By calculation it reaches that block's set 35.1 s after the start, which is just when the test's node is found dead. So the cache does as it should, and a change of timing can fail the test.

## The runbook's restart of an etcd member

`two_lost_members_are_replaced_by_the_runbook_and_can_then_stand_in_for_two_others` failed twice on an overloaded machine, with a deposed leader. The kept log showed that the restarted member had found its port in use, so etcd had no majority.
The test's stand-in for `systemctl stop` returned once the main thread was a zombie, while other threads still held the sockets. It now waits for all of them, as systemd does. No check has changed.

## A restart that was cut short at once

The script of U7 failed in 2 runs of 8 at 1809a7e9, and as often later. If the cluster was stopped before any of a node's 300 s of maintenance had been counted, status showed 301, and the next restart took that for an operator's longer period.
It now allows for that second. `a_restart_ends_the_maintenance_that_an_earlier_one_has_left` has the same scene, and meets that moment only by chance.
