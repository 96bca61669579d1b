# A move built on a damaged template, and deleted the sound original

An independent test of moves at 7384e329 found this. A held snapshot that was whole gave errors for 8 MiB after its volume had moved.

**Cause.** The copy began with any snapshot of the template's identity, although the cell knew that it had lost blocks. Only the last snapshot was compared, which mended the volume and none of the others.

**Fix.** No copy begins with a snapshot that has lost blocks, whether for a move or for a mirror. The template is copied again, and later clones share the new copy. A move whose copy loses blocks on the way fails.
[The design](../copies-as-good.md#a-base-with-lost-blocks) has the ways to mend a base that were turned down.

**Cost.** One lost block makes the whole snapshot be copied again. The damaged one stays for as long as its clones do.

**Tests.** `moves::soundness::a_template_that_has_lost_blocks_is_copied_again_for_the_next_clones` and `a_copy_that_loses_blocks_before_the_departure_is_given_up_and_the_volume_stays_as_it_was`.
