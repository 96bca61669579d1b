//! The ciphers on x86-64 with VAES and VPCLMULQDQ, which work on two or four 16-byte blocks at once.
//!
//! Invariants: a [`Width`] exists only if the processor has its instructions, and every key holds one. No branch and no address
//! depends on a key or on the text.
//!
//! Each loop is written once, for any [`Vector`](vector::Vector), and takes a *chunk* of 16 blocks at a time. The compiler must not know how many
//! rounds there are. It would unroll them and take one vector through all before the next, which halves the speed.

mod aes;
mod gcm;
mod polyval;
mod siv;
mod vector;
mod xts;

pub use gcm::Gcm;
pub use siv::{Siv, SivForNonce};
pub use xts::Xts;

const CHUNK_BYTES: usize = 256;

type Block = [u8; 16];

/// Proves that the processor has the instructions for vectors of one size.
#[derive(Clone, Copy, Debug)]
pub struct Width {
    is_512_bits: bool,
}

impl Width {
    /// Returns those that this processor has, the widest last.
    pub fn all() -> impl Iterator<Item = Self> {
        use std::arch::is_x86_feature_detected as has;
        let has_256 = has!("aes") && has!("pclmulqdq") && has!("avx2") && has!("vaes") && has!("vpclmulqdq");
        let has_512 = has_256 && has!("avx512f") && has!("avx512bw") && has!("avx512vl");
        [(has_256, false), (has_512, true)]
            .into_iter()
            .filter_map(|(has, is_512_bits)| has.then_some(Self { is_512_bits }))
    }

    pub fn widest() -> Option<Self> {
        Self::all().last()
    }
}

/// Calls a function that is generic over a vector and the number of them in a chunk, with the instructions of a width.
macro_rules! with_width {
    ($width:expr, $function:ident($($name:ident: $type:ty),*) $(-> $outcome:ty)?) => {{
        #[target_feature(enable = "aes,pclmulqdq,avx2,vaes,vpclmulqdq")]
        unsafe fn with_256_bits($($name: $type),*) $(-> $outcome)? {
            // SAFETY: The caller answers for the arguments.
            unsafe { $function::<std::arch::x86_64::__m256i, 8>($($name),*) }
        }
        #[target_feature(enable = "aes,pclmulqdq,avx2,vaes,vpclmulqdq,avx512f,avx512bw,avx512vl")]
        unsafe fn with_512_bits($($name: $type),*) $(-> $outcome)? {
            // SAFETY: The caller answers for the arguments.
            unsafe { $function::<std::arch::x86_64::__m512i, 4>($($name),*) }
        }
        if $width.is_512_bits { with_512_bits($($name),*) } else { with_256_bits($($name),*) }
    }};
}
use with_width;
