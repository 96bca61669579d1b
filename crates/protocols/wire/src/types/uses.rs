//! Who uses a volume, and the names that have been freed under a client. `docs/design/uses.md` has the rules.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_core::VolumeId;

use super::writers::ConnectionId;
use crate::{AdminError, refusal};

/// One connection of a client, as it was let in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub id: ConnectionId,
    pub access: Access,
    /// The name by which it has asked for the volume, if it gave no anchor. It will ask for that when it connects again, whatever
    /// the volume is called by then.
    pub bare_name: Option<String>,
    /// This is shown to operators.
    pub name: String,
    pub tenant: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Access {
    ReadOnly,
    /// It may write over NBD, whether or not it does.
    Writable,
    /// It is one of the paths of the NVMe host that its attachment belongs to.
    NvmePath,
}

/// The names that have been freed under a client, each with the volume or the snapshot that had it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldNames(pub BTreeMap<String, VolumeId>);

impl HeldNames {
    /// Returns the name itself if it is held, and those of snapshots that a volume of that name could get.
    pub fn barring<'a>(&'a self, name: &str) -> impl Iterator<Item = (&'a String, VolumeId)> + use<'a> {
        let prefix = format!("{name}@");
        let of_snapshots = self.0.range(prefix.clone()..).take_while(move |(it, _)| it.starts_with(&prefix));
        self.0.get_key_value(name).into_iter().chain(of_snapshots).map(|(name, &id)| (name, id))
    }

    /// Fails unless all the names may be given out. A volume that is `returning` may have its own back.
    pub fn check_free(&self, names: &[String], returning: Option<VolumeId>) -> Result<(), AdminError> {
        let is_barred = |name: &&String| self.barring(name).any(|(_, id)| Some(id) != returning);
        names.iter().find(is_barred).map_or(Ok(()), |name| {
            let why = refusal!(
                NameHeld,
                "the name '{name}' was freed under a client, which would take its next bearer for its own. Once that \
                 client is gone, run `weir volume release-name {name}`"
            );
            Err(why.volume(name))
        })
    }
}
