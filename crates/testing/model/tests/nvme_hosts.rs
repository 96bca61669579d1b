//! Run with `--nocapture` to see the size of the search, and the steps that expose each flaw.

use stateright::{Checker, HasDiscoveries, Model};
use weir_model::nvme_hosts::Difference::{Address, Id, Nothing, Nqn};
use weir_model::nvme_hosts::{Binding, Flaw, ONE_HOST};

fn lets_in_two(model: Binding) -> bool {
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    checker.discovery(ONE_HOST).inspect(|path| println!("{:?}", path.clone().into_actions())).is_some()
}

#[test]
fn an_attachment_belongs_to_one_host_for_good() {
    for (difference, has_two_networks) in
        [(Nqn, false), (Nqn, true), (Id, false), (Id, true), (Address, false)]
    {
        let checker = Binding { difference, has_two_networks, flaw: None }.checker().spawn_bfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn every_planted_flaw_lets_a_second_host_in() {
    use Flaw::*;
    for flaw in [AnswersBeforeSaving, ForgetsAHostThatIsAway, TakesAnAddressForEachGateway] {
        assert!(
            lets_in_two(Binding { difference: Address, has_two_networks: false, flaw: Some(flaw) }),
            "{flaw:?}"
        );
    }
}

/// The fault model states these. Each sends just what one host would.
#[test]
fn perfect_clones_that_show_only_one_address_in_each_network_pass_for_one_host() {
    for (difference, has_two_networks) in [(Nothing, false), (Address, true)] {
        assert!(lets_in_two(Binding { difference, has_two_networks, flaw: None }));
    }
}
