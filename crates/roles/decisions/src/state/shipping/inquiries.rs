//! Passes a question about a bucket or another cluster to a mover, and the answer back. So no command needs a key or a way there,
//! and no controller reaches beyond its cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_commands::mirrors::MirrorId;
use weir_commands::shipments::{ClaimShipments, Finding, Found, Question, Selection};
use weir_host::Instant;
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use super::leases::GONE_AFTER;

const MAX_INQUIRIES: usize = 256;
/// Its caller has gone if it has not asked for this long.
const ABANDONED_AFTER: Duration = Duration::from_secs(5);

pub(super) struct Inquiry {
    question: Question,
    asked_at: Instant,
    /// A mirror waits for the answer, and no command.
    mirror: Option<MirrorId>,
    mover: Option<String>,
    finding: Option<Result<Found, AdminError>>,
}

impl ControllerState {
    pub fn inquire_at(
        &mut self,
        number: u64,
        target: &str,
        selection: &Selection,
    ) -> Result<Option<Finding>, AdminError> {
        selection.check()?;
        let question = Question::Bucket(self.shipping.target(target)?.clone(), Some(selection.clone()));
        let finding = self.ask_about_bucket(number, question)?;
        finding.iter().for_each(|it| self.note_damaged_entries(target, &it.damaged));
        Ok(finding)
    }

    pub(super) fn ask_about_bucket(
        &mut self,
        number: u64,
        question: Question,
    ) -> Result<Option<Finding>, AdminError> {
        match self.ask_mover(number, question)? {
            Some(Found::Bucket(finding)) => Ok(Some(finding)),
            _ => Ok(None),
        }
    }

    pub(super) fn check_has_mover(&self) -> Result<(), AdminError> {
        if self.shipping.movers.is_empty() && self.cx.now - self.began > GONE_AFTER {
            let why = "no mover is running, and only those reach a bucket or a remote: start `weir mover`";
            return Err(refusal!(NoMover, "{why}"));
        }
        Ok(())
    }

    /// Returns `None` until a mover has answered.
    pub(super) fn ask_mover(&mut self, number: u64, question: Question) -> Result<Option<Found>, AdminError> {
        self.gate_of_shipping()?;
        if self.has_finding(number) {
            return self.shipping.inquiries.remove(&number).and_then(|it| it.finding).transpose();
        }
        self.check_has_mover()?;
        if let Some(inquiry) = self.shipping.inquiries.get_mut(&number) {
            inquiry.asked_at = self.cx.now;
        } else if self.shipping.inquiries.values().filter(|it| it.mirror.is_none()).count() >= MAX_INQUIRIES {
            return Err(refusal!(Busy, "{MAX_INQUIRIES} commands are waiting for a mover already"));
        } else {
            self.add_inquiry(number, question, None);
        }
        Ok(None)
    }

    pub(super) fn add_inquiry(&mut self, number: u64, question: Question, mirror: Option<MirrorId>) {
        let inquiry = Inquiry { question, asked_at: self.cx.now, mirror, mover: None, finding: None };
        self.shipping.inquiries.insert(number, inquiry);
        self.tell_movers();
    }

    pub fn has_finding(&self, number: u64) -> bool {
        self.shipping.inquiries.get(&number).is_some_and(|it| it.finding.is_some())
    }

    /// Takes a mover's findings, and returns what it has yet to answer.
    pub(super) fn exchange_inquiries(&mut self, call: &ClaimShipments) -> Vec<(u64, Option<Question>)> {
        let is_own = |it: &Inquiry| it.finding.is_none() && it.mover.as_ref() == Some(&call.name);
        for (number, finding) in call.findings.iter().filter_map(|it| Some((it.0, it.1.as_ref()?))) {
            let Some(inquiry) = self.shipping.inquiries.get_mut(&number).filter(|it| is_own(it)) else {
                continue;
            };
            match inquiry.mirror {
                Some(mirror) => self.take_reply(mirror, finding.clone()),
                None => inquiry.finding = Some(finding.clone()),
            }
            self.cx.wake();
        }
        let (taken, mut open) = (BTreeSet::from_iter(call.findings.iter().map(|it| it.0)), Vec::new());
        for (&number, inquiry) in &mut self.shipping.inquiries {
            inquiry.mover.get_or_insert_with(|| call.name.clone());
            if is_own(inquiry) {
                open.push((number, (!taken.contains(&number)).then(|| inquiry.question.clone())));
            }
        }
        open
    }

    pub(super) fn watch_inquiries(&mut self) {
        let (now, movers) = (self.cx.now, &self.shipping.movers);
        self.shipping.inquiries.retain(|_, inquiry| {
            inquiry.mover.take_if(|mover| !movers.contains_key(mover));
            inquiry.mirror.is_some() || now - inquiry.asked_at < ABANDONED_AFTER
        });
    }
}
