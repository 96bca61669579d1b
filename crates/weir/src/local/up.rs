//! `weir up`.

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::{Child, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use futures::future::{Either, select};
use weir_host::Host;
use weir_wire::status::{NodeReport, NodeState, Status};

use super::manifest::Manifest;
use super::member::{Member, Role};
use super::process::{Life, Process};
use super::roster::Roster;
use super::spec::Spec;
use super::{command, down, job};
use crate::client::{Client, Target};
use crate::terminal::phrase::{count, some_of};
use crate::terminal::{self, Output};
use crate::{files, signals};

/// Enough for a thousand processes on a busy machine.
const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(10);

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
        let spec = self.spec.as_deref().map(Spec::read).transpose()?;
        if spec.is_none() {
            // Before the lock, which would make a directory out of a mistyped path.
            Manifest::load(root)?;
        }
        let mut roster = Roster::lock(root)?;
        let manifest = match spec {
            Some(spec) if Manifest::exists(root) => Manifest::load(root)?.revise(spec)?,
            Some(spec) => Manifest::create(root, spec, host.random())?,
            None => Manifest::load(root)?,
        };
        manifest.issue_credentials()?;
        let wanted = self.wanted(&manifest)?;
        let newcomers: Vec<_> = wanted.iter().copied().filter(|&m| roster.process(m).is_none()).collect();
        let absent: Vec<_> =
            wanted.into_iter().filter(|&member| roster.life(member) != Life::Alive).collect();
        down::until_gone(host, &roster, &absent).await?;

        // From here on Ctrl-C is an event, so that no process is left running and unlisted.
        let mut interrupted = pin!(signals::stop_request()?);
        let mut launch = Launch { host, manifest: &manifest, children: Vec::new() };
        let spawned = launch.spawn_all(&absent, &mut roster).and(roster.save(&manifest));
        let ready = async {
            spawned?;
            launch.until_listening().await?;
            // Named members may lack the rest of the cluster, and could then never join it.
            if self.names.is_empty() && !newcomers.is_empty() {
                launch.until_joined(&newcomers).await?;
            }
            anyhow::Ok(())
        };
        let outcome = match select(pin!(ready), &mut interrupted).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right(_) => Err(anyhow!("interrupted")),
        };
        // One member that cannot start is no reason to keep the rest of an existing cluster down.
        if outcome.is_err() && (!self.detach || newcomers == absent) {
            down::stop(host, &roster, &absent).await?;
            roster.save(&manifest)?;
        }
        outcome?;

        output.show(&roster.entries(&manifest), || self.greeting(&manifest, &absent))?;
        drop(roster);
        if self.detach {
            return Ok(());
        }
        // If ours have all ended, any that run now were started by another command, such as `weir restart`.
        let is_interrupted =
            matches!(select(pin!(launch.until_all_have_ended()), interrupted).await, Either::Right(_));
        let (roster, manifest) = (Roster::lock(root)?, Manifest::load(root)?);
        if is_interrupted {
            job::end_all(root)?;
            down::stop(host, &roster, &self.wanted(&manifest)?).await?;
        }
        roster.save(&manifest)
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
        let news = match names.len() {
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
        let (nbd, logs) = (some_of(&manifest.nbd_addresses()), manifest.root().join("logs"));
        let farewell = if self.detach { "" } else { "\nCtrl-C stops it." };
        let dashboard =
            manifest.dashboard().map(|url| format!("\nThe dashboard is at {url}")).unwrap_or_default();
        format!("{news}\nNBD is on {nbd}. Logs are in {}.{dashboard}{farewell}", logs.display())
    }
}

/// Starts members that are not running, and returns once they listen.
pub(super) async fn start<'a>(
    host: &'a Host,
    manifest: &'a Manifest,
    roster: &mut Roster,
    members: &[Member],
) -> Result<Launch<'a>> {
    manifest.issue_credentials()?;
    let mut launch = Launch { host, manifest, children: Vec::new() };
    launch.spawn_all(members, roster).and(roster.save(manifest))?;
    launch.until_listening().await.map(|()| launch)
}

/// The processes that this command starts.
pub(super) struct Launch<'a> {
    host: &'a Host,
    manifest: &'a Manifest,
    children: Vec<(Member, Child)>,
}

impl Launch<'_> {
    /// Starts all that can be started, and returns the first failure.
    fn spawn_all(&mut self, members: &[Member], roster: &mut Roster) -> Result<()> {
        files::create_directory(&self.manifest.root().join("logs"))?;
        let mut outcome = Ok(());
        for &member in members {
            outcome =
                outcome.and(self.spawn(member, roster).with_context(|| format!("cannot start {member}")));
        }
        outcome
    }

    fn spawn(&mut self, member: Member, roster: &mut Roster) -> Result<()> {
        // Otherwise a stranger on one of its ports would later pass for the member, listening.
        for address in self.manifest.addresses(member).all() {
            TcpListener::bind(address).context(address)?;
        }
        let path = self.manifest.log(member);
        let log = File::options().append(true).create(true).open(&path);
        let log = log.with_context(|| format!("cannot open {}", path.display()))?;
        let mut command = command::of(member, self.manifest)?;
        // It keeps no hold on our terminal, pipes or directory.
        command.process_group(0).current_dir("/").stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = command.spawn().context(match member.role {
            Role::Etcd => "cannot run etcd (on Debian it is in etcd-server)",
            _ => "cannot run weir",
        })?;
        roster.record(member, Process::identify(child.id())?);
        self.children.push((member, child));
        Ok(())
    }

    async fn until_listening(&mut self) -> Result<()> {
        let deadline = self.host.now() + PATIENCE;
        for index in 0..self.children.len() {
            let member = self.children[index].0;
            for address in self.manifest.addresses(member).all() {
                while self.host.connect(&address.to_string()).await.is_err() {
                    self.check_alive()?;
                    if self.host.now() > deadline {
                        bail!("{member} is not listening: see {}", self.manifest.log(member).display());
                    }
                    self.host.sleep(POLL).await;
                }
            }
        }
        self.check_alive()
    }

    pub(super) async fn until_joined(&mut self, members: &[Member]) -> Result<()> {
        let client = Client::reaching(self.host, Target::Directory(self.manifest.root().into()))?;
        self.until_none_is_missing(&client, |status| not_joined(members, status)).await
    }

    /// For a node that has been stopped so briefly that status may still show it as it was `before`.
    pub(super) async fn until_back(&mut self, cell: &Client, before: &NodeReport) -> Result<()> {
        let is_back = |node: &NodeReport| {
            node.name == before.name && node.incarnation != before.incarnation && node.state == NodeState::Up
        };
        let missing = |status: &Status| match status.nodes.iter().any(is_back) {
            true => Vec::new(),
            false => vec![before.name.clone()],
        };
        self.until_none_is_missing(cell, missing).await
    }

    async fn until_none_is_missing(
        &mut self,
        client: &Client,
        missing: impl Fn(&Status) -> Vec<String>,
    ) -> Result<()> {
        let deadline = self.host.now() + PATIENCE;
        loop {
            let complaint = match client.status().await.map(|status| missing(&status)) {
                Ok(missing) if missing.is_empty() => return Ok(()),
                Ok(missing) => anyhow!("{} did not join the cluster", some_of(&missing)),
                Err(error) => error,
            };
            self.check_alive()?;
            if self.host.now() > deadline {
                bail!("{complaint}: see {}", self.manifest.root().join("logs").display());
            }
            self.host.sleep(5 * POLL).await;
        }
    }

    fn check_alive(&mut self) -> Result<()> {
        match self.next_ending() {
            Some(ending) => Err(anyhow!(ending)),
            None => Ok(()),
        }
    }

    /// Reports each process that ends, and restarts none. With no children it never returns.
    async fn until_all_have_ended(&mut self) {
        loop {
            self.host.sleep(50 * POLL).await;
            while let Some(ending) = self.next_ending() {
                terminal::complain(&ending);
                if self.children.is_empty() {
                    return;
                }
            }
        }
    }

    /// Reaps one child that has ended, and says why it did.
    fn next_ending(&mut self) -> Option<String> {
        let mut children = self.children.iter_mut().enumerate();
        let (index, status) =
            children.find_map(|(index, (_, child))| Some((index, child.try_wait().ok()??)))?;
        let member = self.children.remove(index).0;
        let path = self.manifest.log(member);
        let log = fs::read_to_string(&path).unwrap_or_default();
        Some(match log.lines().last().and_then(|line| line.strip_prefix("weir: ")) {
            Some(reason) if status.code().is_some() => format!("{member} stopped: {reason}"),
            _ => format!("{member} stopped ({status}): see {}", path.display()),
        })
    }
}

fn not_joined(members: &[Member], status: &Status) -> Vec<String> {
    let has_joined = |role, name: &String| match role {
        Role::Node => status.nodes.iter().any(|node| node.name == *name && node.state == NodeState::Up),
        Role::Gateway => status.gateways.contains(name),
        Role::Controller | Role::Directory | Role::Etcd => true,
    };
    let named = members.iter().map(|member| (member.role, member.to_string()));
    named.filter(|(role, name)| !has_joined(*role, name)).map(|(_, name)| name).collect()
}
