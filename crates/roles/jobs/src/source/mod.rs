//! Reads a sealed extent from whichever pieces can supply each slot of it.
//!
//! Pieces may be absent, short, slow or damaged in different places. A slot is readable if one copy has it, or
//! k pieces of a stripe. Every slot that leaves here has been verified.

mod choice;
mod compared;

use std::cell::RefCell;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use weir_core::{Geometry, PieceId, Scheme, slot};
use weir_host::Backoff;
use weir_wire::node::{Class, CrossCheck, Flow, JobError, MAX_CALL_SLOTS, NodeError, Read, Source};

use self::choice::{Candidate, PieceState, ReadError};
use self::compared::ComparedRow;
use crate::compute::{concat, derive, verified};
use crate::peers::{Contact, LAST_TIMEOUT, PeerError};
use crate::shared::Shared;
use crate::window::{PLACE_KEPT_FOR, Place};

/// The timeout of a first read, after which another piece is tried.
const FIRST_TIMEOUT: Duration = Duration::from_secs(3);
const BACKOFF: Backoff = Backoff { first: Duration::from_millis(10), longest: Duration::from_secs(3) };
/// The job moves on to the next piece after this many slots. It is large because a read that continues the
/// last one costs no seek.
const STRETCH_SLOTS: u32 = 4096;

pub struct Reader<'a> {
    shared: &'a Shared,
    source: &'a Source,
    class: Class,
    flow: Flow,
    states: RefCell<Vec<PieceState>>,
    /// The piece to start with. It is drawn at random, which spreads jobs over the pieces.
    first_piece: usize,
    /// A reader that believes no single piece keeps here the row that it has last compared.
    compared: Option<RefCell<ComparedRow>>,
    cross_check: Option<CrossCheck>,
    /// A reader that marks lost slots does so without an answer about these pieces.
    absent: Option<&'a [PieceId]>,
}

/// Slots that have been read from one piece, and have yet to be verified.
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
        shared.peers.use_relays(&source.relays);
        Self::for_flow(shared, source, class, Flow::default())
    }

    /// Makes a reader for a client's flow. It keeps the relays that the controller last named.
    pub fn for_flow(shared: &'a Shared, source: &'a Source, class: Class, flow: Flow) -> Self {
        let state = |place| {
            let node = Contact::of_piece(source, place);
            let mut state = PieceState::new(node.is_some());
            state.failures = node.is_some_and(|node| shared.peers.is_avoided(node)).into();
            state
        };
        let states = (0..source.pieces.len()).map(state).collect();
        let first_piece = (shared.host.random() % source.pieces.len() as u64) as usize;
        Self {
            shared,
            source,
            class,
            flow,
            states: RefCell::new(states),
            first_piece,
            compared: None,
            cross_check: None,
            absent: None,
        }
    }

    /// If asked to, the reader returns only what all the pieces on offer agree on.
    pub fn comparing_pieces(self, is_asked_to: bool) -> Self {
        Self { compared: is_asked_to.then(RefCell::default), ..self }
    }

    /// If asked to, the reader reads a piece more than it needs wherever it can, and fails if that disagrees.
    pub fn with_cross_check(self, cross_check: Option<CrossCheck>) -> Self {
        Self { cross_check, ..self }
    }

    /// The reader then returns a mark for each slot that [is lost](Self::is_lost), and does not fail.
    pub fn marking_losses(self, absent: &'a [PieceId]) -> Self {
        Self { absent: Some(absent), ..self }
    }

    /// Reads slots of the extent, whatever its scheme.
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
        Ok(concat(parts))
    }

    /// Reads the same range of each of the `wanted` pieces, decoding it where it cannot be copied.
    pub async fn pieces(&self, wanted: &[usize], range: Range<u32>) -> Result<Vec<Bytes>, JobError> {
        if let Some(last) = &self.compared {
            return self.compared_pieces(last, wanted, range).await;
        }
        let scheme = self.source.scheme;
        self.assemble(wanted, range, true, |candidates| {
            let cross_checked = self
                .cross_check
                .and_then(|cross_check| choice::with_cross_check(scheme, cross_check, &candidates));
            let is_awaited = self.cross_check == Some(CrossCheck::Awaited)
                && self.states.borrow().iter().any(|state| state.is_silent);
            cross_checked.or_else(|| choice::best_sources(scheme, wanted, candidates).filter(|_| !is_awaited))
        })
        .await
    }

    /// Like [`Self::pieces`], but reads only the `wanted` pieces themselves.
    pub async fn as_stored(&self, wanted: &[usize], range: Range<u32>) -> Result<Vec<Bytes>, JobError> {
        self.assemble(wanted, range, false, |candidates| choice::as_stored(wanted, &candidates)).await
    }

    /// Returns the positions of the pieces that may be read, in the order in which to ask them.
    pub fn readable_places(&self) -> Vec<usize> {
        let mut candidates =
            self.candidates(&Vec::from_iter(self.source.pieces.iter().map(|_| None)), &(0..1));
        candidates.sort_by_key(|candidate| candidate.failures);
        candidates.iter().map(|candidate| candidate.piece).collect()
    }

    /// Returns a piece's node, unless it has been slow to answer or cannot be called directly.
    pub fn responsive_node(&self, piece: usize) -> Option<Contact<'a>> {
        Contact::of_piece(self.source, piece).filter(|&node| !self.shared.peers.is_avoided(node))
    }

    /// Unless it `may_choose` other pieces than those that are wanted, it waits for those.
    async fn assemble(
        &self,
        wanted: &[usize],
        mut range: Range<u32>,
        may_choose: bool,
        choose: impl Fn(Vec<Candidate>) -> Option<Vec<Candidate>>,
    ) -> Result<Vec<Bytes>, JobError> {
        let mut buffered: Vec<Option<Run>> = self.source.pieces.iter().map(|_| None).collect();
        let mut parts = vec![Vec::new(); wanted.len()];
        let (mut last_lost, mut step_end) = (None, 0);
        while !range.is_empty() {
            let at = range.start;
            if at >= step_end {
                step_end = range.end.min(at.saturating_add(self.step()));
            }
            // Damage comes in runs, and a node reads all that it is asked for before it names the first bad slot.
            let asked = if last_lost.is_some_and(|last| last + 1 == at) { at..at + 1 } else { at..step_end };
            let candidates = self.candidates(&buffered, &asked);
            if self.is_lost(at, wanted, &candidates) {
                let mut mark = BytesMut::new();
                slot::push(&mut mark, &[], slot::LOST);
                parts.iter_mut().for_each(|parts| parts.push(mark.clone().freeze()));
                (last_lost, range.start) = (Some(at), at + 1);
                continue;
            }
            let chosen = choose(candidates).ok_or_else(|| self.why_unreadable(at))?;
            let unread: Vec<&Candidate> = chosen.iter().filter(|candidate| !candidate.buffered).collect();
            if !unread.is_empty() {
                let runs =
                    join_all(unread.iter().map(|candidate| self.read(candidate, at, may_choose))).await;
                unread.iter().zip(runs).for_each(|(candidate, run)| buffered[candidate.piece] = run);
                continue;
            }
            let end = chosen.iter().map(|candidate| candidate.reach).fold(range.end, u32::min);
            let slice = |candidate: &Candidate| {
                Some((candidate.piece, buffered[candidate.piece].as_ref()?.slice(at..end)))
            };
            let have: Vec<_> = chosen.iter().filter_map(slice).collect();
            let is_as_stored = self.cross_check.is_none() && have.iter().map(|(piece, _)| piece).eq(wanted);
            let derived =
                if is_as_stored { verified(&have) } else { derive(self.source.scheme, &have, wanted) };
            if derived.is_err() && self.rule_out_damage(&have, at..end, &mut buffered) {
                continue;
            }
            parts.iter_mut().zip(derived?).for_each(|(parts, slots)| parts.push(slots));
            range.start = end;
        }
        Ok(parts.into_iter().map(concat).collect())
    }

    /// Returns how many slots to ask of a piece at once.
    fn step(&self) -> u32 {
        let Shared { host, peers } = self.shared;
        if self.class == Class::Client { u32::MAX } else { peers.window.step(host.now()) }
    }

    /// Returns whether any of these slots is damaged. They are not checked as they arrive, since decoding reads them anyway.
    fn rule_out_damage(
        &self,
        have: &[(usize, Bytes)],
        range: Range<u32>,
        buffered: &mut [Option<Run>],
    ) -> bool {
        let mut has_found = false;
        for (piece, slots) in have {
            if let Some(within) = slot::first_damaged(slots) {
                let error = ReadError::Damaged { at: range.start + within as u32 };
                self.states.borrow_mut()[*piece].learn(&range, error);
                (buffered[*piece], has_found) = (None, true);
            }
        }
        has_found
    }

    /// Whether to give up a slot. Only damage counts against a piece that should be there, and no silence or error does.
    fn is_lost(&self, at: u32, wanted: &[usize], candidates: &[Candidate]) -> bool {
        let Some(absent) = self.absent else { return false };
        let states = self.states.borrow();
        let mut pieces = self.source.pieces.iter().zip(states.iter());
        pieces.all(|((piece, _), state)| absent.contains(piece) || !state.is_given_up_at(at))
            && choice::best_sources(self.source.scheme, wanted, candidates.to_vec()).is_none()
    }

    fn why_unreadable(&self, at: u32) -> JobError {
        match self.states.borrow().iter().position(|state| state.is_unreachable) {
            Some(piece) => JobError::Unreachable { piece: self.source.pieces[piece].0 },
            None => JobError::Unreadable { at },
        }
    }

    fn candidates(&self, buffered: &[Option<Run>], range: &Range<u32>) -> Vec<Candidate> {
        let states = self.states.borrow();
        let turn = self.first_piece + (range.start / STRETCH_SLOTS) as usize;
        let candidate = |piece: usize| match &buffered[piece] {
            Some(run) if run.end() > range.start => {
                Candidate { piece, failures: 0, reach: run.end(), buffered: true }
            }
            _ => {
                let state = &states[piece];
                Candidate { piece, failures: state.failures, reach: state.reach(range), buffered: false }
            }
        };
        let in_turn = (turn..turn + states.len()).map(|index| index % states.len());
        in_turn.map(candidate).filter(|candidate| candidate.reach > range.start).collect()
    }

    /// Reads from a candidate, and remembers how that went.
    async fn read(&self, candidate: &Candidate, at: u32, may_choose: bool) -> Option<Run> {
        let asked = at..candidate.reach;
        let outcome = self.ask(candidate, &asked, may_choose).await;
        let state = &mut self.states.borrow_mut()[candidate.piece];
        match outcome {
            Ok(_) => state.failures = 0,
            Err(error) => {
                tracing::debug!(piece = %self.source.pieces[candidate.piece].0, ?error, "a job's read failed");
                state.learn(&asked, error);
            }
        }
        outcome.ok().map(|slots| Run { at, slots })
    }

    async fn ask(
        &self,
        candidate: &Candidate,
        range: &Range<u32>,
        may_choose: bool,
    ) -> Result<Bytes, ReadError> {
        let Shared { host, peers } = self.shared;
        let (piece, _) = self.source.pieces[candidate.piece];
        let Some(node) = Contact::of_piece(self.source, candidate.piece) else {
            return Err(ReadError::Gone);
        };
        let offered = self.source.pieces.iter().filter(|(_, address)| address.is_some()).count();
        let has_other = may_choose && offered > self.source.scheme.data_pieces();
        let (limit, if_late) = if candidate.failures == 0 {
            // Giving up on a piece that nothing can replace would only have a busy disk read it twice.
            (if has_other { FIRST_TIMEOUT } else { LAST_TIMEOUT }, ReadError::Slow)
        } else {
            host.sleep(BACKOFF.after(candidate.failures)).await;
            (LAST_TIMEOUT, ReadError::Silent)
        };
        let count = range.end - range.start;
        let read =
            Read { piece, at: range.start, count, class: self.class, flow: self.flow, promotion: None };
        let mut place =
            if self.class == Class::Client { None } else { Some(peers.window.enter(count).await) };
        let sent_at = host.now();
        let mut answer = pin!(peers.call(node, &read, Bytes::new(), limit));
        let answer = match host.timeout(PLACE_KEPT_FOR, &mut answer).await {
            Ok(answer) => answer,
            Err(_) => {
                place.iter_mut().for_each(Place::make_way);
                answer.await
            }
        };
        if let (Some(place), Ok((Ok(served), _))) = (place, &answer) {
            place.leave_after((host.now() - sent_at).saturating_sub(served.took), host.now());
        }
        match answer {
            Ok((Ok(_), slots)) if slots.len() as u64 == slot::bytes_of(count) => Ok(slots),
            Ok((Err(NodeError::Damaged { at }), _)) => Err(ReadError::Damaged { at }),
            Ok((Err(NodeError::Short { slots }), _)) => Err(ReadError::Short { slots }),
            Ok((Err(NodeError::Busy), _)) => Err(ReadError::Slow),
            Err(PeerError::Late | PeerError::Broken) => Err(if_late),
            Err(PeerError::Unreachable) => Err(ReadError::Unreachable),
            Ok(_) => Err(ReadError::Gone),
        }
    }
}
