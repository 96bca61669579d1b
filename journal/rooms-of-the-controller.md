# The controller as two crates, and its answers generated once
<!-- Finding out whether it is right: why the controller's decisions are a crate of their own, how its loops were cut, and what boxing its answers saves -->

The controller was one crate of 44,000 lines with its tests, and its modules imported each other in 17 pairs. [The other crates](rooms.md) were split at the same time.

## The split

`controller` keeps the server, the memory and the seal. `decisions` has the state machine, and touches only memory. The move was a commit of renames, and needed no change to any function.
`status` stays inside `state`, although it could stand above it. The state holds some of its caches and ticks them, so moving it would have made a loop.

| Tie | What became of it |
|---|---|
| `records` named types of five modules above it | The stored types moved down, with the rules that need nothing else, such as `Writers` and `VersionTree` |
| `context` named the identifiers in its effects | `JobId`, `SaveTicket` and `SealDeleteBatch` moved into it |
| `ownership` and `membership` took the accounts of space, the repairs or the volumes | They get the summary or the one fact that they read |
| Taking a snapshot checked for room, and `space` reads the versions | The state passes that check in. A call that is both outdated and short of room is now refused as outdated |

No sample changed, but two of eight seeds changed their digests at first. I had given the check of room a set of volumes, so a full cell's refusal named the oldest instead of the first in the call.
The logs of the two runs differed in nothing else. With a list, all eight digests are as before.

## Code for each call

Every call and every closure had its own copy of the futures that admit a command, hold it and wait for the recorders. The crate `controller` was compiled alone, without incremental state, once each on a busy machine.

| | Processor time at `opt-level` 1 | At 3 | Machine code at 1 | At 3 |
|---|---|---|---|---|
| Before | 62 s | 78 s | 3,483 KiB | 3,739 KiB |
| Boxed replies and futures, with the caller behind a trait | 52 s | 76 s | 2,625 KiB | 2,950 KiB |
| **The caller as a plain struct, with one function that encodes** | 48 s | 67 s | 2,247 KiB | 2,592 KiB |

The trait gained less than I expected. Its table of methods made the compiler generate the check of turns and the change log for all 130 calls, where only commands had needed them.
The struct holds what is known of a call as data, and its only generic part casts the reply back and encodes it.

It costs about five small allocations for each call to the controller. I did not measure that.
In the second row the largest parts were the code that drops values (475 KiB) and the encoders (198 KiB), which follow the number of types.
