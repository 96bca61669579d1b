//! Has the [recorders](weir_wire::recorder::Holder) extend the lease while no controller renews it, so that reads go on.
//!
//! They are not called at all while renewals are answered.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use weir_core::{Roster, SessionId};
use weir_host::Instant;
use weir_rpc::{Addressee, Link};
use weir_wire::control::HEARTBEAT_INTERVAL;
use weir_wire::recorder::Extend;
use weir_wire::types::{LEASE, SHORT_LEASE};

use super::membership::Membership;

/// After a late answer, a gateway asks for long leases for this long.
const CAUTIOUS_FOR: Duration = Duration::from_secs(30);
/// An extension is late once it has used up this much of a short lease.
const LATE_AFTER: Duration = Duration::from_millis(500);
/// Beyond this many unanswered calls, a recorder is probably gone, and more would only pile up.
const MOST_UNANSWERED: usize = 16;

/// Whether short leases would do, which they would not for a gateway or a cell that is overloaded.
#[derive(Default)]
pub struct Caution(Cell<Option<Instant>>);

impl Caution {
    pub fn note_lateness(&self, now: Instant) {
        self.0.set(Some(now + CAUTIOUS_FOR));
    }

    pub fn takes_short_lease(&self, now: Instant) -> bool {
        self.0.get().is_none_or(|until| now >= until)
    }
}

pub async fn extend_when_overdue<T>(cell: &Rc<Membership>, session: SessionId) -> T {
    let (host, caution) = (&cell.host, Rc::new(Caution::default()));
    let (mut links, mut next) = (BTreeMap::<String, Rc<Link>>::new(), host.now());
    loop {
        host.sleep_until(next).await;
        let (now, overdue_at) = (host.now(), cell.lease().map(|lease| lease.overdue_at()));
        if now - next > LATE_AFTER {
            caution.note_lateness(now);
        }
        next = now + HEARTBEAT_INTERVAL;
        let Some(overdue_at) = overdue_at else { continue };
        if now < overdue_at {
            // A short lease may take the place of a long one meanwhile.
            next = overdue_at.min(now + SHORT_LEASE / 2);
            links.retain(|_, _| !caution.takes_short_lease(now));
            continue;
        }
        let Some((gate, rosters)) = cell.recorders() else { continue };
        keep_links(cell, &rosters, &mut links);
        let lasts = if caution.takes_short_lease(now) { SHORT_LEASE } else { LEASE };
        for roster in rosters {
            let members = roster.members();
            let at_hand = links
                .iter()
                .filter(|(name, link)| members.contains(name) && Rc::strong_count(link) <= MOST_UNANSWERED);
            let asked = Vec::from_iter(at_hand.map(|(name, link)| (name.clone(), link.clone())));
            host.spawn(extend(cell.clone(), caution.clone(), asked, Extend { gate, session, roster, lasts }));
        }
    }
}

fn keep_links(cell: &Membership, rosters: &[Roster<String>], links: &mut BTreeMap<String, Rc<Link>>) {
    let (members, mut former) =
        (BTreeSet::from_iter(rosters.iter().flat_map(Roster::members)), std::mem::take(links));
    let (Some(nodes), Some(store)) = (cell.nodes(), cell.shared.store()) else { return };
    for node in nodes.iter().filter(|node| members.contains(&node.name)) {
        let connect =
            || Rc::new(Link::new(&cell.host, &node.address).meant_for(Addressee::node(store, &node.name)));
        let link = former.remove(&node.name).filter(|link| link.address() == node.address);
        links.insert(node.name.clone(), link.unwrap_or_else(connect));
    }
}

/// An answer counts however late it is, so rounds overlap.
async fn extend(cell: Rc<Membership>, caution: Rc<Caution>, asked: Vec<(String, Rc<Link>)>, call: Extend) {
    let (host, sent_at, mut agreed) = (&cell.host, cell.host.now(), BTreeSet::new());
    let needs_all = cell.lease().is_none_or(|lease| lease.needs_unanimity(sent_at));
    let ask =
        async |(name, link): (String, Rc<Link>)| matches!(link.call(&call).await, Ok(true)).then_some(name);
    let mut answers: FuturesUnordered<_> = asked.into_iter().map(ask).collect();
    while let Ok(Some(answer)) = host.timeout(sent_at + LEASE - host.now(), answers.next()).await {
        if answer.is_some_and(|name| agreed.insert(name))
            && call.roster.gives_lease(|name| agreed.contains(name))
            && (!needs_all || call.roster.gives_late_lease(|name| agreed.contains(name)))
        {
            if host.now() - sent_at > LATE_AFTER {
                caution.note_lateness(host.now());
            }
            return cell.extend_lease(call.session, sent_at + call.lasts);
        }
    }
}
