# After a takeover, a volume's first write waited behind the others' backlogs

**How it showed.** `volumes_that_are_catching_up_do_not_hold_up_the_recovery_of_the_rest` took between 8 and 10.4 s against its limit of 10 s, so unrelated changes turned it red now and then.

**The cause.** Volumes yielded only while some recovery ran. All then sent their backlogs at once, and a volume that had yet to open an extent made each of its round trips behind those.

**The fix.** The first writes after a takeover count as a part of the recovery, for 3 s at most. The longest stall of 16 seeds is now between 8.0 and 8.5 s.

**The test.** The same one, which has gained a limit of 9 s. Without the fix, one of its seeds took 9.9 s.

**The cost.** Volumes that have just been taken over run eight requests at a time for a little longer.
