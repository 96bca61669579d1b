//! Mirrors. A command talks only to its own site, whose movers reach the other.

mod remotes;

use std::collections::BTreeSet;

use futures::future::join_all;
use weir_commands::mirrors::{
    ChangeMirror, CreateMirror, DescribeForMirror, Description, Founding, InquireAtRemote, ListMirrors,
    MirrorChange, MirrorId, MirrorReport, PER_PAGE, Part, check_group, check_rpo,
};
use weir_commands::seen::FindBearers;
use weir_commands::spread::Need;
use weir_commands::volumes::{CreateVolumes, Filler};
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, Policy};
use weir_wire::{AdminError, ErrorCode, refusal};

use crate::client::{STATUS_POLL_INTERVAL, those_up};
use crate::{Client, Listing, Named, Progress, RequestId, Result};

#[derive(Clone, Debug)]
pub struct NewMirror {
    pub names: Vec<String>,
    pub remote: String,
    pub rpo_seconds: u32,
    /// By default, each standby has these two as its volume has.
    pub policy: Option<Policy>,
    pub flash: Option<weir_core::FlashClass>,
    /// By default, it is the cell with the most room.
    pub cell: Option<CellId>,
}

/// Returns the word for a part that operators see.
pub fn role_of(part: Part) -> &'static str {
    match part {
        Part::Primary => "primary",
        Part::Demoted | Part::Rejoining => "demoted",
        Part::Unsure => "unsure",
        Part::Standby | Part::Claiming(_) | Part::Yielded(_) => "standby",
        Part::Ended => "ended",
    }
}

fn unknown(id: MirrorId) -> AdminError {
    refusal!(NoSuchMirror, "there is no mirror {id}")
}

impl Client {
    /// The standbys are there at once, and take no clients.
    pub async fn create_mirror(&self, request: &RequestId, new: NewMirror) -> Result<MirrorReport> {
        self.check_may::<CreateMirror>()?;
        let NewMirror { names, remote, rpo_seconds, policy, flash, cell } = new;
        weir_commands::checks::check_names(&names).and(check_group(&names)).and(check_rpo(rpo_seconds))?;
        let mirror = MirrorId(request.number("mirror", (&names, &remote, rpo_seconds, policy, cell)));
        let any = self.any_cell().await?;
        let version = any.cluster_version().await?;
        let (gate, number) = (weir_core::compat::Gate::open(version)?, self.host().random());
        let call = DescribeForMirror { gate, mirror, names: names.clone() };
        let Description { store, volumes } =
            any.until_found(&InquireAtRemote { gate, number, remote: remote.clone(), call }).await?;
        if volumes.len() != names.len() {
            return Err(refusal!(Failed, "remote '{remote}' has described other volumes"));
        }
        let number = match cell {
            None if self.cells().await?.len() > 1 => {
                let has_first_try = async |cell: &Client| Ok(cell.mirror_here(mirror).await?.is_some());
                let size_bytes = volumes.iter().map(|it| it.size_bytes).fold(0, u64::saturating_add);
                let first = volumes[0].settings().changed_to(policy, flash);
                let need = Need { size_bytes, stored_bytes: size_bytes, flash: first.flash };
                Some(self.choose_cell(first.policy, need, has_first_try).await?)
            }
            given => given,
        };
        let cell = self.cell_numbered(number.unwrap_or_default()).await?;
        let (ids, tenants) = volumes.iter().map(|it| (it.lasting_id, it.tenant.clone())).unzip();
        let founding = Founding { store, volumes: ids, tenants };
        let version = if std::ptr::eq(cell, any) { version } else { cell.cluster_version().await? };
        // The cell must know of the mirror first, so that it closes each volume in the step that creates it.
        cell.order(&CreateMirror { gate, mirror, remote, rpo_seconds, names: names.clone(), founding })
            .await?;
        for (nth, (name, volume)) in names.into_iter().zip(volumes).enumerate() {
            let settings = volume.settings().changed_to(policy, flash);
            let creation = CreateVolumes {
                filled_by: Added::if_switched_on(version, Filler::Mirror),
                ..settings.creation(gate, mirror.request_for(nth), name, volume.size_bytes, number)
            };
            match self.order(&creation).await {
                Err(why) if why.class.is_worth_retrying() => return Err(why.in_part()),
                Err(why) => return self.tidying(self.undo_mirror(cell, mirror, nth)).await.and(Err(why)),
                Ok(()) => {}
            }
        }
        cell.mirror_here(mirror).await?.ok_or_else(|| unknown(mirror))
    }

    /// Ends a mirror of which only the first standbys could be `created`, and deletes those.
    async fn undo_mirror(&self, cell: &Client, id: MirrorId, created: usize) -> Result<()> {
        let report = cell.mirror_here(id).await?.ok_or_else(|| unknown(id))?;
        // A repeat finds a standby that has been renamed or deleted since.
        if report.volumes[created].lasting_id.is_some() || report.lag_seconds.is_some() {
            return Ok(());
        }
        cell.change_mirror_here(id, MirrorChange::End, None).await?;
        for member in report.volumes.into_iter().filter(|it| it.lasting_id.is_some()) {
            self.ensure_deleted(&Named { id: member.lasting_id, ..member.name.into() }, false, false, true)
                .await?;
        }
        Ok(())
    }

    /// This and the next two are for the client of one cell.
    async fn mirror_here(&self, id: MirrorId) -> Result<Option<MirrorReport>> {
        let page = self.ask(&ListMirrors { gate: self.gate_of_version_11().await?, from: id }).await?;
        Ok(page.into_iter().find(|it| it.id == id))
    }

    async fn mirrors_here(&self) -> Result<Vec<MirrorReport>> {
        let (gate, mut next, mut all) = (self.gate_of_version_11().await?, Some(MirrorId(0)), Vec::new());
        while let Some(from) = next {
            let page = self.ask(&ListMirrors { gate, from }).await?;
            next = page.get(PER_PAGE - 1).and_then(|last| last.id.0.checked_add(1)).map(MirrorId);
            all.extend(page);
        }
        Ok(all)
    }

    async fn change_mirror_here(
        &self,
        mirror: MirrorId,
        change: MirrorChange,
        tell: crate::Wait<'_>,
    ) -> Result<()> {
        let call = ChangeMirror {
            gate: self.gate_of_version_11().await?,
            mirror,
            request: self.host().random(),
            change,
        };
        let mut is_begun = false;
        while !self.order(&call).await.map_err(|why| {
            if is_begun && why.code == ErrorCode::NoController { why.in_part() } else { why }
        })? {
            is_begun = true;
            if let Some((tell, it)) = tell.zip(self.mirror_here(mirror).await.ok().flatten()) {
                tell(Progress { done_bytes: it.done_bytes, total_bytes: it.total_bytes });
            }
        }
        Ok(())
    }

    /// They are in the order of their first volumes' names.
    pub async fn list_mirrors(&self) -> Result<Listing<MirrorReport>> {
        let (cells, left_out) =
            those_up(join_all(self.cells().await?.into_iter().map(Client::mirrors_here)).await)?;
        let mut all = cells.concat();
        all.sort_by(|a, b| a.volumes[0].name.cmp(&b.volumes[0].name));
        Listing::new(all, left_out)
    }

    /// A cell that gives no answer matters only if no other has the mirror.
    async fn find_mirror(&self, id: MirrorId) -> Result<(&Client, MirrorReport)> {
        let looks = self.own_cells().await?.into_iter().map(async |cell| (cell, cell.mirror_here(id).await));
        let (mut looks, mut why) = (futures::stream::FuturesUnordered::from_iter(looks), unknown(id));
        while let Some((cell, look)) = futures::StreamExt::next(&mut looks).await {
            match look {
                Ok(Some(found)) => return Ok((cell, found)),
                Ok(None) => {}
                Err(silence) => why = silence,
            }
        }
        Err(why)
    }

    pub async fn mirror(&self, id: MirrorId) -> Result<MirrorReport> {
        Ok(self.find_mirror(id).await?.1)
    }

    /// Returns the mirrors of these volumes. A change reaches all of a mirror's volumes, so all must be named.
    pub async fn mirrors_of(&self, names: &[String]) -> Result<Vec<MirrorReport>> {
        let (Listing { mut items, left_out }, named) =
            (self.list_mirrors().await?, BTreeSet::from_iter(names));
        let existing = BTreeSet::from_iter(
            items
                .iter()
                .flat_map(|it| &it.volumes)
                .filter(|it| it.lasting_id.is_some())
                .map(|it| it.name.clone()),
        );
        // A volume that is gone lends its name only if no other mirror's volume has that now.
        items.retain(|it| {
            it.volumes.iter().any(|it| {
                named.contains(&it.name) && (it.lasting_id.is_some() || !existing.contains(&it.name))
            })
        });
        let members = || items.iter().flat_map(|mirror| mirror.volumes.iter().map(move |it| (mirror, it)));
        let mirrored = BTreeSet::from_iter(members().map(|(_, it)| &it.name));
        if let Some(name) = named.difference(&mirrored).next() {
            return Err(left_out
                .unwrap_or_else(|| refusal!(NoSuchMirror, "volume '{name}' has no mirror").volume(name)));
        }
        if let Some((mirror, _)) =
            members().find(|(_, it)| it.lasting_id.is_some() && !named.contains(&it.name))
        {
            let all = Vec::from_iter(mirror.volumes.iter().map(|it| &*it.name)).join(", ");
            return Err(refusal!(InvalidRequest, "{all} are mirrored together, so name all of them"));
        }
        Ok(items)
    }

    /// Returns once the change is whole. A repeat goes on where this has stopped.
    pub async fn change_mirror(
        &self,
        id: MirrorId,
        change: MirrorChange,
        tell: crate::Wait<'_>,
    ) -> Result<()> {
        self.check_may::<ChangeMirror>()?;
        match self.find_mirror(id).await {
            Err(why) if why.code == ErrorCode::NoSuchMirror && change == MirrorChange::End => Ok(()),
            found => {
                let (cell, report) = found?;
                // The directory keeps the turns of requests, and hears of this change only by such a look.
                let names =
                    report.volumes.into_iter().filter_map(|it| it.lasting_id.and(Some(it.name))).collect();
                let _whatever_it_finds = self.ask(&FindBearers { gate: Gate::ALWAYS, names }).await?;
                cell.change_mirror_here(id, change, tell).await
            }
        }
    }

    /// Returns once the standby has a whole state. It outlasts the death of any process, and `tell` is given what holds it up.
    pub async fn await_first_copy(
        &self,
        id: MirrorId,
        tell: &dyn Fn(Progress, Option<&str>),
    ) -> Result<MirrorReport> {
        loop {
            match self.mirror(id).await {
                Ok(it) if it.lag_seconds.is_some() => return Ok(it),
                Ok(it) => tell(
                    Progress { done_bytes: it.done_bytes, total_bytes: it.total_bytes },
                    it.trouble.as_deref(),
                ),
                Err(why) if why.class.is_worth_retrying() => tell(Progress::default(), Some(&why.message)),
                Err(why) => return Err(why),
            }
            self.host().sleep(STATUS_POLL_INTERVAL).await;
        }
    }
}
