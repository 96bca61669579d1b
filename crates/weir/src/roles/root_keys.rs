//! Keeps a controller supplied with root keys: the operator's, its authority's, and those of its earlier credentials.
//!
//! The last kind is saved beside the metadata's secrets. So no change of credentials can lock a controller out, even to those
//! of an unrelated authority. An operator's key is never saved, so that destroying it is in the operator's hands.
//!
//! Each dated key of an authority replaces one that has leaked. So a controller wants the latest that it has been issued or has
//! found in use, even if its present credentials come from a copy of the authority that does not know of it.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use weir_controller::RootKeys;
use weir_core::CellId;
use weir_format::protection::{KeyId, RootKey};
use weir_host::Host;

use super::CredentialPaths;
use crate::files;

const OPERATORS_FILE: &str = "root-keys";
/// As the first line, this asks for the authority's key again.
const AUTHORITY: &str = "authority";
const REFRESH_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct Sources {
    operators_file: PathBuf,
    kept_file: PathBuf,
    /// These are the secrets of all credentials so far, and `saved` of them are in the kept file. An authority's dated
    /// ones come just before its first, with the latest first.
    kept: Vec<Vec<u8>>,
    saved: usize,
    /// A file that vanishes, as with a failed mount, must not put the cell back under the authority's key.
    has_had_operators_file: bool,
}

/// What the operator's file says.
#[derive(Debug, Default, PartialEq)]
struct Given {
    keys: Vec<RootKey>,
    wants_own_key: bool,
}

pub fn start(host: &Host, paths: Option<&CredentialPaths>, cell: CellId) -> Result<Rc<RefCell<RootKeys>>> {
    let keys = Rc::<RefCell<RootKeys>>::default();
    let Some(paths) = paths else { return Ok(keys) };
    let kept_file = paths.kept_in.join(format!("kept-root-keys-{cell}"));
    let unusable = || format!("cannot use {}: put another controller's in its place", kept_file.display());
    let lines = read(&kept_file)?.unwrap_or_default();
    let kept = lines.lines().map(hex::decode).collect::<Result<Vec<_>, _>>().with_context(unusable)?;
    let operators_file = paths.directory.join(OPERATORS_FILE);
    let mut sources =
        Sources { operators_file, kept_file, saved: kept.len(), kept, has_had_operators_file: false };
    let (issued, given) = (take_in_credentials(host, &mut keys.borrow_mut()), sources.read_given()?);
    sources.supply(&mut keys.borrow_mut(), issued, Some(given));

    let (host, refreshed, mut failure) = (host.clone(), keys.clone(), None);
    host.clone().spawn(async move {
        loop {
            // A stuck system disk must not hold up the cell.
            let visit = move || (sources.save(), sources.read_given(), sources);
            let (saving, given, visited) = host.offload_if_large(usize::MAX, visit).await;
            let error = given.as_ref().err().or(saving.as_ref().err()).map(|error| format!("{error:#}"));
            if let Some(error) = error.as_ref().filter(|_| error != failure) {
                tracing::warn!(error, "cannot read or keep the root keys");
            }
            (failure, sources) = (error, visited);
            let issued = take_in_credentials(&host, &mut refreshed.borrow_mut());
            sources.supply(&mut refreshed.borrow_mut(), issued, given.ok());
            host.sleep(REFRESH_EVERY).await;
        }
    });
    Ok(keys)
}

/// Returns the secrets that the controller has been issued, behind the same authority's that it has found in use.
fn take_in_credentials(host: &Host, keys: &mut RootKeys) -> Vec<Vec<u8>> {
    let Some(credentials) = host.tls().map(|tls| tls.credentials()) else { return Vec::new() };
    let earlier = weir_tls::earlier_root_secrets(&credentials);
    keys.set_earlier(move |second| earlier(second).iter().map(|secret| key_of(secret)).collect());
    let secret_of = |&id: &KeyId| {
        weir_tls::issuers_root_secret(&credentials, id.second_if_dated()).filter(|it| key_of(it).id() == id)
    };
    keys.found().iter().filter_map(secret_of).chain(weir_tls::root_secrets(&credentials)).collect()
}

/// Returns all secrets in the order of [`Sources::kept`], beginning with the authorities of the `issued`.
fn merged(issued: &[Vec<u8>], kept: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut authorities = Vec::<(&Vec<u8>, BTreeSet<&Vec<u8>>)>::new();
    for secrets in [issued, kept].into_iter().flat_map(|all| all.split_inclusive(|it| dated(it).is_none())) {
        let Some((first, dated)) = secrets.split_last() else { continue };
        match authorities.iter_mut().find(|(known, _)| *known == first) {
            Some((_, known)) => known.extend(dated),
            None => authorities.push((first, dated.iter().collect())),
        }
    }
    authorities
        .into_iter()
        .flat_map(|(first, dated)| dated.into_iter().rev().chain([first]))
        .cloned()
        .collect()
}

/// An authority's secret has 32 bytes, and a dated one has its second before those.
fn dated(secret: &[u8]) -> Option<(u64, &[u8])> {
    let (second, material) = secret.split_first_chunk()?;
    (material.len() == 32).then_some((u64::from_be_bytes(*second), material))
}

fn key_of(secret: &[u8]) -> RootKey {
    match dated(secret) {
        Some((second, material)) => RootKey::dated(second, material),
        None => RootKey::derived_from(secret),
    }
}

impl Sources {
    fn read_given(&mut self) -> Result<Given> {
        let (text, file) = (read(&self.operators_file)?, self.operators_file.display());
        self.has_had_operators_file |= text.is_some() || self.operators_file.is_symlink();
        match text {
            Some(text) => parse(&text).with_context(|| format!("cannot use {file}")),
            None if self.has_had_operators_file => Err(anyhow!("{file} is missing")),
            None => Ok(Given::default()),
        }
    }

    fn save(&mut self) -> Result<()> {
        if self.saved < self.kept.len() {
            let lines = String::from_iter(self.kept.iter().map(|secret| hex::encode(secret) + "\n"));
            files::replace_secret(&self.kept_file, lines.as_bytes())?;
            self.saved = self.kept.len();
        }
        Ok(())
    }

    /// Nothing is `given` if the operator's file is unusable. The controller then wants no key, which prevents any change.
    fn supply(&mut self, keys: &mut RootKeys, issued: Vec<Vec<u8>>, given: Option<Given>) {
        self.kept = merged(&issued, &self.kept);
        let of_authorities = Vec::from_iter(self.kept.iter().map(|secret| key_of(secret)));
        let all = match &given {
            Some(Given { keys, wants_own_key: true }) => [&keys[..], &of_authorities].concat(),
            Some(Given { keys, wants_own_key: false }) => [&of_authorities, &keys[..]].concat(),
            None => of_authorities,
        };
        let before = keys.list().wanted;
        keys.set_list(given.and(all.first()), &all);
        if let Some(id) = keys.list().wanted.filter(|&id| Some(id) != before) {
            tracing::info!(%id, "this is the root key that this controller wants");
        }
    }
}

fn read(file: &Path) -> Result<Option<String>> {
    match std::fs::read_to_string(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some).with_context(|| format!("cannot read {}", file.display())),
    }
}

/// An error never quotes a line, which may be nearly a key.
fn parse(text: &str) -> Result<Given> {
    let lines =
        (1..).zip(text.lines().map(str::trim)).filter(|(_, it)| !it.is_empty() && !it.starts_with('#'));
    let mut lines = lines.peekable();
    ensure!(
        lines.peek().is_some(),
        "it has no key. To go back to the authority's, make '{AUTHORITY}' its first line"
    );
    let wants_own_key = lines.next_if(|(_, line)| *line == AUTHORITY).is_none();
    let key = |(number, line): (u32, &str)| {
        let bytes = hex::decode(line).ok().filter(|bytes| bytes.len() == 32);
        let why =
            || format!("line {number} is not 64 hexadecimal digits, as `openssl rand -hex 32` prints them");
        bytes.map(|bytes| RootKey::derived_from(&bytes)).with_context(why)
    };
    Ok(Given { keys: lines.map(key).collect::<Result<_>>()?, wants_own_key })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_authority_s_latest_key_comes_first_until_another_authority_issues_the_credentials() {
        let (first, successors) = (vec![1; 32], vec![2; 32]);
        let [early, late] =
            [(255_u64, 9), (256, 8)].map(|(at, it)| [&at.to_be_bytes()[..], &[it; 32]].concat());
        let kept = merged(&[early.clone(), first.clone()], &[late.clone(), first.clone()]);
        assert_eq!(kept, [late, early, first.clone()]);
        let succeeded = merged(&[successors.clone(), first.clone()], &kept);
        assert_eq!(succeeded, [vec![successors], kept.clone()].concat());
        assert_eq!(merged(&[first], &succeeded)[..3], kept);
    }

    #[test]
    fn the_operators_file_is_taken_whole_or_not_at_all() {
        let (line, key) = ("ab".repeat(32), RootKey::derived_from(&[0xab; 32]));
        let own = Given { keys: vec![key.clone(), key.clone()], wants_own_key: true };
        assert_eq!(parse(&format!("# 2027\n {line}\r\n\n{}", line.to_uppercase())).unwrap(), own);
        assert_eq!(
            parse(&format!("authority\n{line}")).unwrap(),
            Given { keys: vec![key], wants_own_key: false }
        );
        for bad in ["", "# none", &line[2..], &format!("{line}\n{line}ab"), &format!("{line}\nauthority")] {
            assert!(!format!("{:#}", parse(bad).unwrap_err()).contains("abab"));
        }
    }
}
