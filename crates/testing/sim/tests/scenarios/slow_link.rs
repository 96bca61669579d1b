//! A slow link in front of one address. Unlike a narrowed machine, it slows nothing else.

use std::cell::Cell;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::rc::Rc;

use bytes::{Buf, BytesMut};
use futures::future::select;
use weir_host::net::Stream;
use weir_host::{Host, Instant};
use weir_sim::Cluster;

use crate::SECOND;

/// The connections take turns of this size.
const TURN_BYTES: usize = 16 << 10;

struct Link {
    host: Host,
    bytes_per_second: u32,
    busy_until: Cell<Instant>,
}

/// Returns the address that leads to `to` over the link, in the cluster's own site.
pub fn slow_link(cluster: &Cluster, to: String, bytes_per_second: u32) -> &'static str {
    const ADDRESS: &str = "link:10809";
    let process = cluster.world.start("link");
    let (host, listener) = (process.host(), process.host().listen(ADDRESS).unwrap());
    let link = Rc::new(Link { busy_until: host.now().into(), host, bytes_per_second });
    process.spawn(async move {
        while let Ok(near) = listener.accept().await {
            let (far, its_link) = (link.host.connect(&to).await.unwrap(), link.clone());
            link.host.spawn(async move {
                select(Box::pin(its_link.carry(&*near, &*far)), Box::pin(its_link.carry(&*far, &*near)))
                    .await;
            });
        }
    });
    ADDRESS
}

impl Link {
    async fn carry(&self, from: &dyn Stream, to: &dyn Stream) -> io::Result<()> {
        let mut arrived = BytesMut::new();
        while poll_fn(|cx| from.poll_read(cx, &mut arrived, TURN_BYTES)).await? > 0 {
            while !arrived.is_empty() {
                let turn = &arrived[..arrived.len().min(TURN_BYTES)];
                let takes = SECOND * turn.len() as u32 / self.bytes_per_second;
                self.busy_until.update(|it| it.max(self.host.now()) + takes);
                self.host.sleep_until(self.busy_until.get()).await;
                let written = poll_fn(|cx| to.poll_write(cx, &[IoSlice::new(turn)])).await?;
                arrived.advance(written);
            }
        }
        Ok(())
    }
}
