# A renewal under a new authority cut its role off

An independent test of the operator's tools at c910624c changed the authority by the guide, and renewed a gateway with `weir ca issue --renew` or `weir join`. The gateway closed every connection, and its guests hung. Release 0.3.0 has the same code.

**Cause.** Saving credentials always replaced `ca-cert.pem` with the issuer alone, which undid the guide's first step.

**Fix.** A file that already has the issuer is left as it is. The revocation lists are compared under all of its authorities. It costs nothing.

**Test.** It is `a_renewal_under_a_new_authority_leaves_the_old_one_trusted`.
