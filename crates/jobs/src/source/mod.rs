//! Reading a sealed extent from whatever can supply each slot of it.
//!
//! Pieces may be absent, short, slow or damaged in different places. A slot is readable if one copy has it, or
//! k pieces of a stripe. Every slot that leaves here has been verified.

mod choice;

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use weir_core::slot;
use weir_core::{Geometry, Scheme};
use weir_host::Backoff;
use weir_wire::node::{Class, JobError, MAX_CALL_SLOTS, NodeError, Read, Source};

use self::choice::{Offer, Setback, Standing};
use crate::Shared;

/// After this, another piece is tried.
const FIRST_LIMIT: Duration = Duration::from_secs(3);
/// A piece is asked again only for want of a better, so then it gets time.
const LAST_LIMIT: Duration = Duration::from_secs(30);
const BACKOFF: Backoff = Backoff { first: Duration::from_millis(10), longest: Duration::from_secs(3) };
/// The pieces take turns, but long ones: a read that continues the last one costs no seek.
const STRETCH_SLOTS: u32 = 4096;

pub struct Reader<'a> {
    shared: &'a Shared,
    source: &'a Source,
    class: Class,
    standings: RefCell<Vec<Standing>>,
    /// Drawn at random, which spreads jobs over the pieces.
    first_turn: usize,
}

/// Slots that have been read from one piece.
struct Run {
    at: u32,
    slots: Bytes,
}

impl Run {
    fn end(&self) -> u32 {
        self.at + slot::count(&self.slots)
    }

    fn slice(&self, range: Range<u32>) -> Bytes {
        slot::slice(&self.slots, range.start - self.at, range.end - range.start)
    }
}

impl<'a> Reader<'a> {
    pub fn new(shared: &'a Shared, source: &'a Source, class: Class) -> Self {
        let standing = |(_, address): &(_, Option<String>)| {
            let mut standing = Standing::new(address.is_some());
            standing.strikes =
                address.as_ref().is_some_and(|address| shared.links.is_shunned(address)).into();
            standing
        };
        let standings = source.pieces.iter().map(standing).collect();
        let first_turn = (shared.host.random() % source.pieces.len() as u64) as usize;
        Self { shared, source, class, standings: RefCell::new(standings), first_turn }
    }

    /// Slots of the extent, whatever its scheme.
    pub async fn extent(&self, mut range: Range<u32>) -> Result<Bytes, JobError> {
        let mut parts = Vec::new();
        while !range.is_empty() {
            let (piece, at, most) = match self.source.scheme {
                Scheme::Copies(_) => (0, range.start, MAX_CALL_SLOTS),
                Scheme::Stripe(stripe) => {
                    let run = Geometry::new(stripe, self.source.slots).run_from(range.start);
                    (run.piece, run.at, run.count)
                }
            };
            let count = most.min(range.end - range.start);
            parts.extend(self.pieces(&[piece], at..at + count).await?);
            range.start += count;
        }
        Ok(self.shared.pace.concat(parts).await)
    }

    /// The same range of each of the `wanted` pieces, copied where it can be and otherwise decoded.
    pub async fn pieces(&self, wanted: &[usize], range: Range<u32>) -> Result<Vec<Bytes>, JobError> {
        self.assemble(wanted, range, |offers| choice::any_way(self.source.scheme, wanted, offers)).await
    }

    /// As [`Self::pieces`], but no piece stands in for another.
    pub async fn as_stored(&self, wanted: &[usize], range: Range<u32>) -> Result<Vec<Bytes>, JobError> {
        self.assemble(wanted, range, |offers| choice::as_stored(wanted, &offers)).await
    }

    /// Where a piece is, unless its node has been slow to answer.
    pub fn prompt_address(&self, piece: usize) -> Option<&'a str> {
        self.source.pieces[piece].1.as_deref().filter(|_| self.standings.borrow()[piece].strikes == 0)
    }

    async fn assemble(
        &self,
        wanted: &[usize],
        mut range: Range<u32>,
        choose: impl Fn(Vec<Offer>) -> Option<Vec<Offer>>,
    ) -> Result<Vec<Bytes>, JobError> {
        let mut in_hand: Vec<Option<Run>> = self.source.pieces.iter().map(|_| None).collect();
        let mut parts = vec![Vec::new(); wanted.len()];
        while !range.is_empty() {
            let at = range.start;
            let chosen = choose(self.offers(&in_hand, &range)).ok_or(JobError::Unreadable { at })?;
            let unread: Vec<&Offer> = chosen.iter().filter(|offer| !offer.in_hand).collect();
            if !unread.is_empty() {
                let runs = join_all(unread.iter().map(|offer| self.read(offer, at))).await;
                unread.iter().zip(runs).for_each(|(offer, run)| in_hand[offer.piece] = run);
                continue;
            }
            let end = chosen.iter().map(|offer| offer.reach).fold(range.end, u32::min);
            let slice = |offer: &Offer| Some((offer.piece, in_hand[offer.piece].as_ref()?.slice(at..end)));
            let have: Vec<_> = chosen.iter().filter_map(slice).collect();
            for (parts, &piece) in parts.iter_mut().zip(wanted) {
                parts.push(self.derive(&have, piece).await?);
            }
            range.start = end;
        }
        Ok(join_all(parts.into_iter().map(|parts| self.shared.pace.concat(parts))).await)
    }

    fn offers(&self, in_hand: &[Option<Run>], range: &Range<u32>) -> Vec<Offer> {
        let standings = self.standings.borrow();
        let turn = self.first_turn + (range.start / STRETCH_SLOTS) as usize;
        let offer = |piece: usize| match &in_hand[piece] {
            Some(run) if run.end() > range.start => {
                Offer { piece, strikes: 0, reach: run.end(), in_hand: true }
            }
            _ => {
                let standing = &standings[piece];
                Offer { piece, strikes: standing.strikes, reach: standing.reach(range), in_hand: false }
            }
        };
        let in_turn = (turn..turn + standings.len()).map(|index| index % standings.len());
        in_turn.map(offer).filter(|offer| offer.reach > range.start).collect()
    }

    async fn derive(&self, have: &[(usize, Bytes)], wanted: usize) -> Result<Bytes, JobError> {
        match (self.source.scheme, have.iter().find(|&&(piece, _)| piece == wanted)) {
            (_, Some((_, itself))) => Ok(itself.clone()),
            (Scheme::Copies(_), None) => Ok(have[0].1.clone()),
            (Scheme::Stripe(stripe), None) => self.shared.pace.rebuild(stripe, have, wanted).await,
        }
    }

    /// Takes up an offer, and remembers how that went.
    async fn read(&self, offer: &Offer, at: u32) -> Option<Run> {
        let asked = at..offer.reach;
        let outcome = self.ask(offer, &asked).await;
        let standing = &mut self.standings.borrow_mut()[offer.piece];
        match outcome {
            Ok(_) => standing.strikes = 0,
            Err(setback) => {
                tracing::debug!(piece = %self.source.pieces[offer.piece].0, ?setback, "a job's read failed");
                standing.learn(&asked, setback);
            }
        }
        outcome.ok().map(|slots| Run { at, slots })
    }

    async fn ask(&self, offer: &Offer, range: &Range<u32>) -> Result<Bytes, Setback> {
        let Shared { host, links, pace, .. } = self.shared;
        let &(piece, Some(ref address)) = &self.source.pieces[offer.piece] else { return Err(Setback::Gone) };
        let (limit, if_late) = if offer.strikes == 0 {
            (FIRST_LIMIT, Setback::Slow)
        } else {
            host.sleep(BACKOFF.after(offer.strikes)).await;
            (LAST_LIMIT, Setback::Gone)
        };
        let count = range.end - range.start;
        let read = Read { piece, at: range.start, count, class: self.class, granule: None };
        let link = links.to(address);
        let answer = host.timeout(limit, link.call_with(&read, Bytes::new())).await;
        links.note_outcome(address, matches!(answer, Ok(Ok(_))));
        match answer.map_err(|_| if_late)? {
            Ok((Ok(()), slots)) if slots.len() as u64 == slot::bytes_of(count) => {
                match pace.first_damaged(&slots).await {
                    Some(within) => Err(Setback::Damaged { at: range.start + within }),
                    None => Ok(slots),
                }
            }
            Ok((Err(NodeError::Damaged { at }), _)) => Err(Setback::Damaged { at }),
            Ok((Err(NodeError::Short { slots }), _)) => Err(Setback::Short { slots }),
            Ok((Err(NodeError::Busy), _)) => Err(Setback::Slow),
            _ => Err(Setback::Gone),
        }
    }
}
