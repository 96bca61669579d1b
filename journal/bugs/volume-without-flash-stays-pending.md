# A volume that gets no flash stays pending

**How it showed.** A test of drains in the simulator, on the way to 0.5.0, created volumes with the class `always` until a cell had no flash left. The answer was `change_pending`, and not `no_flash`. A minute later the volume was not listed and status had no warning, but its name was taken.

**The cause.** The directory records the creation without asking whether the cell has flash for it. The cell then refuses, and the directory takes that for a delay.

**It is open.** No fix has been tried. The directory should ask first, as it does for room.

**The test.** `a_volume_for_which_no_cell_has_enough_flash_is_refused_and_leaves_its_name_free` in `scenarios::cells::refusals` is expected to fail.
