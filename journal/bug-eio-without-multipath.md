# A shared volume gave EIO to Linux without native multipath

An independent test of the protocols found this at 4c34823a. Two hosts overwrote each other's blocks, and got up to 19 errors in 40 s, or in some runs none. With 64 writes in flight and a third, quicker writer, five runs of five logged over 150.

**Cause.** Each conflict has the session reopened, and every reopening sent all held writes back. Without multipath, `nvme_decide_disposition` counts that as a retry, and allows five. A write that was held behind a refused one got no place at the owner, so it could lose again and again.

**Fix.** A host that has not read the log of path states before its first I/O queue has no multipath. On a shared volume its writes keep their data and their room, and are tried again after the probe. That is as safe as reading them from the socket then.
A forwarded write whose first attempt may have been applied is still sent back. It used to have the error of one that was certainly not, and now has its own.

To keep the writes of every host was rejected, since a standby would then take the attachment back from the gateway that its host has just returned to.

The fix was undone for a while, since a fuzzer read older bytes more often with it. That was [the fuzzer's own fault](bug-older-bytes-under-nvme-fuzzing.md).

**Cost.** Such a host's waiting writes take room, within the session's bound.

**Test.** `gateways::linux_hosts::hosts_without_multipath_that_overwrite_each_others_blocks_use_up_no_retries`. Three in ten of the random seeds' hosts now lack multipath.
