# A tenant was shown the mover's URI, and wrote to a standby

**How it showed.** An independent test of clients at 7384e329 took the attachment that the API showed for a closed volume. With a tenant's credentials it read zeros from a half-restored volume, and wrote to a standby, which kept those bytes through a switchover.

**The cause.** A gateway let in whoever had the token, reports hid tokens only from onlookers, and only an attach looked at whether the volume was closed.

**The fix.** With credentials, a closed volume admits only the role `mover` under the attachment's own name. No report shows its attachment, and lists of clients hide the token. A detach leaves it alone.

**Other options.** Showing the attachment without its token, and refusing the detach, would fail a platform's detach after a switchover whenever a round is under way.

**The cost.** `volume show` no longer says that a mover is attached. `volume clients` still lists it.

The tests are `nobody_is_shown_the_mover_s_attachment_and_no_command_ends_it` and `a_closed_volume_admits_nobody_but_its_mover_even_with_the_token`.
