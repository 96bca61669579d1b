//! Every fault at once, with snapshots forced, against a model of what has been written.
//!
//! Step n of the workload sets a counter to n and rewrites records that follow from n. So a state is right
//! exactly if it is what the first n steps make, and no successor's n may be below one that was durable.

use std::cell::Cell as Shared;
use std::rc::Rc;
use std::time::Duration;

use weir_core::{MetadataVersion, Term};
use weir_host::Host;
use weir_metastore::{Follower, Records};

use crate::cell::{Cell, ControllerState, SECOND};

const SEEDS: u64 = 200;
const COUNTER: &[u8] = b"counter";
const KEYS: u64 = 23;

fn step(n: u64) -> [(Vec<u8>, Option<Vec<u8>>); 3] {
    let length = if n.is_multiple_of(40) { 300_000 } else { n % 100 };
    [
        (COUNTER.into(), Some(n.to_le_bytes().into())),
        (vec![(n * 7 % KEYS) as u8], None),
        (vec![(n % KEYS) as u8], Some(vec![n as u8; length as usize])),
    ]
}

/// Checks that `records` is the state after some number of whole steps, and returns that number.
fn steps_in(records: &Records) -> u64 {
    let count = records.get(COUNTER).map_or(0, |bytes| u64::from_le_bytes(bytes[..].try_into().unwrap()));
    let mut model = Records::new();
    let recent = count.saturating_sub(KEYS) + 1..=count;
    recent.flat_map(step).for_each(|(key, value)| model.apply(&key, value.as_deref()));
    assert!(*records == model, "not the state after {count} steps");
    count
}

/// What the world outside has been told.
#[derive(Default)]
struct Confirmed {
    steps: Shared<u64>,
    term: Shared<Term>,
    metadata_version: Shared<Option<MetadataVersion>>,
}

async fn work(host: Host, state: Rc<ControllerState>, told: Rc<Confirmed>) {
    loop {
        let leader = state.activated.until_some(|| state.leadership.borrow().clone()).await;
        let mut steps = steps_in(&state.records.borrow());
        told.term.set(told.term.get().max(leader.term()));
        loop {
            let (known_steps, known_term, known_metadata_version) =
                (told.steps.get(), told.term.get(), told.metadata_version.get());
            if leader.confirm().await.is_err() {
                break;
            }
            assert_eq!(leader.term(), known_term, "a deposed leader was confirmed");
            assert!(steps >= known_steps, "a durable step was lost");
            assert!(known_metadata_version.is_none_or(|metadata_version| leader.follows(metadata_version)));
            for _ in 0..=host.random() % 3 {
                steps += 1;
                step(steps).iter().for_each(|(key, value)| leader.write(key, value.as_deref()));
                host.sleep(Duration::from_micros(host.random() % 2000)).await;
            }
            if leader.durable().await.is_ok() {
                told.steps.set(told.steps.get().max(steps));
                told.metadata_version.set(Some(leader.metadata_version()));
            }
            host.sleep(Duration::from_millis(host.random() % 300)).await;
        }
        host.sleep(SECOND / 100).await;
    }
}

fn run(seed: u64) {
    let (mut cell, told) = (Cell::new(seed, 3), Rc::new(Confirmed::default()));
    let employ = |cell: &Cell, index: usize| {
        let controller = &cell.controllers[index];
        controller.process.spawn(work(controller.process.host(), controller.state.clone(), told.clone()));
    };
    let heal = |cell: &Cell| {
        cell.world.heal();
        cell.store.set_faults(|faults| *faults = Default::default());
        cell.controllers.iter().for_each(|controller| controller.process.resume());
    };
    (0..3).for_each(|index| employ(&cell, index));
    cell.world.adjust(|conditions| (conditions.buggify_rate, conditions.overtake_rate) = (0.5, 0.1));
    let host = cell.world.host();
    let below = |bound: u64| host.random() % bound;

    for _ in 0..40 {
        let victim =
            cell.leader_and_term().filter(|_| below(2) == 0).map_or(below(3) as usize, |(leader, _)| leader);
        let name = format!("c{victim}");
        match below(10) {
            0 | 1 => {
                cell.restart(victim);
                employ(&cell, victim);
            }
            2 => cell.controllers[victim].process.pause(),
            3 => cell.world.isolate(&name),
            4 => cell.store.set_faults(|faults| faults.cut_off.extend([name])),
            5 => cell.store.set_faults(|faults| faults.unknown_percent = below(30) as u8),
            6 => cell.store.set_faults(|faults| faults.latency = Duration::from_millis(below(200))),
            7 => {
                let durable = told.steps.get();
                assert!(steps_in(&cell.stored()) >= durable, "a backup lacks a durable step");
            }
            _ => heal(&cell),
        }
        cell.world.run_for(Duration::from_millis(below(3000)));
    }

    heal(&cell);
    cell.world.run_for(10 * SECOND);
    let (leader, steps) = (cell.leader_and_term(), told.steps.get());
    cell.world.run_for(10 * SECOND);
    assert!(cell.leader_and_term() == leader && told.steps.get() > steps, "the cell did not settle");
    for controller in cell.controllers.iter().filter(|controller| controller.leadership().is_none()) {
        assert!(steps_in(&controller.state.records.borrow()) > steps, "a standby is not warm");
    }
}

#[test]
fn no_fault_loses_a_durable_write_splits_a_batch_or_confirms_a_deposed_leader() {
    for seed in 0..SEEDS {
        println!("seed {seed}");
        run(seed);
    }
}
