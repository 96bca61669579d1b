# A repeated abort took the running guest's disk

Independent tests of known limits found this at 4c34823a.

**Cause.** A client of any older attachment counted as the guest.

**Fix.** An abort must name its migration. At first only one whose target might be connected had to, so as to break fewer scripts. But a guest that is between connections, beside a source that lingers, looks exactly like a migration that has failed. Only the caller knows which it means.

**Cost.** A script that aborts without `--attachment` is refused, and is told the command to give.

**Test.** `real::migrations::a_migration_whose_target_is_between_connections_is_aborted_only_if_it_is_named`.

## What no fix can do

Take a disk that is not written, a source that is still connected, and a target that is not. In one history the migration has failed. In the other it has succeeded, the source is paused, and the guest is between connections.
Both have sent Weir the same, so it cannot tell them apart. An abort that names its migration is the caller's word that it is the first, and to refuse it would leave no way to clean up after any failure.

A 33rd pending migration ends the oldest one that has no client. The command used to check that, and then end it in another call. The controller now checks in the step that ends it, by the rule of `if_unused`.
That rule has its own tests, and this use of it has none beyond that of the 33rd migration.
