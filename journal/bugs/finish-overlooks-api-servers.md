# The finish of an upgrade overlooked movers, API servers and etcd's members

**How it showed.** An independent test of upgrades at 7384e329 left an API server at 0.3.1. `weir upgrade status` did not list it, and the finish went ahead. The server then answered every request with 503, while status said "Healthy".
An independent test of the operator's tools at f40d404d did the same with a mover of 0.4.0, which the guide's steps did not name. It took work whose orders it could not read, so backups and restores hung.

**The cause.** The report that both commands go by had only those of which a store has a record, and the controllers and directory processes that the command asks itself.

**The fix.** Every call bears its sender's version, also in 0.4.0. Each controller remembers that of the last call of each mover and API server, whether it leads or not. The command asks all of them, and takes the latest word of each name.
One that was behind and has gone silent holds the finish up until it returns upgraded, or an operator names it with `--without`. No timer ends that. The finish also waits until each controller has listened for three seconds.
An API server now calls every few seconds, so that an idle one is known to have been upgraded.

A keeper of etcd's revocation list may call nobody. So `weir etcd` puts its release into the first word of the member's command line, and controllers read that from etcd's page `/debug/vars`. That was tried with etcd 3.4.23 only.

**Other options.** A record in the store would outlast a restart, but nothing new may be stored before the finish. The reports on standbys could have carried the members' releases, but a leader of 0.4.0 could not have read them.

**What it cost.** Status makes one more call to each controller. With credentials, the finish needs an answer from every member of etcd. Only a version is known of a mover or an API server, and no release.

**The tests.** They are `the_finish_waits_for_movers_and_api_servers` and `a_loaded_cluster_goes_forward_back_and_forward_for_good_with_no_error_at_a_client` in `real::upgrades`, which run 0.4.0,
`the_status_of_an_upgrade_shows_which_release_an_api_server_runs` and `the_status_of_an_upgrade_shows_which_release_has_started_etcd`.

## What is left

An API server of 0.4.0 calls only when it starts and with each request. If it has had none since the last controller was restarted, no process of the cluster knows of it, and the same holds for a mover that has been down since then.
Either is refused after the finish with the advice to upgrade, and status lists it as soon as it calls a controller.
