# A node acknowledged writes to a disk that it knew to be gone

An independent test of the known issues at 4c34823a deleted a running node's files. Status warned, but new extents were still placed there. After a blackout that destroyed one other node, blocks that had been written after the warning were on no disk.
In a second scene, late mounts hid the disks of two nodes, and what was written afterwards could not be read after a restart.

## The cause

Since [disks-by-command](../disks-by-command.md), a disk whose path no longer led to it was only reported. A copy that the next start will miss is not durable, and yet it was confirmed as such.

## The fix

Such a disk is left as a draining one is, until its path is back. A spindle gets no new pieces, its open ones are closed, and all are moved. Flash takes no appends, and gives up its journal. Neither takes the copy of the metadata.
A node that has no other spindle gets no repairs.

The test is `deleted_disks_get_no_new_data_and_lose_what_they_hold_to_others`.

## What it cost

If paths are away on so many nodes that the rest cannot hold all copies, writes now wait, and so do changes if those nodes are most of the recorders. Two tests required writes to be acknowledged on hidden disks, and now require that they wait.
A write that had waited for one to two minutes got ENOSPC, as whenever too few failure domains take writes.
A path that is away for some seconds also moves some pieces needlessly.

## What was tried and rejected

- **Taking the disk's room away,** as a drain does. With one of two spindles hidden on three of five nodes, an overwrite got ENOSPC, which is why 0.3.0 had dropped the drain. The room now counts until an operator drains the disk.
- **Using the disk when no other has room** keeps writes going, but confirms them falsely just when many disks are hidden at once.
- **Failing the disk** would take a node with no other out of the cell, while its pieces can still be read and moved.

## What remains

The paths are looked at every 5 s. What is written in between is moved with the rest, and does not count as degraded meanwhile. [That window has since been closed.](write-on-a-disk-just-hidden.md)

## `weir up` let such a node rejoin unasked

The launcher now marks each node in whose directory it sees a mount or a link, at a start or at `weir down`. Only an operator lets a marked node rejoin.
The test is `up_lets_no_node_rejoin_whose_directory_is_on_another_mount_than_it_was`.

To ask in every case would break each script that empties a node's directory and gives `weir up`, as the guide of 0.3.0 allows. Comparing the mounts with those of the last start was rejected too:
the node makes blank files beneath a late mount, and old disks may lie there, so nothing shows when the record may be renewed.

A mount that is late the very first time that the launcher could have seen it still looks like an emptied directory.
