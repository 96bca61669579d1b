# A node without flash was healthy

**How it showed.** An independent test of an operator's chores at 7384e329 removed three nodes' dead flash, as status advised. Those nodes took no new data, and free space fell from 528 to 205 MiB. Status said "Healthy", and no alert fired.

**The cause.** Only the warning about a failed disk said that its node takes no new data, and a disk that has been removed has no warning.

**The fix.** A node that refuses new data and lists no flash gets the warning `node_cannot_store`, with the command that adds some. The alert for all other warnings covers it. It costs nothing.

**The test** is `status_names_a_node_whose_flash_has_been_removed_until_it_has_new_flash` in `scenarios::disks::single_disks`.
