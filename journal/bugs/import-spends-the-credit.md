# An import spent the credit of an outage

**How it showed.** An independent test of backups at 7384e329 killed the controller during an import. The gateway had 902 MiB of credit, and the mover fetched about as much in 15 s. The imported volume's reads then hung, and so did an ordinary guest's writes of 40 KiB a second.

**The cause.** Without a leader a mover goes on with hydrations, since guests wait for those. But it also went on with their background copy, which drew on the credit of the guests' gateway.

**The fix.** While its controllers are away, a gateway gives a supply to the reads that wait for it, and logs it only if a trim or a write needs that. The rule is the gateway's, since a mover notices an outage many seconds later. A mover also starts a hydration again that fails during an outage, which nobody did before.

**The cost.** During an outage, each read of a missing block fetches its chunk of 1 MiB anew. A mover of 0.4.0 keeps offering such chunks, and serves no more of that volume's reads after 16 of them.

**The tests.** `guests_go_on_without_controllers_beside_an_import` in `scenarios::backups::turns` failed before. `a_guest_reads_on_after_its_target_has_failed_during_an_outage_of_the_controllers` is in `scenarios::backups::hydration`.
