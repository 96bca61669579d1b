# A restore wiped another cell's metadata (M6)

**How it showed.** An independent review restored a backup of cell 1 without `--cell`. It replaced the live metadata of cell 0, and reported success.

**Cause.** The store's prefix defaults to that of cell 0, and nothing compared it with the backup.

**Fix.** A restore refuses a backup of another cell than the one that it was given, and names the cell in its prompt. Since `--dir` and `--etcd` can point anywhere, it also refuses to overwrite a store
that has volumes and another identity than the backup.

**Test.** `a_backup_of_another_cell_or_cluster_is_not_restored_over_a_store`.

**Cost.** Restoring any cell but 0 now needs `--cell`, even with `--dir`. Another cluster's store must be deleted by hand first.

**An independent review** read the checks, and restored over a store that the last release had made. It found nothing wrong.
