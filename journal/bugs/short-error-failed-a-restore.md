# Errors for a tenth of a second failed a restore for good

**Who found it.** An independent test of backups at f55d3587. It came with the rule that an object which keeps giving errors is damaged, and 0.4.0 does not have it.

**How it showed.** Reads of one pack in a folder gave EIO for half a second. The restore failed, its volume could only be deleted, and status called the sound backup damaged.

**The cause.** The eight tries had no pause between them, and were spent within 65 ms.

**The fix.** The pause after an error doubles from 128 ms, so an error counts once it has lasted for 16 s.

**What it costs.** A hydrating guest waits that long for its error from a pack that cannot be read, and so does a backup that inherits one.

**What is left.** An error that passes only after more than 16 s, while the label can be read, still fails a restore. It must then be given again.

**The test** is `a_pack_that_gives_errors_for_a_few_seconds_is_not_damaged`.
