# A lost block could not return once its extent had been signed

An independent test of the stored data at 4f884d3a lost a block, with one node away and a bad sector on another, and then gave the cell credentials. The node returned, its old piece was deleted, and every read of the block gave EIO with no warning, in 2 of 2 runs.

## The cause

A refit signed the extent while it had a former layout, whose pieces stay unsigned. The salvage copied the returning slot as it was, and cleared the losses. Gateways then took that slot for a forgery. The code of 0.3.0 does the same.

## The fix

A refit is the only step that gives a sealed extent a key, and it gives none while the extent has a former layout. It still adds repeats and twins.
The test is `a_lost_slot_comes_back_although_the_cell_has_got_credentials_meanwhile`, which fails without the fix.

We rejected signing in the salvage, since nodes must not have the key. To note in each former layout whether it is signed would be a new format.

## What it cost, and what is left

Such an extent stays unsigned until the node returns or is forgotten, or the blocks have been overwritten. Its reads compare all pieces for so long.

## Nothing verified what came back

An extent that 0.3.0 has signed in that state looks like any other, so its lost blocks still could not return. The kind was wider: a salvage cleared the loss and dropped every old piece on the word of a node, which has no key.
So a node that returned first with a false slot also cost the true one on a node that was still away.

The salvage of a signed extent now keeps its former layouts. `verification.rs` has a gateway examine the new pieces, and only a clean result clears the loss or lets an old piece go.
Slots that all pieces have alike without a signature count as lost in surveys, and each later salvage looks for them again. `weir volume sign-returned` has a refit sign just those.

| Option | Why not |
|---|---|
| Verify before the switch, as a part of the job's check | A repair would wait for a gateway, and would fail for as long as the slot lacks its signature |
| Record the unverified slots | It is a new stored format, so it would protect nothing until the upgrade is finished. A new leader can simply ask again |
| Sign unasked | A node could then forge any slot that it has helped to lose |
| Use `weir volume accept-loss` for the word | That gives writes up, and this believes a node. One word must not stand for both |

It costs one reading of all pieces after the first salvage, after each that brings a slot back, and after a failover. The word is not stored, so status asks for it again if the leader or the layout changes first.
Before version 11 a gateway cannot name the slots, so their old pieces are only kept. The tests are in `redundancy/returning_slots.rs`.

## Slots that an earlier release has salvaged

If 0.3.0 or 0.3.1 has already salvaged such a slot, no loss is on record. The block gave errors, status did not name it, and its extent could never be converted.
We had left that open because nothing tells the slot from a forgery. But to list it takes no such verdict, and `weir volume sign-returned` already asks the operator for one.

| How to find it | Verdict |
|---|---|
| Have a scrub's gateways examine every old extent | That reads all old data once more, and takes up to two weeks after each failover |
| **A gateway reports a slot that every piece has answered for, and none with its signature** | Chosen. The conversion reads every live slot from before version 11, and tries again every 30 s. So no guest need read it, and nothing need be stored |

The leader has the extent examined, and goes on as above. It passes over encrypted extents, which no earlier release has touched.
The test is `status_names_a_block_that_an_earlier_release_has_left_unsigned_although_no_guest_reads_it`. It ends once with the operator's word and once with an overwrite.
