# Writes that waited held up other guests' reads

**Found by** reading the gateway's budgets, in search of what [reads wait for after a loss](../spindles-after-a-loss.md), and then shown in the simulator.

**How it showed.** Writes that wait for room, for their pace or for a cap keep their part of the budgets. Once they had filled a tenant's or the gateway's, every other connection was held to 64 KiB, even if it only read from flash.

**The fix.** A read that finds those budgets full takes spare room, of which a tenant has 16 MiB and the gateway 64. That is counted apart, so it takes nothing from writes, and a read that finds room does not look at it.

At first a read also took it where only its own connection's line was waiting. Under a cap, small reads then overtook a large one for good, which `under_a_cap_a_large_read_gets_its_turn_beside_a_queue_of_small_ones` showed.

**The other option** was a lower limit for writes in the same budget. A flood of reads would then have shut out all large writes.

**The cost** is up to 64 MiB more in a gateway that is full.

**What is left.** A connection is read in order, so a read still waits behind a write on its own connection that has found no room. Reads that wait can fill the spare room.

**The test** is `reads_go_on_while_writes_that_wait_have_filled_the_gateway`.
