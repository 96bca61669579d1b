# A purged volume's key stayed although its clone was flattened

**Who found it.** An independent test of upgrades and keys at 7384e329.

**How it showed.** A template was purged, and its clone flattened, as the guide to erasure says. The command answered at once that the clone shared nothing. The purged key stayed in the store, and went on into every backup under each new root key.

**The cause.** When a template goes, its last clone inherits its extents, and has no parent. Flattening rewrote only what a parent kept. But an extent is under its creator's key, whoever keeps it.

**The fix.** Flattening rewrites every block that the head has not both created and kept. It begins if the head has a parent or needs another volume's key, and the controller ends it only once no such extent is left. That also covers a template that goes in the middle of a flattening.
Status names up to three of the volumes and snapshots for which a purged key remains. It is a line and no warning, since deleting a template under its clones is ordinary.

## The options

| Option | Verdict |
|---|---|
| Give the head a hidden parent again, so that the old flattening applies | A hidden version with one child is no valid tree, and an owner's kept range may rise only by its own cut |
| Take a passing snapshot, flatten, and delete it | It rewrites the clone's own data too, and needs that much room |
| Rewrite inherited extents unasked | Every deleted template would cost a copy of itself |
| **Let the owner go by creators** | Chosen. It has the lineage already, so no message changes |

**The cost.** Such a flattening rewrites the inherited blocks, as overwrites would, and shows no progress. A gateway of 0.4.0 never ends it.

**The first form of the fix could hang.** Seed 36 of `--snapshots` never ended a flattening. The owner went by its counts of live bytes to see that nothing of another creator was left. But a merge gives all the births of a run one count, so its own blocks counted as another's for good.
By reading, the controller had a like mistake: it waited for any run with another's births, although a run is under the key of its last birth's creator. Now the owner goes by its counts only for what a parent keeps, as before, and the controller waits for the extents that another has created.

**The tests** are `flattening_the_clones_of_a_purged_volume_erases_its_key` and `a_clone_that_has_merged_its_template_s_blocks_with_its_own_is_flattened_in_the_end`. The second was never run without its fix, but seed 36 is among those of every test run.
