//! Reads a few spans of another node's piece, for the flash cache. Clients may be waiting for them.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{Either, select, try_join_all};
use futures::stream::FuturesUnordered;
use weir_core::Scheme;
use weir_wire::node::{Flow, JobError, Read, Source};

use crate::compute::derive;
use crate::shared::Shared;
use crate::source::Reader;

/// Just after a node has died, some spindles' queues grow far longer than others. So a read that has lacked only one
/// piece for this long asks a spare one too. Only quiet flows do, or the spare reads would lengthen all the queues.
const HEDGE_AFTER: Duration = Duration::from_millis(30);

/// Returns the `spans` of the piece at `place`. The reads of all spans reach a spindle together, and share a seek there.
pub async fn read(
    shared: &Shared,
    (source, place): (&Source, usize),
    read: &Read,
    spans: &[Range<u32>],
) -> Result<Vec<Bytes>, JobError> {
    let reader = Reader::for_flow(shared, source, read.class, read.flow);
    let (Scheme::Stripe(stripe), None) = (source.scheme, &source.pieces[place].1) else {
        let mut copies = reader.readable_places();
        copies.retain(|&other| other == place || matches!(source.scheme, Scheme::Copies(_)));
        // The piece itself comes first, because clients are reading it too, and their reads can share the
        // seek.
        copies.sort_by_key(|&other| other != place);
        return Ok(read_enough(shared, (&reader, read.flow), copies, 1, spans).await?.remove(0).1);
    };
    let have =
        read_enough(shared, (&reader, read.flow), reader.readable_places(), stripe.data(), spans).await?;
    let decode = |nth: usize| {
        let have: Vec<_> = have.iter().map(|(peer, spans)| (*peer, spans[nth].clone())).collect();
        Ok(derive(source.scheme, &have, &[place])?.remove(0))
    };
    (0..spans.len()).map(decode).collect()
}

/// Returns the spans of as many pieces as are `needed`, each with its place. It asks the `places` in order.
async fn read_enough(
    shared: &Shared,
    (reader, flow): (&Reader<'_>, Flow),
    places: Vec<usize>,
    needed: usize,
    spans: &[Range<u32>],
) -> Result<Vec<(usize, Vec<Bytes>)>, JobError> {
    let read_peer = async |peer: usize| {
        let read_span =
            async |span: &Range<u32>| Ok(reader.as_stored(&[peer], span.clone()).await?.remove(0));
        try_join_all(spans.iter().map(read_span)).await.map(|spans| (peer, spans))
    };
    let mut unasked = places.into_iter();
    let mut asked: FuturesUnordered<_> = unasked.by_ref().take(needed).map(read_peer).collect();
    let mut have = Vec::new();
    while have.len() < needed {
        let may_hedge = flow.is_quiet && have.len() + 1 == needed && unasked.len() > 0;
        let answer = match select(asked.next(), pin!(shared.host.sleep(HEDGE_AFTER))).await {
            Either::Left((answer, _)) => answer,
            Either::Right(_) => {
                asked.extend(may_hedge.then(|| unasked.next()).flatten().map(read_peer));
                continue;
            }
        };
        match answer.ok_or(JobError::Unreadable { at: spans[0].start })? {
            Ok(answer) => have.push(answer),
            Err::<_, JobError>(_) => asked.extend(unasked.next().map(read_peer)),
        }
    }
    Ok(have)
}
