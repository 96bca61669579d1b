//! Opens the node's disks, and reports on them.

use weir_device::{Device, DeviceConfig};
use weir_host::Host;
use weir_host::device::Devices;
use weir_wire::disk::{DiskReport, Disks};

use crate::StartError;
use crate::store::{DiskInfo, Store};

const MAX_EVACUATING: usize = 4096;

/// A node starts without the disks that cannot be opened, unless that is all of them.
pub async fn open_all(
    host: &Host,
    devices: &dyn Devices,
    configs: &[DeviceConfig],
) -> Result<Vec<Device>, StartError> {
    let (mut opened, mut complaint) = (Vec::new(), "a node needs disks".to_owned());
    for config in configs {
        match Device::open(host, devices, config.clone()).await {
            Ok(device) => opened.push(device),
            Err(error) => {
                complaint = format!("cannot open {}: {error}", config.path);
                tracing::error!("{complaint}");
            }
        }
    }
    if opened.is_empty() { Err(StartError::Config(complaint)) } else { Ok(opened) }
}

pub fn report(store: &Store) -> Disks {
    let report = |DiskInfo { path, identity, tier, device, state, size_bytes, used_bytes }| {
        let (stats, errors) = device.map(|device| (device.stats(), device.errors())).unwrap_or_default();
        DiskReport {
            path,
            identity,
            tier,
            state,
            size_bytes,
            used_bytes,
            opening: store.incarnation.0,
            errors,
            read_bytes: stats.read_bytes,
            written_bytes: stats.written_bytes,
            busy_share: 0.0,
        }
    };
    Disks {
        each: store.disk_infos().into_iter().map(report).collect(),
        evacuating: store.pieces_on_draining(MAX_EVACUATING),
        lacks_journal: !store.takes_appends(),
        inventory_version: store.inventory_version(),
    }
}
