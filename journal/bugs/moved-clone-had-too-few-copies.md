# A moved clone had too few copies

An independent test of moves at 7384e329 found this. A clone with three copies moved, two nodes died, and 16 to 91 MiB were lost.

**Cause.** Its template had come to the new cell with a clone of two copies. The conversion to three was background work, and the move called the copy whole without a look at it. The same held for a template that was degraded.

**Fix.** A copy is whole only once nothing that its snapshots refer to is being converted, is degraded, or waits for a recheck. The directory asks again just before the departure. [The design](../copies-as-good.md#when-the-original-goes) says why the last step asks for less.
To copy the template again with the stronger policy would also have worked, and would have kept two copies of it for good.

**Cost.** The volume stays closed while its template is converted or repaired. The move says so, and can be called off. It fails if the conversion finds no room for a minute.

**Tests.** `moves::soundness::a_clone_arrives_only_once_its_template_has_the_clone_s_policy`, `a_volume_stays_while_the_template_that_it_would_build_on_is_degraded`, and the seeds of `--mixed`.
