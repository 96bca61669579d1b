//! The cell's own record, and whether the store that holds it can be trusted.
//!
//! An empty, foreign or rolled-back store would take live pieces for garbage. Nodes and gateways remember how far the real
//! store had come. If one of them has seen more than this store holds, all grants, repairs and deletions stop.
//! Their word has no proof, so an operator can dismiss it.

mod directory;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use weir_commands::directory::Permit;
use weir_commands::recovery::Recovery;
use weir_core::compat::{Added, ClusterVersion, Gate, Software};
use weir_core::{CellId, ExtentNumber, Location, MetadataVersion, PieceId, SessionId, StoreId, VolumeId};
use weir_host::Instant;
use weir_wire::control::Refusal;
use weir_wire::{AdminError, Warning, refusal, warning};

use crate::context::Context;
use crate::records::{CellRecord, Key};

/// A caller that knows another store may just be in the wrong cell, so it counts only while it keeps calling.
const CALLER_COUNTS_FOR: Duration = Duration::from_secs(10);
const MAX_NAME_CHARS: usize = 64;
/// The record lists no more objectors than this, and no more that were dismissed.
const MAX_NAMES: usize = 256;
const MAX_RELEASE_BYTES: usize = 64;
/// A caller must not be able to use up the revisions by showing a high one.
const MAX_BELIEVED_REVISION: u64 = 1 << 62;

/// Says whether the store holds all that a metadata version stands for.
pub type History = Box<dyn Fn(MetadataVersion) -> bool>;

/// The cell's identity and counters. It never gives out an identifier twice, and saves its record whenever that
/// changes.
pub struct CellInfo {
    record: CellRecord,
    /// Whether a node has ever joined this store.
    has_nodes: bool,
    history: History,
    highest_revision_shown: u64,
    /// What callers had seen before this term, by their names.
    versions_shown: BTreeMap<String, MetadataVersion>,
    /// The identifiers of volumes and snapshots that the present step has taken.
    new_ids: Vec<VolumeId>,
    /// How far the recovery has come, if a node has a copy with something that this store lacks.
    recovery: Option<Recovery>,
    /// Another store that is remembered to have had volumes, and who remembers it, while this one has had none.
    former_store: Option<(StoreId, String)>,
    /// The last caller that knew another store, and when it called.
    foreign_caller: Option<(Instant, String)>,
    /// That store, as an operator would name it to dismiss the word of all who know it.
    foreign_store: String,
    /// The last caller that knew a store which has been dismissed, and when it called.
    outdated_caller: Option<(Instant, String)>,
    /// The last dismissed caller that has objected again, and when it did.
    dismissed_caller: Option<(Instant, String)>,
    /// Whether a node has shown in this term that the store is the one that it knows, and is in use.
    is_known_to_a_member: bool,
    /// When the directory that is on record last called, or else when this term began.
    directory_called_at: Instant,
    /// When it last said that it could undelete, or else when this term began.
    could_undelete_at: Instant,
    /// The directory may hold a name that the cell has given up. A term cannot know that of the one before it.
    is_list_outdated: bool,
    /// When a directory with another store was last refused.
    directory_refused_at: Option<Instant>,
    marks_lapsed_at: Option<Instant>,
}

impl CellInfo {
    /// Begins a term. If the store is empty, this creates the cell.
    pub fn new(cx: &mut Context, stored: Option<CellRecord>, has_nodes: bool, history: History) -> Self {
        let is_new = stored.is_none();
        let mut record = stored.unwrap_or(CellRecord {
            id: cx.config.cell,
            cluster_version: cx.config.first_version,
            ..CellRecord::default()
        });
        // A history that the store has lost may have given the next numbers to gateways that still use them. The
        // term's nonce is random, so this skips over them.
        record.next_session += cx.metadata_version.term_nonce.0 % (1 << 32);
        let mut cell = Self {
            former_store: None,
            record,
            has_nodes,
            history,
            highest_revision_shown: 0,
            versions_shown: BTreeMap::new(),

            new_ids: Vec::new(),
            recovery: None,
            foreign_caller: None,
            foreign_store: String::new(),
            outdated_caller: None,
            dismissed_caller: None,
            is_known_to_a_member: false,
            directory_called_at: cx.now,
            could_undelete_at: cx.now,
            directory_refused_at: None,
            marks_lapsed_at: None,
            is_list_outdated: true,
        };
        if cell.is_blank() {
            cell.record.cluster_version = cell.record.cluster_version.max(cx.config.first_version);
        }
        if is_new {
            cell.save(cx);
        }
        cell.record_failure_domain(cx);
        cell.forget_check_if_alone(cx);
        cell
    }

    pub fn id(&self) -> CellId {
        self.record.id
    }

    pub fn cluster_version(&self) -> ClusterVersion {
        self.record.cluster_version
    }

    /// Nothing in it says yet that it is a new cell's, and not the erased store of one that is being upgraded.
    fn is_blank(&self) -> bool {
        !self.has_nodes && !self.is_begun()
    }

    /// A blank store is saved with the last version, so that the last release can still recover the cell into it.
    pub fn stored_version(&self) -> ClusterVersion {
        let most =
            if self.is_blank() { ClusterVersion::OF_LAST_RELEASE } else { ClusterVersion::OF_THIS_RELEASE };
        self.cluster_version().min(most)
    }

    /// Returns the version that status has, and that commands must fit. A blank store that is known to have replaced another
    /// cannot tell which version that had, so it shuts out neither release.
    pub fn version_for_commands(&self) -> ClusterVersion {
        let has_replaced_another =
            self.recovery.is_some() || self.foreign_caller.is_some() || self.former_store.is_some();
        if has_replaced_another { self.stored_version() } else { self.cluster_version() }
    }

    /// Call this in the step in which a node joins.
    pub fn note_node(&mut self, cx: &mut Context) {
        let stored = self.stored_version();
        self.has_nodes = true;
        if self.stored_version() != stored {
            self.save(cx);
        }
    }

    /// Returns the version in whose formats gateways write their slots.
    pub fn version_of_slots(&self, cx: &Context) -> ClusterVersion {
        let is_old = cx.config.begins_with_old_data && self.cluster_version() == cx.config.first_version;
        if is_old { ClusterVersion::try_from(9).expect("it is still read") } else { self.cluster_version() }
    }

    pub fn takes_unlabelled_nodes(&self) -> bool {
        self.record.takes_unlabelled_nodes.get().is_some()
    }

    pub fn has_never_had_volumes(&self) -> bool {
        self.record.next_volume == 0
    }

    /// Whether this is known to be no erased store, to which blank nodes have come before the cell's own.
    pub fn is_begun(&self) -> bool {
        !self.has_never_had_volumes() || self.record.is_begun.get().is_some() || self.is_known_to_be_new()
    }

    /// An erased store has this release's version, so one that cannot record the word needs none.
    fn check_is_begun(&self) -> Result<(), AdminError> {
        if self.is_begun() || Gate::<11>::open(self.cluster_version()).is_err() {
            return Ok(());
        }
        Err(refusal!(
            StoreRefused,
            "the cell is new, or its metadata store has been erased. Start all its nodes. If it is new, then run `weir metadata begin`"
        ))
    }

    pub fn begin(&mut self, cx: &mut Context, gate: Gate<11>) {
        self.record.is_begun = Added::new(gate, ());
        self.save(cx);
        cx.wake();
    }

    pub fn save(&self, cx: &mut Context) {
        cx.put(Key::Cell, &CellRecord { cluster_version: self.stored_version(), ..self.record.clone() });
    }

    pub fn note_former_store(&mut self, cx: &Context, store: StoreId, remembered_by: &str) {
        if store != cx.metadata_version.store
            && self.has_never_had_volumes()
            && !self.is_store_dismissed(store)
        {
            self.former_store = Some((store, remembered_by.into()));
        }
    }

    pub fn note_revision_shown(&mut self, seen: MetadataVersion) {
        if seen.revision <= MAX_BELIEVED_REVISION {
            self.highest_revision_shown = self.highest_revision_shown.max(seen.revision);
        }
    }

    pub fn highest_revision_shown(&self) -> u64 {
        self.highest_revision_shown
    }

    /// Returns the callers that had seen a later state of that store than this one, before this term.
    pub fn callers_beyond(&self, version: MetadataVersion) -> impl Iterator<Item = &String> {
        let is_later = move |seen: &MetadataVersion| seen.store == version.store && !version.follows(*seen);
        self.versions_shown.iter().filter(move |(_, seen)| is_later(seen)).map(|(name, _)| name)
    }

    pub fn has_been_shown_term_after(&self, version: MetadataVersion) -> bool {
        self.callers_beyond(version).any(|name| self.versions_shown[name].term_nonce != version.term_nonce)
    }

    pub fn is_sole_store(&self) -> bool {
        self.record.is_sole_store()
    }

    pub fn has_been_restored(&self) -> bool {
        self.record.piece_floor > PieceId(0)
    }

    /// Pieces below this are from before a restore that has not been finished, so another backup may name them.
    pub fn kept_below(&self) -> PieceId {
        if self.record.has_unfinished_restore() { self.record.piece_floor } else { PieceId(0) }
    }

    /// Pieces below this are deleted if nothing refers to them, whoever issued them.
    pub fn given_up_below(&self) -> PieceId {
        self.record.given_up_below.get().copied().unwrap_or_default()
    }

    pub fn give_up_pieces(&mut self, cx: &mut Context, below: PieceId) {
        (self.record.piece_floor, self.record.given_up_below) = (below, Added::always(below));
        self.save(cx);
    }

    pub fn take_session_id(&mut self, cx: &mut Context) -> SessionId {
        self.record.next_session += 1;
        self.save(cx);
        SessionId(self.record.next_session)
    }

    /// Raises the cell's version to that of this release.
    pub fn raise_version(&mut self, cx: &mut Context) {
        self.record.cluster_version = ClusterVersion::OF_THIS_RELEASE;
        self.save(cx);
    }

    fn record_failure_domain(&mut self, cx: &mut Context) {
        let level = Added::always(cx.failure_domain);
        if std::mem::replace(&mut self.record.failure_domain, level) != level {
            tracing::info!(level = cx.failure_domain.name(), "recording the cell's failure domain");
            self.record.takes_unlabelled_nodes = match cx.config.failure_domain {
                None => Added::always(()),
                Some(_) => Added::default(),
            };
            self.save(cx);
        }
    }

    /// A controller that has been deposed is behind too. Its verdict is never committed, and the server confirms
    /// the term before the refusal goes out.
    pub fn validate_store(
        &mut self,
        cx: &mut Context,
        caller: &str,
        seen: Option<MetadataVersion>,
    ) -> Result<(), Refusal> {
        seen.into_iter().for_each(|seen| self.note_revision_shown(seen));
        let (Some(seen), caller) = (seen, String::from_iter(caller.chars().take(MAX_NAME_CHARS))) else {
            return Ok(());
        };
        if self.versions_shown.len() < MAX_NAMES && seen.term_nonce != cx.metadata_version.term_nonce {
            self.versions_shown.entry(caller.clone()).or_insert(seen);
        }
        if (self.history)(seen) {
            return Ok(());
        }
        if seen.store != cx.metadata_version.store {
            let store = name_of(seen.store);
            match self.is_dismissed(&store) {
                true => self.outdated_caller = Some((cx.now, caller)),
                false => (self.foreign_caller, self.foreign_store) = (Some((cx.now, caller)), store),
            }
        } else if listed(&self.record.dismissed).contains(&caller) {
            self.dismissed_caller = Some((cx.now, caller));
        } else {
            self.record_objection(cx, caller);
        }
        Err(Refusal::StaleStore)
    }

    /// Every objector is recorded, because it may not live to tell the next controller, or to speak again once another
    /// has been dismissed.
    pub fn record_objection(&mut self, cx: &mut Context, caller: String) {
        let others = listed(&self.record.other_objectors);
        match &self.record.rolled_back {
            None => self.record.rolled_back = Some(caller),
            Some(first) if *first != caller && !others.contains(&caller) && others.len() < MAX_NAMES => {
                self.record.other_objectors = Added::always([others, &[caller]].concat());
            }
            _ => return,
        }
        self.save(cx);
    }

    pub fn objectors(&self) -> impl Iterator<Item = &String> {
        self.record.objectors()
    }

    pub fn follows(&self, seen: MetadataVersion) -> bool {
        (self.history)(seen)
    }

    pub fn recovery(&self) -> Option<&Recovery> {
        self.recovery.as_ref()
    }

    pub fn note_recovery(&mut self, recovery: Option<Recovery>) {
        self.recovery = recovery;
    }

    pub fn is_store_dismissed(&self, store: StoreId) -> bool {
        self.is_dismissed(&name_of(store))
    }

    pub fn is_dismissed(&self, name: &str) -> bool {
        listed(&self.record.dismissed).iter().any(|dismissed| dismissed == name)
    }

    /// From now on the objector is only turned away, and so counts as silent. Returns false if it is not one.
    /// The name may also be that of another store, which stands for all who know it.
    pub fn dismiss(&mut self, cx: &mut Context, name: &str) -> bool {
        let is_store =
            self.foreign_caller.is_some() && !self.is_known_to_a_member && self.foreign_store == name;
        let is_former_store = self.former_store().is_some_and(|(store, _)| store == name);
        let is_objector = is_store || is_former_store || self.objectors().any(|objector| objector == name);
        if !is_objector && name != self.name_of_former_self() {
            return false;
        }
        tracing::warn!(name, "an objection to the metadata store has been dismissed");
        self.foreign_caller.take_if(|_| is_store);
        self.record.remove_objector(name);
        let dismissed = [name.into()].into_iter().chain(listed(&self.record.dismissed).iter().cloned());
        self.record.dismissed = Added::always(dismissed.take(MAX_NAMES).collect());
        self.save(cx);
        true
    }

    /// A node that this store has on record knows it too. If it has ever had volumes, it is then no empty or wrong
    /// store, and whoever knows another is a stray.
    pub fn note_known_to_a_member(&mut self) {
        self.is_known_to_a_member = !self.has_never_had_volumes();
    }

    /// Returns warnings of callers that are refused for what they have seen, and do not stop the cell.
    pub fn turned_away(&self, now: Instant) -> impl Iterator<Item = Warning> {
        let stray = recent(&self.foreign_caller, now).filter(|_| self.is_known_to_a_member);
        let stray = stray.or(recent(&self.outdated_caller, now)).map(|caller| {
            warning!(CallerTurnedAway, "{caller} is turned away: it knows another metadata store, and so belongs to another cell or cluster. \
                 Give it that cell's controllers. If this cell's store was erased, the node may have its only data: start \
                 the controllers on an empty store again, with such nodes first. Only if its data is of no use, erase a \
                 node's disks for it to join this cell. A gateway needs a restart."
            )
        });
        let dismissed = recent(&self.dismissed_caller, now).map(|caller| {
            warning!(CallerTurnedAway, "{caller} is turned away: it says that it has seen a newer metadata store, which has been dismissed. \
                 To join again, a node needs erased disks and a gateway a restart."
            )
        });
        stray.into_iter().chain(dismissed)
    }

    /// Returns the name of the store that is remembered in place of this one, and who remembers it.
    fn former_store(&self) -> Option<(String, &String)> {
        let is_given_up =
            |store| self.is_store_dismissed(store) || self.is_dismissed(&self.name_of_former_self());
        let former = self.former_store.as_ref().filter(|(store, _)| !is_given_up(*store));
        former.map(|(store, controller)| (name_of(*store), controller))
    }

    /// Returns why the store is not trusted and what would help, or None if it is trusted.
    pub fn stale_store(&self, now: Instant) -> Option<Warning> {
        const STOPPED: &str = "Nothing is granted, repaired or deleted.";
        if let Some(recovery) = &self.recovery {
            return Some(warning!(
                StoreRecovering,
                "The metadata store is empty or older than the nodes' copy, and is being recovered: {recovery}. {STOPPED} \
                 `weir metadata recover` shows the progress, and can give up nodes that are gone for good."
            ));
        }
        if let Some(caller) = &self.record.rolled_back {
            let doubt = match self.objectors().count() {
                1 => format!("If {caller} is not to be believed, see `weir metadata dismiss`."),
                count => format!("{count} processes say so."),
            };
            return Some(warning!(
                StoreRolledBack,
                "The metadata store is older than one that {caller} has seen. {STOPPED} \
                 Start the nodes that have a copy of it, bring back the newer store, or see `weir metadata recover`. {doubt}"
            ));
        }
        let caller = recent(&self.foreign_caller, now).filter(|_| !self.is_known_to_a_member);
        let known = caller.map(|caller| (self.foreign_store.clone(), caller)).or_else(|| self.former_store());
        known.map(|(store, caller)| {
            warning!(
                WrongStore,
                "The metadata store is empty, or not the one that {caller} knows. {STOPPED} \
                 Start the nodes that have a copy of it, bring back the right store or restore a backup, or stop {caller} if it belongs elsewhere. \
                 If that store is gone for good with all its nodes, run `weir metadata dismiss {store}`."
            )
        })
    }

    /// The first one would make an erased store pass for the cell's own, so it takes an operator's word.
    pub fn take_volume_ids(
        &mut self,
        cx: &mut Context,
        count: usize,
    ) -> Result<impl Iterator<Item = VolumeId> + use<>, AdminError> {
        self.check_is_begun()?;
        let (cell, first) = (self.record.id, self.record.next_volume);
        let used_up =
            || refusal!(LimitReached, "the cell has run out of volume numbers: see `weir upgrade finish`");
        self.record.next_volume = self.record.next_volume_after(count as u64).ok_or_else(used_up)?;
        self.save(cx);
        let ids = (first..self.record.next_volume).map(move |serial| VolumeId { cell, serial });
        self.new_ids.extend(ids.clone());
        Ok(ids)
    }

    /// Returns `None` if no more would fit in a location.
    pub fn next_cold_number(&self, cx: &mut Context) -> Option<ExtentNumber> {
        // The backup had no cold extent. But the cell may have had some since, and so may an earlier restore of that backup.
        let first = || match self.has_been_restored() {
            true => ExtentNumber::FIRST_COLD.after_restore(cx.rng.random()),
            false => ExtentNumber::FIRST_COLD,
        };
        let number = self.record.next_cold_number.get().copied().unwrap_or_else(first);
        Location::checked(number, 0).map(|_| number)
    }

    pub fn take_cold_number(&mut self, cx: &mut Context, gate: Gate<11>, number: ExtentNumber) {
        self.record.next_cold_number = Added::new(gate, ExtentNumber(number.0 + 1));
        self.save(cx);
    }

    /// Returns the identifiers that have been taken since this was last called.
    pub fn take_new_ids(&mut self) -> Vec<VolumeId> {
        std::mem::take(&mut self.new_ids)
    }

    /// Refuses a release that does not fit the cell's version. So once a version has been switched on, every process in
    /// the cell has it.
    pub fn admit_software(&self, software: &Software) -> Result<(), String> {
        if software.release.len() > MAX_RELEASE_BYTES {
            return Err(format!("the name of a release has at most {MAX_RELEASE_BYTES} bytes"));
        }
        self.cluster_version().admit(software.version).map_err(|mismatch| mismatch.to_string())
    }

    /// Fails if the cell has a directory. Names are unique only if all changes to them go through that.
    pub fn check_stands_alone(&self, cx: &Context) -> Result<(), AdminError> {
        match cx.config.has_directory {
            true => Err(refusal!(WrongCell, "this is only cell {}: ask the cluster's directory", self.id())
                .cell(self.id())),
            false => Ok(()),
        }
    }

    pub fn check_answers_as(&self, cx: &Context, cell: CellId) -> Result<(), AdminError> {
        if !cx.config.has_directory || cell != self.id() {
            return Err(
                refusal!(WrongCell, "{} was not started with --cell {cell}", cx.config.name).cell(cell)
            );
        }
        self.check_store(cx.now)
    }

    pub fn permit(&self) -> Permit {
        Permit(self.record.next_volume)
    }

    pub fn void_permit(&mut self, cx: &mut Context) -> Result<(), AdminError> {
        self.take_volume_ids(cx, 1).map(drop)
    }

    /// Fails with the reason if the store is not trusted.
    pub fn check_store(&self, now: Instant) -> Result<(), AdminError> {
        self.stale_store(now).map_or(Ok(()), |why| Err(refusal!(StoreRefused, "{why}")))
    }
}

fn name_of(store: StoreId) -> String {
    format!("store-{store}")
}

fn listed(names: &Added<9, Vec<String>>) -> &[String] {
    names.get().map_or(&[], Vec::as_slice)
}

fn recent(caller: &Option<(Instant, String)>, now: Instant) -> Option<&String> {
    caller.as_ref().filter(|(at, _)| now - *at < CALLER_COUNTS_FOR).map(|(_, name)| name)
}
