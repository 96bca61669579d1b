//! A command of several calls meets a new leader or another store halfway, or is repeated.

use weir_admin::volumes::Attach;
use weir_admin::{Client, Named};
use weir_commands::admin::{AnnounceVolume, FindGateway, FindPortal};
use weir_commands::guarded::Revisions;
use weir_commands::volumes::{AttachMode, AttachmentChange, ChangeAttachments};
use weir_core::compat::Gate;
use weir_metastore::store::Image;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Shape};

use crate::{SECOND, replicated};

fn client_of(cluster: &Cluster) -> Client {
    Client::at(&cluster.world.host(), &cluster.shape.front_addresses())
}

#[test]
fn an_erased_or_old_store_denies_no_volume_by_its_identifier_and_no_gateway() {
    for (is_erased, has_a_blank_node) in [(false, false), (true, false), (true, true)] {
        let cluster = Cluster::new(0, Shape::roomy(4));
        cluster.create_volume("first", 8, crate::copies(2), false);
        let image = if is_erased { Image::default() } else { cluster.stores[0].image() };
        let volume = cluster.report_on(&replicated(&cluster, 2, 8)).info.id;
        cluster.black_out();
        cluster.stores[0].replace(image);
        if has_a_blank_node {
            cluster.erase_controllers_disks();
            cluster.destroy(0);
            cluster.ensure_running(Node(0));
        }
        cluster.ensure_running(Controller(0));

        let (gate, limit) = (Gate::early(), 20 * SECOND);
        let detach = ChangeAttachments { volume, revision: 0, change: AttachmentChange::Detach };
        assert_eq!(cluster.ask_within(limit, &detach), None);
        assert_eq!(cluster.ask_within(limit, &AnnounceVolume { gate, volume }), None);
        if !has_a_blank_node {
            assert_eq!(cluster.ask_within(limit, &FindGateway { name: "g0".into() }), None);
            assert_eq!(cluster.ask_within(limit, &FindPortal { gate, gateway: "g0".into() }), None);
        }
    }
}

#[test]
fn no_attachment_is_made_without_nvme_because_a_new_leader_has_not_heard_its_gateway() {
    let cluster = Cluster::new(0, Shape::roomy(4));
    let (volume, client) = (replicated(&cluster, 2, 8), client_of(&cluster));
    let _guest = cluster.attach(&volume, 0);
    let attach = || {
        let attach = Attach {
            volume: "disk".into(),
            gateways: vec!["g0".into()],
            address: None,
            mode: AttachMode::Exclusive,
            accepts_late_writes: false,
            nvme_tls: false,
            nvme_password: false,
            host: Default::default(),
            made_for: Default::default(),
            revision: None,
        };
        cluster.wait("an attachment", client.attach(&client.new_request(), attach))
    };
    cluster.process(Gateway(0)).pause();
    cluster.restart(Controller(0));
    assert!(attach().unwrap_err().class.is_worth_retrying());
    // The gateway's session ends during one of these.
    while attach().unwrap_err().code != weir_wire::ErrorCode::NoSuchGateway {}
    cluster.heal();
    cluster.world.run_for(10 * SECOND);
    assert!(attach().unwrap().nvme.is_some());
}

#[test]
fn a_guarded_rename_can_be_repeated() {
    for cells in [1, 2] {
        let cluster = Cluster::new(0, Shape { cells, ..Shape::roomy(4 * cells) });
        let (_volume, client) = (replicated(&cluster, 2, 8), client_of(&cluster));
        let seen = cluster.wait("a look", client.volume(&"disk".into())).unwrap();
        let revisions = Revisions { settings: Some(seen.settings_revision), ..Revisions::default() };
        let (named, request) = (Named { revisions, ..seen.named() }, client.new_request());
        let rename = || client.rename_volume(&request, &named, "new", true);
        let (one, other) = cluster.wait("two tries", futures::future::join(rename(), rename()));
        for refusal in [one.err(), other.err()].into_iter().flatten() {
            assert!(refusal.class.is_worth_retrying(), "{refusal:?}, with {cells} cells");
        }
        cluster.wait("a repeat", rename()).unwrap();
    }
}

/// Recorders that have only just started take some seconds to change.
#[test]
fn a_drain_is_not_over_while_its_node_is_still_a_recorder() {
    let cluster = Cluster::new(0, Shape::roomy(7));
    let (volume, client) = (replicated(&cluster, 3, 8), client_of(&cluster));
    cluster.attach(&volume, 0).write(0..8);
    cluster.wait("a drain", client.drain_node("n0", &|_| ())).unwrap();
    cluster.black_out();
    (0..3).for_each(|node| cluster.destroy(node));
    cluster.heal();
    assert!(cluster.try_attach(&volume, 0, 60 * SECOND).is_some(), "the cell waits for its operator");
    cluster.read_back(&volume, 0);
}
