# Cinder moved a guest onto an attachment that the guest's own write ended

An independent test of the platforms found this at 4c34823a, with Cinder 29's own API, scheduler and volume manager. An attach for h2 timed out, and landed later. The guest moved to h3 and then to h2, where it was given that leftover. Its next write on h3 ended it.

**Cause.** The first write of a migration's attachment ends all before it, and the driver reused one whatever its place. [drivers](../drivers.md) had judged that Cinder could not renew one, since Nova may ask again for the source's connection.

**Fix.** Cinder's records tell the two apart. An attachment with later ones is made anew if no record has its host, or if a reservation shows that the guest is moving back from a later one. That second case, after a failed detach, was not in the report.
It is ended with `if_unused`. If it has a client, a move is refused, and a call without a reservation gets the attachment as it is. A failed attach is also called off with the next report of free space.

**Cost.** Such a move makes two more requests.

**Tests.** `test_a_guest_does_not_move_onto_*` and `test_an_attach_that_was_given_up_*` in `drivers/cinder/tests/test_races.py` cover it.
