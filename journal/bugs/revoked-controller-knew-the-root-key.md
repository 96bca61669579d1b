# A revoked controller still knew the root key

**Who found it.** It was admitted with [the design of encryption](../encryption.md#what-is-left), and a reading of the journal at 7384e329 listed it.

**How it showed.** A controller's credentials had leaked, and were revoked as the runbook says. They still opened the keys of all volumes in any later store or backup of the metadata, also of volumes that were made afterwards.

**The cause.** The default root key followed from the authority's key alone.

**The fix.** After it has revoked a controller, an authority gives controllers a **dated** root key. That is the leaf of [its tree of secrets](first-copy-of-the-authority.md) for the next whole second, which no earlier credentials cover.
The leader wraps the volumes' keys under it once all running controllers have it, as under any other new root key.

The first day's copy of the authority must still open the cell, although it knows of no revocation. So a dated key's name has its second, beside 31 bits of a hash. A controller that lacks a key derives the candidates for that second from its credentials, and takes the one with that name.

| Option | Verdict |
|---|---|
| Date it by the last revocation of anybody who could read the store | Operators and etcd never had the root key, and every departure would leave controllers disagreeing until all are renewed |
| Put the second into each key's record | It needs a new field, and would work only after the upgrade is finished |
| Have the command ask for a successor of the authority | The safe copy would then recover nothing |
| **Date it by the last revocation of a controller, and put that in its name** | Chosen |

**The cost.** After such a revocation every controller needs new credentials, and status warns until then. One that was down meanwhile cannot lead until it has them. Release 0.4.0 cannot open a cell under a dated key.

**What is left.** At first, [a copy of the authority brought back the former key](safe-copy-and-the-leaked-root-key.md).
The revoked controller has seen the keys of the volumes of its time, which [stay in use](../what-cannot-be-fixed.md#a-volumes-key-that-has-leaked).

**The test** is `revoking_a_controller_replaces_the_root_key_and_the_first_day_s_copy_of_the_authority_still_opens_the_data`.
