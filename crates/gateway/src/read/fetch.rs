//! Getting slots from the one piece that a healthy read touches.

use std::future::ready;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Either, try_join_all};
use weir_core::slot::are_intact;
use weir_core::{ExtentNumber, Geometry, Heat};
use weir_wire::node::{Class, Granule, NodeError, Read, ReadTags};
use weir_wire::rpc::{Call, LinkError, Pending};

use super::home::{Home, home_of};
use crate::cell::Node;
use crate::map::Location;
use crate::volume::Volume;

/// Two seeks of the slowest kind.
pub(super) const LATE_AFTER: Duration = Duration::from_millis(30);
/// Long reads are cut up at multiples of this, which a full row of a stripe is too.
const SLICE_SLOTS: u32 = Geometry::UNIT_SLOTS;
/// How far a granule's members may lie to either side of the slot that is read.
const REACH: u32 = u32::BITS / 2;

/// Ordered by how much hope there is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Failure {
    /// Every piece that was asked said that it does not have the slots.
    Gone,
    Damaged,
    /// Some piece that may have them did not answer.
    OutOfReach,
}

#[derive(Clone, Copy)]
pub struct ReadOptions {
    pub class: Class,
    /// A cold read promotes nothing.
    pub heat: Heat,
    /// Where in the volume it is, unless it is cold or no block.
    pub block: u64,
    /// Bit [`REACH`] is the first slot that is read.
    neighbours: u32,
    /// Counts on from the nearest copy, for a long read that is spread over them all.
    turn: u32,
    only_tags: bool,
}

impl ReadOptions {
    pub fn plain(class: Class) -> Self {
        Self { class, heat: Heat::COLD, block: 0, neighbours: 0, turn: 0, only_tags: false }
    }

    pub fn in_turn(turn: u32) -> Self {
        Self { turn, ..Self::plain(Class::Client) }
    }

    /// What is fetched is then the slots' tags, one after another.
    pub fn only_tags(self) -> Self {
        Self { only_tags: true, ..self }
    }

    pub(super) fn as_repair(self) -> Self {
        Self { only_tags: self.only_tags, ..Self::plain(Class::Repair) }
    }

    pub fn map_page(heat: Heat, class: Class) -> Self {
        Self { heat, ..Self::plain(class) }
    }

    pub(super) fn add_neighbour(&mut self, first: Location, other: Location) {
        let bit = (other.slot() + REACH).checked_sub(first.slot());
        self.neighbours |= bit.and_then(|bit| 1u32.checked_shl(bit)).unwrap_or(0);
    }
}

/// A read of one piece.
#[derive(Clone)]
pub(super) struct PieceRead {
    /// The piece's place in the layout.
    pub index: usize,
    pub node: Rc<Node>,
    pub read: Read,
    /// As in its [`ReadOptions`].
    pub block: u64,
    pub only_tags: bool,
}

impl PieceRead {
    /// It is sent at once.
    pub fn run(&self) -> impl Future<Output = Result<Bytes, Failure>> + use<> {
        let (node, read) = (self.node.clone(), self.read);
        if self.only_tags {
            Either::Left(self.send(&ReadTags(read)).map(move |answer| match answer {
                Ok((Ok(tags), _)) if tags.len() == read.count as usize => Ok(tags.into_flattened().into()),
                other => Err(failure_of(&node, other)),
            }))
        } else {
            Either::Right(self.send(&read).map(move |answer| match answer {
                Ok((Ok(()), slots)) if are_intact(&slots, read.count) => Ok(slots),
                other => Err(failure_of(&node, other)),
            }))
        }
    }

    fn send<C: Call>(&self, call: &C) -> Pending<C> {
        let send = if self.read.class == Class::Client { Node::call } else { Node::call_in_bulk };
        send(&self.node, call, Bytes::new())
    }
}

fn failure_of<T>(node: &Rc<Node>, answer: Result<(Result<T, NodeError>, Bytes), LinkError>) -> Failure {
    match answer {
        Ok((Err(NodeError::Absent | NodeError::Short { .. }), _)) => Failure::Gone,
        Ok((Err(NodeError::Damaged { .. }), _)) => Failure::Damaged,
        Ok(_) => Failure::OutOfReach,
        Err(_) if node.is_forgotten() => Failure::Gone,
        Err(_) => {
            node.lost_contact();
            Failure::OutOfReach
        }
    }
}

pub fn slices_of(extent: ExtentNumber, slots: Range<u32>) -> impl Iterator<Item = (Location, u32)> {
    slots
        .clone()
        .step_by(SLICE_SLOTS as usize)
        .map(move |at| (Location::new(extent, at), SLICE_SLOTS.min(slots.end - at)))
}

impl Volume {
    /// One attempt, by every way that there is. The slots have been checked.
    pub async fn fetch(&self, first: Location, count: u32, want: ReadOptions) -> Result<Bytes, Failure> {
        let piece_read = self.piece_read(first, count, want)?;
        if piece_read.read.count < count {
            return Box::pin(self.fetch_in_two(first, piece_read.read.count, count, want)).await;
        }
        self.cell.nodes.note_read();
        let outcome = if piece_read.node.is_ejected() {
            Box::pin(self.read_around(first, &piece_read)).await
        } else if self.is_worth_a_race(first, &piece_read) {
            Box::pin(self.read_both_ways(first, &piece_read, pin!(piece_read.run()), ready(()))).await
        } else {
            let mut direct = pin!(piece_read.run());
            match self.host().timeout(LATE_AFTER, &mut direct).await {
                Ok(Ok(slots)) => return Ok(slots),
                Ok(Err(failure)) => {
                    Box::pin(self.read_instead(first, &piece_read)).await.map_err(|other| other.max(failure))
                }
                Err(_) => Box::pin(self.read_late(first, &piece_read, direct)).await,
            }
        };
        match outcome {
            // Each piece may be damaged or short in a different place.
            Err(Failure::Damaged) if count > 1 => {
                Box::pin(self.fetch_in_two(first, count / 2, count, want)).await
            }
            outcome => outcome,
        }
    }

    async fn fetch_in_two(
        &self,
        first: Location,
        cut: u32,
        count: u32,
        want: ReadOptions,
    ) -> Result<Bytes, Failure> {
        let rest = ReadOptions { neighbours: want.neighbours.checked_shr(cut).unwrap_or(0), ..want };
        let halves = [self.fetch(first, cut, want), self.fetch(first.plus(cut), count - cut, rest)];
        Ok(try_join_all(halves).await?.concat().into())
    }

    /// It may be for fewer slots than were wanted, where they go on in another piece.
    pub(super) fn piece_read(
        &self,
        first: Location,
        count: u32,
        want: ReadOptions,
    ) -> Result<PieceRead, Failure> {
        let known = self.extents.get(first.extent()).ok_or(Failure::Gone)?;
        let Home { index, piece, node, at, in_order } =
            home_of(&known, first.slot(), want.turn, &self.cell.nodes).ok_or(Failure::Gone)?;
        let granule = (want.heat > Heat::COLD).then(|| {
            let (before, after) =
                ((first.slot() - in_order.start).min(REACH), (in_order.end - first.slot()).min(REACH));
            let members = (want.neighbours >> (REACH - before)) & (u32::MAX >> (u32::BITS - before - after));
            Granule { heat: want.heat, first: at - before, members }
        });
        let count = count.min(in_order.end - first.slot());
        Ok(PieceRead {
            index,
            node,
            read: Read { piece, at, count, class: want.class, granule },
            block: want.block,
            only_tags: want.only_tags,
        })
    }
}
