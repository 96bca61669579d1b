# An old store gave out extents before it was exposed (M1)

**How it showed.** An independent review put back a store that was a few seconds old while a gateway was waiting for an extent. The gateway got one, and acknowledged writes into it. The nodes then refused
both stores, and the documented remedy, a backup and a restore of the right one, lost those writes.

**Cause.** Only a grant waited for the nodes' word. Every other call was answered unless somebody had already exposed the store, and `Open` does not say what its caller has seen.

**Fix.** A term has one notion of being validated (`controller/membership/validation`), and until then it answers no lookup, claim, open, seal, commit or command, and calls no node. An owner's calls also wait for its
first renewal of the term. A gateway now remembers the version of each extent that it is given, so that its renewal exposes a store that lacks the extent.

**Tests.** `an_owner_that_is_waiting_for_an_extent_gets_none_from_an_old_store` and `a_store_that_no_node_has_validated_finds_no_volume_and_takes_no_command`.

**Cost.** After a failover, writes that need an extent and new connections wait for two heartbeats from nearly every node, and for one sync on three. A failover while as many failure domains are away as a volume has
copies now stops attached volumes too. See [late witnesses](late-witnesses.md).

**What was not enough.** Waiting only for the owner's renewal passes the review's script, but a gateway that knows no better than the store would still be served from it.

**What was left.** If the store went back by less than a heartbeat, one gateway could hold an extent that no node had heard of. [Nodes now save each extent first](unsaved-extents.md).

The random seeds now put in an old store and then the right one. They found that its listings denied snapshots which existed, so those wait for validation too.

**An independent review of the fix** read every call for a way round the validation, and ran old nodes and gateways under this controller, and the reverse. An old store still confirmed a gateway's release of a volume. The right one then
named an owner that had given it up, and reads through other gateways waited for ever, as a random seed showed. A release now waits for validation. Also, the clock of deleted volumes
ran on while the cell took no commands, so one was purged that nobody could have brought back. It now stands still (`time_in_which_no_volume_can_be_undeleted_does_not_count`).
