# One node could falsify data that had no signatures, and a scrub found nothing (S2)

## The problem

Only extents that were opened with credentials, from version 9 on, had a key. Nothing rewrote the others, so a golden image or a cold disk stayed unsigned for good.
An independent review changed a byte in one of three copies and made its checksum fit. The gateway served it. A scrub found nothing, since it checked each copy only against itself.

## Options

None but the last was built. Each of the others fails on an argument, and not on a number.

| Option | Why not |
|---|---|
| The cleaner takes unsigned extents as victims, as the review proposed | It changes the map, and a snapshot's map never changes. So it misses the data that lives longest: templates, their clones and deleted volumes. Every idle volume would also need an owner |
| A node signs while it converts the extent, with the job that exists for new policies | It is the least code. But the worker and its checker would learn the key, and could then forge that extent for ever |
| The controller keeps a hash of each slot or row | A read of one block would have to fetch a row, or the records would grow by a hash for each block |
| **A gateway rewrites the extent under the same number, and the key comes with the new layout** | Chosen |

The chosen way is an ordinary rewrite whose worker is a gateway. It reuses the pace, the placement and the switch of conversions, the reader of examinations, and the cleaner's writer.
No map changes, and nobody need own the volume. It costs one read of all pieces and one write of new ones, through a gateway.

## Who is right when pieces disagree

Signing false bytes would make them true for good, so the gateway first reads every piece. Two different rows of a code with k data pieces share at most k - 1 units.
So a row that a pieces of n agree on is the only candidate once 2a >= n + k. That is two of three copies, five of 4+2, and all the pieces of 2 copies or 4+1.
Without such a majority nothing is signed or rebuilt, and status names the volume. A scrub has unsigned copies compared in the same way, and that needs no new format.
As a side effect, a false data piece of an unsigned 4+2 stripe is now rebuilt. It used to be only reported.

## What had to be thought of

- An extent's key could never change before. A read that began unsigned may end with slots of either layout, so it is thrown away and repeated.
- The new pieces of a stripe get no provenance. A restore would otherwise take them for the unsigned extent, without their key.
- A finding by majority was at first recorded as a disagreement, to be cleared once the examination was complete. One slow piece would then have left the extent unsigned for good. Only a tie is recorded now.
- An order that got no answer held its room for 20 minutes, however small the extent. Seed 81100187 with `--signed-late` at 16328f8d showed that. The gateway stopped one of its threads 0.1 s after the order, which probably ended the work. The limit now grows with the extent, from one minute.

## How it was checked

The review's scene was run on real processes with TLS: 0.1.0 made the cell, 0.2.0 wrote 8 MiB before its `upgrade finish`, and this release took over.
All of it was signed within 3 s of the finish, and the altered copy was read around. Without the finish, a scrub found six false pieces and had them rebuilt. Each case ran once.
Twenty random seeds get their credentials under load, so that their faults meet the signing. No test is known to fail without the check for a read that began unsigned.

## What is left

These are limits, and the manual has them. Until an extent has been rewritten, a read believes the piece that it gets. An extent that is open when a cluster gets its credentials can still lose its last append to one liar.
A stripe that has lost a piece and has a false one too waits for the former.

## Signed copies were not compared either (P27)

A false copy with signatures is never served, but it counted as a copy until something read it. The loss of the true one then cost its blocks.

Having a gateway examine every such extent needs no new code. But examinations go one at a time, so that false alarms cost little. A cell of 500,000 extents in copies would need one every 2.4 s, of up to 3 GiB,
and a real dispute would wait behind them. So a node compares the copies, as it checks a stripe's parity, and a gateway is asked only if they differ. Nodes of version 9 refuse that call, so it begins with `weir upgrade finish`.
A scrub now sends all copies but one over the network. Its effect on speed was not measured.
