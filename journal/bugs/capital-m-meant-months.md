# `10M` meant ten months

At 1f80aa91, `rebuild_after = "10M"` was taken without a word as ten months, in a spec and in `cluster.env`. The sizes beside it ignore case.

**Fix.** Every duration of the command line and the spec goes through one parser, which refuses a bare `M` and says what to write. Taking it for minutes would have shortened `--keep-deleted 1M` in silence for whoever meant a month.
A search for the kind found one more: `--bandwidth 100Mb` was taken for megabytes, and is refused too.

**Tests.** `each_mistake_is_named_with_its_line` and `no_bits_are_taken_for_bytes_and_no_minutes_for_months`.
