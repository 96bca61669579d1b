# The safe copy of the authority recovered nothing after a revocation

**Who found it.** An independent test of upgrades and keys at 7384e329.

**How it showed.** An operator copied `ca/` on the first day, as the guide asks, and later revoked somebody who had left. Then the store, the controller and the admin's machine were lost. Every node was intact, but credentials from the copy could not open the nodes' copy of the metadata, and renewing them changed nothing.

**The cause.** The secret that seals that copy was numbered by the files in `ca/revoked/`. A copy of the authority knew only the first.

Two needs pull against each other. Credentials that have leaked must not yield the next secret. Credentials that are issued later must yield it, from an authority that knows nothing of what has happened. The only thing that both can go by is time.

**The fix.** The authority's key gives a secret for every microsecond, as the leaves of a tree of hashes. The one that seals is that of the last revocation, and the copy names it in its label. A controller's credentials have the few dozen inner keys that cover all instants before their issue.
A controller that meets a label under a secret that it lacks derives that secret, and takes it only if the label's signature then holds. Retired secrets stay retired.

Cells that have revoked keys already are sealed under a numbered secret. So credentials also have the first 255 of those, which now only open copies and seal none. A successor cannot follow from its predecessor, since it exists for when that has leaked. `weir ca create --succeeds` says so.

## The options

| Option | Verdict |
|---|---|
| Wrap the latest secret under the first | Whoever has ever had a controller's key has the first, so a revocation would replace nothing |
| Name the number in the refusal, and add a flag to `ca issue` | It works, but as one more step on the worst day, and the restored authority's next revocation would count from zero and replace nothing |
| Encrypt the secret to the authority's public key | Recovery would need the authority's key at hand beside the cluster, and a new command |
| Seal under the instant of each controller's issue | It needs no file in the authority. But controllers would differ, and an older bundle could no longer recover the cell alone |
| **Seal under the instant of the last revocation** | Chosen |

**The cost.** A controller's key file grows by about 17 KB for each authority that the cell has had, and a label by up to 10 bytes, which 0.4.0 ignores. A controller of 0.4.0 does not see the new secret in its credentials, which was [mended later](going-back-after-a-revocation.md).

**What is left.** A cell that 0.4.0 has taken through over 255 revocations needs credentials from the up-to-date authority, until its next revocation. So does a copy that was written under three secrets, which takes two revocations within the seconds that rewriting it lasts. The clock of the machine that issues must be past the last revocation.

**The tests** are `the_first_day_s_copy_of_the_authority_recovers_a_cell_that_this_release_or_the_last_has_revoked_keys_of` and `the_past_yields_every_earlier_secret_and_no_later_one`.
