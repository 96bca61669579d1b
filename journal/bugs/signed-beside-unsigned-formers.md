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

An extent that 0.3.0 has signed in that state looks like any other, so its lost blocks still cannot return. They give errors, and never other bytes.
