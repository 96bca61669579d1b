//! All the nodes of a cell, as this gateway sees them: which are down, which to avoid, and whether all are
//! overloaded.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;
use weir_core::{Labels, NodeId, StoreId};
use weir_host::Host;
use weir_rpc::{Relays, Role};
use weir_wire::control::NodeView;
use weir_wire::node::Probe;
use weir_wire::types::NodeState;
use weir_wire::{Warning, warning};

use super::detours::Detours;
use super::reach::Reach;
use super::yardstick::Yardstick;
use super::{Node, Verdict};

const RELAYS_TRIED: usize = 3;
const IN_REACH_WITHIN: Duration = Duration::from_secs(1);

pub struct Nodes {
    host: Host,
    here: Labels,
    known: RefCell<FxHashMap<NodeId, Rc<Node>>>,
    /// The addresses of the nodes that are up.
    possible_relays: Rc<RefCell<Vec<String>>>,
    yardstick: Rc<Yardstick>,
    reach: Reach,
}

impl Nodes {
    pub fn new(host: &Host, here: Labels) -> Self {
        Self {
            host: host.clone(),
            here,
            known: RefCell::default(),
            possible_relays: Rc::default(),
            yardstick: Rc::new(Yardstick::new(host)),
            reach: Reach::default(),
        }
    }

    /// Returns the node with this identifier. Calls to it fail until the controller's view includes it.
    pub fn get(&self, id: NodeId) -> Rc<Node> {
        let unknown = || {
            let node = Rc::new(Node::new(&self.host, id, self.yardstick.clone()));
            self.yardstick.add(&node);
            node
        };
        self.known.borrow_mut().entry(id).or_insert_with(unknown).clone()
    }

    pub fn update(&self, store: StoreId, views: Vec<NodeView>) {
        let up = views.iter().filter(|view| view.state == NodeState::Up);
        self.possible_relays.replace(up.map(|view| view.address.clone()).collect());
        let relays = self.relays();
        views.into_iter().for_each(|view| self.get(view.id).update(store, view, &self.here, &relays));
        self.yardstick.changed.raise();
    }

    /// Returns the relays with which to go around a dead link to a node or to another gateway.
    pub fn relays(&self) -> Relays {
        let (host, possible) = (self.host.clone(), self.possible_relays.clone());
        Relays::new(Role::Node, move || {
            possible.borrow().choose_multiple(&mut host.rng(), RELAYS_TRIED).cloned().collect()
        })
    }

    /// Finds out whether any node answers this gateway.
    pub async fn is_any_in_reach(&self) -> bool {
        let probe = |node: &Rc<Node>| node.call(&Probe::Read);
        let probes: FuturesUnordered<_> =
            self.known.borrow().values().filter(|node| node.is_up()).map(probe).collect();
        self.host.timeout(IN_REACH_WITHIN, probes.any(|answer| ready(answer.is_ok()))).await.unwrap_or(false)
    }

    /// Whether nothing has come from any node for seconds, although the controller says that they are up.
    pub fn are_out_of_reach(&self) -> bool {
        self.reach.is_cut_off()
    }

    /// Call this once a second.
    pub fn review_reach(&self, is_view_fresh: bool) {
        let known = self.known.borrow();
        let up = || known.values().filter(|node| node.is_up());
        let heard_at = known.values().map(|node| node.heard_at()).max().unwrap_or_default();
        let is_any_overdue = up().any(|node| node.is_busy() || node.is_unresponsive());
        if self.reach.review(heard_at, is_any_overdue, is_view_fresh) && is_view_fresh {
            up().for_each(|node| drop(node.call(&Probe::Read)));
        }
    }

    pub fn unreached(&self) -> Vec<NodeId> {
        self.known.borrow().values().filter(|node| node.is_unreached()).map(|node| node.id).collect()
    }

    /// Returns a warning for status, if some nodes can be reached only through others, or none at all.
    pub fn dead_link_warning(&self) -> Option<Warning> {
        if self.are_out_of_reach() {
            return Some(warning!(
                GatewayWaits,
                "reaches no node, so its clients wait or use other gateways. Mend its network."
            ));
        }
        let known = self.known.borrow();
        let mut names: Vec<String> =
            known.values().filter(|node| node.is_relayed()).map(|node| node.name()).collect();
        names.sort();
        let listed = (!names.is_empty()).then(|| names.join(", "))?;
        Some(
            warning!(
                NodeLinkDead,
                "reaches {listed} only through other nodes. Mend the network between them."
            )
            .nodes(names),
        )
    }

    /// Waits until some nodes have been ejected, have become late or have gone into maintenance. Each such change is announced once.
    pub async fn next_newly_away(&self) -> Vec<NodeId> {
        let newly_away = || -> Vec<NodeId> {
            self.known.borrow().values().filter(|node| node.announce_away()).map(|node| node.id).collect()
        };
        self.yardstick.changed.until_some(|| Some(newly_away()).filter(|nodes| !nodes.is_empty())).await
    }

    /// Returns the nodes that have come back since the last call.
    pub fn take_returned(&self) -> Vec<NodeId> {
        self.known.borrow().values().filter(|node| node.announce_return()).map(|node| node.id).collect()
    }

    /// Returns the nodes that new extents should not be on, and those to go around only if that costs no room. Late nodes are
    /// among the first if there is `ample_room`. If many are behind, there is nowhere better to go.
    pub fn to_avoid(&self, has_ample_room: bool) -> (Vec<NodeId>, Vec<NodeId>) {
        let (mut avoided, mut lagging, most_keep_up) = (Vec::new(), Vec::new(), self.most_keep_up());
        for node in self.known.borrow().values() {
            match node.verdict(Probe::Append) {
                Verdict::Away | Verdict::Silent => avoided.push(node.id),
                Verdict::Late if has_ample_room => avoided.push(node.id),
                Verdict::Late => lagging.push(node.id),
                Verdict::Behind if most_keep_up => lagging.push(node.id),
                Verdict::Behind | Verdict::Prompt => {}
            }
        }
        (avoided, lagging)
    }

    /// Returns the nodes that the output of a flush or a merge should not be on.
    pub fn to_avoid_for_outputs(&self) -> Vec<NodeId> {
        let (mut avoided, known) = (self.to_avoid(false).0, self.known.borrow());
        let slow =
            Vec::from_iter(known.values().filter(|it| it.holds_up_outputs() && !avoided.contains(&it.id)));
        avoided.extend(slow.into_iter().map(|it| it.id));
        avoided
    }

    /// Orders the nodes that have `failed` for one caller together with [those that all avoid](Self::to_avoid). The controller
    /// gives up the last first, so a node that is only slow never has a dead one take its place.
    pub fn worst_first(&self, failed: &[NodeId], mut avoided: Vec<NodeId>) -> Vec<NodeId> {
        avoided.retain(|node| !failed.contains(node));
        let mut all = [failed, &avoided].concat();
        all.sort_by_key(|&node| match self.get(node).verdict(Probe::Append) {
            Verdict::Away => 0,
            Verdict::Silent => 1,
            _ => 2,
        });
        all
    }

    /// Returns the nodes that keep answering later than the others.
    pub fn late(&self) -> Vec<NodeId> {
        self.known.borrow().values().filter(|node| node.is_late()).map(|node| node.id).collect()
    }

    /// Decides which nodes are late. It must be called once in each `period`.
    pub fn review_lateness(&self, period: Duration) {
        self.yardstick.review(period);
    }

    /// Whether most nodes keep up with their appends. If not, the cell is overloaded, and there is nowhere better to go.
    pub fn most_keep_up(&self) -> bool {
        self.yardstick.most_keep_up()
    }

    /// Whether networks or processors are so full that many nodes are late even with probes of their reads.
    pub fn are_overloaded(&self) -> bool {
        self.yardstick.is_overloaded()
    }

    /// Returns how long the queues at spindles may be, going by those of recent reads.
    pub fn longest_queue(&self) -> Duration {
        self.yardstick.longest_queue()
    }

    pub fn note_append(&self) {
        self.yardstick.note_use();
    }

    pub fn detours(&self) -> &Detours {
        &self.yardstick.detours
    }

    pub fn close_idle_links(&self) {
        self.known.borrow().values().for_each(|node| node.close_idle_links());
    }

    /// Forgets all nodes, because we have left the cell. If we come back, we get to know them afresh.
    pub fn dismiss(&self) {
        self.known.take().values().for_each(|node| node.dismiss());
        self.yardstick.dismiss();
    }

    pub fn send_invalidations(&self) {
        self.known.borrow().values().for_each(|node| node.send_invalidations());
    }
}
