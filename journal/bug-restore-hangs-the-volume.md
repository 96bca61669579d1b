# After a restore, one encoded extent hung its whole volume (M12)

An independent review restored a backup that named the copies of an extent after the checkpoint, which had been encoded since. The replay could not read it, and was repeated for ever.
No request was answered, and no command could end that.

Nobody can tell which blocks were written there, so no block can be served as it is. Requests now get an error at once, and status says what to do. After
[`weir volume accept-loss`](bug-guessed-log-end.md) the replay leaves out the slots that no piece has, keeps all others, and takes a checkpoint.

`a_volume_whose_sealed_log_has_been_encoded_since_the_backup_gives_errors_until_that_is_accepted` shows it. The fix costs nothing otherwise.

If the extent with the checkpoint's own summary is gone, requests get errors too, but there is nothing to go on from, since only one checkpoint is kept. Rebuilding the map from the tags of all extents was not tried,
so that part is open: `the_older_blocks_of_a_volume_whose_checkpoint_is_gone_are_read_once_the_loss_is_accepted` is expected to fail.

An independent review of the fix found that an acceptance could outlive its occasion, which is [mended](bug-guessed-log-end.md). It read the replay for slots left out unasked, and found none.
