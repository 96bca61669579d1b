//! The real stores under a controller. They are apart from `weir-metastore` so that the simulator links
//! neither.
//!
//! It may touch etcd and one file, and does not know what a record means.

mod embedded;
mod etcd;

pub use embedded::{EmbeddedStore, OpenError};
pub use etcd::{BadEndpoints, ETCD_FLAGS, EtcdStore, name_of_member_program};
