//! Decides between a store, the backup that it may come from, and the best of the nodes' copies. Nothing else does.
//!
//! - A node that has not shown its copy may have a better one. Only an operator gives it up.
//! - A copy gives way to a backup only if the backup has all of it, or if an operator is trying one backup after another.
//! - Whatever is not known to be whole goes on as a backup, and so with every volume in doubt.

#[cfg(test)]
mod tests;

use weir_core::{MetadataVersion, Restoration};

/// Whether a node that has not been heard could know of a later state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Heard {
    TooFew,
    /// Only those could that an operator has given up.
    AllThatAreLeft,
    Enough,
}

/// A restore that has not been finished.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpenRestore {
    pub restoration: Restoration,
    /// An operator has chosen it over the nodes' copies. One from before the cell had recorders never was.
    pub was_chosen: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct StoreFacts {
    pub restore: Option<OpenRestore>,
    /// It has volumes, and all are in doubt, as a restore leaves them.
    pub doubts_everything: bool,
}

/// The best copy, which has something that the store may lack.
#[derive(Clone, Copy, Debug)]
pub struct CopyFacts {
    pub version: MetadataVersion,
    pub restore: Option<OpenRestore>,
    /// A cell's first copies do not, and changes were then confirmed without them.
    pub names_recorders: bool,
    /// Somebody has seen a later state. Copies that were given up stay as they are until the cell has recorders again.
    pub is_outdated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The store is left as it is, and is validated if enough nodes agree with it.
    Wait,
    /// The backup and the copy each have something that the other lacks, and nobody has said which is to go.
    AskOperator,
    /// The backup that has just been restored goes on, and the copies are written over.
    KeepBackup,
    Replace(Replacement),
}

/// What is to take the place of the store's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replacement {
    Copy,
    CopyAsBackup,
    StoreAsBackup,
}

/// `heard` is about the copy if there is one, and otherwise about the store.
pub fn decide(store: StoreFacts, copy: Option<CopyFacts>, heard: Heard) -> Verdict {
    let copy = match (copy, heard) {
        (_, Heard::TooFew) | (None, Heard::Enough) => return Verdict::Wait,
        // Nothing shows that the store has not run since its last restore, so that restore does not count for this one.
        (None, Heard::AllThatAreLeft) => return Verdict::Replace(Replacement::StoreAsBackup),
        (Some(copy), _) => copy,
    };
    let take_copy =
        Verdict::Replace(if heard == Heard::Enough { Replacement::Copy } else { Replacement::CopyAsBackup });
    let is_news = |it: &OpenRestore| copy.restore.is_none_or(|known| known.restoration != it.restoration);
    let Some(OpenRestore { restoration: Restoration { backup, first }, was_chosen: false }) =
        store.restore.filter(is_news)
    else {
        return take_copy;
    };
    let take_backup = match first.revision > copy.version.revision {
        true if store.doubts_everything => Verdict::KeepBackup,
        // The command of 0.2.0 doubts nothing.
        true => Verdict::Replace(Replacement::StoreAsBackup),
        // The command's clock was behind, so nodes would refuse the store's revisions.
        false if store.doubts_everything => Verdict::Replace(Replacement::StoreAsBackup),
        // This is an old store, of a cell that was restored before it had recorders.
        false => return take_copy,
    };
    // A backup from which the copy has come, or that was taken on its way, has nothing that could be tried.
    let is_another_try =
        |it: &OpenRestore| backup.revision < it.restoration.first.revision && backup != it.restoration.backup;
    let is_whole = heard == Heard::Enough && copy.names_recorders && !copy.is_outdated;
    match copy.restore.filter(is_another_try) {
        Some(OpenRestore { was_chosen: true, .. }) => take_backup,
        Some(it) if backup.revision > it.restoration.backup.revision => Verdict::AskOperator,
        _ if !is_whole && backup.revision >= copy.version.revision => take_backup,
        _ => take_copy,
    }
}
