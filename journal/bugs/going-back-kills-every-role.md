# Installing the package of 0.2.0 had systemd kill every role

An independent test of a deployment at 4c34823a found this.
All 12 processes were aborted within a minute, though nothing had been restarted.

**Cause.** The package reloads systemd, which keeps the watchdog timer of a running process. The old units have no `WatchdogSec`, and so refuse its signs of life.

**Fix.** When it gives way to a release before 0.3.0, the package leaves a drop-in with `NotifyAccess=main` for each role under `/run`. It does nothing to a process without a watchdog, and is gone at the next boot.
The API's server is stopped, since 0.2.0 has no unit for it. The package of 0.3.0 cannot be mended, so the guide says to go by way of this one.

**Test.** `real::package::a_package_whose_units_have_no_watchdog_still_lets_running_roles_be_heard` checks the drop-ins. No systemd runs in it. By hand, under systemd 252, a small service with the drop-in outlived the loss of its `WatchdogSec`, and one without it was killed.
