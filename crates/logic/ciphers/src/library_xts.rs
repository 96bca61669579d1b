//! AES-256-XTS (IEEE 1619) for one block at a time. `aws-lc-rs` has no safe wrapper for that mode, so this is one.

use std::ptr::{NonNull, null, null_mut};

use aws_lc_sys as sys;
use weir_core::slot::BLOCK_BYTES;

#[derive(Clone, Copy)]
pub enum Direction {
    Decrypt = 0,
    Encrypt = 1,
}

/// An expanded key for one direction. The library wipes it when it is dropped.
pub struct LibraryXts(NonNull<sys::EVP_CIPHER_CTX>);

impl LibraryXts {
    pub fn new(key: &[u8; 64], direction: Direction) -> Self {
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

    /// # Safety
    ///
    /// A block must be readable at `from`, and writable at `to`. The two are the same, or do not overlap.
    pub unsafe fn run(&mut self, number: u32, from: *const u8, to: *mut u8) {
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

impl Drop for LibraryXts {
    fn drop(&mut self) {
        // SAFETY: The context is live, and is not used again.
        unsafe { sys::EVP_CIPHER_CTX_free(self.0.as_ptr()) }
    }
}
