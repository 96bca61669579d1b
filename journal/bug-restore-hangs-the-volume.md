# After a restore, one encoded extent hung its whole volume (M12)

An independent review restored a backup that named the copies of an extent after the checkpoint, which had been encoded since. The replay could not read it, and was repeated for ever.
No request was answered, and no command could end that.

Nobody can tell which blocks were written there, so no block can be served as it is. Requests now get an error at once, and status says what to do. After
[`weir volume accept-loss`](bug-guessed-log-end.md) the replay leaves out the slots that no piece has, keeps all others, and takes a checkpoint.

`a_volume_whose_sealed_log_has_been_encoded_since_the_backup_gives_errors_until_that_is_accepted` shows it. The fix costs nothing otherwise.

If the extent with the checkpoint's own summary is gone, requests get errors too, and there is nothing to go on from, since only one checkpoint is kept. That part is open:
`the_older_blocks_of_a_volume_whose_checkpoint_is_gone_are_read_once_the_loss_is_accepted` is expected to fail.

**An attempt that failed.** After `accept-loss`, the recovery began with an empty map and replayed the tags of every log extent that was left. That test then passed, but
`a_block_that_was_overwritten_beside_a_checkpoint_that_is_gone_never_reads_as_older_bytes` read older bytes, so the change was not kept.

**Why no rebuild from tags can do better.** The two tests differ only in which blocks were written to the extent that is gone. The pieces that the backup names and that are left are the same.
So whatever serves block 0 in the first serves bytes in the second that the backup knew to be replaced. That holds for every block, including those with no tag left, which would read as zeros.
The stripe that replaced the extent would tell, but no piece says which extent it is of, and a cleaned extent's trims are nowhere. Nor can an operator's acceptance confine the harm to the lost extent, as it does for a
log's tail. Extents that were cleaned before the backup have left only the cleaner's copies, and their tags do not say whether they are older or newer than a block in the log.

An independent review of the fix found that an acceptance could outlive its occasion, which is [mended](bug-guessed-log-end.md). It read the replay for slots left out unasked, and found none.

Another found the argument about tags sound, but it covers only what is stored today. Two ways remain untried, and neither helps with pieces that are already gone or written: stripes that record
their extent, which would cover encoding but not cleaning, and keeping the pieces that the last backup names until the next, which would cover both and cost their room.
