# A bad sector in a spindle's table outlived every scrub (P27, P2)

**How it showed.** An independent tester of the core found it on real processes. One sector of a table went bad, and two scrubs were clean. After a blackout that cost one other node, a volume with 2 copies gave errors.

**The cause.** A scrub read pieces by the catalog in memory, and a table was read only at a start. So the piece's record was lost at the worst moment, though its bytes were intact.

**The fix.** The node keeps a digest of what it has written to each table. Each round of a scrub begins by reading that back, and a table that differs is written afresh from memory (`node/store/checkpoint`).

**The test.** `no_damage_to_a_table_outlives_a_scrub`.

**What it cost.** A checksum of each page of a checkpoint, and one read of each table in each round.

**What a scrub still does not read.** Labels, of which there are sixteen copies, and the headers in the journal, whose records reach a table within seconds.
