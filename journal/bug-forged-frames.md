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

**The limits.** Until `weir upgrade finish` the old release must be able to read every frame, so nothing can change before. A segment from before it is read by the old mark until its first page has been written again.

**An independent review** cut the power at random before, during and after the switch, and lost nothing. It showed the second limit in `frames_that_a_guest_has_forged_before_the_secret_do_not_count_after_it`,
which is expected to fail. That takes a segment without a summary. Emptying all old segments at the switch, and erasing their first pages, would shorten that time to seconds. It has not been tried.
