# One folder that hung stopped every mover

**Who found it.** Two independent tests at 7384e329, each with a FUSE mount that nobody served.

**How it showed.** One backup to such a folder silenced each mover in turn, and guests of other targets and imports waited.

**Cause.** A folder was opened on the mover's only thread, and its requests had no limit of time.

**Fix.** A folder is opened by its first request. Each request runs on another thread and fails after two minutes, and one folder keeps at most 32 threads.

**Still open.** Backups to a silent target keep their places at a mover, so other backups can wait behind them.

**Test.** `a_folder_that_hangs_gives_errors_and_holds_up_no_other` in [`buckets.rs`](../../crates/weir/tests/real/backups/buckets.rs).
