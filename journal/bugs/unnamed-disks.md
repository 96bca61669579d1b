# A node used disks that no flag named

Independent tests of the operator's tools and of the nodes' disks at 4c34823a found three faces of this.

- Nodes were drained and started on blank disks at other paths. They went back to their old disks, so half of all pieces lay on disks that were then pulled.
- `weir node rejoin --overwrite` erased a file system at a path that only the node's former machine had had.
- A local cluster was copied, and one node's directory was removed from the copy. That node wrote the original's files, and a volume that was deleted in the copy was then gone from the original.

## The cause

A disk that `weir disk add` has added is in no flag, so a start looked at every remembered path: those in the controller's record, and those in the list on its other disks.
Nothing told such a path from one that the operator had taken out of the flags. Whatever was opened in that search also went into the founding of a new list.

## The fix

`store/flags.rs` has the rule.

- The list says of each member whether flags have named its path. If they no longer do, the path is withdrawn, and the disk counts as missing.
- If the flags keep none of the members' paths, the added ones are withdrawn too, since the node may be a copy.
- A node is founded only on what its flags name. The controller's paths are looked at only if a command has ever changed the list, and looking makes no file.
- `weir node rejoin` gives up a withdrawn disk, and adds nothing at its path. It does the same if an added path leads to somebody else's disk. `weir disk add` names the path, and takes it.

The mark lies in the member's field for version 9's mounts, which 0.3.0 carries along and ignores. It is set only once version 10 is on, so no layout has changed. The tests are in `unnamed_disks.rs` of the node.

## What it cost

After all of a node's flags have changed, as when its directory is renamed, a disk that a command had added must be added again or named.

## What was rejected

- **Using only what the flags name** would bring back L3 of [disks-by-command](../disks-by-command.md), in which a cell served nothing after a restart.
- **Staying out whenever the flags name only blank disks** does so too, since a flag with a size makes a blank file.
- **Going by the count of changes** cannot tell an addition from a replacement.

## What remains

A list has no marks until this release has run on it at version 10. In that first run a single path that has left the flags is still followed. So are all paths if the flags lead to no member and a command has changed the list.

## A node that has only added disks

Its copy still used the original's disks, since only the mark of a named path counted as a sign that the flags had changed. The [mark of an added disk](renamed-disks.md) has the checksum of the flags, and now counts too.
The test is `a_copy_of_a_node_that_has_only_added_disks_leaves_them_alone`. The cost is that such a node stays out after any change of its paths, until they name one of its disks. Status says so.
