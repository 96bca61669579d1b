# A use remained after an eviction of all clients

**How it showed.** Twice in recorded runs, `weir volume evict --all` succeeded, and the rollback after it was refused for a client that had not said goodbye. [The second time](../check-of-merges-and-moves.md#the-last-runs) all nodes had been frozen.
The logs of the first are lost. No data was at risk, and a second eviction would have helped.

**The cause.** While the recorders cannot save, a gateway [repeats each use](unsaved-use-was-forgotten.md) twice a second, with its end if it has one. The leader gave the absent client up, and the next repeat put it on record again.
The gateway's log has no evicted client and no later connection, and the refusal came 0.2 s after the nodes had woken, which fits that.

Reading for the same kind gave two more ways:

- The end of a connection could still be on its way when the gateway answered. The leader then kept the use if any client was connecting.
- A client that gave up while its handshake waited was let in afterwards, and counted as absent although it had never had the volume.

**The fix.** A gateway answers an eviction of all clients, or of a tenant's, only once its earlier reports have been answered. It then ends the absent uses that it was repeating, and waits for that too.
It no longer lets in a client that has closed its connection before the end of its handshake.

**Rejected.** The leader could refuse repeats that are older than an eviction. It would have to store that, or forget it at a failover, while the gateway knows of each entry anyway.

**The tests** are `an_eviction_ends_for_good_a_use_that_could_not_be_saved` and `a_client_that_gives_up_during_its_handshake_leaves_no_use`.
Both fail without the fix. The second at first let the client's close race with the end of its handshake, and so failed with 4 seeds of 12. A gateway must count such a client as absent, so the close now arrives first.
