# A tenant's empty volumes aborted every leader

**Who found it.** An independent test of clients at 7384e329.

**How it showed.** A tenant without a quota made 262,144 empty volumes of 64 TiB, in four commands. Every scrape of the metrics then aborted the leader, and each successor.

**The cause.** Their sizes add up to 2^64, and release builds abort when a sum wraps. Status, the lists and the API saturate this sum. The report for the metrics did not.

**The fix** saturates it, and the sum of reservations beside it. We searched the roles for other sums of volumes' sizes. Those of mirrors and moves are over at most a few thousand volumes. All other sums there count bytes that disks really hold.
A default bound on a tenant's volumes would have been a change of behaviour, and the metadata's room bounds them already.

**The cost** is none.

**The test** is `a_tenant_s_empty_volumes_may_add_up_to_more_than_any_number`.
