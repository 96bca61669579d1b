# Open bugs that have no file of their own

[The known issues](../docs/reference/known-issues.md) list every kind that is open. What remains of a bug that was partly fixed is in that bug's file.

## Leads

- `a_quiet_volume_does_not_wait_for_a_slow_store_when_a_flood_drives_it_off_its_nodes` saw one write of 107 ms, where 100 are allowed, on one intermediate build. It passed on later ones unchanged, so it depends on the schedule.
- In seed 117 of `weir-sim sweep --outages`, at about 627d75ac, a read waited after the store had died 17 ms into a new term. Later builds pass that seed.
- In version 9, the first grant after a controller's first restart waits for 5 s. Release 0.3.0 does the same.
- By reading, a spindle's room for the metadata cannot grow once that spindle is full.
