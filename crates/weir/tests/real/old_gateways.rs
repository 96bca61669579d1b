//! An attachment keeps its one NVMe host while one of its gateways still runs the last release.

use std::time::Duration;

use serde_json::Value;
use weir_host::Host;
use weir_nvme::host::{Controller, HostError, Options};

use crate::security::on_host;
use crate::support::spec;
use crate::upgrades::{THIS_RELEASE, start_with_last_release};

const OLD: usize = 0;
const NEW: usize = 1;
/// The old gateway cannot refuse a second host, whose write therefore waits.
const PATIENCE: Duration = Duration::from_secs(8);

async fn connect(
    host: &Host,
    target: &Value,
    gateway: usize,
    options: Options,
) -> Result<Controller, HostError> {
    let [portal, nqn] = [&target["portals"][gateway], &target["nqn"]].map(|it| it.as_str().unwrap());
    Controller::connect(host, portal, nqn, options).await
}

/// The first host writes through each of `first_at` in turn, and then the second tries twice at `second_at`.
async fn assert_only_the_first_writes(host: &Host, target: &Value, first_at: &[usize], second_at: usize) {
    let block = |byte| bytes::Bytes::from(vec![byte; 4096]);
    let mut paths = Vec::new();
    for &gateway in first_at {
        let path = connect(host, target, gateway, Options::default()).await.unwrap();
        path.write(0, block(1)).await.unwrap();
        paths.push(path);
    }
    let first = paths.last().unwrap();
    let other = Options { host_nqn: "nqn.2027-01.example:other", host_id: 2, ..Options::default() };
    let intrude = async || connect(host, target, second_at, other).await?.write(0, block(2)).await;
    for _ in 0..2 {
        let outcome = host.timeout(PATIENCE, intrude()).await;
        assert_ne!(
            outcome.ok(),
            Some(Ok(())),
            "a second host has written at g{second_at} after {first_at:?}"
        );
        assert_eq!(first.read(0, 4096).await, Ok(block(1)));
        first.write(0, block(1)).await.unwrap();
    }
}

#[test]
fn no_second_nvme_host_writes_beside_a_gateway_of_the_last_release() {
    let cluster = start_with_last_release(&spec("gateways = 2\nnvme = true", &[256; 4]));
    let scenes: [(&[usize], usize); 4] = [(&[OLD], NEW), (&[NEW, OLD], NEW), (&[NEW], OLD), (&[OLD], OLD)];
    let targets = [0, 1, 2, 3].map(|nth| {
        cluster.run(&format!("volume create v{nth} --size 16MiB"));
        cluster.json(&format!("volume attach v{nth} --gateway g0 --gateway g1"))["nvme"].take()
    });
    cluster.install(THIS_RELEASE);
    for name in ["c0", "n0", "n1", "n2", "n3", "g1"] {
        cluster.run(&format!("restart {name}"));
    }
    on_host(async |host| {
        let each = targets.iter().zip(scenes);
        futures::future::join_all(each.map(|(target, (first_at, second_at))| {
            assert_only_the_first_writes(host, target, first_at, second_at)
        }))
        .await
    });
    // What has waited at the old gateway must not land once it is upgraded.
    cluster.run("restart g0");
    cluster.run("upgrade finish");
    on_host(async |host| {
        for target in &targets {
            let path = connect(host, target, OLD, Options::default()).await.unwrap();
            assert_eq!(path.read(0, 4096).await.unwrap(), vec![1; 4096]);
            assert_only_the_first_writes(host, target, &[NEW], OLD).await;
            assert_only_the_first_writes(host, target, &[OLD], NEW).await;
        }
    });
}
