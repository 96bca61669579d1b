//! The root keys that the operator has given to each controller.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use weir_controller::RootKeys;
use weir_format::protection::RootKey;
use weir_host::Task;

use super::Cluster;
use crate::random_choices::RandomChoices;

/// Keys go by numbers, and 0 is the authority's.
#[derive(Default)]
pub(super) struct KeyFiles(RefCell<BTreeMap<usize, KeyFile>>);

struct KeyFile {
    keys: Vec<u32>,
    /// What the controller's present process has read.
    in_memory: Rc<RefCell<RootKeys>>,
}

fn root_key(number: u32) -> RootKey {
    RootKey::derived_from(&number.to_le_bytes())
}

impl KeyFiles {
    fn give(&self, controller: usize, numbers: &[u32]) {
        let mut all = self.0.borrow_mut();
        let file =
            all.entry(controller).or_insert_with(|| KeyFile { keys: Vec::new(), in_memory: Rc::default() });
        file.keys = numbers.to_vec();
        let keys = Vec::from_iter(numbers.iter().copied().map(root_key));
        file.in_memory.borrow_mut().set_list(keys.first(), &keys);
    }

    /// A new process has only the keys that are in its file.
    pub(super) fn read_at_start(&self, controller: usize, has_root_key: bool) -> Rc<RefCell<RootKeys>> {
        let keys = self
            .0
            .borrow_mut()
            .remove(&controller)
            .map_or(Vec::from_iter(has_root_key.then_some(0)), |file| file.keys);
        self.give(controller, &keys);
        self.0.borrow()[&controller].in_memory.clone()
    }
}

impl Cluster {
    /// The controller wants the first of these keys.
    pub fn give_root_keys(&self, controller: usize, numbers: &[u32]) {
        self.key_files.give(controller, numbers);
    }

    /// Whether status says that the store and the recorders need this root key, and no other.
    pub fn is_settled_under_root_key(&self, number: u32) -> bool {
        let report = self.status().encryption.get().cloned().unwrap_or_default();
        let ids = Vec::from_iter(report.root_keys.into_iter().map(|key| key.id));
        report.is_root_key_settled && ids == [root_key(number).id().to_string()]
    }

    /// Replaces the root key again and again, at one controller after another. As the manual asks, each gets the key before
    /// any wants it, and former keys are kept, since the store may yet go back.
    pub fn keep_replacing_root_keys(&self, seed: u64) -> Task {
        let (host, files) = (self.world.host(), self.key_files.clone());
        let (controllers, mut rng) =
            (self.shape.cells * self.shape.controllers, SmallRng::seed_from_u64(seed));
        self.world.host().spawn_scoped(async move {
            for new in 1..MOST_REPLACEMENTS {
                let mut keys = Vec::from_iter((0..new).rev().chain([new]));
                for _ in 0..2 {
                    for controller in 0..controllers {
                        host.sleep(rng.duration_up_to(Duration::from_secs(3))).await;
                        files.give(controller, &keys);
                    }
                    keys.rotate_right(1);
                }
                host.sleep(rng.duration_up_to(Duration::from_secs(20))).await;
            }
        })
    }
}

const MOST_REPLACEMENTS: u32 = 16;
