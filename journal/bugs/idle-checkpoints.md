# A large idle volume took checkpoints for ever (H13)

**How it showed.** An independent review left a volume of 2 TiB alone, and it opened 91 extents a minute. Its policy had a stripe.

**The cause.** The slots of the last checkpoint's summary look dead. With eight or more, their extent was worth a round of cleaning, whose checkpoint wrote the summary into the next.

**The fix.** A round over dying extents must free eight slots more than the summary has.

**The test.** `a_volume_whose_summary_has_eight_slots_opens_no_extent_while_it_is_idle`.

**The cost.** So much more garbage may stay in a volume at rest, in extents that are not encoded.
