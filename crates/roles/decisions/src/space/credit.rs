//! Finds the room for [credit](weir_wire::types::credit), and watches that it is still there.
//!
//! Credit is in the space map only for the length of a call here. So it hides no free space, and changes no other placement.
//! Instead it is given with a margin, and recalled when other writes have used up half of that.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use weir_core::{NodeId, Scheme, slot};
use weir_host::Instant;
use weir_placement::Request;
use weir_wire::types::credit::{Group, LEAST_BYTES_PER_NOTE};

use super::SpaceAccounts;
use super::level::Level;
use crate::context::Context;
use crate::membership::Membership;
use crate::ownership::Volumes;

/// Credit is placed as if it had this many quarters of its size, and must go on fitting with the next.
const QUARTERS_WHEN_GIVEN: u64 = 6;
const QUARTERS_WHEN_KEPT: u64 = 5;
const LEAST_GROUPS: u64 = 16;
const MOST_GROUPS: usize = 96;
/// A smaller group would not hold one extent of an idle volume.
const LEAST_GROUP_BYTES: u64 = slot::piece_bytes(64);
pub const LEAST_CREDIT_BYTES: u64 = LEAST_GROUPS * LEAST_GROUP_BYTES;
/// A node gets no group that would be so many times smaller than another node could take.
const MOST_GROUP_RATIO: u64 = 16;
/// One part in so many of a credit is to outlast any one failure domain, even if that strands free space.
const LEAST_OUTLASTING: u64 = 8;
/// One node may fill up while the levels stay as they are.
const CHECK_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Cover {
    #[default]
    Ample,
    /// All credit must be revised or recalled.
    Thin,
    /// If the credit were used, the headroom might not hold. No extent is opened until it has been recalled.
    Gone,
}

/// The last check of the cover, and how things stood then.
#[derive(Clone, Copy, Default)]
pub(super) struct CoverCheck {
    cover: Cover,
    due: Instant,
    nodes_version: u64,
    /// It is due at once if the spare room falls below this.
    least_spare_bytes: u64,
}

fn floor_bytes(level: &Level) -> u64 {
    level.tight_bytes().max(level.new_data_floor_bytes())
}

/// Returns the first two of the `domains` whose failure would leave none of the groups.
fn fatal_pair<'a>(nodes: &Membership, groups: &[Group], domains: &[&'a str]) -> Option<[&'a str; 2]> {
    let hits =
        |group: &Group, domains: &[&str]| group.nodes.iter().any(|&id| domains.contains(&&*nodes[id].domain));
    let first = groups.first()?;
    let ones = domains.iter().filter(|&&one| hits(first, &[one]));
    let mut pairs =
        ones.flat_map(|&one| domains.iter().filter(move |&&it| it != one).map(move |&other| [one, other]));
    pairs.find(|pair| groups.iter().all(|group| hits(group, pair)))
}

impl SpaceAccounts {
    /// Returns the numbers of copies with which some volume can be written.
    fn writable_copies(&self, volumes: &Volumes) -> impl Iterator<Item = u8> {
        volumes.copies_in_use().filter(|&copies| self.domains > copies.into())
    }

    fn spare_bytes(&self, volumes: &Volumes) -> u64 {
        let levels = self.writable_copies(volumes).map(|copies| self.level(copies));
        levels.map(|level| level.free_bytes.saturating_sub(floor_bytes(level))).min().unwrap_or(0)
    }

    /// Returns how much credit all sessions may have together.
    pub fn bytes_for_credit(&self, volumes: &Volumes) -> u64 {
        self.spare_bytes(volumes) / 2
    }

    /// Returns how many entries of the nodes' tables go with so much credit.
    pub fn entries_for(&self, bytes: u64) -> u64 {
        bytes.div_ceil(self.map.bytes_per_entry().unwrap_or(1).max(LEAST_BYTES_PER_NOTE))
    }

    pub fn cover(&self) -> Cover {
        self.cover_check.cover
    }

    /// Checks that the credit is still covered, if that may have changed.
    pub fn check_cover<'a>(
        &mut self,
        now: Instant,
        nodes: &Membership,
        volumes: &Volumes,
        groups: impl Iterator<Item = &'a Group> + Clone,
    ) {
        let (last, spare_bytes) = (self.cover_check, self.spare_bytes(volumes));
        if groups.clone().next().is_none() {
            self.cover_check = CoverCheck::default();
        } else if now >= last.due
            || nodes.version() != last.nodes_version
            || spare_bytes < last.least_spare_bytes
        {
            let keeps_floor = |space: &mut Self| space.keeps_floor(volumes, floor_bytes);
            let cover = match () {
                _ if self.with_groups(groups.clone(), QUARTERS_WHEN_KEPT, keeps_floor) => Cover::Ample,
                _ if self.covers(volumes, groups.clone()) => Cover::Thin,
                _ => Cover::Gone,
            };
            let step_bytes = groups.map(|group| group.piece_bytes).sum::<u64>() / 16;
            self.cover_check = CoverCheck {
                cover,
                due: now + CHECK_EVERY,
                nodes_version: nodes.version(),
                least_spare_bytes: spare_bytes.saturating_sub(step_bytes),
            };
        }
    }

    /// Whether the headroom would hold if all of that were used.
    pub fn covers<'a>(&mut self, volumes: &Volumes, groups: impl Iterator<Item = &'a Group> + Clone) -> bool {
        self.with_groups(groups, 4, |space| space.keeps_floor(volumes, |level| level.gc_bytes))
    }

    pub fn note_change_of_credit(&mut self) {
        self.cover_check.due = Instant::default();
    }

    fn keeps_floor(&self, volumes: &Volumes, floor: fn(&Level) -> u64) -> bool {
        let keeps = |copies| self.map.free_bytes(Scheme::Copies(copies)) >= floor(self.level(copies));
        self.map.deficit_bytes() == 0 && self.writable_copies(volumes).all(keeps)
    }

    fn with_groups<'a, T>(
        &mut self,
        groups: impl Iterator<Item = &'a Group> + Clone,
        quarters: u64,
        look: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let entries_per_gibibyte = self.entries_for(1 << 30);
        let sized = groups.map(|group| {
            let bytes = group.piece_bytes / 4 * quarters;
            (&group.nodes, 1 + (((bytes >> 10) * entries_per_gibibyte) >> 20), bytes)
        });
        sized.clone().for_each(|(nodes, extents, bytes)| self.map.add_many(nodes, extents, bytes));
        let seen = look(self);
        sized.for_each(|(nodes, extents, bytes)| self.map.remove_many(nodes, extents, bytes));
        seen
    }

    /// Places a credit for each number of copies and share that is `wanted`, beside those that have been `given`. One that
    /// does not fit gets no groups. All are made smaller if that leaves fewer without.
    pub fn place_credits<'a>(
        &mut self,
        cx: &Context,
        (nodes, volumes): (&Membership, &Volumes),
        given: impl Iterator<Item = &'a Group> + Clone,
        wanted: &[(u8, u64)],
    ) -> Vec<Vec<Group>> {
        self.cover_check.due = cx.now;
        let left_out = |placed: &[Vec<Group>]| placed.iter().filter(|groups| groups.is_empty()).count();
        self.with_groups(given, QUARTERS_WHEN_GIVEN, |space| {
            let mut best = space.place_each(cx, (nodes, volumes), wanted);
            for divisor in [2, 4] {
                if left_out(&best) > 0 {
                    let less =
                        Vec::from_iter(wanted.iter().map(|&(copies, bytes)| (copies, bytes / divisor)));
                    best = std::cmp::min_by_key(best, space.place_each(cx, (nodes, volumes), &less), |it| {
                        left_out(it)
                    });
                }
            }
            best
        })
    }

    fn place_each(
        &mut self,
        cx: &Context,
        (nodes, volumes): (&Membership, &Volumes),
        wanted: &[(u8, u64)],
    ) -> Vec<Vec<Group>> {
        let Some((&(copies, share_bytes), others)) = wanted.split_last() else { return Vec::new() };
        let fitting = [4, 3, 1].into_iter().find_map(|quarters| {
            let groups = self.choose_groups(
                cx,
                nodes,
                copies,
                share_bytes / 4 * quarters,
                8 * others.len() as u64 + quarters,
            );
            let fits = |space: &mut Self| groups.is_empty() || space.keeps_floor(volumes, floor_bytes);
            self.with_groups(groups.iter(), QUARTERS_WHEN_GIVEN, fits).then_some(groups)
        });
        let groups = fitting.unwrap_or_default();
        let place_others = |space: &mut Self| space.place_each(cx, (nodes, volumes), others);
        let mut placed = self.with_groups(groups.iter(), QUARTERS_WHEN_GIVEN, place_others);
        placed.push(groups);
        placed
    }

    /// Each group goes round the failure domains that the others use most, so that about half outlast any one of them. With three
    /// copies it first goes round two that no group outlasts so far. It goes round fewer if it would otherwise take more of the
    /// free space than its size, as one on small nodes does.
    fn choose_groups(
        &mut self,
        cx: &Context,
        nodes: &Membership,
        copies: u8,
        bytes: u64,
        seed: u64,
    ) -> Vec<Group> {
        let (scheme, most_bytes) = (Scheme::Copies(copies), bytes / LEAST_GROUPS);
        let piece_bytes = slot::piece_bytes(self.settings.max_extent_slots).min(most_bytes);
        let taken = |group: &Group| group.piece_bytes / 4 * QUARTERS_WHEN_GIVEN;
        let (mut groups, mut left_bytes, mut uses) = (Vec::new(), bytes, BTreeMap::<&str, u64>::new());
        // Other extents are placed just as they would be without credit.
        let mut rng = SmallRng::seed_from_u64(cx.now.0 ^ seed);
        for _ in 0..MOST_GROUPS {
            if most_bytes.min(left_bytes) < LEAST_GROUP_BYTES {
                break;
            }
            let mut most_used = Vec::from_iter(uses.keys().copied());
            most_used.sort_by_key(|domain| std::cmp::Reverse(uses[domain]));
            // Nodes are chosen as for one extent, which still fits where a group would be next to nothing.
            let room_on = |id| (self.map.free_bytes_on(id) / 4).min(most_bytes);
            let most_room = nodes.ids().map(room_on).max().unwrap_or(0);
            let is_used_up = |id| room_on(id) < LEAST_GROUP_BYTES.max(most_room / MOST_GROUP_RATIO);
            let given_bytes = bytes - left_bytes;
            let must_go_round = most_used
                .first()
                .is_some_and(|domain| (given_bytes - uses[domain]) * LEAST_OUTLASTING < given_bytes);
            if let Some(pair) =
                fatal_pair(nodes, &groups, &most_used).filter(|_| copies > 2 && !must_go_round)
            {
                most_used.sort_by_key(|domain| !pair.contains(domain));
            }
            let candidates = (0..=most_used.len().min(copies.into())).rev().filter_map(|count| {
                let is_avoided =
                    |&id: &NodeId| is_used_up(id) || most_used[..count].contains(&&*nodes[id].domain);
                let avoid = &Vec::from_iter(nodes.ids().filter(is_avoided));
                let chosen =
                    self.map.place(Request { avoid, ..Request::new(scheme, piece_bytes) }, &mut rng).ok()?;
                let piece_bytes = chosen.iter().copied().map(room_on).fold(left_bytes, u64::min);
                Some((count, Group { piece_bytes, nodes: chosen.to_vec() }))
            });
            let free_bytes = self.map.free_bytes(scheme);
            let chosen = Vec::from_iter(candidates).into_iter().find(|(count, group)| {
                let left = |space: &mut Self| space.map.free_bytes(scheme);
                *count <= usize::from(must_go_round)
                    || self.with_groups([group].into_iter(), QUARTERS_WHEN_GIVEN, left)
                        + taken(group)
                        + taken(group) / 16
                        >= free_bytes
            });
            let Some((_, group)) = chosen else { break };
            if group.piece_bytes >= LEAST_GROUP_BYTES {
                group
                    .nodes
                    .iter()
                    .for_each(|&id| *uses.entry(&nodes[id].domain).or_default() += group.piece_bytes);
                left_bytes -= group.piece_bytes;
                self.map.add_many(&group.nodes, 1, taken(&group));
                groups.push(group);
            }
        }
        groups.iter().for_each(|group| self.map.remove_many(&group.nodes, 1, taken(group)));
        groups
    }
}
