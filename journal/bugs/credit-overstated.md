# Status stated more credit than could be written (P110)

An independent test of the operator's tools at c910624c wrote only 99.6% of `credit_bytes` without a controller. With the smallest extents, the simulator wrote 98.4%.

**Cause.** The figure was the groups' room on disk. That includes each slot's tag and checksum, each extent's rounding to a block, and a remainder that is too small to draw.

**Fix.** `Group::data_bytes` leaves those out, as if every extent were of the smallest size. So the figure is now up to 2% too low.

**Test.** `all_the_credit_that_status_states_can_be_written`.
