# A rebuild from a snapshot kept bytes that were written later

An independent test of the platforms found this at 4c34823a, with Cinder 29's own API, scheduler and volume manager. Where the snapshot had a MiB of zeros, the later data stayed.

**Cause.** The driver reported `sparse_copy_volume`. Cinder then copies with `dd conv=sparse`, even onto a volume that has been used.

**Fix.** The driver no longer reports it. Emptying the target first would have kept the saving, but Cinder calls no hook of the driver before that copy.

**Cost.** A migration into Weir, a retype that copies and such a rebuild now write the whole volume, zeros too.

**Test.** `test_cinder_is_not_told_to_skip_zeros_*` in `drivers/cinder/tests/test_driver.py` checks only the capability. The bytes were checked with the real Cinder.
