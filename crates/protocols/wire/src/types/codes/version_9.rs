//! Version 9 sends sentences without codes, and its commands act on three of them. That makes those three a part of
//! its format: they get their codes here as they are decoded, and keep their wording while that version may call.

use super::{AdminError, Code, Coded, ErrorCode, Warning, WarningCode};
use crate::types::disk::{stuck_drain, stuck_node_drain};

/// The message of [`ErrorCode::Unconfirmed`].
pub const UNSAVED: &str = "the change has been made, but too few nodes have saved it, so a rollback of the metadata \
                           store could still undo it unnoticed: see `weir status`";

pub trait Uncoded: Code {
    fn read_sentence(sentence: String) -> Coded<Self>;
}

impl Uncoded for ErrorCode {
    fn read_sentence(sentence: String) -> AdminError {
        Coded::new(if sentence == UNSAVED { Self::Unconfirmed } else { Self::Unknown }, sentence)
    }
}

impl Uncoded for WarningCode {
    fn read_sentence(sentence: String) -> Warning {
        let stuck = |code, start: fn(&str) -> String| {
            let node = sentence.split(' ').take(10).find(|word| sentence.starts_with(&start(word)))?;
            Some(Warning::new(code, &sentence).node(node))
        };
        stuck(Self::DiskDrainStuck, stuck_drain)
            .or_else(|| stuck(Self::NodeDrainStuck, stuck_node_drain))
            .unwrap_or_else(|| Coded::new(Self::Unknown, &sentence))
    }
}
