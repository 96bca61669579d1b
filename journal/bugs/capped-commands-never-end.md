# Under a low cap, NVMe commands were sent back for ever

An independent test of the clients found this. Eight hosts read with 128 requests each under a cap of 36 op/s, and after 25 s no read was answered any more. Two long zeroings of one host did the same. Release 0.3.0 ends both.

**Cause.** A command that has waited for 25 s is sent back, but stays in the cap's line and pays. Its repeat joined the end of a line that was as long as before, so the whole cap went to commands whose results were thrown away.

**Fix.** Once a command is overdue under a cap, its controller begins only half as many of that kind at once, and holds the others, which costs the cap nothing. Each command that ends within 5 s allows one more (`front/nvme/window.rs`).

To give the repeat the result of its first try was rejected. A new command looks like a repeat, and could then get bytes from before another's write.

**Cost.** Held commands are sent again whenever half of the window is free. The line must still have time for one read and one write of each host in 25 s.

## A discard of many ranges

The same test had a discard of 256 ranges beside 64 reads, under 500 op/s. Each range waited through the whole line, the command was sent back after 25 s, and its repeat began at the first range. Under a cap, the ranges now wait together.

**Tests.** These in `gateways::linux_hosts` failed without the fixes: `reads_end_although_the_line_at_a_cap_is_longer_than_a_command_may_wait`, `long_zeroings_end_under_a_cap_that_has_time_for_only_one_at_once` and `a_discard_of_many_ranges_ends_while_reads_keep_a_cap_busy`.

## A contended write

On a shared volume, a refused write's place was held for 2 s. Its repeat lay for 6 s behind its host's capped reads, so a busy neighbour always got in first. Under a cap, a place that has lapsed now lasts twice as long the next time, up to 16 s.
Others' writes of those bytes wait for that long, also if the host dies. `a_contended_write_gets_its_turn_although_its_repeat_lies_behind_capped_reads` failed without that.

## Two holes in those fixes

An independent test at e0e66f8a found both.

| It showed | The fix | The test |
|---|---|---|
| Under a steady load, each free slot went to the host's next command, and the held ones starved | Once the window has been full, newcomers are held too until half of it is free | `later_reads_do_not_keep_passing_those_that_are_held_for_a_cap` |
| Under 8 op/s, the ranges of one discard made the line too long for any read | A discard has at most 2 s of the cap in line | `reads_go_on_beside_a_discard_that_is_too_long_for_its_cap` |

**The first is only partly mended.** Held commands get in as the host sends them again, in any order. In that test, 79 of 1,024 reads were still open after 120 s, in place of 766. Release 0.3.0 has none.
To send back only the oldest, as many as fit and one more, left 110. A fix would have to keep room for a particular command. `a_read_that_its_host_repeats_late_gets_its_turn_at_a_cap` is expected to fail. One command that needs over 25 s of its cap still never ends.

## A ticket keeps the command's place

Both were left because a repeat began anew. A command that is sent back under a cap now leaves a **ticket** in the cap's line, and its repeat passes free once that has been paid (`front/nvme/tickets.rs`).
A command that had begun is its own ticket. The repeat is still carried out afresh, so it cannot get old bytes. That deleted `window.rs`, and the line of discards.

We had meant to advertise queues and command sizes that the cap serves in 10 s, and to reset controllers when a cap falls. That fails in three ways:

- Linux allocates a controller's tags only at its first connect (`nvme_tcp_configure_io_queues`). So a reset neither shortens its queues nor lengthens them again.
- The hosts of a shared volume have one cap, and each would be told that it has all of it.
- A short queue would also have limited what a burst can do.

**Cost.** While the line is over 5 s long, a write's data is sent at least twice, and again every 12 s. A command that was sent back after it had begun is carried out twice, and pays once.
Before `weir upgrade finish`, a gateway that does not own the volume cannot tell the owner of a ticket, so its repeats wait in the line again.

**Tests.** `a_read_that_its_host_repeats_late_gets_its_turn_at_a_cap` now passes. `commands_that_each_need_a_minute_of_their_cap_end_in_that_time_and_no_sooner` and `every_command_of_four_full_queues_ends_in_its_turn…` are new.
