# A mover that cannot work keeps the work

**How it showed.** Independent tests of backups and of mirrors at 7384e329 killed the gateway of one of two movers. A backup of 4 MiB and a move of 1 MiB then stood still for minutes, beside the idle mover. A mover that had lost its mount kept an instant restore in the same way, and its guest's read had no answer.

**The cause.** The leader puts a failed shipment off for 1 s, and remembers nothing of the mover. That mover's next call is held for the same second, so it is the first to ask again.

**It is open.** No fix has been tried. Work that has failed should be offered to the other movers first.

**The tests.** `a_backup_passes_from_a_mover_whose_gateway_is_dead_to_a_sound_one` in `scenarios::backups::setbacks`, `an_instant_restore_passes_from_a_mover_that_has_lost_its_mount_to_a_sound_one` in `scenarios::backups::setbacks` and `a_move_passes_from_a_mover_whose_gateway_is_dead_to_a_sound_one` in `scenarios::moves::movers` are expected to fail. Without the broken mover, each one's work goes on.
