# Instant restores swell the mover and the gateway

**How it showed.** An independent test of backups at 7384e329 ran 64 instant restores, whose guests had 16 small reads in flight each. Within 10 s the mover took 2.7 GiB and the gateway 2.2 GiB. A mover is said to take about 1 GiB.

**The cause.** What guests wait for is limited only for each volume, and the gateway takes any number of supplies.

**It is open.** No fix has been tried. Each of the two needs one budget of bytes for all supplies.

**The test.** `guests_that_boot_from_many_instant_restores_take_a_bounded_amount_of_memory` in `scenarios::backups::turns` is expected to fail. It counts both processes together, and stops at 1.5 GiB. Eight guests took 629 MiB.
