//! Which cluster a command is for.

use std::path::PathBuf;

use anyhow::{Result, bail};
use weir_admin::Client;
use weir_host::Host;
use weir_wire::refusal;

use crate::address;
use crate::local::Manifest;

/// What `--cluster` names.
pub enum Target {
    Directory(PathBuf),
    Controllers(Vec<String>),
}

impl Target {
    pub fn parse(text: Option<&str>) -> Result<Self> {
        let text = text
            .filter(|text| !text.is_empty())
            .ok_or_else(|| refusal!(InvalidRequest, "which cluster? Give --cluster, or set WEIR_CLUSTER"))?;
        if text.contains(':') && !text.contains('/') {
            Ok(Self::Controllers(
                address::list(text).map_err(|why| refusal!(InvalidRequest, "--cluster: {why}"))?,
            ))
        } else {
            Ok(Self::Directory(std::path::absolute(text)?))
        }
    }

    pub fn directory(self) -> Result<PathBuf> {
        match self {
            Self::Directory(directory) => Ok(directory),
            Self::Controllers(_) => bail!("this command is for a local cluster: give its directory"),
        }
    }

    pub fn client(self, host: &Host) -> Result<Client> {
        match self {
            Self::Controllers(addresses) => Ok(Client::at(host, &addresses)),
            Self::Directory(directory) => Manifest::load(&directory)?.client(host),
        }
    }
}
