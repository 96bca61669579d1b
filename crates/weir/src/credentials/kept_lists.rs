//! A role's own copy of the revocation lists that it has taken. Without it, an older list that has been copied in would
//! let revoked keys back in at the next start.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use weir_tls::Revocations;

use crate::files;

const FILE: &str = "kept-crl.pem";

pub struct KeptLists(PathBuf);

impl KeptLists {
    pub fn in_directory(directory: &Path) -> Self {
        Self(directory.join(FILE))
    }

    /// Returns lists that name all that the kept ones and the `offered` one do. Damage to the kept ones is an error, since
    /// nobody can tell whom they have named.
    pub fn joined_by(&self, offered: Option<&str>, authorities: &str) -> Result<Option<String>> {
        let unusable =
            || format!("cannot use {}: put the newest revocation list in its place", self.0.display());
        let kept = match fs::read_to_string(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(offered.map(Into::into)),
            read => read.with_context(unusable)?,
        };
        let Some(offered) = offered else { return Ok(Some(kept)) };
        let old = Revocations::parse(&kept, authorities).with_context(unusable)?;
        let new = Revocations::parse(offered, authorities)?;
        Ok(Some(if new.cover(&old) {
            offered.into()
        } else if old.cover(&new) {
            kept
        } else {
            format!("{offered}\n{kept}")
        }))
    }

    /// Adds a list, unless it is one that a running role turns down.
    pub fn keep(&self, offered: &str, authorities: &str) -> Result<()> {
        let is_worth_keeping =
            |list: Revocations| list.is_from(authorities) && !Revocations::default().cover(&list);
        if !Revocations::parse(offered, authorities).is_ok_and(is_worth_keeping) {
            return Ok(());
        }
        let joined = self.joined_by(Some(offered), authorities)?;
        match joined.filter(|joined| fs::read_to_string(&self.0).ok().as_ref() != Some(joined)) {
            Some(joined) => files::replace(&self.0, joined.as_bytes()),
            None => Ok(()),
        }
    }
}
