# One dead link stopped a hydrating guest

**How it showed.** An independent test of backups at 7384e329 cut the link between a guest's gateway and the one of two movers that had its import. A read had no answer in two minutes. The shipment had no setback, and status no warning.

**The cause.** The mover called the volume's owner again and again, and never reported that as a setback. So it kept its lease, and the leader saw no stall.

**The fix.** A mover gives the shipment back once it has failed for 10 s to reach a gateway that the controller still calls the owner. Another mover gets it, and otherwise status says why. Without a controller it keeps trying, since nobody else could be given the work.

**The cost.** The guest waits for about 16 s. With only one mover it waits until the link is mended, since movers use no relays.

**The tests.** `a_hydrating_guest_goes_on_if_one_of_two_movers_cannot_reach_its_gateway` in `scenarios::backups::setbacks` failed before. `status_says_within_a_minute_that_the_only_mover_cannot_reach_a_hydrating_guest_s_gateway` is beside it.
