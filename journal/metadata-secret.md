# The secret that seals the nodes' copy of the metadata
<!-- Control and operation: the secret that seals the nodes' copy of the metadata, and the directory after a loss of every store -->

## The problem

The [recorders](../docs/design/recorders.md) hold every record, and two things in those must not reach a node: an extent's key, with which it could sign false slots,
and an attachment's token. A node must also be unable to forge a copy, since a copy that looks newer replaces the store.
So the controllers need a secret which outlives etcd. The controllers of a deployed cluster share nothing but etcd.

## Where it comes from

| Option | Verdict |
|---|---|
| A random secret in etcd | It is lost just when it is needed |
| A new file that the operator hands out | Every upgrade, bundle and renewal gets a step. A standby that lacks the file cannot lead, so a replacement takes two rounds |
| A random secret, wrapped in the copy for each controller's public key | No step, but every renewal must wrap it again, signing keys get a second use, and a certificate does not fit into a promise's 64 bytes |
| **Derived from the authority's key, as a further section of a controller's key file** | Chosen. Bundles, `weir join` and renewals carry that file already, and an authority from 0.2.0, or any copy of it, has the secret without knowing |

That leaves credentials from 0.2.0. Refusing `weir upgrade finish` until they are renewed was the simplest answer, but it makes an upgrade need the machine that holds the authority.
Instead such a controller derives a secret from its own key. Controllers pool what they have in the store, the highest rank seals, and each keeps the pool in a file.
So the loss of etcd is survived by any one controller, and after a renewal by none.

The pool also makes a replacement one step. A controller seals only under a secret that is already in the store, so its successor has it.
Whoever could read the store has had the secret, so each such revocation makes the authority issue the next one, which since 0.5.0 is [that of the revocation's instant](bugs/first-copy-of-the-authority.md). The old one is retired once every recorder's copy has been
written again. Retiring by count, such as keeping the newest two, needed no word from the recorders, but two quick replacements would have locked a cell out of its own copies.

A cluster that switches TLS on has copies with only a checksum. Accepting those whenever the pool is new would let any node forge a copy just after etcd is lost.
So a controller without credentials records that it has used the store, and only that admits them.

## What is hidden

Only the keys and tokens, so that a copy can still be read by a person. They are wrapped as in RFC 5649, which needs no nonce: a store that goes back would repeat any counter.
A record with a key grows by 28 bytes.

## The directory

It has no recorders, since the cells have all its names and quotas. But an erased cell looks new until a node calls. The directory took its word, forgot its names, and could give them out again.
Its listing also used up a volume number, so that the store no longer looked empty. And a directory whose own store was new took the recovered cell for a stranger.
Letting the recovered store name the empty one that it had replaced would have mended only the last. Now a cell that no node has joined does not answer the directory, unless an operator says that it is new.

A gateway had a like fault. It joined the empty store, and its first lookup was answered by the recovered one. It then kept to the store of its session, which was gone, and never served.
Keeping to the store only from the next renewal left a moment in which another cluster's controller could end the session, and a scenario caught that. Now a gateway keeps to no store that has no nodes.

## Where the secret is kept

This is the detail behind [the manual's page](../docs/guide/security.md), as it stood at release 0.4.0.

Controllers share their secrets through the store, and each saves them in `kept-secrets-CELL`, beside `kept-crl.pem`. Credentials from release 0.2.0 hold none, so those controllers make their own.
It outlives etcd as long as one of them keeps that file. Renew a controller's credentials, and it outlives them too.

A cell that has only now got its credentials has copies without a seal, which are believed until all have been sealed. If its store is new too, three nodes must have such copies, and no node
that calls may have a sealed one or know of a later term. So it would take the keys of three nodes, a lost store and the silence of every other node to forge the metadata.

**To replace the secret,** revoke the controller, operator or etcd member that may have leaked it, copy the list to etcd's members, and then renew the credentials of a controller in each cell.
A new authority replaces it too. The copies are written again with no restart, and then the old secret counts for nothing, unless the store and every `kept-secrets` file are lost.
