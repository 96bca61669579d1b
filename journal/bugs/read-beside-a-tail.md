# An ended attachment's write appeared after the next guest had read the block (P11)

**Who found it.** An independent test of the fixes at e888aaf1, in four of four runs. No release has it.

**How it showed.** A gateway died with an unanswered write that two of three copies had. `weir volume attach --force` returned, and those two nodes went down. The new guest read the block's old bytes.
Its gateway restarted as the nodes returned, and the block then had the ended attachment's bytes.

**The cause.** To shorten [a wait after a takeover](reads-wait-after-a-takeover.md), an owner that had nowhere to copy the log's tail served reads of all other blocks. It knew the tail only from the copy at hand.
The silent copies may be longer, with writes to any block. The end of the log had not been saved yet, so the next owner was free to keep those. The change had not been put to the model of the takeover.

**The fix** undoes that change. An owner again serves nothing until it has settled the end of the log.

**The cost.** If two of four nodes are dead, and a volume with 3 copies changes gateways while it is being written, all its reads wait until those nodes return or count as lost.

**The test** is `an_unanswered_write_does_not_appear_after_the_next_owner_has_shown_its_block`.
