//! Passes a question about a bucket or another cluster to a mover, and the answer back. So no command needs a key or a way there,
//! and no controller reaches beyond its cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_commands::mirrors::MirrorId;
use weir_commands::shipments::{ClaimShipments, Finding, Found, Question, Selection};
use weir_host::Instant;
use weir_wire::{AdminError, ErrorCode, refusal};

use super::ControllerState;
use super::movers::Failures;
use super::queues::{Class, Lane};

const MAX_INQUIRIES: usize = 256;
/// Its caller has gone if it has not asked for this long.
const ABANDONED_AFTER: Duration = Duration::from_secs(5);

pub(super) struct Inquiry {
    question: Question,
    asked_at: Instant,
    /// A mirror waits for the answer, and no command.
    mirror: Option<MirrorId>,
    lane: Lane,
    mover: Option<String>,
    failures: Failures,
    finding: Option<Result<Found, AdminError>>,
}

fn lane_of(question: &Question) -> Lane {
    let peer = match question {
        Question::Bucket(it, _)
        | Question::Pin(it, ..)
        | Question::Identify(_, it)
        | Question::Mark(_, it, ..)
        | Question::TryAgain(_, it) => it.address.to_string(),
        Question::Volumes(remote, _) => remote.name.clone(),
        Question::Letter(remotes, ..) => remotes.iter().map(|it| &*it.name).collect(),
        Question::Foreign(url) | Question::Contents { url, .. } => url.clone(),
    };
    Lane { class: Class::Inquiry, peer }
}

/// Whether another mover might do better.
fn is_out_of_reach(why: &AdminError) -> bool {
    matches!(
        why.code,
        ErrorCode::BucketUnavailable | ErrorCode::RemoteUnavailable | ErrorCode::SourceUnavailable
    )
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
        let (lane, asked_at, failures) = (lane_of(&question), self.cx.now, Failures::new());
        let inquiry = Inquiry { question, asked_at, mirror, lane, mover: None, failures, finding: None };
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
            if self.shipping.inquiries.get(&number).is_some_and(is_own) {
                self.take_finding(&call.name, number, finding);
            }
        }
        let (now, shipping) = (self.cx.now, &self.shipping);
        let is_free = |it: &Inquiry| {
            it.mover.is_none()
                && !shipping.is_passed_over(&call.name, (&it.lane, &it.failures), now, |_| true)
        };
        let free = BTreeSet::from_iter(shipping.inquiries.iter().filter(|it| is_free(it.1)).map(|it| *it.0));
        let (taken, mut open) = (BTreeSet::from_iter(call.findings.iter().map(|it| it.0)), Vec::new());
        for (&number, inquiry) in &mut self.shipping.inquiries {
            if free.contains(&number) {
                inquiry.mover = Some(call.name.clone());
            }
            if is_own(inquiry) {
                open.push((number, (!taken.contains(&number)).then(|| inquiry.question.clone())));
            }
        }
        open
    }

    /// That a mover cannot reach something is the answer only once a second has tried, if there is one.
    fn take_finding(&mut self, mover: &String, number: u64, finding: &Result<Found, AdminError>) {
        let now = self.cx.now;
        let has_others = self.shipping.calling_movers(now).any(|it| it != mover);
        let Some(inquiry) = self.shipping.inquiries.get_mut(&number) else { return };
        let (lane, has_failed) = (inquiry.lane.clone(), finding.as_ref().is_err_and(is_out_of_reach));
        if has_failed && has_others && inquiry.failures.is_empty() {
            (inquiry.mover, inquiry.failures) = (None, [(mover.clone(), now)].into());
            self.tell_movers();
        } else if let Some(mirror) = inquiry.mirror {
            self.take_reply(mirror, finding.clone());
        } else {
            inquiry.finding = Some(finding.clone());
        }
        match has_failed {
            true => self.shipping.note_failure(mover, &lane, now),
            false => self.shipping.note_success(mover, &lane, now),
        }
        self.cx.wake();
    }

    pub(super) fn watch_inquiries(&mut self) {
        let (now, movers) = (self.cx.now, &self.shipping.movers);
        self.shipping.inquiries.retain(|_, inquiry| {
            inquiry.mover.take_if(|mover| !movers.contains_key(mover));
            inquiry.mirror.is_some() || now - inquiry.asked_at < ABANDONED_AFTER
        });
    }
}
