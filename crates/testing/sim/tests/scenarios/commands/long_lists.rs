//! Lists that are longer than one reply should be.

use std::collections::BTreeSet;
use std::pin::pin;

use futures::future::join_all;
use weir_admin::Client;
use weir_admin::volumes::Create;
use weir_commands::admin::ListVolumes;
use weir_commands::pages::PART_ITEMS;
use weir_rpc::Link;
use weir_sim::{Cluster, Shape};

use crate::{MILLISECOND, copies};

const VOLUMES: usize = PART_ITEMS + 100;

fn crowded() -> (Cluster, Client) {
    // The recorders need room for so many volumes.
    let cluster = Cluster::new(0, Shape { flash_bytes: 64 << 20, ..Shape::roomy(4) });
    let client = Client::at(&cluster.world.host(), &cluster.shape.front_addresses());
    let names = (0..VOLUMES).map(|nth| format!("v{nth:05}")).collect();
    let create = Create {
        names,
        size_bytes: 4096,
        policy: copies(3),
        shared: false,
        tenant: None,
        cell: None,
        compresses: true,
        flash: Default::default(),
    };
    cluster.wait("the volumes", client.create_volumes(&client.new_request(), create)).unwrap();
    (cluster, client)
}

#[test]
fn a_list_in_parts_has_each_volume_once_although_they_are_renamed_meanwhile() {
    let (cluster, client) = crowded();
    let mut listing = pin!(client.list_volumes());
    let listed = (0..VOLUMES).rev().find_map(|nth| {
        let (request, from, to) = (client.new_request(), format!("v{nth:05}").into(), format!("a{nth}"));
        cluster.wait("a rename", client.rename_volume(&request, &from, &to, true)).unwrap();
        cluster.world.try_block_on(MILLISECOND / 100, &mut listing)
    });
    let listed = listed.unwrap().unwrap().items;
    assert_eq!([listed.len(), BTreeSet::from_iter(listed.iter().map(|it| it.id)).len()], [VOLUMES; 2]);
}

#[test]
fn a_caller_that_asks_for_many_whole_lists_at_once_gets_a_few_and_must_ask_again() {
    let (cluster, _) = crowded();
    let link = Link::new(&cluster.world.host(), &cluster.active_controller().address());
    for _ in 0..2 {
        let answers = cluster.wait("the lists", join_all((0..100).map(|_| link.call(&ListVolumes))));
        let lists = Vec::from_iter(answers.into_iter().filter_map(|answer| answer.unwrap().ok()));
        assert!((1..20).contains(&lists.len()), "{} lists were held at once", lists.len());
        assert!(lists.iter().all(|it| it.len() == VOLUMES && it.is_sorted_by_key(|it| &it.info.name)));
    }
}
