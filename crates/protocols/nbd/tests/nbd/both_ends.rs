//! Our client and our server, on a network that splits what it carries.

use futures::future::{join, try_join_all};
use weir_nbd::{Client, ClientError, Errno, Span};
use weir_world::{Process, World};

use crate::memory_server::{Disks, SIZE_BYTES};

const ADDRESS: &str = "server:10809";

fn serving(seed: u64) -> (World, Process) {
    let world = World::new(seed);
    world.adjust(|conditions| conditions.short_io_rate = 0.5);
    let server = world.start("server");
    server.spawn(Disks::new(1).serve(server.host(), server.host().listen(ADDRESS).unwrap()));
    (world, server)
}

fn connect(world: &World, export: &str) -> Result<Client, ClientError> {
    world.block_on(Client::connect(&world.host(), ADDRESS, export))
}

#[test]
fn each_of_many_requests_in_flight_gets_its_own_reply() {
    for seed in 0..10 {
        let (world, _server) = serving(seed);
        let client = connect(&world, "disk0").unwrap();
        let data = |n: u8| vec![n; usize::from(n) * 97];
        let offset = |n: u8| u64::from(n) * 10_001;
        let writes = try_join_all((1..100).map(|n| client.write(offset(n), data(n).into())));
        let reads = try_join_all((1..100).map(|n| client.read(offset(n), data(n).len() as u32)));
        let (written, read) = world.block_on(join(writes, reads));
        written.unwrap();
        assert!(read.unwrap() == (1..100).map(data).collect::<Vec<_>>(), "seed {seed}");
    }
}

#[test]
fn status_follows_writes_trims_and_zeros() {
    let (world, _server) = serving(1);
    let client = connect(&world, "disk0").unwrap();
    let spans = world.block_on(async {
        client.write(0, vec![1; 1000].into()).await?;
        client.trim(0, 100).await?;
        client.zero(900, 100, false).await?;
        client.flush().await?;
        client.status(0, 2000).await
    });
    let span = |bytes, allocated| Span { bytes, allocated };
    assert_eq!(spans, Ok(vec![span(100, false), span(800, true), span(1100, false)]));
}

#[test]
fn a_dirty_bitmap_reads_back_as_ranges_and_an_unknown_one_is_an_error() {
    let (world, _server) = serving(5);
    let client = connect(&world, "disk0").unwrap();
    world.block_on(client.write(10, vec![7, 7, 1, 7].into())).unwrap();
    let changed = |bitmap| world.block_on(Client::changed_ranges(&world.host(), ADDRESS, "disk0", bitmap));
    assert_eq!(changed("7"), Ok(vec![10..12, 13..14]));
    assert!(matches!(changed("other"), Err(ClientError::Failed { errno: Errno::Invalid, .. })));
}

#[test]
fn a_refused_request_carries_its_reason_and_the_connection_goes_on() {
    let (world, _server) = serving(2);
    let client = connect(&world, "disk0").unwrap();
    let refusal = world.block_on(client.write(SIZE_BYTES - 1, "xx".into())).unwrap_err();
    assert!(matches!(refusal, ClientError::Failed { errno: Errno::NoSpace, .. }));
    assert_eq!(refusal.to_string(), "no space left: the request reaches past the end of the volume");
    assert_eq!(world.block_on(client.read(SIZE_BYTES - 1, 1)).unwrap(), "\0");
}

#[test]
fn an_unknown_export_is_refused_by_name() {
    let (world, _server) = serving(3);
    let refusal = connect(&world, "other").err().unwrap();
    assert_eq!(refusal.to_string(), "the server refused: there is no volume named \"other\"");
}

#[test]
fn requests_fail_rather_than_hang_whichever_end_closes() {
    for server_dies in [false, true] {
        let (world, server) = serving(4);
        let client = connect(&world, "disk0").unwrap();
        let outstanding = client.flush();
        if server_dies {
            server.crash()
        } else {
            client.close()
        }
        assert!(matches!(world.block_on(outstanding), Err(ClientError::Disconnected(_))));
        assert!(matches!(world.block_on(client.flush()), Err(ClientError::Disconnected(_))));
        assert!(client.is_closed());
    }
}
