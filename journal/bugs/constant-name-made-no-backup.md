# A nightly request under one name made no backup (F18)

**How it showed.** An independent test of leads at 7384e329 repeated `PUT volumes/V/backups/nightly` after 65 minutes. It got the first job, `done`, and no backup was made.

**The cause.** A backup's record stays for as long as it is a base, and any record counted as a repeat.

**The fix.** `shipping/memory.rs` keeps the two apart. A shipment stands for its request, and is listed, for an hour after its end. A later request with its name starts another, and the old record gets a random identifier and stays the base.
The hour is the longer of that by the cell's clock and that by the time of day. Reading showed that the clock was not saved for shipments without a schedule, so a failover could have made the hour last for days. It is saved now.

**Options.** A kind of record for bases would be plainer, but would have worked only after the upgrade's finish, and needed a conversion.

**Cost.** A cell that has a base saves its clock every 10 s.

**Test.** `a_name_finds_its_backup_for_an_hour_and_then_starts_another_on_the_same_base`, which fails without the fix.
