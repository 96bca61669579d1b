# A space after a target's URL made another place

**Who found it.** An independent test of typed values, at 7384e329.

**How it showed.** Backups went below `east /`. After a disaster, `s3://vault/east` was added without a doubt, and had no backups.

**Cause.** S3 takes any prefix, and any empty place was labelled.

**Fix.** A prefix with white space, `?` or `#` is not labelled, and the command says how many backups a place has.

**Rejected.** Refusing such a URL on the command line, which would have put the backups that 0.4.0 has written there out of reach.

**Cost.** No new target can have such a prefix.

**Test.** `a_prefix_with_stray_characters_is_refused_unless_it_has_a_label_already` in [`targets.rs`](../../crates/testing/sim/tests/scenarios/backups/targets.rs).
