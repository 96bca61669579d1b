//! The classes of background work, and the rule for each. This table is all of the scheduler's policy.

use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Recovering a volume whose last owner has failed.
    ///
    /// When a gateway dies, its volumes arrive together, each with seconds of requests to catch up on. The first to
    /// be recovered would fill the network, and every round trip of the other recoveries would wait in that queue.
    Recovery,
    /// Claiming a volume, reading its summary or storing a checkpoint. The cost is the volume's size in tebibytes.
    ///
    /// For 64 TiB each takes megabytes of memory and tens of milliseconds of the controller's time.
    Metadata,
    /// Reading a leaf of a map, to enter the blocks that have been deferred for it.
    MapMerge,
    /// Reading the rest of a block that has been written in part, and logging it whole.
    FillOut,
    /// Reading what a flush, a merge or a flattening copies. The cost is the number of slots.
    ///
    /// Volumes that are written alike need merging at the same moment, and would double a busy thread's work.
    CleaningRead,
    /// A short flush or merge that nothing waits for, in a volume that is in use.
    ///
    /// Many at once would fill the network, and make appends so late that logs moved, which leaves more short extents.
    Compaction,
    /// Taking a snapshot of one volume, with its checkpoint.
    ///
    /// A schedule asks for thousands at the same moment, and their pages would fill the nodes' journals.
    Snapshot,
}

pub(super) struct Rule {
    /// The total cost of the work that may run at once for one cell.
    pub capacity: u32,
    /// Work starts after this long even without capacity, because what runs may be stuck, or may be waiting for it.
    pub longest_wait: Option<Duration>,
    pub pacing: Pacing,
    /// Clients yield to a piece of this work for this long after it starts. One that takes longer is waiting for
    /// something else.
    pub preempts_for: Duration,
}

/// How the starts of a class's work are spaced. Work that clients are waiting for is never paced.
#[derive(Clone, Copy)]
pub(super) enum Pacing {
    Unpaced,
    /// While the thread is busy with clients, each unit of cost delays the next start by this much.
    WhenBusy {
        per_unit: Duration,
    },
    /// The class pauses for `times` as long as its last work took, so the pause grows with whatever is scarce. Work
    /// that takes more than `longest`, or never ends, counts as having taken that long.
    DutyCycle {
        times: u32,
        longest: Duration,
    },
}

impl Class {
    pub(super) const ALL: [Class; 7] = [
        Class::Recovery,
        Class::Metadata,
        Class::MapMerge,
        Class::FillOut,
        Class::CleaningRead,
        Class::Compaction,
        Class::Snapshot,
    ];

    pub(super) const fn rule(self) -> Rule {
        let free = Rule {
            capacity: 1 << 28,
            longest_wait: None,
            pacing: Pacing::Unpaced,
            preempts_for: Duration::ZERO,
        };
        match self {
            Class::Recovery => Rule { preempts_for: Duration::from_secs(3), ..free },
            // This admits one of the largest volumes, with room for others to pass it.
            Class::Metadata => Rule { capacity: 120, longest_wait: Some(Duration::from_secs(10)), ..free },
            Class::MapMerge => Rule { capacity: 64, ..free },
            Class::FillOut => Rule { capacity: 256, ..free },
            // This is 40 MB/s.
            Class::CleaningRead => {
                Rule { pacing: Pacing::WhenBusy { per_unit: Duration::from_micros(100) }, ..free }
            }
            Class::Snapshot => Rule { capacity: 4, longest_wait: Some(Duration::from_secs(10)), ..free },
            Class::Compaction => {
                Rule { pacing: Pacing::DutyCycle { times: 4, longest: Duration::from_secs(2) }, ..free }
            }
        }
    }
}
