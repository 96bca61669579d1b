# A gateway stopped serving when nobody read its log (H15)

**How it showed.** An independent review filled the pipe of a gateway's standard error. After the next event that was logged, no client was served.

**The cause.** Every role wrote its log on the thread that serves.

**The fix.** One thread writes the log, from a queue of 4 MiB. Lines beyond that are dropped and counted. A role that ends or panics waits 3 s for its log, and then ends without it.

**The test.** `a_gateway_serves_while_nobody_reads_its_log`.

**The cost.** One more thread. A reader that has stalled holds a role up for half a second in every ten in which it logs. A stall across two such periods delayed writes by 1.06 s, and caused no failover in five trials.

**An attempt that failed.** At first a line was waited for only 2 ms. On a busy machine a peer then had its refusal before the log had the line, which `every_role_tells_a_caller_of_another_version_why_it_is_refused_and_serves_on` noticed.
