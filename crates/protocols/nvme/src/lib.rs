//! Both ends of NVMe over TCP, for a subsystem with one namespace.
//!
//! It may touch a host's streams, and knows nothing of how volumes are stored.
//!
//! A host opens a connection for each queue. The first is the admin queue, which makes a **controller**, and the others
//! join that. A [`target`] greets each connection, and then runs its own loop around parts that do no I/O. The [`host`] is
//! for the simulator and the benchmark.

mod command;
pub mod host;
mod identity;
mod layout;
mod pdu;
mod status;
pub mod target;

pub use command::{Command, Work};
pub use identity::KeyIdentity;
pub use pdu::{Broken, Digests, Kind, Parsed, Pdu, Violation, command_of_capsule};
pub use status::Status;

/// With any other size, OpenStack's connector waits 10 s to see that a volume has grown.
pub const SECTOR_BYTES: u64 = 512;
/// The most that one command reads or writes. All of it may come in the command's capsule, which saves a round trip.
pub const MAX_TRANSFER_BYTES: u32 = 8 << 20;
/// Linux asks for one for each processor, and each is a connection.
pub const MAX_IO_QUEUES: u16 = 4;
/// A queue holds one command fewer than it has entries.
pub const MAX_QUEUE_ENTRIES: u16 = 256;
