# A late repeat brought a deleted volume back

**Who found it.** It was admitted with [an earlier fix](repeated-commands.md), and a reading of the journal at 7384e329 listed it.

**How it showed.** The answer to a `create`, a `clone` or an `undelete` was lost, and somebody deleted the volume before the command repeated its call. The volume was then there again, after a deletion that had been confirmed.
A rename in place of the deletion gave two volumes for one command, and a rename that had been undone was carried out again.

**The cause.** A repeat was known only by the request's number in the record of the volume that had the name.

**The fix.** Whoever gives out names, which is the directory or a cell without one, records the number when a volume loses its name. A call with such a number is refused, and says that it has been carried out.
Restores, imports and standbys are exempt. Their own records say whether they are wanted, and the API lets their numbers be used again.

| Option | Verdict |
|---|---|
| Look among the deleted volumes that are kept | A purge, a rename or a cell that keeps none would get past it |
| Have the call carry how many names had been freed when its command began | Every deletion would refuse the creations that run beside it |
| Forget the numbers after some time | A frozen command can be as late as it likes, and a count bounds the room too |
| **Keep the last 1,024 numbers** | Chosen |

**The cost** is one more small record in each deletion's or rename's commit, and at most about 40 KB of metadata. It holds from version 12 on.
A repeat gets through if the volumes of 1,024 other requests have gone since, or the directory has lost its store. A `PUT` of the API has no number, and a late one is a new request.

**The test** is `a_late_repeat_does_not_give_a_name_again_that_has_been_freed_since`, with and without a directory.
Three tests of `state::tests::deleted` gave an `undelete` the number of the volume's creation, and now give another.
