//! The holds that keep a snapshot from being deleted.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use weir_core::compat::Gate;
use weir_core::{VolumeId, is_plain_name};
use weir_wire::{AdminError, refusal};

use crate::checks::MAX_NAME_BYTES;
use crate::scope::Scope;

/// No command takes these as a hold's name, so none can place or release them.
pub const BACKUP_HOLD: &str = "(backup)";
pub const MIRROR_HOLD: &str = "(mirror)";
/// Each owner has this many to itself, so a tenant cannot keep an operator from placing one.
const MAX_HOLDS_PER_OWNER: usize = 8;

/// Who has placed a hold. Only that owner or an operator can release it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldOwner {
    /// An operator, or a platform.
    Operator,
    /// The admin of the tenant that has the volume.
    Tenant,
    /// A backup that is under way, or a mirror. It ends with that, and nobody can release it.
    Shipment(Gate<11>),
}

impl HoldOwner {
    pub fn of(scope: &Scope) -> Self {
        if matches!(scope, Scope::Everything) { Self::Operator } else { Self::Tenant }
    }
}

impl fmt::Display for HoldOwner {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Operator => "operator",
            Self::Tenant => "tenant",
            Self::Shipment(_) => "shipment",
        })
    }
}

/// One snapshot's holds, by their names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holds(pub BTreeMap<String, HoldOwner>);

impl Holds {
    /// Does nothing if the owner has that hold already.
    pub fn place(&mut self, snapshot: &str, name: &str, owner: HoldOwner) -> Result<(), AdminError> {
        let why = match self.0.get(name) {
            Some(&present) if present == owner => return Ok(()),
            Some(other) => {
                refusal!(NameTaken, "the {other} has a hold '{name}' on '{snapshot}': choose another name")
            }
            None if self.0.values().filter(|&&it| it == owner).count() >= MAX_HOLDS_PER_OWNER => {
                refusal!(LimitReached, "the {owner} has {MAX_HOLDS_PER_OWNER} holds on '{snapshot}' already")
            }
            None => {
                self.0.insert(name.into(), owner);
                return Ok(());
            }
        };
        Err(why.volume(snapshot))
    }

    /// Does nothing if there is no such hold.
    pub fn release(&mut self, snapshot: &str, name: &str, by: HoldOwner) -> Result<(), AdminError> {
        if let Some(owner) = self.0.get(name).filter(|&&owner| owner != by && by != HoldOwner::Operator) {
            let why = refusal!(Forbidden, "only the {owner} may release the hold '{name}' on '{snapshot}'");
            return Err(why.volume(snapshot));
        }
        self.0.remove(name);
        Ok(())
    }

    /// Fails, and names the holds, if there are any.
    pub fn check_none(&self, snapshot: &str) -> Result<(), AdminError> {
        if self.0.is_empty() {
            return Ok(());
        }
        let remedies =
            [(MIRROR_HOLD, "mirror end"), (BACKUP_HOLD, "backup cancel"), ("(move ", "volume move --cancel")];
        let remedy = remedies.iter().find(|it| self.0.keys().any(|name| name.starts_with(it.0)));
        let remedy = remedy.map_or("snapshot release", |it| it.1);
        let all = Vec::from_iter(self.0.iter().map(|(name, owner)| format!("the {owner}'s hold '{name}'")));
        let why = refusal!(
            SnapshotHeld,
            "snapshot '{snapshot}' is kept by {}: see `weir {remedy}`",
            all.join(" and ")
        );
        Err(why.volume(snapshot))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldAction {
    Place,
    Release,
}

/// Places or releases a hold on all of the snapshots, or on none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeHold {
    pub gate: Gate<11>,
    #[serde(deserialize_with = "crate::bounded::list")]
    pub snapshots: Vec<VolumeId>,
    pub name: String,
    pub action: HoldAction,
}

pub fn check_hold_name(name: &str) -> Result<(), AdminError> {
    is_plain_name(name, MAX_NAME_BYTES).then_some(()).ok_or_else(|| {
        refusal!(
            InvalidName,
            "{name:?} is not a hold's name: use up to {MAX_NAME_BYTES} letters, digits, '-', '_' and '.', starting \
             with a letter or digit"
        )
    })
}

#[test]
fn a_tenant_can_neither_release_nor_crowd_out_an_operator_s_hold() {
    use HoldOwner::{Operator, Tenant};
    use weir_wire::ErrorCode::{Forbidden, LimitReached, NameTaken};

    let (mut holds, code) = (Holds::default(), |outcome: Result<(), AdminError>| outcome.unwrap_err().code);
    (0..MAX_HOLDS_PER_OWNER).for_each(|nth| holds.place("v@s", &format!("h{nth}"), Tenant).unwrap());
    assert_eq!(code(holds.place("v@s", "more", Tenant)), LimitReached);
    assert_eq!(code(holds.place("v@s", "h0", Operator)), NameTaken);
    holds.place("v@s", "audit", Operator).unwrap();
    assert_eq!(code(holds.release("v@s", "audit", Tenant)), Forbidden);
    holds.release("v@s", "h0", Operator).unwrap();
    (1..MAX_HOLDS_PER_OWNER).for_each(|nth| holds.release("v@s", &format!("h{nth}"), Tenant).unwrap());
    assert_eq!(holds, Holds([("audit".into(), Operator)].into()));
}
