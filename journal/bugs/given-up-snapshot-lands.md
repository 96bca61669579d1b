# A snapshot that had been given up was taken after a later change

An independent test of the API at 8cbe69bd paused a gateway for 2 s, gave a snapshot up, and changed the volume's caps. The snapshot was then denied, and appeared once the gateway went on. Release 0.3.0 does the same. No data is lost.

**Cause.** A request that has begun waits for its gateway for up to 10 s without a caller. Some changes cancel it, but the call that was still being held then began it again, with no stamp.

**The first fix** had that call only report the outcome, so a cancelled request needed its caller. But a growth, a reservation, an attach, a detach and a change that finds nothing to do cancel no request.

**The fix** asks the caller. A snapshot is recorded unlisted, as before, and is listed only by a call whose [stamp](late-unguarded-requests.md) was given after its cut. Any command about the volume voids that stamp.
A clone of a live volume takes its snapshot in the same way. One that nobody asks for again within 10 s is deleted.

- Two requests may now take the same name at once, and the first to be listed wins. Otherwise a repeat would wait 10 s for the request that it repeats. It cannot adopt that one's cut, which may lack writes that were acknowledged before the repeat.
- The rule that a changing command waits while a snapshot of its name is being taken is gone.
- Commands of 0.3.x already ask again until they hear `Done`, so they need no change. Those of 0.3.0 have no stamps, and count as present when their call arrives.

| Option | Verdict |
|---|---|
| Every change cancels the volume's requests | A busy volume might never get its snapshot, and a change that finds nothing to do never reaches that code |
| List it when the cut is recorded, if a call is being held | A held call shows nothing of its caller |

**Cost.** Each snapshot takes one more commit, and one more call with its stamp.

**Tests.** `a_snapshot_that_was_given_up_is_not_taken_after_any_other_change` and `the_repeat_of_a_snapshot_that_was_given_up_is_cut_anew`.
