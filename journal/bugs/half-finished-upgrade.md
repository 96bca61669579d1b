# A half-finished upgrade said that going back was safe (M17)

An independent review had a cell fail during `weir upgrade finish`. Status then said that going back was safe, although the old release could no longer read the other cell's store.
The report on several cells kept only the lowest of their versions.

It now keeps the highest too, and status says that the finish must be run again. `going_back_is_not_called_safe_once_one_cell_has_switched` shows it. Version 9 adds a field to the report.

An independent review repeated the first case with real processes of 0.1.0 and of this release, and status said the right thing.

## After a restore

An independent tester of the operator's commands restored a backup from before `weir upgrade finish`, on real processes. Status called going back safe, since it went by the cell's record,
but the last release's nodes refused their disks.

A node's heartbeat has fields of version 9 once its disks have that version, and the controller now reports that as a switch that is half done. While no node answers, status says that it cannot tell.
`a_store_of_version_8_reports_that_its_nodes_have_switched_the_next_on` shows it. No format has changed. The last release's `weir status` cannot read that report, and it is of no use by then.
