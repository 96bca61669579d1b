# A policy was confirmed while a snapshot still lacked it

**Who found it.** An independent test of the operator's tools at 7384e329.

**How it showed.** After a rollback or a flattening, `weir volume policy --copies 3 --wait` returned at once, while a snapshot of the volume had two copies. Two dead nodes then lost 17 to 69 MiB of it.

**The cause.** The change covers the volume and all its snapshots, but the figure that the command waits for counted only what the head can refer to. A head that has been rolled back or flattened does not descend from all its snapshots. Whether a volume is degraded had the same gap.

**The fix.** Both go by one span of extents for each creator, which covers the head and all its snapshots. A sum over the keepers would be as exact, but would go through the cold extents that are due once for every snapshot.

**The cost.** A volume's report looks at each snapshot's lineage. It went through the snapshots already.

**The test** is `a_volume_counts_as_converted_only_once_the_snapshots_that_it_has_left_behind_are`.
