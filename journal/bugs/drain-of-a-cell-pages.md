# Draining a cell pages

**How it showed.** An independent test of an operator's chores at 7384e329 drained a cell. Status said that the directory could not use it, and two minutes later `WeirCellUnusable` paged that its volumes could not be opened. They could. Both went on after the cell was empty.

**The cause.** Status and the directory's dashboard probe a cell by asking for its room, and take any refusal for a fault. A draining cell refuses that question.

**It is open.** No fix has been tried. Both should use one probe that checks only the cell's number.

**The test.** `a_planned_drain_raises_no_alarm` in `scenarios::moves::drains` is expected to fail. It looks at status, and not at the directory's metric, from which the page comes.
