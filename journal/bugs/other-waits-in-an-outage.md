# New seeds find requests that wait in an outage of the controllers

**This is open.** Requests wait until a controller is back. None fails, and no answer is wrong.

**Found by** 400 new seeds of `weir-sim sweep --outages` after the work on speed, from 84000000 on. Five failed: 84000015, 84000066, 84000138, 84000175 and 84000388. In each, a read waited outside the stated limits.

**Whether it is new.** 9c66a668 failed 4 of 946 seeds from the same start, three of them with reads. So such waits are older. The counts are too small to say whether they have become more common.
The leader now lets renewals wait for up to 20 ms, which is the change that we would look at first.

**What is known.** In the first two seeds the owner keeps asking for pieces that their nodes no longer have, and cannot fetch the extent's new layout. In the second, the volume had just been given another policy.
Replaced pieces are meant to stay until every reader has confirmed the move, unless the cell is short of room. We did not find out why they had gone. The other three seeds show no such repeated failure, and were not traced.

**No fix was tried.** The test `reads_go_on_in_an_outage_although_their_extent_has_just_been_moved` runs the first seed, and is expected to fail. It depends on that schedule.
