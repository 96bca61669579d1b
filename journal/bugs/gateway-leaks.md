# A gateway leaked for each request that waited for a cap, and for each snapshot that it had served (H12)

**How it showed.** An independent review measured about 6 GB a day for a volume at its cap of 5,000 op/s, and 1.2 KiB for each snapshot that had been opened and deleted.

**The cause.** A signal kept each waker until it was raised, and that of the caps hardly ever is. Only an owner hears of a deletion, and by then a snapshot has none.

**The fix.** A wait leaves its signal however it ends (`host/signal.rs`), which mends every other signal too. A route that has had no client and no owner here
for five to ten seconds is dropped, with its place on a thread, whether it is a snapshot's or that of a volume which has gone to another gateway.

A route is kept while the controller may take this gateway for the owner (`gateway/route/claims.rs`). After a claim that took over a second, that is until the
session ends or the volume is deleted here, since a repeat of it might still arrive. So a few routes outlast each failover.

**Tests.** `requests_that_have_waited_for_a_cap_leave_nothing_behind`, `snapshots_that_were_served_and_deleted_leave_nothing_behind` and `a_wait_that_is_dropped_takes_only_its_own_waker_along`.

The second, as first written, did not show the bug. Its one gateway became each snapshot's owner during the deletion, and what it measured was the log of the simulated
store. It now has two gateways, and measures only them.

**Cost.** A signal takes 32 bytes more.

**An independent review** saw the second test fail when no route is dropped. It read every place that polls a signal by hand, and found none that needs a stale waker.
