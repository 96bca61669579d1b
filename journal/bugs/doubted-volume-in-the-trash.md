# A leader of 0.2.0 undeleted a doubted volume

An independent test of the operator's tools at ab93cc0d found this gap in [an earlier fix](doubt-among-mixed-releases.md). Before the upgrade was finished, a backup was restored in which a volume was deleted, although it had been undeleted and written since. Once the losses of the other volumes had been accepted, a controller of 0.2.0 took over, undeleted it, and served its older bytes.

**Cause.** The objection that stops earlier releases counted only listed volumes.

**Fix.** It also counts those that could still be undeleted. Purging them at the restore was rejected, since it destroys data that was promised to be kept.

**Cost.** An earlier release serves nothing until such a volume has been purged or its loss accepted, or the objection is dismissed.

**Test.** `it_is_stopped_for_as_long_as_it_could_undelete_a_doubted_volume` in `last_release.rs`, which [went with version 9](../without-version-9.md).
