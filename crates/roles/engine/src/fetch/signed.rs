//! Checks the [signatures](weir_format::protection) of slots that have been fetched, and reads around those that are
//! false.
//!
//! A false slot may have come from its own piece, from any that it was decoded from, or from another node's flash.
//! So every piece is asked for it, and every way to make the slot from their answers is tried.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::{join_all, try_join_all};
use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use weir_core::compat::Gate;
use weir_core::slot::{self, SLOT_BYTES, Tag};
use weir_core::{ExtentNumber, Scheme};
use weir_format::protection::{ExtentKey, FalseSlots, Protection, Revealed};
use weir_wire::control::ReportUnsigned;
use weir_wire::node::Class;

use super::{ExtentReader, Failure, PieceRead, ReadOptions};
use crate::extents::{ExtentLayout, Location};

const SEARCHES_AT_ONCE: usize = 16;
/// A volume logs a false slot no more often than this.
const BETWEEN_REPORTS: Duration = Duration::from_secs(1);
/// Once the true slot is known, the other pieces get this long to show which of them is false.
const AWAITED_FOR_REPORT: Duration = Duration::from_millis(50);

/// The same slot of several pieces, each with its place in the layout.
pub(super) type Answers = Vec<(usize, Bytes)>;

impl ExtentReader {
    /// Take this before a read is sent, and give it to [`Self::reveal`].
    pub fn key_of_extent(&self, extent: ExtentNumber) -> Option<ExtentKey> {
        self.is_signed(extent).then(|| self.extents.all().entry(extent)?.key)?
    }

    pub(super) fn is_signed(&self, extent: ExtentNumber) -> bool {
        self.extents.all().has_key(extent)
    }

    /// Takes intact slots, which should be those with these `numbers`, and reads around any that are false.
    pub async fn reveal(
        &self,
        extent: ExtentNumber,
        key: Option<ExtentKey>,
        numbers: impl Iterator<Item = u32>,
        stored: Bytes,
        class: Class,
    ) -> Result<Revealed, Failure> {
        let protection = self.protection_of(extent, key)?;
        if protection.is_signed() {
            return Box::pin(self.reveal_signed(extent, protection, numbers.collect(), stored, class)).await;
        }
        // The extent may have been salvaged during the read.
        if stored.chunks(SLOT_BYTES).any(slot::is_lost) {
            return Err(Failure::Damaged);
        }
        protection.reveal(self.extents.creator_of(extent), numbers, stored).map_err(|_| Failure::Damaged)
    }

    async fn reveal_signed(
        &self,
        extent: ExtentNumber,
        protection: Protection,
        numbers: Vec<u32>,
        stored: Bytes,
        class: Class,
    ) -> Result<Revealed, Failure> {
        let (creator, bytes) = (self.extents.creator_of(extent), stored.len());
        let check =
            move || (protection.reveal(creator, numbers.iter().copied(), stored), protection, numbers);
        let (outcome, protection, numbers) = self.host().offload_if_large(bytes, check).await;
        let FalseSlots { stored, positions } = match outcome {
            Ok(revealed) => return Ok(revealed),
            Err(false_slots) => false_slots,
        };
        let search = async |nth: usize| {
            let at = Location::new(extent, numbers[nth]);
            Box::pin(self.find_true_slot(at, &protection, class)).await.map(|slot| (nth, slot))
        };
        let mut searches = stream::iter(positions).map(search).buffer_unordered(SEARCHES_AT_ONCE);
        let mut mended = BytesMut::from(stored);
        while let Some((nth, slot)) = searches.try_next().await? {
            mended[nth * SLOT_BYTES..][..SLOT_BYTES].copy_from_slice(&slot);
        }
        protection.reveal(creator, numbers.iter().copied(), mended.freeze()).map_err(|_| Failure::Damaged)
    }

    /// Does the same for tags alone. The slots from the first to the last that their tags do not prove are read whole.
    pub(super) async fn reveal_tags(
        &self,
        first: Location,
        key: Option<ExtentKey>,
        stored: &[Tag],
        options: ReadOptions,
    ) -> Result<Vec<Tag>, Failure> {
        let (protection, creator) = (self.protection_of(first.extent(), key)?, self.creator_of(first));
        let reveal = |(number, &tag)| protection.reveal_tag(creator, number, tag);
        let mut tags = Vec::from_iter((first.slot()..).zip(stored).map(reveal));
        if let Some((from, to)) =
            tags.iter().position(Option::is_none).zip(tags.iter().rposition(Option::is_none))
        {
            let slots =
                Box::pin(self.fetch(first.plus(from as u32), (to + 1 - from) as u32, options)).await?;
            (0..).zip(&mut tags[from..=to]).for_each(|(nth, tag)| *tag = Some(slots.tag(nth)));
        }
        // The extent may have been salvaged during the read.
        tags.into_iter().map(|tag| tag.filter(|tag| *tag != slot::LOST).ok_or(Failure::Damaged)).collect()
    }

    /// Fails unless the extent still has the `key` that it had when the read began. If it has been given signatures since,
    /// the slots may be from either layout.
    fn protection_of(&self, extent: ExtentNumber, key: Option<ExtentKey>) -> Result<Protection, Failure> {
        (self.key_of_extent(extent) == key).then(|| Protection::of(key)).ok_or(Failure::Gone)
    }

    /// Returns the slot as it is stored.
    async fn find_true_slot(
        &self,
        at: Location,
        protection: &Protection,
        class: Class,
    ) -> Result<Bytes, Failure> {
        self.load_bitmap(at.extent()).await?;
        let own = self.piece_read(at, 1, ReadOptions::plain(class))?;
        let layout = self.extents.get(at.extent()).ok_or(Failure::Gone)?.layout;
        let scheme = layout.scheme();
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
                let slot = derive(scheme, &chosen, own.index)?;
                protection.has_signed(at.slot(), &slot).then_some((slot, chosen))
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
            if found.is_none() && answers.len() == scheme.width() {
                self.report_unsigned(at.extent());
            }
        }
        found.map(|(slot, _)| slot).ok_or(worst)
    }

    /// Every live slot from before version 11 is read for its conversion, and again until that succeeds. So a leader hears of
    /// those that an earlier release has left without signatures, whether or not a guest reads them.
    fn report_unsigned(&self, extent: ExtentNumber) {
        let Ok(gate) = Gate::open(self.ownership.cell.settings().cluster_version) else { return };
        let (call, cell) =
            (ReportUnsigned { gate, extent: self.extents.id_of(extent) }, self.ownership.cell.clone());
        let host = self.host().clone();
        self.host()
            .spawn(async move { _ = host.timeout(BETWEEN_REPORTS, cell.controllers.call(&call)).await });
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
