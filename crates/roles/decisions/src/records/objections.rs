//! The processes that are on record as having seen a later state of the store.

use weir_core::compat::Added;

use super::CellRecord;

impl CellRecord {
    pub fn objectors(&self) -> impl Iterator<Item = &String> {
        self.rolled_back.iter().chain(self.other_objectors.get().into_iter().flatten())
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
