//! Leader election and durable state for the controller, on a [`Store`] that others keep consistent.
//!
//! It may touch a [`Store`] and the clock, and does not know what a record means.
//!
//! The state is a map from keys to values, which the controller holds in memory. The store holds its
//! history: a snapshot, a log of the batches since, and a **head** that names the last batch and the
//! leader. Every commit and every takeover is a compare-and-swap of the head, so safety never depends on
//! time. Clocks decide only when a standby tries.

mod backup;
mod cluster_name;
mod copy;
mod election;
mod fitness;
mod history;
mod keyring;
mod leadership;
mod rounds;
mod seal;
pub mod store;

pub use backup::{Backup, Overwrite, Records, RestoreError, backup, last_restore, restore};
pub use copy::{
    CopyEnd, CopyError, CopyReader, MAX_FRAME_BYTES, WholeCopy, are_genuine_uses, is_genuine_promise,
    sign_promise, sign_uses,
};
pub use election::Replica;
pub use fitness::Fitness;
pub use history::{Damage, Follower, ReadError};
pub use keyring::Keyring;
pub use leadership::{Deposed, Leadership, WritePosition};
pub use seal::{Seal, Unsealed};
pub use store::{MemoryStore, Store, StoreError};
