//! Clones of unlike policies are rolled back, renamed, moved, mirrored and backed up, while nodes are lost for good.
//!
//! A volume's policy is confirmed by a change that is waited for, and by a move. It must then survive as many lost nodes as
//! that policy says, and after each step all its extents must have the pieces for that.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use weir_admin::mirrors::NewMirror;
use weir_admin::volumes::{MakeClones, Volume};
use weir_admin::{RequestId, Result};
use weir_commands::mirrors::{MirrorChange, MirrorId};
use weir_core::{CellId, Policy};
use weir_wire::{ErrorClass, ErrorCode};

use crate::Shape;
use crate::backups::{Disk, Site, under_faults};
use crate::check::copies::footings_in;
use crate::mirrors::Pair;
use crate::random_choices::RandomChoices;

const STEPS: usize = 20;
const NODES_PER_CELL: usize = 7;
/// The others are enough for three copies, and for their repair.
const MOST_LOST_PER_CELL: usize = 2;
const POLICIES: [(u8, &str); 4] = [(2, "none"), (3, "none"), (2, "2+1"), (3, "3+2")];
const SECOND: Duration = Duration::from_secs(1);

/// A volume that has met no more faults than it survives.
struct Guest {
    disk: Disk,
    snapshots: Vec<Disk>,
    cell: CellId,
    /// How many lost nodes it was last confirmed to survive, and how many there have been since.
    tolerance: usize,
    faults: usize,
    mirror: Option<MirrorId>,
}

struct Run {
    east: Site,
    west: Site,
    rng: SmallRng,
    guests: Vec<Guest>,
    /// The nodes that each site has lost.
    lost: [Vec<usize>; 2],
    names: usize,
}

/// No volume, snapshot, standby or backup may change, or have fewer copies than were confirmed for it, less the faults.
pub fn run_mixed(seed: u64) {
    let shape = |cells| Shape {
        cells,
        movers: 2,
        encode_after: if seed.is_multiple_of(3) { 5 * SECOND } else { 3600 * SECOND },
        keep_deleted: Shape::TIMES_TO_KEEP_DELETED[seed as usize % 2],
        ..Shape::roomy(NODES_PER_CELL * cells)
    };
    let [east, west] = Pair::sites(seed, [shape(2), shape(1)]);
    east.cluster.wait("a target", east.client.add_target(Site::target())).expect("the bucket is empty");
    let rng = east.client.host().rng();
    let mut run = Run { east, west, rng, guests: Vec::new(), lost: Default::default(), names: 0 };
    for _ in 0..STEPS {
        if run.guests.is_empty() {
            run.create_template();
        }
        let nth = run.rng.random_range(0..run.guests.len());
        match run.rng.random_range(0..16) {
            0 => run.write(nth),
            1 => run.take_snapshot(nth),
            2 | 3 => run.make_clone(nth),
            4 | 5 => run.change_policy(nth),
            6 => run.roll_back(nth),
            7 => run.rename(nth),
            8 => run.back_up(nth),
            9 => run.mirror(nth),
            10 | 11 => run.lose_nodes(),
            _ => run.move_away(nth),
        }
        run.check_copies();
    }
    run.guests.iter().for_each(|it| it.check_contents(&run.east));
}

impl Guest {
    fn check_contents(&self, site: &Site) {
        self.snapshots.iter().chain([&self.disk]).for_each(|it| site.check_holds(it));
    }
}

fn give<T>(site: &Site, command: impl AsyncFn(&RequestId) -> Result<T>) -> Result<T> {
    site.cluster.wait("a command", site.surely(command))
}

impl Run {
    fn new_name(&mut self) -> String {
        self.names += 1;
        format!("n{}", self.names)
    }

    fn describe(&self, name: &str) -> Volume {
        give(&self.east, async |_| self.east.client.volume(&name.into()).await).expect("it is not deleted")
    }

    fn check_copies(&mut self) {
        for cell in (0..self.east.cluster.shape.cells as u16).map(CellId) {
            let records = self.east.cluster.records_of(cell.0.into()).expect("the store is sound");
            for Guest { disk, tolerance, faults, .. } in self.guests.iter().filter(|it| it.cell == cell) {
                let weak = footings_in(&records, &disk.name)
                    .into_iter()
                    .find(|it| it.spare_pieces + faults < tolerance + it.lost_pieces);
                assert!(
                    weak.is_none(),
                    "{} is to survive {tolerance} faults, has met {faults}: {weak:?}",
                    disk.name
                );
            }
        }
    }

    fn create_template(&mut self) {
        let (name, cell) = (self.new_name(), CellId(self.rng.random_range(0..2)));
        let disk = self.east.create_in(Some(cell), &name, 40 << 20, false);
        self.guests.push(Guest { disk, snapshots: Vec::new(), cell, tolerance: 2, faults: 0, mirror: None });
        self.change_policy(0);
        self.east.scribble(&self.guests[0].disk, 30);
        (0..2).for_each(|_| self.make_clone(0));
    }

    fn write(&mut self, nth: usize) {
        self.east.scribble(&self.guests[nth].disk, self.rng.one_of([1, 8]));
        self.guests[nth].disk.disconnect();
    }

    fn take_snapshot(&mut self, nth: usize) {
        self.write(nth);
        let (name, guest) = (self.new_name(), &mut self.guests[nth]);
        guest.snapshots.push(self.east.take_snapshot(&guest.disk, &name));
    }

    fn choose_snapshot(&mut self, nth: usize) -> usize {
        if self.guests[nth].snapshots.is_empty() {
            self.take_snapshot(nth);
        }
        self.rng.random_range(0..self.guests[nth].snapshots.len())
    }

    fn make_clone(&mut self, nth: usize) {
        let (name, chosen) = (self.new_name(), self.choose_snapshot(nth));
        let (source, client) = (&self.guests[nth], &self.east.client);
        let snapshot = &source.snapshots[chosen];
        let clones = || MakeClones {
            snapshot: snapshot.name.as_str().into(),
            names: vec![name.clone()],
            shared: false,
            tenant: None,
        };
        give(&self.east, async |request| client.clone_snapshot(request, clones()).await)
            .expect("there is room");
        let disk = Disk::new(&name, snapshot.contents.borrow().clone());
        self.guests.push(Guest { disk, snapshots: Vec::new(), mirror: None, ..*source });
        if self.rng.random() {
            self.change_policy(self.guests.len() - 1);
        }
    }

    fn change_policy(&mut self, nth: usize) {
        let (guest, (copies, stripe)) = (&mut self.guests[nth], self.rng.one_of(POLICIES));
        let (client, volume) = (&self.east.client, guest.disk.name.as_str().into());
        let change =
            async |_: &_| client.change_policy(&volume, Some(copies), Some(stripe), Some(&|_| ())).await;
        match give(&self.east, change) {
            Ok(_) => guest.tolerance = usize::from(copies) - 1,
            Err(why) => assert!(
                why.code == ErrorCode::TooFewFailureDomains || why.class == ErrorClass::NoRoom,
                "{why}"
            ),
        }
        // Whatever it has lost may not have been repaired yet.
        guest.faults = guest.faults.min(guest.tolerance);
    }

    fn roll_back(&mut self, nth: usize) {
        let chosen = self.choose_snapshot(nth);
        self.take_snapshot(nth);
        let Guest { disk, snapshots, .. } = &self.guests[nth];
        self.east.roll_back(std::slice::from_ref(disk), &snapshots[chosen]);
    }

    fn rename(&mut self, nth: usize) {
        self.end_mirror(nth);
        let (to, guest) = (self.new_name(), &mut self.guests[nth]);
        let (client, from) = (&self.east.client, guest.disk.name.clone());
        self.east.cluster.wait_until("a rename", || {
            give(&self.east, async |request| {
                client.rename_volume(request, &from.as_str().into(), &to, false).await
            })
            .is_ok()
        });
        guest
            .snapshots
            .iter_mut()
            .chain([&mut guest.disk])
            .for_each(|it| it.name.replace_range(..from.len(), &to));
    }

    fn back_up(&mut self, nth: usize) {
        self.east.check(&self.east.cluster.wait("a backup", self.east.back_up(&self.guests[nth].disk)));
    }

    /// Gives a volume a mirror, unless one has that already, and compares the standby.
    fn mirror(&mut self, nth: usize) {
        let nth = self.guests.iter().position(|it| it.mirror.is_some()).unwrap_or_else(|| {
            // The standby of an earlier mirror may have its name.
            self.rename(nth);
            let (policy, names) = (Policy::new(2, None).ok(), vec![self.guests[nth].disk.name.clone()]);
            let order = NewMirror { policy, ..Pair::order(names) };
            let made = give(&self.west, async |request| {
                self.west.client.create_mirror(request, order.clone()).await
            });
            self.guests[nth].mirror = Some(made.expect("the name is free").id);
            nth
        });
        self.write(nth);
        let (Guest { disk, mirror, .. }, west) = (&self.guests[nth], &self.west);
        let (id, since) = (mirror.expect("it has one"), west.cluster.world.elapsed());
        west.cluster.wait_until("the standby to be read", || {
            let waited = (west.cluster.world.elapsed() - since).as_secs_f64();
            let report = give(west, async |_| west.client.mirror(id).await).expect("the site has the mirror");
            let fresh = report.volumes[0]
                .snapshot
                .as_ref()
                .filter(|_| report.lag_seconds.is_some_and(|it| it < waited));
            fresh.is_some_and(|name| west.holds_unless_it_is_gone(name, disk))
        });
    }

    fn end_mirror(&mut self, nth: usize) {
        let Some(id) = self.guests[nth].mirror.take() else { return };
        self.east.cluster.wait_until("the mirror to end", || {
            give(&self.east, async |_| self.east.client.change_mirror(id, MirrorChange::End, None).await)
                .is_ok()
        });
    }

    fn move_away(&mut self, nth: usize) {
        self.end_mirror(nth);
        let (east, guest) = (&self.east, &self.guests[nth]);
        let (name, to) = (&guest.disk.name, CellId(1 - guest.cell.0));
        let outcome = match self.rng.random_ratio(1, 4) {
            true => under_faults(&[&east.cluster], east.try_move(name, to)),
            false => east.cluster.wait("a move", east.try_move(name, to)),
        };
        outcome.unwrap_or_else(|why| panic!("{why}"));
        assert_eq!(self.describe(name).cell, to);
        (self.guests[nth].cell, self.guests[nth].faults) = (to, 0);
        self.check_copies();
        self.guests[nth].check_contents(&self.east);
    }

    /// They are those of one extent, so that blocks are lost if they are enough. A volume that need not survive that is left as it is.
    fn lose_nodes(&mut self) {
        let is_west = self.guests.iter().any(|it| it.mirror.is_some()) && self.rng.random_ratio(1, 3);
        let (cluster, lost) = (
            if is_west { &self.west.cluster } else { &self.east.cluster },
            &mut self.lost[usize::from(is_west)],
        );
        let extents = cluster.extents();
        let Some(extent) = extents.choose(&mut self.rng) else { return };
        let (cell, nodes) =
            (extent.id.volume.cell, extent.nodes.iter().map(|it| crate::Machine::number_in(it)));
        let left = MOST_LOST_PER_CELL
            - lost.iter().filter(|&&it| cluster.shape.cell_of(it) == usize::from(cell.0)).count();
        let count = self.rng.one_of([1, 2, 2]).min(left);
        let victims = nodes.filter(|it| !lost.contains(it)).choose_multiple(&mut self.rng, count);
        victims.iter().for_each(|&it| cluster.destroy(it));
        cluster.lose(&victims);
        lost.extend(&victims);
        cluster.world.run_for(self.rng.one_of([0, 1, 10]) * SECOND);
        for nth in (0..self.guests.len()).rev().filter(|_| !is_west) {
            let guest = &mut self.guests[nth];
            guest.faults += if guest.cell == cell { victims.len() } else { 0 };
            if guest.faults > guest.tolerance {
                self.end_mirror(nth);
                self.guests.remove(nth);
            }
        }
    }
}
