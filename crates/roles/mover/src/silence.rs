//! Gives up on an NBD server that has fallen silent. A request may take as long as its link needs.

use std::pin::pin;
use std::time::Duration;

use weir_host::Host;
use weir_nbd::Client;

pub const SILENT_AFTER: Duration = Duration::from_secs(30);
const LOOKS: u32 = 10;

/// A request that opens a connection has no `client` yet, and is small.
pub async fn unless_silent<T>(
    host: &Host,
    client: Option<&Client>,
    request: impl Future<Output = T>,
) -> Option<T> {
    let (mut request, mut quiet_looks) = (pin!(request), 0);
    while quiet_looks < LOOKS {
        let before = client.map(Client::signs_of_life);
        match host.timeout(SILENT_AFTER / LOOKS, &mut request).await {
            Ok(answer) => return Some(answer),
            Err(_) if client.map(Client::signs_of_life) == before => quiet_looks += 1,
            Err(_) => quiet_looks = 0,
        }
    }
    None
}
