# A half-finished upgrade said that going back was safe (M17)

An independent review had a cell fail during `weir upgrade finish`. Status then said that going back was safe, although the old release could no longer read the other cell's store.
The report on several cells kept only the lowest of their versions.

It now keeps the highest too, and status says that the finish must be run again. `going_back_is_not_called_safe_once_one_cell_has_switched` shows it. Version 9 adds a field to the report.

An independent review repeated the first case with real processes of 0.1.0 and of this release, and status said the right thing.
