//! What an operator can ask of a cluster.

use std::cell::Cell;
use std::fmt::Write;
use std::rc::Rc;
use std::time::Duration;

use weir_commands::admin::{
    DismissObjection, ExtentReport, ForgetNode, GetStatus, ListExtents, ListVolumes, StartScrub,
};
use weir_commands::names::{ListDeleted, PurgeVolumes};
use weir_commands::recovery::{AcceptLoss, BeginCell, RecoverMetadata, Recovery};
use weir_commands::status::Status;
use weir_commands::volumes::VolumeReport;
use weir_core::compat::Gate;
use weir_host::Task;
use weir_metastore::store::Image;
use weir_metastore::{MemoryStore, Overwrite};
use weir_rpc::Call;
use weir_wire::types::{Answer, NodeState};
use weir_wire::{Controllers, ErrorCode, Subject, WarningCode};

use super::{Cluster, Machine};

const TRY_TIMEOUT: Duration = Duration::from_millis(100);

impl Cluster {
    /// Asks the first cell.
    #[track_caller]
    pub fn ask<C: Call<Reply = Answer<T>>, T>(&self, call: &C) -> T {
        self.ask_cell(0, call)
    }

    #[track_caller]
    pub fn ask_cell<C: Call<Reply = Answer<T>>, T>(&self, cell: usize, call: &C) -> T {
        self.wait("an active controller", self.cells[cell].call(call))
    }

    /// Asks the directory if there is one, and otherwise the only cell.
    #[track_caller]
    pub fn ask_front<C: Call<Reply = Answer<T>>, T>(&self, call: &C) -> T {
        if self.shape.cells == 1 {
            self.ask(call)
        } else {
            self.wait("an active directory", self.front.call(call))
        }
    }

    pub fn volumes(&self) -> Vec<VolumeReport> {
        (0..self.shape.cells).flat_map(|cell| self.ask_cell(cell, &ListVolumes)).collect()
    }

    /// Asks as [`Cluster::ask`] does, but gives up soon, for when there may be no leader.
    pub fn try_ask<C: Call<Reply = Answer<T>>, T>(&self, call: &C) -> Option<T> {
        self.ask_within(TRY_TIMEOUT, call)
    }

    pub fn ask_within<C: Call<Reply = Answer<T>>, T>(&self, limit: Duration, call: &C) -> Option<T> {
        self.world.try_block_on(limit, self.cells[0].call(call))
    }

    /// Sends a call as [`Cluster::ask`] does, without waiting for the answer.
    pub fn tell<C: Call<Reply = Answer<T>> + 'static, T: 'static>(&self, call: C) {
        let controllers = self.cells[0].clone();
        self.world.host().spawn(async move { drop(controllers.call(&call).await) });
    }

    /// Frees all the deleted volumes that the cells keep.
    pub(crate) fn purge_deleted(&self) {
        for cell in (0..self.shape.cells).filter(|_| !self.shape.keep_deleted.is_zero()) {
            let volumes = self.ask_cell(cell, &ListDeleted).iter().map(|deleted| deleted.info.id).collect();
            self.ask_cell(cell, &PurgeVolumes { volumes }).expect("none of them has come back");
        }
    }

    /// Has the controller forget a node. It first waits until the node has been missed, since one that is up cannot be
    /// forgotten, and until all its data can be read without it.
    pub fn forget(&self, node: usize) {
        self.forget_all([node]);
    }

    /// One may be refused until another has been forgotten.
    pub fn forget_all(&self, nodes: impl IntoIterator<Item = usize>) {
        let mut left = Vec::from_iter(nodes);
        self.wait_until("a node to be forgotten", || {
            left.retain(|&node| {
                let forget = ForgetNode {
                    name: Machine::Node(node).to_string(),
                    even_with_last_copies: Default::default(),
                };
                self.ask_cell(self.shape.cell_of(node), &forget)
                    .inspect_err(|why| tracing::debug!(%why, "a node was not forgotten"))
                    .is_err_and(|why| why.code != ErrorCode::Unconfirmed)
            });
            left.is_empty()
        });
    }

    pub fn status(&self) -> Status {
        let mut cells: Vec<_> = (0..self.shape.cells).map(|cell| self.ask_cell(cell, &GetStatus)).collect();
        let is_as_meant = |it: &weir_wire::Warning| {
            it.code == weir_wire::WarningCode::RootKeyMissing && !self.shape.has_root_key
        };
        cells.iter_mut().for_each(|status| status.warnings.retain(|it| !is_as_meant(it)));
        if cells.len() == 1 { cells.remove(0) } else { Status::of_cells(cells.iter().map(Some)) }
    }

    pub fn active_controller(&self) -> Machine {
        Machine::Controller(Machine::number_in(&self.status().active_controller))
    }

    pub(crate) fn active_controller_if_any(&self) -> Option<Machine> {
        let status = self.try_ask(&GetStatus)?;
        Some(Machine::Controller(Machine::number_in(&status.active_controller)))
    }

    pub fn extents(&self) -> Vec<ExtentReport> {
        (0..self.shape.cells).flat_map(|cell| self.extents_of(cell)).collect()
    }

    /// Returns a cell's extents, which are as of one moment if they fit in a page. What follows a short page has been
    /// opened since, perhaps in room that the listed extents have given up. It is still asked for, so that recorded
    /// seeds keep their timing.
    fn extents_of(&self, cell: usize) -> Vec<ExtentReport> {
        let (mut extents, mut after, mut is_complete) = (Vec::new(), None, false);
        loop {
            let page = self.ask_cell(cell, &ListExtents { after });
            let Some(last) = page.last() else { return extents };
            after = Some(last.id);
            if !is_complete {
                is_complete = page.len() < ListExtents::PER_PAGE;
                extents.extend(page);
            }
        }
    }

    /// Returns the extent that has the first volume's oldest blocks. That is its first cold one once it has been flushed.
    pub fn first_extent(&self) -> ExtentReport {
        let mut extents = self.extents();
        let cold =
            extents.iter().position(|it| it.id.volume == extents[0].id.volume && it.id.number.is_cold());
        extents.swap_remove(cold.unwrap_or(0))
    }

    /// Returns its nodes, in layout order.
    pub fn first_extent_nodes(&self) -> Vec<usize> {
        self.first_extent().nodes.iter().map(|name| Machine::number_in(name)).collect()
    }

    #[track_caller]
    pub fn scrub(&self) {
        for cell in 0..self.shape.cells {
            let pass = self.ask_cell(cell, &StartScrub);
            self.wait_until("a scrub", || self.ask_cell(cell, &GetStatus).scrub.finished_pass >= pass);
        }
    }

    /// Takes a backup of the first cell's store, and restores it there as if the nodes had no copies.
    #[track_caller]
    pub fn restore_store_from_itself(&self) {
        self.restore_cell_from_itself(0);
    }

    #[track_caller]
    pub fn begin_cell(&self, cell: usize) {
        let outcome = self.ask_cell(cell, &BeginCell { gate: Gate::early() });
        assert!(outcome.err().is_none_or(|why| why.code == ErrorCode::NeedsUpgrade), "it cannot be begun");
    }

    /// Gives `weir metadata dismiss` whenever the first cell waits for a recorder that has lost its copy, as a small one does
    /// after a blackout.
    pub fn keep_dismissing_lost_copies(&self) -> Task {
        self.keep_dismissing(|_, _| true)
    }

    /// Gives `weir volume accept-loss` to each volume whose log has no signatures, and copies that disagree about its end.
    pub fn keep_ending_unsigned_logs(&self, volumes: Vec<VolumeReport>) -> Task {
        let (host, controllers) =
            (self.world.host(), Controllers::new(&self.world.host(), &self.shape.controller_addresses(0)));
        self.world.host().spawn_scoped(async move {
            for request in 1.. {
                host.sleep(Duration::from_millis(500)).await;
                let status = controllers.call(&GetStatus).await;
                for VolumeReport { info, .. } in &volumes {
                    let wait =
                        status.warning_about(WarningCode::LossAwaitsAcceptance, Subject::Volume, &info.name);
                    if wait.is_some_and(|wait| wait.message.contains("without signatures")) {
                        let accept = AcceptLoss { gate: Gate::ALWAYS, request, volume: info.id };
                        let _unless_over = controllers.call(&accept).await;
                    }
                }
            }
        })
    }

    /// From now on the operator gives no command or flag that status does not advise, and never `--lose-data`.
    pub fn keep_to_the_manual(&self, may_dismiss: Rc<Cell<bool>>) -> Task {
        self.is_operator_wary.set(true);
        self.keep_dismissing(move |name, advice| {
            let blank =
                advice.split_once("former disks of ").and_then(|(_, rest)| rest.split_once(" could tell"));
            may_dismiss.get() && blank.is_some_and(|(names, _)| names.split([' ', ',']).any(|it| it == name))
        })
    }

    /// `is_wanted` is given the name of a node that is waited for, and what status says about the wait.
    fn keep_dismissing(&self, is_wanted: impl Fn(&str, &str) -> bool + 'static) -> Task {
        let (host, controllers) =
            (self.world.host(), Controllers::new(&self.world.host(), &self.shape.controller_addresses(0)));
        self.world.host().spawn_scoped(async move {
            loop {
                host.sleep(Duration::from_secs(1)).await;
                let recovery =
                    controllers.call(&RecoverMetadata { gate: Gate::early(), without: Vec::new() }).await;
                let Recovery::WaitingFor(names) = recovery else { continue };
                let status = controllers.call(&GetStatus).await;
                let Some(warning) = status.warning(WarningCode::StoreUnvalidated) else { continue };
                for name in names.into_iter().filter(|name| is_wanted(name, &warning.message)) {
                    let _perhaps_silent = controllers
                        .try_each(&DismissObjection { gate: Gate::ALWAYS, name }, 10 * TRY_TIMEOUT)
                        .await;
                }
            }
        })
    }

    /// Returns what an empty store holds once a backup of `image` has been restored to it.
    pub fn restored_from(&self, image: Image) -> Image {
        let (host, scratch) = (self.world.host(), MemoryStore::default());
        scratch.replace(image);
        let store = scratch.connect(&host, "test");
        self.wait("a restore", async {
            let backup = weir_metastore::backup(&host, store.clone()).await.expect("the store answers");
            let Some(mut backup) = backup else { return };
            weir_controller::restore(&mut backup, 0).expect("the records are sound");
            let restored = weir_metastore::restore(&host, store, backup, Overwrite::Anything, Duration::ZERO);
            restored.await.expect("the store answers");
        });
        scratch.image()
    }

    pub fn restore_cell_from_itself(&self, cell: usize) {
        let host = self.world.host();
        let store = self.stores[cell].connect(&host, "test");
        self.wait("a backup and a restore", async {
            let backup = weir_metastore::backup(&host, store.clone()).await;
            let mut backup = backup.expect("the store answers").expect("the store is not empty");
            weir_controller::restore(&mut backup, 0).expect("the records are sound");
            weir_controller::supersede_copies(&mut backup.records, &[]).expect("the records are sound");
            let restored = weir_metastore::restore(&host, store, backup, Overwrite::Anything, Duration::ZERO);
            restored.await.expect("the store answers");
        });
    }

    /// Waits until status shows that every node is up, except those that are `away`, and that none of those is.
    #[track_caller]
    pub(crate) fn wait_for_nodes(&self, away: &[usize]) {
        self.wait_until("status to show which nodes are up", || {
            let nodes = self.status().nodes.into_iter().filter(|node| node.state == NodeState::Up);
            let up: Vec<usize> = nodes.map(|node| Machine::number_in(&node.name)).collect();
            (0..self.shape.nodes()).all(|node| up.contains(&node) != away.contains(&node))
        });
    }

    /// Describes the cluster's state, for the message of a failure.
    pub(crate) fn describe(&self) -> String {
        let Some(status) = self.try_ask(&GetStatus) else { return "no controller is active".into() };
        let Status { degraded_bytes, redundancy_bound_seconds, free_bytes, extents, warnings, .. } = &status;
        let mut text = format!(
            "{extents} extents, {degraded_bytes} bytes degraded for {redundancy_bound_seconds} s, free {free_bytes:?}\n\
             warnings: {warnings:#?}\nnodes:"
        );
        for node in &status.nodes {
            let _ = write!(
                text,
                " {} {:?} {}/{} KiB,",
                node.name,
                node.state,
                node.used_bytes >> 10,
                node.capacity_bytes >> 10
            );
        }
        for VolumeReport { info, owner, stored_bytes, raw_bytes, garbage_bytes, extents, .. } in
            self.try_ask(&ListVolumes).unwrap_or_default()
        {
            let _ = write!(
                text,
                "\n{} ({}) on {owner:?}: {stored_bytes} stored, {raw_bytes} raw, {garbage_bytes} garbage, {extents} extents",
                info.name, info.policy
            );
        }
        for extent in self.try_ask(&ListExtents { after: None }).unwrap_or_default() {
            tracing::info!(?extent);
        }
        text
    }
}
