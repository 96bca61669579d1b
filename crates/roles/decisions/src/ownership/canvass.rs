//! Has some sessions disconnect clients, and asks each until it has confirmed that or has ended.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::SessionId;
use weir_host::Instant;
use weir_wire::control::{Notification, PollId};
use weir_wire::types::VolumeInfo;
use weir_wire::types::writers::Whom;

use super::{Sessions, Volumes};
use crate::context::Context;

/// A gateway's answer may be lost.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub struct Canvass {
    poll: PollId,
    versions: Vec<VolumeInfo>,
    whom: Option<Whom>,
    /// The sessions that have not confirmed it, each with the end of its notifications when it was last asked.
    unconfirmed: BTreeMap<SessionId, u64>,
    ask_again: Instant,
}

impl Canvass {
    pub fn new(
        poll: PollId,
        versions: Vec<VolumeInfo>,
        whom: Option<Whom>,
        sessions: impl Iterator<Item = SessionId>,
    ) -> Self {
        let unconfirmed = sessions.map(|session| (session, 0)).collect();
        Self { poll, versions, whom, unconfirmed, ask_again: Instant::default() }
    }

    pub fn unconfirmed(&self) -> impl Iterator<Item = SessionId> {
        self.unconfirmed.keys().copied()
    }

    pub fn is_complete(&self) -> bool {
        self.unconfirmed.is_empty()
    }

    pub fn confirm(&mut self, cx: &mut Context, session: SessionId, poll: PollId) {
        cx.wake_if(poll == self.poll && self.unconfirmed.remove(&session).is_some());
    }

    /// Pursues it for somebody who is waiting, by also ending the silent sessions as soon as that is safe.
    pub fn press(&mut self, cx: &mut Context, sessions: &mut Sessions, volumes: &mut Volumes) {
        self.unconfirmed().for_each(|session| sessions.hurry(cx, session));
        sessions.end_if_lapsed(cx, volumes, &self.unconfirmed().collect());
        self.pursue(cx, sessions);
    }

    pub fn pursue(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        self.unconfirmed.retain(|session, _| sessions.contains_key(session));
        if cx.now < self.ask_again {
            return;
        }
        self.ask_again = cx.now + ASK_AGAIN_AFTER;
        for (session, asked_up_to) in &mut self.unconfirmed {
            if sessions[session].notifications.has_confirmed(*asked_up_to) {
                let question = Notification::ListClients(self.poll, self.versions.clone(), self.whom.clone());
                sessions.tell(cx, *session, question);
                *asked_up_to = sessions[session].notifications.end();
            }
        }
    }
}
