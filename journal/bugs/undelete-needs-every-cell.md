# A deleted volume was purged while nobody could bring it back

**How it showed.** An independent tester of operations found it on real processes. With another cell or the directory down, `weir volume undelete` failed, and the volume's own cell purged it on time.

**Cause.** The command needed a list from every cell. The cell's clock stopped only for the cell's own troubles.

**Fix.** Each second, the directory tells every cell whether it could bring back any volume: its store answers, and every cell has been listed and takes commands. A cell that has a directory counts only such time.
Before version 9 an empty `CheckDeletion`, which release 0.1.0 takes for nothing, says the same. The commands for deleted volumes, and `weir tenant list`, use the cells that answer and then exit non-zero.
`undelete` asks for `--id` in that case.

**Tests.** `the_time_of_a_deleted_volume_does_not_run_while_the_directory_or_another_cell_is_down` in [`deleted_volumes.rs`](../../crates/testing/sim/tests/scenarios/commands/deleted_volumes.rs), and
`deleted_volumes_and_tenants_are_within_reach_while_another_cell_is_down` in the real [`cells.rs`](../../crates/weir/tests/real/cells.rs).

**Cost.** A field in `WatchCell`, and two calls a second to each cell before the finish. While one cell is down, or the directory has release 0.1.0, no cell purges by itself. Status says so, and `weir volume purge` works.
Up to 3 s of each outage still count.

**Rejected.** Taking the only volume of that name that the answering cells keep: the silent one may keep the one that is meant. Stopping the clock only for the volumes that need every cell: by name, they all do.
