# Stripes are not narrowed if just as many domains are left as there are copies

**How it showed.** An independent test of the core at 7384e329 killed two of five nodes, under a volume with 3 copies and stripes of 2+2. The stripes stayed without any redundancy, although three copies would have fitted.
Status said that there was no room, and advised deleting data.

**The cause.** `NarrowedSizes::of` gives up if the cell has no more domains than the policy has copies, and so does `lacking_bytes`. Such copies would have no spare domain, and would count as too wide themselves.

**It is open.** No fix has been tried. Stripes should be narrowed whenever the copies fit. That is more than a changed comparison, since `start_narrowing` asserts that its result is not too wide, and the room that is kept assumes a spare domain.
Where they cannot be, status should say that a domain is lacking.

**The test.** `stripes_become_copies_if_just_as_many_domains_are_left_as_there_are_copies` in `scenarios::space::narrowing` is expected to fail.
