# What a large write costs a node
<!-- Nodes: what a large write costs a node, and destaging from memory -->

After the store was rewritten, a MiB written cost the nodes twice the processor time that it had at 5a1a03f.
Large appends are now destaged from the bytes that arrived, which saves about a fifth of that time where the journal is small. Elsewhere one copy is saved.
Small requests and reads are no cheaper than before, and writes still cost half as much again as at 5a1a03f.

[A later entry](write-path.md) has replaced this design.

**The problem.** [A comparison](gateway-threads.md) gave 13 ms for each MiB written in place of 5. In a profile of the nodes, copies in user space
were 15%, where the old store had next to none. Reading the journal back, checking it a second time, and the wake-ups for both came to about as much.

**How it was measured.** On a shared, busy 32-core VM, with six unthrottled nodes on tmpfs, three copies, and sequential writes of 1 MiB at depth 8.
The builds in a row ran at the same time, for 5 or 10 s, and the first two rows were being profiled. The figures are the nodes' processor time in ms for a MiB.
Rates mean little there, so **no gain in MiB/s has been shown**.

| 5a1a03f | Before | From memory |
|---|---|---|
| 7.5 | 15.7 | |
| 6.5 | 13.7 | 10.2 |
| 6.5 | 11.0 | 8.9 |
| 6.1 | 12.4 | 9.4 |
| | 14.2 | 10.7 |

**From memory** (`catalog/retained`). Appends of 16 slots or more stay in memory once they are durable in the journal, up to 32 MiB for a node. A destage
takes what is there, and reads the rest. Nothing changes on disk, nor in the order of what is durable. A journal of more than about 1 GiB delays
its destages by far more than 32 MiB, so it retains nothing. **Nodes with flash of true size therefore gain nothing from this.**

**Long runs are read by themselves.** What a destage does read back used to be joined into one buffer, and then copied again into pages. A run of 32 slots or more
that lies in one place now skips the first copy. This helps a journal of any size. With nothing retained, it gave 10.5 and 10.8 ms, in the rows where the build
before gave 11.0 and 12.4. That is only two pairs, and with a small journal.

**Both together,** at f0ffa17, in two runs of all three builds side by side. That commit also has a few other changes to the node.

| | 5a1a03f | Before | f0ffa17 |
|---|---|---|---|
| ms for a MiB written | 7.0, 7.3 | 14.2, 13.3 | 10.8, 11.0 |
| MiB/s written, on the busy machine | 240, 286 | 151, 198 | 144, 174 |
| ms for a MiB read | 2.0, 1.9 | 1.9, 2.0 | 1.9, 2.0 |
| µs for a skewed 4 KiB request | 30.8, 28.4 | 41.7, 38.2 | 43.9, 39.6 |

The rate of writes did not rise. With the first change alone it was higher in three pairs and lower in one, so something other than processor time may bound it. Small requests cost 4 to 5% more in
both of these runs, and 4% less in a pair with the first change alone. We did not find out whether that is noise.

**Not done.**

- Two copies remain, one into the journal's frame and one into the spindle's pages. They are 17% of what is left. Direct I/O needs aligned buffers, and
  slots of 4,112 bytes lie differently in the two places. Only tmpfs could do without them.
- Retaining small appends would save a read for each slot. But they wait long, so it would mean holding the whole journal in memory, which only a test rig can.
- A flash read that skips the scheduler would save 5% at most. It would need its own way to be counted, to fail when the device hangs, and to outlive its caller.
- Small requests took 52.8 µs against 40.6 at 5a1a03f, and 45.7 against 42.0 in another pair. The kernel's part is about the same in both builds. Of the rest, only copies stand out, at 7% against 2%.
- Reads of 1 MiB cost the same as at 5a1a03f, 2.0 ms against 1.9. So their lower rate is probably latency: four slices and a check, each handed to another thread.
