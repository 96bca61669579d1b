//! `weir down` stops a local cluster.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::Signal;
use serde_json::json;
use weir_host::Host;

use super::job;
use super::manifest::Manifest;
use super::member::{Member, Role};
use super::process::Liveness;
use super::process_table::ProcessTable;
use crate::terminal::Output;
use crate::terminal::phrase::some_of;

/// This is longer than a gateway takes to hand its volumes back.
const GRACE: Duration = Duration::from_secs(3);
/// A killed process lingers only while the kernel finishes its disk requests.
const KILL_TIMEOUT: Duration = Duration::from_secs(40);
const POLL: Duration = Duration::from_millis(5);

pub async fn down(host: &Host, root: &Path, output: Output) -> Result<()> {
    let manifest = Manifest::load(root)?;
    let processes = ProcessTable::lock(root)?;
    job::end_all(root)?;
    let running = manifest.spec.members().filter(|&member| processes.life(member) != Liveness::Gone);
    let running: Vec<_> = running.collect();
    stop(host, &processes, &running).await?;
    processes.save(&manifest)?;
    super::mounts::note(&manifest, &running)?;
    let names: Vec<_> = running.iter().map(Member::to_string).collect();
    output.show(&json!({ "stopped": names }), || match names.len() {
        0 => "Nothing was running.".into(),
        _ => format!("Stopped. The data is still in {}.", root.display()),
    })
}

/// Gateways go first, while they can still hand their volumes back. Controllers go before nodes, so that they
/// do not take the shutdown for a failure.
pub(super) async fn stop(host: &Host, processes: &ProcessTable, members: &[Member]) -> Result<()> {
    let signal = |members: &[Member], signal| {
        members
            .iter()
            .filter_map(|&member| processes.process(member))
            .try_for_each(|found| found.signal(signal))
    };
    let mut roles = Role::ALL;
    roles.sort_by_key(|role| match role {
        Role::Gateway | Role::Api | Role::Mover => 0,
        Role::Controller | Role::Directory => 1,
        Role::Node => 2,
        Role::Etcd => 3,
    });
    for role in roles {
        let stage: Vec<_> = members.iter().copied().filter(|member| member.role == role).collect();
        // After SIGTERM, etcd spends seconds passing its leadership to members that are stopping too.
        signal(&stage, if role == Role::Etcd { Signal::KILL } else { Signal::TERM })?;
        signal(&stage, Signal::CONT)?;
        signal(&survivors(host, processes, &stage, GRACE).await, Signal::KILL)?;
    }
    until_gone(host, processes, members).await
}

/// Waits until members that have been killed are gone.
pub(super) async fn until_gone(host: &Host, processes: &ProcessTable, members: &[Member]) -> Result<()> {
    let stuck = survivors(host, processes, members, KILL_TIMEOUT).await;
    let names: Vec<_> = stuck.iter().map(Member::to_string).collect();
    ensure!(names.is_empty(), "{} will not end, though killed: is a disk stuck?", some_of(&names));
    Ok(())
}

async fn survivors(
    host: &Host,
    processes: &ProcessTable,
    members: &[Member],
    timeout: Duration,
) -> Vec<Member> {
    let deadline = host.now() + timeout;
    let mut left = members.to_vec();
    loop {
        left.retain(|&member| processes.life(member) != Liveness::Gone);
        if left.is_empty() || host.now() > deadline {
            return left;
        }
        host.sleep(POLL).await;
    }
}
