//! Reads a piece of a stripe that is out of reach. One of its peers, the **substitute**, decodes the piece's hot
//! slots and keeps them on its flash, so that each is decoded once and not for every read.

use std::pin::pin;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Either, select, select_all};
use weir_core::Stripe;
use weir_wire::node::Class;

use super::rewarming::Stretch;
use super::{ExtentReader, Failure, PieceRead};
use crate::extents::ExtentLayout;

impl ExtentReader {
    /// Reads through the substitute, which is the first of the `peers`.
    pub(super) async fn read_from_reconstruction_cache(
        &self,
        (extent, stripe): (&ExtentLayout, Stripe),
        piece_read: &PieceRead,
        peers: Vec<PieceRead>,
    ) -> Result<Bytes, Failure> {
        let (substitute, read) = (peers[0].node.clone(), piece_read.read);
        let ask = PieceRead { node: substitute.clone(), ..piece_read.clone() };
        let from_flash = async || substitute.while_responsive(ask.run()).await?.ok();
        if let Some(slots) = from_flash().await {
            return Ok(slots);
        }
        // The readers of a hot stretch would otherwise all queue at the same few spindles. A client does not wait
        // for a decode in the background, which is itself waiting for clients.
        let stretch = Stretch::around(read.piece, read.at);
        let leader = self.decoding.begin_or_await((stretch, read.class == Class::Client)).await;
        if leader.is_none()
            && let Some(slots) = from_flash().await
        {
            return Ok(slots);
        }
        // The other hot slots of the stretch cost no more seeks.
        let hot = self.take_hot_runs(stretch);
        let source = self.source_of(extent, |place| place != piece_read.index);
        let decoded = pin!(self.call_substitute(&substitute, read, hot, source));
        let instead = self.decode(stripe, piece_read.index, peers.clone());
        let decoded = match select(decoded, pin!(self.until_substitute_is_late(&peers))).await {
            Either::Left((Some(slots), _)) => return Ok(slots),
            Either::Left((None, _)) => return instead.await,
            Either::Right(((), decoded)) => decoded,
        };
        match select(decoded, pin!(instead)).await {
            Either::Left((Some(slots), _)) => Ok(slots),
            Either::Left((None, instead)) => instead.await,
            Either::Right((outcome, _)) => outcome,
        }
    }

    /// The substitute would wait for seconds for a peer that has stopped answering. A substitute that is merely slow is
    /// not hedged, because the spindles that it waits for are the ones that the gateway would ask.
    async fn until_substitute_is_late(&self, peers: &[PieceRead]) {
        let asked = peers.iter().filter(|peer| !peer.node.is_ejected());
        let failures = asked.map(|peer| peer.node.while_responsive(std::future::pending::<()>()).map(drop));
        select_all(failures.map(FutureExt::boxed_local).chain([self.until_stuck(&peers[0]).boxed_local()]))
            .await;
    }
}
