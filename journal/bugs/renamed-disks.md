# Added disks stayed out of service after names had changed

An independent test of the nodes' disks at fc846ff0 found three cases, each in 2 of 2 runs. The first two came with [the rule for withdrawn paths](unnamed-disks.md). No data was lost, but reads waited if several nodes were hit.

## `weir disk add` did not take a withdrawn disk back

All nodes' flags were changed to other names of the same disks, which withdraws the added ones. The controller counts an addition at a lacked disk's path as giving that disk up, so it refused the guide's remedy and advised `--lose-data`.

If it refuses such an addition, the controller now tells the node to resume the disk. The node takes it back if the label at the path is that member's, and otherwise changes nothing, so that the refusal stands. This also ends a drain of that disk.
No earlier release reports a withdrawn disk, so none is sent this.

Letting the addition pass, for the node to refuse any other disk, was rejected. The node may have restarted with other flags since its report, and would then replace the member unchecked.

The tests are `withdrawn_disks_with_last_copies_are_taken_back_by_an_addition_and_not_replaced_by_one` and `resuming_a_withdrawn_disk_takes_it_back_and_formats_nothing_in_its_place`.

## One shifted name withdrew all other added disks

A node had only added disks, and one of them got a free name that was still in the flags. That looks just like a copy with new flags whose list has no marks yet.

An added member's mark now has the checksum of the flags beside which it was last used. While that matches, the flags have not changed. It lies in the same field as the other mark, so no layout has changed.
Going only by the marks of named paths would be shorter, but a copy of a node of 0.3.0 would then use its original's files.

The test is `added_disks_whose_names_shift_into_a_freed_path_of_the_flags_all_stay_in_service`.

## A flagged and an added disk swapped names

The start found the added disk at the flagged path, and forgot the added path, where the other now was. 0.3.0 does the same.

A node now looks for its missing members at the added paths that others have left too, until none is missing. That costs one more open for each such path and search.
Giving the vacated path to the ousted member would outlast a restart, but does not cover names that shift along a row, where nobody is ousted.

The test is `flagged_and_added_disks_that_swap_their_names_in_a_blackout_are_found`.

## What remains

An ousted member now also gets the added path that its successor has left, which the list keeps. The test is `a_late_disk_that_has_swapped_names_with_an_added_one_is_found_after_a_restart`.

Other vacated paths were kept only in memory. If the disk there was late, and the node restarted before it came, it needed `weir disk add`.
A member has one path in the list, and the late disk may as well come to its own. So from version 12 on the membership has those paths too, until a start finds no member absent, or finds one withdrawn.
The test is `a_late_disk_is_found_at_a_path_that_an_added_one_has_left_even_after_a_restart`.

The other added disks still need that command if a name shifts into the flags before release 0.4.0 has marked the list.
