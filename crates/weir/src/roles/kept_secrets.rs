//! Keeps a controller's seal supplied with secrets, and keeps a copy of them all that outlives the store.
//!
//! Credentials from before version 10 hold no secret that controllers share, and one that has been replaced is in the
//! credentials of only the controllers that have been renewed since.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use weir_controller::CellSeal;
use weir_core::CellId;
use weir_host::Host;
use weir_metastore::{Keyring, Store};

use crate::files;

const REFRESH_EVERY: Duration = Duration::from_secs(1);

/// There is a `directory` for the copy if the controller has credentials.
pub fn start(
    host: &Host,
    store: Rc<dyn Store>,
    directory: Option<PathBuf>,
    cell: CellId,
) -> Result<Rc<CellSeal>> {
    let file = directory.map(|directory| directory.join(format!("kept-secrets-{cell}")));
    let mut own = file.as_deref().map(read).transpose()?.unwrap_or_default();
    let holder = host.clone();
    let derive = move |edition| {
        holder
            .tls()
            .map(|tls| weir_tls::earlier_metadata_secrets(&tls.credentials(), edition))
            .unwrap_or_default()
    };
    let seal = Rc::new(CellSeal::new(host.tls().is_some(), derive));
    let (mut kept, mut failure, refreshed, host) = (own.clone(), None, seal.clone(), host.clone());
    host.clone().spawn(async move {
        loop {
            for (rank, secret) in host
                .tls()
                .iter()
                .flat_map(|tls| weir_tls::metadata_secrets(&tls.credentials(), refreshed.cell_version()))
            {
                own.add(rank, &secret);
            }
            let outcome = async {
                own = refreshed.refresh(&host, store.clone(), &own).await?;
                if let Some(file) = file.as_ref().filter(|_| kept != own) {
                    files::replace_secret(file, &own.to_bytes())?;
                    kept = own.clone();
                }
                anyhow::Ok(())
            };
            let error = outcome.await.err().map(|error| format!("{error:#}"));
            if let Some(error) = error.as_ref().filter(|_| error != failure) {
                tracing::warn!(error, "cannot share or keep the metadata's secrets");
            }
            failure = error;
            host.sleep(REFRESH_EVERY).await;
        }
    });
    Ok(seal)
}

fn read(file: &Path) -> Result<Keyring> {
    let unusable =
        || format!("cannot use {}: remove it, or put another controller's in its place", file.display());
    match std::fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Keyring::default()),
        read => Keyring::from_bytes(&read.with_context(unusable)?).with_context(unusable),
    }
}
