//! Where a cell's metadata is kept.

use std::path::PathBuf;
use std::rc::Rc;

use anyhow::Result;
use weir_core::CellId;
use weir_host::Host;
use weir_metastore::{MemoryStore, Store};
use weir_stores::{EmbeddedStore, EtcdStore};

const EMBEDDED_FILE: &str = "metadata.redb";

#[derive(clap::Args)]
pub struct StoreFlags {
    /// The directory of an embedded store, which is for a cluster on one machine
    #[arg(long, conflicts_with = "etcd")]
    dir: Option<PathBuf>,
    /// The members of an etcd cluster
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...", value_parser = crate::address::of_etcd)]
    etcd: Vec<String>,
    /// The part of etcd to use [default: weir/cell0 and so on, or weir/directory]
    #[arg(long, value_name = "PREFIX")]
    etcd_prefix: Option<String>,
}

impl StoreFlags {
    pub fn location(self, usual_prefix: String) -> Option<Location> {
        match self.dir {
            Some(directory) => Some(Location::Embedded(directory)),
            None if self.etcd.is_empty() => None,
            None => {
                Some(Location::Etcd { members: self.etcd, prefix: self.etcd_prefix.unwrap_or(usual_prefix) })
            }
        }
    }
}

pub enum Location {
    Embedded(PathBuf),
    Etcd { members: Vec<String>, prefix: String },
}

impl Location {
    pub const DIRECTORY_PREFIX: &str = "weir/directory";

    pub fn prefix_of(cell: CellId) -> String {
        format!("weir/cell{cell}")
    }

    pub fn etcd_members(&self) -> &[String] {
        if let Self::Etcd { members, .. } = self { members } else { &[] }
    }

    /// An embedded store is created if it is missing, and only one process can have it open.
    pub async fn open(&self, host: &Host) -> Result<Rc<dyn Store>> {
        Ok(match self {
            Self::Embedded(directory) => Rc::new(EmbeddedStore::open(&directory.join(EMBEDDED_FILE))?),
            Self::Etcd { members, prefix } => Rc::new(EtcdStore::connect(host, members, prefix).await?),
        })
    }

    /// Returns a client with connections of its own, if the store is in etcd.
    pub async fn open_to_examine(&self, host: &Host) -> Result<Option<EtcdStore>> {
        let Self::Etcd { members, prefix } = self else { return Ok(None) };
        Ok(Some(EtcdStore::connect(host, members, prefix).await?))
    }

    /// Opens the store for reading, which works even while a controller is using it.
    pub async fn open_to_read(&self, host: &Host) -> Result<Rc<dyn Store>> {
        let Self::Embedded(directory) = self else { return self.open(host).await };
        let copy = MemoryStore::default();
        copy.replace(EmbeddedStore::image(&directory.join(EMBEDDED_FILE))?);
        Ok(copy.connect(host, "reader"))
    }
}
