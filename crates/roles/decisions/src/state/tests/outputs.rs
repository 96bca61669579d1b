//! Flushes and merges, by owners that have no real maps.

use std::mem::take;
use std::ops::Range;

use weir_core::compat::Gate;
use weir_core::{ExtentId, ExtentNumber, Location, Root, Scheme, SessionId, VolumeId};
use weir_format::extent::{Key, Shape, Subject};
use weir_format::runs::{Objection, Rectangle, Replacement};
use weir_wire::control::runs::*;
use weir_wire::control::versions::{CommitCut, CutCommitted};
use weir_wire::control::*;
use weir_wire::node::Holding;
use weir_wire::types::{Contents, Extent, Worker};

use super::rig::{Owned, Rig, SLOTS, copies, striped};
use super::snapshots::request;
use crate::extents::slots;

fn gate() -> Gate<11> {
    Gate::open(weir_core::compat::ClusterVersion::OF_THIS_RELEASE).unwrap()
}

pub fn births_of(extents: &[Extent]) -> Range<ExtentNumber> {
    extents[0].rectangle().births().start..extents[extents.len() - 1].rectangle().births().end
}

pub fn all_keys_of(extents: &[Extent]) -> Rectangle {
    Rectangle::new(births_of(extents), Key::FIRST..Key::END).unwrap()
}

pub fn block(address: u64) -> Key {
    Key::of(Subject::Block(address))
}

impl Rig {
    pub fn commit_of_all(&mut self, owned: Owned) -> Commit {
        let replay_from = Location::new(self.cell.volumes[owned.volume].record.next_extent, 0);
        Commit {
            checkpoint: Root { replay_from, ..Root::default() }.encode(),
            ..self.commit_call(owned, vec![])
        }
    }

    /// Writes extents that no replay needs.
    pub fn write_and_commit(&mut self, owned: Owned, count: usize) -> Vec<Extent> {
        let extents = self.write(owned, count);
        let commit = self.commit_of_all(owned);
        self.cell.commit(commit).unwrap();
        extents
    }

    /// Writes extents that are cold at once, or at version 10 will be encoded after `encode_after`.
    pub fn write_cold(&mut self, owned: Owned, count: usize) -> Vec<Extent> {
        if Gate::<11>::open(self.cell.cell.cluster_version()).is_err() {
            return self.write(owned, count);
        }
        let log = self.write_and_commit(owned, count);
        log.chunks(1).map(|source| self.merge(owned, source)).collect()
    }

    pub fn freeze(&mut self, head: Owned, name: &str) -> VolumeId {
        let call = request(weir_core::checksum(name.as_bytes()).into(), &[name]);
        self.cell.create_snapshots(&call).unwrap();
        let cut = self.orders(self.cell.owner_of(head.volume).unwrap()).remove(0).id;
        let (commit, at) = (self.commit_of_all(head), self.cell.volumes[head.volume].record.next_extent);
        let committed =
            self.cell.commit_cut(CommitCut { commit, cut, at, snapshot_garbage: Garbage::exactly(0) });
        assert!(matches!(committed, Ok(CutCommitted::Done(_))));
        self.cell.create_snapshots(&call).unwrap();
        self.flush();
        self.id_of(name)
    }

    pub fn output_call(&mut self, Owned { volume, epoch }: Owned, rectangle: Rectangle) -> OpenOutput {
        let serial = self.open_call(Owned { volume, epoch }, Purpose::Gc).number.0;
        let (avoid, garbage) = (vec![], Garbage::exactly(0));
        let (gate, worker) = (gate(), Worker::FLUSHER);
        OpenOutput {
            gate,
            volume,
            epoch,
            worker,
            serial,
            rectangle,
            slots: SLOTS,
            least_slots: 30,
            worth: 1.0,
            avoid,
            garbage,
        }
    }

    pub fn output_for(&mut self, call: &OpenOutput) -> Option<ExtentId> {
        let opened = self.cell.open_output(call.clone()).unwrap();
        self.flush();
        let Opened::Extent { extent, .. } = opened else { return None };
        let slots = extent.layout.scheme().piece_slots(slots(&extent));
        for piece in extent.layout.pieces() {
            let holding = Holding { piece: piece.id, slots, reserved_slots: slots, damaged: false };
            self.nodes[piece.node.0 as usize].pieces.insert(piece.id, holding);
        }
        self.cell.extents.outputs().map(|(id, _)| id).find(|id| id.number == extent.number)
    }

    fn output(&mut self, owned: Owned, rectangle: Rectangle) -> ExtentId {
        let call = self.output_call(owned, rectangle);
        self.output_for(&call).unwrap()
    }

    pub fn replace_call(
        &self,
        owned: Owned,
        rectangle: Rectangle,
        sources: &[Extent],
        output: Option<ExtentId>,
    ) -> Replace {
        let contents = |id| {
            let length = slots(&self.cell.extents[&id]);
            let shape = Shape::try_from([length - 5, length - 5, 1, length - 2]).unwrap();
            (
                id,
                Contents {
                    shape,
                    plain_bytes: 2 * 4096 * u64::from(length),
                    lost_entries: 0,
                    is_fresh: true,
                },
            )
        };
        let present = |it: &Extent| {
            let id = self.cell.extents.id_in(self.cell.versions.tree()[owned.volume].lineage(), it.number);
            (it.number, id.and_then(|id| self.cell.extents.get(&id)).unwrap_or(it).rectangle())
        };
        let replacement = Replacement { rectangle, sources: sources.iter().map(present).collect() };
        let Owned { volume, epoch } = owned;
        Replace {
            gate: gate(),
            volume,
            epoch,
            replacement,
            output: output.map(contents),
            garbage: Garbage::exactly(0),
        }
    }

    pub fn replace(&mut self, call: &Replace) -> Replaced {
        let replaced = self.cell.replace(call.clone()).unwrap();
        self.flush();
        replaced
    }

    fn merge_part(&mut self, owned: Owned, rectangle: Rectangle, sources: &[Extent]) -> Extent {
        let output = self.output(owned, rectangle);
        self.replace(&self.replace_call(owned, rectangle, sources, Some(output))).unwrap().unwrap()
    }

    pub fn merge(&mut self, owned: Owned, sources: &[Extent]) -> Extent {
        self.merge_part(owned, all_keys_of(sources), sources)
    }

    /// The output has so many `slots`, if any, and would have the `plain_slots` if nothing were compressed.
    pub fn merge_into(&mut self, owned: Owned, sources: &[Extent], slots: u32, plain_slots: u64) -> Extent {
        let call = OpenOutput { slots, ..self.output_call(owned, all_keys_of(sources)) };
        let output = (slots > 0).then(|| self.output_for(&call).unwrap());
        let mut call = self.replace_call(owned, call.rectangle, sources, output);
        call.output.iter_mut().for_each(|(_, contents)| contents.plain_bytes = plain_slots * 4096);
        self.replace(&call).unwrap().unwrap_or(sources[0].clone())
    }

    /// Claims a version, and returns the numbers in its whole grant.
    fn granted(&mut self, session: SessionId, volume: VolumeId) -> (Owned, Vec<ExtentNumber>) {
        let Claimed::Granted(grant) = self.claim(session, volume, None) else { panic!("not granted") };
        let (epoch, granted_in) = (grant.epoch, grant.metadata_version);
        let mut page = GrantPage { extents: grant.extents, continues_at: grant.continues_at };
        let mut numbers = Vec::new();
        loop {
            numbers.extend(page.extents.iter().map(|it| it.number));
            let Some(&(gate, from)) = page.continues_at.get() else {
                return (Owned { volume, epoch }, numbers);
            };
            page = self.cell.continue_grant(ContinueGrant { gate, volume, epoch, granted_in, from }).unwrap();
        }
    }

    fn numbers(&self) -> Vec<ExtentNumber> {
        self.cell.extents.keys().map(|id| id.number).collect()
    }

    #[track_caller]
    fn settle(&mut self) {
        self.run(8.0);
        self.assert_at_rest();
    }
}

fn attached() -> (Rig, SessionId, Owned) {
    let mut rig = Rig::new(&[64; 8]);
    let (session, head) = rig.attach(striped(3));
    (rig, session, head)
}

#[test]
fn a_flush_replaces_its_log_with_one_stripe_and_a_repeat_changes_nothing() {
    let (mut rig, _, head) = attached();
    let log = rig.write_and_commit(head, 3);
    let output = rig.output(head, all_keys_of(&log));
    let call = rig.replace_call(head, all_keys_of(&log), &log, Some(output));
    let cold = rig.replace(&call).unwrap().unwrap();
    assert!(matches!(cold.layout.scheme(), Scheme::Stripe(_)) && cold.key.get().is_some());
    rig.fail_over();
    rig.run(3.0);
    assert_eq!(rig.replace(&call), Ok(Some(cold.clone())));
    rig.settle();
    assert_eq!(rig.numbers(), [cold.number]);
    // Neither the log's numbers nor the cell's cold ones go back.
    let log = rig.write_and_commit(head, 1);
    assert!(rig.merge(head, &log).number > cold.number);
}

#[test]
fn sources_stay_until_all_their_keys_are_passed_and_their_repair_goes_on() {
    let (mut rig, _, head) = attached();
    let log = rig.write_and_commit(head, 2);
    rig.hold_builds = true;
    rig.kill(log[0].layout.pieces()[0].node.0 as usize);
    rig.run(8.0);
    let first = rig.merge_part(head, Rectangle::new(births_of(&log), Key::FIRST..block(9)).unwrap(), &log);
    assert!(rig.cell.jobs.is_busy(ExtentId { volume: head.volume, number: log[0].number }));
    rig.hold_builds = false;
    rig.settle();
    assert_eq!(rig.extent(head, log[0].number).rectangle().keys(), block(9)..Key::END);

    let rest = Rectangle::new(births_of(&log), block(9)..Key::END).unwrap();
    assert_eq!(rig.replace(&rig.replace_call(head, rest, &log, None)), Ok(None));
    rig.settle();
    assert_eq!(rig.numbers(), [first.number]);
}

#[test]
fn an_objection_deletes_the_output_and_no_source() {
    let (mut rig, _, head) = attached();
    let mut log = rig.write_and_commit(head, 2);
    log.extend(rig.write(head, 1));
    let before = rig.numbers();
    for (all, named, objection) in [(3, 3, Objection::NotCheckpointed), (2, 1, Objection::OtherSources)] {
        let output = rig.output(head, all_keys_of(&log[..all]));
        let call = rig.replace_call(head, all_keys_of(&log[..all]), &log[..named], Some(output));
        assert_eq!((rig.replace(&call), rig.numbers()), (Err(objection), before.clone()));
    }
}

#[test]
fn a_late_call_opens_no_output_and_a_newer_one_deletes_the_last() {
    let (mut rig, _, head) = attached();
    let rectangle = all_keys_of(&rig.write_and_commit(head, 1));
    let [first, second] = [(); 2].map(|()| rig.output_call(head, rectangle));
    let output = rig.output_for(&first);
    assert_eq!(rig.output_for(&first), output);
    let of_a_merge = rig.output_for(&OpenOutput { worker: Worker::MERGER, ..first.clone() }).unwrap();
    let output = rig.output_for(&second).unwrap();
    rig.cell
        .drop_output(DropOutput { gate: gate(), volume: head.volume, epoch: head.epoch, output })
        .unwrap();
    assert_eq!([rig.output_for(&first), rig.output_for(&second)], [None; 2]);
    assert_eq!(Vec::from_iter(rig.cell.extents.outputs().map(|it| it.0)), [of_a_merge]);
}

#[test]
fn helpers_get_outputs_only_while_spindles_have_time_to_spare() {
    let mut rig = Rig::new(&[64; 7]);
    let (_, head) = rig.attach(striped(3));
    let rectangle = all_keys_of(&rig.write_and_commit(head, 1));
    let call = rig.output_call(head, rectangle);
    let mut has_output = |nth| rig.output_for(&OpenOutput { worker: Worker(nth), ..call.clone() }).is_some();
    let of_helpers = Vec::from_iter((2..Worker::COUNT as u8).map(&mut has_output));
    assert!(of_helpers[0] && !of_helpers[5] && has_output(0) && has_output(1), "{of_helpers:?}");
    assert!(rig.cell.open_output(OpenOutput { worker: Worker(Worker::COUNT as u8), ..call }).is_err());
}

#[test]
fn an_open_output_does_not_outlive_its_epoch_its_keeper_or_any_of_its_pieces() {
    let events: [fn(&mut Rig, Owned, usize); 5] = [
        |rig, head, _| _ = rig.freeze(head, "v@a"),
        |rig, Owned { volume, epoch }, _| rig.cell.release(Release { volume, epoch }),
        |rig, _, _| rig.delete_named("v"),
        |rig, _, node| rig.kill(node),
        |rig, _, node| rig.restart(node),
    ];
    for event in events {
        let (mut rig, _, head) = attached();
        let rectangle = all_keys_of(&rig.write_and_commit(head, 1));
        let output = rig.output(head, rectangle);
        let node = rig.cell.extents[&output].layout.pieces()[0].node.0 as usize;
        event(&mut rig, head, node);
        rig.run(60.0);
        rig.assert_at_rest();
        assert!(!rig.cell.extents.contains_key(&output));
    }
}

#[test]
fn sources_are_not_traded_for_an_output_whose_node_has_fallen_silent() {
    let (mut rig, _, head) = attached();
    let log = rig.write_and_commit(head, 1);
    let output = rig.output(head, all_keys_of(&log));
    let call = rig.replace_call(head, all_keys_of(&log), &log, Some(output));
    rig.kill(rig.cell.extents[&output].layout.pieces()[0].node.0 as usize);
    rig.run(3.0);
    assert_eq!((rig.replace(&call), rig.numbers()), (Err(Objection::OtherSources), vec![log[0].number]));
}

#[test]
fn a_cold_extent_goes_with_its_anchor_and_siblings_do_not_see_it() {
    let (mut rig, session, head) = attached();
    rig.cell.cx.config.extents_per_grant_page = 1;
    let log = rig.write_and_commit(head, 2);
    let [shared, also_shared] = [0, 1].map(|nth| rig.merge(head, &log[nth..=nth]));
    let snapshot = rig.freeze(head, "v@a");
    let log = rig.write_and_commit(head, 2);
    let own = rig.merge(head, &log[..1]);
    assert_eq!([snapshot, head.volume].map(|id| rig.cell.volumes[id].kept.extents), [2, 2]);

    rig.clone_of("v@a", &["c"]).unwrap();
    let (clone, seen) = rig.granted(session, rig.id_of("c"));
    assert_eq!(seen, [shared.number, also_shared.number]);
    let everything = Rectangle::new(ExtentNumber(0)..ExtentNumber::FIRST_COLD, Key::FIRST..Key::END).unwrap();
    let described = |rig: &Rig, Owned { volume, epoch }, after| {
        let call = DescribeRectangle { gate: gate(), volume, epoch, rectangle: everything, after };
        Vec::from_iter(rig.cell.describe_rectangle(call).unwrap().iter().map(|it| it.number))
    };
    assert_eq!(described(&rig, head, None), [log[1].number, shared.number, also_shared.number, own.number]);
    assert_eq!(described(&rig, clone, Some(shared.number)), [also_shared.number]);
    let sources = [shared, also_shared];
    let call = rig.replace_call(clone, all_keys_of(&sources), &sources, None);
    assert_eq!(rig.replace(&call), Err(Objection::NotKept));

    rig.delete_named("v@a");
    rig.delete_named("v");
    assert_eq!(rig.numbers(), sources.each_ref().map(|it| it.number));
    let merged = rig.merge(clone, &sources);
    rig.settle();
    assert_eq!(rig.numbers(), [merged.number]);
    rig.delete_named("c");
    rig.settle();
    assert_eq!(rig.pieces_on_disks(), 0);
}

#[test]
fn the_readers_of_a_snapshot_are_told_of_its_merge() {
    let (mut rig, session, head) = attached();
    let log = rig.write_and_commit(head, 2);
    let (snapshot, other) = (rig.freeze(head, "v@a"), rig.join("g1"));
    let snapshot = rig.take_over(other, snapshot, None);
    let cold = rig.merge(snapshot, &log);
    assert!(rig.pieces_on_disks() > cold.layout.pieces().len(), "the sources stay until then");
    rig.settle();
    let is_news = |it: Notification| matches!(it, Notification::Replaced { creator, output, .. } if (creator, &output) == (head.volume, &Some(cold.clone())));
    assert!(take(&mut rig.gateways.get_mut(&session).unwrap().1).into_iter().any(is_news));
}

#[test]
fn no_call_of_the_log_touches_a_cold_extent() {
    let (mut rig, _, head) = attached();
    let log = rig.write_and_commit(head, 2);
    let (cold, output) = (rig.merge(head, &log[..1]), rig.output(head, all_keys_of(&log[1..])));
    let before = rig.cell.extents.clone();
    let (commit, open) = (rig.commit_call(head, vec![cold.number]), rig.open_call(head, Purpose::Writes));
    assert!(rig.cell.commit(commit).is_err());
    assert!(rig.cell.open(Open { number: ExtentNumber(output.number.0 + 1), ..open }).is_err());
    rig.seal(head, output.number, 1).unwrap();
    assert_eq!(*rig.cell.extents, before);
}

#[test]
fn a_cold_extent_is_repaired_and_converted_and_a_restore_skips_its_successors() {
    let (mut rig, session, head) = attached();
    let log = rig.write_and_commit(head, 2);
    let cold = rig.merge(head, &log[..1]);
    rig.kill(cold.layout.pieces()[0].node.0 as usize);
    rig.settle();
    let call = weir_commands::volumes::ChangePolicy {
        name: "v".into(),
        policy: copies(2),
        seen: Default::default(),
    };
    rig.cell.change_policy(call).unwrap();
    let lineage = &rig.cell.versions.tree().spans_of([head.volume]);
    assert_eq!(rig.cell.rewrites.converting_bytes(Some(lineage)), 2 * weir_core::slot::bytes_of(SLOTS));
    rig.settle();
    let converted = rig.extent(head, cold.number);
    assert_eq!((converted.layout.scheme(), converted.contents()), (Scheme::Copies(2), cold.contents()));

    let backup = rig.store.records.clone();
    let later = rig.merge(head, &log[1..]);
    rig.gateways.remove(&session);
    let [first, second] = [1 << 42, 1 << 43].map(|random| {
        let (metadata_version, term) = (rig.cell.cx.metadata_version, rig.cell.cx.term);
        let mut backup = weir_metastore::Backup { metadata_version, term, records: backup.clone() };
        crate::records::restore(&mut backup, random).unwrap();
        let mut records = crate::records::Records::default();
        backup.records.iter().for_each(|(key, value)| records.apply(key, Some(value)).unwrap());
        records.cell.unwrap().next_cold_number.get().unwrap().0
    });
    assert!(first.abs_diff(second) > 1000, "two restores of one backup give out the same numbers");
    rig.restore(backup);
    rig.fail_over();
    assert!(rig.cell.cell.next_cold_number(&mut rig.cell.cx) > Some(ExtentNumber(later.number.0 + 1000)));
    assert!(!rig.cell.volumes[head.volume].record.next_extent.is_cold());
}

#[test]
fn a_full_cell_has_room_for_the_flush_of_a_largest_extent() {
    let mut rig = Rig::new(&[64; 8]);
    let (_, head) = rig.attach(striped(3));
    rig.hold_builds = true;
    let log = rig.write_and_commit(head, 1);
    while let Some((extent, _)) = rig.open(head, Purpose::Writes) {
        rig.seal(head, extent.number, slots(&extent)).unwrap();
    }
    assert!(rig.cell.space.summary().merge_room_bytes.get() >= Some(&(u64::from(SLOTS) * 4096)));
    assert_eq!(slots(&rig.merge(head, &log)), SLOTS);
}

#[test]
fn two_restores_of_a_backup_without_cold_extents_give_out_different_numbers() {
    let (mut rig, session, _) = attached();
    let backup = rig.store.records.clone();
    rig.gateways.remove(&session);
    let [first, second] = [(); 2].map(|()| {
        rig.restore(backup.clone());
        rig.fail_over();
        rig.cell.cell.next_cold_number(&mut rig.cell.cx).unwrap().0
    });
    assert!(first.abs_diff(second) > 1000);
    assert!(first.min(second) >= ExtentNumber::FIRST_COLD.0 + ExtentNumber::SKIPPED_BY_RESTORE);
}
