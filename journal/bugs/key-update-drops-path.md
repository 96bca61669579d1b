# A change of TLS key made Linux drop its path

An independent test of the protocols found this at 4c34823a. After 2^23 records on one queue, which are 128 GiB of reads or 8.4 million lone answers, the gateway sent a `KeyUpdate`. Linux 6.12 takes that for an error, and a read took 10.5 s.

**Cause.** The record layer had one limit for all streams.

**Fix.** The limit belongs to the key schedule. With a shared key, which only NVMe uses, it is 2^38 records. A host that asks for a change still gets one.

| Option | |
|---|---|
| Send the host to another path before each change | No. A host may have one path, and the volume would move there and back every few minutes |
| Never change the key | No. Nothing would bound the use of one key |
| Change it at 2^38 records | Built. That takes 52 days at 1 GB/s on one queue, or 32 days at 100,000 lone answers a second |

**Cost.** An eavesdropper's advantage in telling AES-GCM's output from random bytes is about σ²/2^129 for σ blocks. That was 2^-63 for each key, and is now 2^-33 at most. Linux never changes the key of its own direction.

**What is left.** A queue that does reach the limit costs its host one reconnection.

**Test.** `psk::schedule::tests::a_key_is_changed_only_after_petabytes`.
