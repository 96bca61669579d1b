# The authority's safe copy brought back a root key that had leaked

**Who found it.** An independent test of the fixes at e888aaf1, in three of three runs.

**How it showed.** A controller's revocation had [replaced the root key](revoked-controller-knew-the-root-key.md). Then the safe copy took the authority's place, with the list that was in force, and renewed the controller.
All volumes' keys were wrapped under the former root key again, and status was silent. The revoked credentials opened a copy of the store.

**The cause.** The copy lacks the file that dates the root key, and a controller wanted whichever key its present credentials named.

**The fix** has two parts.

- A controller wants the latest key of the authority that issued its credentials, among those that it has ever been issued or has found in use. So a controller on a new machine, or after a lost store, keeps the cell's key too.
  From finding such a key until it has ranked it, it wants none.
- A copy that finds one of its controllers' certificates on the list revokes that itself, before it issues a controller's credentials. That covers a cell whose key had not been replaced yet, or whose metadata is from before that.

Every key still follows from the first copy, and no record has changed.

| Option | Verdict |
|---|---|
| Only learn from the list | It does nothing if the list is forgotten, or if the copy is older than the certificate |
| Want the latest dated key of any authority | A successor must replace its predecessor's keys, since the predecessor's own key may have leaked |

**The cost.** A copy that learns of a revocation replaces the root key once more, and status warns until all controllers have been renewed.

**What is left.** If the copy has no word of the revocation, and neither the controllers nor the metadata have the later key, the cell stays under the former one. Revoking any controller replaces it.
Credentials from the copy of an authority that has been succeeded bring back that authority's latest key, if the cell still trusts it.

**The tests** are `no_copy_of_the_authority_brings_back_a_root_key_that_a_revoked_controller_knows` and the end of `revoking_a_controller_replaces_the_root_key_and_the_first_day_s_copy_of_the_authority_still_opens_the_data`.
