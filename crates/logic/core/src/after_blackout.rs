//! What a cell does after a **cold start**, when all that could know of a log's or the metadata's last change have restarted or
//! are silent. The disks of those that have restarted may have gone back, and only the silent ones could tell.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum AfterBlackout {
    /// It waits for the silent nodes, or for an operator's word.
    #[default]
    Wait,
    /// It goes on once so many have answered that more disks would have had to go back than any policy survives.
    GoOn,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("after a blackout a cell can wait or go-on, not '{0}'")]
pub struct UnknownAfterBlackout(String);

impl AfterBlackout {
    pub fn name(self) -> &'static str {
        match self {
            Self::Wait => "wait",
            Self::GoOn => "go-on",
        }
    }
}

impl FromStr for AfterBlackout {
    type Err = UnknownAfterBlackout;

    fn from_str(text: &str) -> Result<Self, UnknownAfterBlackout> {
        let known = [Self::Wait, Self::GoOn].into_iter().find(|it| it.name() == text);
        known.ok_or_else(|| UnknownAfterBlackout(text.into()))
    }
}
