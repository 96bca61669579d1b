//! A gateway that is stopping disconnects its clients, which try again. It must not tell them that their volumes are gone.

use std::future::poll_fn;
use std::io::IoSlice;

use futures::future::join_all;
use weir_host::Inbox;
use weir_sim::Machine::{Controller, Gateway};
use weir_sim::{Cluster, Shape};

use crate::{SECOND, replicated};

/// The client's flags, and `NBD_OPT_GO` for "disk".
const OPEN_DISK: &[u8] = b"\0\0\0\x01IHAVEOPT\0\0\0\x07\0\0\0\x0a\0\0\0\x04disk\0\0";
const GREETING_BYTES: usize = 18;

#[test]
fn a_gateway_that_is_stopping_denies_no_volume_to_a_client_in_its_handshake() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    replicated(&cluster, 3, 64);
    cluster.world.run_for(5 * SECOND);
    let (host, address) = (cluster.world.host(), Gateway(1).nbd_address());
    let ask = |nth: u32| {
        let (host, stream) = (host.clone(), cluster.wait("a connection", host.connect(&address)).unwrap());
        async move {
            host.sleep(nth * SECOND / 25).await;
            poll_fn(|cx| stream.poll_write(cx, &[IoSlice::new(OPEN_DISK)])).await.ok()?;
            let answer = Inbox::new(stream).take(GREETING_BYTES + 20).await.ok()?;
            (answer[GREETING_BYTES + 12] == 0x80).then_some(nth)
        }
    };
    let (asking, (done, refused)) = (join_all((0..8).map(ask)), futures::channel::oneshot::channel());
    host.spawn(async move { done.send(Vec::from_iter(asking.await.into_iter().flatten())).unwrap() });

    // It waits a moment for an answer to its farewell.
    cluster.partition(Gateway(1), Controller(0));
    cluster.stop_gateway(1);
    assert_eq!(cluster.wait("the answers", refused).unwrap(), [0; 0], "these clients were refused");
}
