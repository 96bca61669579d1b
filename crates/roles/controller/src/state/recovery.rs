//! Decides whether the store must be recovered from the nodes' copies, and when enough of them have been heard.
//!
//! The best copy says who the recorders were. Once so many of those have answered that it must have all that was ever
//! saved, it takes the store's place, and nothing is lost. An operator may leave nodes out. If the rest do not suffice,
//! what they have counts only as a backup.

use std::time::Duration;

use weir_core::compat::{ClusterVersion, Gate};
use weir_core::{Hearing, PieceId, Roster, StoreId};
use weir_host::Instant;
use weir_wire::recorder::{Label, RecoverMetadata, Recovery};

use super::ControllerState;
use crate::cell_info::History;
use crate::records::CopySummary;

/// The command repeats its call, so nodes are left out only for as long as it runs.
const LEFT_OUT_FOR: Duration = Duration::from_secs(5);
/// Every node that runs has called by then, so none with a better copy is passed over for being a moment late.
const ALL_CALL_WITHIN: Duration = Duration::from_secs(1);

pub struct RecoveryState {
    /// Says whether the store holds all that a version stands for, without taking any on trust after a restore.
    sure_history: History,
    /// The revision of the backup that was last restored.
    backup_revision: Option<u64>,
    left_out: Option<(Instant, Vec<String>)>,
}

impl RecoveryState {
    pub fn new(sure_history: History, backup_revision: Option<u64>) -> Self {
        Self { sure_history, backup_revision, left_out: None }
    }
}

/// What is to take the place of the store's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replacement {
    Copy,
    CopyAsBackup,
    StoreAsBackup,
}

impl ControllerState {
    pub(super) fn have_all_nodes_called(&self) -> bool {
        self.cx.now - self.began >= ALL_CALL_WITHIN
    }

    pub fn left_out(&self) -> &[String] {
        let recent = self.recovery.left_out.as_ref().filter(|(at, _)| self.cx.now - *at < LEFT_OUT_FOR);
        recent.map_or(&[], |(_, names)| names)
    }

    pub fn recover_metadata(&mut self, RecoverMetadata { gate, without }: RecoverMetadata) -> Recovery {
        if self.is_validated() {
            // The store lacks nothing, so giving these up costs nothing and lets the others save.
            let is_needed = self.recording().is_stalled() || !self.nodes.has_witnesses_at_hand(self.cx.now);
            for name in without.iter().filter(|_| is_needed) {
                self.nodes.recording.give_up(&mut self.cx, gate, name);
            }
            return if self.knows_all_names() { Recovery::Whole } else { Recovery::WaitingFor(Vec::new()) };
        }
        if !without.is_empty() {
            self.recovery.left_out = Some((self.cx.now, without));
            self.watch_recorders();
            self.review_validation();
        }
        match (self.cell.recovery(), self.cell.objectors().next()) {
            (Some(recovery), _) => recovery.clone(),
            (None, Some(objector)) => Recovery::Impossible(format!(
                "{objector} has seen changes that no copy has so far. Start the other nodes, or give those changes up \
                 with --without {objector}"
            )),
            (None, None) => {
                let unheard = self.unheard_recorders();
                let is_in_vain =
                    |name: &&String| !self.nodes.has_recorders() && self.left_out().contains(name);
                match unheard.iter().find(is_in_vain) {
                    Some(name) => Recovery::Impossible(format!(
                        "the store is from before the cell had recorders, so it waits for the nodes themselves and not for \
                         their copies. If {name} is gone for good, run `weir node forget {name}`"
                    )),
                    None => Recovery::WaitingFor(unheard),
                }
            }
        }
    }

    /// Returns the nodes whose word on this store is still lacking.
    pub(super) fn unheard_recorders(&self) -> Vec<String> {
        match self.recording().roster() {
            Some(roster) => self.unheard_among(roster, self.cx.metadata_version.store),
            None => self.nodes.unheard_nodes().map(|node| node.name().into()).collect(),
        }
    }

    fn unheard_among(&self, roster: &Roster<String>, store: StoreId) -> Vec<String> {
        let is_unheard =
            |name: &&String| self.recording().reports.hearing(name, store, None) == Hearing::Nothing;
        roster.members().into_iter().filter(is_unheard).cloned().collect()
    }

    /// Returns the best copy and its node, if it has something that the store lacks. A store that has had volumes is never
    /// given up for another one.
    pub fn better_copy(&self) -> Option<(&String, &Label)> {
        let (reports, own) = (&self.recording().reports, self.cx.metadata_version.store);
        let stores = || reports.labels().map(|(_, label)| label.version.store);
        let others = stores().filter(|&store| {
            store != own && self.cell.has_never_had_volumes() && !self.cell.is_store_dismissed(store)
        });
        let store = others.max_by_key(|&store| stores().filter(|&it| it == store).count()).unwrap_or(own);
        reports.best(store).filter(|(_, label)| {
            let is_superseded = self.recording().supersedes_copies() && self.cell.follows(label.version);
            !is_superseded && !(self.recovery.sure_history)(label.version)
        })
    }

    /// Whether a recovery may need the node's copy. An old store does not know the disks that a node has got since.
    pub(super) fn may_need_copy_of(&self, name: &str) -> bool {
        let reports = &self.recording().reports;
        !self.is_validated() && (!reports.has_answered(name) || reports.label_of(name).is_some())
    }

    pub(super) fn review_need_of_recovery(&mut self) {
        let reports = &self.recording().reports;
        let recovery = self.better_copy().map(|(_, best)| {
            let mut holders = reports.labels().filter(|(_, label)| label.version.store == best.version.store);
            match self.cell.recovery() {
                _ if holders.any(|(name, _)| reports.is_led(self.cx.now, name)) => Recovery::LedElsewhere,
                None | Some(Recovery::LedElsewhere) => Recovery::WaitingFor(Vec::new()),
                Some(recovery) => recovery.clone(),
            }
        });
        self.cell.note_recovery(recovery);
    }

    pub fn is_led_elsewhere(&self) -> bool {
        self.cell.recovery() == Some(&Recovery::LedElsewhere)
    }

    pub fn note_progress(&mut self, recovery: Recovery) {
        if self.cell.recovery().is_some() && !self.is_led_elsewhere() {
            self.cell.note_recovery(Some(recovery));
        }
    }

    fn suffices(&self, roster: &Roster<String>, store: StoreId, without: &[String]) -> bool {
        let mut roster = roster.clone();
        without.iter().for_each(|name| _ = roster.give_up(name));
        roster.has_heard_enough(|name| self.recording().reports.hearing(name, store, None))
    }

    /// Whether the store comes from a backup that has not yet been weighed against the copies.
    fn is_fresh_from_backup(&self) -> bool {
        self.cell.kept_below() > PieceId(0) && !self.recording().supersedes_copies()
    }

    fn keep_backup(&mut self) {
        let gate = Gate::open(ClusterVersion::OF_THIS_RELEASE).expect("only a cell of version 10 has copies");
        for name in self.left_out().to_vec() {
            self.nodes.recording.give_up(&mut self.cx, gate, &name);
        }
        self.cell.take_faith_in_backup();
        self.nodes.recording.supersede_copies(&mut self.cx, gate);
        self.review_validation();
    }

    /// Decides on a copy that has been fetched under `label`.
    pub fn weigh_copy(&mut self, label: &Label, copy: &CopySummary) -> Option<Replacement> {
        let is_best = |(_, best): &(_, &Label)| (best.rank(), best.version) == (label.rank(), label.version);
        self.better_copy().filter(is_best).filter(|_| !self.is_validated() && !self.is_led_elsewhere())?;
        let (store, without) = (label.version.store, self.left_out());
        if let Some(cell) = copy.cell.filter(|&cell| cell != self.cell.id()) {
            let why = format!(
                "the nodes' copy is of cell {cell}, and this controller is of cell {}",
                self.cell.id()
            );
            self.note_progress(Recovery::Impossible(why));
            return None;
        }
        let was_restored_since = self.is_fresh_from_backup() && self.cell.follows(label.version);
        let is_last_resort =
            !without.is_empty() && copy.roster.iter().all(|roster| self.suffices(roster, store, without));
        // Until a restore is finished, an operator may try one backup after another.
        let tries_another_backup = was_restored_since && copy.is_on_trial;
        let has_later_backup =
            was_restored_since && self.recovery.backup_revision >= Some(label.version.revision);
        match &copy.roster {
            _ if !self.have_all_nodes_called() => {}
            _ if tries_another_backup => self.keep_backup(),
            Some(roster) if self.suffices(roster, store, &[]) => return Some(Replacement::Copy),
            _ if is_last_resort && has_later_backup => self.keep_backup(),
            _ if is_last_resort => return Some(Replacement::CopyAsBackup),
            roster => {
                let unheard = roster.iter().flat_map(|roster| self.unheard_among(roster, store));
                self.note_progress(Recovery::WaitingFor(unheard.collect()));
            }
        }
        None
    }

    /// Decides on the store itself, when no better copy has been found and the operator leaves out those who may have one.
    pub fn weigh_store(&mut self) -> Option<Replacement> {
        let (store, without) = (self.cx.metadata_version.store, self.left_out());
        let suffices = |without| self.recording().roster().iter().all(|it| self.suffices(it, store, without));
        let reports = &self.recording().reports;
        let is_due = !self.is_validated()
            && self.have_all_nodes_called()
            && self.better_copy().is_none()
            && self.nodes_to_canvass().iter().all(|name| !reports.is_still_to_be_asked(name))
            && suffices(without)
            && (!suffices(&[]) || self.cell.objectors().any(|objector| without.contains(objector)));
        if is_due && self.is_fresh_from_backup() && self.check_store().is_ok() {
            self.keep_backup();
            return None;
        }
        is_due.then_some(Replacement::StoreAsBackup)
    }
}
