# A repeated abort took the running guest's disk

Independent tests of known limits found this at 4c34823a.

**Cause.** A client of any older attachment counted as the guest.

**Fix.** An abort must name its migration. At first only one whose target might be connected had to, so as to break fewer scripts. But a guest that is between connections, beside a source that lingers, looks exactly like a migration that has failed. Only the caller knows which it means.

**Cost.** A script that aborts without `--attachment` is refused, and is told the command to give.

**Test.** `real::migrations::a_migration_whose_target_has_been_killed_ends_as_the_refusals_of_its_abort_advise`.

An abort that named a migration which had succeeded still took the disk. We held that no fix could tell, and [a later one](abort-took-the-disk-of-a-migrated-guest.md) refuses instead.

A 33rd pending migration ends the oldest one that has no client. The command used to check that, and then end it in another call. The controller now checks in the step that ends it, by the rule of `if_unused`.
That rule has its own tests, and this use of it has none beyond that of the 33rd migration.
