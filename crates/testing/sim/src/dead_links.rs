//! Links that stay dead while everything else is in order. The cluster must keep its promises through them.

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::{Cluster, Machine};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeadLink {
    BothWays(Machine, Machine),
    /// What the first machine sends to the second is lost.
    OneWay(Machine, Machine),
    /// The link between the controller with this number and the store is dead.
    ToStore(usize),
}

#[derive(Clone, Copy)]
enum Role {
    Node,
    Gateway,
    Controller,
    Store,
}

impl DeadLink {
    /// Each pair of roles is as likely as another. A lone controller has no standby to relay for it or to take over,
    /// so its links are left alone.
    pub(crate) fn random(cluster: &Cluster, rng: &mut SmallRng) -> Self {
        use Role::*;
        let shape = &cluster.shape;
        let mut pairs = vec![(Node, Node), (Gateway, Node)];
        if shape.gateways > 1 {
            pairs.push((Gateway, Gateway));
        }
        if shape.controllers > 1 {
            pairs.extend([Gateway, Node, Controller, Store].map(|role| (Controller, role)));
        }
        // The leader's links matter most.
        let leader = cluster.active_controller_if_any().filter(|_| rng.random_bool(0.7));
        let &(one, other) = pairs.choose(rng).expect("there is a pair");
        let mut any = |role| match role {
            Node => Machine::Node(rng.random_range(0..shape.nodes())),
            Gateway => Machine::Gateway(rng.random_range(0..shape.gateways)),
            Controller | Store => Machine::Controller(rng.random_range(0..shape.controllers)),
        };
        let first = leader.filter(|_| matches!(one, Controller)).unwrap_or_else(|| any(one));
        if let (Machine::Controller(number), Store) = (first, other) {
            return Self::ToStore(number);
        }
        let second = std::iter::repeat_with(|| any(other)).find(|&second| second != first);
        let mut ends = [first, second.expect("the role has two machines")];
        ends.shuffle(rng);
        if rng.random_bool(0.7) { Self::BothWays(ends[0], ends[1]) } else { Self::OneWay(ends[0], ends[1]) }
    }

    /// Whether the two have an end in common. Dead links that do could cut a machine off altogether.
    pub(crate) fn meets(self, other: Self) -> bool {
        self.ends().iter().any(|end| other.ends().contains(end))
    }

    /// Whether one end is a controller.
    pub(crate) fn is_of_controller(self) -> bool {
        self.ends().iter().any(|end| matches!(end, Machine::Controller(_)))
    }

    fn ends(self) -> [Machine; 2] {
        match self {
            Self::BothWays(one, other) | Self::OneWay(one, other) => [one, other],
            Self::ToStore(number) => [Machine::Controller(number); 2],
        }
    }
}

impl Cluster {
    /// The link stays dead until [`Cluster::restore_links`], whatever else is healed.
    pub fn kill_link(&self, link: DeadLink) {
        let sever = |from: Machine, to: Machine| self.world.sever(&from.to_string(), &to.to_string());
        match link {
            DeadLink::BothWays(one, other) => {
                sever(one, other);
                sever(other, one);
            }
            DeadLink::OneWay(from, to) => sever(from, to),
            DeadLink::ToStore(number) => {
                tracing::info!("severing c{number} from its store");
                self.stores[number / self.shape.controllers].sever(&Machine::Controller(number).to_string());
            }
        }
    }

    pub fn restore_links(&self) {
        self.world.restore_severed();
        self.stores.iter().for_each(|store| store.restore_severed());
    }
}
