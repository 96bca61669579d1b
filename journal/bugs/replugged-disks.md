# A disk that dropped off its bus was never used again (R5)

**How it showed.** An independent review removed SCSI disks and brought them back intact. They stayed failed until their nodes were restarted, and some volumes could not be read meanwhile.

**The cause.** The kernel brings such a disk back as a new device. The node went on checking the old descriptor, and opened a path again only for a disk that was missing at its start.

**The fix.** Every 5 s, the node asks of each failed disk whether its path now leads to another device or file. If so it opens that, and takes it back if it has the member's label.
A blank disk there is [left alone](late-disks.md).

**The tests.** `a_disk_that_drops_off_its_bus_and_returns_is_used_again_but_a_blank_one_is_not`, and `a_device_knows_when_its_path_leads_to_another`.

**The cost.** The node reads its disks again, under a new incarnation.

**What was rejected.** Simply opening the path waits 5 s for the node's own lock whenever the disk is really dead, and holds up the operator's commands meanwhile.

**An independent review** read the fix for a blank disk, or another node's, at the path, and found that neither is written.
