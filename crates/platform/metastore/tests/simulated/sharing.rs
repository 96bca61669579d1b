//! Tests of the work that a leader does once for many changes, or for all recorders.

use std::borrow::Cow;
use std::time::Duration;

use weir_metastore::{Seal, Unsealed};

use crate::cell::Cell;

const PATIENCE: Duration = Duration::from_millis(50);

#[test]
fn patient_changes_share_a_round_unless_somebody_else_asks_for_one() {
    let cell = Cell::new(1, 1);
    let (leadership, host) = (cell.leadership(), cell.world.host());
    let write_patiently = || leadership.with_patience(PATIENCE, || leadership.write(b"key", Some(b"value")));
    cell.commit("first", "");
    let first = leadership.metadata_version().revision;
    for _ in 0..500 {
        write_patiently();
        cell.world.run_for(PATIENCE / 50);
    }
    let rounds = leadership.metadata_version().revision - first;
    assert!((9..=11).contains(&rounds), "{rounds} rounds");

    cell.commit("another", "");
    write_patiently();
    let began = host.now();
    cell.commit("urgent", "");
    assert!(host.now() - began < PATIENCE / 2);
}

/// It counts the records that it hides, and puts its edition in their place.
#[derive(Default)]
struct Counting {
    hidden: std::cell::Cell<usize>,
    edition: std::cell::Cell<u8>,
}

impl Seal for Counting {
    fn sign(&self, bytes: &[u8]) -> Vec<u8> {
        Unsealed.sign(bytes)
    }

    fn verify(&self, bytes: &[u8], signature: &[u8]) -> bool {
        Unsealed.verify(bytes, signature)
    }

    fn hide<'a>(&self, _: &[u8], _: &'a [u8]) -> Cow<'a, [u8]> {
        self.hidden.update(|count| count + 1);
        vec![self.edition.get()].into()
    }

    fn reveal<'a>(&self, _: &[u8], _: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        None
    }

    fn edition(&self) -> u64 {
        self.edition.get().into()
    }
}

#[test]
fn a_change_is_hidden_once_for_all_recorders_and_again_under_a_new_secret() {
    let (cell, seal) = (Cell::new(1, 1), Counting::default());
    let (leadership, before) = (cell.leadership(), cell.leadership().metadata_version());
    cell.commit("key", "secret");
    let ship = || cell.world.block_on(leadership.changes_since(before, &seal)).unwrap().0;
    let shipped = [(); 5].map(|()| ship());
    assert!(shipped.iter().all(|it| *it == shipped[0]) && seal.hidden.get() == 1);
    seal.edition.set(1);
    assert_ne!(ship(), shipped[0]);
}
