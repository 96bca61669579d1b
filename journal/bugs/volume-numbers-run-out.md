# Mirrors used up a cell's volume numbers

**How it showed.** A review at 7384e329 calculated it, and an independent test of mirrors measured that each round takes a number for each disk. A large cell could have made nothing after months or years.

**The cause.** The counter had 32 bits.

**The fix.** It has 64. [The decision](../volume-numbers.md) has the options, a failed attempt, the cost and the tests.
