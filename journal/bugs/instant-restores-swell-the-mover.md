# Instant restores swelled the mover and the gateway

**How it showed.** An independent test of backups at 7384e329 ran 64 instant restores, whose guests had 16 small reads in flight each. Within 10 s the mover took 2.7 GiB and the gateway 2.2 GiB. A mover is said to take about 1 GiB.

**The cause.** What guests wait for was limited only for each volume, and the gateway took any number of supplies. Imports that were opened anew read their sources without a common limit too.

**The fix.** A mover has one budget for all guests' chunks, and one for what imports read for checksums. At a gateway, supplies take the room that forwarded requests do, and one that finds none is offered again.
At first 256 guests then got their reads only as fast as the cell logged whole chunks. So a gateway's thread now logs at most twelve chunks at once for reads, and only hands the others over.

**The cost.** The guests of one target have 24 to 40 chunks on their way between them, so a far target serves a boot storm more slowly. A chunk that was not logged is fetched again.

**The tests.** `guests_that_boot_from_many_instant_restores_take_a_bounded_amount_of_memory` in `scenarios::backups::turns` failed before, with 64 guests and 1.5 GiB. It now has 256 guests, and allows the whole simulated cluster 1 GiB.
