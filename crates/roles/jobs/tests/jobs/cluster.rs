//! One extent on fake nodes. Old piece `i` is on node `i`, and new piece `i` goes to node `NEW + i`.

use std::cell::{RefCell, RefMut};
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use weir_core::compat::{Added, Gate};
use weir_core::slot::{self, BLOCK_BYTES, SLOT_BYTES, TAG_BYTES};
use weir_core::{Heat, PieceId, Scheme, SlotBitmap, Stripe};
use weir_jobs::{Hasher, Jobs};
use weir_wire::node::{
    Build, CheckParity, Class, CrossCheck, Digest, DryRun, JobError, Remnant, Salvage, Selection, Source,
    Target,
};
use weir_wire::types::lost_slots::LostSlots;
use weir_world::{Process, World};

use crate::fake_node::FakeNode;

pub const NEW: usize = 20;

pub struct Cluster {
    pub source: Source,
    pub jobs: Jobs,
    /// The slots as they were before any squeeze.
    extent: Bytes,
    is_squeezed: bool,
    nodes: Vec<(Process, Rc<RefCell<FakeNode>>)>,
    pub world: World,
}

pub fn scheme(text: &str) -> Scheme {
    if let Some(stripe) = text.strip_suffix(" in long units") {
        return Scheme::Stripe(
            stripe.parse::<Stripe>().unwrap().in_long_units(weir_core::compat::Gate::early()),
        );
    }
    text.parse().map_or_else(|_| Scheme::Stripe(text.parse().unwrap()), Scheme::Copies)
}

pub fn id(node: usize) -> PieceId {
    PieceId(node as u64)
}

fn address(node: usize) -> String {
    format!("node{node}:1")
}

fn pieces_of(extent: &Bytes, scheme: Scheme) -> Vec<Vec<u8>> {
    let Scheme::Stripe(stripe) = scheme else { return vec![extent.to_vec(); scheme.width()] };
    let mut pieces = vec![Vec::new(); stripe.width()];
    for row in extent.chunks(stripe.data() * stripe.unit_slots() as usize * SLOT_BYTES) {
        for (piece, unit) in pieces.iter_mut().zip(weir_erasure::cut_row(stripe, extent.slice_ref(row))) {
            piece.extend_from_slice(&unit);
        }
    }
    pieces
}

impl Cluster {
    pub fn holding(stored_as: &str, slots: u32) -> Self {
        Self::from_seed(1, stored_as, slots)
    }

    pub fn from_seed(seed: u64, stored_as: &str, slots: u32) -> Self {
        let (world, scheme) = (World::new(seed), scheme(stored_as));
        let start = |index| {
            let process = world.start(&format!("node{index}"));
            let node = FakeNode::start(&process.host(), &address(index));
            (process, node)
        };
        let mut extent = BytesMut::new();
        for at in 0..slots {
            slot::push(&mut extent, &at.to_le_bytes().repeat(BLOCK_BYTES / 4), [at as u8; TAG_BYTES]);
        }
        let pieces = (0..scheme.width()).map(|index| (id(index), Some(address(index)))).collect();
        let cluster = Self {
            source: Source { scheme, slots, pieces, nodes: Default::default(), relays: Vec::new() },
            jobs: Jobs::new(&world.host()),
            extent: extent.freeze(),
            is_squeezed: false,
            nodes: (0..2 * NEW).map(start).collect(),
            world,
        };
        for (index, piece) in pieces_of(&cluster.extent, scheme).into_iter().enumerate() {
            cluster.node(index).pieces.insert(id(index), piece);
        }
        cluster
    }

    /// A worker's first read is short, since it has yet to learn what its network carries. This makes that, and does not count it.
    pub fn with_tried_network(self) -> Self {
        self.dry_run(&self.request(self.source.scheme, [0]), false).unwrap();
        (0..self.source.pieces.len()).for_each(|index| self.node(index).reads = 0);
        self
    }

    pub fn node(&self, index: usize) -> RefMut<'_, FakeNode> {
        self.nodes[index].1.borrow_mut()
    }

    pub fn process(&self, index: usize) -> &Process {
        &self.nodes[index].0
    }

    pub fn piece(&self, index: usize) -> RefMut<'_, Vec<u8>> {
        RefMut::map(self.node(index), |node| node.pieces.get_mut(&id(index)).unwrap())
    }

    pub fn lose(&mut self, index: usize) {
        self.source.pieces[index].1 = None;
    }

    pub fn damage(&self, index: usize, at: u32) {
        self.piece(index)[at as usize * SLOT_BYTES] ^= 1;
    }

    /// Damage that no checksum shows.
    pub fn falsify(&self, index: usize, at: u32) {
        self.damage(index, at);
        slot::finish(&mut self.piece(index)[at as usize * SLOT_BYTES..][..SLOT_BYTES]);
    }

    pub fn reads(&self) -> Vec<usize> {
        (0..self.source.pieces.len()).map(|index| self.node(index).reads).collect()
    }

    pub fn new_heat(&self, index: usize) -> Vec<(u32, Heat)> {
        self.node(NEW + index).heat[&id(NEW + index)].clone()
    }

    pub fn request(&self, scheme: Scheme, indexes: impl IntoIterator<Item = usize>) -> Build {
        let target = |index| Target {
            index: index as u8,
            piece: id(NEW + index),
            address: address(NEW + index),
            node: Default::default(),
        };
        let targets = indexes.into_iter().map(target).collect();
        Build {
            source: self.source.clone(),
            selection: None,
            scheme,
            targets,
            class: Class::Repair,
            cross_check: Default::default(),
            salvage: Default::default(),
        }
    }

    /// Whenever the job claims success, every new piece is compared with what it should be.
    pub fn build(&self, build: &Build) -> Result<(), JobError> {
        self.world.block_on(self.jobs.build(build, None))?;
        let squeezed = build.selection.as_ref().map(|selection| self.squeezed_to(&selection.live));
        let expected = pieces_of(&squeezed.unwrap_or(self.extent.clone()), build.scheme);
        for index in build.targets.iter().map(|target| usize::from(target.index)) {
            assert!(*self.piece(NEW + index) == expected[index], "new piece {index} is wrong");
        }
        Ok(())
    }

    pub fn dry_run(&self, build: &Build, compares_sources: bool) -> Result<Vec<Digest>, JobError> {
        let gate = Gate::ALWAYS;
        self.world.block_on(self.jobs.dry_run(&DryRun { gate, build: build.clone(), compares_sources }))
    }

    pub fn new_digest(&self, index: usize) -> Digest {
        Hasher::default().adding(&self.piece(NEW + index)).finish()
    }

    pub fn repair(&self, indexes: &[usize]) -> Result<(), JobError> {
        self.build(&self.request(self.source.scheme, indexes.iter().copied()))
    }

    /// Repairs as a cluster with credentials does.
    pub fn repair_with_cross_check(&self, indexes: &[usize]) -> Result<(), JobError> {
        self.repair_with(CrossCheck::IfPrompt, indexes)
    }

    pub fn repair_with(&self, cross_check: CrossCheck, indexes: &[usize]) -> Result<(), JobError> {
        let cross_check = Added::always(cross_check);
        self.build(&Build { cross_check, ..self.request(self.source.scheme, indexes.iter().copied()) })
    }

    pub fn encode(&self, to: &str) -> Result<(), JobError> {
        self.build(&self.request(scheme(to), 0..scheme(to).width()))
    }

    pub fn squeeze(&self, to: &str, live: &SlotBitmap) -> Result<(), JobError> {
        let selection = Some(Selection { live: live.clone(), is_source_squeezed: self.is_squeezed });
        self.build(&Build { selection, ..self.request(scheme(to), 0..scheme(to).width()) })
    }

    /// Salvages a source of so many `original_slots`, of which all pieces answer. Returns the first new piece.
    pub fn salvage(&self, original_slots: Option<u32>, lost: LostSlots) -> Result<Vec<u8>, JobError> {
        let (gate, scheme) = (Gate::early(), self.source.scheme);
        let present = Remnant { squeezed_from: original_slots, absent: Vec::new() };
        let salvage = Added::new(
            gate,
            Box::new(Salvage { gate, lost, present, formers: Vec::new(), doubted: Added::default() }),
        );
        self.world
            .block_on(self.jobs.build(&Build { salvage, ..self.request(scheme, 0..scheme.width()) }, None))?;
        Ok(self.piece(NEW).clone())
    }

    /// Replaces the old pieces, as if an earlier job had squeezed them.
    pub fn after_squeezing_to(mut self, live: &SlotBitmap) -> Self {
        for (index, piece) in pieces_of(&self.squeezed_to(live), self.source.scheme).into_iter().enumerate() {
            *self.piece(index) = piece;
        }
        (self.source.slots, self.is_squeezed) = (live.stored_slots(), true);
        self
    }

    fn squeezed_to(&self, live: &SlotBitmap) -> Bytes {
        let kept = live.slots().map(|at| slot::slice(&self.extent, at, 1));
        let twin = slot::slice(&live.to_slots(), 0, live.twin_slots());
        std::iter::once(live.to_slots()).chain(kept).chain([twin]).collect::<Vec<_>>().concat().into()
    }

    pub fn check_parity(&self) -> Result<Vec<PieceId>, JobError> {
        self.world.block_on(self.jobs.check_parity(&CheckParity { source: self.source.clone() }))
    }
}
