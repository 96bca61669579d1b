//! A cell's nodes together: which have fallen, which to avoid, and whether all are overloaded.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;
use weir_core::{Labels, NodeId};
use weir_host::{Host, Signal};
use weir_wire::control::NodeView;
use weir_wire::rpc::{Relays, Role};
use weir_wire::status::NodeState;

use super::Node;
use super::hedge_budget::HedgeBudget;
use super::reference_probe::ReferenceProbe;
use super::rtt::RttEstimator;

/// Reads that are merely slow may add this share to the load, as requests to other pieces.
const HEDGE_SHARE: f32 = 0.002;
/// And reads that will probably miss flash this share. Where many more miss, a race could not save the p99.
const RACE_SHARE: f32 = 0.01;
/// Longer than it takes a node that has failed one probe to pass enough more.
const HICCUP: Duration = Duration::from_millis(400);
const RELAYS_TRIED: usize = 3;

pub struct Nodes {
    host: Host,
    here: Labels,
    known: RefCell<FxHashMap<NodeId, Rc<Node>>>,
    /// The addresses of the nodes that are up.
    possible_relays: Rc<RefCell<Vec<String>>>,
    timing: Rc<RttEstimator>,
    witnesses: Rc<ReferenceProbe>,
    /// Raised when a node may have gone out.
    fell: Rc<Signal>,
    pub hedges: HedgeBudget,
    pub races: HedgeBudget,
}

impl Nodes {
    pub fn new(host: &Host, here: Labels) -> Self {
        let (known, possible_relays, timing, witnesses, fell) = Default::default();
        let (hedges, races) = (HedgeBudget::new(HEDGE_SHARE), HedgeBudget::new(RACE_SHARE));
        Self { host: host.clone(), here, known, possible_relays, timing, witnesses, fell, hedges, races }
    }

    /// A node that the view does not have yet fails its calls until it does.
    pub fn get(&self, id: NodeId) -> Rc<Node> {
        let unknown = || {
            let (timing, witnesses) = (self.timing.clone(), self.witnesses.clone());
            let node = Rc::new(Node::new(&self.host, id, timing, witnesses, self.fell.clone()));
            self.witnesses.add(&node);
            node
        };
        self.known.borrow_mut().entry(id).or_insert_with(unknown).clone()
    }

    pub fn update(&self, views: Vec<NodeView>) {
        let up = views.iter().filter(|view| view.state == NodeState::Up);
        self.possible_relays.replace(up.map(|view| view.address.clone()).collect());
        let relays = self.relays();
        views.into_iter().for_each(|view| self.get(view.id).update(view, &self.here, &relays));
        self.fell.raise();
    }

    /// For going around a dead link to a node or to another gateway.
    pub fn relays(&self) -> Relays {
        let (host, possible) = (self.host.clone(), self.possible_relays.clone());
        Relays::new(Role::Node, move || {
            possible.borrow().choose_multiple(&mut host.rng(), RELAYS_TRIED).cloned().collect()
        })
    }

    /// A warning for status, if some nodes can be reached only through others.
    pub fn dead_link_warning(&self) -> Option<String> {
        let known = self.known.borrow();
        let mut names: Vec<String> =
            known.values().filter(|node| node.is_relayed()).map(|node| node.name()).collect();
        names.sort();
        let names = (!names.is_empty()).then(|| names.join(", "))?;
        Some(format!("reaches {names} only through other nodes. Mend the network between them."))
    }

    /// Waits until some nodes have gone out, and are more than a moment's hiccup. Each fall is told once.
    pub async fn next_fallen(&self) -> Vec<NodeId> {
        let newly_out =
            || self.known.borrow().values().filter(|node| node.is_newly_out()).cloned().collect::<Vec<_>>();
        let is_gone = |node: &Rc<Node>| node.has_lost_contact() || !node.is_up();
        let suspects = self.fell.until_some(|| Some(newly_out()).filter(|nodes| !nodes.is_empty())).await;
        if !suspects.iter().all(is_gone) {
            self.host.sleep(HICCUP).await;
        }
        suspects.iter().filter(|node| node.take_fall()).map(|node| node.id).collect()
    }

    /// The nodes that new extents should not be on.
    pub fn to_avoid(&self) -> Vec<NodeId> {
        let (now, most_keep_up) = (self.host.now(), self.most_keep_up());
        let is_unwanted =
            |node: &&Rc<Node>| node.is_known_stalled(self) || (most_keep_up && node.is_lagging(now));
        self.known.borrow().values().filter(is_unwanted).map(|node| node.id).collect()
    }

    /// If not, the cell is overloaded, and there is nowhere better to go.
    pub fn most_keep_up(&self) -> bool {
        let (known, now) = (self.known.borrow(), self.host.now());
        3 * known.values().filter(|node| node.is_up() && node.is_lagging(now)).count() <= known.len()
    }

    /// Whether networks or processors are so full that many nodes are late even with probes of their reads.
    pub fn are_overloaded(&self) -> bool {
        self.witnesses.many_are_slow()
    }

    /// How long a copy may take before it is late.
    pub fn patience(&self) -> Duration {
        self.timing.patience()
    }

    pub fn note_append(&self, took: Duration) {
        self.timing.note_append(took);
    }

    pub fn note_read(&self) {
        self.hedges.note_read();
        self.races.note_read();
    }

    pub fn close_idle_links(&self) {
        self.known.borrow().values().for_each(|node| node.close_idle_links());
    }

    /// We have left the cell. If we come back, we get to know them afresh.
    pub fn dismiss(&self) {
        self.known.take().values().for_each(|node| node.dismiss());
        self.witnesses.dismiss();
    }

    pub fn send_cooled(&self) {
        self.known.borrow().values().for_each(|node| node.send_cooled());
    }
}
