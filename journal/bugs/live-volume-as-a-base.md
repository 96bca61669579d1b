# Any tenant could end every gateway with one request

**Who found it.** An independent test of clients at 7384e329.

**How it showed.** A tenant opened its own snapshot, and asked for `qemu:dirty-bitmap:NAME@a/ANCHOR` with the anchor of its live volume. The gateway that owned the volume aborted with "only snapshots are compared". The tenant could repeat that at each gateway.

**The cause.** The gateway checked that the base's *text* looked like a snapshot's name. But an anchor leads to its volume whatever the name is. The engine asserted what the front had not checked.

**The fix.** The base that was *found* must be a snapshot, and the check of the text has gone. The engine answers an outline of anything else with an error.

**The same kind elsewhere.** We read the other assertions, `expect`s and `unreachable!`s of the gateway, of the NBD and NVMe crates, and of the engine's requests and reads, about 45 in all, by their lines and not by tracing every caller. This was the only one whose condition a client names.

**Beside it,** only one of the three ways to open an export took `?background` off its name, so such an export offered no changed blocks. All three do now.

**The cost** is none.

**The tests** are `the_anchor_of_a_live_volume_is_no_base_and_no_export_to_compare` and `a_background_export_has_its_changed_blocks`.
