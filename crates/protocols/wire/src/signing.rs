//! How a gateway is asked to rewrite an extent that has no signatures. No node can do that, since none may learn a key.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use weir_core::compat::Gate;
use weir_core::{Layout, PieceId, SessionId};

use crate::control::{Extent, ExtentKey};

/// The gateway compares all pieces of the sealed extent, signs its slots, and writes them to new pieces. Every slot keeps
/// its number. It answers with [`Signed`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sign {
    pub gate: Gate<10>,
    pub extent: Extent,
    pub key: ExtentKey,
    pub new_layout: Layout,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signed {
    pub gate: Gate<10>,
    pub session: SessionId,
    /// The first of the new pieces, which no other order has.
    pub piece: PieceId,
    /// The signature of the extent's bitmap, if it has one.
    pub outcome: Result<Option<NonZeroU64>, NotSigned>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NotSigned {
    /// A piece could not be read or written.
    Failed,
    /// The pieces disagree, and too few of them agree to show which is false.
    Disputed,
}
