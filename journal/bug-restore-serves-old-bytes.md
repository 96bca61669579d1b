# After a restore, writes from before the backup read as older bytes (M5)

An independent review restored a backup in which an extent was open. It had been sealed and encoded since, so every node answered the fence with no slots.
The takeover took it for an extent that was never written, and deleted it without a word.

A gateway now knows an extent from a backup by the gap of 2^32 that a restore leaves in the numbers. For such an extent an absent copy proves nothing, unless its node
has been up ever since and would remember having deleted it. With no other copy, requests get an error, and status names the volume, until an operator
[accepts the loss](bug-guessed-log-end.md). There are no disks to wait for, which is why they do not wait.

`writes_whose_open_extent_has_been_encoded_since_the_backup_do_not_read_as_older_bytes` shows it.

**What it cost.** A busy log keeps an empty extent ready. If its nodes have restarted, or the cell is still at version 8, that volume needs the command after a restore although
it has lost nothing. A cell that was stopped in good order has no open extents. The answer to a fence has a new field in version 9.

An independent review read the fix against nodes of version 8, backups that version 8 restored, and deletions that a node has forgotten, and found no fault.
