//! What the jobs of one node share.

use weir_host::Host;

use crate::peers::Peers;

pub struct Shared {
    pub host: Host,
    pub peers: Peers,
}
