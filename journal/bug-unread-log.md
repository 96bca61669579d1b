# A gateway stopped serving when nobody read its log (H15)

**How it showed.** An independent review filled the pipe of a gateway's standard error. After the next event that was logged, no client was served.

**The cause.** Every role wrote its log on the thread that serves.

**The fix.** One thread writes the log, from a queue of 4 MiB. Lines beyond that are dropped and counted. A role that ends or panics waits 3 s for its log, and then ends without it.

**The test.** `a_gateway_serves_while_nobody_reads_its_log`.

**The cost.** One more thread. A line is waited for only 2 ms, so a process that is killed on a busy machine may lose its last lines.
