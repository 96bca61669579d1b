# Small untruths of the API (P80)

**How they showed.** An independent test of the platforms at 4c34823a saw each once.

**A detach of a volume that was gone got 404,** where the manual says 204. It now gets 204. A volume that has only been renamed keeps its attachments, so a detach that gives its identifier under the old name still fails. Telling the two apart costs one list of the cell's volumes. The test is `a_deleted_volume_has_no_attachment_to_end_and_a_renamed_one_is_not_taken_for_that`.

**After a rollback to a smaller snapshot, more was shown as reserved than the volume holds.** The controller already kept only the smaller amount, and the report now says that too. The test is `a_rollback_leaves_no_more_reserved_than_the_volume_holds`.

**The manual left out that nothing is attached while the directory is down.** It now says so.

**A repeated clone got `name_taken` once its source had been renamed.** The clone's origin follows the rename, and nothing recorded the old name. To accept any source that does not exist would confirm a clone of a mistyped one. To derive the clone's whole request number from its source would be worse: the directory tells namesakes apart by that number, so a late deletion would take a clone that had been made again.
So only half of the number now comes from the source's name, and a repeat whose source is gone compares that half. The cost is that two clones of one source under one name have the same number once in 2^32 times. The test is `a_clone_can_be_repeated_after_its_source_has_been_renamed`.

**A clone that a quota refused its size stayed at the size of its source,** and Cinder forgets a temporary clone that fails. The request that has made it now deletes it, unless it has been changed or used. The test is `a_clone_that_is_refused_its_size_is_not_left_behind`.

**That clone then lay among the deleted volumes, while the refusal said that nothing had changed,** as an independent test of the fixes to commands at d604642b showed. The whole size is now checked against the quota before anything is made, which costs up to two questions.
If another request uses the quota in between, the clone is still deleted again, and the refusal says so. It is not purged, since a tenant's admin may not purge, and somebody may have written to it. The same test covers the check.
