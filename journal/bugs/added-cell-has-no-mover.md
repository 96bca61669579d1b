# An added cell has no mover and no target

**How it showed.** An independent test of backups at 7384e329 added a cell as the guide says. It had the most room, so restores and new volumes went there. Restores and backups then found no target, and once that was added again, no mover. Nothing warned.

**The cause.** Targets are copied to the cells only by `weir backup target add`, and a mover lists the cells only at its start.

**It is open.** No fix has been tried. Movers should list the cells again, and a new cell should get the targets and remotes.

**The tests.** `an_added_cell_gets_the_cluster_s_targets` in `scenarios::backups::placement` and `an_added_cell_gets_the_movers_that_are_running` in `scenarios::backups::placement` are expected to fail. Both commands succeed once the mover has been restarted and the target added again.
