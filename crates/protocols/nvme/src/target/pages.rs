//! The pages with which a controller describes itself and its namespace. Fields have their names from the specification.

use uuid::Uuid;

use crate::command::COMMAND_BYTES;
use crate::layout::{
    Fields, NAMESPACE_CHANGED, PAGE_BYTES, PATH_CHANGED, THE_NAMESPACE, identify, log, opcode,
};
use crate::{MAX_QUEUE_ENTRIES, MAX_TRANSFER_BYTES, SECTOR_BYTES};

/// This is NVMe 1.4.
pub(super) const VERSION: u32 = 0x0001_0400;
/// A write that covers whole blocks of 4 KiB needs no read, and each of them is written at once or not at all.
const SECTORS_PER_BLOCK: u16 = 8;
const THE_GROUP: u32 = 1;

#[derive(Clone, Debug)]
pub struct Subsystem {
    pub nqn: String,
    /// These describe its only namespace. It has none if the size is zero.
    pub uuid: Uuid,
    pub size_bytes: u64,
}

/// How a host should regard one controller among those of a subsystem. NVMe calls this asymmetric namespace access.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathState {
    Optimized = 1,
    /// A host uses it only while it has no optimized path.
    NonOptimized = 2,
    /// A host does not even try it.
    Inaccessible = 3,
}

pub(super) fn controller(subsystem: &Subsystem, id: u16) -> Vec<u8> {
    let mut page = vec![0; PAGE_BYTES];
    let serial = &subsystem.uuid.simple().to_string()[..20];
    page.set(4, format!("{serial}{:40}{:8.8}", "Weir", env!("CARGO_PKG_VERSION"))); // SN, MN, FR
    page[76] = 0b1011; // CMIC: several ports, several controllers, and path states
    page[identify::MDTS] = (MAX_TRANSFER_BYTES as usize / PAGE_BYTES).ilog2() as u8;
    page.set(78, id.to_le_bytes()); // CNTLID
    page.set(80, VERSION.to_le_bytes()); // VER
    page.set(92, (NAMESPACE_CHANGED.bit | PATH_CHANGED.bit).to_le_bytes()); // OAES
    page[96] = 1; // CTRATT: hosts have identifiers of 128 bits
    page[111] = 1; // CNTRLTYPE: for I/O
    page[259] = 0; // AERL: one request for an event at a time
    page[260] = 0b11; // FRMW: one slot, which is read-only
    page[261] = 0b110; // LPA: the log of effects, and offsets into logs
    page[320] = 10; // KAS: a second
    page[342] = 10; // ANATT, in seconds
    page[343] = 0b100_0111; // ANACAP: our three states, and a group that never changes
    page.set(344, THE_GROUP.to_le_bytes()); // ANAGRPMAX
    page[348] = 1; // NANAGRPID
    page.set(512, [0x66, 0x44]); // SQES, CQES
    page.set(514, MAX_QUEUE_ENTRIES.to_le_bytes()); // MAXCMD
    page.set(516, THE_NAMESPACE.to_le_bytes()); // NN
    page[520] = 0b1100; // ONCS: Dataset Management and Write Zeroes
    page[525] = 0; // VWC: every write that has been answered is durable, so a host need not flush
    page.set(536, (1u32 | 1 << 20 | 1 << 21).to_le_bytes()); // SGLS: in the capsule, or by the transport
    page[540] = 1; // MNAN
    page.set(768, &subsystem.nqn); // SUBNQN
    page.set(identify::IOCCSZ, ((COMMAND_BYTES as u32 + MAX_TRANSFER_BYTES) / 16).to_le_bytes());
    page[1796] = 1; // IORCSZ
    page[1803] = 1; // MSDBD
    page
}

pub(super) fn namespace(subsystem: &Subsystem) -> Vec<u8> {
    let mut page = vec![0; PAGE_BYTES];
    page.set(0, (subsystem.size_bytes / SECTOR_BYTES).to_le_bytes().repeat(3)); // NSZE, NCAP, NUSE
    page[24] = 0b1_0010; // NSFEAT: the atomic and the preferred sizes below are valid
    page[30] = 1; // NMIC: several controllers share it
    page[33] = 0b1001; // DLFEAT: what is deallocated reads as zeros, and Write Zeroes may deallocate
    // NAWUN, NAWUPF, NABSN, NABSPF, NPWG, NPWA, NPDG, NPDA, NOWS
    for offset in [34, 36, 40, 44, 64, 66, 68, 70, 72] {
        page.set(offset, (SECTORS_PER_BLOCK - 1).to_le_bytes());
    }
    page.set(92, THE_GROUP.to_le_bytes()); // ANAGRPID
    page[130] = SECTOR_BYTES.ilog2() as u8; // LBADS of the only format
    page
}

pub(super) fn identifiers(subsystem: &Subsystem) -> Vec<u8> {
    const UUID: [u8; 4] = [3, 16, 0, 0];
    const NVM_COMMAND_SET: [u8; 5] = [4, 1, 0, 0, 0];
    [&UUID[..], subsystem.uuid.as_bytes(), &NVM_COMMAND_SET].concat()
}

pub(super) fn paths(state: PathState, changes: u64) -> Vec<u8> {
    let mut page = vec![0; 52];
    page.set(0, changes.to_le_bytes());
    page[8] = 1; // the number of groups
    page.set(16, THE_GROUP.to_le_bytes());
    page[20] = 1; // the number of its namespaces
    page.set(24, changes.to_le_bytes());
    page[log::PATH_STATE] = state as u8;
    page.set(48, THE_NAMESPACE.to_le_bytes());
    page
}

/// Turns the log of paths into the form that lists no namespaces.
pub(super) fn without_namespaces(mut paths: Vec<u8>) -> Vec<u8> {
    paths[20] = 0;
    paths.truncate(48);
    paths
}

pub(super) fn effects() -> Vec<u8> {
    use opcode::*;
    const SUPPORTED: u8 = 1;
    const CHANGES_DATA: u8 = 2;
    let mut page = vec![0; PAGE_BYTES];
    for admin in [GET_LOG, IDENTIFY, ABORT, SET_FEATURE, GET_FEATURE, REQUEST_EVENT, KEEP_ALIVE] {
        page[4 * usize::from(admin)] = SUPPORTED;
    }
    for io in [FLUSH, READ, WRITE, WRITE_ZEROES, MANAGE_DATASET] {
        page[1024 + 4 * usize::from(io)] =
            SUPPORTED | if matches!(io, FLUSH | READ) { 0 } else { CHANGES_DATA };
    }
    page
}
