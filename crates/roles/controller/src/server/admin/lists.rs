//! Answers the calls whose replies grow with the cell, so that no caller's lists stall the leader or fill its memory.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use weir_commands::admin::ListVolumes;
use weir_commands::names::ListDeleted;
use weir_commands::pages::PART_ITEMS;
use weir_commands::scope::Scope;
use weir_commands::snapshots::{ListSnapshots, volume_name_of};
use weir_commands::turns::Preface;
use weir_core::Identity;
use weir_decisions::records::VolumeRecord;
use weir_decisions::state::ControllerState;
use weir_rpc::{Call, Responder};
use weir_wire::types::{Answer, NotActive};

use super::queries::if_sure_of_names;
use crate::server::commands::{Commands, once_saved};
use crate::server::leader::Leader;

/// A caller for whom this many items are being held is told to ask again.
const MAX_ITEMS_HELD: usize = 4 * PART_ITEMS;
/// Even a short list takes a search, so it counts as this many items more.
const ITEMS_PER_SEARCH: usize = 64;
const BETWEEN_PARTS: Duration = Duration::from_millis(1);

/// How many items are being held for each caller's replies.
#[derive(Default)]
pub struct HeldItems(RefCell<BTreeMap<Option<Identity>, usize>>);

struct Hold {
    leader: Rc<Leader>,
    caller: Option<Identity>,
    items: usize,
}

impl Hold {
    fn begin(leader: &Rc<Leader>, caller: Option<Identity>) -> Answer<Self> {
        let is_full = leader.held_items.0.borrow().get(&caller).is_some_and(|&held| held >= MAX_ITEMS_HELD);
        if is_full { Err(NotActive) } else { Ok(Self { leader: leader.clone(), caller, items: 0 }) }
    }

    fn count<T>(&mut self, part: Vec<T>) -> Vec<T> {
        let items = ITEMS_PER_SEARCH + part.len();
        self.items += items;
        *self.leader.held_items.0.borrow_mut().entry(self.caller.clone()).or_default() += items;
        part
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.leader
            .held_items
            .0
            .borrow_mut()
            .entry(self.caller.take())
            .and_modify(|held| *held -= self.items);
    }
}

/// Answers with a page, which is never longer than a part.
pub fn list_page<C: Call<Reply = Answer<Vec<T>>>, T: 'static>(
    commands: &Commands,
    to: Responder<C>,
    look: impl FnOnce(&ControllerState, Scope) -> Vec<T>,
) {
    let (scope, caller) = (Scope::of(to.caller()), to.caller().cloned());
    commands.answer_ahead(to, |leader| {
        let begun = Hold::begin(&leader, caller)
            .map(|mut hold| (if_sure_of_names(&leader, |state| hold.count(look(state, scope))), hold));
        async move {
            let (page, _hold) = begun?;
            when_saved(&leader, page?).await
        }
    });
}

pub fn list_volumes(commands: &Commands, to: Responder<ListVolumes>) {
    let report = |state: &ControllerState, scope: &Scope, record: &VolumeRecord| {
        state.limit_report(
            scope,
            (record.is_listed && !record.info.is_snapshot).then(|| state.report_on(record.info.id))?,
        )
    };
    list_each(commands, to, report, |_, mut volumes| {
        volumes.sort_by(|one, other| one.info.name.cmp(&other.info.name));
        volumes
    });
}

/// Each volume's snapshots are in the order of their age.
pub fn list_snapshots(commands: &Commands, call: ListSnapshots, to: Responder<ListSnapshots>) {
    let named = BTreeSet::from_iter(call.volumes.iter().cloned());
    let report = move |state: &ControllerState,
                       _: &Scope,
                       VolumeRecord { info, is_listed, .. }: &VolumeRecord| {
        let is_wanted = || named.is_empty() || named.contains(volume_name_of(&info.name));
        (*is_listed && info.is_snapshot && is_wanted())
            .then(|| state.versions().report_on_snapshot(state.volumes(), info.id, state.store_of_anchors()))
    };
    list_each(commands, to, report, move |state, mut snapshots| {
        snapshots.sort_by_cached_key(|it| volume_name_of(&it.info.name).to_owned());
        state.volumes().find_volumes(&call.volumes).map(|_| snapshots)
    });
}

pub fn list_deleted(commands: &Commands, to: Responder<ListDeleted>) {
    list_each(
        commands,
        to,
        |state, _, record| record.purged_at.and_then(|_| state.report_on_deleted(record.info.id)),
        |_, mut kept| {
            kept.sort_by_key(|it| it.kept_for);
            kept
        },
    );
}

/// Answers with the `report` on each volume or snapshot that the caller sees, or with the part of that list which is wanted.
fn list_each<C: Call<Reply = Answer<R>>, T: 'static, R: 'static>(
    commands: &Commands,
    to: Responder<C>,
    report: impl Fn(&ControllerState, &Scope, &VolumeRecord) -> Option<T> + 'static,
    finish: impl FnOnce(&ControllerState, Vec<T>) -> R + 'static,
) {
    let (scope, caller) = (Scope::of(to.caller()), to.caller().cloned());
    let (is_whole, mut after) = match commands.turn().preface() {
        Some(Preface::Part { after }) => (false, after),
        _ => (true, None),
    };
    let mut next_part = move |hold: &mut Hold| {
        if_sure_of_names(&hold.leader.clone(), |state| {
            let seen = state.volumes().records_after(after).filter(|record| scope.sees(&record.info));
            let visited = seen.inspect(|record| after = Some(record.info.id));
            hold.count(visited.filter_map(|record| report(state, &scope, record)).take(PART_ITEMS).collect())
        })
    };
    commands.answer_ahead(to, |leader| {
        let begun = Hold::begin(&leader, caller).and_then(|mut hold| Ok((next_part(&mut hold)?, hold)));
        async move {
            let ((mut items, mut hold), mut parts) = (begun?, 1);
            while is_whole && items.len() == parts * PART_ITEMS {
                leader.host.sleep(BETWEEN_PARTS).await;
                items.extend(next_part(&mut hold)?);
                parts += 1;
            }
            when_saved(&leader, leader.look(|state| finish(state, items))).await
        }
    });
}

async fn when_saved<T>(leader: &Rc<Leader>, reply: T) -> Answer<T> {
    once_saved(leader.clone(), leader.confirmed(reply).await?).await
}
