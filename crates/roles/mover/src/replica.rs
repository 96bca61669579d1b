//! Makes a volume equal to a snapshot of another cell or cluster, and reads back all that it writes.

use std::convert::Infallible;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select, try_join_all};
use weir_commands::copies::{AskToRead, CopyWork};
use weir_commands::shipments::Setback;
use weir_core::compat::Gate;
use weir_wire::{AdminError, refusal};

use crate::copy::{Sink, copy};
use crate::job::Job;
use crate::mover::Result;
use crate::pace::Pace;
use crate::section::{Blocks, Parcel, SECTION_BYTES};
use crate::volume::{Export, Filling, Snapshot};

const ASK_FOR_PACE_EVERY: Duration = Duration::from_secs(1);
/// The next gateway is tried after this.
const OPENED_WITHIN: Duration = Duration::from_secs(10);
/// What a volume has lost is found to within so many blocks.
const LOST_AT_LEAST: usize = 16;

pub struct Replica<'a> {
    pub volume: Filling<'a>,
    /// The sections in which whatever the volume has is compared with the snapshot.
    pub compared: Range<u64>,
}

impl Replica<'_> {
    /// Returns what the volume has of these blocks, and leaves out those that it has lost.
    async fn read_present(&self, section: u64, blocks: Vec<u16>) -> Result<Parcel> {
        let read = async |some: &[u16]| match self
            .volume
            .export
            .read(section, &some.iter().copied().collect())
            .await
        {
            Err(Setback::Final(_)) => Ok(None),
            found => found.map(Some),
        };
        if let Some(all) = read(&blocks).await? {
            return Ok(all);
        }
        // A read that fails takes long, so all are made at once.
        let parts = try_join_all(blocks.chunks(LOST_AT_LEAST).map(&read)).await?;
        Ok(parts.into_iter().flatten().flatten().collect())
    }
}

impl Sink for Replica<'_> {
    type Plan = ();

    async fn plan(&self, section: u64, mut changed: Blocks) -> Result<(Blocks, ())> {
        if self.compared.contains(&section) {
            changed.extend(self.volume.export.stored_in(section).await?.iter());
        }
        Ok((changed, ()))
    }

    async fn write(&self, section: u64, (): (), mut parcel: Parcel) -> Result<()> {
        let export = &self.volume.export;
        if self.compared.contains(&section) {
            let present = self.read_present(section, parcel.keys().copied().collect()).await?;
            parcel.retain(|block, data| present.get(block) != Some(data));
        }
        let zeros = parcel.iter().filter(|(_, data)| data.is_empty()).map(|(&block, _)| block).collect();
        export.trim(section, &zeros).await?;
        self.volume.write(section, (), parcel.clone()).await?;
        match export.read(section, &parcel.keys().copied().collect()).await? == parcel {
            true => Ok(()),
            false => Err(Setback::Final(refusal!(Failed, "the volume reads otherwise than it was written"))),
        }
    }

    async fn save(&self, section: u64) -> Result<()> {
        self.volume.save(section).await
    }
}

pub async fn replicate(job: &Job, work: CopyWork) -> Result<()> {
    let Job { mover, pace, .. } = job;
    let CopyWork { remote, snapshot, base, compared, export, copies, from_bytes } = work;
    let passing = |why: AdminError| Setback::Passing(format!("the snapshot's cell: {why}"));
    let client = match &remote {
        Some(remote) => mover.remotes.client(&mover.host, remote).map_err(passing)?,
        None => mover.client.clone(),
    };
    let (host, cell) = (client.host(), client.cell_numbered(snapshot.id.cell).await.map_err(passing)?);
    let (call, reading_pace) =
        (AskToRead { gate: Gate::early(), reader: host.random(), snapshot: snapshot.id }, Pace::default());
    let ask = async || cell.ask(&call).await.inspect(|it| reading_pace.set(it.spindles)).map_err(passing);
    let announced = ask().await?.gateways;
    let gateways = match remote.map(|it| it.gateways) {
        None => vec![mover.config.nbd.clone()],
        Some(given) if given.is_empty() => announced,
        Some(mut given) => {
            given.sort_by_cached_key(|it| (announced.first() != Some(it), host.random()));
            given
        }
    };
    let copying = async {
        let base = base.as_ref().map(|it| (&*it.export, snapshot.size_bytes.div_ceil(SECTION_BYTES)));
        let mut source = Err(Setback::Passing("the snapshot's cell has no gateway".into()));
        for (nth, gateway) in (1..).zip(&gateways) {
            let opening =
                Snapshot::open(host, gateway, &reading_pace, &snapshot.export, snapshot.size_bytes, base);
            let silent = |_| Err(Setback::Passing(format!("the gateway at {gateway} gives no answer")));
            source = match nth < gateways.len() {
                true => host.timeout(OPENED_WITHIN, opening).await.unwrap_or_else(silent),
                false => opening.await,
            };
            if source.is_ok() {
                break;
            }
        }
        let (mut source, export) =
            (source?, Export::open(&mover.host, &mover.config.nbd, pace, &export).await?);
        export.check_size(snapshot.size_bytes)?;
        let compared = compared.start / SECTION_BYTES..compared.end.div_ceil(SECTION_BYTES);
        source.whole = compared.clone();
        let sink = Replica { volume: Filling { export, copies }, compared };
        copy(job, &source, &sink, from_bytes..snapshot.size_bytes).await
    };
    let pacing = async {
        loop {
            host.sleep(ASK_FOR_PACE_EVERY).await;
            ask().await?;
        }
    };
    match select(pin!(copying), pin!(pacing)).await {
        Either::Left((copied, _)) => copied,
        Either::Right((failed, _)) => Result::<Infallible>::map(failed, |never| match never {}),
    }
}
