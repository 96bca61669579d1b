//! Accepts NBD clients, and carries out their handshakes. [`requests`] serves a connection from then on, on its
//! volume's shard.

mod block_status;
mod connection;
mod goodbye;
mod requests;

use std::net::IpAddr;
use std::rc::{Rc, Weak};

use weir_core::Identity;
use weir_host::net::{Listener, Stream};
use weir_nbd::{Catalog, ExportInfo, Negotiated, Unavailable};
use weir_wire::types::writers::{IN_BACKGROUND, READ_ONLY, THIS_IS_GATEWAY, WHICH_GATEWAY};

use super::exports::{self, Export, OpenError};
use super::{Front, opening, session};

pub async fn serve(front: Rc<Front>, listener: Box<dyn Listener>) {
    loop {
        front.host.spawn(serve_client(front.clone(), front.accept(&*listener).await));
    }
}

async fn serve_client(front: Rc<Front>, stream: Rc<dyn Stream>) {
    let origin = stream.origin();
    let visit = Visit { front: front.clone(), origin, stream: Rc::downgrade(&stream) };
    match front.within_handshake(origin, weir_nbd::negotiate(stream, front.host.tls(), &visit)).await {
        Some(Ok(negotiated)) => hand_off(&front, negotiated).await,
        Some(Err(error)) => tracing::debug!(%error, "a handshake ended without an export"),
        None => {}
    }
}

/// Hands the connection to its volume's shard, and returns when it has ended.
async fn hand_off(front: &Front, negotiated: Negotiated<Visit>) {
    let Negotiated { export, bitmaps, stream, inbox, dialect } = negotiated;
    let Some(mut admitted) = Box::pin(session::admit(front, export, bitmaps, &*stream)).await else { return };
    let unread = inbox.into_buffer();
    match stream.detach() {
        Ok(stream) => admitted.add_queue(front, connection::join(stream, unread, dialect)),
        Err(error) => return tracing::warn!(%error, "dropping a client that cannot be handed to its thread"),
    }
    admitted.ended().await;
}

/// What one client's handshake needs.
struct Visit {
    front: Rc<Front>,
    origin: Option<IpAddr>,
    stream: Weak<dyn Stream>,
}

fn without_class(export: &str) -> &str {
    export.strip_suffix(IN_BACKGROUND).or(export.strip_suffix(READ_ONLY)).unwrap_or(export)
}

impl Catalog for Visit {
    type Export = Export;
    /// A dirty bitmap is named after its base.
    type Bitmap = Export;

    async fn names(&self, client: Option<&Identity>) -> Result<Vec<String>, Unavailable> {
        Ok(exports::list(&self.front, client).await?)
    }

    async fn find(&self, client: Option<&Identity>, name: &str) -> Result<(Export, ExportInfo), Unavailable> {
        if name == WHICH_GATEWAY {
            return Err(Unavailable::Refused([THIS_IS_GATEWAY, &self.front.locator.config.name].concat()));
        }
        let mut export = exports::open(&self.front, client, without_class(name)).await?;
        export.is_background = name.ends_with(IN_BACKGROUND);
        export.is_read_only |= name.ends_with(READ_ONLY);
        export.check_host_is_at(self.origin)?;
        let info = ExportInfo {
            size_bytes: export.info.size_bytes,
            is_read_only: export.is_read_only,
            // On no volume may connections overwrite each other's bytes, as this would allow them to.
            offers_multi_conn: export.is_read_only,
        };
        Ok((export, info))
    }

    async fn choose(&self, export: &mut Export) -> bool {
        let may_be_served = opening::record_use(export, self.origin).await;
        if may_be_served {
            opening::open_for_writes(&self.front, export).await;
        }
        // One that has given up meanwhile never had the volume, and must not count as an absent client of it.
        may_be_served && !self.stream.upgrade().is_some_and(|it| it.peer_has_closed())
    }

    async fn bitmap_names(&self, client: Option<&Identity>, export: &str) -> Vec<String> {
        exports::list_bases(&self.front, client, without_class(export)).await.unwrap_or_default()
    }

    async fn find_bitmap(
        &self,
        client: Option<&Identity>,
        export: &str,
        name: &str,
    ) -> Result<Export, Unavailable> {
        Ok(exports::open_base(&self.front, client, without_class(export), name).await?)
    }
}

impl From<OpenError> for Unavailable {
    fn from(error: OpenError) -> Self {
        match error {
            OpenError::Unknown => Self::Unknown,
            refusal => Self::Refused(refusal.to_string()),
        }
    }
}
