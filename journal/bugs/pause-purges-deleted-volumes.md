# A pause of the controller purged deleted volumes early

**How it showed.** With `--keep-deleted 30s`, a controller was stopped for 35 s just after a deletion. It purged the volume on waking, although nobody could have brought it back meanwhile.

**The cause.** The clock of deleted volumes added the whole time between two ticks.

**The fix.** A gap counts for 0.4 s at most, as it does for a node's silence. A starved controller now purges late, which is the safe side. The test is `a_pause_of_the_leader_purges_no_deleted_volume`.
