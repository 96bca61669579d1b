//! Adds up the statuses of several cells into one for the cluster.

use std::mem::take;

use weir_wire::{Warning, warning};

use crate::moves::MovesReport;
use crate::status::{EncryptionReport, LeftOut, RebalanceReport, ScrubReport, SpaceReport, Status};

impl Status {
    /// Sums the statuses of all cells, of which a silent one has none. The controller that it names is the first cell's.
    pub fn of_cells<'a>(all: impl IntoIterator<Item = Option<&'a Status>>) -> Status {
        let in_cell =
            |cell, warning: &Warning| warning.clone().cell(cell).reworded(|it| format!("cell {cell}: {it}"));
        let all = Vec::from_iter(all);
        let cells = Vec::from_iter(all.iter().enumerate().filter_map(|(cell, it)| Some((cell, (*it)?))));
        let labelled = cells.iter().copied().map(|(cell, status)| Status {
            warnings: status.warnings.iter().map(|warning| in_cell(cell, warning)).collect(),
            no_bound_reason: status.no_bound_reason.as_ref().map(|why| format!("in cell {cell}, {why}")),
            ..status.clone().with_room_on_offer()
        });
        let mut sum = labelled.reduce(Status::plus).unwrap_or_default();
        sum.warnings
            .extend(cells.iter().filter_map(|(cell, it)| Some(in_cell(*cell, &it.propose_move(&cells)?))));
        if cells.len() < all.len() { sum.without_claims_of_all() } else { sum }
    }

    /// A cell that is being drained takes no new volume, so its room counts among the reserves.
    pub fn with_room_on_offer(mut self) -> Status {
        if self.moves.get().is_some_and(|it| it.draining_cells > 0) {
            self.free_bytes
                .values_mut()
                .chain(self.free_once_striped_bytes.values_mut())
                .for_each(|it| *it = 0);
            for space in self.space.values_mut() {
                space.reserve_bytes += take(&mut space.writable_bytes) + take(&mut space.redundancy_bytes);
            }
        }
        self
    }

    /// A sum that lacks a cell keeps its figures, but drops whatever an operator would take for true of the whole cluster.
    fn without_claims_of_all(self) -> Status {
        Status { encryption: Default::default(), unsorted_bytes: Default::default(), ..self }
    }

    /// A volume takes no clients while it moves, so nothing moves unasked. The other cell must keep more room than this one gains.
    fn propose_move(&self, cells: &[(usize, &Status)]) -> Option<Warning> {
        let volume = self.moves.get()?.candidate.as_ref()?;
        let free_in = |it: &Status| it.free_bytes.get(&volume.copies.to_string()).copied().unwrap_or(0);
        let open = cells.iter().filter(|(_, it)| it.moves.get().is_some_and(|it| it.draining_cells == 0));
        let (to, roomiest) = open.max_by_key(|(_, it)| free_in(it))?;
        let (name, left_bytes) = (&volume.name, free_in(roomiest).saturating_sub(volume.stored_bytes));
        let proposal = warning!(
            MoveProposed,
            "`weir volume move {name} --cell {to}` would free about {}, once the old copy is purged. That volume has no client.",
            weir_core::size::Size(volume.stored_bytes)
        );
        (left_bytes > free_in(self).saturating_add(volume.stored_bytes)).then(|| proposal.volume(name))
    }

    fn plus(mut self, other: Status) -> Status {
        for (copies, bytes) in other.free_bytes {
            *self.free_bytes.entry(copies).or_default() += bytes;
        }
        for (copies, bytes) in other.free_once_striped_bytes {
            *self.free_once_striped_bytes.entry(copies).or_default() += bytes;
        }
        for (copies, space) in other.space {
            let sum = self.space.entry(copies).or_default();
            *sum = sum.plus(space);
        }
        self.gateways.extend(other.gateways);
        self.gateways.sort();
        self.gateways.dedup();
        self.nodes.extend(other.nodes);
        self.warnings.extend(other.warnings);
        // Every field is named, so that a new one cannot be left out of the sum.
        Status {
            active_controller: self.active_controller,
            term: self.term,
            upgrade: self.upgrade.plus(other.upgrade),
            free_bytes: self.free_bytes,
            free_once_striped_bytes: self.free_once_striped_bytes,
            converting_bytes: self.converting_bytes + other.converting_bytes,
            encryption: match (self.encryption.get(), other.encryption.get()) {
                (Some(_), Some(other)) => self.encryption.map(|it| it.plus(other)),
                // A sum would leave out a cell that encrypts nothing.
                _ => Default::default(),
            },
            unsorted_bytes: self.unsorted_bytes.map(|it| it + other.unsorted_bytes.get().unwrap_or(&0)),
            compression: self
                .compression
                .map(|it| it.plus(other.compression.get().copied().unwrap_or_default())),
            space: self.space,
            degraded_bytes: self.degraded_bytes + other.degraded_bytes,
            credit_bytes: self.credit_bytes.map(|it| it + other.credit_bytes.get().unwrap_or(&0)),
            unrepairable_bytes: self
                .unrepairable_bytes
                .map(|it| it + other.unrepairable_bytes.get().unwrap_or(&0)),
            redundancy_bound_seconds: self.redundancy_bound_seconds.max(other.redundancy_bound_seconds),
            redundancy_estimate_seconds: (self.redundancy_estimate_seconds)
                .zip(other.redundancy_estimate_seconds)
                .map(|(one, other)| one.max(other)),
            no_bound_reason: self.no_bound_reason.or(other.no_bound_reason),
            repaired_bytes: self.repaired_bytes + other.repaired_bytes,
            rebalance: RebalanceReport {
                moved_bytes: self.rebalance.moved_bytes + other.rebalance.moved_bytes,
                gain_bytes: self.rebalance.gain_bytes + other.rebalance.gain_bytes,
            },
            scrub: self.scrub.plus(other.scrub),
            counters: self.counters.plus(other.counters),
            latencies: self.latencies.plus(&other.latencies),
            load: self.load.plus(&other.load),
            volumes: self.volumes + other.volumes,
            snapshots: self.snapshots.plus(other.snapshots),
            deleted: self.deleted.plus(other.deleted),
            mirrors: self.mirrors.map(|it| it.plus(other.mirrors.get().copied().unwrap_or_default())),
            moves: self.moves.map(|it| it.plus(&other.moves.get().cloned().unwrap_or_default())),
            backups: self.backups.map(|it| it.plus(other.backups.get().copied().unwrap_or_default())),
            extents: self.extents + other.extents,
            gateways: self.gateways,
            nodes: self.nodes,
            warnings: self.warnings,
        }
    }
}

impl MovesReport {
    fn plus(self, other: &Self) -> Self {
        Self {
            leaving: self.leaving + other.leaving,
            draining_cells: self.draining_cells + other.draining_cells,
            candidate: None,
        }
    }
}

impl EncryptionReport {
    fn plus(mut self, other: &Self) -> Self {
        for key in &other.root_keys {
            match self.root_keys.iter_mut().find(|it| it.id == key.id) {
                Some(same) => same.volumes += key.volumes,
                None => self.root_keys.push(key.clone()),
            }
        }
        Self {
            clear_bytes: self.clear_bytes + other.clear_bytes,
            root_keys: self.root_keys,
            heirs_of_keys: self.heirs_of_keys.map(|own| {
                own.into_iter().chain(other.heirs_of_keys.get().into_iter().flatten().cloned()).collect()
            }),
            is_root_key_settled: self.is_root_key_settled && other.is_root_key_settled,
        }
    }
}

impl SpaceReport {
    fn plus(self, other: Self) -> Self {
        Self {
            stored_bytes: self.stored_bytes + other.stored_bytes,
            garbage_bytes: self.garbage_bytes + other.garbage_bytes,
            writable_bytes: self.writable_bytes + other.writable_bytes,
            redundancy_bytes: self.redundancy_bytes + other.redundancy_bytes,
            headroom_bytes: self.headroom_bytes + other.headroom_bytes,
            stranded_bytes: self.stranded_bytes + other.stranded_bytes,
            reserve_bytes: self.reserve_bytes + other.reserve_bytes,
        }
    }
}

impl ScrubReport {
    /// Sums the reports of two cells.
    pub fn plus(self, other: Self) -> Self {
        Self {
            finished_pass: self.finished_pass.min(other.finished_pass),
            checked_bytes: self.checked_bytes + other.checked_bytes,
            total_bytes: self.total_bytes + other.total_bytes,
            damaged_pieces: self.damaged_pieces + other.damaged_pieces,
            left_out: match other.left_out.get() {
                Some(theirs) => self.left_out.map(|own| LeftOut {
                    nodes: own.nodes + theirs.nodes,
                    stripes: own.stripes + theirs.stripes,
                }),
                None => other.left_out,
            },
        }
    }
}
