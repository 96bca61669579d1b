# One list took gigabytes, a gateway's name forged log lines, and a tenant's admin could not attach

Independent tests of the roles found this at 4c34823a.

**Cause.** Repeats in a list were each answered, names were checked only for length, and the version came only with status.

**Fix.** Lists are bounded as they are decoded, and repeats are dropped. Control characters are refused. The version has its own call. The command line's lists are not paged yet. Their size depends on the cell and no longer on the caller. The existing pages go by name, so they would miss a volume that is renamed between two, and a deletion would take that for gone.

**Test.** `real::api::one_step` covers it.
