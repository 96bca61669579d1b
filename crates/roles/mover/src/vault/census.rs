//! Finds the strangers of a family: backups and pins that release 0.4.0 has written, which knows no roll.
//!
//! Nothing that is consistent leads to them, so every trace counts: an entry, a pin, a table or a pack. A sweep puts each one
//! that it finds on the roll.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use weir_commands::identities::SnapshotIdentity;
use weir_commands::shipments::{Backup, Place, Setback};

use super::catalogue::path_of_entry;
use super::roll::Member;
use super::{
    PINS, Presence, REQUESTS_AT_ONCE, TABLES, Table, Vault, ask, in_family, path_of, unless_damaged,
};
use crate::mover::Result;

const MARKERS: &str = "markers";
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_LAG: Duration = Duration::from_secs(600);

pub(super) fn parse_identity(text: &str) -> Option<SnapshotIdentity> {
    Some(SnapshotIdentity(u128::from_str_radix(text, 16).ok()?.to_be_bytes()))
}

/// Reads the identity in the path of a pin, a table or a pack.
fn identity_in(path: &str) -> Option<SnapshotIdentity> {
    parse_identity(path.split('/').nth(3)?)
}

impl Vault {
    /// Returns once a list shows an object that has been written after the call.
    pub(super) async fn await_lists(&self, place: Place) -> Result<()> {
        let own = path_of(place, MARKERS);
        let marker = format!("{own}-{:016x}", self.host.random());
        ask(self.bucket.put(marker.clone(), Bytes::new())).await?;
        let (began, mut pause) = (self.host.now(), SHORTEST_PAUSE);
        while self.host.now() - began < LONGEST_LAG {
            let listed =
                Vec::from_iter(self.list(in_family(place, MARKERS)).await?.filter(|it| it.starts_with(&own)));
            if listed.contains(&marker) {
                return self.remove(listed).await;
            }
            // A rival at the same deletion may have removed it.
            ask(self.bucket.create(marker.clone(), Bytes::new())).await?;
            self.host.sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
        self.remove([marker]).await?;
        Err(Setback::Passing("the bucket's lists do not show what was written ten minutes ago".into()))
    }

    /// Returns those that are not `known`. The writers of the `garbage` are looked for even if no list shows them.
    pub(super) async fn strangers(
        &self,
        place: Place,
        mut known: BTreeSet<SnapshotIdentity>,
        garbage: &BTreeSet<String>,
    ) -> Result<BTreeSet<Member>> {
        let list = async |folder| {
            Ok(BTreeSet::from_iter(
                self.list(in_family(place, folder)).await?.filter_map(|it| identity_in(&it)),
            ))
        };
        // A backup that ends meanwhile writes its table before it removes its pin.
        let (pins, tables) = (list(PINS).await?, list(TABLES).await?);
        let mut strangers = self.entries_of_family(place).await?;
        strangers.retain(|it| known.insert(it.identity));
        let traces = garbage.iter().filter_map(|it| identity_in(it)).chain(pins.union(&tables).copied());
        let read = async |identity: SnapshotIdentity| {
            let get = async |folder, is_listed| {
                let presence = if is_listed { Presence::Expected } else { Presence::Possible };
                self.get::<Table>(&path_of(Place { identity, ..place }, folder), presence).await
            };
            let table = match get(PINS, pins.contains(&identity)).await? {
                None => get(TABLES, pins.contains(&identity) || tables.contains(&identity)).await?,
                pin => pin,
            };
            Ok(table.map(|it| Member::with(identity, &it)))
        };
        let reads = stream::iter(traces.filter(|&it| known.insert(it))).map(&read);
        let found: Vec<_> = reads.buffer_unordered(REQUESTS_AT_ONCE).try_collect().await?;
        strangers.extend(found.into_iter().flatten());
        Ok(strangers)
    }

    async fn entries_of_family(&self, place: Place) -> Result<BTreeSet<Member>> {
        let names = BTreeSet::from_iter(self.names(None).await?);
        self.places.borrow_mut().retain(|name, _| names.contains(name));
        let look = async |name: String| {
            let mut found = self.places.borrow().get(&name).copied();
            if found.is_none() {
                let entry =
                    unless_damaged(self.get::<Backup>(&path_of_entry(&name), Presence::Expected).await)?;
                found = entry.flatten().map(|it| it.place);
                self.places.borrow_mut().extend(found.map(|it| (name.clone(), it)));
            }
            let own = found.filter(|it| it.family == place.family);
            Ok(own.map(|Place { identity, .. }| Member { identity, name, source: identity }))
        };
        let found: Vec<_> =
            stream::iter(names).map(&look).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }
}
