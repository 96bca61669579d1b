# While the store was slow, a renamed volume's VM was told that it did not exist (W6)

**How it showed.** An independent review found it at 6ad5a2e. With commits of 600 ms or more, the URI of an attachment was refused once its volume had been renamed: "there is no volume", or "its attachment has ended".

**The cause.** The gateway gave each cell 500 ms to say whose the attachment was, and took silence for "nobody's".

**The fix.** It waits for the cells, as a lookup by name does (`gateway/discovery/locator`). It refuses only once every cell has said no. It also asks again
if the volume has been renamed a second time between the two questions.

**Test.** `the_uri_of_a_renamed_volume_is_accepted_however_long_a_commit_takes`.

**Cost.** While any cell is down, a client whose attachment has ended waits in its handshake instead of being refused.

**An independent review** read this, and saw one gap, which was part of [M16](denied-volumes.md) and has been mended: a gateway asked only the cells that it had heard of.

## The old name held it up (P52)

**How it showed.** An independent tester of the operator's tools found it on real processes. The VM of a renamed volume could not connect while the directory was down, or the cell that had its old name by then.

**The cause.** The gateway asked for the attachment only once the lookup of the old name had ended.

**The fix.** While that lookup waits, it asks the cells twice a second, and gives the old name up if the attachment has another (`gateway/front/exports`).

**The test.** `the_uri_of_a_renamed_volume_needs_neither_the_directory_nor_the_cell_that_has_its_old_name`. **The cost** is a question to each cell for each handshake that waits.
