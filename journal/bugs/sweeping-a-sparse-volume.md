# Sweeping a very sparse volume freed nothing

**Who found it.** The scenarios of full cells, when they were [run at version 10](../cleaning-at-version-10.md#version-10-does-not).

**How it showed.** Before an upgrade from 0.3.x is finished, a wholly full cell refused the overwrites of a volume with one block in each leaf.

**The cause.** The sparsest victims were the volume's own checkpoints. The sweeper had their leaves stored again in the order in which it met them, and a small cache forces a checkpoint after every 128.
Each of those stored about a hundred index pages too, which took as much room as the victims gave back. A round also ended as soon as it had freed 32 slots, so it seldom got to an extent with blocks.

**The fix** took three steps, each run with the ones before.

| Step | What the test then did |
|---|---|
| A round goes on until it frees twice what the last checkpoint took | The room still ran out for good |
| The pages of all victims are moved at the end of the round, in the order of their keys | The cell filled to its brim, but a round took tens of seconds, and overwrites waited too long |
| 64 leaves are loaded at once | It passes |

**The cost.** A round remembers up to 65,536 keys. Only a cell at version 10 is affected.

**The test** is `a_full_cell_takes_overwrites_of_such_a_volume_before_the_finish_of_an_upgrade`.
