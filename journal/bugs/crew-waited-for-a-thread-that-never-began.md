# A crew waited for a thread that had never begun

**Who found it.** `parts_land_in_order_whatever_their_number_and_alignment` hung once, in a whole run of the tests on an overloaded machine. The code was that of 7384e329.

**How it showed.** A debugger found the loop asleep, with a large write under way and no thread at work on it.

**The cause,** which was inferred from the code and then staged in a test. A crew counts a thread as looking for work from the moment when it asks the pool for one. If another thread does the job and the loop ends, the pool drops the request, and the count stays.
The crew belongs to the loop's thread, so the next loop there leaves its first job to nobody. That takes several loops after another on one thread, as the tests have.

**The fix.** A request that is dropped takes its count back. It costs nothing.

**The test** is `a_thread_that_an_earlier_pool_has_never_started_is_not_waited_for`.
