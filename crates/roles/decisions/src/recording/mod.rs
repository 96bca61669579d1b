//! What a leader knows of its **recorders**, the nodes that keep a copy of the metadata, and what follows from that.
//!
//! A term first asks them what they have. If its store has all that the best copy has, it takes a ballot, and the store is
//! **validated** once enough of them have promised that and still show nothing better. It then ships its changes, and a
//! revision is **saved** once a quorum has it. If the store lacks something, it is recovered from the best copy instead.
//!
//! If saving **stalls**, the term tells the recorders that are left that it **runs ahead**, and then lets gateways read
//! on the strength of its store alone. No write, deletion or command relies on such a change.
//!
//! A new cell has no recorders, and so saves nothing. Its store needs the answers and promises of all the nodes that it names,
//! its **founders**. The first recorders get their copies before the store names them.
//!
//! [`Roster`] has the quorums, and `weir-model` checks the steps.

mod absences;
mod candidates;
mod delegation;
mod reports;

use std::collections::BTreeSet;
use std::time::Duration;

pub use absences::Absences;
pub use candidates::{Candidate, Fitness, choose_panel, reopen_cramped_seats};
use delegation::Delegation;
pub use delegation::DueRoll;
pub use reports::{Reports, Unverified};
use weir_core::compat::Gate;
use weir_core::{Hearing, MetadataVersion, Panel, Roster};
use weir_host::Instant;
use weir_wire::recorder::{Ballot, Pace};

use crate::context::Context;
use crate::records::{Key, RosterRecord};

/// Saving has stalled once a revision has waited for this long.
const STALLED_AFTER: Duration = Duration::from_secs(1);
/// A leader gives no lease unless recorders have answered it this recently, since another store may have taken its place.
pub const IN_TOUCH_FOR: Duration = Duration::from_secs(3);
/// A recorder that has been silent or behind for this long is replaced, if any node can take its place.
const REPLACED_AFTER: Duration = Duration::from_secs(10);
/// Each term has room for so many ballots below those of the next. A restore leaps the term, and so outvotes lost copies.
const BALLOTS_PER_TERM: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Asking,
    Balloting(Ballot),
    /// Too few have promised the ballot for it to be written on a copy.
    Validated(Ballot),
    Shipping(Ballot),
}

/// What a call to a recorder says for the leader.
#[derive(Clone, Copy, Debug)]
pub struct Errand {
    /// This rises with every call of the term.
    pub serial: u64,
    pub sent_at: Instant,
    pub ballot: Option<Ballot>,
    pub pace: Option<Pace>,
}

/// This changes whenever a reply that waits for recorders should look again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Progress {
    saved_revision: u64,
    pub has_ballot: bool,
    pub can_save: bool,
}

/// A time during which replies may rest on changes that are not saved.
struct Lead {
    /// Every call from this one on warns of it.
    first_serial: u64,
    last_revision: u64,
}

pub struct Recording {
    roster: Option<Roster<String>>,
    /// Any of these may have a copy, and none is given one before all have promised. There are none once there is a roster.
    founders: BTreeSet<String>,
    supersedes_copies: bool,
    stage: Stage,
    pub reports: Reports,
    /// The roster with which the store was validated.
    validated_by: Option<Roster<String>>,
    /// The panel that is to come next. Its new members get their copies beforehand, so that no change waits for those.
    wanted: Option<Panel<String>>,
    /// Whether the roster is on its way to a weaker panel, and a stronger one than that can be had again.
    shrinks_needlessly: bool,
    serial: u64,
    /// The newest version that may be shown to others.
    shown: Option<MetadataVersion>,
    saved_revision: u64,
    /// A revision that is not saved, and since when it has been waiting.
    awaited: Option<(u64, Instant)>,
    is_stalled: bool,
    lead: Option<Lead>,
    delegation: Delegation,
}

impl Recording {
    pub fn new(record: Option<RosterRecord>) -> Self {
        Self {
            supersedes_copies: record.as_ref().is_some_and(|record| record.supersedes_copies),
            roster: record.and_then(|record| record.roster),
            founders: BTreeSet::new(),
            stage: Stage::Asking,
            reports: Reports::default(),
            validated_by: None,
            wanted: None,
            shrinks_needlessly: false,
            serial: 0,
            shown: None,
            saved_revision: 0,
            awaited: None,
            is_stalled: false,
            lead: None,
            delegation: Delegation::default(),
        }
    }

    pub fn roster(&self) -> Option<&Roster<String>> {
        self.roster.as_ref()
    }

    pub fn members(&self) -> BTreeSet<&String> {
        self.roster.as_ref().map(Roster::members).unwrap_or_default()
    }

    pub fn supersedes_copies(&self) -> bool {
        self.supersedes_copies
    }

    /// Returns the panels that must save a change, or soon will.
    pub fn panels(&self) -> impl Iterator<Item = &Panel<String>> {
        self.roster.iter().flat_map(Roster::panels).chain(&self.wanted)
    }

    /// Returns the nodes that get the ballot, and the changes once those are shipped.
    pub fn recipients(&self) -> impl Iterator<Item = &String> {
        self.panels().flat_map(Panel::members).chain(&self.founders)
    }

    /// Returns the founders that have yet to answer, or to promise the ballot once there is one.
    pub fn unheard_founders(&self) -> impl Iterator<Item = &String> {
        self.founders.iter().filter(|name| match self.ballot() {
            None => !self.reports.has_answered(name),
            Some(ballot) => !self.reports.has_promised(name, ballot),
        })
    }

    pub fn founders(&self) -> &BTreeSet<String> {
        &self.founders
    }

    fn ballot(&self) -> Option<Ballot> {
        match self.stage {
            Stage::Asking => None,
            Stage::Balloting(ballot) | Stage::Validated(ballot) | Stage::Shipping(ballot) => Some(ballot),
        }
    }

    pub fn is_validated(&self) -> bool {
        matches!(self.stage, Stage::Validated(_) | Stage::Shipping(_))
    }

    pub fn is_shipping(&self) -> bool {
        matches!(self.stage, Stage::Shipping(_))
    }

    /// Returns what a node would be told now. It is called at once whenever this changes.
    pub fn news_for(&self, name: &str) -> (Option<Ballot>, bool) {
        (self.ballot().filter(|_| self.recipients().any(|it| it == name)), self.lead.is_some())
    }

    pub fn ships_to(&self, now: Instant, name: &str) -> Option<Ballot> {
        let ballot = self.news_for(name).0.filter(|&ballot| self.stage == Stage::Shipping(ballot));
        ballot.filter(|_| self.reports.label_of(name).is_some() || self.may_fill_blank_recorders(now))
    }

    /// A blank recorder may have forgotten a promise to the leader of another store, so enough others must obey this one.
    fn may_fill_blank_recorders(&self, now: Instant) -> bool {
        let hearing = |name: &String| match self.reports.label_of(name) {
            _ if !self.reports.is_in_touch(now, name) => Hearing::Nothing,
            None => Hearing::AfterRestart,
            Some(_) => Hearing::Certain,
        };
        self.roster.iter().all(|roster| roster.has_heard_enough(hearing))
    }

    pub fn errand_to(&mut self, cx: &Context, name: &str) -> Errand {
        self.serial += 1;
        // A leader that a quorum does not obey may be out of date, and must not vouch for a recorder that has restarted.
        let is_obeyed =
            self.roster.iter().all(|roster| roster.is_saved(|it| self.reports.is_in_touch(cx.now, it)));
        let revision = if is_obeyed { cx.metadata_version.revision } else { u64::MAX };
        let pace = Pace { revision, runs_ahead: self.lead.is_some() };
        let (ballot, pace) = (self.news_for(name).0, self.is_validated().then_some(pace));
        Errand { serial: self.serial, sent_at: cx.now, ballot, pace }
    }

    /// Forgets what the recorders have said, as if the term were new. The store has these `nodes`.
    pub fn ask_again(&mut self, nodes: impl Iterator<Item = String>) {
        self.founders = nodes.filter(|_| self.roster.is_none()).collect();
        (self.stage, self.wanted, self.awaited, self.is_stalled) = (Stage::Asking, None, None, false);
        self.reports.forget_up_to(self.serial);
        self.forget_delegation();
    }

    pub fn has_ballot(&self) -> bool {
        self.stage != Stage::Asking
    }

    /// Takes the next steps of a term whose store lacks nothing that any recorder has shown.
    pub fn advance(&mut self, cx: &Context, absences: &Absences) {
        let (store, reports) = (cx.metadata_version.store, &self.reports);
        let has_heard_enough = |ballot| {
            let hearing = |name: &String| absences.or(name, reports.hearing(name, store, ballot));
            self.roster.iter().all(|roster| roster.lets_begin(cx.config.after_blackout, hearing))
        };
        if self.stage == Stage::Asking && has_heard_enough(None) && self.unheard_founders().next().is_none() {
            let number = (reports.highest_ballot() + 1).max(cx.term.0.saturating_mul(BALLOTS_PER_TERM));
            let ballot = Ballot { number, term_nonce: cx.metadata_version.term_nonce };
            self.stage = Stage::Balloting(ballot);
        }
        if let Stage::Balloting(ballot) = self.stage
            && has_heard_enough(Some(ballot))
            && self.unheard_founders().next().is_none()
        {
            self.founders.clear();
            (self.stage, self.validated_by) = (Stage::Validated(ballot), self.roster.clone());
            self.shown = self.shown.or(reports.best(store).map(|(_, label)| label.version));
        }
        if let Stage::Validated(ballot) = self.stage
            && self.roster.iter().all(|roster| roster.is_saved(|it| reports.has_promised(it, ballot)))
        {
            self.stage = Stage::Shipping(ballot);
        }
        self.ballot().into_iter().for_each(|ballot| self.reports.note_ballot(ballot));
        if self.is_validated() {
            self.count_saves(cx);
        }
    }

    fn shipped_to(&self, name: &str) -> Option<MetadataVersion> {
        self.reports.label_of(name).filter(|label| Some(label.ballot) == self.ballot()).map(|it| it.version)
    }

    fn has_revision(&self, name: &str, revision: u64) -> bool {
        self.shipped_to(name).is_some_and(|version| version.revision >= revision)
    }

    fn count_saves(&mut self, cx: &Context) {
        let (Some(roster), committed) = (&self.roster, cx.metadata_version.revision) else { return };
        let newer = self.recipients().filter_map(|it| self.shipped_to(it));
        let newer = newer.filter(|version| version.revision > self.saved_revision);
        let saved = newer.filter(|version| roster.is_saved(|it| self.has_revision(it, version.revision)));
        if let Some(saved) = saved.max_by_key(|version| version.revision) {
            assert!(saved.revision <= committed, "only what the store has is shipped");
            self.saved_revision = saved.revision;
            self.shown = self.shown.filter(|shown| shown.follows(saved)).or(Some(saved));
        }
        let was_stalled = self.is_stalled;
        let is_unsaved = |&(revision, _): &(u64, Instant)| revision > self.saved_revision;
        self.awaited = self.awaited.filter(is_unsaved).or(Some((committed, cx.now)).filter(is_unsaved));
        self.is_stalled = self.awaited.is_some_and(|(_, since)| cx.now - since >= STALLED_AFTER);
        if was_stalled || self.is_stalled {
            let first_serial = self.lead.as_ref().map_or(self.serial + 1, |lead| lead.first_serial);
            self.lead = Some(Lead { first_serial, last_revision: committed });
        }
        self.lead.take_if(|lead| lead.last_revision <= self.saved_revision);
    }

    /// Lets the store alone count, once an operator has given up every recorder. Call this only if no node is left to have data.
    pub fn save_without_recorders(&mut self, cx: &Context) {
        if self.is_validated() && self.roster.is_some() && self.members().is_empty() {
            (self.saved_revision, self.shown) = (cx.metadata_version.revision, Some(cx.metadata_version));
        }
    }

    pub fn is_saved(&self, revision: u64) -> bool {
        revision <= self.saved_revision
    }

    pub fn progress(&self) -> Progress {
        let can_save = self.roster.is_some() && self.is_validated() && !self.is_stalled;
        Progress { saved_revision: self.saved_revision, has_ballot: self.has_ballot(), can_save }
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    /// Whether a later leader would either have the revision, or know that it may lack something.
    pub fn is_saved_or_warned_of(&self, revision: u64) -> bool {
        self.is_saved(revision)
            || self.lead.as_ref().zip(self.roster()).is_some_and(|(lead, roster)| {
                (self.is_stalled || revision <= lead.last_revision)
                    && roster.may_run_ahead(|it| self.reports.has_heard_pace_since(it, lead.first_serial))
            })
    }

    /// Whether no earlier leader can have given a lease that this store lacks, and that still runs.
    pub fn rules_out_unsaved_leases(&self) -> bool {
        let roster = self.validated_by.as_ref().filter(|_| self.is_validated());
        roster.is_some_and(|roster| roster.rules_out_running_ahead(|it| self.reports.denies_lead(it)))
    }

    pub fn is_in_touch(&self, now: Instant) -> bool {
        self.roster.iter().all(|roster| roster.may_run_ahead(|it| self.reports.is_in_touch(now, it)))
    }

    /// Returns the newest version that nodes and gateways may keep. Any later one could be lost with the store, and they would
    /// then refuse what is recovered.
    pub fn shown_version(&self) -> Option<MetadataVersion> {
        self.shown.filter(|_| self.roster.is_some())
    }

    /// Returns the newest version that this term has saved.
    pub fn saved_version(&self) -> Option<MetadataVersion> {
        self.shown.filter(|shown| self.is_saved(shown.revision))
    }

    pub fn has_version_to_show(&self) -> bool {
        self.roster.is_none() || self.saved_revision > 0 || self.is_stalled
    }

    /// Whether the recorder answers, and has all that is saved.
    pub fn keeps_up(&self, now: Instant, name: &str) -> bool {
        let needed = self.awaited.filter(|_| self.is_stalled).map_or(self.saved_revision, |(it, _)| it);
        self.reports.is_in_touch(now, name) && self.has_revision(name, needed)
    }

    /// Notes how far each recorder lags. One that keeps reaching what was saved a while ago is only slow.
    pub fn watch_recorders(&mut self, now: Instant) {
        for name in Vec::from_iter(self.recipients().cloned()) {
            let has = self.shipped_to(&name).filter(|_| self.reports.is_in_touch(now, &name));
            self.reports.note_lag(now, &name, has.map(|version| version.revision), self.saved_revision);
        }
    }

    pub fn is_due_for_replacement(&self, now: Instant, name: &str) -> bool {
        self.reports.lag_of(now, name) >= REPLACED_AFTER
    }

    pub fn want(&mut self, panel: Option<Panel<String>>) {
        self.shrinks_needlessly = self.roster.as_ref().zip(panel.as_ref()).is_some_and(|(roster, best)| {
            roster.next.iter().any(|next| next.is_weaker_than(&roster.present) && next.is_weaker_than(best))
        });
        self.wanted = panel.filter(|panel| self.roster.as_ref().is_none_or(|it| it.present != *panel));
    }

    pub fn is_changing(&self) -> bool {
        self.wanted.is_some() || self.roster.as_ref().is_some_and(|roster| roster.next.is_some())
    }

    /// Takes the next step towards the wanted panel, and returns whether there was one. The present roster must be saved.
    /// A cell that has never had volumes has given its recorders no roll.
    pub fn change_roster(&mut self, cx: &mut Context, has_had_volumes: bool) -> bool {
        let has_copy = |name: &String| self.reports.is_in_touch(cx.now, name) && self.has_revision(name, 0);
        let is_ready = |panel: &&Panel<String>| {
            panel.is_saved(has_copy) && panel.members().all(|it| has_copy(it) || self.members().contains(it))
        };
        // Each change needs both panels, so to go on with one of them may end a stall. No other step is taken in one.
        let ends_stall =
            |panel: &Panel<String>| self.is_stalled && panel.is_saved(|it| self.keeps_up(cx.now, it));
        let roster = match (self.roster.clone(), self.wanted.as_ref().filter(is_ready).cloned()) {
            // Every lease so far has needed the present panel, so none must be waited out.
            (Some(Roster { present, next: Some(_) }), _)
                if self.shrinks_needlessly && !self.is_stalled || ends_stall(&present) =>
            {
                Roster { present, next: None }
            }
            (roster, _) if self.is_stalled && !roster.iter().flat_map(|it| &it.next).any(ends_stall) => {
                return false;
            }
            // A gateway that is cut off would go on with the old panel, which nobody would call any more.
            (Some(Roster { next: Some(_), .. }), _)
                if has_had_volumes && !self.has_recalled_earlier_rosters(cx.now) =>
            {
                return false;
            }
            (Some(Roster { next: Some(present), .. }), _) => Roster { present, next: None },
            (Some(Roster { present, .. }), next @ Some(_)) => Roster { present, next },
            (None, Some(present)) => {
                self.shown = Some(cx.metadata_version);
                Roster { present, next: None }
            }
            (_, None) => return false,
        };
        if roster.next.is_none() {
            tracing::info!(recorders = ?roster.members(), "these nodes now keep a copy of the metadata");
        }
        (self.roster, self.wanted, self.shrinks_needlessly) = (Some(roster), None, false);
        self.spare_former_roll(cx.now);
        self.save(cx);
        true
    }

    /// Takes an operator's word that the node's copy is gone for good.
    pub fn give_up(&mut self, cx: &mut Context, name: &String) {
        self.founders.remove(name);
        if self.roster.as_mut().is_some_and(|roster| roster.give_up(name)) {
            tracing::warn!(node = name, "a copy of the metadata has been given up");
            self.save(cx);
        }
    }

    pub fn supersede_copies(&mut self, cx: &mut Context) {
        self.supersedes_copies = true;
        self.save(cx);
    }

    fn save(&mut self, cx: &mut Context) {
        self.note_new_roster();
        let record = RosterRecord {
            gate: Gate::ALWAYS,
            roster: self.roster.clone(),
            supersedes_copies: self.supersedes_copies,
        };
        cx.put(Key::Roster, &record);
    }
}
