# A printed URI reached another volume in a cluster that was built anew

**How it showed.** An independent test of [the anchors](../uses-and-names.md) rebuilt a cluster at the same addresses. A guest on `disk/0.0` then overwrote another tenant's `payroll`. Release 0.3.1 had needed the same name for that, so the fix had made it worse. It was never released.

**The cause.** Every cell counts its identifiers from zero, and an anchor ignores the name.

**The fix.** The anchor also has the cell's store, which is 64 random bits that outlast a recovery. A random number for each volume was the other option. It needs a new field and a rule for older volumes.

We thought that the one difference, a backup that is restored twice with every node's copy given up, was too remote. The next independent test showed it at once. A restore now skips a random count of identifiers, from 2^24 to 2^25. Two restores that each make a thousand volumes then overlap about once in 8,000 times, and a cell's identifiers last for two thirds as many restores.

The tests are `an_anchor_leads_nowhere_in_a_cluster_that_is_built_in_the_place_of_its_own` and `two_restores_of_one_backup_give_new_volumes_different_anchors`.
