//! Authorities and credentials as directories, with the file names that QEMU and libnbd look for.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use weir_host::Host;
use weir_host::tls::Credentials;
use weir_tls::Authority;

use crate::files;

pub const AUTHORITY_CERTIFICATE: &str = "ca-cert.pem";
const AUTHORITY_KEY: &str = "ca-key.pem";
pub const CERTIFICATE: &str = "client-cert.pem";
pub const KEY: &str = "client-key.pem";

/// The host, with the credentials in `directory`.
pub fn secure(host: &Host, directory: &Path) -> Result<Host> {
    let credentials = Credentials {
        authorities: read(directory, AUTHORITY_CERTIFICATE)?,
        certificate: read(directory, CERTIFICATE)?,
        key: read(directory, KEY)?,
    };
    weir_tls::secure(host, credentials)
        .with_context(|| format!("the credentials in {} are unusable", directory.display()))
}

/// The key is written last, so a directory that has one is whole.
pub fn save(directory: &Path, credentials: &Credentials) -> Result<()> {
    ensure!(
        !holds_authority(directory),
        "{} holds an authority's key, which must not travel",
        directory.display()
    );
    files::create_directory(&std::path::absolute(directory)?)?;
    files::replace(&directory.join(AUTHORITY_CERTIFICATE), credentials.authorities.as_bytes())?;
    files::replace(&directory.join(CERTIFICATE), credentials.certificate.as_bytes())?;
    files::replace_secret(&directory.join(KEY), credentials.key.as_bytes())
}

pub fn are_in(directory: &Path) -> bool {
    directory.join(KEY).exists()
}

pub fn holds_authority(directory: &Path) -> bool {
    directory.join(AUTHORITY_KEY).exists()
}

pub fn load_authority(directory: &Path) -> Result<Authority> {
    Ok(Authority {
        certificate: read(directory, AUTHORITY_CERTIFICATE)?,
        key: read(directory, AUTHORITY_KEY)?,
    })
}

pub fn save_authority(directory: &Path, authority: &Authority) -> Result<()> {
    let is_taken = holds_authority(directory) || are_in(directory);
    ensure!(!is_taken, "{} holds a key already", directory.display());
    files::create_directory(&std::path::absolute(directory)?)?;
    files::replace(&directory.join(AUTHORITY_CERTIFICATE), authority.certificate.as_bytes())?;
    files::replace_secret(&directory.join(AUTHORITY_KEY), authority.key.as_bytes())
}

fn read(directory: &Path, file: &str) -> Result<String> {
    let path = directory.join(file);
    fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
}
