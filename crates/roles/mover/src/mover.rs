//! What all of a mover's tasks share.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use tokio::sync::Semaphore;
use weir_admin::Client;
use weir_commands::shipments::{Place, Setback};
use weir_host::Host;
use weir_host::bucket::OpenBucket;

use crate::budget::{Budget, Lane};
use crate::remotes::Remotes;

pub const BETWEEN_TRIES: Duration = Duration::from_secs(1);

/// The places of a bucket's backups, by their names. An entry never changes, so a mover reads each only once.
pub type Places = RefCell<BTreeMap<String, Place>>;

pub type Result<T> = std::result::Result<T, Setback>;

#[derive(Clone, Debug)]
pub struct Config {
    pub name: String,
    /// The addresses of the only cell's controllers, or of the directory.
    pub cluster: Vec<String>,
    /// The name of the gateway that it uses, and where that serves NBD.
    pub gateway: String,
    pub nbd: String,
}

pub struct Mover {
    pub host: Host,
    pub client: Rc<Client>,
    pub remotes: Remotes,
    pub config: Config,
    pub open_bucket: OpenBucket,
    /// What it has read of each target's entries, by the target's name.
    pub places: RefCell<BTreeMap<String, Rc<Places>>>,
    /// Guests have memory of their own, so they wait for no copy. One may need a survey meanwhile, so those have too.
    pub for_sections: Rc<Budget>,
    pub for_guests: Rc<Budget>,
    pub for_surveys: Rc<Budget>,
    /// The turns of each lane's hydrations.
    pub hydrations: RefCell<BTreeMap<Lane, Weak<Semaphore>>>,
    pub gateway_trouble: RefCell<Option<String>>,
    /// How many cells have answered its last call.
    pub answering_cells: Cell<usize>,
    pub shipments: Cell<u64>,
    /// The blocks that it has taken from any source.
    pub copied_bytes: Cell<u64>,
}
