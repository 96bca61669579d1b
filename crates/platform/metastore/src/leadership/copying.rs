//! What a leader reads to keep [copies](crate::copy) up to date, and how it puts a copy in the place of its store's state.

use std::collections::{BTreeMap, VecDeque};

use weir_core::{MetadataVersion, Restoration, Term, TermNonce};

use super::Leadership;
use crate::backup::{leap_past, read_backup};
use crate::copy::{MAX_FRAME_BYTES, WholeCopy, push_hidden, push_terms};
use crate::history::log::{self, Cursor};
use crate::history::snapshot::{self, Manifest, Writer};
use crate::history::{HEAD, Head, ReadError, TERM_HISTORY, TermHistory, codec};
use crate::store::Transaction;
use crate::{Backup, Records, RestoreError, Seal};

/// A recorder that is further behind than this is caught up from the store.
const RECENT_WEIGHT: u64 = 1 << 20;
/// Terms that saved nothing may have followed the copy's last, and gateways may know their numbers.
const SKIPPED_TERMS: u64 = 1 << 10;
const RECORDS_PER_REPORT: usize = 4096;

/// The last batches of the term.
#[derive(Default)]
pub(super) struct RecentBatches {
    batches: VecDeque<RecentBatch>,
    weight: u64,
}

struct RecentBatch {
    follows: MetadataVersion,
    changes: Vec<u8>,
    /// The changes as every recorder gets them, and the edition of the seal that has hidden their secrets.
    hidden: Option<(u64, Vec<u8>)>,
}

impl RecentBatch {
    fn hidden_by(&mut self, seal: &dyn Seal) -> &[u8] {
        self.hidden.take_if(|(edition, _)| *edition != seal.edition());
        let hide = || {
            let (mut rest, mut hidden) = (&self.changes[..], Vec::new());
            while let Some(change) = codec::pop_change(&mut rest) {
                push_hidden(&mut hidden, seal, change);
            }
            (seal.edition(), hidden)
        };
        &self.hidden.get_or_insert_with(hide).1
    }
}

impl RecentBatches {
    pub fn push(&mut self, follows: MetadataVersion, batch: Vec<u8>) {
        while self.weight > RECENT_WEIGHT
            && let Some(oldest) = self.batches.pop_front()
        {
            self.weight -= log::weight(&oldest.changes);
        }
        self.weight += log::weight(&batch);
        self.batches.push_back(RecentBatch { follows, changes: batch, hidden: None });
    }

    /// Returns whether it has all the batches since `version`. If not, it adds nothing.
    fn push_since(&mut self, version: MetadataVersion, seal: &dyn Seal, changes: &mut Vec<u8>) -> bool {
        let Some(first) = self.batches.iter().rposition(|batch| batch.follows == version) else {
            return false;
        };
        self.batches.range_mut(first..).for_each(|batch| changes.extend_from_slice(batch.hidden_by(seal)));
        true
    }
}

impl Leadership {
    pub async fn committed_beyond(&self, version: MetadataVersion) {
        self.0.leader_term.progress.until(|| self.metadata_version() != version).await;
    }

    /// Returns what brings a copy from `version` up to date, and the version that it then has. This fails if the log no
    /// longer reaches back so far, or never passed through that version.
    pub async fn changes_since(
        &self,
        version: MetadataVersion,
        seal: &dyn Seal,
    ) -> Result<(Vec<u8>, MetadataVersion), ReadError> {
        let (term, latest, mut changes) = (&self.0.leader_term, self.metadata_version(), Vec::new());
        if version.term_nonce != latest.term_nonce {
            push_terms(&mut changes, term.term, &term.term_history);
        }
        if !term.recent.borrow_mut().push_since(version, seal, &mut changes) {
            let mut cursor = Cursor { metadata_version: version, weight: 0 };
            cursor.replay(&term.store, latest, |change| push_hidden(&mut changes, seal, change)).await?;
        }
        Ok((changes, latest))
    }

    /// Hands `take` the whole state, a little at a time, and returns its version. It comes from the store, so nothing has
    /// to stand still. This fails if the store is compacted meanwhile.
    pub async fn read_state<E: From<ReadError>>(
        &self,
        seal: &dyn Seal,
        mut take: impl AsyncFnMut(Vec<u8>) -> Result<(), E>,
    ) -> Result<MetadataVersion, E> {
        let (term, mut changes) = (&self.0.leader_term, Vec::new());
        let snapshot = Manifest::read(&term.store).await?;
        let (version, mut logged) =
            (self.metadata_version(), BTreeMap::<Box<[u8]>, Option<Box<[u8]>>>::new());
        let mut cursor = Cursor { metadata_version: snapshot.metadata_version, weight: 0 };
        cursor
            .replay(&term.store, version, |(key, value)| {
                drop(logged.insert(key.into(), value.map(Box::from)))
            })
            .await?;

        push_terms(&mut changes, term.term, &term.term_history);
        let take_unchanged = async |records: &[(&[u8], &[u8])]| {
            for &(key, value) in records.iter().filter(|(key, _)| !logged.contains_key(*key)) {
                push_hidden(&mut changes, seal, (key, Some(value)));
            }
            take(std::mem::take(&mut changes)).await
        };
        snapshot.scan(&term.store, 2, take_unchanged).await?;
        for (key, value) in logged.into_iter().filter(|(_, value)| value.is_some()) {
            push_hidden(&mut changes, seal, (&key, value.as_deref()));
            if changes.len() >= MAX_FRAME_BYTES / 2 {
                take(std::mem::take(&mut changes)).await?;
            }
        }
        take(changes).await?;
        Ok(version)
    }

    /// Makes the copy the store's state, with the copy's identity and history, and ends the term. `progress` is told how
    /// many bytes have been written, and of how many.
    pub async fn recover_from(
        &self,
        copy: WholeCopy,
        progress: impl Fn(u64, u64),
    ) -> Result<(), RestoreError> {
        let WholeCopy { state: Backup { metadata_version: last, term, records, .. }, mut term_history } =
            copy;
        let first = MetadataVersion { revision: last.revision + 1, term_nonce: self.new_nonce(), ..last };
        term_history.begin(first);
        self.replace_state(records, first, Term(term.0 + SKIPPED_TERMS), term_history, progress).await
    }

    /// Does what [`restore`](crate::restore) does, and ends the term. `passed` is the highest revision and term that
    /// anybody is known to have seen, which matters if the clock is behind.
    pub async fn restore_from(
        &self,
        backup: Backup,
        passed: (u64, Term),
        progress: impl Fn(u64, u64),
    ) -> Result<(), RestoreError> {
        let own = (self.metadata_version(), self.term());
        let (revision, term) =
            leap_past(&backup, Some(own), passed, self.0.leader_term.store.host.unix_time())?;
        let first = MetadataVersion { revision, term_nonce: self.new_nonce(), ..backup.metadata_version };
        let term_history = TermHistory::after(Restoration { backup: backup.metadata_version, first });
        self.replace_state(backup.records, first, term, term_history, progress).await
    }

    /// Returns the store's whole state.
    pub async fn back_up(&self) -> Result<Backup, RestoreError> {
        read_backup(&self.0.leader_term.store).await?.ok_or(RestoreError::Disturbed)
    }

    fn new_nonce(&self) -> TermNonce {
        TermNonce(self.0.leader_term.store.host.random())
    }

    /// The records are written as a snapshot beside the old state, while the term goes on. One transaction then replaces
    /// that state, so a crash leaves the one or the other.
    async fn replace_state(
        &self,
        records: Records,
        first: MetadataVersion,
        term: Term,
        term_history: TermHistory,
        progress: impl Fn(u64, u64),
    ) -> Result<(), RestoreError> {
        let leader_term = &self.0.leader_term;
        let (lock, old) = &mut *leader_term.snapshots.lock().await;
        let base = old.metadata_version.revision;
        let metadata_version = MetadataVersion { revision: first.revision.max(base + 1), ..first };
        let replace = async {
            lock.commit(Transaction::default().delete(snapshot::keys(base + 1..u64::MAX))).await?;
            let mut writer = Writer::new(lock, metadata_version);
            let total_bytes = records.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum();
            let mut done_bytes = 0;
            for (nth, (key, value)) in records.into_iter().enumerate() {
                if nth.is_multiple_of(RECORDS_PER_REPORT) {
                    progress(done_bytes, total_bytes);
                }
                done_bytes += (key.len() + value.len()) as u64;
                writer.push(&key, &value).await?;
            }
            let head = Head { metadata_version, term, leader: None, heartbeat: 0, served: 0 };
            let swap = Transaction::default()
                .delete(snapshot::keys(0..base + 1))
                .delete(log::keys(0..u64::MAX))
                .put(HEAD, codec::seal(HEAD, &head))
                .put(TERM_HISTORY, codec::seal(TERM_HISTORY, &term_history));
            writer.finish(swap).await
        };
        let outcome = replace.await;
        leader_term.end(if outcome.is_ok() {
            "it has replaced the store's state"
        } else {
            "the store failed"
        });
        Ok(outcome.map(drop)?)
    }
}
