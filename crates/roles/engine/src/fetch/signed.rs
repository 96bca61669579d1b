//! Checks the [signatures](crate::extents::Signer) of slots that have been fetched, and reads around those that are
//! false.
//!
//! A false slot may have come from its own piece, from any that it was decoded from, or from another node's flash.
//! So every piece is asked for it, and every way to make the slot from their answers is tried.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::{join_all, try_join_all};
use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use weir_core::slot::{self, SLOT_BYTES, Tag};
use weir_core::{ExtentNumber, Scheme};
use weir_wire::node::Class;
use weir_wire::types::ExtentKey;

use super::{ExtentReader, Failure, PieceRead, ReadOptions};
use crate::extents::{ExtentLayout, Location, Signer};

const SEARCHES_AT_ONCE: usize = 16;
/// A volume logs a false slot no more often than this.
const BETWEEN_REPORTS: Duration = Duration::from_secs(1);
/// Once the true slot is known, the other pieces get this long to show which of them is false.
const AWAITED_FOR_REPORT: Duration = Duration::from_millis(50);

/// The same slot of several pieces, each with its place in the layout.
pub(super) type Answers = Vec<(usize, Bytes)>;

impl ExtentReader {
    pub fn is_signed(&self, extent: ExtentNumber) -> bool {
        self.extents.all().has_key(extent)
    }

    pub fn signing_key(&self, extent: ExtentNumber) -> Option<ExtentKey> {
        self.is_signed(extent).then(|| self.extents.all().entry(extent)?.key)?
    }

    /// Takes intact slots of a signed extent, which should be those with these `numbers`. Returns the true ones, plain.
    pub async fn made_plain(
        &self,
        extent: ExtentNumber,
        numbers: Vec<u32>,
        slots: Bytes,
        class: Class,
    ) -> Result<Bytes, Failure> {
        let (signer, creator, bytes) =
            (self.signer_of(extent)?, self.extents.creator_of(extent), slots.len());
        assert_eq!(numbers.len() * SLOT_BYTES, bytes, "every slot is checked");
        let check = move || {
            let mut slots = BytesMut::from(slots);
            let each = numbers.into_iter().zip(slots.chunks_mut(SLOT_BYTES)).enumerate();
            let false_slots = each.filter_map(|(nth, (number, slot))| {
                (!signer.make_plain(number, creator, slot)).then_some((nth, number))
            });
            (Vec::from_iter(false_slots), slots)
        };
        let (false_slots, mut slots) = self.host().offload_if_large(bytes, check).await;
        if false_slots.is_empty() {
            return Ok(slots.freeze());
        }
        let search = async |(nth, number): (usize, u32)| {
            let found = Box::pin(self.find_true_slot(Location::new(extent, number), class)).await;
            found.map(|slot| (nth, slot))
        };
        let mut searches = stream::iter(false_slots).map(search).buffer_unordered(SEARCHES_AT_ONCE);
        while let Some((nth, slot)) = searches.try_next().await? {
            slots[nth * SLOT_BYTES..][..SLOT_BYTES].copy_from_slice(&slot);
        }
        Ok(slots.freeze())
    }

    /// Does the same for tags alone. The slots from the first to the last that their tags do not prove are read whole.
    pub(super) async fn tags_made_plain(
        &self,
        first: Location,
        tags: Bytes,
        options: ReadOptions,
    ) -> Result<Bytes, Failure> {
        let (signer, creator) = (self.signer_of(first.extent())?, self.creator_of(first));
        let mut tags: Vec<Tag> = tags.as_chunks().0.to_vec();
        let unproven = (0..).zip(&mut tags).filter_map(|(nth, tag)| {
            (!signer.make_tag_plain(first.slot() + nth, creator, tag)).then_some(nth)
        });
        let unproven: Vec<u32> = unproven.collect();
        if let Some((&from, &to)) = unproven.first().zip(unproven.last()) {
            let slots = self
                .fetch(first.plus(from), to + 1 - from, ReadOptions { only_tags: false, ..options })
                .await?;
            tags[from as usize..=to as usize].copy_from_slice(&slot::tags_of(&slots));
        }
        Ok(tags.into_flattened().into())
    }

    fn signer_of(&self, extent: ExtentNumber) -> Result<Signer, Failure> {
        self.signing_key(extent).map(Signer::new).ok_or(Failure::Gone)
    }

    async fn find_true_slot(&self, at: Location, class: Class) -> Result<BytesMut, Failure> {
        self.load_bitmap(at.extent()).await?;
        let own = self.piece_read(at, 1, ReadOptions::plain(class))?;
        let layout = self.extents.get(at.extent()).ok_or(Failure::Gone)?.layout;
        let (signer, creator, scheme) = (self.signer_of(at.extent())?, self.creator_of(at), layout.scheme());
        let mut reads = self.peers_of(&layout, &own);
        reads.push(own.clone());
        let ask = async |read: &PieceRead| (read.index, self.final_wait(read, read.run()).await);
        let mut unanswered = FuturesUnordered::from_iter(reads.iter().map(ask));

        let (mut answers, mut worst, mut found) = (Answers::new(), Failure::Damaged, None);
        while found.is_none()
            && let Some((index, answer)) = unanswered.next().await
        {
            match answer {
                Ok(slot) => answers.push((index, slot)),
                Err(failure) => {
                    worst = worst.max(failure);
                    continue;
                }
            }
            found = choices_with_last(scheme, own.index, &answers).find_map(|chosen| {
                let mut slot = BytesMut::from(derive(scheme, &chosen, own.index)?);
                signer.make_plain(at.slot(), creator, &mut slot).then_some((slot, chosen))
            });
        }

        if self.is_time_to_report() {
            while let Ok(Some((index, answer))) =
                self.host().timeout(AWAITED_FOR_REPORT, unanswered.next()).await
            {
                answers.extend(answer.ok().map(|slot| (index, slot)));
            }
            let differs = |(index, slot): &&(usize, Bytes)| match &found {
                Some((_, chosen)) => derive(scheme, chosen, *index).is_some_and(|right| right != slot),
                None => true,
            };
            let name = |&(index, _): &(usize, Bytes)| self.nodes().get(layout.pieces()[index].node).name();
            tracing::error!(
                volume = self.ownership.info.name,
                ?at,
                suspects = Vec::from_iter(answers.iter().filter(differs).map(name)).join(", "),
                is_read_around = found.is_some(),
                "a node has served a false slot"
            );
        }
        found.map(|(slot, _)| slot).ok_or(worst)
    }

    /// Asks every piece for the `count` slots of a squeezed extent's bitmap, and leaves out each in turn.
    pub(super) async fn find_true_bitmap(
        &self,
        number: ExtentNumber,
        extent: &ExtentLayout,
        count: u32,
        is_true: impl Fn(&[u8]) -> bool,
    ) -> Result<Bytes, Failure> {
        let (scheme, options) =
            (extent.layout.scheme(), ReadOptions::plain(Class::Client).by_place(extent.shape()));
        let ask = async |read: PieceRead| (read.index, self.final_wait(&read, read.run()).await);
        let ask_all = async |place| {
            let own = self.piece_read(Location::new(number, place), 1, options)?;
            let peers = self.peers_of(&self.extent_for(Location::new(number, place), &own)?.layout, &own);
            Ok::<_, Failure>((own.index, join_all(peers.into_iter().chain([own]).map(ask)).await))
        };
        let rows = try_join_all((0..count).map(ask_all)).await?;
        if self.extents.get(number).as_ref() != Some(extent) {
            return Err(Failure::Gone);
        }
        let without = |liar: usize| {
            let slots = rows.iter().map(|(own, answers)| {
                let others = answers.iter().filter(|(index, _)| *index != liar);
                let others = others.filter_map(|(index, answer)| Some((*index, answer.clone().ok()?)));
                derive(scheme, &others.collect(), *own)
            });
            let slots = slots.collect::<Option<Vec<Bytes>>>()?.concat();
            is_true(&slots).then(|| Bytes::from(slots))
        };
        let found = (0..scheme.width()).find_map(without);
        if self.is_time_to_report() {
            let (volume, is_read_around) = (&self.ownership.info.name, found.is_some());
            tracing::error!(volume, extent = %number, is_read_around, "a node has served a false bitmap");
        }
        let failures =
            rows.iter().flat_map(|(_, answers)| answers).filter_map(|(_, answer)| answer.clone().err());
        found.ok_or(failures.fold(Failure::Damaged, Failure::max))
    }

    fn is_time_to_report(&self) -> bool {
        let now = self.host().now();
        let is_time = self.reported_false_slot_at.get().is_none_or(|last| now - last >= BETWEEN_REPORTS);
        if is_time {
            self.reported_false_slot_at.set(Some(now));
        }
        is_time
    }
}

/// Returns each set of answers that includes the last, and from which the piece at `wanted` can be made.
fn choices_with_last(scheme: Scheme, wanted: usize, answers: &Answers) -> impl Iterator<Item = Answers> {
    let (last, earlier) = answers.split_last().expect("there is an answer");
    let others = Vec::from_iter(earlier.iter().filter(|(index, _)| *index != wanted));
    let needed = if last.0 == wanted { 0 } else { scheme.data_pieces() as u32 - 1 };
    let sets = (0..1u32 << others.len()).filter(move |set| set.count_ones() == needed);
    sets.map(move |set| {
        let members = others.iter().enumerate().filter(|(nth, _)| set >> nth & 1 == 1);
        members.map(|(_, &answer)| answer).chain([last]).cloned().collect()
    })
}

/// Returns the slot that the piece at `wanted` has if the `chosen` answers are true, provided that they are enough.
pub(super) fn derive(scheme: Scheme, chosen: &Answers, wanted: usize) -> Option<Bytes> {
    match (scheme, chosen.iter().find(|(index, _)| *index == wanted)) {
        (_, Some((_, itself))) => Some(itself.clone()),
        (Scheme::Copies(_), None) => Some(chosen.first()?.1.clone()),
        (Scheme::Stripe(stripe), None) => weir_erasure::rebuild(stripe, chosen, wanted).ok(),
    }
}
