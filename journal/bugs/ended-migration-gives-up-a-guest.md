# Ending a migration let a waiting guest's volume be deleted

An independent test of the fences found this at fc846ff0. A guest wrote on the plain URI, and a migration named its gateway as a second path. The gateway was paused past its lease, and the migration was ended. A deletion without `--force` then succeeded.

**Cause.** [An earlier fix](dead-gateway-holds-a-detached-volume.md) gave up a missing gateway's use whenever the last attachment there ended. It assumed that only a shared volume has both attachments and plain writers, but a migration's source may be a plain writer too.

**Fix.** A use is given up only if an attachment held the volume until that change, so that nobody could write on the plain URI. A rollback relies on the same uses.

**Cost.** If a migration from the plain URI is aborted after its target's gateway has died for good, that use still needs `weir volume evict --all`.

**Test.** `writers::fences::the_end_of_a_migration_does_not_give_up_a_guest_of_the_plain_uri_that_waits_for_the_same_gateway`, in the simulator.
