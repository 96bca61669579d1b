//! No sequence of forwarded calls stops the gateway that owns a volume, or leaves the volume unreadable.
#![no_main]

use std::future::pending;
use std::time::Duration;

use libfuzzer_sys::fuzz_target;
use weir_commands::snapshots::{CreateSnapshots, Creation};
use weir_commands::volumes::CreateVolumes;
use weir_core::slot::BODY_BYTES;
use weir_core::{Epoch, FencingToken};
use weir_fuzz::calls::{Step, checksummed, model, perform};
use weir_fuzz::cell::{create, start_controller, start_nodes};
use weir_fuzz::node::CONTROLLER;
use weir_gateway::Config;
use weir_metastore::MemoryStore;
use weir_nbd::Client;
use weir_rpc::Link;
use weir_wire::Controllers;
use weir_wire::control::Lookup;
use weir_wire::forward::outline::Level;
use weir_wire::forward::{Cancel, Forward, Operation, WriteSequence, Writer};
use weir_world::World;

const PEERS: &str = "gateway:1";
const NBD: &str = "gateway:2";

fuzz_target!(|steps: Vec<Step>| {
    let world = World::new(0);
    let _cell = (start_controller(&world, &MemoryStore::default()), start_nodes(&world));
    let config = Config {
        distrusts_nodes: Default::default(),
        read_cache_bytes: 64 << 10,
        name: "g".into(),
        nbd: vec![NBD.into()],
        nvme: None,
        listen: PEERS.into(),
        advertise: PEERS.into(),
        cluster: weir_gateway::Cluster::Controllers(vec![CONTROLLER.into()]),
        labels: Default::default(),
        map_cache_bytes: 64 << 10,
        threads: Default::default(),
        succession: Default::default(),
    };
    let gateway = world.start("gateway");
    let serving = weir_gateway::run(gateway.host(), config, pending());
    gateway.spawn(async { serving.await.unwrap() });
    world.run_for(Duration::from_secs(1));

    let (client, survey) = world.block_on(async {
        let controllers = Controllers::new(&world.host(), &[CONTROLLER.into()]);
        controllers.call(&CreateVolumes { shared: true, ..create("v") }).await.unwrap();
        let volume = controllers.call(&Lookup::of("v")).await.unwrap().info.id;
        let client = Client::connect(&world.host(), NBD, "v").await.unwrap();
        client.write(0, "owned".into()).await.unwrap();
        let (link, epoch) = (Link::new(&world.host(), PEERS), Epoch(1));
        let writer =
            Writer { sequence: WriteSequence { epoch, writes: 1 }, ..Writer::reading(FencingToken(0)) };
        let survey = Forward {
            volume,
            is_background: Default::default(),
            epoch,
            writer,
            operation: Operation::BlockStatus,
            offset: 0,
            bytes: 1,
            payment: Default::default(),
        };
        link.call_with(&survey, checksummed(&[])).await.unwrap().0.expect("the models are accepted");
        (client, survey)
    });
    let (_reader, outline) = world.block_on(async {
        let controllers = Controllers::new(&world.host(), &[CONTROLLER.into()]);
        let take = CreateSnapshots {
            request: 2,
            names: vec!["v@a".into()],
            together: false,
            unix_seconds: 1,
            seen: Default::default(),
        };
        while controllers.call(&take).await.unwrap() == Creation::Pending {
            world.host().sleep(Duration::from_millis(10)).await;
        }
        let volume = controllers.call(&Lookup::of("v@a")).await.unwrap().info.id;
        let reader = Client::connect(&world.host(), NBD, "v@a").await.unwrap();
        reader.read(0, 1).await.unwrap();
        let outline = Forward { volume, operation: Operation::Outline(Level::Blocks), ..survey };
        let answer = Link::new(&world.host(), PEERS).call_with(&outline, checksummed(&[])).await;
        answer.unwrap().0.expect("the models are accepted");
        (reader, outline)
    });
    // A slot ends in the checksum of its body, and so passes for a write's payload.
    let write = Forward { operation: Operation::Write, bytes: BODY_BYTES as u32, ..survey };
    let others =
        [Operation::Read, Operation::Trim, Operation::Zero].map(|operation| Forward { operation, ..survey });
    let mut models: Vec<_> = [survey, write, outline].iter().chain(&others).map(model).collect();
    models.push(model(&Cancel { volume: survey.volume, fencing_token: survey.writer.fencing_token }));
    perform(&world, PEERS, &models, &steps);

    world.block_on(client.read(0, client.size_bytes() as u32)).unwrap();
});
