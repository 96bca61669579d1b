//! What the records owe to a controller of the last release, which may lead until the upgrade is finished.
//!
//! It must be able to read every record. And it knows no doubt, so it would serve the older bytes of a restored volume. It
//! does obey an objection to its store, so one is on record for as long as a volume is in doubt.

use weir_core::compat::{Added, ClusterVersion, FIRST_VERSION};

use super::{CellRecord, Key, RecordError};

/// The name under which the doubts object. An older controller shows it, and `weir metadata dismiss` takes it.
pub const DOUBTS: &str = "volumes-in-doubt";

/// Fails if a release of that version could not read the change. With no value, the change is a deletion.
pub fn check_readable_at(
    version: ClusterVersion,
    key: &[u8],
    value: Option<&[u8]>,
) -> Result<(), RecordError> {
    if version == ClusterVersion::OF_THIS_RELEASE {
        return Ok(());
    }
    let key = Key::read(key)?;
    let format = value.and_then(|value| value.first().copied()).unwrap_or(FIRST_VERSION);
    match format.max(key.known_since()) <= version.get() {
        true => Ok(()),
        false => Err(RecordError::TooEarly(key)),
    }
}

impl CellRecord {
    pub fn objectors(&self) -> impl Iterator<Item = &String> {
        self.rolled_back.iter().chain(self.other_objectors.get().into_iter().flatten())
    }

    pub fn with_objection_of_doubts(&self) -> Self {
        self.with_objections(vec![DOUBTS.into()])
    }

    pub fn with_objections(&self, mut names: Vec<String>) -> Self {
        let mut record = self.clone();
        names.retain(|name| !self.objectors().any(|it| it == name));
        record.set_objectors(self.objectors().cloned().chain(names).collect());
        record
    }

    /// Returns whether it was one.
    pub fn remove_objector(&mut self, name: &str) -> bool {
        let was_one = self.objectors().any(|it| it == name);
        if was_one {
            self.set_objectors(self.objectors().filter(|&it| it != name).cloned().collect());
        }
        was_one
    }

    fn set_objectors(&mut self, names: Vec<String>) {
        let mut names = names.into_iter();
        (self.rolled_back, self.other_objectors) = (names.next(), Added::always(names.collect()));
    }
}
