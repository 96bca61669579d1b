//! `weir up` starts a local cluster.

use std::path::{Path, PathBuf};
use std::pin::pin;

use anyhow::{Result, anyhow, bail};
use futures::future::{Either, select};
use weir_host::Host;

use super::launch::Launch;
use super::manifest::Manifest;
use super::member::{Member, Role};
use super::process::Liveness;
use super::process_table::ProcessTable;
use super::spec::Spec;
use super::{down, job, mounts, rejoin};
use crate::signals;
use crate::terminal::Output;
use crate::terminal::phrase::{count, some_of};

#[derive(clap::Args)]
pub struct Up {
    /// The cluster's description. Needed the first time; later it may add nodes and gateways
    #[arg(long, value_name = "FILE")]
    spec: Option<PathBuf>,
    /// Return once the processes are listening, instead of staying until Ctrl-C
    #[arg(long, short)]
    detach: bool,
    /// Start only these, like n0 or g1
    #[arg(value_name = "NAME")]
    names: Vec<String>,
}

impl Up {
    pub async fn run(self, host: &Host, root: &Path, output: Output) -> Result<()> {
        if job::is_worker() {
            return rejoin::work(host, root).await;
        }
        let spec = self.spec.as_deref().map(Spec::read).transpose()?;
        if spec.is_none() {
            // This comes before taking the lock, which would make a directory out of a mistyped path.
            Manifest::load(root)?;
        }
        let mut processes = ProcessTable::lock(root)?;
        let manifest = match spec {
            Some(spec) if Manifest::exists(root) => Manifest::load(root)?.revise(spec)?,
            Some(spec) => Manifest::create(root, spec, host.random())?,
            None => Manifest::load(root)?,
        };
        manifest.issue_credentials()?;
        let wanted = self.wanted(&manifest)?;
        let newcomers: Vec<_> = wanted.iter().copied().filter(|&m| processes.process(m).is_none()).collect();
        let absent: Vec<_> =
            wanted.into_iter().filter(|&member| processes.life(member) != Liveness::Alive).collect();
        down::until_gone(host, &processes, &absent).await?;

        // From here on Ctrl-C is an event, so that no process is left running and unlisted.
        let mut interrupted = pin!(signals::stop_request()?);
        let mut launch = Launch::new(host, &manifest);
        let spawned = launch.spawn_all(&absent, &mut processes);
        let returning = absent.iter().filter(|&&it| {
            it.role == Role::Node && !newcomers.contains(&it) && !mounts::has_had_any(&manifest, it)
        });
        let returning =
            Vec::from_iter(returning.filter_map(|&it| Some((it.to_string(), processes.process(it)?))));
        let spawned = spawned.and(rejoin::start_worker(host, root, &returning));
        let ready = async {
            spawned?;
            launch.until_listening().await?;
            // Named members may lack the rest of the cluster, and could then never join it.
            if self.names.is_empty() && !newcomers.is_empty() {
                launch.until_joined(&newcomers).await?;
            }
            // A store that is empty at any later start has been erased.
            let mut members = manifest
                .spec
                .members()
                .filter(|it| !matches!(it.role, Role::Gateway | Role::Api | Role::Mover));
            if manifest.is_new() && members.all(|member| processes.life(member) == Liveness::Alive) {
                launch.until_joined(&Vec::from_iter(manifest.spec.members_of(Role::Node))).await?;
                manifest.client(host)?.begin_cells(None).await?;
                manifest.note_begun()?;
            }
            anyhow::Ok(())
        };
        let outcome = match select(pin!(ready), &mut interrupted).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right(_) => Err(anyhow!("interrupted")),
        };
        // One member that cannot start is no reason to keep the rest of an existing cluster down.
        if outcome.is_err() && (!self.detach || newcomers == absent) {
            down::stop(host, &processes, &absent).await?;
            processes.save(&manifest)?;
        }
        outcome?;

        output.show(&processes.entries(&manifest), || self.greeting(&manifest, &absent))?;
        drop(processes);
        if self.detach {
            return Ok(());
        }
        // If ours have all ended, any that run now were started by another command, such as `weir restart`.
        let is_interrupted =
            matches!(select(pin!(launch.until_all_have_ended()), interrupted).await, Either::Right(_));
        let (processes, manifest) = (ProcessTable::lock(root)?, Manifest::load(root)?);
        if is_interrupted {
            job::end_all(root)?;
            down::stop(host, &processes, &self.wanted(&manifest)?).await?;
        }
        processes.save(&manifest)
    }

    fn wanted(&self, manifest: &Manifest) -> Result<Vec<Member>> {
        let named = |member: &Member| self.names.is_empty() || self.names.contains(&member.to_string());
        let wanted: Vec<_> = manifest.spec.members().filter(named).collect();
        match self.names.iter().find(|&name| wanted.iter().all(|member| member.to_string() != *name)) {
            Some(name) => bail!("the cluster has no process '{name}'"),
            None => Ok(wanted),
        }
    }

    fn greeting(&self, manifest: &Manifest, started: &[Member]) -> String {
        let names: Vec<_> = started.iter().map(Member::to_string).collect();
        let summary = match names.len() {
            0 => "Already running.".into(),
            all if all == manifest.spec.members().count() => {
                let each =
                    [(Role::Node, "node"), (Role::Gateway, "gateway"), (Role::Controller, "controller")];
                let cells = manifest.spec.cells.get();
                let within = if cells > 1 { format!(" in {cells} cells") } else { String::new() };
                format!(
                    "Started {}{within}.",
                    each.map(|(role, noun)| count(manifest.spec.count(role), noun)).join(", ")
                )
            }
            _ => format!("Started {}.", some_of(&names)),
        };
        let addresses = Vec::from_iter(manifest.nbd_addresses().into_iter().map(|(_, address)| address));
        let (nbd, logs) = (some_of(&addresses), manifest.root().join("logs"));
        let how_to_stop = if self.detach { "" } else { "\nCtrl-C stops it." };
        let dashboard =
            manifest.dashboard().map(|url| format!("\nThe dashboard is at {url}")).unwrap_or_default();
        let api = manifest.api_urls().first().map(|url| format!("\nThe API is at {url}")).unwrap_or_default();
        format!("{summary}\nNBD is on {nbd}. Logs are in {}.{dashboard}{api}{how_to_stop}", logs.display())
    }
}
