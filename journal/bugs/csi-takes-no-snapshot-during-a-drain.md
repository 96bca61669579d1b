# CSI took no snapshot during a drain

**How it showed.** An independent test of clients at f40d404d drained a cell with an attached claim, which stays there for as long as its pod runs. Every VolumeSnapshot of it failed, although an operator's snapshot worked.

**The cause.** The driver keeps each snapshot in a clone, and a cell that is being drained refused all clones.

**The fix.** A clone can be asked for as `idle`, which says that it will get no client. A drained cell takes such a clone, and moves it on like any other volume. The driver asks so after a refusal.

To take all clones was rejected, since most are attached at once and would keep the drain from ending. So was a plain snapshot, which would not outlive its volume.

**What it cost.** A field of version 12 in two calls. Each such snapshot is copied to another cell, and cannot be restored until it is there.

**The test** is `an_attached_volume_gets_a_snapshot_while_its_cell_is_drained_which_then_moves_on` in `real::csi::controller`.
