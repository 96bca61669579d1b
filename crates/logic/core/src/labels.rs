//! The labels that say where a process runs: its machine and its rack.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels {
    pub machine: Option<String>,
    pub rack: Option<String>,
}

/// How far apart two processes are. The nearest sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Distance {
    SameMachine,
    SameRack,
    Far,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "its {kind} {label:?} differs from {usual:?} only in case or spaces, and would count as another {kind}"
)]
pub struct MisspelledLabel {
    kind: &'static str,
    label: String,
    usual: String,
}

impl Labels {
    /// Fails unless each label is written just like the first of the `known` ones that reads the same.
    pub fn check_spelling(&self, known: &[&Labels]) -> Result<(), MisspelledLabel> {
        let check = |kind, of: fn(&Labels) -> Option<&str>| {
            let Some(label) = of(self) else { return Ok(()) };
            match known.iter().filter_map(|other| of(other)).find(|other| letters(other).eq(letters(label))) {
                Some(usual) if usual != label => {
                    Err(MisspelledLabel { kind, label: label.into(), usual: usual.into() })
                }
                _ => Ok(()),
            }
        };
        check("machine", |labels| labels.machine.as_deref())?;
        check("rack", |labels| labels.rack.as_deref())
    }

    pub fn distance_to(&self, other: &Labels) -> Distance {
        if self.machine.is_some() && self.machine == other.machine {
            Distance::SameMachine
        } else if self.rack.is_some() && self.rack == other.rack {
            Distance::SameRack
        } else {
            Distance::Far
        }
    }
}

fn letters(label: &str) -> impl Iterator<Item = char> {
    label.chars().filter(|letter| !letter.is_whitespace()).flat_map(char::to_lowercase)
}
