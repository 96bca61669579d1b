# The finish of an upgrade overlooks API servers

**How it showed.** An independent test of upgrades at 7384e329 left an API server at 0.3.1. `weir upgrade status` did not list it, and the finish went ahead. The server then answered every request with 503, while status said "Healthy".

**The cause.** The report that both commands go by has nodes, gateways, controllers and the directory. An API server holds no lease and sends no heartbeat, so nobody knows of it.

**It is open.** `weir upgrade status` now says that API servers are not listed, which is no fix. They should call regularly, and controllers and the directory should remember each one's version for some minutes. That needs a new role in the report.

**The test.** `the_status_of_an_upgrade_shows_which_release_an_api_server_runs` in `real::api::faults` is expected to fail. It looks at the list, and runs no older server.
