//! The secrets under which controllers seal the nodes' copy of the metadata.
//!
//! They follow from the authority's key, so they outlive every machine of the cluster. The one that seals is that of the instant of the
//! last leak. A controller's credentials yield those of all instants before they were issued. So those that have leaked lack the
//! next secret, and any that are issued later open every copy, even if they come from a copy of the authority that knows of no leak.
//!
//! Release 0.4.0 knows only numbered secrets, of which each leak takes the next. Those seal until the upgrade from it is finished.
//!
//! They travel as further sections of a controller's key file. A successor inherits all of its predecessors' in its own key file,
//! and passes them on. So the newest authority suffices for every copy and every backup.

use std::time::SystemTime;

use pem::{EncodeConfig, LineEnding, Pem};
use rcgen::KeyPair;
use weir_core::Role;
use weir_core::compat::{ClusterVersion, Gate};
use weir_host::tls::Credentials;

use crate::dated_secrets::{Subtree, derive};
use crate::{Authority, AuthorityError, CredentialsError, Issued, Validity, certificate};

/// It has a rank of 8 bytes, big-endian, and then a numbered secret. An authority's first also gives the root key.
const NUMBERED: &str = "WEIR METADATA SECRET";
/// It has several of the same, which open copies and seal none.
const FORMER: &str = "WEIR FORMER METADATA SECRETS";
/// It has the same for the secret of the last leak's instant.
const DATED: &str = "WEIR DATED METADATA SECRET";
/// It has the second after the last revocation of a controller in place of a rank, and then that instant's secret.
const DATED_ROOT: &str = "WEIR DATED ROOT SECRET";
const PAST: &str = "WEIR PAST METADATA SECRETS";
const MICROSECONDS_PER_SECOND: u64 = 1_000_000;
const RANKED_BYTES: usize = 8 + 32;
/// The low bits of a numbered secret's rank are its number, and the others say when the authority was made.
const NUMBER_BITS: u32 = 24;
/// A copy of the authority cannot tell how many leaks have taken a numbered secret.
const MOST_NUMBERED_LEAKS: u64 = 255;
/// A dated secret's rank is its instant with this bit. The copies that it seals name it by that.
const DATED_RANK: u64 = 1 << 63;

/// When somebody who could read the store has lost that right, in microseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Leak(pub u64);

impl Leak {
    /// It is later than the `last`, whatever the clock says.
    pub fn now_after(last: Option<Self>) -> Self {
        Self(microseconds_now().max(last.map_or(0, |it| it.0.saturating_add(1))))
    }

    pub fn a_second_later(self) -> Self {
        Self(self.0.saturating_add(MICROSECONDS_PER_SECOND))
    }
}

#[expect(clippy::disallowed_methods, reason = "an authority never runs in the simulator")]
fn microseconds_now() -> u64 {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

fn section(tag: &str, contents: Vec<u8>) -> String {
    pem::encode_config(&Pem::new(tag, contents), EncodeConfig::new().set_line_ending(LineEnding::LF))
}

fn ranked(rank: u64, secret: [u8; 32]) -> Vec<u8> {
    [&rank.to_be_bytes()[..], &secret].concat()
}

impl Authority {
    /// Adds the secrets to a controller's credentials.
    pub fn add_metadata_secrets(
        &self,
        to: &mut Credentials,
        revoked: &[Issued],
        last_leak: Option<Leak>,
    ) -> Result<(), AuthorityError> {
        let tree = self.tree()?;
        to.key += &self.secrets_with(revoked, tree.before(microseconds_now()))?;
        let dated = last_leak.and_then(|Leak(at)| Some(ranked(at | DATED_RANK, tree.secret_at(at)?)));
        to.key.extend(dated.map(|it| section(DATED, it)));
        Ok(())
    }

    /// Gives a controller's credentials a root key that no controller had which was revoked by that `leak`.
    pub fn add_root_secret(&self, to: &mut Credentials, Leak(at): Leak) -> Result<(), AuthorityError> {
        to.key.extend(
            root_secret_in(self.tree()?, at / MICROSECONDS_PER_SECOND + 1).map(|it| section(DATED_ROOT, it)),
        );
        Ok(())
    }

    /// The `predecessor` must issue nothing more.
    pub fn inherit_secrets(
        &mut self,
        predecessor: &Authority,
        revoked: &[Issued],
    ) -> Result<(), AuthorityError> {
        self.key += &predecessor.secrets_with(revoked, [predecessor.tree()?])?;
        Ok(())
    }

    /// Its own come before those that it has inherited.
    fn secrets_with(
        &self,
        revoked: &[Issued],
        past: impl IntoIterator<Item = Subtree>,
    ) -> Result<String, AuthorityError> {
        let key = KeyPair::from_pem(&self.key)?;
        let made =
            Validity::of(&certificate::decode(&self.certificate)?).ok_or(CredentialsError::Malformed)?.from;
        let numbered = |nth: u64| {
            let rank = ((made.max(1) as u64) << NUMBER_BITS) + nth;
            ranked(rank, derive(key.serialized_der(), &[NUMBERED.as_bytes(), &rank.to_be_bytes()].concat()))
        };
        let leaks = revoked.iter().filter(|issued| issued.could_read_store()).count() as u64;
        let mut text = String::from_iter((0..=leaks).map(|nth| section(NUMBERED, numbered(nth))));
        text += &section(FORMER, (1..=MOST_NUMBERED_LEAKS).flat_map(numbered).collect());
        text.extend(past.into_iter().map(|it| section(PAST, it.to_bytes())));
        for tag in [NUMBERED, FORMER, PAST] {
            text.extend(sections_of(&self.key, tag).map(|it| section(tag, it)));
        }
        Ok(text)
    }

    fn tree(&self) -> Result<Subtree, AuthorityError> {
        Ok(Subtree::whole(derive(KeyPair::from_pem(&self.key)?.serialized_der(), PAST.as_bytes())))
    }
}

impl Issued {
    pub fn could_read_store(&self) -> bool {
        matches!(self.holder.role(), Role::Controller | Role::Operator | Role::Etcd)
    }
}

/// Returns the secrets that a controller brings to its cell, each with its rank.
/// Credentials from before version 10 have none, so their own key stands in, below all others.
pub fn metadata_secrets(credentials: &Credentials, cell: ClusterVersion) -> Vec<(u64, Vec<u8>)> {
    let tags = [NUMBERED].into_iter().chain(Gate::<12>::open(cell).map(|_| DATED));
    let issued = Vec::from_iter(tags.flat_map(|tag| secrets_in(&credentials.key, tag)));
    if issued.is_empty() { vec![(0, credentials.key.clone().into())] } else { issued }
}

/// Returns the further secrets under which a copy of this edition may have been sealed, each with its rank.
pub fn earlier_metadata_secrets(credentials: &Credentials, edition: u64) -> Vec<(u64, Vec<u8>)> {
    let past = sections_of(&credentials.key, PAST).filter_map(|it| Subtree::from_bytes(&it));
    let dated = past.filter_map(|it| Some((edition, it.secret_at(edition ^ DATED_RANK)?.into())));
    dated.chain([FORMER, DATED].into_iter().flat_map(|tag| secrets_in(&credentials.key, tag))).collect()
}

/// Returns the secrets from which a cell's root key follows, unless an operator gives one: that of the authority which has issued
/// a controller's credentials, and then its predecessors'. Credentials from before version 10 have none.
/// If that authority has revoked a controller, a dated secret comes first, which begins with 8 bytes for its second.
pub fn root_secrets(credentials: &Credentials) -> Vec<Vec<u8>> {
    let first = secrets_in(&credentials.key, NUMBERED).filter(|(rank, _)| rank % (1 << NUMBER_BITS) == 0);
    sections_of(&credentials.key, DATED_ROOT).chain(first.map(|(_, secret)| secret)).collect()
}

/// Returns what yields the dated root secrets of any second before the credentials were issued. So those from a copy of the
/// authority that knows of no revocation open the cell too.
pub fn earlier_root_secrets(credentials: &Credentials) -> impl Fn(u64) -> Vec<Vec<u8>> + use<> {
    let past = Vec::from_iter(sections_of(&credentials.key, PAST).filter_map(|it| Subtree::from_bytes(&it)));
    move |second| past.iter().filter_map(|&tree| root_secret_in(tree, second)).collect()
}

/// Returns that one of the [`earlier_root_secrets`] which is of the issuing authority. Its predecessors' trees are whole.
pub fn issuers_root_secret(credentials: &Credentials, second: u64) -> Option<Vec<u8>> {
    let past = sections_of(&credentials.key, PAST).filter_map(|it| Subtree::from_bytes(&it));
    past.filter(|tree| !tree.is_whole()).find_map(|tree| root_secret_in(tree, second))
}

fn root_secret_in(tree: Subtree, second: u64) -> Option<Vec<u8>> {
    let secret = tree.secret_at(second.checked_mul(MICROSECONDS_PER_SECOND)?)?;
    Some(ranked(second, derive(&secret, DATED_ROOT.as_bytes())))
}

fn sections_of(key_file: &str, tag: &'static str) -> impl Iterator<Item = Vec<u8>> + use<> {
    let sections = pem::parse_many(key_file).unwrap_or_default().into_iter();
    sections.filter(move |it| it.tag() == tag).map(Pem::into_contents)
}

fn secrets_in(key_file: &str, tag: &'static str) -> impl Iterator<Item = (u64, Vec<u8>)> + use<> {
    let parse = |ranked: &[u8]| {
        ranked.split_first_chunk().map(|(rank, secret)| (u64::from_be_bytes(*rank), secret.to_vec()))
    };
    sections_of(key_file, tag).flat_map(move |it| Vec::from_iter(it.chunks(RANKED_BYTES).filter_map(parse)))
}
