//! `weir node add` and `weir node replace`: what an operator of real machines does by hand.

use std::io;
use std::num::{NonZeroU16, NonZeroU32};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use weir_admin::Client;
use weir_admin::disks::{NodeDisk, Permissions};
use weir_core::size::{MIB, Size};
use weir_host::Host;
use weir_wire::types::disk::DiskAction;

use super::job::{self, Job, Summary};
use super::manifest::Manifest;
use super::member::{Member, Role};
use super::process_table::ProcessTable;
use super::spec::{Bytes, NodeGroup};
use super::{down, launch, rejoin};
use crate::signals;
use crate::terminal::phrase::some_of;
use crate::terminal::{Consent, Output, ProgressUpdate, progress_bar};

const FLASH_ONE_IN: u64 = 20;
const LEAST_USUAL_FLASH_BYTES: u64 = 4 * MIB;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add nodes to a local cluster. Elsewhere, just start them
    Add(Add),
    /// Give a local cluster's node new, empty disks, with no dip in redundancy
    Replace(Replace),
}

#[derive(clap::Args)]
pub struct Add {
    /// The slow tier
    #[arg(long, value_name = "SIZE")]
    capacity: Size,
    /// [default: 5% of the slow tier]
    #[arg(long, value_name = "SIZE")]
    flash: Option<Size>,
    /// [default: one for each 4TB]
    #[arg(long)]
    spindles: Option<NonZeroU32>,
    /// How many alike
    #[arg(long, default_value = "1")]
    count: NonZeroU16,
    /// The machine that they count as being on
    #[arg(long)]
    machine: Option<String>,
    /// The rack that they count as being in
    #[arg(long)]
    rack: Option<String>,
}

#[derive(clap::Args)]
pub struct Replace {
    name: String,
    /// Replace only this disk, while the node runs: the number of a slow disk from 0, or `flash`. One that still
    /// works is drained first
    #[arg(long, value_name = "DISK", conflicts_with_all = ["capacity", "flash", "spindles"])]
    disk: Option<String>,
    /// The new slow tier [default: as before]
    #[arg(long, value_name = "SIZE")]
    capacity: Option<Size>,
    /// [default: as before]
    #[arg(long, value_name = "SIZE")]
    flash: Option<Size>,
    /// [default: as before]
    #[arg(long)]
    spindles: Option<NonZeroU32>,
    #[command(flatten)]
    consent: Consent,
}

impl Command {
    pub async fn run(self, host: &Host, root: &Path, output: Output) -> Result<()> {
        let client = Manifest::load(root)?.client(host)?;
        match self {
            Self::Add(add) => add.run(&client, root, output).await,
            Self::Replace(replace) => replace.run(&client, root, output).await,
        }
    }
}

impl Add {
    async fn run(self, client: &Client, root: &Path, output: Output) -> Result<()> {
        let usual_flash_bytes = (self.capacity.0 / FLASH_ONE_IN).max(LEAST_USUAL_FLASH_BYTES);
        let group = NodeGroup {
            count: self.count.get(),
            capacity: Bytes(self.capacity.0),
            flash: Bytes(self.flash.map_or(usual_flash_bytes, |flash| flash.0)),
            spindles: self.spindles,
            flash_iops: None,
            flash_bandwidth: None,
            machine: self.machine,
            rack: self.rack,
        };
        check_disks(&group)?;
        let before = client.status().await?;

        let mut processes = ProcessTable::lock(root)?;
        let old = Manifest::load(root)?;
        let first = old.spec.count(Role::Node);
        let manifest = old.with_nodes(|nodes| nodes.push(group))?;
        let added: Vec<Member> = manifest.spec.members_of(Role::Node).skip(first).collect();
        let _not_to_be_cut_short = signals::stop_request()?;
        launch::start(client.host(), &manifest, &mut processes, &added).await?.until_joined(&added).await?;

        let (names, after) =
            (added.iter().map(Member::to_string).collect::<Vec<_>>(), client.status().await?);
        output.show(&json!({ "added": names, "free_bytes": after.free_bytes }), || {
            let change = |(copies, &now): (&String, &u64)| {
                let earlier = before.free_bytes.get(copies).copied().unwrap_or(0);
                format!("\nFree with {copies} copies: {}, from {}.", Size(now), Size(earlier))
            };
            format!("Added {}.{}", some_of(&names), after.free_bytes.iter().map(change).collect::<String>())
        })
    }
}

impl Replace {
    async fn run(self, client: &Client, root: &Path, output: Output) -> Result<()> {
        let name = &self.name;
        if let Some(which) = &self.disk {
            return replace_disk(client, root, name, which, output).await;
        }
        let manifest = Manifest::load(root)?;
        let found = manifest
            .spec
            .members_of(Role::Node)
            .zip(manifest.spec.nodes())
            .find(|(member, _)| member.to_string() == *name);
        let (member, old) = found.with_context(|| format!("there is no node '{name}'"))?;
        let new = NodeGroup {
            count: 1,
            capacity: self.capacity.map_or(old.capacity, |size| Bytes(size.0)),
            flash: self.flash.map_or(old.flash, |size| Bytes(size.0)),
            spindles: self.spindles.or(old.spindles),
            ..old.clone()
        };
        check_disks(&new)?;
        if !job::is_worker() {
            self.consent.obtain(&format!("move everything off {name}, and then erase its directories"))?;
        }
        let job = Job { root, name: format!("replace-{name}") };
        let work = replace(client, &manifest, member, new.clone());
        job.run(client.host(), &new, work, &format!("weir node resume {name}"), output).await
    }
}

async fn replace_disk(client: &Client, root: &Path, name: &str, which: &str, output: Output) -> Result<()> {
    let (disk, old) = NodeDisk::find(client, name, which).await?;
    let (path, root) = (Path::new(&old.path), root.canonicalize()?);
    let is_ours = path
        .ancestors()
        .find_map(|step| step.canonicalize().ok())
        .is_some_and(|found| found.starts_with(root));
    ensure!(is_ours, "{} is not a file of this local cluster: use `weir disk`", old.path);
    if !old.state.is_lost() {
        disk.order(DiskAction::Drain).await?;
        if let Err(error) = disk.until_empty(&progress_bar(format!("Draining {}", old.path))).await {
            // A disk that fails while it drains can be replaced all the same.
            let (_, now) = NodeDisk::find(client, name, &old.path).await?;
            ensure!(now.state.is_lost(), error);
        }
    }
    let _not_to_be_cut_short = signals::stop_request()?;
    disk.order(DiskAction::Remove).await?;
    ignoring_absence(std::fs::remove_file(path), path)?;
    disk.add(old.tier, Some(old.size_bytes), Permissions::default()).await?;
    output.show(&json!({ "name": name, "replaced_disk": old.path }), || {
        format!("{name} has a new, empty disk at {}.", old.path)
    })
}

/// Every step can be repeated, so the job can be started again wherever it was interrupted.
async fn replace(client: &Client, manifest: &Manifest, member: Member, new: NodeGroup) -> Result<Summary> {
    let (host, root, name) = (client.host(), manifest.root(), &member.to_string());
    let cell = client.cell_of_node(name).await?;
    let tell = |progress| job::report(ProgressUpdate::in_bytes(format!("Draining {name}"), progress));
    cell.drain_node(name, &tell).await?;

    let mut processes = ProcessTable::lock(root)?;
    // The lock may have taken a while, and somebody may have taken the node back into service.
    let drained = cell.until_node_is_empty(name, &tell).await?;
    let _not_to_be_cut_short = signals::stop_request()?;
    down::stop(host, &processes, &[member]).await?;
    let directory = manifest.directory(member).expect("a node has a directory");
    ignoring_absence(std::fs::remove_dir_all(&directory), &directory)?;
    let capacity = Size(new.capacity.0);
    let manifest = Manifest::load(root)?.with_nodes(|nodes| nodes[member.index] = new)?;
    let mut launch = launch::start(host, &manifest, &mut processes, &[member]).await?;
    rejoin::command(cell, name).await?;
    launch.until_back(cell, &drained).await?;
    Ok(Summary {
        json: json!({ "name": name, "capacity_bytes": capacity.0 }),
        text: format!("{name} is back in service, with {capacity} of empty disk."),
    })
}

/// This check comes before anything is changed, so that the cluster is not left with a node that cannot start.
fn check_disks(node: &NodeGroup) -> Result<()> {
    let spindles = node.spindles.map_or(weir_core::size::usual_spindles(node.capacity.0), NonZeroU32::get);
    Ok(weir_node::check_disks(node.capacity.0, node.flash.0, spindles)?)
}

fn ignoring_absence(erased: io::Result<()>, path: &Path) -> Result<()> {
    match erased {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        erased => erased.with_context(|| format!("cannot erase {}", path.display())),
    }
}
