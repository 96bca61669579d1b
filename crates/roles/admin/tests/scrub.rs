//! A pass of scrub lives in one controller's memory.

use std::cell::Cell;
use std::time::Duration;

use weir_admin::{Client, LocalCluster};
use weir_commands::admin::AdminCall;
use weir_commands::status::{LeftOut, ScrubReport, Status};
use weir_core::compat::Added;
use weir_rpc as rpc;
use weir_world::World;

#[test]
fn a_leader_whose_term_has_the_number_of_a_lost_one_is_asked_for_a_pass_too() {
    let (world, asked) = (World::new(1), Cell::new(0));
    let (host, left_out) = (world.host(), Added::always(LeftOut::default()));
    let finished = ScrubReport { finished_pass: 1, left_out, ..ScrubReport::default() };
    // The first pass is lost with its leader.
    host.spawn(rpc::serve(host.clone(), host.listen("test:1").unwrap(), move |call, _| match call {
        AdminCall::GetStatus(_, to) if asked.get() < 2 => to.reply(Ok(Status::default())),
        AdminCall::GetStatus(_, to) => to.reply(Ok(Status { scrub: finished, ..Status::default() })),
        AdminCall::StartScrub(_, to) => {
            asked.update(|times| times + 1);
            to.reply(Ok(1))
        }
        _ => panic!("an unexpected call"),
    }));
    let cluster = LocalCluster { cells: vec![vec!["test:1".into()]], directory: None, gateways: Vec::new() };
    let client = Client::of_local(&host, cluster);
    let report = world.block_on(host.timeout(Duration::from_secs(600), client.scrub(&|_| ())));
    assert_eq!(report.expect("the command ends").unwrap().finished_pass, 1);
}
