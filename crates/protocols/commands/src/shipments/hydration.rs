//! Volumes that take clients while a mover fetches their blocks. `journal/hydration.md` has the design.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};
use weir_core::{StoreId, VolumeId};
use weir_host::bucket::Address;
use weir_wire::{AdminError, refusal};

use super::{Backup, Place, ShipmentId, Target};
use crate::identities::SnapshotIdentity;

const MAX_URL_BYTES: usize = 2048;
const PIN: &str = ".pin-";
const NBD_PORT: u16 = 10809;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    Backup(Backup),
    Foreign(Foreign),
}

impl Source {
    pub fn name(&self) -> &str {
        match self {
            Self::Backup(it) => &it.name,
            Self::Foreign(it) => &it.url,
        }
    }

    pub fn size_bytes(&self) -> u64 {
        match self {
            Self::Backup(it) => it.size_bytes,
            Self::Foreign(it) => it.size_bytes,
        }
    }
}

/// A reader keeps its backup's packs from any cell's or cluster's deletion. It does so with the pin of a backup that has this name
/// and place, and is never finished. To delete that one releases them.
pub fn pin_of(id: ShipmentId, backup: &Backup) -> (String, Place) {
    let identity = SnapshotIdentity(u128::from(id.0).to_be_bytes());
    (format!("{}{PIN}{id}", backup.name), Place { identity, ..backup.place })
}

/// Returns the backup that is pinned, if this is the name of a [pin](pin_of).
pub fn pinned_by(name: &str) -> Option<&str> {
    name.rsplit_once(PIN).filter(|(_, id)| id.parse::<ShipmentId>().is_ok()).map(|(backup, _)| backup)
}

/// Has a mover make the [pin](pin_of) of a reader, in the way of an [`Inquire`](crate::shipments::Inquire). The cell
/// creates no volume for an instant restore before this has succeeded.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PinBackup {
    pub gate: Gate<11>,
    pub number: u64,
    pub id: ShipmentId,
}

/// A disk outside Weir, and where it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Foreign {
    pub url: String,
    pub size_bytes: u64,
    /// An image's entity tag, or the time of its last change. It counts only where the contents are not known.
    pub version: String,
    pub contents: Added<12, Contents>,
}

/// Returns a disk's URL without its path.
pub fn server_of(url: &str) -> &str {
    url.match_indices('/').nth(2).map_or(url, |(at, _)| &url[..at])
}

pub type Digest = u32;

/// The checksums by which a disk is known. Only movers work them out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// One that could not be read has none.
    pub samples: Vec<Option<Digest>>,
    /// These go as far as the disk has been read. One that could not be read has none.
    pub stretches: Vec<Option<Digest>>,
    /// The chunks beyond that which guests have been given.
    pub early_chunks: BTreeMap<u64, Digest>,
}

impl Contents {
    /// Whether nothing that both know differs.
    pub fn agree_with(&self, other: &Self) -> bool {
        agree(&self.samples, &other.samples) && agree(&self.stretches, &other.stretches)
    }
}

/// Whether no part differs that could be read both times.
pub fn agree(some: &[Option<Digest>], others: &[Option<Digest>]) -> bool {
    some.iter().zip(others).filter_map(|(a, b)| a.zip(*b)).all(|(a, b)| a == b)
}

#[derive(Debug, PartialEq, Eq)]
pub enum Location {
    Export { address: String, export: String },
    Image { folder: Address, name: String },
}

impl Location {
    pub fn parse(url: &str) -> Result<Self, AdminError> {
        let invalid = |why: &str| Err(refusal!(InvalidRequest, "{why}"));
        if url.len() > MAX_URL_BYTES || url.contains(char::is_control) {
            return invalid("the URL is too long, or has control characters");
        }
        let (scheme, rest) = url.split_once("://").unwrap_or_default();
        let (server, path) = rest.split_once('/').unwrap_or((rest, ""));
        let is_server = !server.is_empty()
            && server.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.:[]".contains(&byte));
        let (folder, name) = url.rsplit_once('/').unwrap_or_default();
        let is_file = !path.is_empty() && !["", ".", ".."].contains(&name);
        match scheme {
            // Everybody who may list shipments sees the URL.
            "nbd" | "http" | "https" if !is_server || path.contains(['?', '#']) => {
                invalid("the URL must name a server, and have no user, password or query")
            }
            "nbd" => {
                let has_port = server.rsplit(']').next().is_some_and(|it| it.contains(':'));
                let address = if has_port { server.into() } else { format!("{server}:{NBD_PORT}") };
                Ok(Self::Export { address, export: path.into() })
            }
            "http" | "https" if is_file && !name.contains('%') => {
                Ok(Self::Image { folder: Address::Web(folder.into()), name: name.into() })
            }
            "file" if is_file && server.is_empty() => {
                let folder = Address::Folder(format!("{}/", &folder["file://".len()..]));
                Ok(Self::Image { folder, name: name.into() })
            }
            _ => invalid(
                "a source is like nbd://HOST:PORT/EXPORT, https://HOST/disk.raw or file:///srv/disk.raw",
            ),
        }
    }
}

/// Has a mover look at a disk, as [`Inquire`](crate::shipments::Inquire) has it look into a bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InspectForeign {
    pub gate: Gate<11>,
    pub number: u64,
    pub url: String,
    /// It is taken for a raw disk, whatever it looks like.
    pub is_raw: Added<12, ()>,
}

/// Says where a hydrating volume's source is now. Only an operator may, as for a [`StartImport`]. A backup is first pinned
/// there, and the caller repeats the call until it has a reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GiveSourceAgain {
    pub gate: Gate<12>,
    /// This is drawn at random.
    pub number: u64,
    pub volume: VolumeId,
    pub source: Source,
    /// A backup has this.
    pub target: String,
    /// A disk of the same size is taken although its contents differ, or are not known.
    pub is_forced: bool,
}

/// It hydrates the volume that the caller creates next, with the shipment's identifier as the number of its request.
///
/// A mover reads whatever the URL names, so only an operator may give one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StartImport {
    pub gate: Gate<11>,
    pub id: ShipmentId,
    pub source: Foreign,
    pub volume: String,
}

/// If a hydrating volume has no owner, a gateway is asked to become that.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FindOwner {
    pub gate: Gate<11>,
    pub volume: VolumeId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub address: String,
    pub store: StoreId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HydrationWork {
    /// That of its [pin](pin_of).
    pub id: ShipmentId,
    pub source: Source,
    /// A backup has this.
    pub target: Option<Target>,
    pub volume: VolumeId,
    pub copies: u8,
    pub from_bytes: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_names_an_export_or_an_image_and_carries_no_secret() {
        let export =
            |address: &str, export: &str| Location::Export { address: address.into(), export: export.into() };
        let image = |folder, name: &str| Location::Image { folder, name: name.into() };
        for (url, meant) in [
            ("nbd://old", export("old:10809", "")),
            ("nbd://[::1]/pool/a@b", export("[::1]:10809", "pool/a@b")),
            ("nbd://old:9/a", export("old:9", "a")),
            ("file:///a.raw", image(Address::Folder("/".into()), "a.raw")),
            ("file:///srv/a b.raw", image(Address::Folder("/srv/".into()), "a b.raw")),
            ("https://example.com/i/a.raw", image(Address::Web("https://example.com/i".into()), "a.raw")),
        ] {
            assert_eq!(Location::parse(url), Ok(meant));
        }
        let wrong = "a.raw nbd:// file://srv/a file:///srv/ file:///a/.. http://a http://u:p@a/b https://a/b?key=c s3://a/b";
        wrong.split(' ').for_each(|url| assert!(Location::parse(url).is_err(), "{url}"));
    }
}
