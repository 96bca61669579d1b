# Disks' names shifted, and the node did not start

An independent test of the nodes' disks at 4c34823a let a spindle die, and moved the other disks up by one name, as a reboot does with `/dev/sdb`.
If the flash got a spindle's name, the node exited. Otherwise `weir node rejoin` succeeded and did nothing, and the drain of a good disk never ended.

## The cause

A start took a disk's tier from its flag, and any member that did not fit stopped the whole node. And the dead disk kept the path that a good one now had, while every command knows a disk by its path. Each command chose between the two in its own way.

## The fix

A member's tier comes from its label, and one that has shrunk fails alone. An absent member whose path another has taken is renamed to `PATH.former`, so a path means one disk again.
The test is `disks_that_have_moved_up_to_a_dead_ones_name_serve_and_commands_reach_each_of_them`.

## What it cost

A size that is lowered in the flags by mistake no longer stops the start. That disk is listed as failed, and its pieces are rebuilt unless the flag is put right. Two tests that expected the exit now expect that, and an untouched disk.

## What was rejected

- **Naming a disk by its identity in commands** needs a new format, and the identity is a secret.
- **Giving the absent one the path that has become free** may give a spindle the path of flash, or one that the flags no longer name.
