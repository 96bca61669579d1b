//! Every interleaving of two NVMe hosts that connect to one attachment, with a store that may be lost and a switch of version.
//!
//! The record and the verdict on a Connect are the production [`Writers`].
//!
//! - Each host may connect through either of two gateways, and may lose a path or stay away at any moment.
//! - A store that is lost comes back as the recorders have saved it. Paths that have been answered outlast that.
//! - A host that has been answered may write, so it is enough to ask who has been answered.

use std::hash::{Hash, Hasher};
use std::net::Ipv4Addr;

use stateright::{Model, Property};
use weir_commands::volumes::{AttachMode, AttachmentChange};
use weir_core::FencingToken;
use weir_core::compat::{self, ClusterVersion};
use weir_decisions::records::Writers;
use weir_wire::types::nvme_hosts::Sighting;
use weir_wire::types::writers::{Attachment, AttachmentId};

pub const ONE_HOST: &str = "only one host is ever let in, and that one is never refused";

const ATTACHMENT: AttachmentId = AttachmentId(1);

/// All that tells the two hosts apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Difference {
    Nqn,
    Id,
    Address,
    /// They are perfect clones behind one address.
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    AnswersBeforeSaving,
    ForgetsAHostThatIsAway,
    TakesAnAddressForEachGateway,
}

pub struct Binding {
    pub difference: Difference,
    /// Whether each gateway is in a network of its own, in which each host has an address.
    pub has_two_networks: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Record(Writers);

impl Hash for Record {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        compat::encode(&self.0).hash(hasher)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Path {
    #[default]
    Absent,
    Judged {
        is_admitted: bool,
        is_saved: bool,
    },
    Open,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    stored: Record,
    saved: Record,
    is_switched_on: bool,
    /// These are by host, and then by gateway.
    paths: [[Path; 2]; 2],
    was_let_in: [bool; 2],
    was_refused: [bool; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Connect { host: usize, gateway: usize },
    Answer { host: usize, gateway: usize },
    LosePath { host: usize, gateway: usize },
    Save,
    LoseStore,
    SwitchOn,
}

fn attached() -> Record {
    let attachment = Attachment::at(ATTACHMENT, "g0".into(), String::new(), false);
    let change = AttachmentChange::Attach(attachment, AttachMode::Exclusive);
    Record(Writers::default().changed(&change, 0, FencingToken(1)).expect("it is the first"))
}

impl Binding {
    fn sighting(&self, host: usize, gateway: usize) -> Sighting {
        let own = |part| if self.difference == part { host as u8 } else { 0 };
        let network = if self.has_two_networks { gateway as u8 } else { 0 };
        Sighting {
            nqn: Some(format!("nqn.{}", own(Difference::Nqn))),
            id: Some(own(Difference::Id).to_string()),
            address: Ipv4Addr::new(10, network, 0, 1 + own(Difference::Address)).into(),
            gateway: format!("g{gateway}"),
            network_bits: Some(if self.flaw == Some(Flaw::TakesAnAddressForEachGateway) { 32 } else { 16 }),
        }
    }
}

impl Model for Binding {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (paths, was_let_in, was_refused) = Default::default();
        vec![State {
            stored: attached(),
            saved: attached(),
            is_switched_on: false,
            paths,
            was_let_in,
            was_refused,
        }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        for (host, gateway) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            steps.extend([Connect { host, gateway }, Answer { host, gateway }, LosePath { host, gateway }]);
        }
        steps.extend([Save, LoseStore, SwitchOn]);
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Connect { host, gateway } => {
                if self.flaw == Some(Flaw::ForgetsAHostThatIsAway)
                    && before.paths == <[[Path; 2]; 2]>::default()
                {
                    state.stored = attached();
                }
                let version =
                    if state.is_switched_on { ClusterVersion::OF_THIS_RELEASE } else { Default::default() };
                let verdict = state.stored.0.admitting(ATTACHMENT, &self.sighting(host, gateway), version);
                state.paths[host][gateway] = Path::Judged { is_admitted: verdict.is_ok(), is_saved: false };
                state.stored = verdict.map_or(state.stored, Record);
            }
            Step::Answer { host, gateway } => {
                let Path::Judged { is_admitted, is_saved } = before.paths[host][gateway] else { return None };
                (is_saved || self.flaw == Some(Flaw::AnswersBeforeSaving)).then_some(())?;
                state.paths[host][gateway] = if is_admitted { Path::Open } else { Path::Absent };
                state.was_let_in[host] |= is_admitted;
                state.was_refused[host] |= !is_admitted;
            }
            Step::LosePath { host, gateway } => state.paths[host][gateway] = Path::Absent,
            Step::Save => {
                state.saved = before.stored.clone();
                for path in state.paths.as_flattened_mut() {
                    if let Path::Judged { is_saved, .. } = path {
                        *is_saved = true;
                    }
                }
            }
            Step::LoseStore => {
                state.stored = before.saved.clone();
                let paths = state.paths.as_flattened_mut().iter_mut();
                paths
                    .filter(|it| matches!(it, Path::Judged { is_saved: false, .. }))
                    .for_each(|it| *it = Path::Absent);
            }
            Step::SwitchOn => state.is_switched_on = true,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_HOST, |_, state: &State| {
                state.was_let_in != [true; 2]
                    && (0..2).all(|it| !(state.was_let_in[it] && state.was_refused[it]))
            }),
            Property::sometimes(
                "a host has both paths, and the other has been refused",
                |_, state: &State| state.paths[0] == [Path::Open; 2] && state.was_refused[1],
            ),
        ]
    }
}
