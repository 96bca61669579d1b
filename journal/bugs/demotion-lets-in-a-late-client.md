# A client whose handshake was under way got into a demoted volume

**How it showed.** An independent test of clients at 7384e329 froze a volume's owner, began to connect, and demoted the site. The client got in, and read old bytes after the other site had acknowledged a write.

**The cause.** The controller refuses to record a use of a closed volume, and evicts the uses that it has recorded. This client's use had been recorded, but it had not reached its shard. The gateway applied an eviction of single connections only to the shards.

**The fix.** A handshake remembers the connections that have been evicted from its volume, and is turned away if its own is among them. That mends `weir volume evict` for such a client too.

**Other options.** Barring every handshake of the volume would need a new kind of eviction, and could turn away a client that came after the demotion was called off. The fix costs nothing.

The test is `a_demotion_turns_away_a_client_whose_handshake_is_under_way`.
