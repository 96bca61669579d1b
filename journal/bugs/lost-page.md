# Writes under a lost page of the map stopped takeovers and cleaning

An independent tester of [the fix for a trim whose leaf is gone](restore-hangs-the-volume.md#a-trim-whose-leaf-is-gone) found this on real processes.
A volume had gone on without a page of its map after `accept-loss`, and its guest then wrote to blocks of that page.

- When the gateway and one node died, the whole volume hung. Status asked for another acceptance, although nothing more was lost, or waited for the dead node.
- No extent with such a write could be cleaned. The garbage filled the cell, and other volumes got ENOSPC.

## Cause

Such a write is deferred: its location waits in the summary until its leaf is read, which is never. A takeover that writes the log's tail again
read the leaf of each block in it. The cleaner read the leaf of each block in a victim, and one failure ended its round.

## Fix

Neither reads the leaf of a deferred block any more, since the summary says where the block is. The cleaner moves it there.
If a slot may be referred to by a page that is missing, the cleaner leaves that slot alone, moves the rest, and tries other victims first from then on.
That destroys nothing, because an extent is deleted only when the map counts no live bytes in it. A write over a deferred block now counts as an overwrite without its leaf, so it is taken also when room is short.

`later_writes_to_a_lost_leaf_hang_no_takeover_once_the_acceptance_is_used_up` and `writes_to_a_lost_leaf_do_not_keep_their_extents_from_being_cleaned` show it.

**That fix caused a bug,** which the next tester found on real processes. A victim that a lost page keeps alive is never deleted, so the copies of its other blocks took room and freed none, until the headroom was gone.
Once a round has met a lost page, the cleaner now counts a victim's survivors first, and copies nothing out of it unless they are all that is live there.
`copies_out_of_extents_that_a_lost_leaf_keeps_alive_do_not_fill_the_cell` shows it.

**And that one caused another,** which an independent tester of plain use found on real processes. The cleaner took the old slot of any deferred block for one that a lost page keeps alive.
On a sound volume whose map was larger than the cache, it read every victim twice and dropped most, until garbage had taken all writable room.
It now reads the leaf for such a slot, as it did before these fixes, and doubts a victim only if that fails. `blocks_that_are_only_deferred_keep_no_victim_from_being_cleaned` shows it.

## Cost

A volume with a lost page has its victims read twice. Each new owner may copy one extent's worth in vain before it knows.

No format has changed. A round that meets the old slot of a block under a lost page takes about a second to find the page lost again.

## A dead node of that page stopped the cleaning

**How it showed.** A further independent tester found it on real processes. One of the nodes that the lost page's extent names died. The volume's garbage then filled the cell, and another volume got ENOSPC.
Reading the code showed a second victim: after one write under that page, no other leaf was read for its deferred blocks, so what those had replaced never became garbage.

**The cause.** A page counts as lost only when every node has denied it. Nothing can rebuild its extent, so that names the dead node for ever, and both tasks waited for it.

**The fix.** Every half second, either task makes an attempt of its own at a page that it waits for. If that fails for want of a node, it passes the page over for this round, as it does a lost one.
That gives nothing up. A page that is only slow is still waited for, and so is any page that a client or a replay needs.

**The tests.** `a_dead_node_of_a_lost_leaf_does_not_stop_the_cleaning` and `a_dead_node_of_a_lost_leaf_does_not_keep_other_leaves_from_being_read_for_their_writes`.

**The cost.** A page that takes over half a second is read once more. A sound volume whose page has been out of reach has its victims read twice until its owner changes, and its deferred blocks may be merged 10 s later.

## What was left

[Placeholders for lost pages](../lost-slots.md) have since ended all of this.

Extents that hold blocks of a lost page keep their garbage.

The first tester found that the range can never be mended. Trims there get errors. So do writes to blocks that are not deferred yet, once 16,384 are or while room is short.
`a_trim_of_all_the_blocks_of_a_lost_leaf_mends_them` shows the first. A replay that has more than 65,536 deferred blocks, after several owners in a row have failed, still reads leaves, and may then ask for another acceptance.

Two fixes were weighed, and neither was built.

- **Deferring without a limit.** Every checkpoint stores the whole summary. That would be nearly 1 MiB more for each lost index page, and one slot can hold hundreds of those.
- **Replacing the page by one whose entries say "lost".** This is the fix to try. Nothing says which extents the old page's blocks are to be counted out of, so the counts must be rebuilt from the rest of the map, or a snapshot's search for live slots fails.
  It also gives up a page that may yet return, so it needs the operator's word, which only a recovery can ask for today.
