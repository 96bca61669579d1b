# The codec
<!-- Space and redundancy: the choice of a Reed-Solomon library -->

Decoding one slot must be quick, and one binary must run well on processors of different ages.
Weir uses the multiply kernel of rustfs-erasure-codec, which chooses its instructions when it runs.
It is as fast as ISA-L, and needs nothing installed.

A read whose piece is late or lost decodes one 4 KiB slot, on the thread that serves clients. Encoding and
repair work on units of 1 MiB. One binary is copied to machines of five different years, so it has to pick its
instructions when it runs.

## Libraries

4+2, one thread of a Xeon with GFNI and AVX-512, load average about 2 on 32 cores. Medians of nine batches,
buffers allocated beforehand, no checksums.

| Library | Rebuild one slot | Encode 4 x 1 MiB | Instructions | Builds with |
|---|---|---|---|---|
| ISA-L 2.30 (Debian's) | 1.6 µs, inverting each time | 261 µs | at run time | a system library; the `erasure-isa-l` crate needs autotools and failed without |
| **rustfs-erasure-codec 7.0** | 0.61 µs | 259 µs | at run time, GFNI too | cargo |
| ... its multiply kernel alone | 0.38 µs | 555 µs, a whole unit at a time | | |
| reed-solomon-erasure 6.0 | 1.0 µs | 585 µs | `-march=haswell`, fixed at build | cargo |
| reed-solomon-simd 3.1 | 280 µs | 722 µs | at run time | cargo |

rustfs-erasure-codec is as fast as ISA-L and needs nothing installed.

## Only its kernel

Weir calls the library's field arithmetic and SIMD multiply, not its `ReedSolomon` type. That type wants each
piece as one plain buffer, where slots have a checksum to skip every 4108 bytes; it must be kept for each k+m
to cache inversions; and it has paths that start a thread pool. Lagrange interpolation gives the weights for
any wanted piece, data or parity, in three lines and with no state. A test shows that the result equals the
library's systematic Vandermonde code, and the golden vectors came from a separate bit-by-bit implementation.

The bare kernel's 555 µs looked like a reason against it. Applied a slot at a time it is faster than that, even
with allocation and checksums added (`cargo run --release -p weir-erasure --example timings`, load about 5):

| Stripe | `rebuild`, one slot | `rebuild`, 1 MiB | `cut_row`, k MiB |
|---|---|---|---|
| 4+1 | 0.9 µs | 332 µs | 198 µs |
| 4+2 | 0.8 µs | 339 µs | 416 µs |
| 16+4 | 4.3 µs | 1,378 µs | 2,992 µs |

`rebuild` verifies its inputs, and the figures include that: its output gets a fresh checksum, so a damaged input
would otherwise come out looking good. A whole row takes too long for a thread that serves clients, so callers
cut it into slices and yield between them.
