# Open bugs that have no file of their own

[The known issues](../docs/reference/known-issues.md) list every kind that is open. What remains of a bug that was partly fixed is in that bug's file.

## Leads

- `a_quiet_volume_does_not_wait_for_a_slow_store_when_a_flood_drives_it_off_its_nodes` saw one write of 107 ms, where 100 are allowed, on one intermediate build. It passed on later ones unchanged, so it depends on the schedule.

## An attempt that failed

