//! What the recorders that have shown no copy count for when a term begins.

use std::collections::BTreeMap;

use weir_core::Hearing;

/// Lists those that are blank or excused. Any other has not been heard.
#[derive(Default)]
pub struct Absences(BTreeMap<String, Hearing>);

impl FromIterator<(String, Hearing)> for Absences {
    fn from_iter<T: IntoIterator<Item = (String, Hearing)>>(all: T) -> Self {
        Self(all.into_iter().collect())
    }
}

impl Absences {
    /// Returns what the recorder counts for, given what its copy does.
    pub fn or(&self, name: &str, of_copy: Hearing) -> Hearing {
        self.0.get(name).copied().filter(|_| of_copy == Hearing::Nothing).unwrap_or(of_copy)
    }
}
