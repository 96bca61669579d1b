# Metadata outgrew the recorders, or took a full cell's headroom

Four nodes of 64 MiB with 13 MiB of flash stopped after 19,500 snapshots. No write was taken, and no deletion, since that is a change too.
In a full cell of four nodes of 128 MiB, 34,000 empty volumes made the copies move to the spindles. They took the room for a rebuild, and kept it after those volumes were gone.

## Cause

Nothing compared the metadata's size with the recorders' room. A copy could take an eighth of a spindle without asking, and never returned to flash while its node ran.

## The fix

Each node reports what one device of each tier can give to a copy. The rules are in `state/metadata_room`.

- **New volumes, snapshots and clones are refused at a third of the room,** counting their own records and all changes that are not saved yet. A copy and its draft share the room, so the copy could have half.
  The room is the flash, or a 64th of a spindle if that is more, which the reserves of even a full cell cover.
- **New blocks are refused at three eighths of the larger tier's room.** Extents have records too, and many nodes can list more pieces than one small recorder can hold.
- **A copy is shortened more often from a quarter on,** after each eighth of growth and after any deletion. Its length is then within an eighth of the metadata's size, and a deletion makes room at once.
- **A burst of changes waits for a draft** if it would push out of its room a copy that fits there when fresh. Deleting thousands of volumes in one command is such a burst.
- **A copy returns to flash** once a later one is small enough, and the spindle gets its pages back. A copy that has outgrown one flash device also takes a larger one, where it used to go to a spindle.
- **Nodes with far more flash become recorders** once status warns, as they do in a new cell.

## What was rejected

| Option | Why not |
|---|---|
| Count the size of every record | The leader keeps records decoded, so it would need a table of all keys. Credentials also lengthen them on the way. The copy's length needs neither |
| Let new things use the spindle's whole eighth, and keep that in the space map | It would admit 1.3 times as many in the second cell, for one more kind of promise in every level. Real flash is never outgrown |
| Go by a quorum of recorders, and not the smallest | The others' copies would still take their nodes' headroom, or be lost as a copy |
| Stop new blocks by the copy's present length | A burst of deletions would give guests ENOSPC for a moment |

## What is left

The first cell now refuses after 11,500 snapshots, and the second after 20,000 volumes. It takes every overwrite, and rebuilds a node.
Nothing compares the metadata with etcd's quota of 4 GiB. By calculation that takes millions of volumes.
The limits hold from version 11 on. A cell that has stopped already under an earlier release needs a larger flash device in its recorders.
On a node without flash the room on the spindle does not shrink. It passes a 64th only through the records of extents.

## Tests

The scenarios in `space/metadata_room`, and the node's `a_copy_that_is_small_again_returns_to_flash_and_gives_its_spindle_back`.

**Changed tests.** The two scenarios of `long_lists` make more volumes than 4 MiB of flash can now record. Their nodes have 64 MiB, and nothing else about them has changed.
