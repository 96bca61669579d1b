# `volume move --wait` failed for a move that had succeeded

**How it showed.** An independent test of moves and mirrors at 89c4ff3c renamed a volume just after its arrival. The command said "there is no volume", five times in five.

**The cause.** It looked the volume up by its old name, once to see where it was and once more to print it.

**The fix.** A move that is known to have succeeded needs no such volume, and the command finds what it prints by the volume's former identifier. The first attempt mended only the first look, and the tester's script still failed.

**What is left.** The command still fails if the volume has been deleted meanwhile, or if a new leader has forgotten the outcome as well.

The test is `a_move_is_reported_as_done_although_the_volume_has_been_renamed_since`.
