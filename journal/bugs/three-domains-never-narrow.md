# Stripes are not narrowed if just as many domains are left as there are copies

**How it showed.** An independent test of the core at 7384e329 killed two of five nodes, under a volume with 3 copies and stripes of 2+2. The stripes stayed without any redundancy, although three copies would have fitted.
Status said that there was no room, and advised deleting data.

**The cause.** `NarrowedSizes::of` gives up if the cell has no more domains than the policy has copies, and so does `lacking_bytes`. Such copies would have no spare domain, and would count as too wide themselves.

**The fix.** An extent is narrowed if it has more pieces than its policy has copies, and there are domains enough for those. Copies in every domain have no headroom to keep, so they leave only the room that repair leaves for trims.
With fewer domains than copies, status now says that a domain is lacking.

**The cost.** Such a cell takes no writes anyway, so no room is kept for the narrowing, and status states no bound for it.

**The test** is `stripes_become_copies_if_just_as_many_domains_are_left_as_there_are_copies` in `scenarios::space::narrowing`.
