# A mover that could not work kept the work

**How it showed.** Independent tests of backups and of mirrors at 7384e329 killed the gateway of one of two movers. A backup of 4 MiB and a move of 1 MiB then stood still for minutes, beside the idle mover. A mover that had lost its mount kept an instant restore in the same way, and its guest's read had no answer.

**The cause.** The leader put a failed shipment off for 1 s, and remembered nothing of the mover. That mover's next call was held for the same second, so it was the first to ask again. A command's question had only one try, at any mover.

**The fix.** Work and questions go to the mover that failed at them longest ago. A mover also checks its gateway's name, since one with a wrong `--gateway` let a move begin and then kept the volume closed. [The design](../taking-turns.md) has the other options.

**The cost.** A mover that has failed once gets none of that lane's work for a minute, while another runs. Each mover opens a connection to its gateway every 5 s.

**The tests.** `a_backup_passes_from_a_mover_whose_gateway_is_dead_to_a_sound_one` and `an_instant_restore_passes_from_a_mover_that_has_lost_its_mount_to_a_sound_one` in `scenarios::backups::setbacks`, and `a_move_passes_from_a_mover_whose_gateway_is_dead_to_a_sound_one` in `scenarios::moves::movers`, failed before. The same files have tests of a frozen gateway, a command and a wrong name.
