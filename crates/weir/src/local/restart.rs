//! `weir restart` restarts each process in turn, and goes on to the next only once the cluster is healthy again.
//!
//! The new processes run the binary that runs this command, so it is also how a local cluster is upgraded.

use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::{Either, select};
use serde_json::json;
use weir_admin::Client;
use weir_commands::admin::GetStatus;
use weir_commands::status::NodeReport;
use weir_core::size::Size;
use weir_host::Host;
use weir_wire::types::NodeState;

use super::held_sockets::HeldSockets;
use super::job::{self, Job, Summary};
use super::maintenance::Maintenance;
use super::manifest::Manifest;
use super::member::{Member, Role};
use super::process::Liveness;
use super::process_table::ProcessTable;
use super::{down, launch};
use crate::signals;
use crate::store::Location;
use crate::terminal::phrase::some_of;
use crate::terminal::{Output, ProgressUpdate, Unit};

/// A node may fail just after the cluster was seen to be healthy. The controller then refuses maintenance for any other
/// until it is back, so a step is tried this many times.
const MAX_REFUSALS: u32 = 10;
/// When a node goes into maintenance, gateways have its hot blocks copied to other nodes' flash, hottest first.
const REWARMING: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Restart {
    /// Restart only these, like n0 or g1 [default: all that are running]
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// How long to wait for the cluster to be whole, before each step
    #[arg(long, default_value = "10m", value_name = "DURATION", value_parser = crate::duration::parse)]
    give_up_after: Duration,
    /// Call off the restart that is under way, once the process whose turn it is has come back
    #[arg(long, conflicts_with = "names")]
    cancel: bool,
}

struct RollingRestart<'a> {
    client: &'a Client,
    manifest: &'a Manifest,
    /// The members that were running at the start.
    running: Vec<Member>,
    timeout: Duration,
}

struct RestartStep {
    member: Member,
    /// The member's report from before its restart, if it is a node.
    node: Option<NodeReport>,
    /// Whether this restart has put the node in maintenance.
    is_in_our_maintenance: bool,
}

impl Restart {
    pub async fn run(self, host: &Host, root: &Path, output: Output) -> Result<()> {
        Manifest::load(root)?;
        let job = Job { root, name: "restart".into() };
        if self.cancel {
            let last_words = job.cancel(host).await?;
            return output.show(&json!({ "outcome": last_words }), || last_words.clone());
        }
        job.run(host, &self.names, self.work(host, root), "weir restart --cancel", output).await
    }

    async fn work(&self, host: &Host, root: &Path) -> Result<Summary> {
        // A cancellation takes effect between steps, so it leaves no process down.
        let mut cancelled = pin!(signals::stop_request()?);
        let manifest = Manifest::load(root)?;
        let client = manifest.client(host)?;
        let processes = ProcessTable::lock(root)?;
        let running =
            manifest.spec.members().filter(|&member| processes.life(member) == Liveness::Alive).collect();
        drop(processes);
        let round =
            RollingRestart { client: &client, manifest: &manifest, running, timeout: self.give_up_after };
        let order = round.order(&self.names).await?;
        Maintenance::of(root).end_if_left_over(&client).await?;
        let names: Vec<String> = order.iter().map(Member::to_string).collect();

        for (done, &member) in order.iter().enumerate() {
            let (doing, total) = (format!("Restarting {member}"), order.len() as u64);
            job::report(ProgressUpdate { doing, done: done as u64, total, unit: Unit::Steps });
            let step = async {
                let mut refusals = 0;
                let turn = loop {
                    match select(&mut cancelled, pin!(round.until_whole())).await {
                        Either::Left(_) => bail!("the restart was called off"),
                        Either::Right((whole, _)) => whole?,
                    }
                    match round.begin_step(member).await? {
                        Ok(turn) => break turn,
                        Err(_) if refusals < MAX_REFUSALS => refusals += 1,
                        Err(refusal) => bail!(refusal),
                    }
                };
                round.restart(turn).await
            };
            step.await
                .map_err(|why| anyhow!("{why:#}. To go on: weir restart {}", names[done..].join(" ")))?;
        }
        if let Either::Right((whole, _)) = select(cancelled, pin!(round.until_whole())).await {
            whole?;
        }
        Ok(Summary { json: json!({ "restarted": names }), text: format!("Restarted {}.", some_of(&names)) })
    }
}

impl RollingRestart<'_> {
    /// Orders the members by role. Each cell's leader comes after its standbys, so that the cell fails over only once.
    async fn order(&self, names: &[String]) -> Result<Vec<Member>> {
        let mut active = Vec::new();
        for status in self.client.ask_each(&GetStatus).await? {
            active.push(status?.active_controller);
        }
        if let Some(name) =
            names.iter().find(|&name| self.running.iter().all(|member| member.to_string() != *name))
        {
            bail!("no process '{name}' is running");
        }
        if let Some(dead) =
            self.manifest.spec.members_of(Role::Etcd).find(|member| !self.running.contains(member))
        {
            bail!("{dead} is not running, so etcd could not spare another member: start it with `weir up`");
        }
        let mut order = self.running.clone();
        order.retain(|member| names.is_empty() || names.contains(&member.to_string()));
        order.sort_by_key(|member| (member.role, active.contains(&member.to_string())));
        Ok(order)
    }

    /// The inner error is the controller's reason why it cannot do without the member.
    async fn begin_step(&self, member: Member) -> Result<Result<RestartStep, String>> {
        let name = member.to_string();
        let node = self.client.status().await?.nodes.into_iter().find(|node| node.name == name);
        // The operator's own maintenance or drain takes the place of ours, and must not be ended by it.
        let is_in_our_maintenance =
            node.as_ref().is_some_and(|node| node.maintenance_seconds.is_none() && !node.draining);
        if is_in_our_maintenance {
            if let Err(refusal) = Maintenance::of(self.manifest.root()).begin(self.client, &name).await? {
                return Ok(Err(refusal.message));
            }
            self.client.host().sleep(REWARMING).await;
        }
        Ok(Ok(RestartStep { member, node, is_in_our_maintenance }))
    }

    async fn restart(&self, RestartStep { member, node, is_in_our_maintenance }: RestartStep) -> Result<()> {
        let (host, name) = (self.client.host(), member.to_string());
        let mut processes = ProcessTable::lock(self.manifest.root())?;
        // Nodes may have been added or replaced since the last step.
        let manifest = Manifest::load(self.manifest.root())?;
        ensure!(processes.life(member) == Liveness::Alive, "{name} has stopped meanwhile");
        let (members, taking) = ([member], HeldSockets::take_from(host, &manifest, member));
        let (stopped, held) = futures::future::join(down::stop(host, &processes, &members), taking).await;
        stopped?;
        let mut launch = launch::start_with(held, host, &manifest, &mut processes, &[member]).await?;
        drop(processes);

        if let Some(before) = node {
            let cell = self.client.cell_of_node(&name).await?;
            launch.until_back(cell, &before).await?;
            if is_in_our_maintenance {
                Maintenance::of(self.manifest.root()).end(self.client, &name).await?;
            }
        }
        Ok(())
    }

    async fn until_whole(&self) -> Result<()> {
        let host = self.client.host();
        let deadline = host.now() + self.timeout;
        loop {
            match self.check_whole().await {
                Err(_) if host.now() < deadline => host.sleep(POLL).await,
                verdict => return verdict.context("the cluster is not whole"),
            }
        }
    }

    async fn check_whole(&self) -> Result<()> {
        for &member in self.running.iter().filter(|member| member.role == Role::Etcd) {
            // A member answers a linearizable read only once it has caught up with a leader.
            let members = vec![self.manifest.addresses(member).listen.to_string()];
            let store =
                Location::Etcd { members, prefix: "weir/probe".into() }.open(self.client.host()).await?;
            store.get("any").await.with_context(|| member.to_string())?;
        }
        let status = self.client.status().await?;
        let awaited = status.degraded_bytes.saturating_sub(*status.unrepairable_bytes.get().unwrap_or(&0));
        ensure!(awaited == 0, "{} lacks its full redundancy", Size(awaited));
        for member in &self.running {
            let name = member.to_string();
            let is_unhealthy = match member.role {
                // A node that has been forgotten is not listed, and nothing depends on it.
                Role::Node => {
                    status.nodes.iter().any(|node| node.name == name && node.state != NodeState::Up)
                }
                Role::Gateway => !status.gateways.contains(&name),
                Role::Etcd | Role::Controller | Role::Directory | Role::Api | Role::Mover => false,
            };
            ensure!(!is_unhealthy, "{name} is not up");
        }
        Ok(())
    }
}
