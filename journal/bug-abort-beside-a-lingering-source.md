# A repeated abort took the running guest's disk

Independent tests of known limits found this at 4c34823a.

**Cause.** A client of any older attachment counted as the guest.

**Fix.** An abort must name its migration. At first only one whose target might be connected had to, so as to break fewer scripts. But a guest that is between connections, beside a source that lingers, looks exactly like a migration that has failed. Only the caller knows which it means.

**Cost.** A script that aborts without `--attachment` is refused, and is told the command to give.

**Test.** `real::migrations::a_migration_whose_target_is_between_connections_is_aborted_only_if_it_is_named`.
