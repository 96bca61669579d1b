# New seeds found reads that waited in an outage of the controllers

**Found by** 400 new seeds of `weir-sim sweep --outages` after the work on speed, from 84000000 on. Five failed, each with a read that waited outside the stated limits. No answer was wrong.

**A wrong guess.** We suspected the 20 ms for which the leader lets renewals wait. It had no part in any of the five. A trace of each failed read showed two causes.

## A returning leader recalled the leases of running gateways

Seeds 84000138 and 84000175 lost the controllers a second after a pause of 25 s had ended.

**Cause.** By the leader's books, every lease is over after a long outage, although the gateways have been living on the recorders. One second of silence then had a lease recalled and a credit ended, and half of that second could be from before the pause.
A gateway that is still waiting for a frozen standby takes about as long to find the leader. Its next renewal would have mended all that, but the second outage came first, and the recorders had struck it off.

**Fix.** Unless somebody waits for one of its volumes, a gateway must have been silent for 4 s before its lease is recalled. That is what it takes with no outage. If somebody does wait, the recall comes as soon as before.

**Cost.** After an outage, the idle volumes of a gateway that has really died are adopted up to 3 s later.

**Test.** `reads_go_on_in_a_second_outage_although_their_gateway_was_slow_to_find_the_leader`.

## The simulator lost news in a way that no gateway can

In seeds 84000015, 84000066 and 84000388 the owner kept asking for pieces that were gone. In each, the simulator had had it overlook the news of a snapshot's flush, between 4 and 30 s before the outage. That is planted to reach the code which asks the controller for an extent that has gone.

The gateway still confirmed the news, so the leader rightly freed the pieces. Real news is lost only with a gap in its numbers or a change of term, which makes the gateway fetch all layouts again.

**Fix.** The seeds with outages no longer plant this, and all other seeds still do. We did not make the planted loss leave a gap, since the code that it is meant to reach would then hardly ever run.

**Test.** `reads_go_on_in_an_outage_although_their_extent_has_just_been_moved` runs the three seeds, though their schedules have changed since.

## What was run afterwards

All five seeds pass, and so do the first 19 from 84000000 on. The machine was too busy for the other seeds of those 400, so the rate of such waits has not been measured again.
