# Tests that failed now and then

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

## What is left

Two of the last 22 runs of the real-process tests failed.

- One ran at low priority beside another at normal priority, and its processes stood still for ten seconds at a time.
  Besides the handshakes above, three tests ran out of patience, and one lost a second node and rightly refused writes.
  A run of the guest tests alone, at the same moment, ran out of patience too.
- In the other, `two_cells` found its first volume in the second cell. The directory passes over a cell that takes
  700 ms to tell its room. That is the likely cause, but it is not logged. Those tests now name the cell, and the simulator tests the
  choice. A named cell also had only 700 ms, so a cell now gets 6 s more if no other has answered.
- A launcher that got SIGKILL between starting processes and saving `processes.json` left them running and unlisted. They now
  wait until it is saved, and end if the launcher does first. Saving after each would still have left one.
