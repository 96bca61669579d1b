# A write was acknowledged on a disk that had just been deleted

An independent test of the record at 7384e329 deleted a running node's files and wrote at once. The write of 2 copies was acknowledged, and was on one disk. [The earlier fix](hidden-disks-take-writes.md) had left that window of 5 s.

## The fix

A node looks up a disk's path after the sync, and before it answers. A group commit does that for the journal, and for each spindle that its pieces lie on, since a piece whose spindle is gone is no copy even while the journal has it.
A put does it for its spindle. If the journal is gone, the put also saves its record in that spindle's table. Each write of the metadata's copy does it too.
Only the look every 5 s takes a disk back.

| Option | Verdict |
|---|---|
| Ask on another thread, as the periodic look did | It adds two wake-ups to every commit. It stays for file systems that may ask a server, and so may hang |
| **One `statx` on the loop** | Chosen for tmpfs, ext4, XFS, btrfs and `/dev`. The open file keeps the names above it in memory |
| Events from inotify and the table of mounts | One call would serve all disks. But each link and directory on the path needs a watch, and a user gets only 128 instances, so the look-up would have to stay as well. Not built |

## What it costs

A loop of `statx` on a path of five names took 1.1 to 1.3 µs of processor time on ext4, and 1.3 to 1.6 µs on tmpfs, on a crowded machine. A commit of one write makes two such calls, and a commit of many makes one more for each further spindle.
A disk that is given as a directory needs two calls. We did not measure a node's rate before and after.

What was stored before a disk was hidden is still moved without counting as degraded.

## A checkpoint used up the wait

Writes waited for room for 60 s, and an idle volume's checkpoint could use that time up. If the paths of too many spindles went just as one was due, the guest's first write two minutes later was refused. Release 0.4.0 acknowledged the checkpoint on the hidden disks, and so let that write wait. Nothing is lost.
We first took the refusal for right, and changed the timing of the test that showed it. An independent reading of the replaced tests found that the old timing was not wrong.
It is back as `a_first_write_waits_for_the_paths_of_spindles_although_a_checkpoint_has_waited_before_it`. It passes since [no wait for paths ends in a refusal](last-spindle.md#writes-were-refused-while-paths-were-away-for-seconds).

## Tests

`no_write_is_acknowledged_on_a_disk_that_has_just_been_hidden` shows it.

`writes_go_on_while_the_paths_of_spindles_are_away_or_wait_if_too_few_are_left` hid the disks at the very moment of an idle volume's checkpoint, which was then acknowledged on them. That checkpoint now waits.
The test now lets the checkpoint pass first, and demands what it did.
`a_hidden_disk_is_reported_until_its_path_leads_to_it_again_and_is_not_replaced` demanded that appends to a hidden disk succeed. It now makes them just before.
