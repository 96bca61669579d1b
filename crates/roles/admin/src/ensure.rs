//! Commands that bring about a state, in as many calls as that takes. A repeat goes on where the last try has stopped, and
//! needs no request identifier: it knows its work by what that is like.

use std::slice;
use std::time::Duration;

use futures::future::join;
use weir_commands::admin::AnnounceVolume;
use weir_commands::checks::{check_names, check_size, check_tenant};
use weir_commands::guarded::Revisions;
use weir_commands::names::GetNamingRequest;
use weir_commands::snapshots::{CloneSnapshot, PASSING_PREFIX};
use weir_commands::tenants::Allocation;
use weir_commands::volumes::CreateVolumes;
use weir_core::compat::{Added, Gate};
use weir_core::size::Size;
use weir_wire::types::VolumeInfo;
use weir_wire::types::codes::Code;
use weir_wire::{AdminError, ErrorClass, ErrorCode, Subject, refusal};

use crate::phrase::some_of;
use crate::request::is_number_of_clone_from;
use crate::snapshots::{Snapshot, Take};
use crate::volumes::{Create, MakeClones, Volume};
use crate::{Client, Ensured, Named, RequestId, Result};

/// This outlasts the lease of a gateway that has died.
const ANNOUNCED_WITHIN: Duration = Duration::from_secs(10);
const BETWEEN_TRIES: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub struct WantedClone {
    pub name: String,
    /// A snapshot, or a volume as it is now.
    pub source: String,
    /// By default it has the size of its source.
    pub size_bytes: Option<u64>,
    pub shared: bool,
    /// By default it belongs to the tenant of its source.
    pub tenant: Option<String>,
    /// It will get no client, so a cell that is being drained takes it.
    pub is_idle: bool,
}

impl WantedClone {
    /// A volume is cloned by way of a snapshot whose own name begins with this. The rest is random, since one that an
    /// interrupted try has left shows the volume as it was then.
    fn passing_prefix(&self) -> String {
        format!("{PASSING_PREFIX}{:016x}-", RequestId(self.name.clone()).number("clone", ()))
    }

    fn is_origin_of(&self, volume: &Volume) -> bool {
        volume.origin.as_deref().is_some_and(|origin| {
            origin == self.source || origin.starts_with(&format!("{}@{}", self.source, self.passing_prefix()))
        })
    }

    fn has_settings_of(&self, volume: &Volume) -> bool {
        volume.shared == self.shared
            && (self.tenant.is_none() || self.tenant == volume.tenant)
            && self.size_bytes.is_none_or(|wanted| volume.size_bytes <= wanted)
    }
}

fn another_has(name: &str) -> AdminError {
    refusal!(NameTaken, "volume '{name}' exists, and is not like the one that is asked for").volume(name)
}

/// Returns whether a change has made something, and takes a name that is in use for no error.
fn is_new<T>(outcome: Result<T>) -> Result<bool> {
    match outcome {
        Err(why) if why.code == ErrorCode::NameTaken => Ok(false),
        outcome => outcome.map(|_| true),
    }
}

impl Client {
    pub async fn volume_if_any(&self, volume: &Named) -> Result<Option<Volume>> {
        match self.volume(volume).await {
            Err(why) if why.code == ErrorCode::NoSuchVolume => Ok(None),
            found => found.map(Some),
        }
    }

    /// Creates one volume, unless there is one just like it under its name.
    pub async fn ensure_volume(&self, create: Create) -> Result<Ensured<Volume>> {
        self.check_may::<CreateVolumes>()?;
        let [name] = &create.names[..] else { return Err(refusal!(InvalidRequest, "give one name")) };
        let is_like = |it: &Volume| {
            (it.size_bytes, it.policy, it.shared, &it.tenant)
                == (create.size_bytes, create.policy, create.shared, &create.tenant)
                && (it.compress, it.flash) == (create.compresses, create.flash)
                && it.origin.is_none()
                && create.cell.is_none_or(|cell| cell == it.cell)
        };
        // A directory that has recorded the name refuses it at once, though its cell may not have the volume yet.
        let is_new = is_new(self.create_volumes(&self.new_request(), create.clone()).await)?;
        let it = self.just_made(name, is_new).await?;
        if is_new || is_like(&it) { Ok(Ensured { it, is_new }) } else { Err(another_has(name)) }
    }

    /// Returns the volume whose name has just been given, or has just been found to be in use.
    async fn just_made(&self, name: &str, is_new: bool) -> Result<Volume> {
        // No cell is found unless the name is that of a volume which the caller may see, or soon will.
        let (cell, found) = join(self.cell_of_volume(name), self.volume_if_any(&name.into())).await;
        let is_coming = cell.is_ok_and(|cell| !std::ptr::eq(cell, self));
        match found.map_err(AdminError::in_part)? {
            Some(volume) => Ok(volume),
            None if is_new => {
                Err(refusal!(Overtaken, "'{name}' has been made, and deleted again").volume(name))
            }
            None if is_coming => Err(refusal!(Busy, "volume '{name}' is being made or deleted").volume(name)),
            None => Err(another_has(name)),
        }
    }

    /// Clones a snapshot or a volume and grows the clone, unless there is such a clone under its name.
    pub async fn ensure_clone(&self, wanted: WantedClone, unix_seconds: u64) -> Result<Ensured<Volume>> {
        self.check_may::<CloneSnapshot>()?;
        check_names(slice::from_ref(&wanted.name))?;
        check_tenant(wanted.tenant.as_deref())?;
        wanted.size_bytes.map_or(Ok(()), check_size)?;
        let was_there = self.volume_if_any(&(&wanted.name).into()).await?.is_some();
        let made = if was_there { Ok(false) } else { is_new(self.make_clone(&wanted, unix_seconds).await) };
        // Another try may have been given the name, and needs its snapshot until its cell has made the clone.
        if let Ok(is_new) = made
            && !was_there
            && let Err(why) = self.just_made(&wanted.name, is_new).await
            && why.class.is_worth_retrying()
        {
            return Err(why.in_part());
        }
        // A plain refusal is not repeated, even if it has followed an earlier try.
        let is_settled = !made.as_ref().is_err_and(|why| {
            why.class == ErrorClass::Uncertain || why.code.class().may_have_changed() || !self.is_wanted()
        });
        let tidy = self.tidying(self.delete_passing_snapshots(&wanted));
        let tidied = if is_settled { tidy.await } else { Ok(()) };
        let is_new = match made {
            // Another try that has ended meanwhile has deleted this one's snapshot.
            Err(_) if is_settled && self.volume_if_any(&(&wanted.name).into()).await?.is_some() => false,
            made => made?,
        };
        let mut it = self.just_made(&wanted.name, is_new).await?;
        if !is_new && (!wanted.has_settings_of(&it) || self.has_another_source(&wanted, &it).await?) {
            return Err(another_has(&wanted.name));
        }
        tidied.map_err(AdminError::in_part)?;
        if let Some(size_bytes) = wanted.size_bytes.filter(|&wanted| wanted > it.size_bytes) {
            let grown = self.grow_for_clients(&it.named(), size_bytes).await;
            // Another request has used the quota meanwhile. A caller that is refused may forget the name.
            if let Err(why) = &grown
                && is_new
                && why.class == ErrorClass::NoRoom
                && self.take_back_clone(&it).await.is_ok()
            {
                return Err(why.clone().context("the clone has been made, and deleted again").in_part());
            }
            it = grown.map_err(|why| why.context("the clone has the size of its source").in_part())?;
        }
        Ok(Ensured { it, is_new })
    }

    /// This is refused if a repeat elsewhere has grown the clone, or anybody has begun to use it.
    async fn take_back_clone(&self, clone: &Volume) -> Result<()> {
        let revisions = Revisions {
            attachments: Some(clone.attachments_revision),
            settings: Some(clone.settings_revision),
        };
        Box::pin(self.ensure_deleted(&Named { revisions, ..clone.named() }, false, false, false)).await
    }

    /// Whether the clone has not come from the source. That one's name may have passed to something else. A source that has only
    /// been deleted, renamed or moved does not make a repeat fail.
    async fn has_another_source(&self, wanted: &WantedClone, clone: &Volume) -> Result<bool> {
        let (named, from) = (Named::from(&wanted.source), clone.cloned_from);
        let source = match wanted.source.contains('@') {
            true => {
                let snapshot = self.snapshot(&named, 0).await;
                snapshot.map(|it| (it.id, from.map(|from| it.identity == Some(from.snapshot.to_string()))))
            }
            false => {
                let volume = self.volume(&named).await;
                volume.map(|it| (it.lasting_id, from.map(|from| it.identity == from.volume)))
            }
        };
        match source {
            Ok((_, Some(false))) => Ok(true),
            // A clone from before version 12 has been made in its source's cell, and has got a higher number.
            Ok((source, None)) => Ok(!wanted.is_origin_of(clone)
                || source.cell != clone.cell
                || source.serial > clone.lasting_id.serial),
            Err(why) if !matches!(why.code, ErrorCode::NoSuchVolume | ErrorCode::NoSuchSnapshot) => Err(why),
            _ => Ok(!wanted.is_origin_of(clone) && !self.was_asked_for_from(&wanted.source, clone).await?),
        }
    }

    async fn was_asked_for_from(&self, source: &str, clone: &Volume) -> Result<bool> {
        let call = GetNamingRequest { gate: Gate::early(), volume: clone.id };
        match self.cell_numbered(clone.cell).await?.ask(&call).await {
            Err(why) if why.code == ErrorCode::NeedsUpgrade => Ok(false),
            number => Ok(number?.is_some_and(|number| is_number_of_clone_from(source, number))),
        }
    }

    async fn make_clone(&self, wanted: &WantedClone, unix_seconds: u64) -> Result<()> {
        let WantedClone { name, source, size_bytes, shared, tenant, is_idle } = wanted.clone();
        let check_fits = async |source_bytes, owner: Option<&str>| match (
            size_bytes,
            wanted.tenant.as_deref().or(owner),
        ) {
            (Some(size_bytes), _) if size_bytes < source_bytes => {
                Err(refusal!(CannotShrink, "'{source}' has {}, and no clone is smaller", Size(source_bytes))
                    .volume(&source))
            }
            // The growth is a step of its own, and would be refused only when the clone is there.
            (Some(size_bytes), Some(tenant)) if size_bytes > source_bytes => {
                self.check_quota(tenant, Allocation::of(1, size_bytes)).await
            }
            _ => Ok(()),
        };
        let (mut checked_bytes, mut asked) = (None, self);
        let snapshot = if source.contains('@') {
            source.clone()
        } else {
            let volume = self.volume(&(&source).into()).await?;
            check_fits(volume.size_bytes, volume.tenant.as_deref()).await?;
            checked_bytes = Some(volume.size_bytes);
            let passing = format!("{source}@{}{}", wanted.passing_prefix(), self.new_request().0);
            let take = Take {
                names: vec![passing.clone()],
                volumes: vec![volume.named()],
                together: false,
                unix_seconds,
            };
            asked = self.cell_numbered(volume.cell).await?;
            asked.take_snapshots(&self.new_request(), take).await?;
            passing
        };
        let found = asked.snapshot(&snapshot.into(), unix_seconds).await?;
        if checked_bytes != Some(found.size_bytes) {
            check_fits(found.size_bytes, found.tenant.as_deref()).await?;
        }
        let clones =
            MakeClones { snapshot: Named::with_id(&found.name, found.id), names: vec![name], shared, tenant };
        let mut call = clones.call(&self.new_request(), found.id);
        if is_idle {
            call.are_idle = Added::new(Gate::early(), ());
        }
        let outcome = self.order(&call).await;
        let is_unused = outcome.as_ref().is_err_and(|why| !why.class.may_have_changed());
        // A repeat may be under way elsewhere, so only this try's snapshot goes.
        if is_unused && !source.contains('@') && !self.is_wanted() {
            let _ = self.tidying(self.delete_snapshots(&[found.found()], true)).await;
        }
        outcome
    }

    async fn delete_passing_snapshots(&self, wanted: &WantedClone) -> Result<()> {
        if !wanted.source.contains('@')
            && let Some(source) = self.volume_if_any(&(&wanted.source).into()).await?
        {
            self.delete_snapshots_of(&source, &wanted.passing_prefix(), true).await?;
        }
        Ok(())
    }

    /// Takes a snapshot, unless the volume has one of that name.
    pub async fn ensure_snapshot(
        &self,
        volume: &Named,
        own_name: &str,
        unix_seconds: u64,
    ) -> Result<Ensured<Snapshot>> {
        let name = format!("{}@{own_name}", volume.name);
        let take =
            Take { names: vec![name.clone()], volumes: vec![volume.clone()], together: false, unix_seconds };
        let is_new = is_new(self.take_snapshots(&self.new_request(), take).await)?;
        Ok(Ensured {
            it: self.snapshot(&name.into(), unix_seconds).await.map_err(AdminError::in_part)?,
            is_new,
        })
    }

    /// Grows a volume, and returns once every gateway that serves it has the new size.
    pub async fn grow_for_clients(&self, volume: &Named, size_bytes: u64) -> Result<Volume> {
        self.check_may::<AnnounceVolume>()?;
        let volume = match volume.id {
            Some(_) => volume.clone(),
            None => Named { revisions: volume.revisions, ..self.volume(volume).await?.named() },
        };
        self.grow_volume(&volume, size_bytes).await?;
        self.volume(&volume).await.map_err(AdminError::in_part)
    }

    pub(super) async fn announce_growth(&self, volume: &VolumeInfo) -> Result<()> {
        let cell = self.cell_numbered(volume.id.cell).await?;
        let call = AnnounceVolume { gate: Gate::ALWAYS, volume: volume.id };
        let deadline = self.host().now() + ANNOUNCED_WITHIN;
        loop {
            match cell.ask(&call).await?? {
                silent if silent.is_empty() => return Ok(()),
                silent if self.host().now() >= deadline => {
                    let why = refusal!(
                        ChangePending,
                        "'{}' has grown, but {} has not confirmed it",
                        volume.name,
                        some_of(&silent)
                    );
                    return Err(why.volume(&volume.name).naming(Subject::Gateway, silent));
                }
                _ => self.host().sleep(BETWEEN_TRIES).await,
            }
        }
    }
}
