# A tenant's volume could keep a clone from moving

An independent test of clients at 7384e329 found this. The move neither ended nor failed, and the clone stayed closed.

**Cause.** A template's copy was named after its snapshot's identity, which the API shows. If a volume in another cell had that name, the mover could open neither.

**Fix.** The name is drawn at random. A copy that is under way is found by its shipment, and a finished one by its identity as before. To reserve the prefix would have refused names that volumes may have already.

A clone that waited for another move's template would also have waited for ever once that move was called off and the original deleted. That was only read. The shipment now ends with the move, and the other clone begins its own.

**Cost.** What that shipment had copied is copied again.

**Test.** `moves::soundness::no_volume_s_name_keeps_a_clone_from_moving`.
