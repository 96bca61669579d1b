//! Snapshots, clones and backups, as an operator and stock clients see them.

mod changed_blocks;
mod commands;
mod document;

use std::ops::Range;

use weir_core::size::MIB;

use crate::support::{Cluster, pattern, spec};

fn start(settings: &str) -> Cluster {
    Cluster::start(&spec(&format!("gateways = 2\n{settings}"), &[1024, 512, 512, 512, 256, 256]))
}

impl Cluster {
    /// Writes bytes that depend on `salt` to each of the ranges, through g0.
    #[track_caller]
    pub fn write_pattern(&self, volume: &str, salt: &str, ranges: impl IntoIterator<Item = Range<u64>>) {
        let written = self.attach("g0", volume, async |client| {
            for range in ranges {
                let mut data = pattern(salt, range.clone());
                data.truncate((range.end - range.start) as usize);
                client.write(range.start, data.into()).await?;
            }
            Ok(())
        });
        written.unwrap();
    }

    /// Returns the checksum of each mebibyte of an export.
    #[track_caller]
    pub fn checksums(&self, gateway: &str, export: &str) -> Vec<u32> {
        let read = self.attach(gateway, export, async |client| {
            let mut sums = Vec::new();
            for offset in (0..client.size_bytes()).step_by(MIB as usize) {
                sums.push(weir_core::checksum(&client.read(offset, MIB as u32).await?));
            }
            Ok(sums)
        });
        read.unwrap()
    }
}
