//! Credentials change nothing else about a host.

use std::thread;
use std::time::Duration;

use weir_core::{Identity, Role};
use weir_host::MAX_INLINE_BYTES;
use weir_tls::{Authority, secure};

#[test]
fn a_host_with_credentials_still_hands_large_passes_to_another_thread() {
    let lifetime = Duration::from_secs(3600);
    let identity = Identity::new(Role::Gateway, "g0").unwrap();
    let credentials = Authority::create(lifetime).unwrap().issue(&identity, &[], lifetime).unwrap();
    let worker = weir_linux::run(async |host| {
        secure(&host, credentials)
            .unwrap()
            .offload_if_large(MAX_INLINE_BYTES + 1, || thread::current().id())
            .await
    });
    assert_ne!(worker.unwrap(), thread::current().id());
}
