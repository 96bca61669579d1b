//! Accepts NBD clients, and carries out their handshakes. [`requests`] serves a connection from then on, on its
//! volume's shard.

mod block_status;
mod connection;
mod goodbye;
mod requests;

use std::rc::Rc;

use weir_core::Identity;
use weir_host::net::{Listener, Stream};
use weir_nbd::{Catalog, ExportInfo, Negotiated, Unavailable};

use super::exports::{self, Export, OpenError};
use super::{Front, opening, session};

pub async fn serve(front: Rc<Front>, listener: Box<dyn Listener>) {
    loop {
        front.host.spawn(serve_client(front.clone(), front.accept(&*listener).await));
    }
}

async fn serve_client(front: Rc<Front>, stream: Rc<dyn Stream>) {
    let origin = stream.origin();
    match front.within_handshake(origin, weir_nbd::negotiate(stream, front.host.tls(), &*front)).await {
        Some(Ok(negotiated)) => hand_off(&front, negotiated).await,
        Some(Err(error)) => tracing::debug!(%error, "a handshake ended without an export"),
        None => {}
    }
}

/// Hands the connection to its volume's shard, and returns when it has ended.
async fn hand_off(front: &Front, negotiated: Negotiated<Front>) {
    let Negotiated { export, bitmaps, stream, inbox, dialect } = negotiated;
    let Some(mut admitted) = Box::pin(session::admit(front, export, bitmaps, &*stream)).await else { return };
    let unread = inbox.into_buffer();
    match stream.detach() {
        Ok(stream) => admitted.add_queue(front, connection::join(stream, unread, dialect)),
        Err(error) => return tracing::warn!(%error, "dropping a client that cannot be handed to its thread"),
    }
    admitted.ended().await;
}

impl Catalog for Front {
    type Export = Export;
    /// A dirty bitmap is named after its base.
    type Bitmap = Export;

    async fn names(&self, client: Option<&Identity>) -> Result<Vec<String>, Unavailable> {
        Ok(exports::list(self, client).await?)
    }

    async fn find(&self, client: Option<&Identity>, name: &str) -> Result<(Export, ExportInfo), Unavailable> {
        let export = exports::open(self, client, name).await?;
        let info = ExportInfo {
            size_bytes: export.info.size_bytes,
            is_read_only: export.is_read_only,
            // On no volume may connections overwrite each other's bytes, as this would allow them to.
            offers_multi_conn: export.is_read_only,
        };
        Ok((export, info))
    }

    async fn choose(&self, export: &mut Export) {
        opening::open_for_writes(self, export).await;
    }

    async fn bitmap_names(&self, client: Option<&Identity>, export: &str) -> Vec<String> {
        exports::list_bases(self, client, export).await.unwrap_or_default()
    }

    async fn find_bitmap(
        &self,
        client: Option<&Identity>,
        export: &str,
        name: &str,
    ) -> Result<Export, Unavailable> {
        Ok(exports::open_base(self, client, export, name).await?)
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
