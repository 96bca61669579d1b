//! The active controller's whole state, and its clock. No I/O.
//!
//! The server sets the time, makes one call, and then takes what came of it: [`Change`]s for the store and
//! [`NodeCommand`]s for nodes. It lets no reply or node command out before the changes so far are durable. So the state here
//! may run ahead of the store, and is thrown away if the term ends.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use rand::rngs::SmallRng;
use weir_core::compat::ClusterVersion;
use weir_core::{ExtentId, MetadataVersion, NodeId, SessionId, Term};
use weir_host::Instant;
use weir_placement::SpaceMap;
use weir_wire::latency::Latencies;
use weir_wire::node::{Build, CheckParity, Scrub};
use weir_wire::status::Counters;

use crate::Config;
use crate::background::{
    Conversions, Encoding, JobId, Jobs, OptionalPace, Rebalancing, Repairs, Scrubbing, Squeezing,
};
use crate::extents::{Extents, PieceIds, Room};
use crate::membership::{History, Nodes, RollbackQuorum, SealDeleteBatch, Trust};
use crate::ownership::{Lease, Session, Tenants, Trash, Volumes};
use crate::records::{self, CellRecord, Change, Key};
use crate::standby_state::StandbyState;
use crate::status::Expiries;
use crate::versions::Versions;

/// How often the server calls [`ControllerState::tick`].
pub const TICK: Duration = Duration::from_millis(100);
/// A longer gap between two events means that this process was not running, and heard nobody.
pub const OWN_PAUSE: Duration = Duration::from_millis(400);

/// A call to make to a node. The server adds the metadata version, and reports the outcome.
#[derive(Clone, Debug)]
pub enum NodeCommand {
    RecordMetadataVersion,
    Inventory { serial: u64 },
    SealAndDelete(SealDeleteBatch),
    Build(JobId, Build),
    Scrub { pass: Option<u64>, call: Scrub },
    CheckParity { pass: Option<u64>, extent: ExtentId, call: CheckParity },
}

/// What the store says at the start of a term.
pub struct TermStart {
    pub term: Term,
    pub metadata_version: MetadataVersion,
    pub history: History,
    /// For how long, at least, the last term had committed and confirmed nothing.
    pub leaderless_interval: Duration,
}

pub struct ControllerState {
    pub config: Config,
    pub term: Term,
    pub now: Instant,
    /// How far the store is known to have come.
    pub metadata_version: MetadataVersion,
    pub rng: SmallRng,
    pub record: CellRecord,

    pub trust: Trust,
    pub rollback_quorum: RollbackQuorum,
    pub nodes: Nodes,
    pub sessions: BTreeMap<SessionId, Session>,
    pub volumes: Volumes,
    pub versions: Versions,
    pub tenants: Tenants,
    pub trash: Trash,
    pub extents: Extents,
    pub piece_ids: PieceIds,
    pub space_map: SpaceMap,
    pub room: Room,
    pub jobs: Jobs,
    pub repairs: Repairs,
    pub encoding: Encoding,
    pub squeezing: Squeezing,
    pub conversions: Conversions,
    pub optional_pace: OptionalPace,
    pub rebalancing: Rebalancing,
    pub scrubbing: Scrubbing,
    /// The sum of what nodes and gateways have reported, and of the controller's own.
    pub counters: Counters,
    pub latencies: Latencies,
    pub expiries: Expiries,

    pub changes: Vec<Change>,
    pub commands: Vec<(NodeId, NodeCommand)>,
    /// A renewal or a claim that is being held may now have its answer.
    pub wake: bool,
}

impl ControllerState {
    /// Begins a term. The records must have passed [`records::Records::check`].
    pub fn new(
        config: Config,
        standby_state: StandbyState,
        start: TermStart,
        now: Instant,
        mut rng: SmallRng,
    ) -> Self {
        let StandbyState { records, space_map, pieces, .. } = standby_state;
        let TermStart { term, metadata_version, history, leaderless_interval } = start;
        let is_new = records.cell.is_none();
        let mut record = records.cell.unwrap_or(CellRecord {
            id: config.cell,
            cluster_version: ClusterVersion::OF_THIS_RELEASE,
            ..CellRecord::default()
        });
        // A history that the store has lost may have given out the next numbers, to gateways that still use them.
        // A term's name is random.
        record.next_session += metadata_version.term_nonce.0 % (1 << 32);
        let lease_of = |id| Lease::inherited(records.leases.get(&id).copied(), leaderless_interval, now);
        let sessions =
            records.sessions.into_iter().map(|(id, record)| (id, Session::new(record, lease_of(id), now)));
        let mut cell = Self {
            piece_ids: PieceIds::new(records.issued, record.piece_floor, &mut rng),
            trust: Trust::new(history),
            rollback_quorum: RollbackQuorum::new(
                records.rollback_quorum.unwrap_or(0),
                !records.volumes.is_empty(),
                now,
            ),
            sessions: sessions.collect(),
            config,
            term,
            now,
            metadata_version,
            rng,
            record,
            nodes: Nodes::default(),
            volumes: Volumes::default(),
            versions: Versions::new(&records.versions, &records.volumes),
            tenants: Tenants::new(records.quotas),
            trash: Trash::new(records.trash_clock, &records.volumes, now),
            extents: Extents::default(),
            space_map,
            room: Room::default(),
            jobs: Jobs::default(),
            repairs: Repairs::default(),
            encoding: Encoding::default(),
            squeezing: Squeezing::default(),
            conversions: Conversions::default(),
            optional_pace: OptionalPace::default(),
            rebalancing: Rebalancing::default(),
            scrubbing: Scrubbing::new(records.inconsistent),
            counters: Counters::default(),
            latencies: Latencies::default(),
            expiries: Expiries::default(),
            changes: Vec::new(),
            commands: Vec::new(),
            wake: false,
        };
        if is_new {
            cell.save_cell();
        }
        records.nodes.into_values().zip(pieces).for_each(|(node, pieces)| cell.inherit_node(node, pieces));
        records.volumes.into_values().for_each(|volume| cell.add_volume(volume));
        cell.work_out_shared_policies();
        cell.evaluate_stripes();
        cell.inherit_extents(records.extents);
        cell.measure_members();
        cell.room.note_fault(now);
        cell.dispatch();
        cell
    }

    /// Comes before every call. Nobody is blamed for a silence that was our own.
    pub fn advance(&mut self, now: Instant, metadata_version: MetadataVersion) {
        let gap = now - self.now;
        if gap > OWN_PAUSE {
            self.nodes.discount_pause(gap);
            // Not all of it, or a controller that only ever runs in bursts would never find a gateway silent.
            self.sessions.values_mut().for_each(|session| session.discount_pause(gap - OWN_PAUSE));
        }
        self.now = now;
        self.metadata_version = metadata_version;
    }

    pub fn tick(&mut self) {
        self.watch_nodes();
        self.watch_quorum();
        self.pace_inventories();
        self.watch_sessions();
        self.enforce_fences();
        self.offer_ownerless_volumes();
        self.remind_owners_of_garbage();
        self.watch_versions();
        self.watch_trash();
        self.watch_repairs();
        self.watch_room();
        self.watch_balance();
        self.rebalance_if_stuck();
        self.dispatch();
    }

    /// Starts whatever has become possible. Costs a glance at each node when nothing has.
    pub fn dispatch(&mut self) {
        self.plan_repairs();
        self.update_admission();
        self.start_inventories();
        if self.may_change_disks() {
            self.send_batches();
            self.start_repairs();
            self.start_squeezes();
            self.start_encodings();
            self.start_conversions();
            self.start_scrubs();
        }
    }

    /// The changes since the last time, which must be committed together.
    pub fn take_changes(&mut self) -> Vec<Change> {
        self.changes.extend(self.piece_ids.take_change());
        take(&mut self.changes)
    }

    pub fn save_cell(&mut self) {
        self.changes.push(records::put(Key::Cell, &self.record));
    }

    /// Adds what a process has counted since `last`. An old report that arrives late adds nothing.
    pub fn add_counters(total: &mut Counters, last: &mut Counters, reported: Counters) {
        let risen = reported.since(*last);
        *last = last.plus(risen);
        // The controller counts these itself, when they are committed.
        *total = total.plus(Counters {
            extents_opened: 0,
            extents_encoded: 0,
            extents_squeezed: 0,
            squeezed_bytes: 0,
            pieces_rebuilt: 0,
            ..risen
        });
    }
}
