//! Whole commands, while every request to a metadata store takes a second.

use weir_commands::tenants::QuotaChange;
use weir_commands::volumes::AttachMode;

use super::desk::{COMMANDS, Command, Desk, attaching};
use crate::SECOND;

/// The drivers wait for longer than this.
const WANTED_FOR: u32 = 18;
const TRIES: usize = 3;

#[test]
fn every_command_succeeds_within_a_few_of_an_api_server_s_tries() {
    let mut wrong = Vec::new();
    for (cells, command) in [1, 2].into_iter().flat_map(|cells| COMMANDS.map(|it| (cells, it))) {
        let desk = Desk::new(cells);
        let (Desk { cluster, client }, volume) = (&desk, desk.new_volume());
        for tenant in ["red", "blue"] {
            let quota = QuotaChange { size_bytes: Some(Some(1 << 30)), ..Default::default() };
            cluster.wait("a quota", client.set_quota(tenant, quota)).unwrap();
        }
        desk.settle(Command::Detach, &volume).unwrap();
        cluster.wait("a tenant", client.set_tenant(&volume, Some("red".into()))).unwrap();
        if command != Command::Tenant {
            let attach = attaching(&volume, "first", AttachMode::Exclusive);
            cluster.wait("an attachment", client.ensure_attachment(attach)).unwrap();
        }
        // This gives it an owner, for which a fence must wait.
        cluster.wait("a snapshot", client.ensure_snapshot(&volume, "old", 0)).unwrap();
        cluster.stores.iter().for_each(|store| store.set_faults(|faults| faults.delay = SECOND));
        let give = |_| {
            let (host, server, tag) = (cluster.world.host(), desk.server(), desk.tag());
            let deadline = host.now() + WANTED_FOR * SECOND;
            let work = Box::pin(command.carry_out(&server, &volume));
            let subjects = command.subjects(&volume.name);
            cluster
                .wait("a command", server.in_turn(tag, subjects, move || host.now() < deadline, work))
                .outcome
        };
        let refusals = Vec::from_iter((0..TRIES).map(give).map_while(Result::err));
        if refusals.len() == TRIES {
            wrong.push(format!("{command:?} in {cells} cells: {}", refusals[TRIES - 1]));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}
