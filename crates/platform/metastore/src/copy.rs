//! The bytes of a recorder's copy, and what proves that controllers wrote them.
//!
//! A copy is a run of **frames**, each `| length, 4 bytes little-endian | bytes |`. Together the frames hold
//! [changes](codec), whose values the seal has hidden. The change with the empty key holds the term and its history.
//! Each frame's digest covers the digest before it, and the label's note has the last one under a signature. So a
//! recorder can withhold its copy or show an earlier one, but cannot alter it, or pass off another recorder's as its own.

use aws_lc_rs::digest::{Context, SHA256};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_core::{MetadataVersion, Restoration, StoreId, Term};
use weir_wire::recorder::{Ballot, CopyId, Label, Promise, SignedUses, UnsavedUses};

use crate::history::codec::{self, Change};
use crate::history::{Follower, TermHistory};
use crate::{Backup, Records, Seal};

/// A recorder takes one call at a time, so this is how much of a draft a change can have to wait for.
pub const MAX_FRAME_BYTES: usize = 256 << 10;
const TERMS: &str = "terms";
const NOTE: &str = "note";

type Digest = [u8; 32];

fn chain(earlier: &Digest, frame: &[u8]) -> Digest {
    let mut context = Context::new(&SHA256);
    context.update(earlier);
    context.update(frame);
    context.finish().as_ref().try_into().expect("SHA-256 has 32 bytes")
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Note {
    contents: Contents,
    signature: Vec<u8>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Contents {
    digest: Digest,
    /// The copy's length at its first label, when it held nothing that was out of date.
    first_bytes: Option<u64>,
    /// That of the seal when the copy was begun.
    edition: u64,
}

fn signed_part(label: &Label, contents: &Contents, recorder: &str) -> Bytes {
    codec::seal(NOTE, &("label", recorder, label.copy, label.bytes, label.ballot, label.version, contents))
}

fn promised_part(store: StoreId, ballot: Ballot) -> Bytes {
    codec::seal(NOTE, &("promise", store, ballot))
}

pub fn sign_promise(seal: &dyn Seal, store: StoreId, ballot: Ballot) -> Promise {
    Promise {
        store,
        ballot,
        signature: seal.sign(&promised_part(store, ballot)),
        unsaved_uses: Default::default(),
    }
}

fn signed_part_of_uses(store: StoreId, uses: &UnsavedUses) -> Bytes {
    codec::seal(NOTE, &("uses", store, uses))
}

pub fn sign_uses(seal: &dyn Seal, store: StoreId, uses: UnsavedUses) -> SignedUses {
    SignedUses { signature: seal.sign(&signed_part_of_uses(store, &uses)), uses }
}

pub fn are_genuine_uses(
    seal: &dyn Seal,
    store: StoreId,
    SignedUses { uses, signature }: &SignedUses,
) -> bool {
    seal.verify(&signed_part_of_uses(store, uses), signature)
}

pub fn is_genuine_promise(seal: &dyn Seal, promise: &Promise) -> bool {
    seal.verify(&promised_part(promise.store, promise.ballot), &promise.signature)
}

pub(crate) fn push_hidden(changes: &mut Vec<u8>, seal: &dyn Seal, (key, value): Change) {
    codec::push_change(changes, (key, value.map(|value| seal.hide(key, value)).as_deref()));
}

pub(crate) fn push_terms(changes: &mut Vec<u8>, term: Term, history: &TermHistory) {
    codec::push_change(changes, (b"", Some(&codec::seal(TERMS, &(term, history)))));
}

/// The end of a copy or a draft, at which a leader adds to it.
pub struct CopyEnd {
    pub id: CopyId,
    pub bytes: u64,
    contents: Contents,
}

impl CopyEnd {
    pub fn of_draft(id: CopyId, seal: &dyn Seal) -> Self {
        Self { id, bytes: 0, contents: Contents { edition: seal.edition(), ..Contents::default() } }
    }

    pub fn edition(&self) -> u64 {
        self.contents.edition
    }

    /// Returns None unless a controller wrote the label, and for this recorder.
    pub fn at(label: &Label, recorder: &str, seal: &dyn Seal) -> Option<Self> {
        let Note { contents, signature } = codec::open(NOTE, &label.note).ok()?;
        // A note of a release before 0.5.0 does not end with the edition that has signed it.
        let last_edition =
            codec::open(NOTE, &label.note).map_or(contents.edition, |(_, last): (Note, u64)| last);
        let signed = signed_part(label, &contents, recorder);
        seal.look_for_secrets(contents.edition, last_edition, &signed, &signature);
        let is_genuine = seal.verify(&signed, &signature);
        is_genuine.then_some(Self { id: label.copy, bytes: label.bytes, contents })
    }

    /// Returns the frame that holds `bytes`, and moves past it.
    pub fn frame(&mut self, bytes: &[u8]) -> Bytes {
        assert!(bytes.len() <= MAX_FRAME_BYTES, "a reader takes no longer frame");
        let frame = [&(bytes.len() as u32).to_le_bytes(), bytes].concat();
        self.contents.digest = chain(&self.contents.digest, bytes);
        self.bytes += frame.len() as u64;
        frame.into()
    }

    pub fn label(
        &mut self,
        ballot: Ballot,
        version: MetadataVersion,
        recorder: &str,
        seal: &dyn Seal,
    ) -> Label {
        self.contents.first_bytes.get_or_insert(self.bytes);
        let label = Label { copy: self.id, bytes: self.bytes, ballot, version, note: Vec::new() };
        let signature = seal.sign(&signed_part(&label, &self.contents, recorder));
        Label {
            note: codec::seal(NOTE, &(Note { contents: self.contents, signature }, seal.edition())).into(),
            ..label
        }
    }

    /// Returns its length when it held nothing that was out of date. A draft has none yet.
    pub fn first_bytes(&self) -> Option<u64> {
        self.contents.first_bytes
    }

    /// Whether the copy has doubled since it was a draft, and grown by `least_bytes`. Each change is thus written twice.
    pub fn is_due_for_compaction(&self, least_bytes: u64) -> bool {
        self.contents.first_bytes.is_some_and(|first| self.bytes - first >= first.max(least_bytes))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CopyError {
    #[error("the copy is not what its label says")]
    Altered,
    #[error("the copy's keys and tokens are hidden under a secret that this controller lacks")]
    OtherSecret,
}

/// All that a copy holds.
pub struct WholeCopy {
    pub state: Backup,
    pub(crate) term_history: TermHistory,
}

impl WholeCopy {
    pub fn restoration(&self) -> Option<Restoration> {
        self.term_history.restoration(self.state.metadata_version.store)
    }
}

/// Decodes a copy as it arrives.
#[derive(Default)]
pub struct CopyReader {
    unframed: Vec<u8>,
    changes: Vec<u8>,
    digest: Digest,
    terms: Vec<u8>,
    records: Records,
    lacks_secret: bool,
}

impl CopyReader {
    pub fn push(&mut self, bytes: &[u8], seal: &dyn Seal) {
        self.unframed.extend_from_slice(bytes);
        let mut rest = &self.unframed[..];
        while let Some((length, after)) = rest.split_first_chunk()
            && let Some((frame, after)) = after.split_at_checked(u32::from_le_bytes(*length) as usize)
        {
            self.digest = chain(&self.digest, frame);
            self.changes.extend_from_slice(frame);
            rest = after;
        }
        self.unframed.drain(..self.unframed.len() - rest.len());

        let mut rest = &self.changes[..];
        while let Some((key, value)) = codec::pop_change(&mut rest) {
            match value {
                Some(terms) if key.is_empty() => self.terms = terms.into(),
                Some(hidden) => match seal.reveal(key, hidden) {
                    Some(value) => self.records.apply(key, Some(&value)),
                    None => self.lacks_secret = true,
                },
                None => self.records.apply(key, None),
            }
        }
        self.changes.drain(..self.changes.len() - rest.len());
    }

    /// The label must be genuine.
    pub fn finish(self, label: &Label) -> Result<WholeCopy, CopyError> {
        let note: Note = codec::open(NOTE, &label.note).map_err(|_| CopyError::Altered)?;
        if note.contents.digest != self.digest {
            return Err(CopyError::Altered);
        }
        if self.lacks_secret {
            return Err(CopyError::OtherSecret);
        }
        let (term, term_history) = codec::open(TERMS, &self.terms).map_err(|_| CopyError::Altered)?;
        let state = Backup { metadata_version: label.version, term, records: self.records };
        Ok(WholeCopy { state, term_history })
    }
}

#[cfg(test)]
mod tests {
    use weir_core::TermNonce;

    use super::*;
    use crate::Unsealed;

    /// Returns a copy whose frames cut through its changes.
    fn copy() -> (Vec<u8>, Label) {
        let (mut changes, mut end) = (Vec::new(), CopyEnd::of_draft(CopyId(1), &Unsealed));
        push_terms(&mut changes, Term(4), &TermHistory::default());
        for change in [(&b"a"[..], Some(&b"old"[..])), (b"b", Some(b"kept")), (b"a", None)] {
            push_hidden(&mut changes, &Unsealed, change);
        }
        let bytes = changes.chunks(5).flat_map(|bytes| end.frame(bytes)).collect();
        let version = MetadataVersion { store: StoreId(1), revision: 2, term_nonce: TermNonce(3) };
        (bytes, end.label(Ballot::default(), version, "n0", &Unsealed))
    }

    fn read(bytes: &[u8], label: &Label) -> Result<Records, CopyError> {
        let mut reader = CopyReader::default();
        bytes.chunks(7).for_each(|bytes| reader.push(bytes, &Unsealed));
        reader.finish(label).map(|copy| copy.state.records)
    }

    #[test]
    fn a_copy_is_read_back_unless_any_byte_is_changed_or_cut_off() {
        let (bytes, label) = copy();
        assert_eq!(read(&bytes, &label), Ok([(b"b".into(), b"kept".into())].into()));
        for at in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[at] ^= 1;
            assert_eq!(read(&changed, &label), Err(CopyError::Altered));
            assert_eq!(read(&bytes[..at], &label), Err(CopyError::Altered));
        }
    }

    #[test]
    fn a_label_holds_only_for_its_own_recorder_and_rank() {
        let (_, mut label) = copy();
        assert!(CopyEnd::at(&label, "n0", &Unsealed).is_some());
        assert!(CopyEnd::at(&label, "n1", &Unsealed).is_none());
        label.ballot.number += 1;
        assert!(CopyEnd::at(&label, "n0", &Unsealed).is_none());
    }
}
