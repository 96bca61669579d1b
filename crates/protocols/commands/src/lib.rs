//! What operators and the directory ask of a cell, and the status that they get.
//!
//! It may touch messages only. [`admin`] lists the calls of operators, and [`directory`] those of the directory and to
//! its cells. Nothing on the path of a read or a write imports this crate.

pub mod admin;
mod bounded;
pub mod change_log;
pub mod checks;
mod cluster_status;
pub mod copies;
pub mod directory;
pub mod guarded;
pub mod health_report;
pub mod holds;
pub mod identities;
pub mod mirrors;
pub mod moves;
pub mod names;
pub mod pages;
pub mod places;
pub mod recovery;
#[cfg(test)]
mod samples;
pub mod schedules;
pub mod scope;
pub mod seen;
pub mod settings;
pub mod shipments;
pub mod snapshots;
pub mod spent;
pub mod spread;
pub mod status;
pub mod tenants;
pub mod turns;
pub mod upgrade;
pub mod volumes;

use weir_rpc::Visitor;
use weir_wire::{control, forward, node, recorder};

/// Shows `visitor` every call of every service.
pub fn visit_calls(visitor: &mut impl Visitor) {
    node::NodeCall::visit(visitor);
    recorder::RecorderCall::visit(visitor);
    forward::GatewayCall::visit(visitor);
    control::ControlCall::visit(visitor);
    admin::AdminCall::visit(visitor);
    directory::DirectoryCall::visit(visitor);
    directory::CellCall::visit(visitor);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use weir_core::{Identity, Role};
    use weir_rpc::frame::FrameError;
    use weir_rpc::{Call, Visitor, admit};

    #[test]
    fn no_two_calls_share_a_method_number() {
        struct Taken(BTreeSet<u16>);
        impl Visitor for Taken {
            fn call<C: Call>(&mut self) {
                assert!(self.0.insert(C::METHOD), "method {} is taken twice", C::METHOD);
            }
        }
        super::visit_calls(&mut Taken(BTreeSet::new()));
    }

    #[test]
    fn tenants_hypervisors_and_etcd_may_make_no_call_and_only_a_controller_takes_commands() {
        struct Check;
        impl Visitor for Check {
            fn call<C: Call>(&mut self) {
                for role in [Role::Tenant, Role::Hypervisor, Role::Etcd] {
                    let refused = admit::<C>(Some(&Identity::new(role, "x").unwrap()), &[]);
                    assert!(matches!(refused, Err(FrameError::Forbidden(_))), "{role} calls {}", C::NAME);
                }
                assert!(
                    C::SERVER == Role::Controller || !C::CALLERS.iter().any(|role| role.gives_commands()),
                    "{}",
                    C::NAME
                );
            }
        }
        super::visit_calls(&mut Check);
    }
}
