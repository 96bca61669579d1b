# A change of controller forgot which guests had been refused (P143)

An independent test of the operator's tools at c910624c found this. A guest got ENOSPC, room was made, and the controller was restarted. Status then named nobody, although the guest may still have been paused.

**Cause.** Only the leader remembered the refusal.

**Fix.** The gateway remembers it too, and recalls it every 2 s in the new call `RecallRefusals`. The answer lets it forget a volume that has been written since, through whichever gateway. A leader of 0.3.0 lacks the call, and behaves as before.

To repeat the refusal in the next term's tally would have needed no call. But it would have counted twice, begun the hour again, and named a guest that had moved and written since.

**What is left.** A refusal is forgotten once both its gateway and the leader have been restarted, since no record of version 10 can hold it. A volume that is written for the last time within 3 s before a failover can be named again.

**Test.** `refused_writes_are_named_across_failovers_until_one_succeeds_anywhere_or_for_an_hour`.
