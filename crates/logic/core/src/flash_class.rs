//! How much of a volume belongs on flash.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Heat;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FlashClass {
    /// Its blocks compete for flash by how much they are read.
    #[default]
    Auto,
    /// All of it is [kept](Heat::KEPT) on flash.
    Always,
    /// None of it is cached.
    Never,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a volume is on flash always, auto or never, and not '{0}'")]
pub struct UnknownFlashClass(String);

impl FlashClass {
    /// An owner asks again for each slot that is to be kept within this time. A node stops keeping one that nobody has asked
    /// for in several, so no crash or lost message can take its flash for good.
    pub const RENEWED_WITHIN: Duration = Duration::from_secs(15 * 60);

    pub fn name(self) -> &'static str {
        match self {
            Self::Auto => "auto",
            Self::Always => "always",
            Self::Never => "never",
        }
    }

    /// Returns the heat that this class gives to a block, which has `earned` some by itself.
    pub fn heat_for(self, earned: Heat) -> Heat {
        match self {
            Self::Auto => earned,
            Self::Always => Heat::KEPT,
            Self::Never => Heat::COLD,
        }
    }

    /// Returns the class of a volume's snapshots and their clones. Flash has been promised to the volume alone.
    pub fn handed_down(self) -> Self {
        if self == Self::Always { Self::Auto } else { self }
    }
}

impl fmt::Display for FlashClass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl FromStr for FlashClass {
    type Err = UnknownFlashClass;

    fn from_str(text: &str) -> Result<Self, UnknownFlashClass> {
        let known = [Self::Auto, Self::Always, Self::Never].into_iter().find(|it| it.name() == text);
        known.ok_or_else(|| UnknownFlashClass(text.into()))
    }
}
