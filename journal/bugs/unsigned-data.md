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
Twenty random seeds get their credentials under load, so that their faults meet the signing. The check for a read that began unsigned got [its scenario](../tests-that-guard.md) later.

## Reads before the rewrite

A review of the admitted limits at 4c34823a counted it as a bug that a read believed the piece that it got. A gateway with credentials now asks every piece of an unsigned extent (`gateway/fetch/compared`), for data, map pages, bitmaps and tags alike.
It believes k + 1 pieces that agree, since k of them are honest. So the cleaner can no longer sign false bytes either.

If the pieces disagree and none is outvoted, the read waits. An error was rejected, because an unreadable page of the map is replaced by a placeholder, and its blocks are lost. The cost is two to six reads for one, with no hedging,
until the extent has been rewritten. And 2 copies that differ, or a 4+1 stripe with wrong parity, now hold up reads that may have been right.
The tests are `a_false_piece_of_data_that_was_written_unsigned_is_read_around_before_that_has_been_rewritten` and the two after it.

### That lost the intact pieces of a broken stripe

An independent test of the stored data at 4f884d3a took two pieces of an unsigned 4+1 stripe. The blocks on the other three gave EIO too, in 3 of 3 runs, where 0.3.0 served them. The comparison demanded k answers even if the wanted piece had answered.
That piece is now believed whenever no more than k are at hand, since nothing can then contradict it. That costs nothing, and the test is `an_unsigned_stripe_that_has_lost_too_many_pieces_serves_the_blocks_on_the_others`.

## What is left

**A liar with no piece to compare with is believed.** The other pieces are away, so the policy's failures are used up. Its twin is the run in which the same bytes are true, and there a read, a repair and a takeover are promised to go on.
That also holds for the end of a signed log, since a signature cannot show that no later slot was written.

**A stripe that has lost a piece and has a false one too waits for the former.** Five pieces of 4+2 that disagree give five different rows, one for each piece that is left out. Each is what one liar would leave, so any choice is wrong in four runs of five.

## The end of an unsigned log

One liar could change the end of an extent that was open when the cluster got its credentials. Either the short copy denies an acknowledged append, or the long one has made one up, and nothing stored tells which.
We had let the shortest authoritative copy decide, since to wait stops every volume that had a write in flight. But waiting is right in both runs, and a gateway that is stopped in good order leaves nothing open.

`decide_unsigned` now ends such a log unaided only if every copy that has not been given up answers with the same length. Takeovers and the controller's rescues both use it. Otherwise the volume waits for `weir volume accept-loss`.
The word keeps the longest copy, less what two authoritative copies both lack, since one of those is honest. A plain vote was rejected, because it would overrule the lone long copy that keeps the data when two disks have gone back.

It costs one command for each such volume, once in a cluster's life. With 2 copies the word can still keep slots that a liar has made up, so status says to forget a node that is not trusted first.
The tests are `a_node_that_denies_the_end_of_an_unsigned_log…` and two in `log_end/tests.rs`. The seeds that get credentials under load now give the command when status asks for it, and their checkers still allow no loss.

## Signed copies were not compared either (P27)

A false copy with signatures is never served, but it counted as a copy until something read it. The loss of the true one then cost its blocks.

Having a gateway examine every such extent needs no new code. But examinations go one at a time, so that false alarms cost little. A cell of 500,000 extents in copies would need one every 2.4 s, of up to 3 GiB,
and a real dispute would wait behind them. So a node compares the copies, as it checks a stripe's parity, and a gateway is asked only if they differ. Nodes of version 9 refuse that call, so it begins with `weir upgrade finish`.
A scrub now sends all copies but one over the network. Its effect on speed was not measured.

**A read whose pieces disagreed also said that nodes were out of reach,** since it shared their kind of failure. It has one of its own now, which waits in the same way. `a_read_of_unsigned_pieces_that_disagree_without_a_majority_waits_until_the_liar_is_stopped` checks both warnings.
