# An added cell had no mover and no target

**How it showed.** An independent test of backups at 7384e329 added a cell as the guide says. It had the most room, so restores and new volumes went there. Restores and backups then found no target, and once that was added again, no mover. Nothing warned.

**The cause.** Targets are copied to the cells only by `weir backup target add`, and a mover lists the cells only at its start.

**The fix.** A mover asks the directory for the cells every 5 s, and begins again within its process when there are more. At its start, and whenever a cell has another store, it reads every cell's targets and remotes, and offers each cell those whose names it lacks. A cell replaces none, and takes none that has been removed in its present term, since a removal reaches the cells one by one.

| Other option | Why not |
|---|---|
| The directory carries them | It would be told the keys of all backups. A mover knows those already |
| A command adds them when it misses one | No command is told the secrets, and a schedule that moves has no command |
| Compare them at every look | The secrets would cross the network every few seconds, and each removal would race with it |
| A mark in the cell's record says that it has got them | It would miss a cell that is restored from older metadata |

**What it costs.** Adding a cell interrupts each mover's work once, as a restart does. A stolen mover can give a cell a target under a name that it lacks. A target that only a cell with old metadata still has comes back to the others at a mover's next start. `weir backup target list` showed it already.

**The tests** are `an_added_cell_gets_the_cluster_s_targets` and `an_added_cell_gets_the_movers_that_are_running`, which failed before, and `a_target_that_has_been_removed_does_not_come_back_from_another_cell`.
