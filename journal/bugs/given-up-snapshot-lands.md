# A snapshot that had been given up was taken after a later change

An independent test of the API at 8cbe69bd paused a gateway for 2 s, gave a snapshot up, and changed the volume's caps. The snapshot was then denied, and appeared once the gateway went on. Release 0.3.0 does the same. No data is lost.

**Cause.** A request that has begun waits for its gateway for up to 10 s without a caller. Some changes cancel it, but the call that was still being held then began it again, with no stamp.

**Fix.** That call now only reports the outcome, so a cancelled request needs its caller. That costs one more round trip. The test is `a_snapshot_that_was_given_up_is_not_begun_again_after_a_change_has_cancelled_it`.

**What is left.** A growth, a reservation, an attach, a detach and a change that finds nothing to do cancel no request. To make them do so has not been tried, and could keep a busy volume from getting its snapshot.
`a_snapshot_that_was_given_up_is_not_taken_after_any_other_change` is expected to fail. A deletion of the snapshot calls it off, as does a detach if it has `?revision=`.
