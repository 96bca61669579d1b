# TLS at speed
<!-- Volumes: a cheaper signature, TLS on other threads, TLS 1.2, and what bounds one volume -->

With TLS, one volume wrote a third of what it did without. A slot's signature cost seven times its encryption, and one thread did all the signing and encrypting.

## The signature

These are µs for 4,104 bytes with aws-lc, on an AMD EPYC with AVX-512. Each is the best of 20 batches.

| Construction | A slot | A tag alone | Making the key ready | Verdict |
|---|---|---|---|---|
| HMAC-SHA256 | 2.60 | 0.15 | 0.14 | Version 9's, which is still read |
| GMAC, with the slot's number as nonce | 0.27 | 0.08 | 0.13 | Unsafe. A repeated nonce gives its key away, and so can forgeries of a tag as short as ours |
| GMAC, encrypted under a second key | Not built | | | Safe, and about 0.4 µs cheaper than the next. But it would be our own composition, with two keys to prepare for each read |
| **AES-128-GCM-SIV, with nothing to encrypt** | 0.76 | 0.09 | 0.04 | Chosen: one call of one standard (RFC 8452) |

**Nonces do repeat, so the construction has to bear it.** The nonce is the slot's number, since a slot has no room for another. Each slot is signed twice under it, once for its tag alone, and a bitmap shares the nonce of slot 0.
We also did not want to prove that no retry, takeover, recovery or rolled-back store ever puts other bytes in the same place under the same key.

GCM-SIV derives two keys from the nonce, hashes the bytes and their length with POLYVAL under one, and encrypts the result with AES under the other. A node never sees a hash, but only 32 bits of its encryption.
So a repeat shows nothing but whether two inputs were equal, unless their hashes collide, which for two slots has a chance of about 2^-119. The tag is thus a pseudorandom function of number and bytes, as the HMAC was.
It may be cut short, a guess succeeds once in 2^32, and a wrong guess teaches nothing. Inputs of different lengths are different inputs, so a tag, a slot and a bitmap cannot pass for each other.
As with the HMAC, if two contents were ever signed for one place, a node could serve either.

**An independent review found the argument sound.** It wrote the tag from the pseudocode of RFC 8452, with only AES from a library, and got both values that the test pins. The 2^-119 is right: 258 blocks, and a hash of which the RFC clears one bit.
It could read the RFC's section on security only in quotations. It adds four remarks, of which none needs a change.

- **The RFC does not speak for two of our choices.** It knows only tags of 16 bytes, and recommends random nonces. Both rest on the argument above. A counter does no harm here, since each extent has a key of its own and a nonce is used only a few times.
- **A tag alone has a signature of 24 bits, not 32,** so a guess at that succeeds once in 2^24. It was so with the HMAC too. Only a replay reads it, and a node gets one guess for each slot that it is asked for.
- **Only their lengths keep a tag, a slot and a bitmap apart:** 5 bytes, 4,104, and a multiple of 4,112. Anything else that is ever signed needs another length, or a mark in the nonce's last eight bytes.
- **FIPS does not approve GCM-SIV,** as it did the HMAC.

The method is a field of the key, which version 10 added. So it goes wherever the key goes, through snapshots, jobs, backups and the nodes' copy of the metadata, and no key is ever used with both methods.
Extents of version 9 keep their HMAC until they are cleaned. `signatures_are_those_that_the_format_describes` pins both methods to values from other libraries.

## Off the loop

| Work of over 256 KiB | Where it is done |
|---|---|
| Signing an append | On a thread of the pool. The append leaves when that is done, and later ones to its extent wait behind it |
| Checking a gathered read | In the one pass that checks checksums and tags, with no copy. Before, each run was copied, checked and summed again, on the loop |
| Receiving and decrypting | In one job, 128 KiB at a time, so that the records stay in the processor's cache |
| Encrypting and sending | Likewise. The job goes on for as long as the socket has room |

A direction of a stream moves to the other thread whole, with its key and its count of records. Neither can be copied, so no nonce of TLS can be used twice.
Sealing several batches of one stream at once would give that up, and was not built.

## What each change gained

One gateway, six nodes on tmpfs, and one volume of 256 MiB with three copies, under `weir bench` at random addresses: 1 MiB at depth 8, and 4 KiB at depth 128 with 70% reads.
Each load ran for 2 s, and each set of them on a fresh cluster, on a quiet 32-core VM. Its processor had no AVX-512, so AES-GCM cost about three times what it does in the table above. Each build had its own client.

| | Reads, MiB/s | Writes, MiB/s | Op/s |
|---|---|---|---|
| 21f389c9 | 738, 690 | 287, 290 | 67,100, 61,700 |
| 36935b28 | 918, 945 | 674, 722 | 94,300, 101,400 |
| The same with HMAC | 912, 919 | 644, 712 | 87,800, 88,900 |
| The same, signing on the loop | | 631, 666 | |
| The same, decrypting on the loops | 886, 906 | 517, 527 | |
| The same, encrypting on the loops | 807, 871 | 400, 411 | |
| The same, with a client that does all on its loop | 1,179, 1,180 | 713, 730 | |
| The same without TLS, in one run | 1,997 | 1,033 | 196,600 |

So the signature is worth a tenth of the op/s, and nothing in bandwidth once it is off the loop. Much of the gain in op/s is from [the fast path](small-requests.md).

**The goals were twice the bandwidth each way, and 1.6 times the op/s. Writes have 2.4 times, small requests 1.5 times, and reads only 1.3 times.**

## What did not make reads faster

The thread that encrypts and sends looked like the bound. So the commit "Encrypt the next large batch while the last is being sent" had one thread encrypt the next MiB while another sent the last, and a later one checked a long lone run in one pass off the loop.
"Encrypt and send in one job again" takes both out. These are from a second, slower VM of the same kind:

| | Reads, MiB/s | Writes, MiB/s | Op/s |
|---|---|---|---|
| 21f389c9 | 601, 559, 727 | 233, 268, 254 | 41,700, 57,200, 45,100 |
| 36935b28 | 853, 895 | 667, 672 | |
| Two threads, and the one pass | 835, 871, 894 | 629, 589, 641 | 69,400, 91,800, 75,900 |
| Two threads alone | 935, 901 | | |
| Both, with a client that decrypts on its loop | 1,071, 1,070 | | |
| Both, handing off sends from 32 KiB | | | 74,600, 82,300 |

The guess was wrong: the rate followed the client. It spends about 1 ms on a MiB, most of it receiving and decrypting, which one connection does on one thread at a time. Doubling the old rate would leave it 0.7 to 0.8 ms.
The hand-off that gives a gateway's writes a third costs `weir bench` a fifth of its reads, because that has nothing else to do meanwhile. A faster client has not been tried. [A later profile](one-busy-volume.md#the-floors) puts the bound at the gateway's sender after all.

## TLS 1.2

Linux's `nbd-client` offers nothing newer, and the NBD protocol makes that version mandatory. Only a gateway's NBD handshake takes it. TLS 1.2 cannot change its keys, and AES-GCM is safe for about 400 GB under one,
which a disk soon passes. Closing the connection then would give a guest errors. So only ChaCha20-Poly1305 is offered, which has no such limit and needs no explicit nonces. A client that is held to FIPS ciphers must use TLS 1.3.

## Without TLS

Twelve nodes and eight gateways on tmpfs were run in turn with 21f389c9's, three times for 2 s. The host took cores away, so the spread is wide.

| | 21f389c9 | 0.3.0, so far | Ratio of the medians | Goal |
|---|---|---|---|---|
| Eight volumes, thousand op/s | 204, 132, 177 | 169, 300, 299 | 1.7 | 1.5 |
| One read, ms | 0.18, 0.21, 0.18 | 0.07, 0.08, 0.09 | 2.2 | 1.25 |
| One write, ms | 0.23, 0.27, 0.28 | 0.18, 0.20, 0.16 | 1.5 | 1.25 |
| One volume, thousand op/s | 57, 47, 51 | 75, 71, 87 | **1.5** | 2 |
| Sequential reads, MiB/s | 1,664, 1,933, 1,758 | 1,488, 1,906, 1,796 | **1.0** | 1.6 |
| Sequential writes, MiB/s | 520, 932, 944 | 420, 793, 982 | **0.85** | 1.5 |

Nothing here changed those loads, but profiles show what bounds the last three.

- **One volume:** its thread is 96% busy, and about a third of that is waking nodes and the client. Handing sends of 32 KiB and more to another thread made it worse: 83,000 to 86,000 op/s, against 101,000 to 107,000.
- **Reads:** the volume's thread is 79% busy, but the largest cost is the kernel's copy of cold blocks to the client. The load's one thread is 64% busy at 1,600 MiB/s, so it would stop near 2,500, short of the goal.
- **Writes:** no thread of Weir's is full, and a chart of the system calls shows no long stall. Eight writes in flight each pass through about eight hand-offs. The gateway's copy into slots is about 1% of the time.
  The load's thread is 65% busy at 860 MiB/s.
