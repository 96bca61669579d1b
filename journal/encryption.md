# Encryption at rest
<!-- Control and operation: a cipher for slots, a key for each volume, and a root key that cannot be lost by default -->

A disk that Weir called empty, after a purge and a drain, still showed 5,889 of a tenant's records. So a cell with credentials now encrypts everything, with no setting.
That adds a new way to lose all data, and most of the design is about that. [The guide](../docs/guide/security.md#encryption) says what an operator does.

## The construction

*HKDF(secret, salt, info, n)* is RFC 5869 with SHA-256. *S(k, i, m)* is the 16-byte tag of AES-128-GCM-SIV (RFC 8452) under *k*, with the associated data *m*, no plaintext,
and the nonce *i* in 12 bytes, little-endian. Random bytes come from ChaCha12, seeded by the kernel.

**Before the release, *S* under an extent's keys became an encrypted GMAC,** and *Ks* two keys of 16 bytes. [That entry](wide-ciphers.md#the-signature-of-an-encrypted-slot) has it. The rest stands.

| Value | Definition |
|---|---|
| Material *M* | The operator's 32 bytes. By default it is HMAC-SHA256, under the authority's private key in PKCS #8, of `WEIR METADATA SECRET` and the authority's first rank in 8 bytes, big-endian |
| Root key *R* | HKDF(*M*, none, `weir root key`, 32). Its public name is HKDF(*R*, none, `weir root key: name`, 8) |
| Volume key *V* | 32 random bytes. Its public name is HKDF(*V*, none, `weir volume key: name`, 8) |
| What is stored of *V* | AES-256 key wrap (RFC 3394, default IV) of *V* under HKDF(*R*, none, `weir root key: wrap`, 32), with both names |
| An extent's salt *s* | 16 random bytes, in its record. The *j*th extent on a credit has S(the credit's random key, *j*, empty) |
| Its keys | HKDF(*V*, *s*, `weir extent keys`, 80) is *K1* (32 bytes), *K2* (32) and *Ks* (16) |

Slot number *i* has a block *B* of 4,096 bytes, a word *W* of 5 bytes with its kind and address, and an argument *A* of 3 bytes.

1. For kinds 1, 3 and 4, *A* is the first 3 bytes of S(*Ks*, *i*, *W*).
2. *C* is XTS-AES-256 (IEEE 1619) of *B* as one data unit, with *K1* for the data, *K2* for the tweak, and the tweak *i* in 16 bytes, little-endian.
3. *T* is *W* ‖ *A*, XORed with the first 8 bytes of S(*Ks*, *i*, empty).
4. The slot is *C* ‖ *T* ‖ the first 4 bytes of S(*Ks*, *i*, *C* ‖ *T*) ‖ the CRC-32C of all that.

A reader checks step 4 before it decrypts. For a tag alone it undoes step 3 and checks step 1, or for a trim makes the whole slot again from zeros.
`encrypted_slots_and_wrapped_keys_are_those_that_the_format_describes` pins all but *M* and *s* to values from Python's `cryptography`.

These are the claims for a reviewer to check. **Nobody but its author has reviewed them yet.**

- S is a pseudorandom function of *i* and *m*, [as for signatures](fast-tls.md#the-signature). Its uses under one *Ks* differ in length: 0, 5, 4,104, and multiples of 4,112 for a bitmap. So a mask is independent of every signature.
- An extent has at most 2^19 slots, which is 2^27 blocks of AES under one key of XTS. A data unit has 256 of them, and needs no stealing.
- A place may be written twice, by a retry or after a store has gone back. Whoever has both versions learns which 16-byte parts are equal, and the XOR of the two tags, but no key and no other slot.
- A forgery succeeds once in 2^32, or 2^24 for a tag alone. *Ks* follows from *V*, so a wrong volume key gives an error and never other bytes, and the store alone no longer lets anybody sign.
- The metadata's keys follow from the same *M*, as HMAC(*M*, text), and are in the store. *R* uses *M* as a message of HMAC under a key of zeros, so they do not lead to it.
- A wrapped key is not bound to its volume. Each extent names its key instead, and whoever can write the store is trusted anyway.

Nodes still see the sizes of extents, when slots are written and read, and which are lost.

## The cipher

| Option | µs for 4 KiB, with VAES | Verdict |
|---|---|---|
| **XTS, under the present signature** | 0.25, and 0.88 | Chosen. Repair, scrub, examinations and takeovers go on checking stored bytes as before |
| AES-256-GCM or AEGIS, in place of the signature | 0.47 or 0.10 | Faster, but a repeated nonce gives plaintext and the signing key away, and a slot has room for neither a nonce nor a whole tag |
| AES-256-GCM-SIV | 1.5 | It needs its whole tag of 16 bytes to decrypt |
| One key of XTS for a volume, with the salt in the tweak | | No keys to derive, but no bound on the data under one, and a deleted extent would stay readable |

`cargo run --example protecting` measures a slot. These are the ranges of two runs, each the best of 2,000 batches, in the development profile on an overloaded AMD EPYC.

| µs | Protect | Reveal | Reveal a shared buffer | Reveal with a key that is not kept |
|---|---|---|---|---|
| Signed | 1.1 to 1.3 | 1.0 | 1.0 | 1.0 |
| Encrypted too | 1.6 to 1.9 | 1.3 to 1.4 | 1.6 | 2.6 to 3.1 |

Each thread keeps 2,048 expanded keys. A buffer that is shared, as those of gathered reads are, is decrypted into a new one in the same pass.

We profiled the main job's requests at a thirtieth of its rate, with the loss of a node, in the development profile. XTS took 0.6% of all processor time, and the calls around it about 0.3%.
All of SHA-256, of which deriving keys is only a part, took 0.8%. The kernel's share was 31%, so an optimised build cannot be more than three times as lean. **The job has not been profiled at full size.**

## Where the keys are

A key belongs to the volume that has *created* an extent, which is part of the extent's identifier. So clones, rollbacks, the trash and tenants need no rule of their own.
A key is deleted in the batch that deletes the last of that volume's record and its extents.

A leader unwraps every key when its term begins, and its extents carry their volume's key in memory. Every message that describes an extent thus has what a gateway needs.
The alternative was a list of keys in the grant, which would have had to follow upgrades, merges and inheritance. The price is 40 bytes for each extent in a controller,
and that a record must not be stored as it is in memory. `Context::put` refuses an extent for that reason.

Two mistakes arose while cold extents were added beside this. One new path stored an extent directly, with its key. And `Extents::of` came to leave out cold extents, so a purged template's key
was deleted under its clone, which `a_cold_extent_goes_with_its_anchor_and_siblings_do_not_see_it` caught.

Older data is encrypted by the flushes that convert it. Cold extents from before a cell had credentials are merged one at a time, at the same pace. Encrypting in place, as a refit signs,
would have needed no merge, but a second mechanism for as long as the format lasts.

## How data could be lost to a key

| Event | What prevents it |
|---|---|
| The store is lost | A key is written no later than the grant or the extent that first needs it, and writes wait until the recorders have those |
| All controllers are lost too | The root key follows from the authority's *first* secret, which credentials of 0.3 hold already. Later secrets depend on the record of revocations, which a copy of the authority may lack |
| The controllers are away | The grant has the volume's key, and a note of credit names it. An owner from before the upgrade learns it with its next extent. Until then its notes say that they are in the clear, and status counts them |
| A backup is restored | It has the keys of all its extents, under the root key of its day. A note whose key it lacks is ignored, as part of the loss that the operator accepts |
| The authority is changed | A successor inherits its predecessors' secrets. For an unrelated one, each controller keeps those of its earlier credentials in a file |
| Credentials are from 0.2.0 | They share no secret, and a key of one controller would die with it. So the cell does not encrypt, and warns |
| A replacement is interrupted | Each key's record names its own root key, and there is no other state. The next leader goes on |
| The former key is destroyed at once | Status calls the new one settled only when the recorders have saved every record under it |
| It is taken out of the file too early | A process forgets no root key, so the replacement goes on. Status warns meanwhile |
| Controllers disagree | Standbys tell the leader the names of their keys. It changes the root key only if all want the same. One that was down meanwhile stops, and names the key that it lacks |
| The operator's file vanishes | The controller then wants no key, so the cell does not fall back to the authority's |
| There are several cells | No extent or key leaves its cell |
| An upgrade is under way | Nothing is encrypted before it is finished |
| Nodes write marks and bitmaps | Those are never revealed as slots, so they need no key |

A controller that lacks the root key could have led without giving out volumes, and gone on repairing. But every message with an extent would then have needed a case for it.
The cost of stopping is that a store which has gone back to before a destroyed root key cannot be recovered in place. Erase it, and the nodes' copies rebuild it.

Sharing root keys through the store, as [the metadata's secrets](metadata-secret.md) are, would have spared the agreement. It would also have put the key beside what it protects.

## What is left

- Replacing the root key wraps the same volume keys again. A volume's key that has leaked is replaced only by cloning and flattening the volume.
- Revoking a controller did not change the default root key, until [a later fix](bugs/revoked-controller-knew-the-root-key.md).
- Tests that aim damage by searching disks for a guest's bytes, and the seeds of `--beyond`, run with signatures but without a root key. Other seeds with credentials encrypt, and replace the root key again and again.
  `--keys` adds lost stores and upgrades.
- Seeds 0 to 59 of `--keys` passed before cold data was kept in sorted runs. With those, at dafd9d25, three of the first 30 failed. In 25 a small full cell refused an overwrite, as it did without credentials in seed 10 of `--snapshots`.
  In 6 and 27 a takeover waited for destroyed nodes with `log_end_unknown`. That is decided before any slot is read, but why the other copies did not suffice has not been traced.

## Replaced tests

None.

## Finer rules of the root key and of erasure

This is the detail behind [the manual's page](../docs/guide/security.md), as it stood at release 0.4.0.

The store, its backups and the nodes' copies have the keys of volumes, backup targets and remotes only under the **root key**, which is in none of them. **Without it, all data is lost.**
A controller that lacks it stops, and names the key. So a cell that has encrypted data cannot go back to running without credentials.

By default the root key follows from the authority's key, so new credentials from that authority, or from one that `--succeeds` it, open the keys in every store, backup and node's copy.
Keep a copy of the authority. Each controller also saves its root keys in `kept-root-keys-CELL`. Credentials from release 0.2.0 hold none, and status then asks you to renew them.

| The data is unreadable to whoever has | From |
|---|---|
| Disks of nodes, etcd's disks or backups of the metadata, but no root key | The moment when it is written |
| The nodes' disks, the root key and the store's present records | The deletion of the volume's key |
| Those, and an older backup, or old bytes on etcd's or the nodes' disks | The destruction of every root key that was in use before that deletion |
