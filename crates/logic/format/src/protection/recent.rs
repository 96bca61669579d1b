//! Keeps the keys that a thread has expanded, since that takes longer than decrypting a slot.
//!
//! They belong to the thread and not to the extent, because the library changes a cipher's state as it uses it, and
//! several threads read one extent at once.

use std::cell::RefCell;

use super::key::ExtentKey;
use super::signer::Signer;

/// A key takes about 2 KiB. Each has one place, which its random secret gives.
const PLACES: usize = 2048;

type Place = Option<Box<(ExtentKey, Signer)>>;

thread_local! {
    static EXPANDED: RefCell<Vec<Place>> = RefCell::new((0..PLACES).map(|_| None).collect());
}

pub fn with_signer<T>(key: &ExtentKey, work: impl FnOnce(&mut Signer) -> T) -> T {
    EXPANDED.with_borrow_mut(|places| {
        let place = &mut places[usize::from(u16::from_le_bytes([key.0[0], key.0[1]])) % PLACES];
        place.take_if(|kept| kept.0 != *key);
        work(&mut place.get_or_insert_with(|| Box::new((*key, Signer::new(*key)))).1)
    })
}
