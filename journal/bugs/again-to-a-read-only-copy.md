# An instant restore hangs when it is pointed at a read-only copy

**Who found it.** An independent test of backups at f55d3587. It is open, no fix has been tried, and it has no test.

**How it shows.** `weir backup restore --again` accepted a replica that takes no writes. A guest's read got no answer in 40 s, and status had no warning after 80 s.

**The cause.** The command changes the target without pinning the backup there, and a mover serves nothing without a pin.

**A fix** would pin first, and refuse the change if that fails.
