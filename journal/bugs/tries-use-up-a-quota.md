# Tries of one change used up its quota

An independent test at f207e82e sent one request for a clone three times at once, and 24 of 240 answers were `quota_exceeded`. Growths and changes of tenant did the same, with several cells. So does release 0.3.0.

**Cause.** The directory works out what a change adds from a description of the volume, and then waits for its turn to ask the cells what the tenant has. By then that included the first try, so the change counted twice.

**Fix.** Before it refuses, the directory describes the volume again, and decides afresh if the change now adds something else. It admits nothing by other rules than before.
Describing the volume under the lock would not do, since the tenant, and so whether a lock is needed, comes from the description. A try that has timed out can also land while the lock is held.

**Cost.** A refusal takes one more call to the cell.

**Tests.** They are in the simulator's `commands::quotas`.
