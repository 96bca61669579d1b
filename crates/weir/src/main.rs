//! The one binary. It reads configuration and connects parts.
//!
//! It may touch anything, and no crate imports it.
//!
//! [`roles`] runs a node, gateway, controller or directory. [`local`] launches a whole cluster of those on one machine.
//! [`install`] puts a real machine into a cluster. [`commands`] parse what an operator asks of a running cluster,
//! have [`weir_admin`] do it, and print the result.

mod address;
mod allocator;
mod authority;
mod commands;
mod credentials;
mod duration;
mod files;
mod install;
mod local;
mod log;
mod misuse;
mod roles;
mod signals;
mod store;
mod target;
mod terminal;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::LazyLock;

use anyhow::{Context, Result};
use clap::error::ErrorKind;
use clap::{CommandFactory, Parser, Subcommand};
use weir_core::compat::VERSION;
use weir_host::Host;
use weir_wire::{AdminError, refusal};

use crate::credentials::KeptLists;
use crate::misuse::{message_of, parse_cluster_name};
use crate::target::Target;
use crate::terminal::Output;

/// A block store for VM disks on nodes of unequal size.
#[derive(Parser)]
#[command(name = "weir", version, long_version = long_version())]
struct Cli {
    /// A local cluster's directory, or the addresses of a cluster's controllers, with commas between them.
    /// With several cells, those of its `weir directory` processes
    #[arg(long, global = true, env = "WEIR_CLUSTER", value_name = "DIR|ADDRESSES", display_order = 100)]
    cluster: Option<String>,

    /// A name that all of one cluster's processes and commands are given, and no other's. A cluster that has one serves
    /// nobody without it. A local cluster's folder holds its name
    #[arg(long, global = true, env = "WEIR_CLUSTER_NAME", value_name = "NAME", value_parser = parse_cluster_name, display_order = 100)]
    cluster_name: Option<String>,

    // It gains secrecy, tenants, and checks on what nodes say. It is off because it needs an authority, and TLS cost
    // 7 to 12% of the op/s at 4 KiB. Signing slots then cost about 11 to 14% more. Give it wherever anything
    // listens beyond loopback. See journal/security.md and journal/bugs/rogue-node.md.
    /// A directory from `weir ca issue`. With it, everything is over mutual TLS
    #[arg(long, global = true, env = "WEIR_CREDENTIALS", value_name = "DIR", display_order = 100)]
    credentials: Option<PathBuf>,

    /// Where a role keeps its own copy of the revocation list, so that no older one counts, and a controller that of
    /// the metadata's secrets [default: --credentials]
    #[arg(
        long,
        global = true,
        env = "WEIR_KEEP_REVOCATIONS_IN",
        value_name = "DIR",
        hide_short_help = true,
        display_order = 100
    )]
    keep_revocations_in: Option<PathBuf>,

    /// Print JSON instead of text. A role writes its log as JSON
    #[arg(long, global = true, display_order = 101)]
    json: bool,
    // It makes one machine's figures more like those of several. It is off because a Unix socket is the shorter way,
    // though the difference could not be told from the noise. Turn it on only to measure. See journal/wake-ups.md.
    /// Use TCP between processes on one machine too, to measure what separate machines would do. Set it in the
    /// environment of `weir up` for a whole local cluster
    #[arg(long, global = true, env = "WEIR_TCP_ONLY", hide_short_help = true, value_parser = clap::builder::FalseyValueParser::new())]
    tcp_only: bool,

    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start each process of a local cluster that is not running
    Up(local::Up),
    /// Stop a local cluster, and keep its data
    Down,
    /// Restart a local cluster's processes one at a time, with no error at its clients
    Restart(local::Restart),
    /// Show which release each process runs, and switch a new version on
    #[command(subcommand)]
    Upgrade(commands::upgrade::Command),
    /// Show free space, redundancy, nodes and warnings
    Status(commands::status::Args),
    /// Watch each volume's use and latency
    Top(commands::top::Args),
    /// Create, clone, list, grow, cap and delete volumes
    #[command(subcommand)]
    Volume(commands::volume::Command),
    /// Take, list and delete snapshots, and roll volumes back to them
    #[command(subcommand)]
    Snapshot(commands::snapshot::Command),
    /// Back volumes up to S3 or a folder, and restore them
    #[command(subcommand)]
    Backup(commands::backup::Command),
    /// Keep volumes at a second site, and switch or fail over to it
    #[command(subcommand)]
    Mirror(commands::mirror::Command),
    /// Name the other clusters that mirrors lead to
    #[command(subcommand)]
    Remote(commands::remote::Command),
    /// Empty a cell into the others
    #[command(subcommand)]
    Cell(commands::cell::Command),
    /// List tenants, and set their quotas
    #[command(subcommand)]
    Tenant(commands::tenant::Command),
    /// List every extent and the nodes that hold it
    Extents,
    /// Check every stored piece now, and repair what is damaged
    Scrub(commands::scrub::Args),
    /// Run a storage node, or act on one
    #[command(subcommand_negates_reqs = true, arg_required_else_help = true)]
    Node {
        #[command(subcommand)]
        action: Option<NodeAction>,
        #[command(flatten)]
        role: Option<roles::Node>,
    },
    /// List, add, drain and remove the disks of nodes
    #[command(subcommand)]
    Disk(commands::disk::Command),
    /// Run a gateway, which serves volumes over NBD
    Gateway(roles::Gateway),
    /// Run a controller
    Controller(roles::Controller),
    /// Run the directory of a cluster of several cells
    Directory(roles::Directory),
    /// Run etcd with the flags that Weir needs. With --credentials it is secured, and follows the revocation list
    Etcd(roles::Etcd),
    /// Run a server of the HTTP API
    Api(roles::Api),
    /// Run a mover, which carries out backups and restores
    Mover(roles::Mover),
    /// Run a plugin of the CSI driver, for Kubernetes
    #[command(subcommand)]
    Csi(roles::Csi),
    /// Make a certificate authority, and issue, list and revoke credentials. Needs no cluster
    #[command(subcommand)]
    Ca(commands::ca::Command),
    /// Put this machine into a cluster, and start its services
    Join(install::Join),
    /// Stop waiting for nodes that have not come back after a blackout
    GoOn(commands::go_on::Args),
    /// Back up and restore the metadata
    #[command(subcommand)]
    Metadata(commands::metadata::Command),
    /// Show what a set of nodes or the cluster can hold, and what adding or retiring nodes would change
    Plan(commands::plan::Args),
    /// Divide nodes among cells, evenly and with no failure domain split. Needs no cluster
    Assign(commands::assign::Args),
    /// Measure volumes under load, checking every read. It overwrites them
    Bench(weir_bench::Args),
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
    /// Write a manual page for each command into a directory
    #[command(hide = true)]
    Manual { directory: PathBuf },
}

impl Command {
    fn is_role(&self) -> bool {
        matches!(
            self,
            Self::Node { action: None, .. }
                | Self::Gateway(_)
                | Self::Controller(_)
                | Self::Directory(_)
                | Self::Api(_)
                | Self::Mover(_)
                | Self::Csi(_)
        )
    }
}

#[derive(Subcommand)]
enum NodeAction {
    #[command(flatten)]
    Local(local::Disks),
    #[command(flatten)]
    Any(commands::node::Command),
}

fn long_version() -> &'static str {
    static TEXT: LazyLock<String> =
        LazyLock::new(|| format!("{} (version {VERSION})", env!("CARGO_PKG_VERSION")));
    &TEXT
}

fn main() -> ExitCode {
    allocator::allow_huge_pages_on_request();
    let cli = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(help) if !help.use_stderr() => help.exit(),
        Err(help) if help.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand => help.exit(),
        Err(misuse) => {
            let message = message_of(&misuse);
            let json = std::env::args_os().any(|argument| argument == "--json");
            Output { json }.fail(&refusal!(InvalidRequest, "{message} (see --help)"));
            return ExitCode::from(2);
        }
    };
    if matches!(cli.command, Command::Gateway(_)) {
        roles::Gateway::become_io_flusher();
    }
    allocator::keep_returning_free_memory();
    if cli.tcp_only {
        weir_linux::use_tcp_only();
    }
    let json = cli.json;
    let outcome = weir_linux::run(async |host| run(host, cli).await).map_err(Into::into).flatten();
    let is_log_read = log::flush();
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(_) if !is_log_read => ExitCode::FAILURE,
        // Only a role has a log, and whatever reads that as JSON must not miss the line that matters most.
        Err(error) if json && tracing::enabled!(tracing::Level::ERROR) => {
            tracing::error!("{error:#}");
            log::flush();
            ExitCode::FAILURE
        }
        Err(error) => {
            let coded = error.downcast_ref::<AdminError>().cloned().unwrap_or_else(|| refusal!(Failed, ""));
            Output { json }.fail(&coded.reworded(|_| format!("{error:#}")));
            ExitCode::FAILURE
        }
    }
}

async fn run(host: Host, cli: Cli) -> Result<()> {
    let output = Output { json: cli.json };
    let host = match &cli.credentials {
        // Credentials that have expired must not stand in the way of new ones.
        Some(directory) if !matches!(cli.command, Command::Ca(_) | Command::Join(_) | Command::Etcd(_)) => {
            let kept = KeptLists::in_directory(cli.keep_revocations_in.as_ref().unwrap_or(directory));
            credentials::secure(&host, directory, cli.command.is_role().then_some(kept))?
        }
        _ => host,
    };
    let host = host.in_cluster(cli.cluster_name);
    let target = || Target::parse(cli.cluster.as_deref());
    let client = || target()?.client(&host);
    match cli.command {
        Command::Up(up) => up.run(&host, &target()?.directory()?, output).await,
        Command::Down => local::down(&host, &target()?.directory()?, output).await,
        Command::Restart(restart) => restart.run(&host, &target()?.directory()?, output).await,
        Command::Upgrade(command) => command.run(&client()?, output).await,
        Command::Status(args) => args.run(&client()?, output).await,
        Command::Top(args) => args.run(&client()?, output).await,
        Command::Volume(command) => command.run(&client()?, output).await,
        Command::Snapshot(command) => command.run(&client()?, output).await,
        Command::Backup(command) => command.run(&client()?, output).await,
        Command::Mirror(command) => command.run(&client()?, output).await,
        Command::Remote(command) => command.run(&client()?, output).await,
        Command::Cell(command) => command.run(&client()?, output).await,
        Command::Tenant(command) => command.run(&client()?, output).await,
        Command::Extents => commands::extents::run(&client()?, output).await,
        Command::Scrub(args) => args.run(&client()?, output).await,
        Command::Node { action: Some(NodeAction::Local(action)), .. } => {
            let advice =
                "a deployed node is run by its own machine, and `weir node rejoin` gives it new disks";
            action
                .run(
                    &host,
                    &target()?.directory().map_err(|why| anyhow::anyhow!("{why}, since {advice}"))?,
                    output,
                )
                .await
        }
        Command::Node { action: Some(NodeAction::Any(action)), .. } => action.run(&client()?, output).await,
        Command::Node { role, .. } => {
            role.context("a node needs --controllers and disks")?.run(host, output).await
        }
        Command::Disk(command) => command.run(&client()?, output).await,
        Command::Gateway(role) => role.run(host, output).await,
        Command::Controller(role) => {
            let paths = cli.credentials.map(|directory| roles::CredentialPaths {
                kept_in: cli.keep_revocations_in.unwrap_or_else(|| directory.clone()),
                directory,
            });
            role.run(host, paths, output).await
        }
        Command::Directory(role) => role.run(host, output).await,
        Command::Etcd(etcd) => etcd.run(cli.credentials, cli.keep_revocations_in, output),
        Command::Api(role) => role.run(host, output).await,
        Command::Mover(role) => role.run(host, output).await,
        Command::Csi(plugin) => plugin.run(host, output).await,
        Command::Ca(command) => command.run(&Cli::command(), output),
        Command::Join(join) => join.run(output),
        Command::GoOn(args) => args.run(&client()?, output).await,
        Command::Metadata(command) => command.run(&host, target(), output).await,
        Command::Plan(args) => args.run(client, output).await,
        Command::Assign(args) => args.run(output),
        Command::Bench(args) => commands::bench::run(args, &host, client, output).await,
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "weir", &mut script);
            terminal::print(&String::from_utf8(script)?)
        }
        Command::Manual { directory } => {
            files::create_directory(&std::path::absolute(&directory)?)?;
            Ok(clap_mangen::generate_to(Cli::command(), directory)?)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_flags_do_not_contradict_each_other() {
        Cli::command().debug_assert();
    }
}
