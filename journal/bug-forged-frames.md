# A guest could forge a node's journal frames (S5)

**How it showed.** An independent review read the identities of the flash devices from `/status.json`, and wrote blocks that began like frames "of a later release". After the next crash, no node started.

**The cause.** Recovery scans a segment page by page, also where guests' slots once lay, and knows a frame by its device's identity. That was meant to be a secret, but status showed it.
It also came from a fast generator whose other numbers status shows, and from which it could have been worked out.

**The fix.** Status has 0 in its place, and every random number of a real process now comes from ChaCha12, seeded by the system.

**The test.** `status_does_not_give_away_the_identity_that_marks_a_devices_frames`. No test shows the generator's strength.

**The cost.** `identity` in `weir status --json` is always 0. Controllers and the store still know the identities of disks.

**What remains.** A device keeps its identity, so one that a guest has learned from the old release, or works out from its generator, stays of use until the device is formatted again. `docs/security.md` says how.
Changing it in place would invalidate every frame, and the old release could then not be gone back to.
