# A change of a cap refilled its burst

**Found by** an independent test of caps at 4c34823a. Lowering a cap from 50 op/s to 40 let 2,484 reads through in 2 s.

**The cause.** A change threw the buckets away, so that a debt from a low rate would not outlive that rate. A new bucket is a full one.

**The fix** keeps what has been used of the burst, and drops only the debt beyond it. It costs nothing.

**The test** is `a_change_of_a_cap_does_not_refill_its_burst`. Without the fix it counted 484 reads where 80 are due.
