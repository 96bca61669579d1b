//! Carries out one shipment, or answers one inquiry. Each can be begun again at any point, by any mover.

use std::rc::Rc;

use weir_commands::shipments::{
    Backup, Base, BucketWork, Finding, Found, Question, Setback, Sharing, Target, Work,
};
use weir_core::compat::Gate;
use weir_wire::{AdminError, refusal};

use crate::copy::{Nowhere, copy};
use crate::hydration::{hydrate, import};
use crate::job::Job;
use crate::mover::{Mover, Result};
use crate::remotes;
use crate::replica::{Replica, replicate};
use crate::section::SECTION_BYTES;
use crate::sharing::{InCommon, WithZeros, as_plain_failure};
use crate::vault::{Reader, Vault, Writer};
use crate::volume::{Export, Filling, Snapshot, foreign_sections};

pub async fn carry_out(job: Rc<Job>, work: Work) -> Result<()> {
    match work {
        Work::Bucket(target, work) => use_bucket(&job, &target, work).await,
        Work::Copy(work) => replicate(&job, work).await,
        Work::Hydrate(work) => hydrate(&job, work).await,
    }
}

async fn use_bucket(job: &Job, target: &Target, work: BucketWork) -> Result<()> {
    let Job { mover, pace, .. } = job;
    let vault = Vault::at(mover, target)?;
    vault.check_label().await?;
    match work {
        BucketWork::BackUp { backup, export, base } => back_up(job, &vault, &backup, &export, base).await,
        BucketWork::Restore { backup, export, copies, from_bytes, pin, sharing } => {
            let restore = async |source: &Reader| {
                let export = Export::open(&mover.host, &mover.config.nbd, pace, &export).await?;
                let (volume, rest) = (Filling { export, copies }, from_bytes..backup.size_bytes);
                match sharing.get() {
                    None | Some(Sharing::Nothing) => copy(job, source, &volume, rest).await,
                    Some(Sharing::MakesTemplate(sibling)) => {
                        let common =
                            InCommon(source, Reader::open(&vault, sibling).await.map_err(as_plain_failure)?);
                        copy(job, &common, &volume, rest).await
                    }
                    Some(&Sharing::BeginsAsTemplate(bytes)) => {
                        let compared = 0..bytes.div_ceil(SECTION_BYTES);
                        let source =
                            WithZeros { source, sections: compared.clone(), size_bytes: backup.size_bytes };
                        copy(job, &source, &Replica { volume, compared }, rest).await
                    }
                }
            };
            Reader::pinning(&vault, &backup, pin.get().copied(), restore).await
        }
        BucketWork::Verify { backup, from_bytes, pin } => {
            let verify =
                async |source: &Reader| copy(job, source, &Nowhere, from_bytes..backup.size_bytes).await;
            Reader::pinning(&vault, &backup, pin.get().copied(), verify).await
        }
        BucketWork::Delete { name, place, spares_whole } => match spares_whole.get() {
            Some(()) => vault.delete_unless_whole(&name, place).await,
            None => vault.delete(&name, place).await,
        },
    }
}

async fn back_up(job: &Job, vault: &Vault, backup: &Backup, export: &str, base: Option<Base>) -> Result<()> {
    let Job { mover, pace, .. } = job;
    let foreign = match &base {
        Some(base) => foreign_sections(&mover.host, &mover.config.nbd, base).await?,
        None => None,
    };
    if let Some(sink) = Writer::begin(vault, backup, base.as_ref().map(|it| &it.backup), foreign).await? {
        let base = base.as_ref().map(|it| (&*it.export, sink.inherited_sections()));
        let source =
            Snapshot::open(&mover.host, &mover.config.nbd, pace, export, backup.size_bytes, base).await?;
        let rest = sink.first_section() * SECTION_BYTES..backup.size_bytes;
        if let Err(why) = copy(job, &source, &sink, rest).await {
            sink.abandon().await;
            return Err(why);
        }
        sink.commit().await?;
    }
    vault.conclude(backup).await
}

pub async fn answer(mover: Rc<Mover>, question: Question) -> std::result::Result<Found, AdminError> {
    match question {
        Question::Bucket(target, selection) => {
            let look = async |vault: &Vault| match selection {
                Some(selection) => vault.find(selection).await,
                None => vault.prepare(&target.address).await.map(|()| Finding::default()),
            };
            ask_bucket(&mover, &target, look).await.map(Found::Bucket)
        }
        Question::Pin(target, backup, id) => {
            let pin = async |vault: &Vault| {
                vault.check_label().await?;
                Reader::pin(vault, &backup, id).await.map(|_| Found::Pinned)
            };
            ask_bucket(&mover, &target, pin).await
        }
        Question::Identify(_, target) => {
            ask_bucket(&mover, &target, Vault::identify).await.map(|()| Found::Bucket(Finding::default()))
        }
        Question::Mark(_, target, place, serial) => {
            let mark = async |vault: &Vault| {
                vault.check_label().await?;
                vault.mark(place, serial).await.map(|()| Found::Bucket(Finding::default()))
            };
            ask_bucket(&mover, &target, mark).await
        }
        Question::TryAgain(_, target) => {
            ask_bucket(&mover, &target, Vault::try_again).await.map(|()| Found::Bucket(Finding::default()))
        }
        Question::Volumes(remote, call) => {
            remotes::describe(&mover.host, &mover.remotes, &remote, &call).await.map(Found::Volumes)
        }
        Question::Foreign(url) => inspect(&mover, &url, false, None).await,
        Question::Contents { gate, url, is_raw } => inspect(&mover, &url, is_raw, Some(gate)).await,
        Question::Letter(to, cell, letter) => {
            let (remote, reply) = remotes::deliver(&mover.host, &mover.remotes, &to, cell, &letter).await?;
            Ok(Found::Reply(remote, reply))
        }
    }
}

async fn inspect(
    mover: &Mover,
    url: &str,
    is_raw: bool,
    gate: Option<Gate<12>>,
) -> std::result::Result<Found, AdminError> {
    import::inspect(mover, url, is_raw, gate).await.map(Found::Foreign).map_err(|setback| match setback {
        Setback::Passing(why) => refusal!(SourceUnavailable, "mover {} cannot read {why}", mover.config.name),
        Setback::Final(why) => why,
    })
}

async fn ask_bucket<T>(
    mover: &Mover,
    target: &Target,
    ask: impl AsyncFnOnce(&Vault) -> Result<T>,
) -> std::result::Result<T, AdminError> {
    async { ask(&Vault::at(mover, target)?).await }.await.map_err(|setback| match setback {
        Setback::Passing(why) => {
            refusal!(BucketUnavailable, "mover {} cannot use {}: {why}", mover.config.name, target.address)
        }
        Setback::Final(why) => why,
    })
}
