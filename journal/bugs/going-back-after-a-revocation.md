# After a revocation in an unfinished upgrade, 0.4.0 cannot recover a lost store

**Who found it.** An independent test of cold starts and keys at 89c4ff3c. It came with the dated secrets. It is open, and has no test.

**How it shows.** The controllers are upgraded, and somebody is revoked with the new `weir ca`. The cluster goes back to 0.4.0, and then loses its controller's machine with the store. Recovery says that no controller has the copies' secret, and renewing does not help.
By reading, this release's controller and `weir ca` still recover the cell.

**The cause.** A controller seals under the dated secret whatever the cell's version, and then retires the numbered ones. 0.4.0 cannot derive it. By reading, a later revocation by 0.4.0 replaces no secret either, since its rank is lower.

**Why it is not fixed yet.** To seal under a dated secret only from version 12 on is simple, but a revocation before the finish would then replace no secret. It would need the next numbered one until then, which the new `weir ca` no longer counts. The changelog names the step meanwhile.
