# Any local user could read tenants' data (S6)

**How it showed.** As the user `nobody`, an independent review found a tenant's block in a node's files. It also took a gateway's lock as the gateway stopped, and so kept it from starting again.

**The cause.** These files were created with mode 0666 less the umask, and a lock needs only read access.

**The fix.** `weir_host::private_file` creates disks that are files, the locks of gateways and of a local cluster, and the embedded store with mode 0600, and mends the mode of older ones
when it opens them. Backups are written with that mode too.

**The test.** `disks_locks_the_store_and_its_backups_are_private_and_older_ones_become_so`.

**The cost.** Whoever copies these files as another user needs root now. Older backups keep their mode, and so does a file whose mode the role may not change, which it logs. A user who had a file open before keeps that descriptor.

**An independent review** read each place that creates such a file, and found nothing.
