# A volume that got no flash stayed pending

**How it showed.** A test of drains in the simulator, on the way to 0.5.0, created volumes with the class `always` until a cell had no flash left. The answer was `change_pending`, and not `no_flash`. A minute later the volume was not listed and status had no warning, but its name was taken.

**The cause.** The directory records the creation without asking whether the cell has flash for it. The cell then refuses, and the directory takes that for a delay.

**The fix.** A cell's offer of room has the flash that it can still promise, and [the choice of a cell](cells-that-refuse-are-chosen.md) counts that, less the creations that are pending there.

**What is left.** If another command takes the flash between the offer and the creation, the name stays pending until there is flash or the volume is deleted.

**The test** is `a_volume_for_which_no_cell_has_enough_flash_is_refused_and_leaves_its_name_free`, which failed before.
