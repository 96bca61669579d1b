//! Says which blocks are lost, and how much cannot be repaired.

use weir_core::compat::Added;
use weir_core::size::Size;
use weir_core::slot;
use weir_wire::types::lost_slots::Surveyed;
use weir_wire::{Warning, warning};

use super::warnings::list;
use crate::background::{formers_of, has_nowhere_to_go, is_being_drained};
use crate::extents::slots;
use crate::state::ControllerState;

const MAX_VOLUMES: usize = 32;
/// Status must be quick even while half of the cell is away.
const MAX_COUNTED_EXTENTS: usize = 16_384;

impl ControllerState {
    pub(super) fn unrepairable_bytes(&self) -> Added<10, u64> {
        let critical = self.repairs.critical().iter().take(MAX_COUNTED_EXTENTS).map(|id| &self.extents[id]);
        let unrepairable = critical.filter(|extent| self.nodes.has_too_few_left(&extent.layout));
        let bytes = unrepairable.map(|extent| slot::bytes_of(slots(extent))).sum();
        Added::always(bytes)
    }

    pub(super) fn lost_block_warnings(&self) -> Vec<Warning> {
        let name_of = |id| self.volumes.get(id).map(|volume| volume.record.info.name.as_str());
        let described = self.surveys.losses().take(MAX_VOLUMES).filter_map(|it| self.describe_loss(it));
        let mut warnings = Vec::from_iter(described);
        let others = list(self.surveys.losses().skip(MAX_VOLUMES).filter_map(|it| name_of(it.volume)));
        if !others.is_empty() {
            warnings.push(warning!(BlocksLost, "Blocks of {others} are lost too.").volumes(others.iter()));
        }
        let unknown = list(self.surveys.unanswered(self.cx.now).filter_map(name_of));
        if !unknown.is_empty() {
            let warning = warning!(
                BlocksMayBeLost,
                "Blocks of {unknown} may be lost. No gateway has yet read all of the map to say which."
            );
            warnings.push(warning.volumes(unknown.iter()));
        }
        let unverified = self.jobs.salvages.verifications.overdue(self.cx.now);
        let unverified =
            list(unverified.filter_map(|id| name_of(self.versions.keeper_of(&self.extents, id))));
        if !unverified.is_empty() {
            let warning = warning!(
                BlocksMayBeLost,
                "No gateway has yet verified what was salvaged of {unverified}, so the old pieces are kept. That needs a gateway \
                 and every new piece, and for blocks without signatures a finished upgrade."
            );
            warnings.push(warning.volumes(unverified.iter()));
        }
        warnings
    }

    fn describe_loss(
        &self,
        Surveyed { volume, lost_bytes, ranges, needed, .. }: &Surveyed,
    ) -> Option<Warning> {
        let (info, lineage) =
            (&self.volumes.get(*volume)?.record.info, self.versions.tree()[*volume].lineage());
        let lengths = ranges.iter().map(|range| range.end.saturating_sub(range.start));
        let places = lengths.clone().zip(ranges).map(|(bytes, it)| format!("{bytes} bytes at {}", it.start));
        let more = if lengths.fold(0, u64::saturating_add) < *lost_bytes { ", and more" } else { "" };
        let until = if info.is_snapshot { "" } else { " until they are overwritten or trimmed" };
        let extents = || needed.iter().filter_map(|&number| self.extents.id_in(lineage, number));
        let in_the_way =
            self.pieces_kept_for_hope(extents()).filter(|&piece| is_being_drained(&self.nodes, piece));
        let hoped_for = self.nodes_with_hope(extents()).filter(|&node| self.nodes[node].record.draining);
        let drained = list(in_the_way.map(|it| it.node).chain(hoped_for).map(|node| self.nodes[node].name()));
        let drains = if drained.is_empty() {
            String::new()
        } else {
            format!(
                " The drain of {drained} waits until its old pieces have been moved, or those disks are back, or given up with `weir node rejoin` or `weir node forget` and --lose-data. To give up one disk with `weir disk` is not enough."
            )
        };
        let mut formers = extents().filter_map(|id| self.extents.get(&id)).flat_map(formers_of);
        let away =
            self.pieces_kept_for_hope(extents()).filter(|&it| !self.jobs.salvages.can_read(&self.nodes, it));
        let away = list(away.map(|piece| self.nodes[piece.node].name()));
        let obstacle = if formers.any(|former| has_nowhere_to_go(&self.nodes, former)) {
            " To move them, the cell needs another node.".into()
        } else if !drained.is_empty() && !away.is_empty() {
            format!(" The old pieces on {away} cannot be read either.")
        } else {
            String::new()
        };
        let salvages = &self.jobs.salvages;
        let overdue = extents().flat_map(|id| salvages.rereading.overdue(id));
        let overdue = list(overdue.map(|piece| self.nodes[piece.node].name()));
        let reading = match overdue.is_empty() {
            true => String::new(),
            false => format!(
                " The old pieces on {overdue} stay until they have been read once more, which needs a finished repair and \
                 free space. `weir node rejoin` with --lose-data drops those of one node unread."
            ),
        };
        let formers = extents().filter_map(|id| self.extents.get(&id)).flat_map(formers_of);
        let unread = formers.flat_map(|former| salvages.out_of_reach(&self.nodes, former));
        let nodes = self.nodes_with_hope(extents()).chain(unread.map(|piece| piece.node));
        let nodes = list(nodes.map(|node| self.nodes[node].name()));
        let hope = match nodes.is_empty() {
            true => String::new(),
            false => format!(" They may come back with the disks of {nodes}."),
        };
        let signing = match extents().find(|&id| salvages.verifications.unsigned(id).get().is_some()) {
            None => String::new(),
            Some(id) if salvages.verifications.is_vouched_for(id) => {
                " Those that have come back are signed once no repair runs and there is free space.".into()
            }
            Some(_) => format!(
                " Some have come back without signatures, so they are false, or are older than the cluster's credentials. \
                 If you trust the nodes that have returned, run `weir volume sign-returned {}`.",
                info.name
            ),
        };
        let flattening =
            if info.is_flattening && !needed.is_empty() { " Its flattening waits for them." } else { "" };
        let warning = warning!(
            BlocksLost,
            "The {} has lost {}: {}{more}. Those give errors{until}.{hope}{drains}{obstacle}{reading}{signing}{flattening}",
            info.title(),
            Size(*lost_bytes),
            Vec::from_iter(places).join(", ")
        );
        Some(warning.volume(&info.name).nodes(nodes.iter()))
    }
}
