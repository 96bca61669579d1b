//! The rig's nodes as recorders. They follow the production rules, but a copy is only its label.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::MetadataVersion;
use weir_core::compat::Gate;
use weir_host::Instant;
use weir_wire::recorder::Ballot;
use weir_wire::recorder::{
    Canvass, CopyId, Holder, HolderRun, Kept, Label, Mandate, Promise, Record, Recorder, RecorderError,
};

use super::Rig;
use crate::context::SaveTicket;
use crate::recording::DueRoll;
use crate::recording::Errand;
use crate::state::RecorderEvent;

const CALL_EVERY: Duration = Duration::from_secs(1);

/// A recorder is called at once when its ballot, the store's version or its orders change.
type News = ((Option<Ballot>, bool), Option<Ballot>, MetadataVersion, Option<u64>, Option<DueRoll>);

#[derive(Clone)]
pub struct FakeRecorder {
    rules: Recorder,
    holder: Holder,
    /// What it was last called about, and when.
    last_call: Option<(News, Instant)>,
}

impl FakeRecorder {
    pub fn start(kept: Kept, run: u64, now: Instant) -> Self {
        Self { rules: Recorder::new(kept), holder: Holder::new(HolderRun(run), now), last_call: None }
    }

    pub fn kept(&self) -> Kept {
        self.rules.kept().clone()
    }
}

/// The tickets that wait to be saved, each with the revision that it stands for.
pub type Tickets = BTreeMap<SaveTicket, u64>;

impl Rig {
    /// Does what the server's tasks do for each recorder. Returns whether they have moved anything on.
    pub(super) fn call_recorders(&mut self) -> bool {
        let progress = |rig: &Self| {
            let recording = rig.cell.recording();
            (recording.progress(), recording.is_shipping(), rig.cell.is_validated())
        };
        let before = progress(self);
        for name in Vec::from_iter(self.cell.nodes_to_canvass().into_iter().cloned()) {
            match self.nodes.iter().position(|it| it.is_alive && it.beat.profile.name == name) {
                Some(node) if self.are_recorders_reachable => self.call_recorder(node, &name),
                _ if self.cell.is_validated() && !self.cell.recording().reports.has_answered(&name) => {}
                _ => self.cell.note_recorder(&name, RecorderEvent::Silent),
            }
        }
        let recording = self.cell.recording();
        let saved = Vec::from_iter(self.tickets.extract_if(.., |_, revision| recording.is_saved(*revision)));
        saved.iter().for_each(|&(ticket, _)| self.cell.note_ticket_saved(ticket));
        !saved.is_empty() || before != progress(self)
    }

    fn call_recorder(&mut self, node: usize, name: &str) {
        let (gate, now) = (Gate::ALWAYS, self.cell.cx.now);
        let (recording, version) = (self.cell.recording(), self.cell.cx.metadata_version);
        let (orders, due) = (recording.edition_of_orders(name), recording.roll_due_at(name));
        let news = (recording.news_for(name), recording.ships_to(now, name), version, orders, due);
        let last_call = &mut self.nodes[node].recorder.last_call;
        if self.cell.is_validated()
            && last_call.is_some_and(|(last, at)| last == news && now - at < CALL_EVERY)
        {
            return;
        }
        *last_call = Some((news, now));

        let (errand, mandate) = self.errand_to(name);
        let event = match self.nodes[node].recorder.rules.canvass(now, &Canvass { gate, mandate }) {
            Ok(standing) => RecorderEvent::Answered(errand, standing),
            Err(RecorderError::Outvoted(promise)) => RecorderEvent::Outvoted(errand, promise.ballot),
            Err(_) => RecorderEvent::Silent,
        };
        self.cell.note_recorder(name, event);

        let ballot = self.cell.recording().ships_to(now, name);
        if let (Some(ballot), (errand, Some(mandate))) = (ballot, self.errand_to(name)) {
            let label = Label { copy: CopyId(1), bytes: 0, ballot, version, note: Vec::new() };
            let call = Record { gate, mandate, copy: label.copy, at: 0, label: Some(label.clone()) };
            let node = &mut self.nodes[node];
            let is_taken = node.beat.trouble.is_none() && node.recorder.rules.record(now, &call, 0).is_ok();
            let event =
                if is_taken { RecorderEvent::Shipped(errand, label) } else { RecorderEvent::FailedToRecord };
            self.cell.note_recorder(name, event);
        }

        let recording = self.cell.recording();
        let due = recording.roll_due_at(name).filter(|_| recording.is_saved(version.revision));
        if let Some(orders) = recording.orders_for(now, name, due) {
            let answer = self.nodes[node].recorder.holder.obey(now, orders);
            let errand = self.cell.errand_to(name);
            self.cell.note_recorder(name, RecorderEvent::Delegated(errand, answer));
        }
    }

    fn errand_to(&mut self, name: &str) -> (Errand, Option<Mandate>) {
        let errand @ Errand { serial, pace, .. } = self.cell.errand_to(name);
        let store = self.store.metadata_version.store;
        let promise = errand.ballot.map(|ballot| Promise {
            store,
            ballot,
            signature: Vec::new(),
            unsaved_uses: Default::default(),
        });
        (errand, promise.map(|promise| Mandate { promise, serial, pace }))
    }
}
