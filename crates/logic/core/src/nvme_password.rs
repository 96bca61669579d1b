//! A secret that an NVMe host adds to its subsystem's NQN when it connects.
//!
//! Linux shows every user the NQN by which a subsystem calls itself, and keeps to itself the one that it was told to ask for.

use std::fmt;

use serde::{Deserialize, Serialize};

/// No node may learn it, and it has no `Display`, so that no log gets it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NvmePassword(pub [u8; 16]);

impl NvmePassword {
    /// This is shown to those who may not know the real one.
    pub const HIDDEN: Self = Self([0; 16]);

    /// Returns what a host asks for in order to reach the subsystem.
    pub fn added_to(&self, nqn: &str) -> String {
        format!("{nqn}:{:032x}", u128::from_be_bytes(self.0))
    }

    /// Splits what a host has asked for into the subsystem's NQN and its password, if it has one.
    pub fn split_off(asked: &str) -> (&str, Option<Self>) {
        let split = asked.rsplit_once(':').and_then(|(nqn, digits)| {
            let password = Self(u128::from_str_radix(digits, 16).ok()?.to_be_bytes());
            (password.added_to(nqn) == asked).then_some((nqn, Some(password)))
        });
        split.unwrap_or((asked, None))
    }
}

impl fmt::Debug for NvmePassword {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("NvmePassword")
    }
}

#[test]
fn only_a_whole_password_is_split_off() {
    let (nqn, password) = ("nqn.2027-01.weir:5f0c8e2a9b71d364", NvmePassword([7; 16]));
    let asked = password.added_to(nqn);
    assert_eq!(NvmePassword::split_off(&asked), (nqn, Some(password)));
    for other in ["", nqn, &asked[..asked.len() - 1], &format!("{asked}0")] {
        assert_eq!(NvmePassword::split_off(other), (other, None));
    }
}
