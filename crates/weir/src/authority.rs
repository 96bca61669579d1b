//! A certificate authority as a directory.
//!
//! ```text
//! ca-cert.pem, ca-key.pem
//! ca-crl.pem          the list of what is in revoked/ and in any list that has been put here, for every holder of credentials
//! issued/SERIAL.pem   each certificate that has been issued, so that it can be revoked once its holder has lost it
//! revoked/SERIAL.pem
//! last-leak           the instant whose secret seals the nodes' copy of the metadata
//! last-root-leak      when a controller was last revoked, which gives the default root key
//! successor           the path of the authority that has taken over from this one, if any has
//! ```

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use weir_core::{Identity, Role};
use weir_host::tls::Credentials;
use weir_tls::{Authority, Issued, Leak, Revocations};

use crate::credentials::{self, AUTHORITY_CERTIFICATE, REVOCATIONS, read};
use crate::files;

const KEY: &str = "ca-key.pem";
const ISSUED: &str = "issued";
const REVOKED: &str = "revoked";
const LAST_LEAK: &str = "last-leak";
const LAST_ROOT_LEAK: &str = "last-root-leak";
const SUCCESSOR: &str = "successor";

pub struct AuthorityDirectory {
    directory: PathBuf,
    authority: Authority,
    _lock: fs::File,
}

impl AuthorityDirectory {
    pub fn is_at(directory: &Path) -> bool {
        directory.join(KEY).exists()
    }

    fn check_is_free(directory: &Path) -> Result<()> {
        let is_taken = Self::is_at(directory) || credentials::are_in(directory);
        ensure!(!is_taken, "{} holds a key already", directory.display());
        Ok(())
    }

    pub fn create(directory: &Path, lifetime: Duration) -> Result<()> {
        Self::save_new(directory, &Authority::create(lifetime)?, None)
    }

    /// A new authority's secret ranks above those of all earlier ones.
    fn save_new(directory: &Path, authority: &Authority, last_leak: Option<Leak>) -> Result<()> {
        Self::check_is_free(directory)?;
        files::create_directory(&std::path::absolute(directory)?)?;
        note_leak(&directory.join(LAST_LEAK), last_leak)?;
        files::replace(&directory.join(AUTHORITY_CERTIFICATE), authority.certificate.as_bytes())?;
        files::replace_secret(&directory.join(KEY), authority.key.as_bytes())
    }

    /// Makes an authority that takes over this one's certificates, so that one list serves for both. etcd reads only
    /// the first list in a file. Returns the path of the new list.
    pub fn create_successor(self, directory: &Path, lifetime: Duration) -> Result<PathBuf> {
        self.check_is_in_office()?;
        let (issued, revoked) = (self.stored_in(ISSUED)?, self.stored_in(REVOKED)?);
        // Its key comes last, so a successor that has one lacks nothing.
        Self::check_is_free(directory)?;
        for (folder, certificates) in [(ISSUED, &issued), (REVOKED, &revoked)] {
            let folder = std::path::absolute(directory)?.join(folder);
            files::create_directory(&folder)?;
            certificates.iter().try_for_each(|certificate| store(&folder, certificate))?;
        }
        let mut authority = Authority::create(lifetime)?;
        let list = authority.list_beyond(&self.last_list()?, &revoked)?;
        files::replace(&directory.join(REVOCATIONS), list.as_bytes())?;
        authority.inherit_secrets(&self.authority, &revoked)?;
        Self::save_new(directory, &authority, self.leak_in(LAST_LEAK)?)?;
        let successor = Self::open(directory)?;
        files::replace(&self.directory.join(SUCCESSOR), successor.directory.as_os_str().as_encoded_bytes())?;
        successor.revoke(&[])
    }

    /// A list from an authority that has a successor would lack what the successor has revoked.
    fn check_is_in_office(&self) -> Result<()> {
        match read(&self.directory, SUCCESSOR) {
            Ok(successor) => bail!("this authority has been succeeded by the one in {successor}: use that"),
            Err(_) => Ok(()),
        }
    }

    /// Opens the authority. It waits for any other command that has it open, so that neither's revocation list lacks
    /// what the other revoked.
    pub fn open(directory: &Path) -> Result<Self> {
        let authority =
            Authority { certificate: read(directory, AUTHORITY_CERTIFICATE)?, key: read(directory, KEY)? };
        let directory = std::path::absolute(directory)?;
        let lock = fs::File::open(&directory).and_then(|file| file.lock().map(|()| file));
        let lock = lock.with_context(|| format!("cannot lock {}", directory.display()))?;
        for folder in [ISSUED, REVOKED] {
            files::create_directory(&directory.join(folder))?;
        }
        Ok(Self { directory, authority, _lock: lock })
    }

    pub fn issue(&self, to: &Identity, hosts: &[String], lifetime: Duration, out: &Path) -> Result<()> {
        ensure!(!Self::is_at(out), "{} holds an authority's key, which must not travel", out.display());
        credentials::save(out, &self.credentials_for(to, hosts, lifetime)?)
    }

    pub fn credentials_for(
        &self,
        to: &Identity,
        hosts: &[String],
        lifetime: Duration,
    ) -> Result<Credentials> {
        self.check_is_in_office()?;
        if to.role() == Role::Controller {
            self.learn_of_revoked_controllers()?;
        }
        let mut credentials = self.authority.issue(to, hosts, lifetime)?;
        let revoked = self.stored_in(REVOKED)?;
        credentials.revocations = Some(self.authority.list_beyond(&self.last_list()?, &revoked)?);
        if to.role() == Role::Controller {
            self.authority.add_metadata_secrets(&mut credentials, &revoked, self.leak_in(LAST_LEAK)?)?;
            if let Some(leak) = self.leak_in(LAST_ROOT_LEAK)? {
                self.authority.add_root_secret(&mut credentials, leak)?;
            }
        }
        // The certificate is recorded before it is handed out, so that every one that is in use can be revoked.
        self.store_in(ISSUED, &Issued::parse(&credentials.certificate)?)?;
        Ok(credentials)
    }

    /// A copy of the authority must not hand out a root key that a controller on the list knows.
    fn learn_of_revoked_controllers(&self) -> Result<()> {
        let Some(list) = self.last_list()?.pop() else { return Ok(()) };
        let mut news = self.unrevoked()?;
        news.retain(|it| it.holder.role() == Role::Controller && list.serials().contains(&it.serial));
        if news.is_empty() { Ok(()) } else { self.revoke(&news).map(drop) }
    }

    fn unrevoked(&self) -> Result<Vec<Issued>> {
        let revoked: BTreeSet<_> = self.stored_in(REVOKED)?.into_iter().map(|issued| issued.serial).collect();
        Ok(self.stored_in(ISSUED)?.into_iter().filter(|issued| !revoked.contains(&issued.serial)).collect())
    }

    /// Returns the certificates that have been issued to `holder`, including those that are revoked.
    pub fn issued_to(&self, holder: &Identity) -> Result<Vec<Issued>> {
        Ok(self.stored_in(ISSUED)?.into_iter().filter(|issued| issued.holder == *holder).collect())
    }

    /// Returns the certificate that was issued last to each holder, among those that are not revoked.
    pub fn latest(&self) -> Result<Vec<Issued>> {
        let mut good = self.unrevoked()?;
        good.sort_by_key(|issued| (issued.holder.clone(), Reverse(issued.validity.from)));
        good.dedup_by(|later, first| later.holder == first.holder);
        Ok(good)
    }

    /// Revokes the certificates, and returns the path of the new revocation list.
    pub fn revoke(&self, certificates: &[Issued]) -> Result<PathBuf> {
        self.check_is_in_office()?;
        if certificates.iter().any(Issued::could_read_store) {
            note_leak(&self.directory.join(LAST_LEAK), self.leak_in(LAST_LEAK)?)?;
        }
        if certificates.iter().any(|it| it.holder.role() == Role::Controller) {
            // Credentials that were issued since the last one have the secret of the second after it.
            let last = self.leak_in(LAST_ROOT_LEAK)?.map(Leak::a_second_later);
            note_leak(&self.directory.join(LAST_ROOT_LEAK), last)?;
        }
        certificates.iter().try_for_each(|certificate| self.store_in(REVOKED, certificate))?;
        let path = self.directory.join(REVOCATIONS);
        let list = self.authority.list_beyond(&self.last_list()?, &self.stored_in(REVOKED)?)?;
        files::replace(&path, list.as_bytes())?;
        Ok(path)
    }

    /// A copy of the authority learns whom that has revoked since from the list that is in force, which an operator puts here.
    fn last_list(&self) -> Result<Vec<Revocations>> {
        let path = self.directory.join(REVOCATIONS);
        if !path.try_exists()? {
            return Ok(Vec::new());
        }
        let list = Revocations::parse(&read(&self.directory, REVOCATIONS)?, &self.authority.certificate);
        let unusable =
            || format!("cannot use {}: put the list that is in force in its place", path.display());
        Ok(vec![list.with_context(unusable)?])
    }

    fn leak_in(&self, file: &str) -> Result<Option<Leak>> {
        if !self.directory.join(file).try_exists()? {
            return Ok(None);
        }
        let instant = read(&self.directory, file)?.trim().parse::<u64>();
        Ok(Some(Leak(
            instant.with_context(|| format!("{} is no number", self.directory.join(file).display()))?,
        )))
    }

    fn store_in(&self, folder: &str, certificate: &Issued) -> Result<()> {
        store(&self.directory.join(folder), certificate)
    }

    fn stored_in(&self, folder: &str) -> Result<Vec<Issued>> {
        let directory = self.directory.join(folder);
        let mut certificates = Vec::new();
        for entry in
            fs::read_dir(&directory).with_context(|| format!("cannot list {}", directory.display()))?
        {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if name.ends_with(".pem") {
                let parsed = Issued::parse(&read(&directory, &name)?);
                certificates.push(parsed.with_context(|| directory.join(name).display().to_string())?);
            }
        }
        Ok(certificates)
    }
}

fn note_leak(file: &Path, last: Option<Leak>) -> Result<()> {
    files::replace(file, format!("{}\n", Leak::now_after(last).0).as_bytes())
}

fn store(folder: &Path, certificate: &Issued) -> Result<()> {
    let serial: String = certificate.serial.iter().map(|byte| format!("{byte:02x}")).collect();
    files::replace(&folder.join(format!("{serial}.pem")), certificate.pem.as_bytes())
}
