# A node that an old store had turned away never offered its disks again

**How it showed.** Seed 4 of `--bad-sectors`, at `cf6b15a2`, never served again. The store had gone back to before a node was replaced, and was then erased. Its recovery waited for that node's copy.

**The cause.** The old store named the node's former disks, so the node closed its own and kept asking which it should use. A controller on an erased store does not answer that question.

**The fix.** A node that gets no answer tries its own disks again, as it would after a restart. It formats nothing. The seed's log is the same up to that moment, and the seed then passes.

**The test** is `disks_that_an_old_store_has_turned_away_are_offered_again_once_that_is_erased`.

## Disks of two identities

Seed 800045004 of `--commands` showed the same wait in a node whose flash had gone back to before it rejoined. Only a controller could say which disks were its own, and the store's recovery waited for its copy.
While no controller answers, such a node now offers the identity that all its spindles have. It formats nothing and leaves the flash alone, and a controller can still turn it away.
Trying each identity in turn was rejected, since nothing tells the node that it has offered the wrong one. So it still stays silent if its spindles disagree.
The test is `a_node_whose_flash_has_another_identity_offers_its_spindles_while_the_store_is_erased`.
