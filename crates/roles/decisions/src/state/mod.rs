//! The leader's whole state, and the steps that involve several of its parts. Nothing here does I/O.
//!
//! The server sets the time, makes one call, and then takes the [`Effects`]: changes for the store and commands for
//! nodes. It lets no reply or command out before the changes so far are durable. So the state here may run ahead of the
//! store, and is thrown away if the term ends.

mod background;
mod beginning;
mod calls;
mod cold_start;
mod credit;
mod credit_review;
mod directory;
mod disks;
mod evictions;
mod extents;
mod fences;
mod flash;
mod guarded;
mod keys;
mod leases;
mod log;
mod lost_slots;
mod memories;
mod metadata_room;
mod namesakes;
mod new_policy;
mod nodes;
mod nvme_hosts;
mod outputs;
mod patience;
mod policy_check;
mod recorders;
mod recovery;
mod rescue;
mod restore;
mod schedules;
mod sessions;
mod shipping;
mod snapshots;
mod space;
mod status;
#[cfg(test)]
mod tests;
mod unsaved_uses;
mod upgrade;
mod uses;
mod validation;
mod volumes;

use std::collections::BTreeMap;
use std::time::Duration;

pub use beginning::Beginning;
pub use policy_check::BeforePolicy;
use policy_check::LongCheck;
use rand::rngs::{SmallRng, StdRng};
pub use recorders::RecorderEvent;
use recovery::RecoveryState;
use status::{Expiries, Ledger, SlowDisks, SlowVolumes, Spares};
use weir_core::compat::Gate;
use weir_core::{MetadataVersion, Restoration, Term, VolumeId};
use weir_host::{Instant, Outage};
use weir_wire::Warning;
use weir_wire::recorder::Remembered;
use weir_wire::types::Counters;
use weir_wire::types::latency::Latencies;

use crate::background::{Jobs, Rebalancing, Repairs, Rewrites, Scrubbing, Surveys};
use crate::cell_info::{CellInfo, History};
use crate::clock::CellClock;
use crate::context::{Context, Effects, OWN_PAUSE, SaveTicket};
use crate::extents::Extents;
use crate::keys::Keys;
use crate::membership::Membership;
use crate::ownership::uses::Register;
use crate::ownership::{Credits, Sessions, Tenants, Trash, Volumes};
use crate::recording::Recording;
use crate::records::growth::Growth;
use crate::space::{PieceIds, SpaceAccounts};
use crate::standby_state::StandbyState;
use crate::versions::Versions;
use crate::{Config, failure_domain};

/// What the store says at the start of a term.
pub struct TermStart {
    pub term: Term,
    pub metadata_version: MetadataVersion,
    pub history: History,
    /// The store's last restore.
    pub backup: Option<Restoration>,
    /// Works like `history`, but takes no version on trust after a restore.
    pub sure_history: History,
    /// What this controller knows from outside the store.
    pub remembered: Remembered,
    /// For how long, at least, the last term had committed and confirmed nothing.
    pub leaderless_interval: Duration,
    /// The source of extents' keys, if they are to get any.
    pub secrets: Option<StdRng>,
    /// They have been unwrapped from the same records with which the term begins.
    pub keys: Keys,
}

/// Each field guards its own invariants, and is given what it needs of the others as arguments.
pub struct ControllerState {
    cx: Context,
    began: Instant,
    clock: CellClock,
    cell: CellInfo,
    nodes: Membership,
    /// The ticket that must be saved before the roster changes again.
    roster_ticket: Option<SaveTicket>,
    recovery: RecoveryState,
    use_notes: unsaved_uses::UseNotes,
    /// The saved versions that the store lacks, by the controllers that remember them and have yet to object.
    lacked_versions: BTreeMap<String, MetadataVersion>,

    sessions: Sessions,
    credits: Credits,
    volumes: Volumes,
    /// The volumes with a change that clients must not learn of before this ticket has been saved.
    unsaved_volumes: BTreeMap<VolumeId, SaveTicket>,
    /// Those among them that have only grown.
    sizes_before_growth: BTreeMap<VolumeId, validation::SavedSize>,
    /// The volumes with a new extent or writer that no write may rely on yet.
    unsaved_writes: BTreeMap<VolumeId, SaveTicket>,
    versions: Versions,
    tenants: Tenants,
    trash: Trash,

    extents: Extents,
    keys: Keys,
    /// It stands for the last keys that have been wrapped under another root key.
    keys_ticket: Option<SaveTicket>,
    space: SpaceAccounts,
    metadata_room: metadata_room::MetadataRoom,
    timetable: schedules::Timetable,
    shipping: shipping::Shipping,
    policy_check: Option<LongCheck>,

    dispatched_at: Instant,
    feigns_crowd: bool,
    jobs: Jobs,
    failing_jobs: Outage,
    repairs: Repairs,
    rewrites: Rewrites,
    rebalancing: Rebalancing,
    scrubbing: Scrubbing,
    surveys: Surveys,
    flash: flash::FlashUse,

    /// The sum of what nodes and gateways have reported, and of what the controller has counted itself.
    counters: Counters,
    latencies: Latencies,
    expiries: Expiries,
    ledger: Ledger,
    growth: Option<Growth>,
    spares: Spares,
    slow_disks: SlowDisks,
    slow_volumes: SlowVolumes,
    /// Why the failure domain is not the one that this controller was started with.
    failure_domain_warning: Option<Warning>,
}

impl ControllerState {
    /// Begins a term. The records must have passed [`Records::check`](crate::records::Records::check).
    pub fn begin(
        config: Config,
        standby_state: StandbyState,
        start: TermStart,
        now: Instant,
        rng: SmallRng,
    ) -> Beginning {
        let StandbyState { records, space_map, pieces, .. } = standby_state;
        let TermStart {
            term,
            metadata_version,
            history,
            sure_history,
            backup,
            remembered,
            leaderless_interval,
            secrets,
            keys,
        } = start;
        let (failure_domain, failure_domain_warning) =
            failure_domain::choose(&config, &records, space_map.widest());
        let mut cx = Context::new(config, failure_domain, term, now, metadata_version, rng);
        cx.secrets = secrets;
        let piece_floor = records.cell.as_ref().map(|cell| cell.piece_floor).unwrap_or_default();
        let piece_ids = PieceIds::new(records.issued, piece_floor, &mut cx.rng);
        let has_nodes = !records.nodes.is_empty();
        let nodes = records.nodes.into_values().zip(pieces);
        let tenants = Tenants::new(records.quotas, cx.config.has_directory);
        let cell = CellInfo::new(&mut cx, records.cell, has_nodes, history);
        let space = SpaceAccounts::new(space_map, piece_ids, cell.kept_below());
        let has_recorders = records.roster.as_ref().is_some_and(|record| record.roster.is_some());
        let mut state = Self {
            cell,
            nodes: Membership::new(&cx, nodes, !records.volumes.is_empty(), Recording::new(records.roster)),
            began: now,
            clock: CellClock::new(now, records.clock, leaderless_interval),
            roster_ticket: None,
            metadata_room: Default::default(),
            timetable: Default::default(),
            shipping: shipping::Shipping::new(records.shipping, &keys, now),
            recovery: RecoveryState::new(sure_history, backup),
            use_notes: Default::default(),
            lacked_versions: BTreeMap::new(),
            cx,
            sessions: Sessions::new(
                now,
                records.sessions,
                &records.leases,
                leaderless_interval,
                has_recorders,
            ),
            credits: Credits::new(records.credits),
            volumes: Volumes::default(),
            unsaved_volumes: BTreeMap::new(),
            sizes_before_growth: BTreeMap::new(),
            unsaved_writes: BTreeMap::new(),
            versions: Versions::new(&records.versions, &records.volumes),
            tenants,
            trash: Trash::new(records.trash_clock, &records.volumes, now),
            extents: Extents::uncounted(records.extents),
            keys,
            keys_ticket: None,
            space,
            policy_check: None,
            dispatched_at: now,
            feigns_crowd: false,
            jobs: Jobs::default(),
            failing_jobs: Outage::default(),
            repairs: Repairs::with_disputes(records.disputes.into_keys().collect()),
            rewrites: Rewrites::default(),
            rebalancing: Rebalancing::default(),
            scrubbing: Scrubbing::new(records.inconsistent, records.wrong_parity.into_keys().collect()),
            surveys: Surveys::default(),
            flash: Default::default(),
            counters: Counters::default(),
            latencies: Latencies::default(),
            expiries: Expiries::default(),
            ledger: Ledger::default(),
            growth: records.growth,
            spares: Spares::default(),
            slow_disks: SlowDisks::default(),
            slow_volumes: SlowVolumes::default(),
            failure_domain_warning,
        };
        state.rewrites.flushes.is_switched_on = Gate::<11>::open(state.cell.cluster_version()).is_ok();
        state.scrubbing.recall_wrong_parity(&mut state.cx, &mut state.nodes);
        state.sessions.inherit_sightings(now, records.sightings);
        state.sessions.uses = Register::new(state.cell.cluster_version(), records.uses, records.single_uses);
        state.volumes.inherit_held_names(records.held_names);
        state.volumes.spent = records.spent;
        state.credits.keys().for_each(|&id| state.sessions.set_has_credit(id, true));
        state.note_memory(&state.cx.config.name.clone(), remembered);
        Beginning::new(state, records.volumes)
    }

    /// Sets the time, and comes before every call. A pause of the controller's own does not count as anybody's silence.
    pub fn advance(&mut self, now: Instant, metadata_version: MetadataVersion) {
        let gap = now - self.cx.now;
        if gap > OWN_PAUSE {
            self.nodes.discount_pause(gap);
            // A part of the pause does count, or a controller that only ever runs in bursts would never find a gateway
            // silent.
            self.sessions.discount_pause(gap - OWN_PAUSE);
        }
        self.cx.now = now;
        self.cx.metadata_version = metadata_version;
    }

    pub fn tick(&mut self) {
        self.review_patience();
        self.with_repairs(|repairs, env| repairs.go_on_rechecking(env));
        self.rewrites.unsorted.begin_tick();
        self.give_up_unanswered_refits();
        self.sort_a_slice();
        self.trash.begin_tick();
        self.watch_nodes();
        self.watch_disk_latencies();
        self.slow_volumes.tick(self.cx.now);
        self.watch_recorders();
        self.watch_saves();
        self.nodes.review_grace_period(&mut self.cx, &self.cell);
        self.nodes.pace_inventories();
        self.review_leases();
        self.sessions.watch_sessions(&mut self.cx, &mut self.volumes);
        self.close_outdated_extents();
        if self.is_validated() {
            self.drop_stale_outputs();
        }
        self.watch_evictions();
        self.enforce_fences();
        self.volumes.pursue_vacatings(&mut self.cx, &mut self.sessions);
        self.volumes.pursue_former_hosts(&mut self.cx, &mut self.sessions);
        let (space, is_repairing) = (self.space.summary(), self.repairs.is_repairing());
        self.volumes.offer_ownerless_volumes(&mut self.cx, &mut self.sessions, space, is_repairing, |it| {
            self.space.garbage_weight(it)
        });
        self.volumes.remind_owners_of_garbage(&mut self.cx, &mut self.sessions, space);
        self.watch_versions();
        self.watch_trash();
        self.keep_time();
        if self.takes_commands() {
            self.volumes.watch_default_caps(&mut self.cx, &mut self.sessions, &mut self.tenants);
            self.watch_flash_classes();
        }
        self.replace_root_key();
        self.watch_marks();
        self.watch_losses();
        self.watch_flushes();
        self.give_up_unsaved_pieces();
        self.repairs.observe_clients(self.cx.now, &self.space, &self.jobs, &self.counters, &self.latencies);
        self.with_repairs(|repairs, env| repairs.watch_repairs(env));
        self.watch_metadata_room();
        self.space.watch_room(self.cx.now, &mut self.volumes);
        self.watch_credits();
        self.rebalance();
        self.dispatch();
    }

    /// Returns the effects of the steps since the last call.
    pub fn take_effects(&mut self) -> Effects {
        self.sessions.uses.write_changes(&mut self.cx);
        self.erase_unneeded_keys();
        self.hide_new_ids();
        self.space.save_piece_ids(&mut self.cx);
        let effects = self.cx.take_effects();
        self.assert_jobs_are_sound(&effects.changes);
        self.count_unsaved(&effects.changes);
        effects
    }

    pub fn has_changes(&self) -> bool {
        !self.cx.effects().changes.is_empty() || self.sessions.uses.has_changes()
    }
}
