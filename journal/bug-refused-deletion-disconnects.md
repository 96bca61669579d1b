# A refused forced deletion disconnected the guest, and said that nothing had changed

An independent test of the fences found this at fc846ff0. A forced deletion waited for a paused gateway, and a snapshot or a detach came meanwhile. The deletion was refused with `may_have_changed: false`, but both of the guest's paths had been closed, and stayed so for 3 s.

**Cause.** [The clients go first](bug-deleted-volume-served-on.md), and the checks are made again afterwards. A refusal there was passed on as it was, and the volume stayed hidden until the deletion counted as given up.

**Fix.** Such a refusal lets the volume be opened again at once, and says that something may have changed if any gateway had been asked to disconnect. That also holds when it is a repeat of the call that is refused.

**A second fix.** The guest still had to connect again. So whatever could call the deletion off is now refused as `busy` while it waits: a change of attachments or settings, a snapshot, a rollback and a rename. A detach that is meant to call it off therefore fails, and its repeat finds the volume gone.
To ask the gateways first and disconnect afterwards was rejected, since one may fall silent in between.

**Cost.** A snapshot that is being taken is cancelled when the deletion begins. The volume takes no change for 3 s after a deletion has been given up.

**What is left.** A new leader does not know what the last one had begun, and takes a change that comes before the deletion's repeat. To know, it would need a new field in the record. A rename that the directory has recorded is carried out too.

**Tests.** `writers::fences::nothing_calls_off_a_forced_deletion_that_has_begun_to_disconnect_the_guest`, in the simulator.
`a_forced_deletion_that_is_refused_after_a_failover_has_disconnected_nobody` shows what is left, and is expected to fail.
