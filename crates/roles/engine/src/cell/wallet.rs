//! The gateway's [credit](weir_wire::types::credit) in one cell, and the notes that it has made. All threads share it.
//!
//! A shard draws an extent here. The main thread then [sends its note](crate::discovery) to the holders and to the controller.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use weir_core::compat::{Added, Gate};
use weir_core::{
    ExtentNumber, Incarnation, MetadataVersion, NodeId, Piece, PieceId, Policy, SessionId, VolumeId, slot,
};
use weir_format::protection::VolumeKey;
use weir_host::{Instant, SharedSignal};
use weir_wire::control::credit_revision::{Editions, OfferId};
use weir_wire::types::Extent;
use weir_wire::types::credit::{
    Credit, CreditNews, HandIn, LEAST_BYTES_PER_NOTE, LEAST_SLOTS, MAX_NOTES_PER_CALL, Note,
};

const UNPOISONED: &str = "nothing that holds the lock panics";
/// Once the holders have saved nothing for this long, further notes would only use up the credit.
const STUCK_AFTER: Duration = Duration::from_secs(1);

/// The newest credit, and any earlier ones that have notes to hand in.
#[derive(Default)]
pub struct Wallet(Mutex<Vec<Arc<Account>>>);

/// One credit.
pub struct Account {
    pub session: SessionId,
    book: Mutex<Book>,
    changed: SharedSignal,
    /// Every volume may be waiting for the controller, and is not woken by each note.
    answered: SharedSignal,
}

pub struct Book {
    pub editions: Editions,
    pub notes: Vec<Note>,
    /// How many of the notes each copy of the notebook has.
    held: BTreeMap<(NodeId, PieceId, Incarnation), u32>,
    /// How many a quorum has.
    saved: u32,
    /// When that last rose, or last had every note.
    saved_at: Instant,
    pub handed_in: u32,
    /// For each volume, how many notes there were after its last.
    last_of: BTreeMap<VolumeId, u32>,
    /// Whether the last renewal has named this credit.
    is_good: bool,
    /// Whether a renewal has said that there may be another edition.
    has_news: bool,
    /// The groups that the last renewal has shown without room.
    barred: Vec<Vec<NodeId>>,
    /// Its session has ended, or has another credit.
    is_over: bool,
}

/// What a log wants of an extent.
pub struct Wish<'a> {
    pub volume: VolumeId,
    pub copies: u8,
    /// The copies of the policy that the volume was granted with. A later one is not in force while the credit lacks room for it.
    pub granted_copies: u8,
    pub key: Option<VolumeKey>,
    pub slots: u32,
    /// Returns how unwelcome a node is, or None if it cannot be used.
    pub dislike_of: &'a dyn Fn(NodeId) -> Option<u32>,
}

impl Wallet {
    fn accounts(&self) -> MutexGuard<'_, Vec<Arc<Account>>> {
        self.0.lock().expect(UNPOISONED)
    }

    pub fn account_of(&self, session: SessionId) -> Option<Arc<Account>> {
        self.accounts().last().filter(|account| account.session == session).cloned()
    }

    pub fn held_by(&self, session: SessionId) -> Option<PieceId> {
        self.account_of(session).map(|account| account.book().editions.recorded.id)
    }

    /// Takes what a renewal says, and returns the account if it is new. No credit is taken twice, since that would use its
    /// pieces again.
    pub fn take_news(&self, session: SessionId, news: CreditNews) -> Option<Arc<Account>> {
        let present = self.account_of(session);
        let origin = present.as_ref().map(|account| account.book().editions.recorded.origin());
        // Another thread may be drawing, so the look and the end are one step.
        let ends_after = |notes| {
            let end = |book: &mut Book| {
                let is_due = [book.count(), book.handed_in] == [notes; 2];
                book.is_over |= is_due;
                is_due
            };
            present.as_ref().is_some_and(|account| account.change(end))
        };
        let recorded = match news {
            CreditNews::New(credit) if origin < Some(credit.origin()) && credit.notes == 0 => *credit,
            CreditNews::Sequel(_, notes, credit) if origin < Some(credit.origin()) && ends_after(notes) => {
                *credit
            }
            CreditNews::New(credit) if origin == Some(credit.origin()) => {
                let barred = credit.groups_without_room();
                present?.change(|book| (book.is_good, book.has_news, book.barred) = (true, true, barred));
                return None;
            }
            news => {
                let mut book = present.as_ref()?.book();
                (book.is_good, book.barred) =
                    (matches!(news, CreditNews::Same | CreditNews::Sequel(..)), Vec::new());
                return None;
            }
        };
        self.close();
        let (notes, held, saved, saved_at, handed_in, last_of, has_news, is_over) = Default::default();
        let editions = Editions { recorded, offer: None };
        let book = Book {
            editions,
            notes,
            held,
            saved,
            saved_at,
            handed_in,
            last_of,
            is_good: true,
            has_news,
            barred: Vec::new(),
            is_over,
        };
        let account = Arc::new(Account {
            session,
            book: book.into(),
            changed: SharedSignal::default(),
            answered: SharedSignal::default(),
        });
        let mut accounts = self.accounts();
        accounts.retain(|account| !account.book().is_settled());
        accounts.push(account.clone());
        Some(account)
    }

    /// Nothing more is drawn on the present credit.
    pub fn close(&self) {
        self.accounts().last().inspect(|account| account.change(|book| book.is_over = true));
    }

    /// Returns the accounts that have notes of the volume to hand in, and how many notes that takes of each.
    fn debts_of(&self, volume: VolumeId) -> Vec<(Arc<Account>, u32)> {
        let debt = |account: &Arc<Account>| {
            let book = account.book();
            book.last_of
                .get(&volume)
                .filter(|&&last| last > book.handed_in)
                .map(|&last| (account.clone(), last))
        };
        self.accounts().iter().filter_map(debt).collect()
    }

    /// Returns a call with all the notes that the volume owes, if it owes any and they fit in one.
    pub fn owed_for(&self, volume: VolumeId, seen: Option<MetadataVersion>) -> Option<HandIn> {
        let [(account, last)] = &self.debts_of(volume)[..] else { return None };
        let [call] = account.next_hand_ins(seen).try_into().ok()?;
        Some(call).filter(|call: &HandIn| call.end() >= *last)
    }

    /// Returns once the controller has saved every note that has been made of the volume so far. Any call that changes the
    /// volume must wait for that, or the controller might end its epoch or pass over an extent's number.
    pub async fn handed_in(&self, volume: VolumeId) {
        for (account, last) in self.debts_of(volume) {
            account.answered.until(|| account.book().handed_in >= last).await;
        }
    }
}

impl Account {
    pub fn book(&self) -> MutexGuard<'_, Book> {
        self.book.lock().expect(UNPOISONED)
    }

    pub fn change<T>(&self, change: impl FnOnce(&mut Book) -> T) -> T {
        let outcome = change(&mut self.book());
        self.changed.raise();
        outcome
    }

    /// Returns a call for each name that the credit may have on record. They must be made in this order, since an offer is
    /// recorded only while no note has been taken.
    pub fn next_hand_ins(&self, seen: Option<MetadataVersion>) -> Vec<HandIn> {
        let Book { ref editions, ref notes, handed_in: first, .. } = *self.book();
        let mut calls = Vec::from_iter(editions.all().map(|&Credit { gate, id: credit, .. }| {
            let notes = notes[first as usize..].iter().take(MAX_NOTES_PER_CALL as usize).copied().collect();
            HandIn { gate, session: self.session, seen, credit, first, notes }
        }));
        calls.dedup_by_key(|call| call.credit);
        calls
    }

    pub fn note_handed_in(&self, notes: u32) {
        self.change(|book| book.handed_in = notes);
        self.answered.raise();
    }

    pub async fn until(&self, holds: impl Fn(&Book) -> bool) {
        self.changed.until(|| holds(&self.book())).await;
    }
}

impl Book {
    pub fn is_settled(&self) -> bool {
        self.is_over && self.handed_in == self.count()
    }

    /// Returns how many notes have been made.
    pub fn count(&self) -> u32 {
        self.editions.recorded.notes
    }

    pub fn offer(&self) -> Option<OfferId> {
        self.editions.offer.as_ref().map(|&(id, _)| id)
    }

    pub fn is_being_revised(&self) -> bool {
        self.count() == 0 && (self.has_news || self.offer().is_some())
    }

    /// A note keeps to the editions that it was made under, so the first one ends all revising.
    pub fn revise(&mut self, mut editions: Editions) {
        if self.count() == 0 && editions.recorded.notes == 0 {
            // The notebook takes room on each holder, and the credit may have shrunk.
            let notes = editions.all().map(|it| it.bytes().div_ceil(LEAST_BYTES_PER_NOTE)).fold(1, u64::max);
            editions.recorded.most_notes = notes.min(editions.recorded.most_notes.into()) as u32;
            (self.editions, self.has_news) = (editions, false);
        }
    }

    /// Returns the note for the group that suits best. Of equal ones it is that with the most room, so that a failure finds
    /// as much left in each.
    pub fn choose(&self, now: Instant, number: ExtentNumber, wish: &Wish) -> Option<Note> {
        let Credit { gate, notes, most_notes, .. } = self.editions.recorded;
        let is_stuck = self.saved < notes && now - self.saved_at >= STUCK_AFTER;
        if !self.is_good || self.is_over || is_stuck || notes >= most_notes {
            return None;
        }
        let is_open = |&(_, nodes, bytes): &(u16, &[NodeId], u64)| {
            bytes >= slot::piece_bytes(LEAST_SLOTS) && !self.barred.iter().any(|it| it == nodes)
        };
        let groups = || self.editions.groups().filter(is_open);
        let copies = match () {
            _ if self.editions.is_widened(wish.volume) => Policy::COPIES[1],
            _ if groups().any(|(_, nodes, _)| nodes.len() >= wish.copies.into()) => wish.copies,
            _ => wish.copies.min(wish.granted_copies),
        };
        let usable = groups().filter_map(|(index, nodes, bytes)| {
            let dislikes = nodes.get(..copies.into())?.iter().map(|&node| (wish.dislike_of)(node));
            Some((std::cmp::Reverse(dislikes.sum::<Option<u32>>()?), bytes, index))
        });
        let (_, bytes, group) = usable.max()?;
        let fitting_slots = (bytes - bytes % slot::BLOCK_BYTES as u64) / slot::SLOT_BYTES as u64;
        let slots = fitting_slots.min(wish.slots.into()) as u32;
        // A volume gets a key only once the gate is open.
        let key = wish.key.map(|key| Added::new(Gate::early(), key.id())).unwrap_or_default();
        Some(Note { gate, volume: wish.volume, number, group, copies, slots, key })
    }

    /// Makes a note. Returns its extent, which may be used once the returned number of notes [has been saved](Self::has_saved).
    pub fn draw(&mut self, now: Instant, number: ExtentNumber, wish: &Wish) -> Option<(Extent, u32)> {
        let note = self.choose(now, number, wish)?;
        if self.saved == self.count() {
            self.saved_at = now;
        }
        let extent = self.editions.take(note);
        self.notes.push(note);
        self.last_of.insert(note.volume, self.count());
        let mut extent = extent?;
        wish.key.inspect(|&key| extent.encrypt_with(key));
        Some((extent, self.count()))
    }

    pub fn has_saved(&self, notes: u32) -> bool {
        self.saved >= notes
    }

    pub fn note_held(&mut self, now: Instant, copy: (Piece, Incarnation), notes: u32) {
        let key = |(piece, incarnation): (Piece, Incarnation)| (piece.node, piece.id, incarnation);
        self.held.insert(key(copy), notes);
        let is_saved = |notes: &&u32| self.editions.is_saved(|copy| self.held.get(&key(copy)) >= Some(notes));
        if let Some(&saved) = self.held.values().filter(is_saved).max().filter(|&&saved| saved > self.saved) {
            (self.saved, self.saved_at) = (saved, now);
        }
    }
}
