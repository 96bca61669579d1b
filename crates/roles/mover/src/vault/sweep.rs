//! Removes the packs of a family that nobody needs. `weir_model::vault` checks the order of the steps.
//!
//! For each member of the roll it must read a tombstone, a table or a pin. It then publishes an edition, which proves that it
//! has missed no member. Whoever joins later finds that the deleted backups have no entries, and so relies on none of their packs.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use weir_commands::identities::SnapshotIdentity;
use weir_commands::shipments::{Place, Setback};
use weir_wire::refusal;

use super::catalogue::path_of_entry;
use super::deletion::STAMP;
use super::roll::Member;
use super::{
    PACKS, PINS, Presence, REQUESTS_AT_ONCE, TABLES, Table, Vault, in_family, path_of, unless_damaged,
};
use crate::mover::Result;

enum Need {
    Nothing,
    Packs(Table),
    /// It is being written or read, so it needs these and whatever it has written itself.
    Pinned(Table),
}

struct Sweep<'a> {
    vault: &'a Vault,
    place: Place,
    garbage: BTreeSet<String>,
    living: BTreeSet<Member>,
    ended: BTreeSet<SnapshotIdentity>,
}

impl Vault {
    /// The backup or the reader that has this place must have ended.
    pub(super) async fn sweep(&self, place: Place) -> Result<()> {
        self.await_lists(place).await?;
        // A writer joins before it writes a pack, so the roll must be read after this.
        let garbage = self.list(in_family(place, PACKS)).await?.collect();
        let mut sweep =
            Sweep { vault: self, place, garbage, living: BTreeSet::new(), ended: [place.identity].into() };
        sweep.examine(self.roll(place).await?.members).await?;
        sweep.examine_strangers().await?;
        loop {
            let mut roll = self.roll(place).await?;
            sweep.examine(roll.members.clone()).await?;
            roll.members.extend(sweep.living.iter().cloned());
            roll.members.retain(|it| !sweep.ended.contains(&it.identity));
            roll.checked.retain(|it| !sweep.ended.contains(it));
            if !self.publish(place, &roll).await? {
                continue;
            }
            if roll.is_incomplete && !sweep.garbage.is_empty() {
                let why = refusal!(BackupDamaged, "the objects in rolls/{} are damaged", place.family);
                return Err(Setback::Final(why));
            }
            return self.remove(sweep.garbage).await;
        }
    }

    async fn need_of(&self, place: Place, member: &Member) -> Result<Need> {
        let get = async |folder, presence| {
            Ok(unless_damaged(self.get::<Table>(&path_of(place, folder), presence).await)?.flatten())
        };
        let pin = async |presence| Ok(get(PINS, presence).await?.filter(|it| it.identity == member.source));
        let has_ended =
            async |presence| Ok(unless_damaged(self.is_deleted(&member.name, presence).await)? == Some(true));
        if has_ended(Presence::Possible).await? {
            return Ok(Need::Nothing);
        }
        if let Some(table) = get(TABLES, Presence::Possible).await? {
            return Ok(Need::Packs(table));
        }
        // Each of these is written before the one above it is removed.
        if let Some(pin) = pin(Presence::Expected).await? {
            return Ok(Need::Pinned(pin));
        }
        if let Some(table) = get(TABLES, Presence::Expected).await? {
            return Ok(Need::Packs(table));
        }
        let unknown =
            || refusal!(BackupDamaged, "the table of backup '{}' is missing or damaged", member.name);
        has_ended(Presence::Expected).await?.then_some(Need::Nothing).ok_or_else(|| Setback::Final(unknown()))
    }

    /// Finishes what a mover that died or came late has left of a deletion.
    async fn clear_away(&self, place: Place, name: &str) -> Result<()> {
        self.remove([path_of_entry(name)]).await?;
        match unless_damaged(self.get_bytes(&path_of(place, TABLES), Presence::Possible).await)? {
            Some(None) => self.unpin(place).await,
            _ => self.erase(place).await,
        }
    }
}

impl Sweep<'_> {
    async fn examine(&mut self, mut members: BTreeSet<Member>) -> Result<()> {
        members.retain(|it| !self.living.contains(it) && !self.ended.contains(&it.identity));
        let (vault, family) = (self.vault, self.place);
        let look = async |member: Member| {
            let place = Place { identity: member.identity, ..family };
            let need = vault.need_of(place, &member).await?;
            if let Need::Nothing = need {
                vault.clear_away(place, &member.name).await?;
            }
            Ok((member, place, need))
        };
        let mut needs = stream::iter(members).map(&look).buffer_unordered(REQUESTS_AT_ONCE);
        while let Some((member, place, need)) = needs.try_next().await? {
            let (Need::Packs(table) | Need::Pinned(table)) = &need else {
                self.ended.insert(member.identity);
                continue;
            };
            table.packs(place).for_each(|pack| _ = self.garbage.remove(&pack));
            if let Need::Pinned(_) = need {
                let own = path_of(place, PACKS) + "/";
                self.garbage.retain(|pack| !pack.starts_with(&own));
            }
            self.living.insert(member);
        }
        Ok(())
    }

    /// A list is not taken at one instant. A stranger can hide from it behind a base that is deleted meanwhile, but then the
    /// stamp has changed or a member has ended. From a list that lags it can hide by ending, but not in two rounds.
    async fn examine_strangers(&mut self) -> Result<()> {
        let (vault, place) = (self.vault, self.place);
        let stamp =
            async || unless_damaged(vault.get_bytes(&in_family(place, STAMP), Presence::Possible).await);
        for round in 0.. {
            if self.garbage.is_empty() {
                break;
            }
            let before = (stamp().await?, self.ended.len());
            if round > 0 {
                vault.await_lists(place).await?;
            }
            let known = self.living.iter().map(|it| it.identity).chain(self.ended.iter().copied()).collect();
            self.examine(vault.strangers(place, known, &self.garbage).await?).await?;
            if round > 0 && before == (stamp().await?, self.ended.len()) {
                break;
            }
        }
        Ok(())
    }
}
