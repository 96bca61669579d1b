# A migration could undo a write, or take a running guest's disk away

An independent review found three faults, on real processes.

1. With a plain `attach --migrate`, the held-up first write of a failed migration's target replaced a later write of the resumed source (W2).
2. A migration ended only at its target's first write, so a guest with a quiet disk ran on a pending attachment. `detach --abort-migration` ended all pending
   attachments. Aborting a second migration therefore ended the running guest's too, for good.
3. The ninth migration of a quiet disk was refused, and the message advised that same abort.

## Late writes

Every attachment now refuses late writes, unless it is made with `--accept-late-writes`. [That was the default once](older-connection.md#the-target-of-a-migration), and was
undone so that a client which cannot connect again could migrate. But that client gets an error, and the other choice gives wrong bytes. `--refuse-late-writes` is still parsed,
since the last release's guide gives it, and does nothing.

No server can serve both. A migration that succeeds and one that fails show it the same three events: the target connects, the source writes, and the target's write arrives.
We considered sparing a target that has been answered a read since the source's last write. It proves nothing: the read may have been sent, and held up, together with the write.

`detach --complete-migration` is new. After it the target writes on the connection that it has, since the source can no longer be resumed.

## Which attachment an abort ends

| Option | What is wrong with it |
|---|---|
| The latest only | A repeated abort ends the guest's. So does a clean-up after an `attach` that failed |
| Those without a client | The guest may be between connections. A failed target may still be connected |
| Preparing a migration completes the one before | The one before may have failed, and the guest is then on the source |
| A target's first read completes the migration | QEMU reads while it starts, long before the guest has moved |
| **One, and only while something older has a client** | It is refused while nobody is connected. The operator then tries again, or names the attachment without `--abort-migration` |

The last one acts only on what is seen, and never on an absence. It still believes an operator who aborts a migration that has succeeded while the paused source is
connected, because a failed one looks the same. The command makes the check, and sends a change that names the attachment. The controller could not make it atomic
either, since clients come and go without it. It does refuse to end an attachment that has written meanwhile, which the command used to find out afterwards.

Version 10 lets a gateway say which attachment a client uses. Until then only the client's gateway is known, so more aborts are refused.

## Any number of migrations

Every lookup carries a volume's attachments, so the list needs a bound. It is now 32, and at the bound `attach --migrate` ends the oldest that has no client, provided that
another has one. To end the wrong one takes 31 failed migrations in a row, none of them aborted, a guest that is between connections, and a failed target that is still
connected. Giving a second migration to the same gateway the first one's URI would need no bound, but two QEMUs would then share one right to write.

## Tests

They are in [`migrations.rs`](../../crates/weir/tests/real/migrations.rs) and [`migration.rs`](../../crates/protocols/wire/src/types/migration.rs).

## Tests that were replaced

| Old | New | Reason |
|---|---|---|
| `the_first_write_of_a_migration_that_failed_does_not_land_on_the_source_s`, expected to fail | The same name, which was its twin that refuses late writes | That is the default now |
| `the_first_write_of_a_migration_s_target_needs_a_new_connection_only_if_it_refuses_late_writes` | `the_first_write_of_a_migration_s_target_needs_a_new_connection_unless_it_accepts_late_writes` | The same. It checks the command's default |
| `a_migration_that_is_aborted_leaves_the_source_writing`, and `a_migration_that_writes_just_before_it_is_aborted_is_not_reported_as_detached` | The same names | Their source is now connected, as an abort requires |
| `a_guest_migrates_to_an_attachment_that_refuses_late_writes` | `a_guest_migrates_to_an_attachment_that_accepts_late_writes` | Its neighbour now covers refusing |
