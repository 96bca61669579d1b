# A file that had been grown was missing after every restart

An independent test of the nodes' disks at 4c34823a enlarged a disk's file by the guide: drain, remove, zero the first MiB, and add it with a larger `--size`. It served until the next start, and was then "missing". With two such nodes a volume could not be read.

## The cause

Opening leaves a file's length alone, since it may be somebody else's, but the larger size went into the label. A start opens an added path with no size, found the file shorter than its label, and said so only at the debug level.

## The fix

Formatting lengthens the file, before the label is written. A member that is found and does not fit is listed as failed, with the reason, and is taken back once it does.
The test is `a_file_that_is_added_with_a_larger_size_is_found_after_a_restart`. The fix costs nothing.

## What was rejected

Opening a member with the size in its label would also mend files that are short already. But a file that has been cut short would then pass for whole.
