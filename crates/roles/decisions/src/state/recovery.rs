//! Gathers the facts for the [verdict](crate::verdict) on a store that is not validated, and says what it waits for.
//!
//! The best copy says who the recorders were. Once so many of those have answered that it must have all that was ever
//! saved, it takes the store's place, and nothing is lost. An operator may leave nodes out. If the rest do not suffice,
//! what they have counts only as a backup.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_commands::recovery::{RecoverMetadata, Recovery};
use weir_core::{AfterBlackout, DiskId, Hearing, MetadataVersion, PieceId, Restoration, Roster, StoreId};
use weir_host::Instant;
use weir_wire::recorder::Label;

use super::ControllerState;
use crate::cell_info::History;
use crate::recording::{Absences, Unverified};
use crate::records::CopySummary;
use crate::verdict::{self, CopyFacts, Heard, OpenRestore, Replacement, StoreFacts, Verdict};

/// The command repeats its call, so nodes are left out only for as long as it runs.
const LEFT_OUT_FOR: Duration = Duration::from_secs(5);
/// Every node that runs has called by then, so none with a better copy is passed over for being a moment late.
const ALL_CALL_WITHIN: Duration = Duration::from_secs(1);
/// This is one more than any policy survives.
const LEAST_UNSEALED_COPIES: usize = 3;

pub struct RecoveryState {
    /// Says whether the store holds all that a version stands for, without taking any on trust after a restore.
    sure_history: History,
    restoration: Option<Restoration>,
    left_out: Option<(Instant, Vec<String>)>,
    /// The nodes that an operator has said to [go on without](super::cold_start).
    excused: Option<(Instant, Vec<String>)>,
    /// The silent recorders of the best copy, if only that word is lacking for it to be taken.
    pub(super) excusable: Vec<String>,
}

/// The recorders that the store or a copy names.
pub(super) struct Roll<'a> {
    roster: &'a Roster<String>,
    store: StoreId,
    /// It is the store's if there is none.
    copy: Option<&'a CopySummary>,
}

impl RecoveryState {
    pub fn new(sure_history: History, restoration: Option<Restoration>) -> Self {
        Self { sure_history, restoration, left_out: None, excused: None, excusable: Vec::new() }
    }
}

impl ControllerState {
    pub(super) fn have_all_nodes_called(&self) -> bool {
        self.cx.now - self.began >= ALL_CALL_WITHIN
    }

    pub(super) fn surely_has(&self, version: MetadataVersion) -> bool {
        (self.recovery.sure_history)(version)
    }

    pub fn highest_revision_shown(&self) -> u64 {
        self.cell.highest_revision_shown()
    }

    pub fn left_out(&self) -> &[String] {
        let recent = self.recovery.left_out.as_ref().filter(|(at, _)| self.cx.now - *at < LEFT_OUT_FOR);
        recent.map_or(&[], |(_, names)| names)
    }

    pub(super) fn excuse_recorders(&mut self, names: Vec<String>) {
        self.recovery.excused = Some((self.cx.now, names));
    }

    pub(super) fn excused_nodes(&self) -> &[String] {
        let recent = self.recovery.excused.as_ref().filter(|(at, _)| self.cx.now - *at < LEFT_OUT_FOR);
        recent.map_or(&[], |(_, names)| names)
    }

    pub fn recover_metadata(&mut self, RecoverMetadata { without, .. }: RecoverMetadata) -> Recovery {
        if self.is_validated() {
            // The store lacks nothing, so giving these up costs nothing and lets the others save.
            let is_needed = self.recording().is_stalled() || !self.nodes.has_quorum_at_hand(self.cx.now);
            if is_needed && let Err(why) = self.give_up_copies(&without) {
                return Recovery::Impossible(why.to_string());
            }
            return if self.knows_all_names() { Recovery::Whole } else { Recovery::WaitingFor(Vec::new()) };
        }
        if !without.is_empty() {
            self.recovery.left_out = Some((self.cx.now, without));
            self.watch_recorders();
            self.review_validation();
        }
        let recovery = self.state_of_recovery();
        let awaited = match &recovery {
            Recovery::WaitingFor(names) => names,
            // What an objector has seen may be in those copies.
            Recovery::Impossible(_) if self.cell.recovery().is_none() => &Vec::new(),
            _ => return recovery,
        };
        self.explain_unverified_copies(awaited).map_or(recovery, Recovery::Impossible)
    }

    /// Whether the cell has only now got its credentials. Any node could forge a copy without a seal, so it takes several. And
    /// one node that has a sealed copy, or has seen a later term than theirs, outweighs them all.
    pub fn has_never_sealed_copies(&self) -> bool {
        let reports = &self.recording().reports;
        let is_current = |why: &&Unverified| match **why {
            Unverified::Unsealed(version) => !self.cell.has_been_shown_term_after(version),
            Unverified::OtherSecret => false,
        };
        self.have_all_nodes_called()
            && reports.callers().all(|name| reports.has_answered(name))
            && reports.labels().next().is_none()
            && !reports.unverified().values().any(|&why| why == Unverified::OtherSecret)
            && reports.unverified().values().filter(is_current).count() >= LEAST_UNSEALED_COPIES
    }

    /// Starting such a node again would not help. If no node in particular is `awaited`, all are.
    pub(super) fn explain_unverified_copies(&self, awaited: &[String]) -> Option<String> {
        let all = self.recording().reports.unverified().iter().filter(|_| !self.is_validated());
        let (names, reasons): (Vec<&str>, Vec<Unverified>) = all
            .filter(|(name, _)| awaited.is_empty() || awaited.contains(name))
            .map(|(name, &why)| (name.as_str(), why))
            .unzip();
        let why = match reasons.contains(&Unverified::OtherSecret) {
            true => {
                "are sealed under a secret that no controller has. Renew a controller's credentials, or start one that \
                 the cell has had before"
            }
            false => {
                "are from before the cell had credentials. A new store believes such copies only if three nodes have current \
                 ones, and none has a sealed one. Start the other nodes, or start the controllers on the former store. \
                 If both are gone, first run the cell without credentials on an empty store"
            }
        };
        (!names.is_empty()).then(|| format!("the copies on {} {why}", names.join(", ")))
    }

    fn state_of_recovery(&self) -> Recovery {
        let hiding = Vec::from_iter(self.callers_that_may_hide_copies().cloned());
        match (self.cell.recovery(), self.cell.objectors().next()) {
            (Some(recovery), _) => recovery.clone(),
            (None, Some(_)) if !hiding.is_empty() => Recovery::WaitingFor(hiding),
            (None, Some(objector)) => {
                let mut names = self.roll_of_store().map_or(Vec::new(), |roll| self.awaited_among(&roll));
                names.retain(|name| name != objector);
                names.insert(0, objector.clone());
                Recovery::Impossible(format!(
                    "{objector} has seen changes that no copy has so far. Start the other nodes, or give those changes up \
                     with --without {}",
                    names.join(",")
                ))
            }
            (None, None) => {
                let unheard = self.unheard_recorders();
                let is_in_vain = |name: &&String| {
                    !self.nodes.has_recorders()
                        && self.left_out().contains(name)
                        && self.have_all_nodes_called()
                        && !self.recording().reports.callers().any(|caller| caller == *name)
                };
                match unheard.iter().find(is_in_vain) {
                    Some(name) => Recovery::Impossible(format!(
                        "the store is from before the cell had recorders, so it waits for the nodes themselves and not for \
                         their copies. If {name} is gone for good, run `weir node forget {name}`"
                    )),
                    None => waiting_for(unheard.into_iter().chain(hiding)),
                }
            }
        }
    }

    /// Returns the nodes whose word on this store is still lacking.
    pub(super) fn unheard_recorders(&self) -> Vec<String> {
        match self.recording().roster() {
            Some(roster) => self.unheard_among(roster, self.cx.metadata_version.store),
            None => {
                let unheard = self.unconvinced_founders().chain(self.recording().unheard_founders());
                BTreeSet::from_iter(unheard).into_iter().cloned().collect()
            }
        }
    }

    fn callers_that_may_hide_copies(&self) -> impl Iterator<Item = &String> {
        let reports = &self.recording().reports;
        reports.callers().filter(|name| reports.may_hide_copy(name) && !self.left_out().contains(name))
    }

    /// A copy that has been given up stays on its node, and may be one that nobody can verify. The node is not even asked for
    /// it while an operator leaves it out.
    pub(super) fn may_hide_copy_that_counts(&self, name: &String) -> bool {
        let reports = &self.recording().reports;
        let is_given_up = self.recording().supersedes_copies()
            && (reports.has_answered(name) || self.left_out().contains(name));
        reports.may_hide_copy(name) && !is_given_up
    }

    /// Returns who could have a copy that has not been seen, if any of these `nodes` may be a recorder.
    fn yet_to_show<'a>(&'a self, nodes: impl Iterator<Item = &'a String>) -> Vec<String> {
        let silent = nodes.filter(|name| !self.recording().reports.has_shown_all(name));
        BTreeSet::from_iter(silent.chain(self.callers_that_may_hide_copies())).into_iter().cloned().collect()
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
            !is_superseded && !self.surely_has(label.version)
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

    pub(super) fn roll_of_store(&self) -> Option<Roll<'_>> {
        Some(Roll { roster: self.recording().roster()?, store: self.cx.metadata_version.store, copy: None })
    }

    /// Returns the disks that the node should have. An older store knows better than a copy if it has let the node rejoin since.
    fn disks_on(&self, roll: &Roll, name: &str) -> Option<DiskId> {
        let record = self.nodes.named(name).ok().map(|id| &self.nodes[id].record);
        let Some(copy) = roll.copy else { return Some(record?.disk) };
        let disks = *copy.nodes.get(name)?;
        let rejoined =
            record.filter(|it| it.former_disks.get().is_some_and(|former| former.contains(&disks)));
        Some(rejoined.map_or(disks, |it| it.disk))
    }

    pub(super) fn absences(&self, roll: &Roll, excused: &[String]) -> Absences {
        let reports = &self.recording().reports;
        let is_blank = |name: &String| {
            self.disks_on(roll, name).is_some_and(|disks| reports.is_blank(name, roll.store, disks))
        };
        let absence = |name: &String| match excused.contains(name) {
            true => Some((name.clone(), Hearing::Excused)),
            false => {
                (self.left_out().contains(name) || is_blank(name)).then(|| (name.clone(), Hearing::Blank))
            }
        };
        roll.roster.members().into_iter().filter_map(absence).collect()
    }

    fn hearing_on(&self, roll: &Roll, excused: &[String]) -> impl Fn(&String) -> Hearing {
        let (absences, store) = (self.absences(roll, excused), roll.store);
        move |name| absences.or(name, self.recording().reports.hearing(name, store, None))
    }

    pub(super) fn has_heard_enough(&self, roll: &Roll) -> bool {
        roll.roster.has_heard_enough(self.hearing_on(roll, self.excused_nodes()))
    }

    /// Whether a term could begin if these nodes were `excused`, and the copies of those that it is `without` given up.
    pub(super) fn suffices(&self, roll: &Roll, excused: &[String], without: &[String]) -> bool {
        let mut roster = roll.roster.clone();
        without.iter().for_each(|name| _ = roster.give_up(name));
        roster.lets_begin(self.cx.config.after_blackout, self.hearing_on(roll, excused))
    }

    /// Returns the members that have not said what they have, and that a recovery waits for until an operator names them,
    /// even after no blackout. The others may all have been given up by a leader that went on with only these.
    fn awaited_among(&self, roll: &Roll) -> Vec<String> {
        let hearing = self.hearing_on(roll, self.excused_nodes());
        let is_awaited = |name: &&String| {
            self.cx.config.after_blackout == AfterBlackout::Wait && hearing(name) == Hearing::Nothing
        };
        roll.roster.members().into_iter().filter(is_awaited).cloned().collect()
    }

    fn heard_under(&self, roll: &Roll) -> Heard {
        let suffices = |without| self.suffices(roll, self.excused_nodes(), without);
        match suffices(&[]) {
            _ if !self.awaited_among(roll).is_empty() => Heard::TooFew,
            true => Heard::Enough,
            false => self.last_resort_if(suffices(self.left_out())),
        }
    }

    fn heard_but_for(&self, unheard: &[String]) -> Heard {
        match unheard {
            [] => Heard::Enough,
            _ => self.last_resort_if(unheard.iter().all(|name| self.left_out().contains(name))),
        }
    }

    /// An old roster does not name the later recorders, so nothing is given up while a running node may be one.
    fn last_resort_if(&self, is_rest_given_up: bool) -> Heard {
        match is_rest_given_up && self.callers_that_may_hide_copies().next().is_none() {
            true => Heard::AllThatAreLeft,
            false => Heard::TooFew,
        }
    }

    /// Decides on a copy that has been fetched under `label`, and whose last restore was `restoration`.
    pub fn weigh_copy(
        &mut self,
        label: &Label,
        copy: &CopySummary,
        restoration: Option<Restoration>,
    ) -> Option<Replacement> {
        let is_best = |(_, best): &(_, &Label)| (best.rank(), best.version) == (label.rank(), label.version);
        self.better_copy().filter(is_best).filter(|_| !self.is_validated() && !self.is_led_elsewhere())?;
        if let Some(cell) = copy.cell.filter(|&cell| cell != self.cell.id()) {
            let why = format!(
                "the nodes' copy is of cell {cell}, and this controller is of cell {}",
                self.cell.id()
            );
            self.note_progress(Recovery::Impossible(why));
            return None;
        }
        let version = label.version;
        let (heard, unheard) = match &copy.roster {
            Some(roster) => {
                let roll = Roll { roster, store: version.store, copy: Some(copy) };
                let (heard, unheard) = (self.heard_under(&roll), self.unheard_among(roster, version.store));
                let lacks_only_word = heard == Heard::TooFew && self.suffices(&roll, &unheard, &[]);
                self.recovery.excusable = if lacks_only_word { unheard.clone() } else { Vec::new() };
                (heard, unheard)
            }
            None => {
                let unheard = self.yet_to_show(copy.nodes.keys());
                (self.heard_but_for(&unheard), unheard)
            }
        };
        if heard == Heard::TooFew && self.have_all_nodes_called() {
            let hiding = self.callers_that_may_hide_copies().cloned();
            self.note_progress(waiting_for(unheard.into_iter().chain(hiding)));
        }
        let restore = restoration.filter(|_| copy.has_unfinished_restore);
        let restore =
            restore.map(|restoration| OpenRestore { restoration, was_chosen: copy.supersedes_copies });
        let is_outdated = !self.objectors_to(version, copy).is_empty();
        self.follow_verdict(
            Some(CopyFacts { version, restore, names_recorders: copy.roster.is_some(), is_outdated }),
            heard,
        )
    }

    /// Returns the nodes that would object to a store with this copy's state. A store that lacks a gateway's session cannot name that.
    pub fn objectors_to(&self, version: MetadataVersion, copy: &CopySummary) -> Vec<String> {
        let is_node = |name: &String| self.recording().reports.address_of(name).is_some();
        self.cell
            .callers_beyond(version)
            .filter(|name| is_node(name) && !copy.dismissed.contains(name))
            .cloned()
            .collect()
    }

    /// Decides on the store itself, when no better copy has been found.
    pub fn weigh_store(&mut self) -> Option<Replacement> {
        (!self.is_validated() && self.better_copy().is_none()).then_some(())?;
        let heard = self.roll_of_store().map_or(Heard::Enough, |roll| self.heard_under(&roll));
        let gives_up_objector = self.cell.objectors().any(|objector| self.left_out().contains(objector));
        let heard = match heard {
            Heard::Enough if gives_up_objector => self.last_resort_if(true),
            Heard::Enough if self.awaits_more_recorders() => self.heard_but_for(&self.unheard_recorders()),
            heard => heard,
        };
        self.follow_verdict(None, heard)
    }

    pub(super) fn facts_of_store(&self) -> StoreFacts {
        let was_chosen = self.recording().supersedes_copies();
        let restore = self.recovery.restoration.filter(|_| self.cell.kept_below() > PieceId(0));
        let mut records = self.volumes.iter().map(|(_, volume)| &volume.record);
        StoreFacts {
            restore: restore.map(|restoration| OpenRestore { restoration, was_chosen }),
            doubts_everything: records.all(|it| it.info.is_snapshot || it.is_in_doubt())
                && self.volumes.doubted().next().is_some(),
        }
    }

    /// Returns the backup from which the store has been restored, if it has served nothing since.
    pub fn unused_backup(&self) -> Option<MetadataVersion> {
        let StoreFacts { restore, doubts_everything } = self.facts_of_store();
        restore.filter(|it| doubts_everything && !it.was_chosen).map(|it| it.restoration.backup)
    }

    fn follow_verdict(&mut self, copy: Option<CopyFacts>, heard: Heard) -> Option<Replacement> {
        self.have_all_nodes_called().then_some(())?;
        match verdict::decide(self.facts_of_store(), copy, heard) {
            Verdict::Wait => {}
            Verdict::AskOperator => self.ask_which_is_to_go(),
            Verdict::KeepBackup => self.keep_backup(),
            Verdict::Replace(replacement) => return Some(replacement),
        }
        None
    }

    fn ask_which_is_to_go(&mut self) {
        let holders = Vec::from_iter(self.recording().reports.labels().map(|(name, _)| name.as_str()));
        self.note_progress(Recovery::Impossible(format!(
            "the cell has gone on from an earlier backup than this one, so each lacks something. To keep what the cell has \
             now, start the controllers on an empty store. To give that up for this backup, add --without {}",
            holders.join(",")
        )));
    }

    fn keep_backup(&mut self) {
        for name in self.left_out().to_vec() {
            self.nodes.recording.give_up(&mut self.cx, &name);
        }
        self.nodes.recording.supersede_copies(&mut self.cx);
        self.review_validation();
    }
}

fn waiting_for(names: impl Iterator<Item = String>) -> Recovery {
    Recovery::WaitingFor(BTreeSet::from_iter(names).into_iter().collect())
}
