//! Starts members as processes, and waits until they listen and have joined the cluster.

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::process::Child;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use weir_admin::Client;
use weir_commands::status::{NodeReport, Status};
use weir_host::Host;
use weir_wire::types::NodeState;

use super::command;
use super::held_sockets::HeldSockets;
use super::manifest::Manifest;
use super::member::{Member, Role};
use super::process::Process;
use super::process_table::ProcessTable;
use super::start_barrier::{self, StartBarrier};
use crate::terminal::phrase::some_of;
use crate::{files, terminal};

/// This is enough for a thousand processes on a busy machine.
const START_TIMEOUT: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(10);

/// Starts members that are not running, and returns once they listen.
pub async fn start<'a>(
    host: &'a Host,
    manifest: &'a Manifest,
    processes: &mut ProcessTable,
    members: &[Member],
) -> Result<Launch<'a>> {
    start_with(HeldSockets::default(), host, manifest, processes, members).await
}

/// The first of the members is passed the `held` sockets.
pub async fn start_with<'a>(
    held: HeldSockets,
    host: &'a Host,
    manifest: &'a Manifest,
    processes: &mut ProcessTable,
    members: &[Member],
) -> Result<Launch<'a>> {
    manifest.issue_credentials()?;
    let mut launch = Launch { held, ..Launch::new(host, manifest) };
    launch.spawn_all(members, processes)?;
    launch.until_listening().await.map(|()| launch)
}

/// The processes that this command starts.
pub struct Launch<'a> {
    host: &'a Host,
    manifest: &'a Manifest,
    children: Vec<(Member, Child)>,
    held: HeldSockets,
}

impl<'a> Launch<'a> {
    pub fn new(host: &'a Host, manifest: &'a Manifest) -> Self {
        Self { host, manifest, children: Vec::new(), held: HeldSockets::default() }
    }

    /// Starts all that can be started, saves the process table, and returns the first failure.
    pub fn spawn_all(&mut self, members: &[Member], processes: &mut ProcessTable) -> Result<()> {
        self.manifest.draw_name_if_missing(self.host)?;
        files::create_directory(&self.manifest.root().join("logs"))?;
        super::mounts::note(self.manifest, members)?;
        let (barrier, mut outcome) = (StartBarrier::new()?, Ok(()));
        for &member in members {
            outcome = outcome.and(
                self.spawn(member, &barrier, processes).with_context(|| format!("cannot start {member}")),
            );
        }
        processes.save(self.manifest)?;
        barrier.release(self.children.len())?;
        outcome
    }

    fn spawn(&mut self, member: Member, barrier: &StartBarrier, processes: &mut ProcessTable) -> Result<()> {
        // Otherwise another program on one of its ports would later be mistaken for the member.
        let held = std::mem::take(&mut self.held);
        for address in self.manifest.addresses(member).all().filter(|&address| !held.holds(address)) {
            TcpListener::bind(address).context(address)?;
        }
        let path = self.manifest.log(member);
        let log = File::options().append(true).create(true).open(&path);
        let log = log.with_context(|| format!("cannot open {}", path.display()))?;
        let mut command = command::of(member, self.manifest)?;
        // It keeps no hold on our terminal, pipes or directory.
        command
            .process_group(0)
            .current_dir("/")
            .stdin(barrier.reader()?)
            .stdout(log.try_clone()?)
            .stderr(log);
        held.pass_to(&mut command)?;
        let child = command.spawn().context("cannot run a shell")?;
        processes.record(member, Process::identify(child.id())?);
        self.children.push((member, child));
        Ok(())
    }

    pub async fn until_listening(&mut self) -> Result<()> {
        let deadline = self.host.now() + START_TIMEOUT;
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

    pub async fn until_joined(&mut self, members: &[Member]) -> Result<()> {
        let client = Manifest::load(self.manifest.root())?.client(self.host)?;
        self.until_none_is_missing(&client, |status| not_joined(members, status)).await
    }

    /// Waits for a restarted node to be up. It was stopped so briefly that status may still show it as it was `before`.
    pub async fn until_back(&mut self, cell: &Client, before: &NodeReport) -> Result<()> {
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
        let deadline = self.host.now() + START_TIMEOUT;
        loop {
            let message = match client.status().await.map(|status| missing(&status)) {
                Ok(missing) if missing.is_empty() => return Ok(()),
                Ok(missing) => anyhow!("{} did not join the cluster", some_of(&missing)),
                Err(error) => error.into(),
            };
            self.check_alive()?;
            if self.host.now() > deadline {
                bail!("{message}: see {}", self.manifest.root().join("logs").display());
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
    pub async fn until_all_have_ended(&mut self) {
        loop {
            self.host.sleep(50 * POLL).await;
            while let Some(ending) = self.next_ending() {
                terminal::print_error(&ending);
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
            _ if member.role == Role::Etcd && status.code() == Some(start_barrier::NOT_FOUND) => {
                format!("cannot start {member}: there is no etcd (on Debian it is in etcd-server)")
            }
            _ => format!("{member} stopped ({status}): see {}", path.display()),
        })
    }
}

fn not_joined(members: &[Member], status: &Status) -> Vec<String> {
    let has_joined = |role, name: &String| match role {
        Role::Node => status.nodes.iter().any(|node| node.name == *name && node.state == NodeState::Up),
        Role::Gateway => status.gateways.contains(name),
        Role::Controller | Role::Directory | Role::Etcd | Role::Api | Role::Mover => true,
    };
    let named = members.iter().map(|member| (member.role, member.to_string()));
    named.filter(|(role, name)| !has_joined(*role, name)).map(|(_, name)| name).collect()
}
