//! Remembers the hosts that have lost a path without shutting it down, so that they can be told if its attachment has ended.
//!
//! A host with TLS can hear that only under the key that has gone with the attachment. And Linux 6.1 ignores it, keeps the disk,
//! and lets its requests wait for ever. So a host that comes back after it has been told is let in once more, to a subsystem
//! that has no namespace.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use weir_core::NvmeKey;
use weir_host::Instant;
use weir_host::net::Stream;
use weir_nvme::target::{Admin, Connect, Greeted, PathState, Replies, Subsystem};
use weir_nvme::{Broken, Status};
use weir_wire::types::writers::AttachmentId;

use super::access::{Proof, Secrets};
use super::controller::Controller;

const MAX_REMEMBERED: usize = 4096;
/// The host scans for namespaces as soon as it has connected.
pub const SHOWN_EMPTY_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct FormerHosts(RefCell<BTreeMap<(AttachmentId, String), FormerHost>>);

struct FormerHost {
    controller: u16,
    secrets: Secrets,
    has_multipath: bool,
    left_at: Instant,
    was_told: bool,
    /// There is a bit for each queue that has been let in since.
    queues: u32,
}

impl FormerHosts {
    pub fn note(&self, attachment: AttachmentId, host: &str, controller: &Controller, now: Instant) {
        let mut all = self.0.borrow_mut();
        all.insert(
            (attachment, host.into()),
            FormerHost {
                controller: controller.id,
                secrets: controller.secrets,
                has_multipath: controller.has_multipath(),
                left_at: now,
                was_told: false,
                queues: 0,
            },
        );
        if all.len() > MAX_REMEMBERED {
            let oldest = all.iter().min_by_key(|(_, former)| former.left_at).map(|(name, _)| name.clone());
            all.remove(&oldest.expect("there are many"));
        }
    }

    pub fn forget(&self, attachment: AttachmentId, host: &str) {
        self.0.borrow_mut().remove(&(attachment, host.into()));
    }

    pub fn lacks_multipath(&self, attachment: AttachmentId, host: &str) -> bool {
        self.0.borrow().get(&(attachment, host.into())).is_some_and(|it| !it.has_multipath)
    }

    pub fn key_of(&self, attachment: AttachmentId, host: &str) -> Option<NvmeKey> {
        self.0.borrow().get(&(attachment, host.into()))?.secrets.key
    }

    /// Call this for an admin queue whose attachment has ended, or an I/O queue without a controller. Returns `None` if it is to
    /// be refused.
    pub fn let_in(&self, Greeted { connect, dialect, .. }: &Greeted, proof: &Proof) -> Option<Empty> {
        let (attachment, mut all) = (AttachmentId::from_nqn(&connect.subsystem)?, self.0.borrow_mut());
        let former = all.get_mut(&(attachment, connect.host.clone()))?;
        let is_due = former.secrets.are_shown_by(proof, connect)
            && match dialect.queue {
                0 => std::mem::replace(&mut former.was_told, true),
                _ => former.queues != 0 && connect.controller == former.controller,
            };
        (is_due && former.queues & 1 << dialect.queue == 0).then(|| {
            former.queues |= 1 << dialect.queue;
            Empty { attachment, controller: former.controller }
        })
    }
}

/// A controller that has no namespace. It has no session's room either, so it keeps no data, and its queues count as handshakes.
pub struct Empty {
    attachment: AttachmentId,
    controller: u16,
}

impl Empty {
    pub async fn serve(self, stream: &dyn Stream, greeted: Greeted) -> Result<Infallible, Broken> {
        let Greeted { mut inbox, dialect, connect } = greeted;
        let (replies, mut admin) =
            (Replies::new(dialect), (dialect.queue == 0).then(|| self.admin(&connect)));
        connect.accept(&replies, self.controller);
        loop {
            replies.flush(stream).await;
            let command = dialect.digests.receive_bare_command(&mut inbox).await?;
            match &mut admin {
                Some(admin) => admin.execute(&command, &replies),
                None => {
                    replies.note_command();
                    replies.complete(command.id(), Status::INVALID_NAMESPACE);
                }
            }
        }
    }

    fn admin(&self, connect: &Connect) -> Admin {
        let subsystem =
            Subsystem { nqn: self.attachment.nqn(), uuid: self.attachment.namespace_uuid(), size_bytes: 0 };
        Admin::new(self.controller, subsystem, PathState::Inaccessible, connect)
    }
}
