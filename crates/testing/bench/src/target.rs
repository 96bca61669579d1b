//! Turns the volumes on the command line into exports and addresses.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read};

use weir_core::NvmeKey;

use crate::{Args, BenchError};

const NBD_PORT: u16 = 10809;
const NVME_PORT: u16 = 4420;
/// A key has 65 characters. A file that is given by mistake may be a whole disk.
const MAX_KEY_FILE_BYTES: u64 = 1024;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    /// The volume as the user wrote it.
    pub label: String,
    /// With NVMe, this is the subsystem's name.
    pub export: String,
    /// The addresses, in the order in which to try them. There is at least one.
    pub addresses: Vec<String>,
    /// With this, NVMe uses TLS.
    pub key: Option<NvmeKey>,
}

impl Target {
    pub fn is_nvme(&self) -> bool {
        self.label.starts_with("nvme://")
    }
}

pub fn resolve(args: &Args, gateways: &[String]) -> Result<Vec<Target>, BenchError> {
    let mut seen = BTreeSet::new();
    let resolve_one = |(position, label): (usize, &String)| {
        let (uri, key) = match label.split_once("?key-file=").filter(|_| label.starts_with("nvme://")) {
            Some((uri, file)) => (uri, Some(read_key(file)?)),
            None => (label.as_str(), None),
        };
        let (export, addresses, place) = if label.contains("://") {
            let (address, export) = parse_uri(uri).ok_or_else(|| BenchError::BadTarget(label.clone()))?;
            if label.starts_with("nbds") && args.credentials.is_none() {
                return Err(BenchError::NoCredentials(label.clone()));
            }
            (export, [std::slice::from_ref(&address), &args.via].concat(), Some(address))
        } else {
            let mut addresses = [gateways, &args.via].concat();
            let first = position.checked_rem(addresses.len()).ok_or(BenchError::NoGateway(label.clone()))?;
            addresses.rotate_left(first);
            (label.as_str(), addresses, None)
        };
        // Two histories of the same blocks would each find the other's writes wrong.
        if !seen.insert((export.to_owned(), place)) {
            return Err(BenchError::Repeated(label.clone()));
        }
        Ok(Target { label: label.clone(), export: export.into(), addresses, key })
    };
    args.volumes.iter().enumerate().map(resolve_one).collect()
}

fn read_key(file: &str) -> Result<NvmeKey, BenchError> {
    let text = File::open(file).and_then(|file| io::read_to_string(file.take(MAX_KEY_FILE_BYTES)));
    let key = text.and_then(|text| text.trim().parse().map_err(io::Error::other));
    key.map_err(|why| BenchError::BadKey { file: file.into(), why: why.to_string() })
}

/// Returns the address and the export's name.
fn parse_uri(uri: &str) -> Option<(String, &str)> {
    let (scheme, rest) = uri.split_once("://")?;
    let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
    let (host, export) = rest.split_once('/').unwrap_or((rest, ""));
    let address = match scheme {
        "nbd" | "nbds" | "nvme" if host.is_empty() || !query.is_empty() => return None,
        "nbd" | "nbds" | "nvme" if host.contains(':') && !host.ends_with(']') => host.into(),
        "nbd" | "nbds" => format!("{host}:{NBD_PORT}"),
        "nvme" => format!("{host}:{NVME_PORT}"),
        "nbd+unix" | "nbds+unix" if host.is_empty() => match query.strip_prefix("socket=")? {
            // A slash is what marks an address as a path.
            path if path.contains('/') => path.into(),
            file => format!("./{file}"),
        },
        _ => return None,
    };
    Some((address, export))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uris_parse_as_other_clients_write_them() {
        for (uri, address, export) in [
            ("nbd://gateway:7000/vm", "gateway:7000", "vm"),
            ("nbd://gateway/vm", "gateway:10809", "vm"),
            ("nvme://gateway/nqn.2027-01.weir:1f", "gateway:4420", "nqn.2027-01.weir:1f"),
            ("nbd://[::1]", "[::1]:10809", ""),
            ("nbd+unix:///vm?socket=/run/weir.sock", "/run/weir.sock", "vm"),
            ("nbd+unix://?socket=here", "./here", ""),
        ] {
            assert_eq!(parse_uri(uri), Some((address.into(), export)));
        }
        for bad in ["http://gateway/vm", "nbd:///vm", "nbd+unix:///vm", "nbd://gateway/vm?tls=on"] {
            assert_eq!(parse_uri(bad), None, "{bad}");
        }
    }
}
