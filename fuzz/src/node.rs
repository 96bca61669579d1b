//! A small node in the simulated world, and a controller for it that agrees to everything.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use weir_core::compat::{ClusterVersion, VERSION};
use weir_core::{Incarnation, Labels, MetadataVersion, PieceId, StoreId, TermNonce, checksum, slot};
use weir_device::{LocalDisks, PAGE_BYTES};
use weir_node::Config;
use weir_rpc::serve;
use weir_wire::control::{ControlCall, HeartbeatReply, Settings};
use weir_world::{Drive, Drives, Process, World};

const PREFIX_BYTES: usize = 24;
pub const CONTROLLER: &str = "controller:1";
pub const ADDRESS: &str = "node:1";
pub const METADATA_VERSION: MetadataVersion =
    MetadataVersion { store: StoreId(1), revision: 1, term_nonce: TermNonce(1) };

/// Each slot says where it belongs.
pub fn slots(piece: PieceId, indexes: Range<u32>) -> Bytes {
    let mut slots = BytesMut::new();
    indexes.for_each(|index| slot::push(&mut slots, &[piece.0 as u8, index as u8], Default::default()));
    slots.freeze()
}

/// The process runs on even if the node refuses to start.
pub fn start(world: &World, name: &str, capacity_bytes: u64, disks: &Drives) -> Process {
    let config = Config {
        connection_threads: 0,
        name: name.into(),
        listen: format!("{name}:1"),
        advertise: format!("{name}:1"),
        controllers: vec![CONTROLLER.into()],
        labels: Labels::default(),
        disks: LocalDisks { capacity_bytes, spindles: 2, flash_bytes: 512 << 10 }.files_in("", None),
        format_foreign: true,
    };
    let process = world.start(name);
    let serving = weir_node::run(process.host(), config, process.attach(disks));
    process.spawn(async { drop(serving.await) });
    process
}

/// Starts a node at [`ADDRESS`] and waits until it is welcomed. None if it refuses its disks.
pub fn start_alone(
    world: &World,
    disks: &Drives,
    cluster_version: ClusterVersion,
) -> Option<(Process, Incarnation)> {
    let (controller, heard) = (world.start("controller"), Rc::new(Cell::new(None)));
    let (host, hearing) = (controller.host(), heard.clone());
    controller.spawn(serve(host.clone(), host.listen(CONTROLLER).unwrap(), move |call, _| {
        if let ControlCall::WhichDisks(_, responder) = call {
            return responder.reply(Ok(None));
        }
        if let ControlCall::Heartbeat(heartbeat, responder) = call {
            hearing.set(Some(heartbeat.incarnation));
            let minute = Duration::from_secs(60);
            let settings = Settings {
                after_blackout: Default::default(),
                cluster_version,
                encode_after: minute,
                heat_half_life: minute,
                max_extent_slots: 64,
                rebuild_after: Default::default(),
            };
            responder.reply(Ok(Ok(HeartbeatReply {
                restoration: Default::default(),
                metadata_version: METADATA_VERSION,
                settings,
                reconciled: true,
                is_provisional: Default::default(),
                confirms_blank_files: Default::default(),
                released: Default::default(),
            })));
        }
    }));
    let node = start(world, "node", 1 << 20, disks);
    world.run_for(Duration::from_millis(500));
    controller.crash();
    Some((node, heard.get()?))
}

/// Changes the first copy of the header of the frame at `offset`, and makes its checksums fit. Its version is
/// never a later one, whatever other damage has done to it, since a node rightly refuses to start on that.
pub fn forge_frame(drive: &Drive, offset: u64, changes: &[(u16, u8)]) {
    let mut prefix = drive.read(offset, PREFIX_BYTES);
    let header_bytes = u32::from_le_bytes(prefix[8..12].try_into().unwrap()) as usize;
    if (2..=PAGE_BYTES).contains(&header_bytes) {
        let header_offset = offset + 2 * PREFIX_BYTES as u64;
        let mut header = drive.read(header_offset, header_bytes);
        changes.iter().for_each(|&(at, value)| header[1 + usize::from(at) % (header_bytes - 1)] = value);
        header[0] = header[0].min(VERSION);
        prefix[12..16].copy_from_slice(&checksum(&header).to_le_bytes());
        let sum = checksum(&prefix[..20]);
        prefix[20..].copy_from_slice(&sum.to_le_bytes());
        drive.overwrite(offset, &prefix);
        drive.overwrite(header_offset, &header);
    }
}
