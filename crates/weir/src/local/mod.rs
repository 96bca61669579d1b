//! A whole cluster on one machine. The launcher only starts and stops the roles: it never stays to watch.
//!
//! ```text
//! cluster.json     the spec and every address
//! cluster.name     what tells it from another cluster at those addresses
//! processes.json   who runs as which process
//! n0/ c0/ e0/ ...  what each process stores
//! mounted/n0 ...   marks the nodes that have had mounts of their own
//! logs/n0.log ...
//! tls/             with TLS, the authority and everyone's credentials
//! run/             the gateways' Unix sockets and locks, long jobs, and the lock that one command holds at a time
//! ```

mod addresses;
mod command;
mod disks;
mod down;
mod held_sockets;
mod job;
mod launch;
mod maintenance;
mod manifest;
mod member;
mod mounts;
mod name;
mod process;
mod process_table;
mod rejoin;
mod restart;
mod spec;
mod start_barrier;
mod tls;
mod up;

pub use disks::Command as Disks;
pub use down::down;
pub use manifest::Manifest;
pub use restart::Restart;
pub use up::Up;
