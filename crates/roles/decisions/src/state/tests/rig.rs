//! A cell with a store, nodes and gateways that do just enough to answer it.

mod gateways;
mod recorders;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use weir_core::compat::{ClusterVersion, Gate, Software};
use weir_core::size::MIB;
use weir_core::*;
use weir_host::Instant;
use weir_wire::control::*;
use weir_wire::node::{Build, Digest, Fenced, Holding, JobError, NodeError, PieceList, Scrubbed};
use weir_wire::types::{Counters, Extent, NodeLoad};

pub use self::recorders::FakeRecorder;
use self::recorders::Tickets;
use crate::Config;
use crate::background::Evidence;
use crate::context::{Effects, JobId, NodeCommand, TICK};
use crate::extents::{is_open, piece_bytes};
use crate::records::Records;
use crate::state::{ControllerState, TermStart};

pub const SLOTS: u32 = 256;

pub type Start = fn(&[u64]) -> Rig;
/// Nodes make the stripes of the first, and gateways those of the second.
pub const BOTH_VERSIONS: [Start; 2] = [Rig::with_keys_before_upgrade, Rig::new];

#[derive(Clone)]
pub struct FakeNode {
    pub intact_incarnations: Vec<Incarnation>,
    pub beat: Heartbeat,
    pub is_alive: bool,
    pub pieces: BTreeMap<PieceId, Holding>,
    /// Only a scrub finds these.
    pub rotten: BTreeSet<PieceId>,
    /// These have false bytes with the right checksums.
    pub forged: BTreeSet<PieceId>,
    pub misdeed: Option<Misdeed>,
    /// What it answers to every fence, if anything.
    pub fenced: Option<Fenced>,
    pub recorder: FakeRecorder,
}

/// What a node does whose key has been stolen.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Misdeed {
    BuildsNothing,
    BuildsFalsePieces,
    ExpectsFalsePieces,
    ChecksNothing,
}

#[derive(Clone)]
pub struct Store {
    pub records: BTreeMap<Vec<u8>, Vec<u8>>,
    pub metadata_version: MetadataVersion,
    pub restoration: Option<weir_core::Restoration>,
}

#[derive(Clone, Copy)]
pub struct Owned {
    pub volume: VolumeId,
    pub epoch: Epoch,
}

pub struct Rig {
    pub cell: ControllerState,
    pub store: Store,
    pub nodes: Vec<FakeNode>,
    /// The sessions that keep renewing, and what each has been told.
    pub gateways: BTreeMap<SessionId, (Option<Cursor>, Vec<Notification>)>,
    /// While set, builds pile up in `builds`.
    pub hold_builds: bool,
    pub builds: Vec<(NodeId, JobId, Build)>,
    pub wrong_parity: Vec<PieceId>,
    /// While this is clear, nodes send heartbeats but take no call as recorders.
    pub are_recorders_reachable: bool,
    tickets: Tickets,
    last_number: u64,
}

pub fn copies(count: u8) -> Policy {
    Policy::new(count, None).unwrap()
}

pub fn striped(count: u8) -> Policy {
    Policy::with_usual_stripe(count).unwrap()
}

pub fn begin_term(config: Config, store: &Store, term: Term, now: Instant) -> crate::state::Beginning {
    let mut records = Records::default();
    store.records.iter().for_each(|(key, value)| records.apply(key, Some(value)).unwrap());
    records.check().unwrap();
    // As the real store does, it tells its own terms from those of a history that it has lost.
    let (before, metadata_version) =
        (store.metadata_version, MetadataVersion { term_nonce: TermNonce(term.0), ..store.metadata_version });
    let history = Box::new(move |seen: MetadataVersion| {
        seen.term_nonce == metadata_version.term_nonce || before.follows(seen)
    });
    let roots = crate::keys::RootKeys::of(&[weir_format::protection::RootKey::derived_from(b"rig")]);
    let keys = crate::keys::Keys::unwrap(&records, roots).unwrap();
    let standby_state =
        crate::standby_state::StandbyState::of(records, config.failure_domain.unwrap_or_default());
    let secrets = config.checks_jobs.then(|| rand::rngs::StdRng::seed_from_u64(term.0));
    ControllerState::begin(
        config,
        standby_state,
        TermStart {
            term,
            metadata_version,
            history,
            sure_history: Box::new(|_| true),
            backup: store.restoration,
            keys,
            remembered: Default::default(),
            leaderless_interval: Duration::ZERO,
            secrets,
        },
        now,
        SmallRng::seed_from_u64(term.0),
    )
}

impl Rig {
    pub fn new(node_mib: &[u64]) -> Self {
        Self::start(node_mib, true, ClusterVersion::OF_THIS_RELEASE)
    }

    /// Its cluster has no credentials, so that extents are not signed.
    pub fn without_keys(node_mib: &[u64]) -> Self {
        Self::start(node_mib, false, ClusterVersion::OF_THIS_RELEASE)
    }

    /// Its logs are still encoded by nodes, and squeezed.
    pub fn with_keys_before_upgrade(node_mib: &[u64]) -> Self {
        Self::start(node_mib, true, ClusterVersion::default())
    }

    pub fn before_upgrade(node_mib: &[u64]) -> Self {
        Self::start(node_mib, false, ClusterVersion::default())
    }

    fn start(node_mib: &[u64], checks_jobs: bool, first_version: ClusterVersion) -> Self {
        let config = Config {
            checks_jobs,
            first_version,
            keep_deleted: Duration::ZERO,
            rebuild_after: Duration::from_secs(5),
            encode_after: Duration::from_secs(10),
            max_extent_slots: Some(SLOTS),
            ..Config::new("c0", "c0:1")
        };
        let metadata_version = MetadataVersion { store: StoreId(1), revision: 0, term_nonce: TermNonce(1) };
        let store = Store { records: BTreeMap::new(), metadata_version, restoration: None };
        let mut rig = Self {
            cell: begin_term(config, &store, Term(1), Instant(1)).finish(),
            store,
            nodes: Vec::new(),
            gateways: BTreeMap::new(),
            hold_builds: false,
            builds: Vec::new(),
            wrong_parity: Vec::new(),
            are_recorders_reachable: true,
            tickets: Tickets::new(),
            last_number: 0,
        };
        rig.withhold_credit();
        let _unless_too_old = rig.cell.begin_cell();
        node_mib.iter().for_each(|&mib| rig.add_node(mib));
        rig.run(0.2);
        rig
    }

    pub fn add_node(&mut self, mib: u64) {
        let index = self.nodes.len() as u64;
        let profile = NodeProfile {
            software: Software::default(),
            name: format!("n{index}"),
            address: index.to_string(),
            labels: Labels::default(),
            capacity_bytes: mib * MIB,
            usable_bytes: mib * MIB,
            flash_bytes: mib * MIB / 20,
            spindles: 1,
        };
        let beat = Heartbeat {
            cached_pieces: Default::default(),
            profile,
            disk: DiskId(index << 32),
            incarnation: Incarnation(index << 32),
            seen: None,
            relayed: Vec::new(),
            echo: Default::default(),
            answered_for: Duration::ZERO,
            counters: Counters::default(),
            load: NodeLoad::default(),
            damaged: Vec::new(),
            trouble: None,
            disks: Default::default(),
        };
        let (pieces, rotten, forged) = Default::default();
        self.nodes.push(FakeNode {
            intact_incarnations: Vec::new(),
            beat,
            is_alive: true,
            pieces,
            rotten,
            forged,
            misdeed: None,
            fenced: None,
            recorder: FakeRecorder::start(Default::default(), index << 32, self.cell.cx.now),
        });
    }

    pub fn kill(&mut self, node: usize) {
        self.nodes[node].is_alive = false;
    }

    pub fn restart(&mut self, node: usize) {
        let node = &mut self.nodes[node];
        node.is_alive = true;
        node.beat.incarnation.0 += 1;
        node.beat.answered_for = Duration::ZERO;
        node.beat.counters = Counters::default();
        node.recorder = FakeRecorder::start(node.recorder.kept(), node.beat.incarnation.0, self.cell.cx.now);
    }

    pub fn wipe(&mut self, node: usize) {
        self.restart(node);
        let node = &mut self.nodes[node];
        node.pieces.clear();
        node.beat.disk.0 += 1;
        node.beat.seen = None;
        node.recorder = FakeRecorder::start(Default::default(), node.beat.incarnation.0, self.cell.cx.now);
    }

    /// Jobs of the old term still finish on their nodes, but nobody hears of it.
    pub fn fail_over(&mut self) {
        for (worker, _, build) in take(&mut self.builds) {
            self.build(worker, &build);
        }
        self.tickets.clear();
        let term = Term(self.cell.cx.term.0 + 1);
        self.cell = begin_term(self.cell.cx.config.clone(), &self.store, term, self.cell.cx.now).finish();
        self.store.metadata_version.term_nonce = TermNonce(term.0);
        self.withhold_credit();
    }

    /// These gateways open no extent by themselves, so a credit would only keep room from them.
    fn withhold_credit(&mut self) {
        self.cell.credits.review_at = Instant(u64::MAX);
    }

    /// Puts the records of an old backup into the store.
    pub fn restore(&mut self, records: weir_metastore::Records) {
        let (metadata_version, term) = (self.cell.cx.metadata_version, self.cell.cx.term);
        let mut backup = weir_metastore::Backup { metadata_version, term, records };
        crate::records::restore(&mut backup, 0).unwrap();
        self.store.records = backup.records;
    }

    pub fn accept_loss(&mut self, volume: VolumeId) {
        let gate = weir_core::compat::Gate::ALWAYS;
        self.cell.accept_loss(weir_commands::recovery::AcceptLoss { gate, request: 1, volume }).unwrap();
    }

    /// This is for tests of what else a new term must wait for.
    pub fn fail_over_without_grace_period(&mut self) {
        self.fail_over();
        self.cell.nodes.skip_grace_period();
    }

    pub fn run(&mut self, seconds: f64) {
        for _ in 0..(seconds / TICK.as_secs_f64()).round() as u64 {
            self.cell.advance(self.cell.cx.now + TICK, self.store.metadata_version);
            self.hear_nodes();
            self.nodes.iter_mut().for_each(|node| node.beat.answered_for += TICK);
            for session in self.gateways.keys().copied().collect::<Vec<_>>() {
                let _ = self.renew(session);
            }
            self.cell.tick();
            self.flush();
        }
    }

    pub fn hear_nodes(&mut self) {
        (0..self.nodes.len()).for_each(|node| self.hear(node));
        while self.call_recorders() {}
    }

    /// As a real node does, it sends a new term's metadata version straight back.
    pub fn hear(&mut self, node: usize) {
        self.let_rejoin_if_wiped(node);
        let node = &mut self.nodes[node];
        if node.is_alive {
            self.cell.note_caller(&node.beat);
        }
        while node.is_alive
            && let Ok(heartbeat_reply) = self.cell.heartbeat(node.beat.clone())
        {
            if node
                .beat
                .seen
                .replace(heartbeat_reply.metadata_version)
                .is_none_or(|seen| seen.term_nonce == heartbeat_reply.metadata_version.term_nonce)
            {
                break;
            }
        }
    }

    /// Commits the changes and does the node commands, until there are none.
    pub fn flush(&mut self) {
        loop {
            let Effects { changes, commands, .. } = self.cell.take_effects();
            for (key, value) in changes {
                self.store.metadata_version.revision += 1;
                match value {
                    Some(value) => self.store.records.insert(key.into(), value),
                    None => self.store.records.remove(key.as_bytes()),
                };
            }

            self.cell.cx.metadata_version.revision = self.store.metadata_version.revision;
            self.tickets
                .extend(self.cell.take_new_ticket().map(|it| (it, self.store.metadata_version.revision)));
            let has_recorded = self.call_recorders() || self.cell.has_changes();

            let builds = if self.hold_builds { Vec::new() } else { take(&mut self.builds) };
            if !has_recorded && commands.is_empty() && builds.is_empty() && !self.examine() {
                return;
            }
            for (worker, job, build) in builds {
                let outcome = self.build(worker, &build);
                self.cell.job_ended(job, outcome);
            }
            commands.into_iter().for_each(|(node, command)| self.do_command(node, command));
        }
    }

    /// Answers for a gateway that has been asked to examine an extent, if one has. It gives up on two wrong pieces,
    /// as a gateway does on more than the stripe survives.
    fn examine(&mut self) -> bool {
        let Some((session, id)) = self.cell.scrubbing.examinations.under_way() else { return false };
        let Some(extent) = self.cell.extents.get(&id) else { return false };
        let pieces = extent.layout.pieces().iter().map(|piece| piece.id);
        let mut false_pieces = Vec::from_iter(pieces.filter(|piece| self.wrong_parity.contains(piece)));
        let is_complete = false_pieces.len() < 2;
        false_pieces.retain(|_| is_complete);
        let (gate, findings) =
            (Gate::ALWAYS, Findings { false_pieces, is_complete, unsigned: Default::default() });
        self.cell.examined(Examined { gate, session, extent: id, version: extent.version, findings });
        true
    }

    pub fn piece_list(&self, node: usize) -> PieceList {
        let FakeNode { beat, pieces, intact_incarnations, .. } = &self.nodes[node];
        PieceList {
            disk: beat.disk,
            incarnation: beat.incarnation,
            pieces: pieces.values().copied().collect(),
            intact_incarnations: weir_core::compat::Added::always(intact_incarnations.clone()),
        }
    }

    fn do_command(&mut self, id: NodeId, command: NodeCommand) {
        let node = &mut self.nodes[id.0 as usize];
        let is_alive = node.is_alive;
        match command {
            NodeCommand::Disk(_) => {}
            NodeCommand::Ping(_) => self.cell.note_call(id, is_alive),
            NodeCommand::CheckIsolation => self.cell.note_isolation(id, crate::membership::Hidden::No),
            NodeCommand::Inventory { serial } => {
                self.cell.note_call(id, is_alive);
                let piece_list = self.piece_list(id.0 as usize);
                self.cell.inventory_taken(id, serial, is_alive.then_some(piece_list));
            }
            NodeCommand::SealAndDelete(batch) if !is_alive || node.beat.trouble.is_some() => {
                self.cell.batch_finished(id, batch, None)
            }
            NodeCommand::SealAndDelete(batch) => {
                let mut faulty = Vec::new();
                for &(piece, slots) in &batch.seal {
                    match node.pieces.get_mut(&piece).filter(|held| held.slots >= slots) {
                        Some(held) => (held.slots, held.reserved_slots) = (slots, slots),
                        None => faulty.push(piece),
                    }
                }
                batch.delete.iter().for_each(|piece| _ = node.pieces.remove(piece));
                self.cell.batch_finished(id, batch, Some(faulty));
            }
            NodeCommand::Fence { extent, round, call, .. } => {
                let outcome = node.fenced.filter(|_| is_alive).map(Ok);
                self.cell.fenced(extent, round, call.piece, outcome)
            }
            NodeCommand::FenceFormerOwner { extent, call } => {
                self.cell.former_owner_fenced(extent, call.piece, is_alive.then_some(Ok(())))
            }
            NodeCommand::FenceNotebook { session, credit, .. } => {
                let (slots, acknowledged_slots, recalls_deletion, asked_for, is_sealed) = Default::default();
                let empty = Fenced {
                    slots,
                    acknowledged_slots,
                    is_authoritative: true,
                    intact: true,
                    recalls_deletion,
                    asked_for,
                    is_sealed,
                };
                self.cell.notebook_fenced(session, credit, id, is_alive.then_some(Ok(empty)))
            }
            NodeCommand::ReadNotes { .. } => unreachable!("these gateways make no notes"),
            NodeCommand::Build(job, build) => self.builds.push((id, job, build)),
            NodeCommand::DryRun(job, call) => {
                let digest = Digest([u8::from(node.misdeed == Some(Misdeed::ExpectsFalsePieces)); 32]);
                let answers = is_alive && node.misdeed != Some(Misdeed::ChecksNothing);
                let digests = vec![digest; call.build.targets.len()];
                self.cell.job_checked(job, Evidence::Expected(answers.then_some(Ok(digests))));
            }
            NodeCommand::DigestPiece(job, call) => {
                let held = node.pieces.get(&call.piece).filter(|held| held.slots == call.slots);
                let digest = held.map(|held| Digest([u8::from(node.forged.contains(&held.piece)); 32]));
                self.cell.job_checked(
                    job,
                    Evidence::Held(id, is_alive.then_some(digest.ok_or(NodeError::Absent))),
                );
            }
            NodeCommand::Scrub { pass, .. } => {
                let damaged = node.rotten.iter().copied().collect();
                let scrubbed = Scrubbed { resume_after: None, read_bytes: 0, damaged };
                self.cell.scrubbed(id, pass, is_alive.then_some(scrubbed));
            }
            NodeCommand::CheckParity { pass, extent, call } => {
                let pieces = call.source.pieces.iter().map(|(piece, _)| *piece);
                let wrong: Vec<_> = pieces.filter(|piece| self.wrong_parity.contains(piece)).collect();
                let outcome = if wrong.len() > 1 { Err(JobError::Inconsistent) } else { Ok(wrong) };
                self.cell.parity_checked(pass, extent, Some(outcome));
            }
        }
    }

    pub fn build(&mut self, worker: NodeId, build: &Build) -> Option<Result<(), JobError>> {
        if !self.nodes[worker.0 as usize].is_alive {
            return None;
        }
        let misdeed = self.nodes[worker.0 as usize].misdeed;
        if misdeed == Some(Misdeed::BuildsNothing) {
            return Some(Ok(()));
        }
        let supplies = |(piece, address): &&(PieceId, Option<String>)| {
            let node = address.as_ref().map(|address| &self.nodes[index_at(address)]);
            node.is_some_and(|node| node.is_alive && node.pieces.contains_key(piece))
        };
        if build.source.pieces.iter().filter(supplies).count() < build.source.scheme.data_pieces() {
            return Some(Err(JobError::Unreadable { at: 0 }));
        }
        let slots = build.scheme.piece_slots(
            build.selection.as_ref().map_or(build.source.slots, |kept| kept.live.stored_slots()),
        );
        for target in &build.targets {
            let (node, piece) = (&mut self.nodes[index_at(&target.address)], target.piece);
            if !node.is_alive {
                return Some(Err(JobError::Unwritable { piece, why: "dead".into() }));
            }
            node.pieces.insert(piece, Holding { piece, slots, reserved_slots: slots, damaged: false });
            node.forged.extend((misdeed == Some(Misdeed::BuildsFalsePieces)).then_some(piece));
        }
        Some(Ok(()))
    }

    pub fn extent(&self, owned: Owned, number: ExtentNumber) -> &Extent {
        &self.cell.extents[&ExtentId { volume: owned.volume, number }]
    }

    pub fn pieces_on_disks(&self) -> usize {
        self.nodes.iter().map(|node| node.pieces.len()).sum()
    }

    pub fn warns(&mut self, words: &str) -> bool {
        self.cell.status().warnings.iter().any(|warning| warning.message.contains(words))
    }

    /// Nothing is degraded or leaked, and the store, the table, the space map and the live disks all agree.
    #[track_caller]
    pub fn assert_at_rest(&mut self) {
        let status = self.cell.status();
        assert_eq!(status.degraded_bytes, 0);
        let mut named = vec![(BTreeSet::new(), 0); self.nodes.len()];
        for extent in self.cell.extents.values() {
            for piece in extent.layout.pieces() {
                let node = piece.node.0 as usize;
                assert!(self.nodes[node].is_alive, "{extent:?} counts on dead node {node}");
                named[node].0.insert(piece.id);
                named[node].1 += piece_bytes(extent);
                let reserved_slots = self.nodes[node].pieces.get(&piece.id).map(|held| held.reserved_slots);
                assert!(
                    is_open(extent) || reserved_slots.map(slot::piece_bytes) == Some(piece_bytes(extent))
                );
            }
        }
        for (id, (node, (pieces, bytes))) in self.cell.nodes.ids().zip(self.nodes.iter().zip(named)) {
            assert_eq!(self.cell.space.map().used_bytes(id), bytes, "the space map of node {id}");
            assert!(!node.is_alive || node.pieces.keys().eq(&pieces), "the disk of node {id}");
        }
        let reloaded =
            begin_term(self.cell.cx.config.clone(), &self.store, self.cell.cx.term, self.cell.cx.now)
                .finish();
        assert_eq!(*reloaded.extents, *self.cell.extents);
    }
}

/// A node's address ends with its index.
fn index_at(address: &str) -> usize {
    address.rsplit(':').next().unwrap().parse().unwrap()
}
