//! Makes, grows and deletes volumes, and says how much room is left.

use serde::Deserialize;
use serde_json::json;
use tonic::{Code, Status};
use weir_core::size::{GIB, MIB, Size};

use super::api::{Session, if_any, is};
use super::names;
use super::seen::{Page, Snapshot, Volume};
use super::settings::Settings;
use crate::access::Access;
use crate::server::{Result, required};
use crate::spec::content_source::Type;
use crate::spec::{
    self, CapacityQuery, CapacityRange, Confirmed, Grown, Growth, NewVolume, Validation, Verdict,
};

const USUAL_BYTES: u64 = GIB;
const SECTOR_BYTES: u64 = 512;

struct Bounds {
    least: u64,
    most: u64,
}

impl Bounds {
    fn of(range: CapacityRange) -> Result<Self> {
        match [range.required_bytes, range.limit_bytes].map(u64::try_from) {
            [Ok(least), Ok(0)] => Ok(Self { least, most: u64::MAX }),
            [Ok(least), Ok(most)] if least <= most => Ok(Self { least, most }),
            _ => Err(Status::invalid_argument("the range of sizes is negative or empty")),
        }
    }

    /// Returns a size that is no less than `floor`. It is in whole MiB if the bounds allow, as VMs and partitions expect.
    fn choose(&self, floor: u64) -> Result<u64> {
        let [round, exact] = [MIB, SECTOR_BYTES].map(|unit| self.least.next_multiple_of(unit));
        let sizes = if floor >= self.least { [floor; 2] } else { [round, exact] };
        sizes.into_iter().find(|&size| size <= self.most).ok_or_else(|| {
            Status::out_of_range(format!("the volume needs {}, which is over the limit", Size(sizes[1])))
        })
    }
}

pub async fn create(mut weir: Session<'_>, new: &NewVolume) -> Result<spec::Volume> {
    let name = names::of_volume(required("name", &new.name)?);
    let accesses = Access::of_each(&new.volume_capabilities)?;
    let shared = accesses.iter().any(Access::is_shared);
    accesses.iter().try_for_each(|it| it.check_suits(&name, shared))?;
    let (settings, bounds) =
        (Settings::of(&new.parameters)?, Bounds::of(new.capacity_range.unwrap_or_default())?);
    if !new.mutable_parameters.is_empty() {
        return Err(Status::invalid_argument("Weir takes its settings from the storage class alone"));
    }
    let source = match new.volume_content_source.as_ref().map(|it| &it.r#type) {
        None => None,
        Some(None) => return Err(Status::invalid_argument("the source is neither a snapshot nor a volume")),
        Some(Some(Type::Volume(volume))) => Some(names::volume(&volume.id)?),
        Some(Some(Type::Snapshot(snapshot))) => {
            let missing = || Status::not_found(format!("there is no snapshot {:?}", snapshot.id));
            names::possible_snapshot(&snapshot.id)?.ok_or_else(missing)?;
            Some(&*snapshot.id)
        }
    };

    let old = if_any(weir.volume(&name).await)?;
    let floor = match (&old, source.map(|it| it.split_once('@').ok_or(it))) {
        (Some(old), _)
            if old.size_bytes > bounds.most
                || old.is_finished() && old.size_bytes < bounds.least
                || !settings.may_be_those_of(old) =>
        {
            return Err(Status::already_exists(format!(
                "'{name}' exists, with another size or other settings"
            )));
        }
        (Some(old), _) => old.size_bytes,
        (None, Some(Ok((volume, own_name)))) => weir.snapshot(volume, own_name).await?.size_bytes,
        (None, Some(Err(volume))) => weir.volume(volume).await?.size_bytes,
        (None, None) => {
            let usual = if bounds.least == 0 { USUAL_BYTES.min(bounds.most / MIB * MIB) } else { 0 };
            accesses.iter().map(Access::least_bytes).fold(usual, u64::max)
        }
    };
    let mut body = source.map_or_else(|| settings.for_creation(), |source| json!({ "source": source }));
    (body["size_bytes"], body["shared"]) = (bounds.choose(floor)?.into(), shared.into());
    let mut volume: Volume = weir.put(&format!("volumes/{name}"), Some(body)).await?;

    while let Some((setting, body)) = settings.next_change(&volume) {
        if !settings.may_be_those_of(&volume) {
            return Err(Status::already_exists(format!("'{name}' exists, with other settings")));
        }
        if let Err(why) = volume.set(&mut weir, setting, body).await {
            // After such a refusal Kubernetes forgets the name, and would never delete the volume.
            if old.is_none()
                && matches!(
                    why.code(),
                    Code::ResourceExhausted | Code::InvalidArgument | Code::PermissionDenied
                )
            {
                weir.delete(&format!("{}&purge=true", volume.unchanged(""))).await?;
            }
            return Err(why);
        }
    }
    if !volume.is_finished() {
        volume.finish(&mut weir).await?;
    }
    let content_source = new.volume_content_source.clone();
    Ok(spec::Volume { capacity_bytes: volume.size_bytes as i64, volume_id: name, content_source })
}

pub async fn delete(mut weir: Session<'_>, id: &str) -> Result<()> {
    let Some(name) = names::possible_volume(id)? else { return Ok(()) };
    delete_with_own_snapshots(&mut weir, name, None).await
}

/// The driver's own are the one that it has `kept` there, and the steps of calls. If there is any other, nothing is deleted.
pub async fn delete_with_own_snapshots(weir: &mut Session<'_>, name: &str, kept: Option<&str>) -> Result<()> {
    let Some(volume) = look_to_delete(weir, name).await? else { return Ok(()) };
    // Weir says this only of a volume that is unused.
    let refusal = match weir.delete(&volume.unchanged("")).await {
        Err(why) if is(&why, &["volume_has_snapshots"]) => why,
        outcome => return if_any(outcome).map(drop),
    };
    let page = if_any(weir.get::<Page<Snapshot>>(&format!("snapshots?volume={name}&limit=1000")).await)?;
    let snapshots = page.map_or_else(Vec::new, |it| it.items);
    if !snapshots.iter().all(|it| it.is_a_step() || Some(it.own_name()) == kept) {
        return Err(refusal);
    }
    for snapshot in snapshots {
        if_any(snapshot.delete(weir).await)?;
    }
    if_any(weir.delete(&volume.unchanged("")).await).map(drop)
}

/// If there is no such volume, none that has been asked for will appear later.
async fn look_to_delete(weir: &mut Session<'_>, name: &str) -> Result<Option<Volume>> {
    if let Some(volume) = if_any(weir.volume(name).await)? {
        return Ok(Some(volume));
    }
    weir.call_off_earlier_requests(name).await?;
    if_any(weir.volume(name).await)
}

pub async fn grow(mut weir: Session<'_>, growth: &Growth) -> Result<Grown> {
    required("volume's identifier", &growth.volume_id)?;
    let range =
        growth.capacity_range.ok_or_else(|| Status::invalid_argument("the range of sizes is missing"))?;
    let (bounds, name) = (Bounds::of(range)?, names::volume(&growth.volume_id)?);
    loop {
        let volume = weir.volume(name).await?;
        // Even the present size is sent, since an earlier try may not have reached every gateway.
        let size = json!({ "size_bytes": bounds.choose(volume.size_bytes)? });
        match weir.put::<Volume>(&volume.same("/size"), Some(size)).await {
            Err(why) if is(&why, &["cannot_shrink"]) => {}
            grown => {
                return Ok(Grown { capacity_bytes: grown?.size_bytes as i64, node_expansion_required: true });
            }
        }
    }
}

pub async fn validate(
    mut weir: Session<'_>,
    Validation { volume_id, volume_capabilities }: Validation,
) -> Result<Verdict> {
    let accesses = Access::of_each(&volume_capabilities);
    if volume_capabilities.is_empty() {
        return accesses.map(|_| Verdict::default());
    }
    let volume = weir.volume(names::volume(&volume_id)?).await?;
    Ok(
        match accesses
            .and_then(|all| all.iter().try_for_each(|it| it.check_suits(&volume.name, volume.shared)))
        {
            Ok(()) => Verdict { confirmed: Some(Confirmed { volume_capabilities }), message: String::new() },
            Err(why) => Verdict { confirmed: None, message: why.message().into() },
        },
    )
}

/// Returns what can still be written to any volume of the class. Clones stay in their cell, so the sum of the cells is too much.
pub async fn free_bytes(mut weir: Session<'_>, query: &CapacityQuery) -> Result<u64> {
    #[derive(Deserialize)]
    struct Capacity {
        tightest: Vec<Room>,
    }
    #[derive(Deserialize)]
    struct Room {
        copies: u8,
        free_bytes: u64,
    }
    let copies = Settings::of(&query.parameters)?.copies;
    if query.volume_capabilities.iter().any(|it| Access::of(Some(it)).is_err()) {
        return Ok(0);
    }
    let Capacity { tightest } = weir.get("capacity").await?;
    Ok(tightest.iter().find(|it| it.copies == copies).map_or(0, |it| it.free_bytes))
}
