# A refused forced deletion disconnected the guest, and said that nothing had changed

An independent test of the fences found this at fc846ff0. A forced deletion waited for a paused gateway, and a snapshot or a detach came meanwhile. The deletion was refused with `may_have_changed: false`, but both of the guest's paths had been closed, and stayed so for 3 s.

**Cause.** [The clients go first](deleted-volume-served-on.md), and the checks are made again afterwards. A refusal there was passed on as it was, and the volume stayed hidden until the deletion counted as given up.

**Fix.** Such a refusal lets the volume be opened again at once, and says that something may have changed if any gateway had been asked to disconnect. That also holds when it is a repeat of the call that is refused.

**A second fix.** The guest still had to connect again. So whatever could call the deletion off is now refused as `busy` while it waits: a change of attachments or settings, a snapshot, a rollback and a rename. A detach that is meant to call it off therefore fails, and its repeat finds the volume gone.
To ask the gateways first and disconnect afterwards was rejected, since one may fall silent in between.

**Cost.** A snapshot that is being taken is cancelled when the deletion begins. The volume takes no change for 3 s after a deletion has been given up.

**A third fix.** A new leader did not know what the last one had begun, and took a change that came before the deletion's repeat. The step that orders the disconnection now records that the volume is to get the tenant which it has.
No command records that, so it needs no new format, and an earlier release takes it for a change that changes nothing. A new leader refuses changes to such a volume for its first 5 s.
A rename that the directory has recorded now waits in the cell, and is given up once the volume has gone. A guarded one is refused as `busy`.

**What no fix can do.** A deletion that its caller gives up, or that a silent gateway holds up for good, has disconnected the other clients, and says that something may have changed. They may connect again.
To finish it all the same would let a request land that has been given up. To disconnect nobody until all have agreed cannot work, since a gateway may fall silent just after it has.

**Tests.** In the simulator, `nothing_calls_off_a_forced_deletion_that_has_begun_to_disconnect_the_guest`, `a_forced_deletion_is_refused_after_a_failover_only_if_it_has_been_given_up`, and `a_rename_through_the_directory_does_not_call_off_a_forced_deletion_that_has_begun`.
