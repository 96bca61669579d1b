//! A full cell's etcd is erased, and its controllers recover the metadata from the nodes.

use std::time::Duration;

use anyhow::{Result, ensure};
use weir_core::MAX_RECORDER_DOMAINS;
use weir_core::size::Size;
use weir_host::Host;

use crate::cell::{Flags, VOLUMES, stripes};
use crate::owner::Session;
use crate::rig::Rig;

const POLL: Duration = Duration::from_millis(200);
const PROCESSES: [&str; 6] = ["c0", "c1", "c2", "e0", "e1", "e2"];

pub async fn run(host: &Host, flags: Flags) -> Result<()> {
    let rig = Rig::start(host, true, 1, flags.nodes, Duration::from_secs(600)).await?.remove(0);
    let volumes = rig.create_volumes(0..VOLUMES, "--size 1TiB").await?;
    rig.plant(stripes(&rig, &flags, &volumes)?).await?;
    let (planted, started) = (rig.status().await, host.now());
    let copies =
        || rig.fleet.nodes.iter().map(|node| node.recorder().copy_bytes()).filter(|&bytes| bytes > 0);
    while copies().count() < MAX_RECORDER_DOMAINS {
        host.sleep(POLL).await;
    }
    let took = host.now() - started;
    println!(
        "{} extents: copies of {} each are made in {took:.1?}",
        planted.extents,
        Size(copies().max().unwrap_or(0))
    );
    rig.all_up().await;
    rig.create_volumes(VOLUMES..VOLUMES + 1, "--size 1TiB").await?;
    ensure!(rig.status().await.term == planted.term, "making the copies has caused a failover");

    rig.cluster.weir("down")?;
    PROCESSES[3..].iter().try_for_each(|name| std::fs::remove_dir_all(rig.cluster.0.path().join(name)))?;
    let (terms, started) = (rig.cluster.terms_led_by(&PROCESSES[..3])?, host.now());
    rig.cluster.weir(&format!("up --detach {}", PROCESSES.join(" ")))?;
    while rig.status().await.extents < planted.extents {
        host.sleep(POLL).await;
    }
    println!("recovery: every extent is listed {:.1?} after etcd is started", host.now() - started);
    let session = Session::join(&rig).await?;
    session.claim(&rig, volumes[0]).await?.churn().await?;
    println!("recovery: an extent is opened after {:.1?}", host.now() - started);
    rig.all_up().await;
    println!("recovery: every inventory compared after {:.1?}", host.now() - started);
    for name in &PROCESSES[..3] {
        println!("peak memory of {name}: {}", rig.cluster.peak_memory(name)?);
    }
    let terms = rig.cluster.terms_led_by(&PROCESSES[..3])? - terms;
    ensure!(terms == 2, "one term should recover the store and one serve it, but there were {terms}");
    Ok(())
}
