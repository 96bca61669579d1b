# A change of policy that could not fit was accepted (H10)

**How it showed.** An independent review asked for 3 copies and 4+2 on six nodes that were three quarters full. The conversion never ended, and other volumes got ENOSPC.

**The cause.** The check took the stripe of a policy that no volume had yet to be possible. And it counted raw bytes, though on unequal nodes a wide scheme needs the small ones.

**The fix.** The new policy's stripe is evaluated first. The check then takes the extents out of the space map, and asks what share of its own free bytes each new scheme would need.
The shares and the reserve must add up to one at most, unless the data takes no more room than before.

**The tests.** Those in `state/tests/conversions_that_fit.rs`. One tries 40 shapes, and also asserts that the change is accepted while most of the room is free.

**The cost.** On unequal nodes the check is cautious, and may refuse a conversion that would just have fitted.
