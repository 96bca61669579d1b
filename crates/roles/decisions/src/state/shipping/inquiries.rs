//! Passes a command's question about a bucket to a mover, and the finding back. So no command needs a key, or a way to the bucket.

use std::time::Duration;

use weir_commands::shipments::{ClaimShipments, Finding, Selection, Target};
use weir_host::Instant;
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use super::leases::GONE_AFTER;

const MAX_INQUIRIES: usize = 256;
/// Its caller has gone if it has not asked for this long.
const ABANDONED_AFTER: Duration = Duration::from_secs(5);

pub(super) struct Inquiry {
    target: Target,
    selection: Option<Selection>,
    asked_at: Instant,
    mover: Option<String>,
    finding: Option<Result<Finding, AdminError>>,
}

impl ControllerState {
    pub fn inquire_at(
        &mut self,
        number: u64,
        target: &str,
        selection: &Selection,
    ) -> Result<Option<Finding>, AdminError> {
        selection.check()?;
        self.inquire(number, &self.shipping.target(target)?.clone(), Some(selection))
    }

    /// Returns `None` until a mover has answered. Without a `selection`, the target is tried.
    pub fn inquire(
        &mut self,
        number: u64,
        target: &Target,
        selection: Option<&Selection>,
    ) -> Result<Option<Finding>, AdminError> {
        let now = self.gate_of_shipping().map(|_| self.cx.now)?;
        if self.has_finding(number) {
            return self.shipping.inquiries.remove(&number).and_then(|it| it.finding).transpose();
        }
        if self.shipping.movers.is_empty() && now - self.began > GONE_AFTER {
            return Err(refusal!(
                NoMover,
                "no mover is running, and only those reach a bucket: start `weir mover`"
            ));
        }
        if let Some(inquiry) = self.shipping.inquiries.get_mut(&number) {
            inquiry.asked_at = now;
            return Ok(None);
        }
        if self.shipping.inquiries.len() >= MAX_INQUIRIES {
            return Err(refusal!(Busy, "{MAX_INQUIRIES} commands are waiting for a bucket already"));
        }
        let (target, selection) = (target.check().map(|()| target.clone())?, selection.cloned());
        self.shipping
            .inquiries
            .insert(number, Inquiry { target, selection, asked_at: now, mover: None, finding: None });
        self.tell_movers();
        Ok(None)
    }

    pub fn has_finding(&self, number: u64) -> bool {
        self.shipping.inquiries.get(&number).is_some_and(|it| it.finding.is_some())
    }

    /// Takes a mover's findings, and returns what it has yet to answer.
    pub(super) fn exchange_inquiries(
        &mut self,
        call: &ClaimShipments,
    ) -> Vec<(u64, Target, Option<Selection>)> {
        let mut open = Vec::new();
        for (&number, inquiry) in &mut self.shipping.inquiries {
            if inquiry.finding.is_some()
                || *inquiry.mover.get_or_insert_with(|| call.name.clone()) != call.name
            {
                continue;
            }
            inquiry.finding = call.findings.iter().find(|it| it.0 == number).and_then(|it| it.1.clone());
            match inquiry.finding {
                Some(_) => self.cx.wake(),
                None => open.push((number, inquiry.target.clone(), inquiry.selection.clone())),
            }
        }
        open
    }

    pub(super) fn watch_inquiries(&mut self) {
        let (now, movers) = (self.cx.now, &self.shipping.movers);
        self.shipping.inquiries.retain(|_, inquiry| {
            inquiry.mover.take_if(|mover| !movers.contains_key(mover));
            now - inquiry.asked_at < ABANDONED_AFTER
        });
    }
}
