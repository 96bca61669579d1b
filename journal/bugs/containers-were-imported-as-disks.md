# Archives and descriptors were imported as disks

**Found by** two independent tests at 7384e329, of reports and of assumptions about outside things.

**How it showed.** A `.vmdk` that only names its `-flat.vmdk` became a volume of 512 bytes, and the command said that the source was no longer needed. So it went with OVA, zip, bzip2, QED and Parallels, and with anything behind an export.

**The cause.** There were eight signatures, all at the first byte, and only files were looked at.

**The fix.** Files and exports are both looked at, at their start and in their last sector, for about 45 signatures. Two rules catch what no list has: a small text is refused, and so is a size that is no multiple of 512. `--raw` overrides all of it.
Demanding a table of partitions or a file system was the other option. It would refuse encrypted disks and those of databases, and teach everybody to give `--raw`.

**What is left.** An unknown container of whole sectors still passes. So does one extent of a split flat VMDK, and the base of an overlay, since each is a raw file.

**The cost.** A raw image of an odd size now needs `--raw`, which works only after `weir upgrade finish`.

**Tests.** `no_archive_descriptor_or_other_container_is_taken_for_a_raw_disk_unless_the_operator_says_so`, and `an_export_that_holds_a_container_is_refused_unless_the_operator_says_that_it_is_raw`.
