//! The name of a local cluster, by which its processes and commands tell it from another at the same addresses.
//!
//! It has a file of its own, because release 0.1.0 drops what it does not know whenever it rewrites `cluster.json`.

use std::fs;
use std::io::ErrorKind;

use anyhow::{Context, Result};
use weir_host::Host;

use super::manifest::Manifest;
use crate::files;

const FILE: &str = "cluster.name";

impl Manifest {
    /// Returns none while all of the cluster's processes have been started by release 0.1.0.
    pub fn name(&self) -> Result<Option<String>> {
        let path = self.root().join(FILE);
        match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            read => Ok(Some(read.with_context(|| format!("cannot read {}", path.display()))?.trim().into())),
        }
    }

    /// Call this before any process is started. Those that run without the name are too old to refuse it.
    pub(super) fn draw_name_if_missing(&self, host: &Host) -> Result<()> {
        match self.name()? {
            Some(_) => Ok(()),
            None => {
                files::replace(&self.root().join(FILE), format!("local-{:016x}\n", host.random()).as_bytes())
            }
        }
    }
}
