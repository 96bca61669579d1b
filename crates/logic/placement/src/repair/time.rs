//! Works out how long a rebuild takes, not counting the time to notice the loss.
//!
//! A job reads a lost piece's length from `k` pieces and writes it once, in long runs that each cost one seek. Work is
//! counted in seconds of one spindle. The rebuild is as slow as the slowest of: all spindles together, the spindles of
//! the busiest node, and the network of the busiest node.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::size::MIB;
use weir_core::{NodeId, Scheme, Urgency};

/// No schedule keeps every spindle busy, so the promise counts on only this part of repair's share. It is
/// less than [`Urgency::floor`].
const PROMISED_PART_OF_SHARE: f64 = 2.0 / 3.0;
/// The last job may have to share a spindle with this many others.
const JOBS_BESIDE_THE_LAST: f64 = 3.0;

/// What the hardware is assumed to be capable of.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RepairModel {
    /// Pieces are read and written in runs of this size.
    pub run_bytes: u64,
    pub seek: Duration,
    pub spindle_bytes_per_second: u64,
    /// The part of a node's network that repair can count on, each way.
    pub network_bytes_per_second: u64,
    /// A small piece takes little of a spindle, but its job still takes calls, commits and processor time. So no job
    /// counts for less than this.
    pub least_job: Duration,
    /// A job reads one piece more than it needs, if its scheme can have one to spare after a loss.
    pub reads_a_cross_check: bool,
}

/// The default is the stand-in spindle, and half of 10 Gbit/s.
impl Default for RepairModel {
    fn default() -> Self {
        Self {
            run_bytes: 4 * MIB,
            seek: Duration::from_millis(8),
            spindle_bytes_per_second: 180_000_000,
            network_bytes_per_second: 625_000_000,
            least_job: Duration::from_millis(100),
            reads_a_cross_check: false,
        }
    }
}

impl RepairModel {
    /// The work of a job that rebuilds `pieces` pieces of one extent.
    pub fn job_seconds(&self, scheme: Scheme, piece_bytes: u64, pieces: usize) -> f64 {
        let reads = self.pieces_read(scheme) * self.read_seconds(piece_bytes);
        (reads + pieces as f64 * self.write_seconds(piece_bytes)).max(self.least_job.as_secs_f64())
    }

    /// The work of a job that gives an extent all new pieces. Each run that it writes is read from all the data pieces.
    pub fn rewrite_seconds(&self, old: Scheme, piece_bytes: u64, new: Scheme) -> f64 {
        let in_parts =
            |scheme: Scheme| Self { run_bytes: self.run_bytes / scheme.data_pieces() as u64, ..*self };
        let new_piece_bytes = piece_bytes * old.data_pieces() as u64 / new.data_pieces() as u64;
        let mut reads = old.data_pieces() as f64;
        let mut write = in_parts(new).write_seconds(new_piece_bytes);
        // Where jobs are checked, a second node reads the old pieces, and the new ones are read back.
        if self.reads_a_cross_check {
            reads += (old.data_pieces() + 1) as f64;
            write += self.read_seconds(new_piece_bytes);
        }
        (reads * in_parts(old).read_seconds(piece_bytes) + new.width() as f64 * write)
            .max(self.least_job.as_secs_f64())
    }

    fn pieces_read(&self, scheme: Scheme) -> f64 {
        (scheme.data_pieces() + usize::from(self.reads_a_cross_check))
            .min(scheme.width() - 1)
            .max(scheme.data_pieces()) as f64
    }

    fn read_seconds(&self, piece_bytes: u64) -> f64 {
        // Slots are a little larger than the blocks that they hold, and that costs no further run.
        let runs = (piece_bytes - piece_bytes / 128).div_ceil(self.run_bytes);
        runs as f64 * self.seek.as_secs_f64() + piece_bytes as f64 / self.spindle_bytes_per_second as f64
    }

    /// Making the piece durable costs a seek, and so does recording it.
    pub fn write_seconds(&self, piece_bytes: u64) -> f64 {
        self.read_seconds(piece_bytes) + 2.0 * self.seek.as_secs_f64()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Survivor {
    pub spindles: u32,
    /// Pieces that have no target yet are taken to go where the room is.
    pub free_bytes: u64,
}

/// A piece that must be rebuilt.
#[derive(Clone, Copy, Debug)]
pub struct LostPiece<'a> {
    pub scheme: Scheme,
    pub bytes: u64,
    pub urgency: Urgency,
    /// The nodes that have good pieces of its extent, as far as they are known.
    pub sources: &'a [NodeId],
    pub target: Option<NodeId>,
}

/// Work, and the time that one spindle needs for it when repair has no more than its share.
#[derive(Clone, Copy, Default)]
struct SpindleTime {
    alone: f64,
    at_share: f64,
}

impl SpindleTime {
    fn add(&mut self, seconds: f64, urgency: Urgency) {
        self.alone += seconds;
        self.at_share += seconds / urgency.share();
    }
}

struct NodeWork {
    survivor: Survivor,
    spindle_time: SpindleTime,
    sent_bytes: f64,
    received_bytes: f64,
}

/// The work of a rebuild, and how it falls on the survivors.
pub struct Rebuild {
    model: RepairModel,
    nodes: BTreeMap<NodeId, NodeWork>,
    total: SpindleTime,
    longest_write: SpindleTime,
}

impl Rebuild {
    pub fn new(model: RepairModel, survivors: impl IntoIterator<Item = (NodeId, Survivor)>) -> Self {
        let idle = |(node, survivor)| {
            let spindle_time = SpindleTime::default();
            (node, NodeWork { survivor, spindle_time, sent_bytes: 0.0, received_bytes: 0.0 })
        };
        let (total, longest_write) = Default::default();
        Self { model, nodes: survivors.into_iter().map(idle).collect(), total, longest_write }
    }

    /// Adds `count` pieces like this one.
    pub fn add(&mut self, piece: LostPiece, count: f64) {
        let LostPiece { scheme, bytes, urgency, sources, target } = piece;
        let (read, write) = (self.model.read_seconds(bytes), self.model.write_seconds(bytes));
        self.total.add(count * self.model.job_seconds(scheme, bytes, 1), urgency);
        self.note_write(write, urgency);

        let needed = self.model.pieces_read(scheme);
        let reads_of_each = count * needed / (sources.len() as f64).max(needed);
        let room_of = |node: &NodeId, work: &NodeWork| match target {
            Some(target) => f64::from(*node == target),
            None if sources.contains(node) => 0.0,
            None => work.survivor.free_bytes as f64,
        };
        let all_room: f64 = self.nodes.iter().map(|(node, work)| room_of(node, work)).sum();
        for (node, work) in &mut self.nodes {
            let reads = if sources.contains(node) { reads_of_each } else { 0.0 };
            let writes = count * room_of(node, work) / all_room.max(1.0);
            work.spindle_time.add(reads * read + writes * write, urgency);
            work.sent_bytes += reads * bytes as f64;
            work.received_bytes += writes * needed * bytes as f64;
        }
    }

    /// Adds `count` extents that get all new pieces. They are read from all survivors, and go where the room is.
    pub fn add_rewrites(&mut self, old: Scheme, piece_bytes: u64, new: Scheme, count: f64) {
        let seconds = self.model.rewrite_seconds(old, piece_bytes, new);
        self.total.add(count * seconds, Urgency::Normal);
        self.note_write(seconds / new.width() as f64, Urgency::Normal);
        let moved_bytes = count * (piece_bytes * old.data_pieces() as u64) as f64 * (1.0 + new.expansion());
        let all_room = self.nodes.values().map(|work| work.survivor.free_bytes as f64).sum::<f64>().max(1.0);
        let read_share = 1.0 / self.nodes.len() as f64;
        for work in self.nodes.values_mut() {
            let write_share =
                (work.survivor.free_bytes as f64 / all_room).min(1.0 / new.width() as f64).max(read_share);
            let share = (read_share + new.expansion() * write_share) / (1.0 + new.expansion());
            work.spindle_time.add(count * seconds * share, Urgency::Normal);
            work.sent_bytes += moved_bytes * share;
            work.received_bytes += moved_bytes * share;
        }
    }

    fn note_write(&mut self, seconds: f64, urgency: Urgency) {
        if seconds / urgency.share() > self.longest_write.at_share {
            self.longest_write = SpindleTime { alone: seconds, at_share: seconds / urgency.share() };
        }
    }

    /// Returns the time within which the rebuild ends, however busy clients are. It is `Duration::MAX` if no
    /// node is left to do the work.
    pub fn promise(&self) -> Duration {
        let spindles = self.spindle_seconds(|time| time.at_share) / PROMISED_PART_OF_SHARE;
        duration(spindles.max(self.network_seconds())).saturating_add(self.last_job())
    }

    /// Returns the part of the promise that is for the last job.
    pub fn last_job(&self) -> Duration {
        duration((1.0 + JOBS_BESIDE_THE_LAST) * self.longest_write.at_share)
    }

    /// Returns how long it takes to start all the jobs at [`Urgency::floor`].
    pub fn time_at_floor(&self) -> Duration {
        duration(self.total.at_share * Urgency::Normal.share() / Urgency::Normal.floor() / self.spindles())
    }

    /// Returns the time that the rebuild will probably take, if repair goes on using this part of all
    /// spindles' time.
    pub fn estimate(&self, part_of_spindles: f64) -> Duration {
        let together = self.total.alone / (part_of_spindles * self.spindles());
        let busiest = self.busiest_node_seconds(|time| time.alone);
        duration(together.max(busiest).max(self.longest_write.alone))
    }

    fn spindle_seconds(&self, seconds: fn(SpindleTime) -> f64) -> f64 {
        (seconds(self.total) / self.spindles()).max(self.busiest_node_seconds(seconds))
    }

    fn busiest_node_seconds(&self, seconds: fn(SpindleTime) -> f64) -> f64 {
        let of_node = |work: &NodeWork| seconds(work.spindle_time) / f64::from(work.survivor.spindles.max(1));
        self.nodes.values().map(of_node).fold(0.0, f64::max)
    }

    fn network_seconds(&self) -> f64 {
        let bytes = self.nodes.values().map(|work| work.sent_bytes.max(work.received_bytes));
        bytes.fold(0.0, f64::max) / self.model.network_bytes_per_second as f64
    }

    fn spindles(&self) -> f64 {
        self.nodes.values().fold(0.0, |sum, work| sum + f64::from(work.survivor.spindles.max(1)))
    }
}

fn duration(seconds: f64) -> Duration {
    Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
}

#[cfg(test)]
mod tests {
    use weir_core::{Stripe, slot};

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// The fleet without one 48 TB node has 63 nodes and 388 spindles.
    fn fleet() -> Rebuild {
        let nodes = [(10, 1), (8, 2), (8, 3), (6, 4), (7, 6), (4, 8), (20, 12)];
        let survivor = |spindles| Survivor { spindles, free_bytes: spindles.into() };
        let survivors = nodes.into_iter().flat_map(|(count, spindles)| vec![survivor(spindles); count]);
        Rebuild::new(RepairModel::default(), (0..).map(NodeId).zip(survivors))
    }

    /// Loses 33.6 TB in pieces of 256 MiB.
    fn losing_stripes(mut rebuild: Rebuild, urgency: Urgency, target: Option<NodeId>) -> Rebuild {
        let (scheme, bytes) = (Scheme::Stripe(Stripe::new(4, 2).unwrap()), slot::bytes_of(65_536));
        rebuild.add(LostPiece { scheme, bytes, urgency, sources: &[], target }, 33.6e12 / bytes as f64);
        rebuild
    }

    #[test]
    fn a_large_node_of_stripes_is_promised_within_five_hours_and_sooner_if_it_is_urgent() {
        let promise = |urgency| losing_stripes(fleet(), urgency, None).promise();
        assert!((4 * HOUR..5 * HOUR).contains(&promise(Urgency::Normal)));
        assert!(promise(Urgency::Urgent) < 3 * HOUR + HOUR / 10);
    }

    #[test]
    fn a_node_that_must_do_it_all_sets_the_pace() {
        let promise = |target| losing_stripes(fleet(), Urgency::Normal, target).promise();
        assert!(promise(Some(NodeId(0))) > promise(None) * 50);
    }

    #[test]
    fn an_empty_rebuild_takes_no_time_and_one_without_survivors_never_ends() {
        assert_eq!(fleet().promise(), Duration::ZERO);
        let nobody = Rebuild::new(RepairModel::default(), []);
        assert_eq!(losing_stripes(nobody, Urgency::Normal, None).promise(), Duration::MAX);
    }
}
