# A test forged new pieces when it meant to undo a forgery

The scenario `signing_outlasts_a_crash_of_any_role_and_leaves_no_piece_behind` passed at 7384e329 and failed at 1004cd15. The fault was the test's own.

## How it showed

When both gateways restarted 250 ms after the upgrade was finished, a later read gave an error. The other fourteen cases of that seed passed. The gateway logged a false slot with two suspects, in an extent of two copies.

## The cause

The test lets each node lie in turn. It flipped bits in every marked block on the node's disks, read the volume, and flipped them all again to make the node honest.
In the failing case the volume's log was flushed while the first node lied. The gateway read around the false slots and stored true ones, some of them on that node. The second flip made those false.
Once the next node lied too, both copies of an extent were false, and an error was the right answer.

We had suspected the changes to cold starts, to keys and to the version. A list of the extents before and after each flip showed the cause. Which change moved the flush to that moment was not traced.

## The fix

A forgery now remembers its places, and undoing it changes only those that still have the false bytes. So exactly one node lies at a time. The scenario passes at its own seed and at the next three. The product is unchanged.
