# `weir assign` misread typed lists

**How it showed.** A review at 7384e329 found that it counted `#n0 48TB` as a node, placed a name that came twice in two cells, and took `rack1` and `Rack1` for two domains.

**The cause.** Each line was read by itself, and there were no comments.

**The fix.** A comment runs from `#` to the end of its line. The other two are refused, with both lines' numbers. To merge the spellings would be a guess, and would hide that the nodes' own labels may differ in the same way.

**The test.** `a_comment_is_no_node_and_a_name_or_a_domain_is_not_taken_twice`, beside the command.
