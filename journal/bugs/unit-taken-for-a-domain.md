# `weir assign` took a unit for a domain

An independent test of the operator's tools at 4c34823a found this.
`n0 48 TB` was read as 48 bytes in the domain `TB`, since the line is split at spaces first.

**Fix.** A bare number below 1 GiB that a unit follows is refused. Refusing every such domain was rejected, since the command reads its own output, which has bare numbers, and racks are called `b` or `g`.

**Test.** It is `assign::tests::a_unit_is_not_taken_for_a_domain`.
