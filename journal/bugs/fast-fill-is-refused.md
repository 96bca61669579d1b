# A fill got ENOSPC seconds before it would fit

**Found.** An independent test of the known issues at 4c34823a got ENOSPC at 576 of 648 MiB. All of it fitted 3 s later.

**Cause.** New blocks waited only if garbage or open extents could lift the cell above their floor. What encoding would free was counted only for overwrites.

**Fix.** They also wait if that gain would lift it: for 3 s in any case, and for up to a minute while stripes are being built. The gain admits nothing by itself, since its stripes may never find a place.

**Cost.** A write that is refused in the end may learn so later.

**Two more cases.** New blocks did not wait for rebalancing, and now do so in the same way. And the encoder hurried only once room was tight, which it never is where half of it is reserved.
It now hurries whenever new blocks are waiting for it. Calling such a cell tight would have been simpler, but its hot data would then always be encoded at once.

**Tests.** `scenarios/space/fast_fills.rs`, and `new_blocks_wait_for_rebalancing_that_will_make_their_room`.
