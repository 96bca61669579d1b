# Two disks of one backup were in a state that never was (F9)

**How it showed.** An independent test of backups at 7384e329 wrote a number to one disk and then to another. In 18 pairs of 220 the backups had the later write without the earlier. The guide admitted it.

**The cause.** Each volume was cut alone.

**The fix.** The volumes of one command are cut together, with the limits of `snapshot create --together`: one cell, and 64 volumes. Anything else is refused, unless `--apart` is given.
The schedules of one command each store the list of its volumes, and those with the same list are a group. A group takes its turns as one, and none of its volumes may move to another cell. A command that names a part of it, and keeps the interval, does not split it.

Two rules of a single schedule would have harmed a group:

- With `--keep 1`, the first volume to finish would have deleted its half of the only whole pair. A group deletes only once every volume has its new backup.
- A failed backup is tried again after five minutes. In a group each try would have pushed out a backup of the sound volumes, and two weeks of them within 70 minutes. So a group waits for its next turn, and status warns meanwhile.

**Options.** Schedules that are due at the same reading of the clock could have counted as a group, with no new field. That would have joined strangers.

**Cost.** Writes to all the volumes wait for the slowest owner during the cut. A group's small disk waits for the large one's backup. A drain cannot move such a volume until it has been scheduled apart. Groups need version 12.

**Tests.** `the_volumes_of_one_command_are_of_one_instant` and `the_volumes_of_one_schedule_are_of_one_instant_and_keep_their_last_whole_pair`.
The first passed without the fix at first, since one simulated gateway cuts both disks in the same turn. It now keeps the second disk busy with another snapshot, and fails without the fix. The second fails without the rule for deletions.
