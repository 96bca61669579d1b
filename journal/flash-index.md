# Indexing all of a large node's flash
<!-- Nodes: indexing terabytes of flash in eight bytes a granule -->

A 48 TB node has 2.4 TB of flash, and the first index ran out of memory at 300 GB.
Each run of cached slots now takes eight bytes, in chunks of a fixed size.
A full index took 691 MiB of the node's 768.

**Problem.** A 48 TB node has 2.4 TB of flash, which is 73 million granules, and 768 MiB of memory. At an estimated
64 bytes a run, the index stopped at 300 GB.

| Option | Peak memory, when full | |
|---|---|---|
| Granules of 256 KiB on large nodes | | Not built. Where locality is 32 KiB, seven eighths of flash would hold cold neighbours |
| A set-associative table of tags | | Not built. Forgetting a piece, and passing on its heat, both need its runs listed |
| Eight bytes a run in a vector for each 256 MiB of a piece, and a bit for each berth | 874 MiB | We had worked out 660. The vectors all grow through the allocator's size classes |
| **The same, in chunks of 256 bytes** | **691 MiB** | Chosen |

`cargo run --release -p weir-node --example full_cache -- 8` then has 2,387 GB on flash, and no more memory after three million
evictions. Runs of one slot stop at 298 GB and 630 MiB. On a machine with a load of about 100, at low priority, a lookup took 14 µs and
an admission that evicts 98 µs. Those are mostly waiting for a processor, and have not been measured on a quiet one.

Heat is now dated to a quarter of a half-life, which takes two bits. Small nodes do not notice. The nodes' own counts under the
loads of [flash-admission](flash-admission.md), one run each:

| | Warm-up: misses | Uniform over 1.3x flash: misses / promoted | Hot set moves: misses |
|---|---|---|---|
| Before | 38.0% | 35.7% / 7.4 MB | 3.9% |
| After | 38.0% | 35.8% / 8.5 MB | 3.7% |
