//! A standby tells the leader what it [remembers](crate::memory), and learns what has been saved since.

use std::time::Duration;

use weir_core::compat::Gate;
use weir_decisions::Config;
use weir_rpc::Link;
use weir_wire::recorder::{Remind, Reminded};

use super::Dispatcher;
use crate::Memory;

const REMIND_EVERY: Duration = Duration::from_millis(200);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// An earlier release does not know the call, and logs each one.
const EARLIER_RELEASE_ASKED_EVERY: Duration = Duration::from_secs(60);

pub async fn keep_reminding(dispatcher: &Dispatcher, config: &Config, memory: &Memory) {
    let (host, mut contact) = (&dispatcher.host, None::<(Link, _)>);
    loop {
        host.sleep(REMIND_EVERY).await;
        let leader = dispatcher.leader_elsewhere();
        contact.take_if(|(link, _)| Some(link.address()) != leader.as_deref());
        let Some(leader) = leader else { continue };
        let (link, not_before) = contact.get_or_insert_with(|| (Link::new(host, &leader), host.now()));
        if host.now() < *not_before {
            continue;
        }
        let (name, cell, remembered) = (config.name.clone(), config.cell, memory.recall());
        let call = Remind { gate: Gate::ALWAYS, name, cell, remembered };
        match host.timeout(ANSWER_WITHIN, link.call(&call)).await {
            // This controller may have led meanwhile.
            Ok(Ok(Ok(Some(Reminded { saved: Some(saved) })))) if memory.recall() == remembered => {
                memory.note_saved(saved);
                memory.forget_unwritten_uses();
            }
            Ok(Err(error)) if error.shows_lack_of::<Remind>() => {
                *not_before = host.now() + EARLIER_RELEASE_ASKED_EVERY
            }
            _ => {}
        }
    }
}
