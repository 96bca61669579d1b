# A printed URI reached another volume in a cluster that was built anew

**How it showed.** An independent test of [the anchors](../uses-and-names.md) rebuilt a cluster at the same addresses. A guest on `disk/0.0` then overwrote another tenant's `payroll`. Release 0.3.1 had needed the same name for that, so the fix had made it worse. It was never released.

**The cause.** Every cell counts its identifiers from zero, and an anchor ignores the name.

**The fix.** The anchor also has the cell's store, which is 64 random bits that outlast a recovery. A random number for each volume was the other option. It needs a new field and a rule for older volumes.

We thought that the one difference, a backup that is restored twice with every node's copy given up, was too remote. The next independent test showed it at once. A restore now skips a random count of identifiers, from 2^24 to 2^25. Two restores that each make a thousand volumes then overlap about once in 8,000 times, and a cell's identifiers last for two thirds as many restores.

## One chance in 8,000

A reading of the journal at 7384e329 listed that chance as a wrong answer. The spread was small only because a volume's number had 32 bits. Version 12 [gives it 64](../../docs/design/changing-formats.md),
so a restore now skips up to 2^52 more. The chance for a thousand volumes each is 2,000 in 2^52, or one in two million million, and volumes' numbers last for as many restores as those of pieces.

The cost is that a volume which is made after a restore has a number of up to 16 digits. A backup from before the upgrade is finished keeps the old spread, since release 0.4.0 must be able to read what follows from it.

The tests are `an_anchor_leads_nowhere_in_a_cluster_that_is_built_in_the_place_of_its_own`, `two_restores_of_one_backup_give_new_volumes_different_anchors` and `no_two_of_very_many_restores_of_one_backup_number_their_volumes_alike`.
