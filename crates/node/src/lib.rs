//! The node: keeps pieces of extents in two capped, throttled directories.

mod config;

use std::convert::Infallible;
use std::rc::Rc;

pub use config::{Config, StartError, usable_bytes};
use weir_host::Host;
use weir_host::disk::Directory;

/// Serves until the process ends.
pub async fn run(
    host: Host,
    config: Config,
    slow: Rc<dyn Directory>,
    flash: Rc<dyn Directory>,
) -> Result<Infallible, StartError> {
    let _files = (slow.open("spindle-0")?, flash.open("journal")?);
    let _listener =
        host.listen(&config.listen).map_err(|error| StartError::Listen { address: config.listen, error })?;
    std::future::pending().await
}
