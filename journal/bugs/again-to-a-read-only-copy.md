# An instant restore hung when it was pointed at a read-only copy

**Who found it.** An independent test of backups at f55d3587.

**How it showed.** `weir backup restore --again` accepted a replica that took no writes. A guest's read got no answer in 40 s, and status had no warning after 80 s.

**The cause.** The command changed the target without pinning the backup there, and a mover serves nothing without a pin.

**The fix.** The leader has the backup pinned at the new target first, and refuses the change if that fails.

**The other option** was to serve without a pin, as a plain restore does. But a replica follows its original's deletions, and a guest has written to this volume, so it cannot simply be restored again.

**What it costs.** A replica must be made writable, or copied, before a guest goes on from it.

**The test** is `an_instant_restore_is_not_sent_to_a_copy_that_cannot_protect_its_backup`.
