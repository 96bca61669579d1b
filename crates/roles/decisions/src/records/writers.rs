//! The rules for who may write to a volume. They are pure, and their state is durable.
//!
//! One connection writes at a time, or on a shared volume one for each attachment. Another takes over from it only if
//! that one was opened after the writer's last claim. A writer claims again before its next write whenever a connection
//! has been opened, so nobody takes over from a writer that has written since. An attachment that has ended is in no
//! list, so it never writes again.

mod hosts;
mod nvme_hosts;

use serde::{Deserialize, Serialize};
use weir_commands::volumes::{AttachMode, AttachmentChange};
use weir_core::FencingToken;
use weir_core::compat::{Added, Gate};
use weir_wire::types::writers::{Attachment, AttachmentId, Attachments, ConnectionId, WriteRefusal};

/// Every lookup carries all of a volume's attachments.
const MAX_SHARERS: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writers {
    pub attachments: Attachments,
    /// The holder's connections with a lower fencing token may not write.
    lowest_fencing_token: FencingToken,
    /// The last claim by each attachment of a shared volume. Any other volume has one, under no attachment.
    /// The notes about [`hosts`] are here too.
    last_claims: Added<9, Vec<LastClaim>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct LastClaim {
    sharer: Option<AttachmentId>,
    writer: FencingToken,
    /// The other connections with a lower fencing token were open before the writer's write.
    next_fencing_token: FencingToken,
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
        "{} migrations have been prepared, and none has written. Try again once the guest is connected, or name the \
         one that it runs on with `weir volume detach --complete-migration --attachment`",
        Attachments::MAX_SUCCESSORS
    )]
    TooManyMigrations,
    #[error("it has {MAX_SHARERS} attachments. End one with `weir volume detach --attachment`")]
    TooManySharers,
    #[error(
        "it is shared, so a new attachment needs no flag and ends no other. \
         End one with `weir volume detach --attachment`"
    )]
    Shared,
    #[error(
        "that attachment has the volume now, at {0}, so it is too late to abort a migration to it. \
         A plain `weir volume detach` ends it"
    )]
    IsHolder(String),
    #[error("it has no such migration. `weir volume show` lists them")]
    NoSuchMigration,
    #[error(
        "it has several migrations, and its guest may be running on one. Use this release's `weir` to abort the latest"
    )]
    SeveralMigrations,
}

impl Writers {
    /// Returns every place that holds an attachment's token.
    pub fn tokens_mut(&mut self) -> impl Iterator<Item = &mut AttachmentId> {
        let Self { attachments, lowest_fencing_token: _, last_claims } = self;
        let attached = attachments.all_mut();
        let claims = last_claims.get_mut().into_iter().flatten();
        attached.map(|attachment| &mut attachment.id).chain(claims.filter_map(|claim| claim.sharer.as_mut()))
    }

    /// Returns the state once `connection`, at `gateway`, has become the writer. The `next_fencing_token` is higher than
    /// that of any connection so far.
    pub fn taken_over_by(
        &self,
        connection: ConnectionId,
        gateway: &str,
        next_fencing_token: FencingToken,
    ) -> Result<Self, WriteRefusal> {
        let ConnectionId { fencing_token: writer, attachment } = connection;
        self.attachments.check(attachment, gateway)?;
        let mut after = self.clone();
        let Attachments { holder, successors, .. } = &mut after.attachments;
        let sharer = attachment.filter(|&id| self.attachments.sharers().iter().any(|sharer| sharer.id == id));
        let last = self.last_claims().find(|claim| claim.sharer == sharer && claim.writer != writer);
        let migration = successors.iter().position(|successor| Some(successor.id) == attachment);
        match (migration, last) {
            // The migration may have failed, and its source have been resumed, while this write was held up.
            (Some(place), Some(last))
                if writer < last.next_fencing_token && successors[place].refuses_late_writes() =>
            {
                return Err(WriteRefusal::MustReconnect(Gate::ALWAYS));
            }
            (Some(place), _) => *holder = successors.drain(..=place).next_back(),
            // The same holds for the first write after an operator has completed the migration.
            (_, Some(last))
                if sharer.is_none() && !self.may_have_writer() && writer < last.next_fencing_token =>
            {
                return Err(WriteRefusal::MustReconnect(Gate::ALWAYS));
            }
            _ if sharer.is_none() && writer < self.lowest_fencing_token => {
                return Err(WriteRefusal::Superseded);
            }
            (_, Some(last)) if writer < last.writer => return Err(WriteRefusal::Superseded),
            (_, Some(last)) if writer < last.next_fencing_token => {
                return Err(WriteRefusal::Outdated(Gate::ALWAYS));
            }
            _ => {}
        }
        if sharer.is_none() {
            after.lowest_fencing_token = writer;
        }
        let others = self.last_claims().filter(|claim| claim.sharer != sharer);
        let claims = others.chain([LastClaim { sharer, writer, next_fencing_token }]);
        after.last_claims = Added::always(claims.collect());
        Ok(after)
    }

    fn last_claims(&self) -> impl Iterator<Item = LastClaim> {
        self.last_claims.get().into_iter().flatten().copied()
    }

    /// Returns the connection that has last claimed, among those that the attachment's connections take over from.
    pub fn last_writer_for(&self, attachment: AttachmentId) -> Option<FencingToken> {
        Some(self.last_claims().find(|claim| claim.sharer.is_none_or(|id| id == attachment))?.writer)
    }

    /// Whether the connection has made the last claim, for the volume or for one of its attachments.
    pub fn is_writer(&self, connection: FencingToken) -> bool {
        self.last_claims().any(|claim| claim.writer == connection)
    }

    /// Whether a connection may be the writer of a volume that is not shared.
    pub fn may_have_writer(&self) -> bool {
        self.lowest_fencing_token != FencingToken::default()
    }

    /// Returns the state in which no attachment, and no connection below the `next_fencing_token`, may write any more.
    pub fn all_ended(&self, next_fencing_token: FencingToken) -> Self {
        let attachments = Attachments { revision: self.attachments.revision + 1, ..Attachments::default() };
        Self { attachments, lowest_fencing_token: next_fencing_token, last_claims: Added::default() }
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
        self.check_has_reached(revision)?;
        let Attachments { holder, successors, .. } = &self.attachments;
        let is_in_effect = match change {
            AttachmentChange::Attach(new, _) => self.attachments.all().any(|it| it.was_made_as(new)),
            AttachmentChange::Detach => holder.is_none() && successors.is_empty(),
            AttachmentChange::AbortMigration => successors.is_empty(),
            AttachmentChange::DetachOne(_, id) => !self.attachments.has(*id),
            AttachmentChange::CompleteMigration(_, id) => {
                holder.as_ref().is_some_and(|holder| holder.id == *id)
            }
        };
        if is_in_effect {
            return Ok(self.after_needless(change, revision));
        }
        if revision != self.attachments.revision {
            return Err(ChangeRefusal::ChangedMeanwhile);
        }
        let (new_holder, successors) = match (change, self.attachments.all().next()) {
            (AttachmentChange::Attach(_, AttachMode::Exclusive), Some(other)) => {
                return Err(ChangeRefusal::Attached(other.gateway.clone()));
            }
            (AttachmentChange::Attach(_, AttachMode::Migrate), _)
                if successors.len() >= Attachments::MAX_SUCCESSORS =>
            {
                return Err(ChangeRefusal::TooManyMigrations);
            }
            (AttachmentChange::Attach(new, AttachMode::Migrate), _) => {
                (holder.clone(), successors.iter().chain([new]).cloned().collect())
            }
            (AttachmentChange::Attach(new, _), _) => (Some(new.clone()), Vec::new()),
            (AttachmentChange::Detach, _) => (None, Vec::new()),
            (AttachmentChange::DetachOne(_, id), _) => match holder {
                Some(holder) if holder.id == *id => {
                    return Err(ChangeRefusal::IsHolder(holder.gateway.clone()));
                }
                _ => (holder.clone(), successors.iter().filter(|target| target.id != *id).cloned().collect()),
            },
            (AttachmentChange::CompleteMigration(_, id), _) => return self.migrated_to(*id),
            (AttachmentChange::AbortMigration, _) if successors.len() > 1 => {
                return Err(ChangeRefusal::SeveralMigrations);
            }
            (AttachmentChange::AbortMigration, _) => (holder.clone(), Vec::new()),
        };
        let after = Self {
            // After a detach, a plain connection from before it must not land a write on those of the attachment.
            lowest_fencing_token: if new_holder == *holder {
                self.lowest_fencing_token
            } else {
                next_fencing_token
            },
            attachments: Attachments {
                revision: revision + 1,
                holder: new_holder,
                successors,
                sharers: Added::default(),
            },
            last_claims: self.last_claims.clone(),
        };
        Ok(after.without_ended())
    }

    /// A detach that finds nothing to end may have overtaken an attach. It raises the revision, which calls that off.
    fn after_needless(&self, change: &AttachmentChange, revision: u64) -> Self {
        let mut after = self.clone();
        if revision == self.attachments.revision && !matches!(change, AttachmentChange::Attach(..)) {
            after.attachments.revision += 1;
        }
        after
    }

    /// A later revision has been lost with the store. The calls that made it may yet be repeated, so a detach that was meant
    /// for their attachments must not seem to have been done.
    fn check_has_reached(&self, revision: u64) -> Result<(), ChangeRefusal> {
        if revision > self.attachments.revision { Err(ChangeRefusal::ChangedMeanwhile) } else { Ok(()) }
    }

    /// The target has not written. The source's last claim is kept, since a connection from before it may belong to an
    /// earlier try of the migration, after which the source was resumed.
    fn migrated_to(&self, target: AttachmentId) -> Result<Self, ChangeRefusal> {
        let mut attachments = self.attachments.clone();
        let place = attachments.successors.iter().position(|successor| successor.id == target);
        attachments.holder =
            attachments.successors.drain(..=place.ok_or(ChangeRefusal::NoSuchMigration)?).next_back();
        attachments.revision += 1;
        let refuses_late_writes = attachments.holder.as_ref().is_some_and(Attachment::refuses_late_writes);
        let last_claims = if refuses_late_writes { self.last_claims.clone() } else { self.only_notes() };
        Ok(Self { attachments, last_claims, ..Self::default() })
    }

    /// Works like [`Self::changed`], for a shared volume.
    pub fn changed_while_shared(
        &self,
        change: &AttachmentChange,
        revision: u64,
    ) -> Result<Self, ChangeRefusal> {
        self.check_has_reached(revision)?;
        let mut sharers: Vec<Attachment> = self.attachments.sharers().into();
        match change {
            AttachmentChange::Attach(new, AttachMode::Exclusive)
                if sharers.iter().any(|it| it.was_made_as(new)) => {}
            AttachmentChange::Attach(_, AttachMode::Exclusive) if sharers.len() >= MAX_SHARERS => {
                return Err(ChangeRefusal::TooManySharers);
            }
            AttachmentChange::Attach(new, AttachMode::Exclusive) => sharers.push(new.clone()),
            AttachmentChange::Attach(..) => return Err(ChangeRefusal::Shared),
            AttachmentChange::Detach => sharers.clear(),
            AttachmentChange::DetachOne(_, id) => sharers.retain(|sharer| sharer.id != *id),
            AttachmentChange::AbortMigration => {}
            AttachmentChange::CompleteMigration(..) => return Err(ChangeRefusal::NoSuchMigration),
        }
        if sharers == self.attachments.sharers() {
            return Ok(self.after_needless(change, revision));
        }
        if revision != self.attachments.revision {
            return Err(ChangeRefusal::ChangedMeanwhile);
        }
        let attachments =
            Attachments { revision: revision + 1, sharers: Added::always(sharers), ..Attachments::default() };
        Ok(Self { attachments, ..self.clone() }.without_ended())
    }

    /// Whether the owner may be writing for somebody who may not write in the `later` state.
    pub fn is_narrowed_in(&self, later: &Self) -> bool {
        self.attachments.holder != later.attachments.holder
            || self.attachments.sharers().iter().any(|sharer| !later.attachments.has(sharer.id))
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    const NEXT_FENCING_TOKEN: FencingToken = FencingToken(10);

    fn attach(id: u64, mode: AttachMode) -> AttachmentChange {
        attach_with(id, mode, false)
    }

    fn attach_with(id: u64, mode: AttachMode, accepts_late_writes: bool) -> AttachmentChange {
        AttachmentChange::Attach(
            Attachment::at(AttachmentId(id), "g0".into(), "".into(), accepts_late_writes),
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
            FencingToken(fencing_token + 1),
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
        let taken_over = writers.taken_over_by(connection, "g1", FencingToken(12));
        assert_eq!(taken_over, Err(WriteRefusal::Attached("g0".into())));
    }

    #[test]
    fn an_attachment_writes_through_its_standbys_too() {
        let mut attachment = Attachment::at(AttachmentId(1), "g0".into(), "".into(), false);
        attachment.standbys = Added::always(vec!["g1".into()]);
        let writers = after(&[AttachmentChange::Attach(attachment, AttachMode::Exclusive)]);
        let connection = ConnectionId { fencing_token: FencingToken(11), attachment: Some(AttachmentId(1)) };
        let may_write = |gateway| writers.taken_over_by(connection, gateway, FencingToken(12)).is_ok();
        assert_eq!(["g0", "g1", "g2"].map(may_write), [true, true, false]);
    }

    #[test]
    fn a_connection_that_was_open_at_the_writer_s_last_claim_never_takes_over() {
        let writer = ConnectionId { fencing_token: FencingToken(1), attachment: None };
        let writers = Writers::default().taken_over_by(writer, "g0", FencingToken(3)).unwrap();
        assert_eq!(write(&writers, 2, None), Err(WriteRefusal::Outdated(Gate::ALWAYS)));
        assert!(write(&writers, 1, None).is_ok() && write(&writers, 3, None).is_ok());
    }

    #[test]
    fn each_attachment_of_a_shared_volume_has_a_writer_of_its_own_until_it_is_detached() {
        let change = |writers: Writers, change| {
            writers.changed_while_shared(&change, writers.attachments.revision).unwrap()
        };
        let attached = [1, 2].map(|id| attach(id, AttachMode::Exclusive));
        let writers = attached.into_iter().fold(Writers::default(), change);
        let writers = write(&write(&writers, 20, Some(1)).unwrap(), 15, Some(2)).unwrap();
        assert_eq!(write(&writers, 19, Some(1)), Err(WriteRefusal::Superseded));

        let later = change(writers.clone(), AttachmentChange::DetachOne(Gate::ALWAYS, AttachmentId(1)));
        assert!(writers.is_narrowed_in(&later));
        assert_eq!(write(&later, 20, Some(1)), Err(WriteRefusal::AttachmentEnded));
        assert_eq!(write(&later, 14, Some(2)), Err(WriteRefusal::Superseded));
        assert!(write(&later, 15, Some(2)).is_ok());
    }

    /// These accept late writes.
    #[test]
    fn a_migration_s_first_write_ends_all_older_attachments_whatever_its_fencing_token() {
        let migrations = [2, 3, 4].map(|id| attach_with(id, AttachMode::Migrate, true));
        let writers = after(&[&[attach(1, AttachMode::Exclusive)], &migrations[..]].concat());
        let writers = write(&write(&writers, 20, Some(1)).unwrap(), 15, Some(3)).unwrap();
        assert_eq!(write(&writers, 21, Some(1)), Err(WriteRefusal::AttachmentEnded));
        assert_eq!(write(&writers, 21, Some(2)), Err(WriteRefusal::AttachmentEnded));
        assert!(write(&writers, 11, Some(4)).is_ok());
    }

    #[test]
    fn a_migration_s_first_write_ends_all_older_attachments_unless_it_may_be_stale() {
        let migrations = [2, 3, 4].map(|id| attach(id, AttachMode::Migrate));
        let writers = after(&[&[attach(1, AttachMode::Exclusive)], &migrations[..]].concat());
        let writers = write(&writers, 20, Some(1)).unwrap();
        assert!(matches!(write(&writers, 15, Some(3)), Err(WriteRefusal::MustReconnect(_))));
        let writers = write(&writers, 21, Some(3)).unwrap();
        assert_eq!(write(&writers, 22, Some(1)), Err(WriteRefusal::AttachmentEnded));
        assert_eq!(write(&writers, 22, Some(2)), Err(WriteRefusal::AttachmentEnded));
        assert!(write(&writers, 22, Some(4)).is_ok());
    }

    #[test]
    fn completing_a_migration_lets_no_connection_write_that_was_open_when_the_source_wrote() {
        let writers = after(&[attach(1, AttachMode::Exclusive), attach(2, AttachMode::Migrate)]);
        let completion = AttachmentChange::CompleteMigration(Gate::ALWAYS, AttachmentId(2));
        let writers =
            write(&writers, 20, Some(1)).unwrap().changed(&completion, 2, FencingToken(30)).unwrap();
        assert!(matches!(write(&writers, 15, Some(2)), Err(WriteRefusal::MustReconnect(_))));
        assert!(write(&writers, 21, Some(2)).is_ok());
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
