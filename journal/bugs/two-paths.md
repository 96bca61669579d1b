# One disk was used as two (L12)

**How it showed.** An independent review gave each node one blank disk by two paths, as a SAS disk with two ports has. Both were listed as active, they overwrote
each other, and acknowledged writes could not be read.

**The cause.** `O_EXCL` does not see that two block devices are one disk. The node found both blank, and formatted both at once. A second device with the same label was noticed
from the next start on, but with `--overwrite` it was then formatted, which erased the node's own disk. `weir disk add` advised the same erasure.

**The fix.** Devices are formatted one at a time, and each one's label is read just before. A device with the label of one in use is never formatted, at a start or by
`weir disk add`, with `--overwrite` or without. It is listed as failed, as "the same disk as" the other, and the node runs on.

**The tests.** `a_disk_that_is_given_by_two_paths_is_used_once` and `a_second_path_to_a_disk_in_service_is_not_added_even_with_leave_to_overwrite`.

**The cost.** A node's first start takes one read and one write longer for each disk. A true copy of a member must be erased by hand before it can be added. No format or protocol changed.

**An independent review** read the three ways in which a device joins (a start, `weir disk add` and the search for missing disks), and found none that formats a member through a second path.
