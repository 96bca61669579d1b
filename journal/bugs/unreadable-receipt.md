# A node took evidence that it could not read for blank

An independent test at 4c34823a got older bytes, with no `accept-loss` or `--lose-data`. A blackout had destroyed one of two copies. On the other node's flash, the head of the last frame and its receipt both gave read errors.

## The cause

A start read bad sectors as zeros, and zeros meant that no receipt had been written. So the node vouched for a copy that lacked an acknowledged write. Twins had the same flaw.

## The fix

If a place for a receipt or a twin has a bad sector, and nothing whole can be read there, the node vouches for no earlier incarnation. The test is
`a_copy_is_not_intact_if_neither_its_last_frame_nor_the_evidence_of_that_can_be_read`.

Frames and tables needed no change, since the receipts and the other disks show when one of those is missing. A disk whose label cannot be read was already never called blank.

## What it cost

One bad sector among those 18 pages makes the node's open copies count as harmed after a restart, even if nothing was lost. If every other copy has failed too, the volume then needs `accept-loss`.

## What was rejected

Doubting the journal only if a page after its last frame is unreadable too would miss a frame that holds wrong bytes.
