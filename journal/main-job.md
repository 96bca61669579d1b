# The main job and its target
<!-- The aim, and how near we are: the job that Weir is for, and the one number that it is measured by -->

Weir's main job is to serve VM disks at peak load while the largest node is rebuilt.
Its number is a read p99 under 10 ms, which in practice is a flash hit ratio of about 98.5%.
This entry has the arithmetic that shaped the design.

**The job:** serve VM disk I/O over NBD at peak load while the largest node is rebuilt.

**The number:** read p99 under 10 ms, with zero wrong answers and the rebuild done within its stated bound. After
that, operations per core.

**The target:** Harrowgate's fleet: 3,000 volumes, 64 nodes of 4 to 48 TB (1.6 PB), 300,000 op/s of which 70% are
reads, on a design that holds to 1,000 machines.

What that asks for, worked out before any code was written:

- A spindle takes over 10 ms for a third of its reads when idle, and for more than half when half busy. So the
  number is really a flash hit ratio of about 98.5%, held while an eighth of the hot set dies with its node.
- The fleet has 400 spindles, about 50,000 seeks a second. The load is 270,000 copy writes a second. No write may
  cost a seek of its own.
- 300,000 op/s on the 20 or so cores that the load generator leaves is 65 µs an operation, for three to eight
  messages. A thread hand-off costs 30 µs here, so a request may not change threads within a process.
