//! AES-256-XTS (IEEE 1619), in which a block of 4 KiB is one data unit.

use bytes::BytesMut;
use weir_core::slot::BLOCK_BYTES;

use crate::library_xts::{Direction, LibraryXts};
use crate::wide::{self, Width};

/// The key for the data, and then the key for the tweak.
pub type XtsSecret = [u8; 64];

type Block = [u8; BLOCK_BYTES];

pub struct XtsKey(Expanded);

#[allow(clippy::large_enum_variant, reason = "a process uses only one of them")]
enum Expanded {
    Wide(wide::Xts),
    /// These are in the order of the directions.
    Library([LibraryXts; 2]),
}

impl XtsKey {
    /// Without a `width`, the library does the work.
    pub fn new(secret: &XtsSecret, width: Option<Width>) -> Self {
        Self(match width {
            Some(width) => Expanded::Wide(wide::Xts::new(width, secret)),
            None => Expanded::Library(
                [Direction::Decrypt, Direction::Encrypt].map(|it| LibraryXts::new(secret, it)),
            ),
        })
    }

    /// The block is the data unit with this `number`.
    pub fn encrypt(&mut self, number: u32, block: &mut Block) {
        self.in_place(Direction::Encrypt, number, block);
    }

    pub fn decrypt(&mut self, number: u32, block: &mut Block) {
        self.in_place(Direction::Decrypt, number, block);
    }

    /// Appends the result to another buffer.
    pub fn encrypt_to(&mut self, number: u32, block: &Block, to: &mut BytesMut) {
        self.append(Direction::Encrypt, number, block, to);
    }

    pub fn decrypt_to(&mut self, number: u32, block: &Block, to: &mut BytesMut) {
        self.append(Direction::Decrypt, number, block, to);
    }

    fn in_place(&mut self, direction: Direction, number: u32, block: &mut Block) {
        let block = block.as_mut_ptr();
        // SAFETY: Both are the same whole block.
        unsafe { self.run(direction, number, block, block) }
    }

    fn append(&mut self, direction: Direction, number: u32, block: &Block, to: &mut BytesMut) {
        to.reserve(BLOCK_BYTES);
        // SAFETY: Both are whole blocks, and lie apart. All of the room has been written when the length is set.
        unsafe {
            self.run(direction, number, block.as_ptr(), to.spare_capacity_mut().as_mut_ptr().cast());
            to.set_len(to.len() + BLOCK_BYTES);
        }
    }

    /// # Safety
    ///
    /// A block must be readable at `from`, and writable at `to`. The two are the same, or do not overlap.
    unsafe fn run(&mut self, direction: Direction, number: u32, from: *const u8, to: *mut u8) {
        // SAFETY: The caller answers for the blocks.
        unsafe {
            match &mut self.0 {
                Expanded::Wide(key) => key.run(matches!(direction, Direction::Encrypt), number, from, to),
                Expanded::Library(keys) => keys[direction as usize].run(number, from, to),
            }
        }
    }
}
