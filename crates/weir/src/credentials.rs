//! Credentials as a directory, with the file names that QEMU and libnbd look for.

use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use tokio::sync::mpsc;
use weir_host::Host;
use weir_host::tls::Credentials;

use crate::files;

pub const AUTHORITY_CERTIFICATE: &str = "ca-cert.pem";
pub const REVOCATIONS: &str = "ca-crl.pem";
pub const CERTIFICATE: &str = "client-cert.pem";
pub const KEY: &str = "client-key.pem";

/// How soon a new revocation list takes effect.
const BETWEEN_LOOKS: Duration = Duration::from_secs(1);

/// The host, with the credentials in `directory`.
pub fn secure(host: &Host, directory: &Path) -> Result<Host> {
    let has_list = directory.join(REVOCATIONS).exists();
    let credentials = Credentials {
        authorities: read(directory, AUTHORITY_CERTIFICATE)?,
        revocations: has_list.then(|| read(directory, REVOCATIONS)).transpose()?,
        certificate: read(directory, CERTIFICATE)?,
        key: read(directory, KEY)?,
    };
    let secured = weir_tls::secure(host, credentials)
        .with_context(|| format!("the credentials in {} are unusable", directory.display()))?;
    follow_revocations(&secured, directory)?;
    Ok(secured)
}

/// The file is read on a thread of its own, so that a stuck system disk holds up no client.
fn follow_revocations(host: &Host, directory: &Path) -> Result<()> {
    let (path, (sender, mut lists)) = (directory.join(REVOCATIONS), mpsc::channel(1));
    let mut known = host.tls().and_then(|tls| tls.credentials().revocations.clone()).map(Ok);
    thread::Builder::new().name("revocations".into()).spawn(move || {
        while !sender.is_closed() {
            thread::sleep(BETWEEN_LOOKS);
            let found = match fs::read_to_string(&path) {
                Err(_) if known.is_none() && !path.exists() => continue,
                read => read.map_err(|error| error.to_string()),
            };
            if known.as_ref() != Some(&found) {
                drop(sender.blocking_send(known.insert(found).clone()));
            }
        }
    })?;
    let secured = host.clone();
    host.spawn(async move {
        while let (Some(list), Some(tls)) = (lists.recv().await, secured.tls()) {
            match list.and_then(|list| tls.revoke(&list).map_err(|error| error.to_string())) {
                Ok(connections_closed) => tracing::info!(connections_closed, "took a new revocation list"),
                Err(error) => tracing::warn!(error, "keeping the old revocation list"),
            }
        }
    });
    Ok(())
}

/// The key is written last, so a directory that has one is whole.
pub fn save(directory: &Path, credentials: &Credentials) -> Result<()> {
    files::create_directory(&std::path::absolute(directory)?)?;
    files::replace(&directory.join(AUTHORITY_CERTIFICATE), credentials.authorities.as_bytes())?;
    if let Some(list) = &credentials.revocations {
        files::replace(&directory.join(REVOCATIONS), list.as_bytes())?;
    }
    files::replace(&directory.join(CERTIFICATE), credentials.certificate.as_bytes())?;
    files::replace_secret(&directory.join(KEY), credentials.key.as_bytes())
}

pub fn are_in(directory: &Path) -> bool {
    directory.join(KEY).exists()
}

pub fn read(directory: &Path, file: &str) -> Result<String> {
    let path = directory.join(file);
    fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
}
