# Restored clones do not fit

**How it showed.** An independent test of an operator's chores at 7384e329 backed up twenty clones that took 7% of their cell. Only eleven could be restored into an empty cell of the same size, which was then full.

**The cause.** Each restore fills an unrelated new volume. A move keeps the sharing through a copy of the template, and a restore has nothing like that.

**It is open.** No fix has been tried. Restores should use such templates too, and be refused before they take room that is not enough.

**The test.** `the_backups_of_a_cell_s_clones_fit_into_an_equal_cell` in `scenarios::backups::placement` is expected to fail. Eight of its sixteen clones come back, and a set of four fits.
