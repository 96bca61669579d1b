//! A cell's nodes, and how long they usually take.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_core::{Labels, NodeId};
use weir_host::Host;
use weir_wire::control::NodeView;

use super::Node;

/// A hypervisor may take a core away for nearly this long.
const LEAST_PATIENCE: Duration = Duration::from_millis(50);
const MOST_PATIENCE: Duration = Duration::from_millis(400);
/// Reads that are merely slow may add this share to the load, as requests to other pieces.
const HEDGE_SHARE: f32 = 0.02;
const MAX_SAVED_HEDGES: f32 = 100.0;

pub struct Nodes {
    host: Host,
    here: Labels,
    known: RefCell<FxHashMap<NodeId, Rc<Node>>>,
    timing: Rc<Timing>,
    hedges: Cell<f32>,
}

/// The mean and the deviation of the time that appends take, in seconds.
#[derive(Default)]
pub(super) struct Timing(Cell<(f32, f32)>);

impl Timing {
    /// Once in a few hundred appends, so that one hiccup does not make us slow to notice a failure.
    const GAIN: f32 = 1.0 / 256.0;

    /// It stretches when everything is slow, so that an overload is not taken for a failure.
    pub fn patience(&self) -> Duration {
        let (mean, deviation) = self.0.get();
        Duration::from_secs_f32(2.0 * mean + 8.0 * deviation).clamp(LEAST_PATIENCE, MOST_PATIENCE)
    }

    /// A node with a backlog answers some append at least this often.
    pub fn stuck_after(&self) -> Duration {
        self.patience() * 3
    }
}

impl Nodes {
    pub fn new(host: &Host, here: Labels) -> Self {
        let hedges = Cell::new(MAX_SAVED_HEDGES);
        Self { host: host.clone(), here, known: RefCell::default(), timing: Rc::default(), hedges }
    }

    /// A node that the view does not have yet fails its calls until it does.
    pub fn get(&self, id: NodeId) -> Rc<Node> {
        let unknown = || Rc::new(Node::new(&self.host, id, self.timing.clone()));
        self.known.borrow_mut().entry(id).or_insert_with(unknown).clone()
    }

    /// Returns the nodes that have just stopped being up.
    pub(super) fn update(&self, views: Vec<NodeView>) -> Vec<NodeId> {
        let fell = |view: NodeView| {
            let node = self.get(view.id);
            let was_up = node.is_up();
            node.update(view, &self.here);
            (was_up && !node.is_up()).then_some(node.id)
        };
        views.into_iter().filter_map(fell).collect()
    }

    pub fn shunned(&self) -> Vec<NodeId> {
        self.known.borrow().values().filter(|node| node.is_shunned()).map(|node| node.id).collect()
    }

    /// How long a copy may take before it is late.
    pub fn patience(&self) -> Duration {
        self.timing.patience()
    }

    pub fn note_append(&self, took: Duration) {
        let (mean, deviation) = self.timing.0.get();
        let error = took.as_secs_f32() - mean;
        self.timing
            .0
            .set((mean + Timing::GAIN * error, deviation + Timing::GAIN * (error.abs() - deviation)));
    }

    pub fn note_read(&self) {
        self.hedges.set((self.hedges.get() + HEDGE_SHARE).min(MAX_SAVED_HEDGES));
    }

    /// Whether a slow read may be sent again as `requests` more. Without a limit, busy disks would get busier.
    pub fn may_hedge(&self, requests: usize) -> bool {
        let left = self.hedges.get() - requests as f32;
        if left >= 0.0 {
            self.hedges.set(left);
        }
        left >= 0.0
    }

    pub fn send_cooled(&self) {
        self.known.borrow().values().for_each(|node| node.send_cooled());
    }
}
