//! Refusals and warnings. Each has a stable code for programs, the names of what it is about, and a message for people.
//!
//! To add one, list it in `errors.rs` or `warnings.rs`, make it with [`refusal!`](crate::refusal) or
//! [`warning!`](crate::warning), and run `make samples`, which writes `docs/reference/codes.md`. That needs no new version: codes
//! travel as text, and a release passes on those that it does not know.

mod about;
mod errors;
#[cfg(test)]
mod tests;
mod warnings;

use std::fmt;

pub use about::{About, Subject};
pub use errors::UNSAVED;
pub use errors::{AdminError, ErrorClass, ErrorCode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
pub use warnings::{Warning, WarningCode};
use weir_core::compat;

/// Older formats have only the message.
const FIRST_FORMAT_WITH_CODES: u8 = 10;

/// A list of codes. It is implemented by `codes!`.
pub trait Code: Copy + Eq + fmt::Debug + 'static {
    /// What a program can act on even if it does not know the code.
    type Class: Copy + Ord + fmt::Debug + Serialize + DeserializeOwned;
    const ALL: &[Self];
    const UNKNOWN: Self;

    fn name(self) -> &'static str;
    fn class(self) -> Self::Class;
    /// Returns the code's description in `docs/reference/codes.md`.
    fn meaning(self) -> &'static str;
    /// Returns the fields that a class adds in JSON.
    fn facts(class: Self::Class) -> impl Serialize;
}

macro_rules! codes {
    (
        $(#[$doc:meta])* $list:ident, with $class:ty, shown by $facts:expr;
        $($of_group:expr => { $($(#[doc = $meaning:literal])+ $code:ident = $name:literal,)+ })+
    ) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum $list {
            $($($(#[doc = $meaning])+ $code,)+)+
        }

        impl $crate::types::codes::Code for $list {
            type Class = $class;
            const ALL: &[Self] = &[$($(Self::$code,)+)+];
            const UNKNOWN: Self = Self::Unknown;

            fn name(self) -> &'static str {
                match self { $($(Self::$code => $name,)+)+ }
            }

            fn class(self) -> $class {
                match self { $($(Self::$code)|+ => $of_group,)+ }
            }

            fn meaning(self) -> &'static str {
                match self { $($(Self::$code => concat!($($meaning),+).trim(),)+)+ }
            }

            fn facts(class: $class) -> impl serde::Serialize {
                $facts(class)
            }
        }
    };
}
use codes;

/// An [`AdminError`] or a [`Warning`].
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Coded<C: Code> {
    pub code: C,
    /// This is the class of the code, unless whoever passed the error on knew better.
    pub class: C::Class,
    /// The wording may change from one release to the next.
    pub message: String,
    pub about: About,
    /// The name of a later release's code, for which `code` is unknown.
    later_code: Option<Box<str>>,
}

impl<C: Code> Coded<C> {
    pub fn new(code: C, message: impl ToString) -> Self {
        Self {
            code,
            class: code.class(),
            message: message.to_string(),
            about: About::default(),
            later_code: None,
        }
    }

    pub fn code_name(&self) -> &str {
        self.later_code.as_deref().unwrap_or(self.code.name())
    }

    /// Puts what was being done before the message.
    pub fn context(self, doing: impl fmt::Display) -> Self {
        self.reworded(|why| format!("{doing}: {why}"))
    }

    /// Changes the message, and keeps all else.
    pub fn reworded(self, reword: impl FnOnce(&str) -> String) -> Self {
        Self { message: reword(&self.message), ..self }
    }
}

impl<C: Code> fmt::Display for Coded<C> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.message.fmt(f)
    }
}

impl<C: Code> fmt::Debug for Coded<C> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {:?}", self.code_name(), self.message)
    }
}

/// The layout on the wire.
#[derive(Serialize, Deserialize)]
struct WithCode<Text, Class, Names> {
    code: Text,
    class: Class,
    message: Text,
    about: Names,
}

#[derive(Serialize)]
struct InJson<'a, Facts> {
    code: &'a str,
    #[serde(flatten)]
    facts: Facts,
    message: &'a str,
    about: &'a About,
}

/// The code never raises the format of a message. It goes along if the message is in a format that has room for it,
/// as is every reply to a caller that can read it.
impl<C: Code> Serialize for Coded<C> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (code, class, message, about) = (self.code_name(), self.class, &*self.message, &self.about);
        if serializer.is_human_readable() {
            InJson { code, facts: C::facts(class), message, about }.serialize(serializer)
        } else if compat::format_is_at_least(FIRST_FORMAT_WITH_CODES) {
            WithCode { code, class, message, about }.serialize(serializer)
        } else {
            message.serialize(serializer)
        }
    }
}

impl<'de, C: Code> Deserialize<'de> for Coded<C> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !compat::format_is_at_least(FIRST_FORMAT_WITH_CODES) {
            return String::deserialize(deserializer).map(|sentence| Self::new(C::UNKNOWN, sentence));
        }
        let WithCode { code, class, message, about } = WithCode::<String, _, _>::deserialize(deserializer)?;
        let known = C::ALL.iter().copied().find(|known| known.name() == code);
        let later_code = known.is_none().then(|| code.into());
        Ok(Self { code: known.unwrap_or(C::UNKNOWN), class, message, about, later_code })
    }
}
