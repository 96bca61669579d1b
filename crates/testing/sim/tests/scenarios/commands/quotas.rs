//! Commands at once, for a tenant whose quota has room for just one.

use futures::future::join_all;
use weir_admin::Named;
use weir_admin::volumes::Create;
use weir_commands::tenants::QuotaChange;
use weir_wire::ErrorCode;

use super::desk::{Command, Desk, MIB, creation};
use crate::MILLISECOND;

fn volume_of(desk: &Desk, name: &str, tenant: &str) -> Named {
    let create = Create { tenant: Some(tenant.into()), ..creation(name.into(), None) };
    desk.cluster.wait("a volume", desk.client.ensure_volume(create)).unwrap().it.named()
}

fn limit_blue_to(desk: &Desk, size_bytes: u64) {
    let quota = QuotaChange { volumes: None, size_bytes: Some(Some(size_bytes)) };
    desk.cluster.wait("a quota", desk.client.set_quota("blue", quota)).unwrap();
}

#[test]
fn tries_of_one_command_count_once_against_a_quota() {
    let mut refused = Vec::new();
    for desk in [1, 2].map(Desk::new) {
        for (command, tenant, mebibytes) in
            [(Command::Grow, "blue", 2), (Command::Clone, "blue", 5), (Command::Tenant, "red", 1)]
        {
            limit_blue_to(&desk, mebibytes * MIB);
            for gap in (0..24).map(|nth| nth * nth * MILLISECOND / 8) {
                let volume = volume_of(&desk, "disk", tenant);
                let tries = (0..3).map(async |nth| {
                    desk.client.host().sleep(nth * gap).await;
                    command.settle(&desk.client, &volume).await.err()
                });
                let refusals = desk.cluster.wait("three tries", join_all(tries)).into_iter().flatten();
                refused.extend(refusals.map(|why| format!("{command:?} every {gap:?}: {why}")));
                desk.take_result(&volume);
            }
        }
    }
    assert!(refused.is_empty(), "{}", refused.join("\n"));
}

#[test]
fn tries_of_two_growths_do_not_pass_a_quota_together() {
    for desk in [1, 2].map(Desk::new) {
        limit_blue_to(&desk, 3 * MIB);
        let volumes = ["one", "other"].map(|name| volume_of(&desk, name, "blue"));
        let tries = volumes.iter().cycle().take(6).map(|volume| Command::Grow.settle(&desk.client, volume));
        let outcomes = desk.cluster.wait("six tries", join_all(tries));
        let codes = Vec::from_iter(outcomes.into_iter().filter_map(|it| Some(it.err()?.code)));
        assert_eq!(codes, [ErrorCode::QuotaExceeded; 3]);
    }
}
