//! Reads slots that have no signatures, in a cluster that does not believe its nodes.
//!
//! Every piece is asked. Slots are true once one piece more than it takes to make them agrees, since one liar then leaves
//! enough honest ones. If no more pieces are at hand than it takes, they are believed: a liar would be one failure more
//! than the policy survives. If the pieces disagree and none is outvoted, the read waits, so nothing is given up for lost.
//! What is read in the background is stored again with a signature, so that always waits for pieces that agree.

use bytes::Bytes;
use futures::future::{Either, join_all, pending, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use weir_core::{ExtentNumber, Scheme, slot};
use weir_wire::node::Class;
use weir_wire::warning;

use super::signed::{Answers, derive};
use super::{ExtentReader, Failure, PieceRead, ReadOptions};
use crate::extents::Location;

impl ExtentReader {
    pub fn must_compare(&self, extent: ExtentNumber) -> bool {
        self.ownership.cell.distrusts_nodes && !self.is_signed(extent)
    }

    /// Takes the place of `own`, which is the plan for a read of these slots.
    pub(super) async fn read_compared(
        &self,
        first: Location,
        own: PieceRead,
        options: ReadOptions,
    ) -> Result<Bytes, Failure> {
        let (layout, own) = (self.extent_for(first, &own)?.layout, PieceRead { only_tags: false, ..own });
        let (scheme, count, mut reads) = (layout.scheme(), own.read.count, self.peers_of(&layout, &own));
        reads.iter_mut().for_each(|peer| peer.read.promotion = None);
        let made_from = |answers: &Answers| {
            let slots = derive(scheme, answers, own.index).ok_or(Failure::Damaged)?;
            Ok(if options.only_tags { slot::tags_of(&slots).into_flattened().into() } else { slots })
        };
        // The piece that has the slots is enough by itself.
        let are_just_enough = |answers: &Answers| match answers.iter().any(|&(index, _)| index == own.index) {
            true => answers.len() <= scheme.data_pieces(),
            false => answers.len() == scheme.data_pieces(),
        };
        let (mut answers, mut failures) = (Answers::new(), Vec::new());
        reads.push(own.clone());
        let ask = async |read: &PieceRead| (read.index, self.final_wait(read, read.run()).await);
        let mut unanswered = FuturesUnordered::from_iter(reads.iter().map(ask));
        let mut awaited = Vec::from_iter(&reads);
        while !awaited.is_empty() {
            let suffices = are_just_enough(&answers);
            let are_the_rest_away = async {
                if suffices {
                    _ = join_all(awaited.iter().map(|it| self.until_away(it))).await
                } else {
                    pending().await
                }
            };
            let next = select(unanswered.next(), Box::pin(are_the_rest_away)).map(|first| match first {
                Either::Left((answer, _)) => answer,
                Either::Right(_) => None,
            });
            let Some((index, answer)) = next.await else { break };
            awaited.retain(|it| it.index != index);
            match answer {
                Ok(slots) => answers.push((index, slots)),
                Err(failure) => failures.push(failure),
            }
            if let Some(agreeing) = agreeing(scheme, &answers) {
                return made_from(&agreeing);
            }
        }
        // The other pieces may have been deleted, because the extent has a new layout.
        (self.extent_for(first, &own)?.layout == layout).then_some(()).ok_or(Failure::Gone)?;
        if count > 1 && failures.contains(&Failure::Damaged) {
            return Box::pin(self.fetch_in_two(first, count / 2, count, options)).await;
        }
        if are_just_enough(&answers) {
            return if options.class == Class::Background {
                Err(Failure::OutOfReach)
            } else {
                made_from(&answers)
            };
        }
        if answers.len() < scheme.data_pieces() {
            return Err(failures.into_iter().fold(Failure::Gone, Failure::max));
        }
        let mut nodes =
            Vec::from_iter(answers.iter().map(|it| self.nodes().get(layout.pieces()[it.0].node).name()));
        nodes.sort();
        self.ownership.report_wait(warning!(
            ReadsWait,
            "has reads waiting, since {} disagree about data without signatures: start any node that is away, or stop the \
             one that is not to be believed",
            nodes.join(", ")
        ));
        Err(Failure::Disputed)
    }

    /// Returns once the read's node, or the disk that it waits for, counts as having failed.
    async fn until_away(&self, read: &PieceRead) {
        if !read.node.is_ejected() {
            read.node.while_responsive(self.until_stuck(read)).await;
        }
    }
}

/// Returns answers that bear each other out: all, or all but one.
fn agreeing(scheme: Scheme, answers: &Answers) -> Option<Answers> {
    let without = |left_out: usize| {
        let kept = answers.iter().enumerate().filter(|&(nth, _)| nth != left_out);
        let mut chosen =
            Answers::from_iter(kept.map(|(_, answer)| answer.clone()).take(scheme.data_pieces() + 1));
        let (index, slots) = chosen.pop().filter(|_| chosen.len() == scheme.data_pieces())?;
        (derive(scheme, &chosen, index)? == slots).then_some(chosen)
    };
    (0..=answers.len()).rev().find_map(without)
}
