# Hosts of a shared volume wait, or are dropped

These are open. None gives a wrong byte, and each has [a test that is expected to fail](../../docs/reference/known-issues.md).

## In an outage

An independent check of clients' records had two NVMe hosts write some of the same blocks, and took the controllers away. Each stopped writing at its first overwrite of the other's block, although there was credit. Release 0.3.0 does the same.

**Cause.** A conflict reopens the session under a new fencing token, which only a leader gives. All its writes are held meanwhile. An NBD client is closed, and cannot connect again.

**Why the path must close.** Nothing that a host says over it proves that it has not given the write up and repeated it elsewhere. Only a new connection does, so the fix would be to [let one in without a controller](waits-in-an-outage.md#a-client-that-connects-again).

## Connecting together

A host without multipath answers no probe after a reconnect, so the whole volume is held for it. The hosts get that hold one after another, and each waits for 5 s at most, since it sends no keep-alive meanwhile. One that goes on without it can meet a conflict, and is dropped 10 s later.

A hold belongs to an attachment. If two of its paths connected at once, the first to finish used to end the other's hold. The owner now counts the paths that it has told to go ahead, and the hold ends with the last of them, or after its 2 s.
The call names no path, so one that gives up before its turn can still end the other's hold. The test is `a_volume_is_held_until_both_paths_of_an_attachment_have_left_it`.
