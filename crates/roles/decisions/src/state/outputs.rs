//! The calls with which a version's owner makes cold extents. [`weir_format::runs`] has the rules.
//!
//! Nothing refers to an output before it is committed. So one that is open is never repaired, sealed or passed on: whatever
//! befalls it, it is deleted, and its owner writes another.

use weir_core::compat::{Added, Gate};
use weir_core::slot::MAX_EXTENT_SLOTS;
use weir_core::{Epoch, ExtentId, ExtentNumber, Policy, Root, Scheme, VolumeId};
use weir_format::runs::{Keeper, Objection, Rectangle};
use weir_wire::control::runs::{DescribeRectangle, DropOutput, OpenOutput, Replace, Replaced};
use weir_wire::control::{Grade, Opened, Refusal};
use weir_wire::types::{Cold, Contents, Extent, ExtentState, Worker};

use super::ControllerState;
use crate::extents::{is_open, open_incarnation, slots};
use crate::space::{MergeLoad, Turn};

impl ControllerState {
    pub fn open_output(&mut self, call: OpenOutput) -> Result<Opened, Refusal> {
        let OpenOutput { gate, volume, epoch, worker, serial, rectangle, .. } = call;
        self.check_keeper(volume, epoch)?;
        if !(1..=call.slots.min(MAX_EXTENT_SLOTS)).contains(&call.least_slots) {
            return Err(Refusal::Invalid(format!("no output has at least {} slots", call.least_slots)));
        }
        if usize::from(worker.0) >= Worker::COUNT {
            return Err(Refusal::Invalid(format!("no owner has a worker {}", worker.0)));
        }
        self.volumes.set_garbage(volume, call.garbage);
        let wait = |state: &Self| Ok(Opened::Wait { space: state.space.summary() });
        let earlier = self.extents.outputs_by(volume).find_map(|(id, extent)| match extent.cold.get() {
            Some(&Cold::Writing { epoch: in_epoch, worker: by, serial, .. })
                if (in_epoch, by) == (epoch, worker) =>
            {
                Some((id, serial))
            }
            _ => None,
        });
        match earlier {
            Some((id, same)) if same == serial => {
                return Ok(self.opened(volume, self.extents[&id].clone(), Grade::Gc));
            }
            Some((id, lower)) if lower < serial => self.delete_unused_extent(id),
            _ => {}
        }
        // A cut may have taken the births since the owner made its plan.
        let Some(creator) = self.creator_if_kept(volume, rectangle) else { return wait(self) };
        if !self.volumes.take_output_serial(&call) {
            return wait(self);
        }
        let policy = self.versions.policy_of_keeper(&self.volumes, volume);
        let not_yet =
            |state: &Self, is_next| Ok(Opened::NotItsTurn { gate, space: state.space.summary(), is_next });
        let rivals = self.rivals_of(policy, &call);
        if worker.is_helper() && rivals.is_some_and(|load| !load.is_affordable) {
            return wait(self);
        }
        match rivals.map(|load| self.space.merge_turns.take(self.cx.now, &call, load)) {
            None | Some(Turn::Now) => {}
            Some(turn) => return not_yet(self, turn == Turn::Next),
        }
        // The others are about to give back room. An output that is cut short would free nothing.
        let can_wait = worker.is_helper() || rivals.is_some_and(|load| load.open_pieces > 0);
        self.update_admission();
        if self.recall_credit_unless_covered()
            || self.cell.stale_store(self.cx.now).is_some()
            || self.is_denied_extents(volume)
        {
            return wait(self);
        }
        let Some(number) = self.cell.next_cold_number(&mut self.cx) else {
            return Err(Refusal::Invalid("the cell has run out of numbers for cold extents".into()));
        };
        if self.would_end_halfway(policy, &call) {
            return wait(self);
        }
        let Self { cx, nodes, volumes, extents, space, .. } = self;
        let extent = match space.allocate_output(
            cx,
            nodes,
            volumes,
            extents,
            policy,
            (number, &call, can_wait),
        ) {
            Ok(extent) => extent,
            Err(why) => {
                tracing::debug!(?call, %why, level = ?self.space.level(policy.copies()), "no room for an output");
                return if can_wait && !worker.is_helper() { not_yet(self, true) } else { wait(self) };
            }
        };
        self.cell.take_cold_number(&mut self.cx, gate, number);
        self.volumes.end_output_serial(&call);
        let extent = Extent {
            rectangle: Added::new(gate, rectangle),
            cold: Added::new(gate, Cold::Writing { volume, epoch, worker, serial }),
            ..extent
        };
        let extent = self.add_new_extent(ExtentId { volume: creator, number }, extent);
        tracing::debug!(%volume, %number, ?rectangle, slots = slots(&extent), worker = worker.0, "opened an output");
        Ok(self.opened(volume, extent, Grade::Gc))
    }

    /// Returns the merges with which this one takes turns. Flushes never wait for a turn, and nor do mergers while there is room to spare.
    fn rivals_of(&self, policy: Policy, call: &OpenOutput) -> Option<MergeLoad> {
        if call.worker == Worker::FLUSHER
            || (!call.worker.is_helper() && self.space.has_room_to_spare_for(policy, call.slots))
        {
            return None;
        }
        Some(MergeLoad {
            spindles: self
                .nodes
                .iter()
                .filter(|(_, node)| node.is_up())
                .map(|(_, node)| node.spindles())
                .sum(),
            open_pieces: self.extents.merge_pieces() as usize,
            is_affordable: self.space.can_afford_output(policy, call.slots),
            width: self.space.cold_scheme(policy).width(),
        })
    }

    /// Whether this output would take the last reserve for work that frees nothing before its end, and has no room for that.
    /// Its owner planned it with room that has been taken since, and will go on with fewer sources.
    fn would_end_halfway(&self, policy: Policy, call: &OpenOutput) -> bool {
        let frees_only_at_its_end = || {
            let lineage = self.versions.tree()[call.volume].lineage();
            let seen = self.extents.with_births(lineage, call.rectangle).map(|(_, source)| source);
            let sources = Vec::from_iter(seen.filter(|source| source.overlaps(call.rectangle)));
            sources.len() > 1 && sources.iter().all(|source| source.keys().end >= call.rectangle.keys().end)
        };
        let most_slots = self.space.settings().max_output_slots(policy);
        call.slots > most_slots
            && !self.space.has_room_to_go_on(policy, most_slots, call.slots - call.least_slots)
            && frees_only_at_its_end()
    }

    pub fn drop_output(
        &mut self,
        DropOutput { volume, epoch, output, .. }: DropOutput,
    ) -> Result<(), Refusal> {
        self.check_owner(volume, epoch)?;
        if self.extents.get(&output).and_then(writer_of) == Some((volume, epoch)) {
            self.delete_unused_extent(output);
            self.dispatch();
        }
        Ok(())
    }

    pub fn replace(&mut self, call: Replace) -> Result<Replaced, Refusal> {
        let (volume, rectangle) = (call.volume, call.replacement.rectangle);
        self.check_keeper(volume, call.epoch)?;
        if let Some((id, contents)) = call.output {
            let Some(extent) = self.extents.get(&id) else { return Ok(Err(Objection::OtherSources)) };
            if extent.contents() == Some(contents) && self.versions.keeper_of(&self.extents, id) == volume {
                let is_unchanged = extent.rectangle() == rectangle;
                return Ok(is_unchanged.then(|| Some(extent.clone())).ok_or(Objection::OtherSources));
            }
            if extent.contents().is_some() {
                return Ok(Err(Objection::OtherSources));
            }
            check_output(&call, extent, contents)?;
        }
        let sources =
            Vec::from_iter(self.extents.with_births(self.versions.tree()[volume].lineage(), rectangle));
        if let Some(objection) = self.objection_to(&call, &sources) {
            tracing::debug!(%volume, ?rectangle, %objection, "objecting to a replacement");
            call.output.into_iter().for_each(|(id, _)| self.delete_unused_extent(id));
            self.dispatch();
            return Ok(Err(objection));
        }

        let creator = self.creator_if_kept(volume, rectangle).expect("there was no objection");
        let output = call.output.map(|(id, contents)| self.commit_output(&call, id, contents));
        let (mut replaced, mut is_finished) = (Vec::new(), true);
        for (id, source) in sources.into_iter().filter(|(_, it)| it.overlaps(rectangle)) {
            match source.left_by(rectangle) {
                Some(rest) => {
                    self.cut_down_extent(id, Added::new(call.gate, rest));
                    is_finished = false;
                }
                None => replaced.extend(self.retire_extent(id)),
            }
        }
        let Self { cx, sessions, volumes, versions, .. } = self;
        let told =
            versions.tell_readers_of_replacement(cx, sessions, volumes, &call, creator, output.clone());
        self.jobs.keep_replaced(self.cx.now, &self.sessions, told, replaced);
        self.volumes.set_garbage(volume, call.garbage);
        self.versions.consider_heirs_for_review(&self.volumes, volume);
        // Its next number must stay above those of the sources.
        self.volumes.save_volume(&mut self.cx, volume);
        if is_finished {
            self.space.end_reserve_grant(volume);
        }
        self.dispatch_unless_just_done();
        Ok(Ok(output))
    }

    pub fn describe_rectangle(&self, call: DescribeRectangle) -> Result<Vec<Extent>, Refusal> {
        self.check_owner(call.volume, call.epoch)?;
        let seen = self.extents.with_births(self.versions.tree()[call.volume].lineage(), call.rectangle);
        let wanted = seen.filter(|(id, it)| it.overlaps(call.rectangle) && Some(id.number) > call.after);
        Ok(self.extents.lowest_numbered(wanted.map(|(id, _)| id), DescribeRectangle::PER_PAGE))
    }

    pub(super) fn watch_flushes(&mut self) {
        let Ok(gate) = Gate::open(self.cell.cluster_version()) else { return };
        if self.rewrites.flushes.is_round_due(self.cx.now)
            && self.nodes.may_change_disks(self.cx.now, &self.cell)
        {
            let seconds = self.clock.read_seconds(self.cx.now);
            let encrypts =
                self.cx.secrets.is_some() && self.keys.root_for_new_keys(self.cx.now, self.began).is_some();
            let (rewrites, _, repairs, env) = self.background();
            rewrites.plan_flushes(&env, repairs, seconds, encrypts);
            self.rewrites.flushes.ask(&mut self.cx, gate, &mut self.sessions, &mut self.volumes);
        }
    }

    /// Deletes the open outputs that can never be committed.
    pub(super) fn drop_stale_outputs(&mut self) {
        let stale = self.extents.outputs().filter(|&(id, extent)| self.is_stale(id, extent));
        Vec::from_iter(stale.map(|(id, _)| id)).into_iter().for_each(|id| self.delete_unused_extent(id));
    }

    /// Call this before the version is deleted, or gets a new epoch.
    pub(super) fn drop_outputs_of(&mut self, volume: VolumeId) {
        if self.volumes[volume].kept.outputs > 0 {
            let own = self.extents.outputs().map(|(id, _)| id);
            let own = Vec::from_iter(own.filter(|&id| self.versions.keeper_of(&self.extents, id) == volume));
            own.into_iter().for_each(|id| self.delete_unused_extent(id));
        }
    }

    fn is_stale(&self, id: ExtentId, output: &Extent) -> bool {
        let (volume, epoch) = writer_of(output).expect("it is an open output");
        self.check_owner(volume, epoch).is_err()
            || self.creator_if_kept(volume, output.rectangle()) != Some(id.volume)
            || !self.versions.policy_of_keeper(&self.volumes, volume).allows(output.layout.scheme())
            || output.layout.pieces().iter().any(|&piece| {
                // No inventory checks an open piece, so nothing would show what a restart has cost it.
                open_incarnation(output, piece.node) != Some(self.nodes[piece.node].record.incarnation)
                    || self.nodes.must_move(output, piece)
            })
    }

    /// Nobody may touch a volume that is in doubt.
    fn check_keeper(&self, volume: VolumeId, epoch: Epoch) -> Result<(), Refusal> {
        self.check_owner(volume, epoch)?;
        if self.volumes.is_in_doubt(volume) { Err(Refusal::NotOwner) } else { Ok(()) }
    }

    fn creator_if_kept(&self, volume: VolumeId, rectangle: Rectangle) -> Option<VolumeId> {
        let (version, births) = (&self.versions.tree()[volume], rectangle.births());
        let is_kept = version.kept_from() <= births.start && births.end <= version.cut();
        rectangle.creator_in(version.lineage()).filter(|_| is_kept)
    }

    fn objection_to(&self, call: &Replace, seen: &[(ExtentId, Rectangle)]) -> Option<Objection> {
        let version = &self.versions.tree()[call.volume];
        let root = Root::decode(&self.volumes[call.volume].record.checkpoint);
        let keeper = Keeper {
            kept: version.kept_from()..version.cut(),
            replay_from: root.map_or(ExtentNumber(0), |root| root.replay_from.extent()),
        };
        let numbered = seen.iter().map(|&(id, rectangle)| (id.number, rectangle));
        let has_open_source = || seen.iter().any(|(id, _)| is_open(&self.extents[id]));
        // The sources must not be traded for an output that lacks a piece from the start.
        let is_unfit = |(id, _): (ExtentId, _)| {
            let output = &self.extents[&id];
            self.is_stale(id, output) || self.nodes.good_pieces(output) < output.layout.pieces().len()
        };
        (call.replacement.objections(&keeper, numbered).next())
            .or_else(|| has_open_source().then_some(Objection::NotCheckpointed))
            .or_else(|| call.output.is_some_and(is_unfit).then_some(Objection::OtherSources))
    }

    fn commit_output(&mut self, call: &Replace, id: ExtentId, contents: Contents) -> Extent {
        let open = self.take_extent(id);
        let sealed = Extent {
            state: ExtentState::Sealed { slots: contents.shape.slots() },
            sealed_at: Added::always(self.clock.read_seconds(self.cx.now)),
            rectangle: Added::new(call.gate, call.replacement.rectangle),
            cold: Added::new(call.gate, Cold::Committed(contents)),
            ..open.clone()
        };
        let is_flush = worker_of(&open) == Some(Worker::FLUSHER);
        self.counters.extents_encoded +=
            u64::from(is_flush && matches!(open.layout.scheme(), Scheme::Stripe(_)));
        self.seal_pieces(id, &open, &sealed);
        self.put_extent(id, sealed.clone());
        sealed
    }
}

fn writer_of(extent: &Extent) -> Option<(VolumeId, Epoch)> {
    match extent.cold.get()? {
        &Cold::Writing { volume, epoch, .. } => Some((volume, epoch)),
        Cold::Committed(_) => None,
    }
}

fn worker_of(extent: &Extent) -> Option<Worker> {
    match extent.cold.get()? {
        &Cold::Writing { worker, .. } => Some(worker),
        Cold::Committed(_) => None,
    }
}

fn check_output(call: &Replace, output: &Extent, Contents { shape, .. }: Contents) -> Result<(), Refusal> {
    let fault = if writer_of(output) != Some((call.volume, call.epoch)) {
        "is no open output of this owner"
    } else if output.rectangle().births() != call.replacement.rectangle.births() {
        "was opened for other births"
    } else if shape.slots() > slots(output) {
        "cannot hold so many slots"
    } else if !shape.is_safe_in(output.layout.scheme()) {
        "could lose its index together with the twin"
    } else {
        return Ok(());
    };
    Err(Refusal::Invalid(format!("extent {} {fault}", output.number)))
}
