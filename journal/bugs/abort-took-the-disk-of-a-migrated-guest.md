# An abort took the disk of a guest that had migrated

**Who found it.** It was admitted with [an earlier fix](abort-beside-a-lingering-source.md), and a reading of the journal at 7384e329 listed it.

**How it showed.** A migration had succeeded, its source lingered, and the guest had not written yet. An abort that named the migration then ended the attachment on which the guest ran, whether that was connected or between connections.
The recipe for libvirt gives that abort whenever `virsh migrate` fails, which it also does if it merely loses track of the target.

**The cause.** The earlier entry argued that a failed migration and this one have sent Weir the same. That is true of a target that was killed, and it follows only that Weir cannot know.
It took the caller's word where a rollback or a deletion would have been refused. And since that entry, [uses](../../docs/design/uses.md) tell a client that has said goodbye from one that is away.

**The fix.** An abort is a detach with `if_unused`. So the controller refuses it, in the step that would end the attachment, while the target has a client that is connected or absent.
The refusal says to stop the VM at the target, and then to give `weir volume detach --attachment`, which ends an attachment whoever uses it.

| Option | Verdict |
|---|---|
| Let whichever end writes first win, even after an abort | An attachment that has ended must never write again |
| Wait for an absent client to come back | An idle QEMU does not |
| Refuse only while the target is absent | A connected guest loses its disk just the same |
| **Refuse while the target is in use** | Chosen |

**The cost.** A migration whose target was killed, or is still there, takes the second command. Until then it stays pending, which does not hinder the source.

**The tests** are `no_abort_takes_the_disk_of_a_guest_at_the_target_although_its_source_lingers` and `a_migration_whose_target_has_been_killed_ends_as_the_refusals_of_its_abort_advise`.

## Replaced tests

`a_migration_whose_target_is_between_connections_is_aborted_only_if_it_is_named` demanded the bug. The second test above has its scene and its assertions, and follows one more refusal.
In three other tests of `real::migrations`, the failed target now says goodbye before the abort.
The proxy of `a_migration_that_writes_just_before_it_is_aborted_is_not_reported_as_detached` passes on a second connection, which the new call opens.
