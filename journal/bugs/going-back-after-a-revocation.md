# After a revocation in an unfinished upgrade, 0.4.0 could not recover a lost store

**Who found it.** An independent test of cold starts and keys at 89c4ff3c. It came with the dated secrets.

**How it showed.** The controllers were upgraded, and somebody was revoked with the new `weir ca`. The cluster went back to 0.4.0, and then lost its controller's machine with the store. Recovery said that no controller had the copies' secret, and renewing did not help.

**The cause.** A controller sealed under the dated secret whatever the cell's version, and then retired the numbered ones. 0.4.0 cannot derive it.

**The same kind elsewhere,** all by reading. A successor of the authority dated the secret too. After a revocation by 0.4.0's `weir ca`, a renewal by this release's replaced no secret.
And the dated root key that follows the revocation of a controller would have kept a controller of 0.4.0 from starting at all.

**The fix.** A controller brings a dated secret, and wants a dated root key, only once its store has version 12. `weir ca` again hands out the next numbered secret for each leak, as 0.4.0 does, and that seals until then.
So the `weir ca` of either release works with the controllers of either before the finish.

**What it cost.** Credentials of this release can derive all numbered secrets, so that a copy of the authority can recover the cell. Until the finish, a controller's that have leaked therefore know the next secret, and the default root key stays.
The finish replaces both with no further step. A new cell seals its copies once more just after its first node has joined.

**The test.** It is `the_last_release_recovers_a_cell_after_a_revocation_in_an_unfinished_upgrade`.
