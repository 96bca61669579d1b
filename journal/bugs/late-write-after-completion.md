# Completing a migration lost an acknowledged write

An independent check of clients' records found this at 4c34823a, in four runs of four. A migration failed while a slow link held the target's first write, and the resumed source rewrote that block.
The migration was tried again with the same URI, and `detach --complete-migration` was given. The old write then landed.

**Cause.** A completion forgot the source's last claim, so that the target need not connect again. We had reasoned that the source is not resumed after a completion. But it may have been resumed before.

**Fix.** The claim is kept. A connection that was open when the source last wrote must connect again, exactly as without the completion. The command line and the API both pass through `Writers::migrated_to`.
Sparing the target's newest connection was rejected: a second try that has not connected yet would make the failed try's connection the newest.

**Cost.** The target connects again once, at its first write. An attachment that was made with `--accept-late-writes` is spared that, and keeps the risk that its flag names.

**Tests.** `real::migrations::a_migration_that_is_completed_ends_its_source_and_lets_its_target_write_but_not_an_earlier_try`, and a unit test in `ownership/writers.rs`.
The former replaces a test that demanded the very write that is unsafe. It still demands it with `--accept-late-writes`, and of a connection that is newer than the source's last write.
