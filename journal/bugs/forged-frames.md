# A guest could forge a node's journal frames (S5)

**How it showed.** An independent review read the identities of the flash devices from `/status.json`, and wrote blocks that began like frames "of a later release". After the next crash, no node started.

**The cause.** Recovery scans a segment page by page, also where guests' slots once lay, and knows a frame by its device's identity. That was meant to be a secret, but status showed it.
It also came from a fast generator whose other numbers status shows, and from which it could have been worked out.

**The fix.** Status has 0 in its place, and every random number of a real process now comes from ChaCha12, seeded by the system.

**The test.** `status_does_not_give_away_the_identity_that_marks_a_devices_frames`. No test shows the generator's strength.

**The cost.** `identity` in `weir status --json` is always 0. Controllers and the store still know the identities of disks.

## Devices that the old release formatted

They kept an identity that a guest may have learned, and changing it would have invalidated every frame. So once version 9 is on, the journal's device gets a secret in a spare part of its label, which
marks all frames from the next segment on (`node/store/commit/secret`). A segment is read by the mark of its first frame, where no slot ever lies. `a_guest_that_knows_a_devices_identity_cannot_forge_its_frames` fails without that.

**The cost.** The label and the membership have a new field each, and the old release refuses such a node's disks. A segment from before the secret whose first frame is damaged is read only by its summary.

**The limit.** Until `weir upgrade finish` the old release must be able to read every frame, so nothing can change before.

## Segments from before the secret

**How it showed.** An independent review showed that such a segment was still searched by the old mark if it had no summary, until its first page had been written again.

**The fix** has three parts, since a scan reaches a guest's bytes in three ways (`node/store/commit/outdated`).

- It goes on behind the last frame. So before the first frame with the secret, each segment in use gets an end mark there. The node knows the place, and need not trust a scan for it.
- A torn commit leaves the old first frame before new slots. So a free segment's first frame is replaced by an end mark before the segment is used.
- It steps over a frame whose header has rotted. So compaction empties the old segments at once, even on an idle node, and a restart takes that up again.

**The tests** are in [`forged_frames.rs`](../../crates/roles/node/tests/node/forged_frames.rs). Two of them cut the power at random, eight times for each of 100 seeds.

**The cost.** Once for each journal, a commit waits for a page to be read or written in each segment, and what is live in the journal is copied. Old segments no longer make up for a table that has gone back.

**What remains** takes damage to flash in the moments until those segments are erased: both copies of a frame's header, in a segment without a summary. A journal that is short of free segments takes longer.

**Rejected.** Emptying and erasing alone leaves the first way open meanwhile. Zeros in the place of an end mark would hide a head whose first frame has rotted, which is looked for only in the first segment that seems empty.
