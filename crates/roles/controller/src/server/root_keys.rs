//! A standby tells the leader which root keys it has, so that the leader changes to none that would lock it out.

use std::cell::RefCell;
use std::time::Duration;

use weir_core::compat::Gate;
use weir_decisions::Config;
use weir_decisions::keys::RootKeys;
use weir_rpc::Link;
use weir_wire::control::keys::ShowRootKeys;

use super::Dispatcher;

const SHOW_EVERY: Duration = Duration::from_secs(1);
/// An earlier release does not know the call, and logs each one.
const EARLIER_RELEASE_ASKED_EVERY: Duration = Duration::from_secs(60);

pub async fn keep_showing(dispatcher: &Dispatcher, config: &Config, roots: &RefCell<RootKeys>) {
    if !config.checks_jobs {
        return;
    }
    let (host, mut contact) = (&dispatcher.host, None::<(Link, _)>);
    loop {
        host.sleep(SHOW_EVERY).await;
        let Some(leader) = dispatcher.leader_elsewhere() else { continue };
        contact.take_if(|(link, _)| link.address() != leader);
        let (link, not_before) = contact.get_or_insert_with(|| (Link::new(host, &leader), host.now()));
        let (name, list) = (config.name.clone(), roots.borrow().list().clone());
        let call = ShowRootKeys { gate: Gate::early(), name, cell: config.cell, list };
        if host.now() >= *not_before
            && let Ok(Err(error)) = host.timeout(SHOW_EVERY, link.call(&call)).await
            && error.shows_lack_of::<ShowRootKeys>()
        {
            *not_before = host.now() + EARLIER_RELEASE_ASKED_EVERY;
        }
    }
}
