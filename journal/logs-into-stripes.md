# Cleaning a full cell's logs before they are destaged
<!-- Volumes: the roofline of a full cell, and deleting copies before they are destaged -->

After [two attempts](nearly-full-cells.md), `full-cell` carried at most 1,698 of its 1,800 writes a second. It now carries all of them.
**The largest gain came from deleting a log's copies while they are still in the journals.** [The reference](earlier-figures.md#full-cells-and-streams) has the runs as written.

A temporary patch added up each spindle's time by kind of request, sampled the controller's room ten times a second, and gave each change a switch.
Each figure below is one run on real processes. Most are 15 to 35 s long and begin 45 to 65 s into the load, which is its hardest part: the garbage still lies evenly in all extents.

## The roofline

Eight spindles have 4.44 ms for each write. The last column is computed, for the same 440 MiB of garbage, runs of 4 MiB, and a cleaner that knows how often each block is written.
That one would move 3.9 bytes for each that is written, where ours moves 6.3 to 6.8.

| Spindle ms for each write | Before, at 1,604 a second | After, at 1,785 | Least |
|---|---|---|---|
| Destaging | 0.68 | 0.18 | 0 |
| Its syncs | 0.13 | 0.06 | 0 |
| Cleaners' reads | 1.42 | 1.52 | 0.56 |
| Cleaners' writes | 1.85 | 1.60 | 0.75 |
| Their syncs | 0.39 | 0.43 | 0.19 |
| The nodes' tables | 0.03 | 0.03 | 0.03 |
| Together | 4.50 | 3.82 | 1.5 |

Next to nothing is encoded. A deletion costs no request of its own, and a volume's checkpoint goes into its log.
The first column already lacks the rule for overloads. The second is of a debug build that still decoded late reads, as described below.

The cell has 866 MiB beside its live data and headroom. Garbage had 484, open extents 171, and 149 were free, of which 142 are the reserve. In a model of one volume, each further 100 MiB for garbage saved one spindle.

## The design

- **A round takes the log's short extents along** with its best victim, and while rounds are frequent those extents last 0.4 s. A slot is then deleted within about 1.5 s.
- **A node with busy spindles waits for that,** until its journal is 85% full, if it has lately had a put of a crowded cell's cleaner. Compaction then runs more often. We did not measure what that adds to the wear of flash.
- **A cleaner's stripe may be twice the largest extent,** up to 16 MiB. Young blocks in every output raise the bytes moved by a tenth or more, and fewer seeks pay for that.
- **A spindle writes outputs before it reads victims,** since an output takes the cell's room while it waits.
- **A cleaner's read may wait 2.4 s before it is decoded from other pieces.** With writes first, many waited the 400 ms after which a disk counts as hung, and cleaners read a third more than they needed.
- The encoder leaves young copies to busy cleaners for 5 s more. Garbage leaves room for four extents and not six, and a round has fewer groups the more crowded the cell is.

The first and third apply only where the largest extent has 4 MiB or more, and the third changes nothing from 16 MiB on. At true size a log's extents are too long to be taken along, unless its rounds are under 4 s apart.
**So the gain at true size is not known.** Seeks matter far less there.

## What each change gained

Eight cells ran at once on a 32-core VM and kept 25 cores busy, so the load was 6 ms late. This build still decoded late reads.

| Without | Writes a second | Write p99, s | |
|---|---|---|---|
| Taking the log along | 1,573 | 21 | Its journals had shortages too |
| Waiting for the cleaners after a journal's shortage | 1,591 | 15 | No run had this yet, but the others had no shortage. Each brought 30 s of early destaging |
| Longer stripes | 1,777 | 1.8 | 441 seeks a second for cleaning, against 330 |
| Room for only four extents | 1,769 | 1.9 | |
| Writes first | 1,795 | 1.0 | Open extents took 188 MiB, against 113 to 134 |
| Cleaners that use late nodes, an earlier change | 1,796 | 0.78 | The busiest spindle was 99% busy |
| The encoder's wait | 1,789 | 0.36 | Two extents were encoded each second, and up to 15 in other runs |
| A cleaner's wait for its output | 1,789 | 0.15 | The best of all, so "Take out a cleaner's wait for its output" removed it |

Only the first two rows are beyond doubt. The longer wait before decoding and the limit on groups were not measured alone.
The wider pace for overloads is gone, since the earlier entry's runs carried more without it.

## What did not work

| Attempt | Result |
|---|---|
| Longer stripes by themselves, with writes first | 1,324. Rounds became so rare that copies were encoded first, and a long piece seems to have found no long free run |
| Sixteen long outputs at once | 1,873 to 1,889, with a backlog to drain, but outputs took the room of garbage and up to 8.6 bytes were moved for each |
| That with six groups to a round, and a wait for outputs | 1,249. Finished outputs kept their room while the rest of their round waited for some |
| Five outputs at once | 1,620, with spindles a quarter idle |
| Short extents, but destaging from 68% on and in spare rounds | 1,735, and nine tenths were still destaged |
| Overwrites that may take 30% of the reserve | The rate was the same, and the tail no better |

In the model, keeping young and old survivors strictly apart moved a seventh less, in outputs so much shorter that it saved only 4% of the time. Outputs of 32 MiB were no better than those of 16.

The simulator has [seeds of their own](simulator.md#crowded-cells) in which faults strike these cleaners.

**Try next.** Most of what is left above the floor is bytes moved. A leaf of the map shows how lately a block's neighbours were written, which could sort survivors by heat at no cost in memory.

## On an idle machine

`one-stream` had written only 360 to 402 MiB/s, and we feared a regression. It was the machine's load: b4296b2e wrote 586 and 526 once that had ended. Our own time limit stopped a third run before its writes.
Three runs of `full-cell` beside those all passed.
