//! The rules for who may write to a volume that is not shared. They are pure, and their state is durable.
//!
//! One connection writes at a time. Among the connections of one attachment, or of none, a newer one takes over
//! from an older one and never the other way round. An attachment that has ended is in no list, so it never
//! writes again.

use serde::{Deserialize, Serialize};
use weir_core::FencingToken;
use weir_wire::admin::{AttachMode, AttachmentChange};
use weir_wire::writers::{Attachments, ConnectionId, WriteRefusal};

/// Migrations that fail leave their attachments behind until one succeeds.
const MAX_SUCCESSORS: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writers {
    pub attachments: Attachments,
    /// The holder's connections with a lower fencing token may not write.
    lowest_fencing_token: FencingToken,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeRefusal {
    #[error(
        "it is attached at {0}. Give --migrate to move a running VM, or --force to end that attachment now"
    )]
    Attached(String),
    #[error(
        "its attachments have just been changed by somebody else. Look at `weir volume show`, and try again"
    )]
    ChangedMeanwhile,
    #[error(
        "{MAX_SUCCESSORS} migrations have been prepared, and none has written. \
         End them with `weir volume detach --abort-migration`"
    )]
    TooManyMigrations,
}

impl Writers {
    /// Returns the state once `connection`, at `gateway`, has become the writer.
    pub fn taken_over_by(&self, connection: ConnectionId, gateway: &str) -> Result<Self, WriteRefusal> {
        self.attachments.check(connection.attachment, gateway)?;
        let mut attachments = self.attachments.clone();
        let successors = &mut attachments.successors;
        match successors.iter().position(|successor| Some(successor.id) == connection.attachment) {
            // Its fencing token does not matter: the source of a migration may have reconnected after the target connected.
            Some(place) => attachments.holder = successors.drain(..=place).next_back(),
            None if connection.fencing_token < self.lowest_fencing_token => {
                return Err(WriteRefusal::Superseded);
            }
            None => {}
        }
        Ok(Self { attachments, lowest_fencing_token: connection.fencing_token })
    }

    /// Returns the state in which no attachment, and no connection below the `next_fencing_token`, may write any more.
    pub fn all_ended(&self, next_fencing_token: FencingToken) -> Self {
        let attachments = Attachments { revision: self.attachments.revision + 1, ..Attachments::default() };
        Self { attachments, lowest_fencing_token: next_fencing_token }
    }

    /// Returns the state after an operator's `change`, which was decided on at `revision`. The `next_fencing_token` is
    /// higher than that of any connection so far.
    ///
    /// A repeat changes nothing. In particular, one that arrives late cannot bring back an attachment that has ended.
    pub fn changed(
        &self,
        change: &AttachmentChange,
        revision: u64,
        next_fencing_token: FencingToken,
    ) -> Result<Self, ChangeRefusal> {
        let Attachments { holder, successors, .. } = &self.attachments;
        let is_in_effect = match change {
            AttachmentChange::Attach(new, _) => self.attachments.all().any(|attachment| attachment == new),
            AttachmentChange::Detach => holder.is_none() && successors.is_empty(),
            AttachmentChange::AbortMigration => successors.is_empty(),
        };
        if is_in_effect {
            return Ok(self.clone());
        }
        if revision != self.attachments.revision {
            return Err(ChangeRefusal::ChangedMeanwhile);
        }
        let (new_holder, successors) = match (change, self.attachments.all().next()) {
            (AttachmentChange::Attach(_, AttachMode::Exclusive), Some(other)) => {
                return Err(ChangeRefusal::Attached(other.gateway.clone()));
            }
            (AttachmentChange::Attach(_, AttachMode::Migrate), _) if successors.len() >= MAX_SUCCESSORS => {
                return Err(ChangeRefusal::TooManyMigrations);
            }
            (AttachmentChange::Attach(new, AttachMode::Migrate), _) => {
                (holder.clone(), successors.iter().chain([new]).cloned().collect())
            }
            (AttachmentChange::Attach(new, _), _) => (Some(new.clone()), Vec::new()),
            (AttachmentChange::Detach, _) => (None, Vec::new()),
            (AttachmentChange::AbortMigration, _) => (holder.clone(), Vec::new()),
        };
        Ok(Self {
            // After a detach, a plain connection from before it must not land a write on those of the attachment.
            lowest_fencing_token: if new_holder == *holder {
                self.lowest_fencing_token
            } else {
                next_fencing_token
            },
            attachments: Attachments { revision: revision + 1, holder: new_holder, successors },
        })
    }
}

#[cfg(test)]
mod tests {
    use weir_wire::writers::{Attachment, AttachmentId};

    use super::*;

    const NEXT_FENCING_TOKEN: FencingToken = FencingToken(10);

    fn attach(id: u64, mode: AttachMode) -> AttachmentChange {
        AttachmentChange::Attach(
            Attachment { id: AttachmentId(id), gateway: "g0".into(), address: "".into() },
            mode,
        )
    }

    fn after(changes: &[AttachmentChange]) -> Writers {
        changes.iter().fold(Writers::default(), |writers, change| {
            writers.changed(change, writers.attachments.revision, NEXT_FENCING_TOKEN).unwrap()
        })
    }

    fn write(
        writers: &Writers,
        fencing_token: u64,
        attachment: Option<u64>,
    ) -> Result<Writers, WriteRefusal> {
        writers.taken_over_by(
            ConnectionId {
                fencing_token: FencingToken(fencing_token),
                attachment: attachment.map(AttachmentId),
            },
            "g0",
        )
    }

    #[test]
    fn a_newer_connection_takes_over_from_an_older_one_and_never_the_other_way_round() {
        let writers = write(&write(&Writers::default(), 1, None).unwrap(), 3, None).unwrap();
        assert_eq!(write(&writers, 3, None), Ok(writers.clone()));
        assert_eq!(write(&writers, 2, None), Err(WriteRefusal::Superseded));
    }

    #[test]
    fn an_attachment_writes_only_through_its_own_gateway() {
        let connection = ConnectionId { fencing_token: FencingToken(11), attachment: Some(AttachmentId(1)) };
        let writers = after(&[attach(1, AttachMode::Exclusive)]);
        assert_eq!(writers.taken_over_by(connection, "g1"), Err(WriteRefusal::Attached("g0".into())));
    }

    #[test]
    fn a_migration_s_first_write_ends_all_older_attachments_whatever_its_fencing_token() {
        let migrations = [2, 3, 4].map(|id| attach(id, AttachMode::Migrate));
        let writers = after(&[&[attach(1, AttachMode::Exclusive)], &migrations[..]].concat());
        let writers = write(&write(&writers, 20, Some(1)).unwrap(), 15, Some(3)).unwrap();
        assert_eq!(write(&writers, 21, Some(1)), Err(WriteRefusal::AttachmentEnded));
        assert_eq!(write(&writers, 21, Some(2)), Err(WriteRefusal::AttachmentEnded));
        assert!(write(&writers, 11, Some(4)).is_ok());
    }

    #[test]
    fn a_vm_on_a_plain_uri_goes_on_writing_until_the_target_of_its_migration_writes() {
        let writers = write(&after(&[attach(1, AttachMode::Migrate)]), 1, None).unwrap();
        let writers = write(&writers, 11, Some(1)).unwrap();
        assert_eq!(write(&writers, 12, None), Err(WriteRefusal::Attached("g0".into())));
    }

    #[test]
    fn after_a_detach_only_plain_connections_that_are_opened_later_may_write() {
        let writers = after(&[attach(1, AttachMode::Exclusive), AttachmentChange::Detach]);
        assert_eq!(write(&writers, 9, None), Err(WriteRefusal::Superseded));
        assert!(write(&writers, 11, None).is_ok());
    }

    #[test]
    fn a_late_repeat_neither_revives_an_attachment_nor_ends_a_later_one() {
        let (first, detach) = (attach(1, AttachMode::Force), AttachmentChange::Detach);
        let writers = after(&[first.clone(), detach.clone(), attach(2, AttachMode::Exclusive)]);
        assert_eq!(writers.changed(&first, 0, NEXT_FENCING_TOKEN), Err(ChangeRefusal::ChangedMeanwhile));
        assert_eq!(writers.changed(&detach, 1, NEXT_FENCING_TOKEN), Err(ChangeRefusal::ChangedMeanwhile));
    }
}
