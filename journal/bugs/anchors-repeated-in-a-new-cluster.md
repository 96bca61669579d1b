# A printed URI reached another volume in a cluster that was built anew

**How it showed.** An independent test of [the anchors](../uses-and-names.md) rebuilt a cluster at the same addresses. A guest on `disk/0.0` then overwrote another tenant's `payroll`. Release 0.3.1 had needed the same name for that, so the fix had made it worse. It was never released.

**The cause.** Every cell counts its identifiers from zero, and an anchor ignores the name.

**The fix.** The anchor also has the cell's store, which is 64 random bits that outlast a recovery. A random number for each volume was the other option. It needs a new field and a rule for older volumes, and would differ only if one backup were restored twice with every node's copy given up.

The test is `an_anchor_leads_nowhere_in_a_cluster_that_is_built_in_the_place_of_its_own`.
