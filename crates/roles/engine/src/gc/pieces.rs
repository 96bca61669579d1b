//! Sends a new extent's pieces straight to the slow tier, a *part* at a time. A part is one call to each node.

use std::rc::Rc;

use futures::future::try_join_all;
use weir_core::compat::Added;
use weir_core::{Geometry, Heat, Layout, NodeId, PieceId, Scheme, slot};
use weir_format::protection::Protected;
use weir_wire::node::{Class, MAX_CALL_SLOTS, Put};

use crate::cell::{Lane, Node, Nodes};

/// This node refused its piece, or stopped answering.
pub struct Unwritten(pub NodeId);

/// What each piece gets of a part.
pub struct Part {
    units: Vec<Protected>,
    heats: Vec<Vec<Heat>>,
}

impl Part {
    /// Every part but the last has so many of the extent's slots.
    pub fn full_slots(scheme: Scheme) -> u32 {
        scheme.data_pieces() as u32 * MAX_CALL_SLOTS
    }

    /// Returns how many slots each piece gets.
    pub fn piece_slots(&self) -> u32 {
        slot::count(&self.units[0])
    }

    pub fn bytes(&self) -> u64 {
        self.units.iter().map(|unit| unit.len() as u64).sum()
    }

    /// Cuts it into parts that give each piece at most so many slots.
    pub fn split(self, most_slots: u32) -> Vec<Self> {
        let part_from = |first: u32| {
            let count = most_slots.min(self.piece_slots() - first);
            let heat_of =
                |heat: &Vec<Heat>| heat.iter().copied().skip(first as usize).take(count as usize).collect();
            Self {
                units: self.units.iter().map(|unit| unit.slice(first, count)).collect(),
                heats: self.heats.iter().map(heat_of).collect(),
            }
        };
        (0..self.piece_slots()).step_by(most_slots as usize).map(part_from).collect()
    }

    /// Computes the parity, which takes too long for a volume's thread. The `heat` is that of each slot.
    pub fn of(scheme: Scheme, slots: Protected, heat: &[Heat]) -> Self {
        assert_eq!(slot::count(&slots) as usize, heat.len(), "each slot has its heat");
        let if_any = |heat: Vec<Heat>| if heat.iter().any(|&it| it > Heat::COLD) { heat } else { Vec::new() };
        let Scheme::Stripe(stripe) = scheme else {
            return Self {
                units: vec![slots; scheme.width()],
                heats: vec![if_any(heat.to_vec()); scheme.width()],
            };
        };
        let geometry = Geometry::new(stripe, heat.len() as u32);
        let heat_of = |piece| {
            let slots = (0..geometry.piece_slots()).map(|at| geometry.extent_slot(piece, at));
            if_any(slots.map(|slot| slot.map_or(Heat::COLD, |slot| heat[slot as usize])).collect())
        };
        Self { units: slots.cut(stripe), heats: (0..stripe.width()).map(heat_of).collect() }
    }
}

pub struct Pieces {
    /// See [`Put::is_urgent`].
    pub is_urgent: Added<10, ()>,
    /// Otherwise the first copy is the one that will be read.
    pub prefers_nearest: bool,
    /// It must not change once a part has been sent, or the next could overtake that.
    pub lane: Lane,
    scheme: Scheme,
    pieces: Vec<(PieceId, Rc<Node>)>,
    /// These two count the slots of one piece.
    capacity_slots: u32,
    sent_slots: u32,
}

impl Pieces {
    pub fn new(layout: &Layout, capacity_slots: u32, nodes: &Nodes) -> Self {
        Self {
            is_urgent: Added::default(),
            prefers_nearest: true,
            lane: Lane::Bulk,
            scheme: layout.scheme(),
            pieces: layout.pieces().iter().map(|piece| (piece.id, nodes.get(piece.node))).collect(),
            capacity_slots: layout.scheme().piece_slots(capacity_slots),
            sent_slots: 0,
        }
    }

    /// Sends the next part at once. When the `last` has been answered, every piece is durable.
    pub fn put(&mut self, part: Part, last: bool) -> impl Future<Output = Result<(), Unwritten>> + use<> {
        let (capacity_slots, at, is_urgent) = (self.capacity_slots, self.sent_slots, self.is_urgent);
        self.sent_slots += part.piece_slots();
        let nearest = self
            .pieces
            .iter()
            .min_by_key(|(_, node)| node.rank_if(self.prefers_nearest))
            .map(|&(piece, _)| piece);
        let put = |((piece, node), (unit, heat)): (&(PieceId, Rc<Node>), _)| {
            // Only the copy that is read belongs on flash.
            let is_read = matches!(self.scheme, Scheme::Stripe(_)) || Some(*piece) == nearest;
            let heat = if is_read { heat } else { Vec::new() };
            let put =
                Put { piece: *piece, capacity_slots, at, last, class: Class::Background, heat, is_urgent };
            let (node, answer) = (node.clone(), node.send_slots(self.lane, &put, unit));
            let (host, sent_at) = (node.host().clone(), node.host().now());
            async move {
                match node.unless_stopped(answer).await {
                    Some(Ok((Ok(()), _))) => return Ok((node, host.now() - sent_at)),
                    Some(Err(_)) => node.lost_contact(),
                    _ => {}
                }
                Err(Unwritten(node.id))
            }
        };
        let answers = Vec::from_iter(self.pieces.iter().zip(part.units.into_iter().zip(part.heats)).map(put));
        async { try_join_all(answers).await.map(Node::note_part) }
    }
}
