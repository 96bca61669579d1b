# A small volume's whole log was flushed for a little garbage, and lone reads woke every node

Comparisons of 0.4.0 with 0.3.1 had [found some loads slower](../cost-of-small-requests.md#beside-031), by a fifth or more, and differently each time. [The trace](../few-busy-volumes.md) has the figures, the wrong guesses and the costs.

| Cause | Fix | Test |
|---|---|---|
| A log that was over its allowance of garbage had up to 256 MiB flushed at once, dense extents too. That moved two to four times the bytes of 0.3.1, in bursts that slowed whichever load came next | In a cell with room, the flush takes sparse extents, and only as many as it needs | `a_small_volume_that_is_overwritten_in_a_roomy_cell_moves_little_of_what_would_soon_die` moves 0.29 and 0.25 bytes for each one written without it, and allows 0.15 and 0.2 |
| A node no longer polled for its part of a lone client's reads | It bears more silence while it has only one stream | `a_node_that_has_a_third_of_a_lone_streams_reads_polls_for_them` |

Flushes and merges of such volumes still move up to twice as much as 0.3.1 did.
