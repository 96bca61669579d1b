# Asking for wider stripes turned stripes into copies

At 1f80aa91, `weir volume policy --stripe 10+2 --wait` succeeded on eight nodes, and the volume's raw space went from 107 to 192 MiB.

**Cause.** A policy may name a stripe that the cell cannot hold yet, so that the default works in a small cell. Its data then stays as copies. A change of policy followed the same rule, and converted the stripes that there were.

**Fix.** A change to such a stripe is refused, whether the cell has too few failure domains or too unequal ones. The usual stripe is still accepted where it costs no stripes, or comes with another number of copies.
Otherwise no volume of a small cell could go from two copies to three without naming a stripe. A new volume may still have any stripe, since nothing is converted, and status warns of it.

**Test.** `a_stripe_that_the_cell_cannot_hold_is_refused_before_anything_is_converted`.

## Replaced tests

The operator of the `--commands` seeds repeated a refused stripe for ever, which stopped 3 of 40 seeds. It now asks for the same copies without a stripe, as the refusal advises.
That policy must still be confirmed, and hold at every later look.
