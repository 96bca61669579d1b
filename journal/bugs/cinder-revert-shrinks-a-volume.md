# Cinder's revert shrank a volume

**How it showed.** An independent test of clients at f40d404d reverted a volume that had grown since its snapshot, in a project that was beyond its quota. The revert failed, but the later writes were gone, and the disk had 1 GiB where Cinder had 4.

**The cause.** A revert was a rollback and then a growth, and only the second was refused.

**The fix.** A rollback can keep the volume's size, so it is one step that takes no more quota. To ask for the quota first was rejected, since another volume can take the room between the steps.

**Elsewhere.** A retype whose policy was refused had already changed flash and compression. The two settings that can be refused now come first, and flash is given back if the policy fails.

**What it cost.** A field of version 12. Until an upgrade is finished, a revert still has two steps.

**The tests** are `test_a_revert_keeps_the_size_although_the_project_is_beyond_its_quota` and `test_a_retype_whose_policy_is_refused_changes_nothing` among the driver's.
