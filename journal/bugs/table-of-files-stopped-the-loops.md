# Nodes' loops stood still just after a loss

**Found by** a trace of `real-peak` in a quarter of its cell, at the start of the work on 0.5.0.

**How it showed.** In the first quarter of a second after a node's loss, several other nodes served nothing for 30 to 50 ms, beside idle cores. Hundreds of reads of hot blocks were slow, and some were hedged and decoded.

**The cause.** Nodes first call each other then, so their open files pass 64 or 128. Linux doubles the table of files at those sizes, and in a process with several threads it first waits for every processor to pass a quiet state.
A script that only duplicates a file waited 20 and 29 ms at such sizes. We had blamed the handshakes themselves.

**The fix.** Each role makes the table large enough for 16,384 files as it starts. In that second, four runs without it had three to five commits of over 15 ms, and five runs with it had none. [The entry](../spindles-after-a-loss.md) has the reads.

**The cost** is 128 KiB of the kernel's memory for each process.

**The test** is `every_role_begins_with_a_table_of_files_that_a_burst_of_connections_does_not_fill`.
