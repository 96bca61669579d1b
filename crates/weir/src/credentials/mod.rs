//! Credentials as a directory, with the file names that QEMU and libnbd look for.

mod kept_lists;

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Error, Result, ensure};
use tokio::sync::mpsc;
use weir_host::Host;
use weir_host::tls::{Credentials, Tls};
use weir_tls::Revocations;

pub use self::kept_lists::KeptLists;
use crate::files;

pub const AUTHORITY_CERTIFICATE: &str = "ca-cert.pem";
pub const REVOCATIONS: &str = "ca-crl.pem";
pub const CERTIFICATE: &str = "client-cert.pem";
pub const KEY: &str = "client-key.pem";

/// How soon new credentials or a new revocation list take effect.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns a host that uses the credentials in `directory`, and follows changes to them. Only a role has `kept` lists.
pub fn secure(host: &Host, directory: &Path, kept: Option<KeptLists>) -> Result<Host> {
    let unusable = || format!("the credentials in {} are unusable", directory.display());
    let (own, listed) = (read_own(directory)?, read_revocations(directory)?);
    let revocations = match &kept {
        Some(kept) => kept.joined_by(listed.as_deref(), &own.authorities).with_context(unusable)?,
        None => listed.clone(),
    };
    let secured = weir_tls::secure(host, Credentials { revocations: revocations.clone(), ..own.clone() })
        .with_context(unusable)?;
    // There is no log yet. So a list that cannot be kept is found again a moment later, as one that is too old is.
    let is_kept =
        kept.as_ref().zip(listed).is_none_or(|(kept, list)| kept.keep(&list, &own.authorities).is_ok());
    follow(&secured, directory.into(), own, revocations.filter(|_| is_kept), kept)?;
    Ok(secured)
}

/// Reads all but the revocations.
pub fn read_own(directory: &Path) -> Result<Credentials> {
    Ok(Credentials {
        authorities: read(directory, AUTHORITY_CERTIFICATE)?,
        revocations: None,
        certificate: read(directory, CERTIFICATE)?,
        key: read(directory, KEY)?,
    })
}

pub fn read_revocations(directory: &Path) -> Result<Option<String>> {
    directory.join(REVOCATIONS).exists().then(|| read(directory, REVOCATIONS)).transpose()
}

/// What has been found in the directory, or why it could not be read. A fault in one does not hold up the other.
#[derive(Clone, PartialEq)]
enum Found {
    Own(Result<Credentials, String>),
    Revocations(Result<Option<String>, String>),
}

/// The files are read on a thread of their own, so that a stuck system disk holds up no client.
fn follow(
    host: &Host,
    directory: PathBuf,
    own: Credentials,
    revocations: Option<String>,
    kept: Option<KeptLists>,
) -> Result<()> {
    let (sender, mut changes) = mpsc::channel(1);
    let mut authorities = own.authorities.clone();
    let mut known = [Found::Own(Ok(own)), Found::Revocations(Ok(revocations))];
    thread::Builder::new().name("credentials".into()).spawn(move || {
        let in_words = |error: Error| format!("{error:#}");
        while !sender.is_closed() {
            thread::sleep(POLL_INTERVAL);
            let own = Found::Own(read_own(&directory).map_err(in_words));
            let revocations = Found::Revocations(read_revocations(&directory).map_err(in_words));
            // A list may have been turned down only because it came before its authority's certificate.
            if let Found::Own(Ok(now)) = &own
                && now.authorities != authorities
            {
                authorities.clone_from(&now.authorities);
                known[1] = Found::Revocations(Ok(None));
            }
            for (known, found) in
                known.iter_mut().zip([own, revocations]).filter(|(known, found)| *known != found)
            {
                if let (Found::Revocations(Ok(Some(list))), Some(kept)) = (&found, &kept)
                    && let Err(error) = kept.keep(list, &authorities)
                {
                    tracing::warn!(
                        error = in_words(error),
                        "revoked keys will not be remembered after a restart"
                    );
                }
                known.clone_from(&found);
                drop(sender.blocking_send(found));
            }
        }
    })?;
    let secured = host.clone();
    host.spawn(async move {
        while let (Some(found), Some(tls)) = (changes.recv().await, secured.tls()) {
            take(tls, found);
        }
    });
    Ok(())
}

fn take(tls: &dyn Tls, found: Found) {
    match found {
        Found::Own(own) => match own.and_then(|own| tls.renew(own).map_err(|error| error.to_string())) {
            Ok(connections_closed) => tracing::info!(connections_closed, "took new credentials"),
            Err(error) => tracing::warn!(error, "keeping the old credentials"),
        },
        Found::Revocations(list) => {
            let list = list.and_then(|list| list.ok_or_else(|| format!("{REVOCATIONS} has been removed")));
            match list.and_then(|list| tls.revoke(&list).map_err(|error| error.to_string())) {
                Ok(connections_closed) => tracing::info!(connections_closed, "took a new revocation list"),
                Err(error) => tracing::warn!(error, "keeping the old revocation list"),
            }
        }
    }
}

/// Writes credentials to a directory. The key is written last, so a directory that has one is whole.
pub fn save(directory: &Path, credentials: &Credentials) -> Result<()> {
    // While the authority is being changed, the holder trusts two, and must go on doing so.
    let trusted = read(directory, AUTHORITY_CERTIFICATE).ok();
    let trusted = trusted.filter(|trusted| weir_tls::is_among(&credentials.authorities, trusted));
    let authorities = trusted.as_ref().unwrap_or(&credentials.authorities);
    let list = list_to_save(directory, credentials.revocations.as_deref(), authorities)?;
    files::create_directory(&std::path::absolute(directory)?)?;
    files::replace(&directory.join(AUTHORITY_CERTIFICATE), authorities.as_bytes())?;
    if let Some(list) = list {
        files::replace(&directory.join(REVOCATIONS), list.as_bytes())?;
    }
    files::replace(&directory.join(CERTIFICATE), credentials.certificate.as_bytes())?;
    files::replace_secret(&directory.join(KEY), credentials.key.as_bytes())
}

/// Credentials carry the list of the day on which they were issued, so the directory may have a newer one.
fn list_to_save<'a>(directory: &Path, list: Option<&'a str>, authorities: &str) -> Result<Option<&'a str>> {
    let Some(list) = list else { return Ok(None) };
    let offered = Revocations::parse(list, authorities)?;
    let present =
        read(directory, REVOCATIONS).ok().and_then(|list| Revocations::parse(&list, authorities).ok());
    let Some(present) = present.filter(|present| present.is_from(authorities) && !offered.cover(present))
    else {
        return Ok(Some(list));
    };
    ensure!(
        present.cover(&offered),
        "{} and the new revocation list each name a certificate that the other lacks: revoke again what the \
         authority has forgotten",
        directory.join(REVOCATIONS).display()
    );
    Ok(None)
}

pub fn are_in(directory: &Path) -> bool {
    directory.join(KEY).exists()
}

pub fn read(directory: &Path, file: &str) -> Result<String> {
    let path = directory.join(file);
    fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
}
