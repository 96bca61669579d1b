# One dead link stops a hydrating guest

**How it showed.** An independent test of backups at 7384e329 cut the link between a guest's gateway and the one of two movers that had its import. A read had no answer in two minutes. The shipment had no setback, and status no warning.

**The cause.** The mover calls the volume's owner again and again, and never reports that as a setback. So it keeps its lease, and the leader sees no stall.

**It is open.** No fix has been tried. The mover should give up after some seconds, so that another gets the work.

**The test.** `a_hydrating_guest_goes_on_if_one_of_two_movers_cannot_reach_its_gateway` in `scenarios::backups::setbacks` is expected to fail. With the link, the read is answered.
