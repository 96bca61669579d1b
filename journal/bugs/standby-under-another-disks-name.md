# A standby passed for the disk that had got its source's name

**How it showed.** An independent test of reports at 7384e329 restored a mirrored disk and swapped the two names. The second site listed `web-1` with a lag of 2 s. Promoted, it lacked every write since the swap. By reading, a backup schedule stayed with the retired disk in the same way.

**The cause.** A standby was named once, and a rename looked at neither mirrors nor schedules. Its one check, for clients, was a call of its own. So an independent test of clients also got a guest in between the check and the rename.

**The fix.** The call says whether it is forced, and the step that renames refuses a volume with a client of its bare name, a mirror or a backup schedule. A directory has the cell decide such a rename before it records it.

Force is also what a rename under a guest needs, so it must not hide the other danger. Each offer has the exports of the source's snapshots, and so its present name. The standby saves that. While its own name differs it shows no lag, status warns, and a promotion needs `--force`. This needs no new field, and so works beside 0.4.0.

**Other options.** Renaming the standby by itself would need the directory, could find the name taken, and would let the first site change the second.

**The cost.** A standby that was given another name on purpose now warns. Until the upgrade is finished, the check is still a call of its own.

The tests are `a_standby_does_not_pass_for_the_disk_that_has_got_its_source_s_name` and `a_volume_with_a_backup_schedule_is_renamed_only_by_force`.
