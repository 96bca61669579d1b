# Draining a cell paged

**How it showed.** An independent test of an operator's chores at 7384e329 drained a cell. Status said that the directory could not use it, and two minutes later `WeirCellUnusable` paged that its volumes could not be opened. They could. Both went on after the cell was empty.

**The cause.** Status and the directory's dashboard probe a cell by asking for its room, and take any refusal for a fault. A draining cell refuses that question.

**The fix.** Both use one probe, and count only the two refusals that stop the directory: a wrong number, and a store that is not trusted. A cell with too few domains for a new volume had paged in the same way. A call of its own would not be known to a controller of the last release.

**The test** is `a_planned_drain_raises_no_alarm`, which failed before. It looks at status, and not at the directory's metric.
