# A refused forced deletion disconnected the guest, and said that nothing had changed

An independent test of the fences found this at fc846ff0. A forced deletion waited for a paused gateway, and a snapshot or a detach came meanwhile. The deletion was refused with `may_have_changed: false`, but both of the guest's paths had been closed, and stayed so for 3 s.

**Cause.** [The clients go first](bug-deleted-volume-served-on.md), and the checks are made again afterwards. A refusal there was passed on as it was, and the volume stayed hidden until the deletion counted as given up.

**Fix.** Such a refusal lets the volume be opened again at once, and says that something may have changed if any gateway had been asked to disconnect. That also holds when it is a repeat of the call that is refused.

**What is left.** The guest still has to connect again. To avoid that, whatever could call the deletion off would have to be refused while it waits, but a detach is the documented way to call a request off.
A new leader does not know what the last one had begun, so its refusal does not say so. A deletion through the directory does not pass here, and is unchanged.

**Test.** `writers::fences::a_forced_deletion_that_is_refused_halfway_says_so_and_lets_the_guest_back_at_once`, in the simulator.
`a_forced_deletion_that_is_refused_halfway_disconnects_nobody` shows what is left, and is expected to fail.
