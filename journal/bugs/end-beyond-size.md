# With `--size`, a disk with a signature at its end was formatted

**How it showed.** An independent tester saw it in the code, and a test on real processes confirmed it. Some RAID sets have their only signature at the end of a disk.

**The cause.** The check read the last MiB of the size that was given, and not that of the disk or the file.

**The fix.** It reads both.

**The test.** `a_disk_with_something_at_its_end_is_not_formatted_although_a_smaller_size_is_given`.

**What it cost.** One more read of a disk that has no label.

**A second case.** Another tester found on real processes that the first fix looked only if the given size was the smaller one. A file may also be given a larger one. The check now looks whenever the two differ, as `a_file_with_something_at_its_end_is_not_formatted_although_a_larger_size_is_given` shows.
