//! Decides which sessions the recorders may extend the leases of, and which are recalled.
//!
//! A recall begins only once the store has taken the record of a gateway's silence. A leader that has lost its store so
//! recalls nothing, and one that has just got it back gives gateways time to call.

use weir_core::SessionId;
use weir_wire::recorder::Roll;
use weir_wire::types::SHORT_LEASE;

use super::Sessions;
use super::lease::Extension;
use crate::context::Context;
use crate::recording::Recording;

impl Sessions {
    /// Somebody is waiting for one of the session's volumes. If it has been silent for as long as a short lease lasts, or its
    /// lease is nearly over, it is then given no more time than it has been promised.
    pub(super) fn hurry(&mut self, cx: &Context, id: SessionId) {
        if let Some(session) = self.all.get_mut(&id)
            && (session.silent_for(cx.now) >= SHORT_LEASE || session.lease.is_late(cx.now))
        {
            session.lease.hurry();
        }
    }

    /// Begins and ends recalls, and returns the sessions that the orders must name from now on.
    pub fn review_recalls(&mut self, cx: &mut Context, recording: &Recording) -> Vec<SessionId> {
        let mut recalled = Vec::new();
        for (&id, session) in &mut self.all {
            let is_on_record = session.found_silent_at.is_some_and(|it| cx.metadata_version.revision > it);
            match session.lease.extension {
                Extension::Possible | Extension::Impossible
                    if is_on_record
                        && session.lease.is_due_for_recall(cx.now, session.silent_for(cx.now)) =>
                {
                    session.is_vouched_for = false;
                    if session.lease.extension == Extension::Possible {
                        session.lease.extension = Extension::BeingRecalled(recording.next_serial());
                        recalled.push(id);
                    }
                }
                Extension::BeingRecalled(serial)
                    if recording.has_recalled_since(cx.now, serial) && !session.may_be_stranded(cx.now) =>
                {
                    session.lease.extension = Extension::Impossible;
                    cx.wake();
                }
                Extension::BeingRecalled(_) => recalled.push(id),
                Extension::Possible | Extension::Impossible => {}
            }
        }
        recalled
    }

    /// Returns the roll to give the recorders. There is none while a session that may be on the present one has yet to call.
    pub fn call_the_roll(&mut self) -> Option<Roll> {
        if self.values().any(|it| !it.is_vouched_for && it.lease.extension == Extension::Possible) {
            return None;
        }
        let listed =
            self.all.iter_mut().filter(|(_, session)| session.is_vouched_for).map(|(&id, session)| {
                assert!(
                    !matches!(session.lease.extension, Extension::BeingRecalled(_)),
                    "a roll undoes no recall"
                );
                session.lease.extension = Extension::Possible;
                id
            });
        Some(Roll(listed.collect()))
    }
}
