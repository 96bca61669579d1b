# The manual's steps for a new machine and a second site stopped halfway

Independent tests of a deployment and of the operator's tools found these at 4c34823a.

- The runbook's steps for a replaced machine left its node out. They were older than the rule that only a command changes a node's disks, and now end with `weir node rejoin`. A test in `deployed.rs` runs them.
- The second site's script failed with "cannot shrink" for ever after the first site had rolled back to a smaller size. It now stretches the layer to the copy's size, for which QEMU writes zeros over what the backing volume has there. Only skipping the growth would have left old bytes, which a later growth would have shown.
- The changelog listed `--complete-migration` as working at once, but it needs the finish. It now says so. Until then, the target's first write ends the source's attachment.

**Test.** `real::recipes` runs the second site's script, though not after such a rollback.
