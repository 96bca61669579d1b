# A tenant's last requests were not counted, or counted for the next

An independent test of the operator's tools at ec247dfe wrote to a volume, and at once purged it, rolled it back or gave it away. The tenant's counters missed the writes, or the next tenant's had them.

**Cause.** A gateway reports by volume, about a second late, and the controller looked the tenant up when the report came.

**Fix.** The controller remembers for a minute whose a volume was. A report counts for that tenant if the volume is gone, has had no new owner since, or changed hands under half a second ago.
To be exact, a report would have to name its epoch, which is a new format, or each change of tenant would have to wait for the last report.

**Test.** The controller's `the_last_requests_before_a_change_of_tenant_or_a_purge_count_for_the_tenant_that_made_them`.

**What stays.** The counters are metrics, and no promise covers them. A gateway that is killed takes what it has not reported with it, unless each read first waits for a durable write. A controller that dies does the same with what has not been scraped, unless each renewal is a commit. The manual states both.
