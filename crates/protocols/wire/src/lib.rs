//! Every message that Weir's roles send to each other. This crate is the best place to start reading.
//!
//! [`rpc`] carries calls, and the other modules list them by who answers: [`node`] for nodes, [`forward`] for
//! gateways, [`control`] and [`admin`] for controllers, and [`directory`] for the directory. `docs/reference/glossary.md`
//! explains the words.

pub mod admin;
mod bounded;
pub mod change_log;
mod cluster_status;
pub mod codes;
pub mod control;
mod controllers;
pub mod credit;
pub mod credit_revision;
pub mod directory;
pub mod disk;
pub mod extent_key;
pub mod forward;
pub mod guarded;
pub mod health_report;
pub mod latency;
pub mod log_end;
pub mod loss;
pub mod lost_slots;
mod migration;
pub mod names;
pub mod node;
pub mod outline;
pub mod pages;
pub mod recorder;
pub mod refit;
pub mod rejoin;
pub mod rpc;
#[cfg(test)]
mod samples;
pub mod scope;
pub mod seen;
pub mod slow;
pub mod snapshots;
pub mod spares;
pub mod status;
pub mod tenants;
pub mod turns;
pub mod upgrade;
pub mod usage;
pub mod versions;
pub mod writers;

pub use codes::{AdminError, ErrorClass, ErrorCode, Subject, Warning, WarningCode};
pub use controllers::{Controllers, Unreachable};

/// Shows `visitor` every call of every service.
pub fn visit_calls(visitor: &mut impl rpc::Visitor) {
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

    use crate::rpc::{Call, Visitor};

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
}
