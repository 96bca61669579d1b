//! The files in which a controller keeps its [`Memory`].

use std::cell::Cell;
use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use futures::future::LocalBoxFuture;
use weir_controller::{Memory, Remembered, StateDirectory};
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, MetadataVersion, StoreId, TermNonce};
use weir_host::Host;

use crate::files;

struct Files {
    host: Host,
    store: PathBuf,
    saved: PathBuf,
    uses: PathBuf,
    has_failed: Cell<bool>,
}

pub fn memory_in(host: &Host, directory: &Path, cell: CellId) -> Result<Memory> {
    files::create_directory(&std::path::absolute(directory)?)?;
    let [store, saved, uses] =
        ["store", "saved", "uses"].map(|what| directory.join(format!("{what}-of-cell-{cell}")));
    let unusable =
        || format!("cannot use {}: remove it, or put another controller's in its place", store.display());
    let kept_store = match std::fs::read_to_string(&store) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        text => Some(StoreId(text.with_context(unusable)?.trim().parse().with_context(unusable)?)),
    };
    let unwritten_uses = version_in(&uses).map(|it| Added::new(Gate::early(), it)).unwrap_or_default();
    let kept = Remembered { store: kept_store, saved: version_in(&saved), unwritten_uses };
    Ok(Memory::new(kept, Files { host: host.clone(), store, saved, uses, has_failed: false.into() }))
}

fn version_in(path: &Path) -> Option<MetadataVersion> {
    match std::fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        // A power cut can tear this file, and must not keep the controller from starting.
        text => text.ok().as_deref().and_then(parse).or_else(|| {
            tracing::warn!("{} is damaged, and will be written afresh", path.display());
            None
        }),
    }
}

/// The text has a fixed length, and says it all twice so that damage shows.
fn text_of(MetadataVersion { store, revision, term_nonce }: MetadataVersion) -> String {
    format!("{:020} {revision:020} {:020}\n", store.0, term_nonce.0).repeat(2)
}

fn parse(text: &str) -> Option<MetadataVersion> {
    let mut numbers = text.split_whitespace().map(|it| it.parse().ok());
    let (store, revision, term_nonce) = (numbers.next()??, numbers.next()??, numbers.next()??);
    let version = MetadataVersion { store: StoreId(store), revision, term_nonce: TermNonce(term_nonce) };
    text.starts_with(&text_of(version)).then_some(version)
}

/// Each change waits for this, so it takes one sync where the file is there.
fn overwrite(path: &Path, text: &str) -> Result<()> {
    let in_place = |file: File| file.write_all_at(text.as_bytes(), 0).and_then(|()| file.sync_data());
    File::options()
        .write(true)
        .open(path)
        .and_then(in_place)
        .or_else(|_| files::replace(path, text.as_bytes()))
}

impl Files {
    fn has_worked(&self, outcome: Result<()>) -> bool {
        if let Some(error) = outcome.as_ref().err().filter(|_| !self.has_failed.replace(true)) {
            tracing::warn!("cannot remember the metadata store: {error:#}");
        }
        outcome.is_ok()
    }
}

impl StateDirectory for Files {
    fn keep_store(&self, store: StoreId) -> bool {
        self.has_worked(files::replace(&self.store, format!("{}\n", store.0).as_bytes()))
    }

    fn keep_saved(&self, version: MetadataVersion) -> LocalBoxFuture<'_, ()> {
        let path = self.saved.clone();
        let write = self.host.offload_if_large(usize::MAX, move || overwrite(&path, &text_of(version)));
        Box::pin(async move { _ = self.has_worked(write.await) })
    }

    fn keep_unwritten_uses(&self, version: Option<MetadataVersion>) -> LocalBoxFuture<'_, ()> {
        let path = self.uses.clone();
        let write = self.host.offload_if_large(usize::MAX, move || match version {
            Some(version) => files::replace(&path, text_of(version).as_bytes()),
            None => Ok(std::fs::remove_file(&path)?),
        });
        Box::pin(async move { _ = self.has_worked(write.await) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_is_read_back_unless_any_byte_of_it_has_changed() {
        let version = MetadataVersion { store: StoreId(u64::MAX), revision: 17, term_nonce: TermNonce(3) };
        let text = text_of(version);
        assert_eq!(parse(&text), Some(version));
        for at in 0..text.len() {
            let mut damaged = text.clone().into_bytes();
            damaged[at] ^= 1;
            assert_eq!(parse(&String::from_utf8(damaged).unwrap()), None, "byte {at}");
        }
    }
}
