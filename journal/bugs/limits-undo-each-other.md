# Confirmed quotas and caps undid each other

Independent tests of the roles found this at 4c34823a.

**Cause.** The client read a whole record, merged its change, and wrote it back. Policies had the same flaw.

**Fix.** The server merges quotas. A volume's settings are compared by revision and planned again, which also gives callers a guard against late repeats. An older leader refuses these calls.

**Test.** `real::api::one_step` covers it.
