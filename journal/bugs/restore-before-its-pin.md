# An instant restore took writes before its backup was pinned

**How it showed.** It was left over from [an independent check](../check-of-merges-and-moves.md#the-finds). If another cell or cluster deleted the backup before a mover had pinned it, the volume gave EIO for good in all that its guest had not written.
The command had succeeded by then. With a mover that died at that moment, the window was 10 s.

**The cause** had three parts.

1. The volume was created first, and the pin was the first step of its shipment.
2. The mover looked at the backup and then wrote the pin, but did not look again. A whole deletion could pass in between. The writer of a backup has always looked again, and [the model](../../crates/testing/model/src/vault.rs) has that omission as a planted flaw.
3. A creation that came after its shipment had ended made a volume that could never get its source, and that took writes all the same. That went for imports too.

## The options

| Option | Verdict |
|---|---|
| Create the volume closed, and open it at the mover's word | A failure leaves a volume to delete, and the command must wait just as long |
| Pin in the command's first look at the backup | Nothing would release the pin of a command that dies next |
| **Record the shipment, have a mover pin, and only then create** | Chosen. The record releases the pin however the restore ends |

The pin is an inquiry, so a bucket that takes no writes fails the command at once. The mover writes the pin, and then checks that the backup still has its entry. The leader notes that in the shipment's record.
The cell refuses the creation without that note, and after the shipment's end, so the rule does not rest on the command. The command looks at its shipment once more after the creation, since a cell that had forgotten it would have made an empty volume.

**The cost** is one more call and commit, and about seven requests to the bucket, before the command returns. A backup whose table is damaged is now refused, where it gave a volume of errors.

## The same kind elsewhere

| Work | Why it is safe, or what is left |
|---|---|
| A restore that is not instant | Its volume is closed until it is whole. A deletion makes it fail |
| A backup on a base | It pins, and then looks again |
| A mirror's or a move's copy | Its volume is closed until it is whole, and the source's cell holds the snapshot. A move deletes its source only after the arrival |
| The release of the pin | A mover is given that job only once the recorders have the hydration's end |
| An import | Nothing can pin a disk outside Weir. The guide says that it must not change, and a change gives errors |
| A hydrating volume that is deleted | Its pin goes. If it is brought back, it has only what it had |
| Metadata that is restored from before the hydration's end | The pin has been released, and its name is used up. So only the backup's own life keeps the source |

## Tests

- `a_restore_that_meets_another_cell_s_deletion_leaves_a_whole_volume_or_none` kills the mover every 7 ms of a restore. It failed before the fix.
- `a_pin_that_is_paused_anywhere_during_a_deletion_keeps_every_pack_or_fails` is for the second part.
- `a_command_that_is_paused_until_its_restore_has_been_given_up_makes_no_volume` is for the third.

`any_harm_to_any_object_gives_errors_and_never_zeros_until_it_is_mended` has changed for the table alone. It demanded a volume that gives EIO. It now demands the same error from the command, no volume, and a whole one once the table is mended.
