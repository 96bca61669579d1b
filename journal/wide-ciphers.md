# Wide ciphers
<!-- Volumes: what TLS, XTS and signatures cost for each byte, our own loops with VAES that were not kept, and what libraries give instead -->

In `real-peak` on an AMD Zen 3, TLS took 158 of an operation's 946 µs, signatures 33 and encryption at rest 28. Copies in user space took another 57, most of them into and out of TLS records.
That processor has VAES and VPCLMULQDQ, which work on two blocks at once. But AWS-LC uses them only with AVX-512, and never for GCM-SIV.

| Option | Verdict |
|---|---|
| Our own loops for GCM, POLYVAL and XTS, which give the same bytes (c0b69fb1) | Quicker, and **taken out** (23c92183), since ciphers should come from well-kept libraries. Their figures were not recorded. That commit's `examples/speeds.rs` prints them |
| ring's AES-GCM for TLS, on processors with VAES and without AVX-512 | Kept. Its gain by itself was not recorded |
| AWS-LC decrypts a record straight into the message | Kept. [An earlier test](one-busy-volume.md#what-did-not-make-large-requests-faster) gave 77 µs for a MiB against 130 |
| Encrypting a record out of place, whole or block by block | Not built. See below |
| **An encrypted GMAC in place of GCM-SIV** | Kept. See below |

These are µs for 4 KiB, each the median of 2,000 passes over 128 KiB, on an AMD EPYC with AVX-512. The machine was very busy, and there were two runs. *Cold* data is in no cache.

| | Warm | Cold |
|---|---|---|
| TLS: gather, prefetch the next record, and encrypt in place, as built | 0.33, 0.57 | 0.54, 0.89 |
| Encrypt out of place | 0.26, 0.47 | 0.63, 1.14 |
| The same in five updates, as a reply's blocks would need | 0.31, 0.54 | 0.67, 1.15 |
| A signature by GCM-SIV | 0.90, 1.40 | 1.00, 1.60 |
| **By an encrypted GMAC** | 0.33, 0.48 | 0.59, 0.85 |
| The two, with AVX-512 masked from the library, once | 1.13 and 0.88 | 1.08 and 0.80 |

We had expected the copy into a record to be waste. But what it costs is the wait for memory, which a copy bears better than the cipher does.

## The signature of an encrypted slot

With AVX-512 the signature was the largest item of a gateway with real requests: 32 of its 260 µs, where XTS took 14. Flushes and merges sign and check more slots than guests do.

[GCM-SIV was chosen](fast-tls.md#the-signature) for being one call of one standard. Version 11 has not been released, so its method could still change:

*S(Kh, Ke, i, m)* = AES-128(*Ke*, GMAC(*Kh*, *i*, *m*)), where the nonce *i* has 12 bytes, and both keys come from the extent's HKDF, which now gives 96 bytes.

Both steps are AWS-LC's. Only putting one after the other is ours, and GCM-SIV makes its own tag in the same way.

- Two different inputs have the same GMAC with a chance of at most 258 in 2^128, whether or not their nonces are equal. Their lengths are a part of the hash.
- Unless that happens, AES gets a new block each time, and its outputs cannot be told from random ones. So nothing is learnt of *Kh*, and the chance does not grow with what a node has seen.
- *S* is thus a pseudorandom function, which is all that [the construction](encryption.md#the-construction) asks of it. A nonce may repeat, and the tag may be cut short.
- An extent has at most 2^19 slots with three inputs each, so any collision under one key has a chance below 2^-78.

Extents of versions 9 and 10 keep their methods. The pinned value in `encrypted_slots_and_wrapped_keys_are_those_that_the_format_describes` changed with the format. Python's `cryptography` gives both the old one and the new.
