# The API's import could never succeed

**Found by** three independent tests at 7384e329: of backups, of clients, and of assumptions about outside things.

**How it showed.** An operator got 503 `no_controller` from a healthy cell, and every other role was refused.

**The cause.** Only an operator may import, and a server of the API passes on no more than a platform's rights. No test had an import succeed there.

**The fix.** The route is gone. With the right, a stolen server could have had a mover read any file. No client loses anything.

**Test.** `every_operation_succeeds_for_a_platform`, which fails for any operation in the API's description that it has not seen succeed.
