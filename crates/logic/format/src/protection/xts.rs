//! AES-256-XTS (IEEE 1619) for one block at a time. `aws-lc-rs` has no safe wrapper for that mode, so this is one.

use std::ptr::{NonNull, null, null_mut};

use aws_lc_sys as sys;
use bytes::BytesMut;
use weir_core::slot::BLOCK_BYTES;

/// The key for the data, and then the key for the tweak.
pub type XtsKey = [u8; 64];

#[derive(Clone, Copy)]
enum Direction {
    Decrypt = 0,
    Encrypt = 1,
}

/// The expanded keys for both directions.
pub struct Cipher {
    pub encrypting: Xts,
    pub decrypting: Xts,
}

impl Cipher {
    pub fn new(key: &XtsKey) -> Self {
        Self { encrypting: Xts::new(key, Direction::Encrypt), decrypting: Xts::new(key, Direction::Decrypt) }
    }
}

/// An expanded key for one direction. The library wipes it when it is dropped.
pub struct Xts(NonNull<sys::EVP_CIPHER_CTX>);

impl Xts {
    fn new(key: &XtsKey, direction: Direction) -> Self {
        // SAFETY: It takes nothing, and returns a context that is ours alone, or null.
        let xts = Self(NonNull::new(unsafe { sys::EVP_CIPHER_CTX_new() }).expect("there is memory"));
        // SAFETY: The context is live, and the cipher reads 64 bytes of key.
        let outcome = unsafe {
            let cipher = sys::EVP_aes_256_xts();
            sys::EVP_CipherInit_ex(xts.0.as_ptr(), cipher, null_mut(), key.as_ptr(), null(), direction as i32)
        };
        assert_eq!(outcome, 1, "the halves of a derived key differ");
        xts
    }

    /// Encrypts or decrypts a block, which is the data unit with this `number`.
    pub fn apply(&mut self, number: u32, block: &mut [u8; BLOCK_BYTES]) {
        let block = block.as_mut_ptr();
        // SAFETY: Both are the same whole block.
        unsafe { self.run(number, block, block) }
    }

    /// Does the same, but appends the result to another buffer.
    pub fn append(&mut self, number: u32, block: &[u8; BLOCK_BYTES], to: &mut BytesMut) {
        to.reserve(BLOCK_BYTES);
        let room = &mut to.spare_capacity_mut()[..BLOCK_BYTES];
        // SAFETY: Both are whole blocks, and lie apart. All of the room has been written when the length is set.
        unsafe {
            self.run(number, block.as_ptr(), room.as_mut_ptr().cast());
            to.set_len(to.len() + BLOCK_BYTES);
        }
    }

    /// # Safety
    ///
    /// A block must be readable at `from`, and writable at `to`. The two are the same, or do not overlap.
    unsafe fn run(&mut self, number: u32, from: *const u8, to: *mut u8) {
        const SAME_DIRECTION: i32 = -1;
        let (context, tweak, mut written) = (self.0.as_ptr(), u128::from(number).to_le_bytes(), 0);
        // SAFETY: The context is live and has its key, the tweak has 16 bytes, and the caller answers for the blocks.
        let is_done = unsafe {
            sys::EVP_CipherInit_ex(context, null(), null_mut(), null(), tweak.as_ptr(), SAME_DIRECTION) == 1
                && sys::EVP_CipherUpdate(context, to, &mut written, from, BLOCK_BYTES as i32) == 1
        };
        assert!(is_done && written == BLOCK_BYTES as i32, "the cipher takes any whole block");
    }
}

impl Drop for Xts {
    fn drop(&mut self) {
        // SAFETY: The context is live, and is not used again.
        unsafe { sys::EVP_CIPHER_CTX_free(self.0.as_ptr()) }
    }
}
