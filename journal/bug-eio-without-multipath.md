# A shared volume gave EIO to Linux without native multipath

An independent test of the protocols found this at 4c34823a. Two hosts overwrote each other's blocks, and got up to 19 errors in 40 s, or in some runs none. With 64 writes in flight and a third, quicker writer, five runs of five logged over 150.

**Cause.** Each conflict has the session reopened, and every reopening sent all held writes back. Without multipath, `nvme_decide_disposition` counts that as a retry, and allows five. A write that was held behind a refused one got no place at the owner, so it could lose again and again.

**An attempt that was undone.** On a shared volume, the writes of a host without multipath kept their data, and were tried again after the probe unless they might have been applied. That ended the errors.
But an outside fuzzer, whose hosts give paths up and let their writes arrive late, then read older bytes from its shared volume in 5 runs of 9. It may only have made [an older bug](bug-older-bytes-under-nvme-fuzzing.md) more likely.
The argument for it was that such a write is as safe as one that is read from the socket after the probe.

**Test.** `gateways::linux_hosts::hosts_without_multipath_that_overwrite_each_others_blocks_use_up_no_retries` is expected to fail.
