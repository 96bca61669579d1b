//! A family's roll names all that need its packs, and the packs that have been found damaged. No list is needed to read it.
//!
//! Its editions are numbered, and each is created only if it is absent. So whoever creates one has proof that the edition which
//! it has read was the newest. A superseded edition is emptied and stays, since a paused mover could otherwise create it again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use weir_commands::identities::SnapshotIdentity;
use weir_commands::shipments::{Backup, Place};

use super::census::parse_identity;
use super::{Presence, REQUESTS_AT_ONCE, Table, Vault, ask, unless_damaged};
use crate::mover::Result;

const ROLLS: &str = "rolls";
/// A mover that has lost a race for an edition waits for up to this long.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// One mark makes later backups read all that they inherit, so these two need not cover all damage.
const MOST_MARKS: usize = 1024;
const MOST_MARKS_OF_A_SHIPMENT: usize = 16;
const TRIES_OF_A_MARK: usize = 4;

/// A backup, or a reader of one. It is on the roll until a sweep has read its tombstone.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Member {
    pub identity: SnapshotIdentity,
    pub name: String,
    /// The backup whose table its pin holds. A late mover can leave another pin, which says nothing of what it needs.
    pub source: SnapshotIdentity,
}

impl Member {
    pub fn of(backup: &Backup) -> Self {
        Self { identity: backup.place.identity, name: backup.name.clone(), source: backup.place.identity }
    }

    /// The `table` is its pin, or its own.
    pub fn with(identity: SnapshotIdentity, table: &Table) -> Self {
        Self { identity, name: table.backup.clone(), source: table.identity }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Roll {
    /// How many editions there are, with this one.
    editions: u64,
    pub members: BTreeSet<Member>,
    /// The serials of packs.
    pub damaged: BTreeSet<u64>,
    /// The backups that have been begun since damage was last found.
    pub checked: BTreeSet<SnapshotIdentity>,
    /// An edition and its copy have both been lost, so there may be other members.
    pub is_incomplete: bool,
}

impl Roll {
    pub fn has(&self, identity: SnapshotIdentity) -> bool {
        self.members.iter().any(|it| it.identity == identity)
    }

    /// Adds a backup that release 0.4.0 has written.
    pub fn adopt(&mut self, backup: &Backup) {
        if !self.has(backup.place.identity) {
            self.members.insert(Member::of(backup));
        }
    }

    /// A reader stops at the first damage, so there may be more in any backup from before that.
    pub fn is_suspect(&self, identity: SnapshotIdentity) -> bool {
        !self.damaged.is_empty() && !self.checked.contains(&identity)
    }
}

fn path_of_edition(place: Place, number: u64) -> String {
    format!("{ROLLS}/{}/{number}", place.family)
}

/// It is a copy of a late edition, from which the newest is found.
fn path_of_copy(place: Place) -> String {
    format!("{ROLLS}/{}/copy", place.family)
}

impl Vault {
    /// Returns what seems to be the newest edition. Only [`Self::publish`] can show that it was.
    pub(super) async fn roll(&self, place: Place) -> Result<Roll> {
        let copy = async |presence| {
            Ok(unless_damaged(self.get::<Roll>(&path_of_copy(place), presence).await)?.flatten())
        };
        let mut roll = copy(Presence::Possible).await?.unwrap_or_default();
        loop {
            let (path, editions) = (path_of_edition(place, roll.editions), roll.editions + 1);
            let object = match unless_damaged(self.get_bytes(&path, Presence::Possible).await)? {
                Some(None) => return Ok(roll),
                object => object.flatten(),
            };
            roll = match object.as_ref().and_then(|it| self.opened::<Roll>(&path, it).ok()) {
                Some(next) if next.editions == editions => next,
                _ => {
                    let is_on_the_way = editions > 1 && object.is_some_and(|it| it.is_empty());
                    let presence = if is_on_the_way { Presence::Possible } else { Presence::Expected };
                    copy(presence).await?.filter(|it| it.editions >= editions).unwrap_or(Roll {
                        editions,
                        is_incomplete: true,
                        ..roll
                    })
                }
            };
        }
    }

    /// Makes a changed roll the next edition. Returns false if there is one already, which may even be this.
    pub(super) async fn publish(&self, place: Place, roll: &Roll) -> Result<bool> {
        let (number, next) = (roll.editions, Roll { editions: roll.editions + 1, ..roll.clone() });
        if !self.create(&path_of_edition(place, number), &next).await? {
            self.host.sleep(LONGEST_PAUSE * (self.host.random() % 100) as u32 / 100).await;
            return Ok(false);
        }
        let path = path_of_copy(place);
        let superseded = number.checked_sub(1).map(|it| (path_of_edition(place, it), Bytes::new()));
        let objects = [(path.clone(), self.sealed(&path, &next))].into_iter().chain(superseded);
        try_join_all(objects.map(|(path, data)| ask(self.bucket.put(path, data)))).await.map(|_| true)
    }

    /// Returns an edition that has the `change`, which must do nothing when it is repeated.
    pub(super) async fn amend(&self, place: Place, change: impl Fn(&mut Roll)) -> Result<Roll> {
        loop {
            let before = self.roll(place).await?;
            let mut roll = before.clone();
            change(&mut roll);
            if roll == before || self.publish(place, &roll).await? {
                return Ok(roll);
            }
        }
    }

    /// Puts the backups that release 0.4.0 has written on their rolls, so that no sweep needs a list to find them again.
    pub(super) async fn adopt(&self, backups: &[Backup]) {
        let mut families = BTreeMap::<_, Vec<&Backup>>::new();
        backups.iter().for_each(|it| families.entry(it.place.family).or_default().push(it));
        let adopt = async |all: Vec<&Backup>| {
            let _unless_it_takes_no_writes =
                self.amend(all[0].place, |roll| all.iter().for_each(|it| roll.adopt(it))).await;
        };
        stream::iter(families.into_values()).for_each_concurrent(REQUESTS_AT_ONCE, &adopt).await;
    }

    /// Returns the members of all the rolls that a list shows, by their names.
    pub(super) async fn all_members(&self) -> Result<BTreeMap<String, Place>> {
        let paths = self.list(ROLLS.into()).await?;
        let families = BTreeSet::from_iter(paths.filter_map(|it| parse_identity(it.split('/').nth(1)?)));
        let read = async |family| {
            let members = self.roll(Place { family, identity: family }).await?.members.into_iter();
            Ok(Vec::from_iter(members.map(|it| (it.name, Place { family, identity: it.identity }))))
        };
        let all = stream::iter(families).map(&read).buffer_unordered(REQUESTS_AT_ONCE).try_concat().await;
        all.map(BTreeMap::from_iter)
    }

    pub async fn mark(&self, place: Place, serial: u64) -> Result<()> {
        let mark = |roll: &mut Roll| {
            if !roll.damaged.contains(&serial) {
                if roll.damaged.len() >= MOST_MARKS {
                    roll.damaged.pop_first();
                }
                roll.damaged.insert(serial);
                roll.checked.clear();
            }
        };
        self.amend(place, mark).await.map(drop)
    }

    /// Returns whether the roll has a mark. A bucket that takes no writes must not keep a reader from reporting the damage.
    pub(super) async fn mark_as_damaged(&self, place: Place, serial: u64) -> bool {
        if self.marked.borrow().len() >= MOST_MARKS_OF_A_SHIPMENT || self.marked.borrow().contains(&serial) {
            return true;
        }
        for _ in 0..TRIES_OF_A_MARK {
            match self.mark(place, serial).await {
                Ok(()) => {
                    self.marked.borrow_mut().insert(serial);
                    return true;
                }
                Err(why) => tracing::warn!(?why, "a damaged pack cannot be marked"),
            }
        }
        false
    }
}
