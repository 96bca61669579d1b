//! Calls about moves, mirrors, backups and holds that come in any order, with or without damage, while real movers work.
//!
//! Some of them lie, so no data is promised. But no leader may stop, and each must leave records that the next can take over.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use weir_commands::admin::GetStatus;
use weir_commands::holds::{ChangeHold, HoldAction};
use weir_commands::mirrors::{ChangeMirror, MirrorChange, Wish};
use weir_commands::moves::{
    Attempt, CancelMove, GetManifest, ListMoves, MoveId, Stage, StartMove, Step, TakeStep,
};
use weir_commands::schedules::Plan;
use weir_commands::shipments::{
    AddTarget, CancelShipment, RemoveTarget, SetBackupSchedule, ShipmentId, StartBackups,
};
use weir_commands::snapshots::{CloneSnapshot, DeleteSnapshots, RollBack, RollbackTarget};
use weir_commands::volumes::DeleteVolumes;
use weir_core::CellId;
use weir_core::compat::{self, Gate};
use weir_rpc::Call;
use weir_wire::types::Answer;

use crate::backups::Site;
use crate::mirrors::{EAST, Pair};
use crate::random_choices::RandomChoices;
use crate::{Cluster, Shape};

const CALLS: usize = 150;
const ANSWERED_WITHIN: Duration = Duration::from_secs(1);

pub fn run_with_nonsense(seed: u64) {
    let keep_deleted = Shape::TIMES_TO_KEEP_DELETED[seed as usize % 2];
    let shape = |cells| Shape { cells, movers: 1, keep_deleted, ..Shape::roomy(4 * cells) };
    let sites = Pair::sites(seed, [shape(2), shape(1)]);
    let east = &sites[EAST];
    east.cluster.wait("a target", east.client.add_target(Site::target())).expect("the bucket is empty");
    let golden = east.create("golden", 1 << 20);
    east.scribble(&golden, 4);
    golden.disconnect();
    let mut clones = east.clones_of(&golden, &["a", "b", "mirrored"]);
    clones.iter().for_each(|it| _ = east.take_snapshot(it, "s"));
    let pair = Pair::new(sites, clones.split_off(2));
    let mut rng = pair.host(EAST).rng();
    for _ in 0..CALLS {
        let cluster = &pair.sites[usize::from(rng.random_ratio(1, 6))].cluster;
        let cell = rng.random_range(0..cluster.shape.cells);
        Caller { cluster, cell, rng: &mut rng }.make_any_call(&pair);
        if rng.random_ratio(1, 40) {
            cluster.shape.controllers_of(cell).for_each(|it| cluster.restart(it));
        }
        cluster.world.run_for(Duration::from_millis(rng.one_of([0, 0, 20, 200, 1000])));
    }
    for cluster in pair.sites.iter().map(|it| &it.cluster) {
        cluster.world.run_for(Duration::from_secs(20));
        for cell in 0..cluster.shape.cells {
            cluster.shape.controllers_of(cell).for_each(|it| cluster.restart(it));
            cluster.ask_cell(cell, &GetStatus);
        }
        cluster.check_rectangles();
    }
}

struct Caller<'a> {
    cluster: &'a Cluster,
    cell: usize,
    rng: &'a mut SmallRng,
}

impl Caller<'_> {
    fn ask<C: Call<Reply = Answer<T>>, T>(&self, cell: usize, call: &C) -> Option<T> {
        self.cluster.world.try_block_on(ANSWERED_WITHIN, self.cluster.cells[cell].call(call))
    }

    /// One call in three has a few bytes changed, which may be any of those in the manifest that it carries.
    fn send<C: Call<Reply = Answer<T>>, T>(&mut self, call: C) -> Option<()> {
        let mut bytes = compat::encode(&call);
        for _ in 0..self.rng.one_of([0, 0, 0, 0, 1, 3]) {
            let (at, any) = (self.rng.random_range(1..bytes.len()), self.rng.random());
            bytes[at] = self.rng.one_of([0, 1, 0x7f, any]);
        }
        self.ask(self.cell, &compat::decode::<C>(&bytes).ok()?).map(drop)
    }

    /// Returns `None` if the cell has nothing for the call that is drawn.
    fn make_any_call(&mut self, pair: &Pair) -> Option<()> {
        let records = self.cluster.records_of(self.cell)?;
        let (snapshots, heads): (Vec<_>, Vec<_>) =
            records.volumes.values().partition(|it| it.info.is_snapshot);
        let (gate, request, target) = (Gate::early(), self.rng.random(), String::from(Site::TARGET));
        let (head, snapshot) = (heads.choose(self.rng), snapshots.choose(self.rng));
        let (volume, snapshot_id) = (head.map(|it| it.lasting_id()), snapshot.map(|it| it.info.id));
        match self.rng.random_range(0..24) {
            0..4 => {
                let to = CellId(1 - self.cell as u16);
                self.send(StartMove { gate, id: MoveId(request), volume: volume?, to, is_for_drain: false })
            }
            4 => self.send(CancelMove { gate, volume: volume? }),
            5 => {
                let action = self.rng.one_of([HoldAction::Place, HoldAction::Release]);
                self.send(ChangeHold { gate, snapshots: vec![snapshot_id?], name: "audit".into(), action })
            }
            6 | 7 => {
                let backups = vec![(ShipmentId(request), volume?)];
                self.send(StartBackups { gate: Gate::early(), attempt: request, target, backups })
            }
            8 => {
                let id = **Vec::from_iter(records.shipping.shipments.keys()).choose(self.rng)?;
                self.send(CancelShipment { gate, id })
            }
            9 => {
                let plan = self.rng.one_of([None, Some(Plan { every_seconds: 60, keep: 1 })]);
                let (company, may_delete) = Default::default();
                self.send(SetBackupSchedule { gate, volume: volume?, target, plan, company, may_delete })
            }
            10 => self.send(RemoveTarget { gate, name: target, is_trial: Default::default() }),
            11 => self.send(AddTarget { gate, target: Site::target() }),
            12 => self.send(DeleteSnapshots { snapshots: vec![snapshot_id?], force: true }),
            13 => {
                let targets = vec![RollbackTarget { volume: head?.info.id, snapshot: snapshot_id? }];
                self.send(RollBack { request, targets })
            }
            14 => {
                let call = DeleteVolumes {
                    names: vec![head?.info.name.clone()],
                    force: true,
                    seen: Default::default(),
                };
                self.cluster.world.try_block_on(ANSWERED_WITHIN, self.cluster.front.call(&call)).map(drop)
            }
            15 | 16 => {
                let (snapshot, names) = (snapshot?.info.name.clone(), vec![format!("c{request:x}")]);
                let call = CloneSnapshot {
                    request,
                    snapshot,
                    names,
                    shared: false,
                    tenant: None,
                    seen: Default::default(),
                    are_idle: Default::default(),
                };
                self.cluster.world.try_block_on(ANSWERED_WITHIN, self.cluster.front.call(&call)).map(drop)
            }
            17 => {
                use MirrorChange::{Demote, End, Force};
                let [promote, fail_back] = [Wish::Promote, Wish::FailBack].map(MirrorChange::Wish);
                let change = self.rng.one_of([Demote, Demote, promote, promote, fail_back, Force, End]);
                self.send(ChangeMirror { gate, mirror: pair.id, request, change })
            }
            _ => self.order_any_step(),
        }
    }

    /// The step names the move's true stage, or it would do nothing.
    fn order_any_step(&mut self) -> Option<()> {
        let (gate, other) = (Gate::early(), (self.cell + 1) % self.cluster.shape.cells);
        let moves_in = |cell| self.ask(cell, &ListMoves { gate }).map(|it| it.under_way);
        let all = [moves_in(self.cell)?, moves_in(other)?].concat();
        let (id, from) = all.choose(self.rng).map(|it| (it.id, it.stage))?;
        let manifest = self.ask(other, &GetManifest { gate, id })?.unwrap_or_default();
        let attempt = if let Stage::Whole(attempt) = from { attempt } else { Attempt(0) };
        use Step::*;
        let step = self.rng.one_of([Depart(attempt), Reopen, Delete, Begin, Begin, Arrive, Discard, Forget]);
        let id = if step == Begin && self.rng.random() { MoveId(self.rng.random()) } else { id };
        self.send(TakeStep { gate, id, step, from, manifest, reason: None })
    }
}
