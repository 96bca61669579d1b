# A small node that joins takes the headroom for repair

**How it showed.** An independent test of the core at 7384e329 filled fourteen nodes of 48 spindles each. A small node joined, and status offered far more than it had brought. Once that was written and one node had died, its pieces were never all rebuilt,
and writes were refused. Cells with 24 or 36 spindles a node were still repaired.

**The cause.** `measure_members` lowers the largest piece to suit the new node. `Account::measure` then lowers each spindle's allowance for odd room, although the large pieces are still stored.

**It is open.** No fix has been tried. The allowance should follow the largest piece that is stored, as `held_back_bytes` does. The accounts must then be measured again whenever that changes, also while a new leader loads its extents.

**The test.** `spindles_keep_their_allowance_for_odd_room_while_large_pieces_are_stored`, among the placement's tests of admission, is expected to fail. It shows the room that the space map wrongly offers, and not the failed repair, which took gigabytes of data.
