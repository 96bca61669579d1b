# A mirror's saved record could abort every leader

**How it showed.** A review at 7384e329 listed two assertions in a promotion that rest on saved records. Reading found two more places, which index a record's volumes and snapshots. No way to such a record is known but a damaged store.

**The cause.** A mirror assumed that each of its states had a snapshot of each volume, and that its standbys were closed.

**The fix.** A state that lacks a snapshot is given up before anything uses it. The mirror says so, leaves the other snapshots to the operator, and copies everything again. A record without volumes is ended, and a standby that is not closed is not promoted.

**Other options.** Refusing such a store at the start would stop the whole cell for one mirror.

**The cost.** Each visit of a mirror looks up its snapshots.

The test is `a_mirror_with_a_broken_record_says_so_and_its_cell_goes_on`.
