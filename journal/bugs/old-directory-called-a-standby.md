# An active directory of an older release was called a standby

An independent test of upgrades at ab93cc0d found this.
A command with a call that the directory lacked waited for 15 s, and said that nobody was active.

**Cause.** The client asks whether such a server leads, and did so with `DescribeVolume`, which no directory has.

**Fix.** If the server lacks that too, it is asked for `ListCellStores`. The command is then refused at once with `needs_upgrade`.

**Test.** The project has none, since its tests run no earlier release.
