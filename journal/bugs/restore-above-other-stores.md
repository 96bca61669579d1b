# A restore erased every store below its etcd prefix (P49)

**How it showed.** An independent tester of the operator's tools found it on real processes. Given `--etcd-prefix weir` for `weir/cell0`, a restore without `--overwrite` succeeded, and deleted the keys of every cell and of the directory.

**The cause.** It called a store empty if two of its keys were absent, and then deleted the whole range.

**The fix.** A restore first looks between the keys that a store can have, and refuses if anything is there, with `--overwrite` too (`metastore/backup`).

**The test.** `a_restore_leaves_alone_the_stores_below_its_prefix`, for each kind of store.

**What it cost.** Six small reads. A stray key must be deleted by hand before a restore.
