//! The account of what every node holds.
//!
//! Extents have no identity here. Those on the same nodes are summed, so a small cluster's space map stays
//! small however many extents it has.
//!
//! *Transient* bytes take room but would need no rebuild, like a piece that is being written or awaits deletion.
//!
//! A node has two kinds of room: bytes, and entries in the tables that list its pieces. Small pieces use up the second.

pub(crate) mod demand;
mod widths;

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use demand::{Domain, DomainSet, covers};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use weir_core::NodeId;
use widths::OfWidth;

pub use self::widths::Narrowing;
use crate::Mode;

/// The nodes of one extent's pieces.
pub type Nodes = SmallVec<[NodeId; 6]>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Availability {
    /// A member that takes new pieces.
    Accepting,
    /// A member that runs without flash, or in maintenance. Its room counts, so a repair uses it as a last resort.
    OnlyRepairs,
    /// A member that is away, or cannot be trusted with data yet. Its room counts, but it gets no new pieces.
    Paused,
    /// A node that is lost or draining. Its room does not count, and whatever it holds must be placed
    /// elsewhere.
    #[default]
    Gone,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSpec {
    /// The space that pieces may take, after the node's own metadata.
    pub capacity_bytes: u64,
    /// Nodes with the same label fail together.
    pub domain: String,
    pub spindles: u32,
    pub availability: Availability,
}

/// The room in a node's tables, where each piece takes an entry, or more than one if it is scattered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tables {
    pub entries: u64,
    /// How many the node itself says are left. It also knows of scattered pieces and of those that await deletion.
    pub reported_free: Option<u64>,
}

/// A kind of room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unit {
    Bytes,
    Entries,
}

impl Unit {
    /// Returns how much of this room `pieces` take, which have `bytes` together.
    pub fn of(self, pieces: u64, bytes: u64) -> u64 {
        match self {
            Self::Bytes => bytes,
            Self::Entries => pieces,
        }
    }
}

/// The domain of nodes that hold pieces but were never described. It has no members.
const UNKNOWN_DOMAIN: Domain = 0;

#[derive(Clone, Debug, Default)]
pub(crate) struct Account {
    /// The size of all the spindles together.
    pub spindle_bytes: u64,
    /// The bytes of pieces that are sure to fit on the spindles.
    pub capacity_bytes: u64,
    pub domain: Domain,
    pub spindles: u32,
    pub availability: Availability,
    pub piece_bytes: u64,
    pub transient_bytes: u64,
    /// The part of those that the node will give back as soon as it can be told to.
    pub written_off_bytes: u64,
    pub pieces: u64,
    /// Without these, any number of pieces fit.
    pub tables: Option<Tables>,
}

impl Account {
    /// Works out the capacity. A piece lies on one spindle, and each may be left with room for a little less
    /// than one. Counting one piece less for every further spindle makes sure that whatever fits by this
    /// count fits on one of them.
    fn measure(&mut self, largest_piece_bytes: u64) {
        let stranded_bytes = u64::from(self.spindles.max(1) - 1) * largest_piece_bytes;
        self.capacity_bytes = self.spindle_bytes.saturating_sub(stranded_bytes);
    }

    pub fn is_member(&self) -> bool {
        self.availability != Availability::Gone
    }

    pub fn free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.piece_bytes + self.transient_bytes)
    }

    pub fn free_entries(&self) -> u64 {
        self.tables.map_or(u64::MAX, |tables| {
            tables.entries.saturating_sub(self.pieces).min(tables.reported_free.unwrap_or(u64::MAX))
        })
    }

    /// Returns the room that a rebuild can count on.
    pub fn eventual_free_bytes(&self) -> u64 {
        let staying_bytes = self.transient_bytes.saturating_sub(self.written_off_bytes);
        self.capacity_bytes.saturating_sub(self.piece_bytes + staying_bytes)
    }
}

/// All the extents that are on one set of nodes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Group {
    pub extents: u64,
    pub piece_bytes: u64,
}

impl Group {
    /// Returns the size of a piece of each extent. Only their sum is known, so each is taken to have the average.
    pub fn average_pieces(self) -> impl Iterator<Item = u64> {
        (0..self.extents).map(move |index| (self.piece_bytes + index) / self.extents)
    }
}

#[derive(Clone, Debug)]
pub struct SpaceMap {
    /// There is one for each node, indexed by its identifier.
    pub(crate) accounts: Vec<Account>,
    /// The key is the group's nodes, in sorted order.
    pub(crate) groups: FxHashMap<Nodes, Group>,
    domains: BTreeMap<String, Domain>,
    largest_piece_bytes: u64,
    piece_sizes: Multiset<u64>,
    /// The key is the number of pieces.
    by_width: BTreeMap<usize, OfWidth>,
    pub(crate) narrowing: Option<Narrowing>,
}

impl SpaceMap {
    /// Makes an empty space map. See [`Self::set_largest_piece`].
    pub fn new(largest_piece_bytes: u64) -> Self {
        Self {
            accounts: Vec::new(),
            groups: FxHashMap::default(),
            domains: BTreeMap::new(),
            largest_piece_bytes,
            piece_sizes: Multiset::default(),
            by_width: BTreeMap::new(),
            narrowing: None,
        }
    }

    /// Pieces cannot be split, so every node holds back room for one of the largest. Saying how large they
    /// will be keeps free space from dropping when the first arrives. Larger pieces are still handled.
    pub fn set_largest_piece(&mut self, bytes: u64) {
        self.changing_sizes(|map| map.largest_piece_bytes = bytes);
    }

    /// The spindles' allowance for odd room follows the largest piece that is stored or may be, since a repair must fit any.
    fn changing_sizes(&mut self, change: impl FnOnce(&mut Self)) {
        let before = self.held_back_bytes();
        change(self);
        let bytes = self.held_back_bytes();
        if bytes != before {
            self.accounts.iter_mut().for_each(|account| account.measure(bytes));
        }
    }

    /// Adds a node or updates its description. What it holds stays.
    pub fn set_node(&mut self, node: NodeId, spec: NodeSpec) {
        let next = self.domain_count();
        let domain = *self.domains.entry(spec.domain).or_insert(next);
        if domain == next {
            self.by_width.values_mut().for_each(|of_width| of_width.grow_to(next + 1));
        }
        let largest_piece_bytes = self.held_back_bytes();
        let account = self.account_mut(node);
        let moves_pieces = account.domain != domain && account.piece_bytes > 0;
        account.spindle_bytes = spec.capacity_bytes;
        account.domain = domain;
        account.spindles = spec.spindles.max(1);
        account.availability = spec.availability;
        account.measure(largest_piece_bytes);
        if moves_pieces {
            self.recount_demand();
        }
    }

    /// Limits the number of pieces on a node. Returns whether that is news.
    pub fn set_tables(&mut self, node: NodeId, tables: Tables) -> bool {
        self.account_mut(node).tables.replace(tables) != Some(tables)
    }

    pub fn tables(&self, node: NodeId) -> Option<Tables> {
        self.account(node)?.tables
    }

    /// Returns what an entry is taken to be worth: the size of the pieces that would use up a node's bytes and its
    /// entries together. It is that of the node with the fewest entries for its size, so that an empty cell is not
    /// short of them. There is none if some member has no limit.
    pub fn bytes_per_entry(&self) -> Option<u64> {
        self.members().try_fold(1, |most: u64, (_, account)| {
            Some(most.max(account.capacity_bytes.div_ceil(account.tables?.entries.max(1))))
        })
    }

    /// Returns the size of the average piece, if more such pieces would fill some member's tables before its spindles.
    pub(crate) fn average_piece_if_entries_run_out(&self) -> Option<u64> {
        let (bytes, pieces) =
            self.accounts.iter().fold((0, 0), |sum, it| (sum.0 + it.piece_bytes, sum.1 + it.pieces));
        let average = bytes.checked_div(pieces)?.max(1);
        self.members().any(|(_, it)| it.free_entries() < it.free_bytes() / average).then_some(average)
    }

    pub fn set_availability(&mut self, node: NodeId, availability: Availability) {
        self.account_mut(node).availability = availability;
    }

    /// Counts an extent with one piece on each of `nodes`, in any order. It checks nothing, since it only
    /// records a fact.
    pub fn add(&mut self, nodes: impl IntoIterator<Item = NodeId>, piece_bytes: u64) {
        let nodes = sorted(nodes);
        self.changing_sizes(|map| map.piece_sizes.insert(piece_bytes));
        self.add_group(nodes, Group { extents: 1, piece_bytes });
    }

    /// Undoes an [`Self::add`] with the same arguments.
    pub fn remove(&mut self, nodes: impl IntoIterator<Item = NodeId>, piece_bytes: u64) {
        let nodes = sorted(nodes);
        self.changing_sizes(|map| map.piece_sizes.remove(piece_bytes));
        self.remove_group(nodes, Group { extents: 1, piece_bytes });
    }

    /// Counts extents on the same nodes, of which one piece each makes up `piece_bytes` in all. None may be larger than
    /// [the largest](Self::set_largest_piece).
    pub fn add_many(&mut self, nodes: &[NodeId], extents: u64, piece_bytes: u64) {
        self.add_group(sorted(nodes.iter().copied()), Group { extents, piece_bytes });
    }

    /// Undoes an [`Self::add_many`] with the same arguments.
    pub fn remove_many(&mut self, nodes: &[NodeId], extents: u64, piece_bytes: u64) {
        self.remove_group(sorted(nodes.iter().copied()), Group { extents, piece_bytes });
    }

    pub fn free_bytes_on(&self, node: NodeId) -> u64 {
        self.account(node).map_or(0, Account::free_bytes)
    }

    /// Counts bytes that take room but need no rebuild: a piece awaiting deletion, or one being written.
    pub fn add_transient(&mut self, node: NodeId, bytes: u64) {
        self.account_mut(node).transient_bytes += bytes;
    }

    pub fn remove_transient(&mut self, node: NodeId, bytes: u64) {
        let transient = &mut self.account_mut(node).transient_bytes;
        *transient = transient.checked_sub(bytes).expect("only transient bytes that were added are removed");
    }

    /// Has the headroom take so many of an absent node's transient bytes for free, though nothing is placed in them.
    /// All of its room is of use only once it is back, and it then gives these up at once.
    pub fn set_written_off(&mut self, node: NodeId, bytes: u64) {
        self.account_mut(node).written_off_bytes = bytes;
    }

    /// Returns a node's pieces and transient bytes together.
    pub fn used_bytes(&self, node: NodeId) -> u64 {
        self.account(node).map_or(0, |account| account.piece_bytes + account.transient_bytes)
    }

    /// Whether `node` could be given a piece of an extent whose other pieces are on `siblings`. A piece of no
    /// bytes needs no room of either kind.
    pub fn can_take(&self, node: NodeId, piece_bytes: u64, siblings: &[NodeId]) -> bool {
        self.can_take_in(Mode::KeepHeadroom, node, piece_bytes, siblings)
    }

    pub(crate) fn can_take_in(
        &self,
        mode: Mode,
        node: NodeId,
        piece_bytes: u64,
        siblings: &[NodeId],
    ) -> bool {
        self.account(node).is_some_and(|account| {
            let is_let_in =
                mode == Mode::RoomOnlyWith(node) && account.availability == Availability::OnlyRepairs;
            (account.availability == Availability::Accepting || is_let_in)
                && (piece_bytes == 0 || self.has_room(node, piece_bytes))
                && siblings.iter().all(|&sibling| self.domain_of(sibling) != account.domain)
        })
    }

    /// Whether a piece would fit on `node`, whatever its availability.
    pub fn has_room(&self, node: NodeId, piece_bytes: u64) -> bool {
        self.account(node)
            .is_some_and(|account| account.free_bytes() >= piece_bytes && account.free_entries() > 0)
    }

    /// The capacity of each failure domain that has members.
    pub fn domain_capacities(&self) -> Vec<u64> {
        self.sum_by_domain(|_, account| account.capacity_bytes).into_iter().flatten().collect()
    }

    pub fn domain_capacities_without(&self, nodes: &[NodeId]) -> Vec<u64> {
        let sums =
            self.sum_by_domain(|id, account| if nodes.contains(&id) { 0 } else { account.capacity_bytes });
        sums.into_iter().flatten().filter(|&bytes| bytes > 0).collect()
    }

    /// Sums over the members of each domain. A domain without members has `None`.
    pub(crate) fn sum_by_domain(&self, bytes: impl Fn(NodeId, &Account) -> u64) -> Vec<Option<u64>> {
        let mut sums = vec![None; self.domain_count()];
        for (node, account) in self.members() {
            let sum: &mut u64 = sums[account.domain].get_or_insert(0);
            *sum = sum.saturating_add(bytes(node, account));
        }
        sums
    }

    pub(crate) fn nodes(&self) -> impl Iterator<Item = (NodeId, &Account)> {
        (0..).map(NodeId).zip(&self.accounts)
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = (NodeId, &Account)> {
        self.nodes().filter(|(_, account)| account.is_member())
    }

    pub(crate) fn account(&self, node: NodeId) -> Option<&Account> {
        self.accounts.get(node.0 as usize)
    }

    pub(crate) fn domain_count(&self) -> usize {
        self.domains.len() + 1
    }

    pub(crate) fn domain_of(&self, node: NodeId) -> Domain {
        self.account(node).map_or(UNKNOWN_DOMAIN, |account| account.domain)
    }

    pub(crate) fn domains_of(&self, nodes: &[NodeId]) -> DomainSet {
        let mut set: DomainSet = nodes.iter().map(|&node| self.domain_of(node)).collect();
        set.sort_unstable();
        set.dedup();
        set
    }

    /// Returns the room that each node holds back, which is one largest piece.
    pub(crate) fn held_back_bytes(&self) -> u64 {
        self.piece_sizes.max().max(self.largest_piece_bytes)
    }

    /// Returns the number of pieces of the widest extent.
    pub fn widest(&self) -> usize {
        self.widest_below(usize::MAX)
    }

    pub(crate) fn widest_below(&self, width: usize) -> usize {
        self.narrower_than(width).next_back().map_or(0, |(width, _)| width)
    }

    fn narrower_than(&self, width: usize) -> impl DoubleEndedIterator<Item = (usize, &OfWidth)> {
        self.by_width.range(..width).filter(|(_, it)| it.total.extents > 0).map(|(&width, it)| (width, it))
    }

    /// For each number of pieces, returns the size of one piece of all the extents that have so many.
    pub(crate) fn piece_bytes_by_width(&self) -> impl Iterator<Item = (usize, u64)> {
        self.by_width.iter().map(|(&width, it)| (width, it.total.piece_bytes))
    }

    /// Returns the same for each set of domains, unless those are more than `most`.
    pub(crate) fn piece_bytes_by_domains(&self, most: usize) -> Option<Vec<(&DomainSet, u64)>> {
        self.by_width.values().try_fold(Vec::new(), |mut all, of_width| {
            let sets = of_width.by_domains.as_ref().filter(|sets| all.len() + sets.len() <= most)?;
            all.extend(sets.iter().map(|(domains, group)| (domains, group.piece_bytes)));
            Some(all)
        })
    }

    /// Returns the bytes that extents of at least `width` pieces take on a node.
    pub fn held_from(&self, width: usize, node: NodeId) -> u64 {
        self.by_width.range(width..).map(|(_, it)| it.on(node).piece_bytes).sum()
    }

    /// Returns the room that extents of fewer than `width` pieces take on a node.
    pub(crate) fn held_below(&self, width: usize, unit: Unit, node: NodeId) -> u64 {
        self.narrower_than(width).map(|(_, it)| unit.of(it.on(node).extents, it.on(node).piece_bytes)).sum()
    }

    /// Returns D(`set` + d) for every domain d, among the extents of fewer than `width` pieces.
    pub(crate) fn demand_row_below(&self, width: usize, unit: Unit, set: &DomainSet) -> Vec<u64> {
        let add = |mut sum: Vec<u64>, row: Vec<u64>| {
            sum.iter_mut().zip(row).for_each(|(sum, demand)| *sum += demand);
            sum
        };
        let rows = self.demand_rows_below(width, unit, set).map(|(_, row)| row);
        rows.reduce(add).unwrap_or_else(|| vec![0; self.domain_count()])
    }

    /// Returns the same for each width by itself, with the fewest domains that one of its extents lies in.
    pub(crate) fn demand_rows_below(
        &self,
        width: usize,
        unit: Unit,
        set: &DomainSet,
    ) -> impl Iterator<Item = (usize, Vec<u64>)> {
        let holds = |nodes: &Nodes, domain| nodes.iter().any(|&node| self.domain_of(node) == domain);
        self.narrower_than(width).map(move |(width, of_width)| {
            let amount = |group: &Group| unit.of(group.extents, group.piece_bytes);
            if let Some(sets) = &of_width.by_domains {
                let extents = sets
                    .iter()
                    .filter(|(domains, _)| covers(domains, set))
                    .map(|(domains, group)| (domains.clone(), amount(group)));
                return (of_width.least_span(), of_width.demand(unit).row(set, extents));
            }
            let groups = self
                .groups
                .iter()
                .filter(|(nodes, _)| nodes.len() == width && set.iter().all(|&domain| holds(nodes, domain)));
            let extents = groups.map(|(nodes, group)| (self.domains_of(nodes), amount(group)));
            (of_width.least_span(), of_width.demand(unit).row(set, extents))
        })
    }

    /// Moves one of the extents on `from` to as many other nodes.
    pub(crate) fn move_extent(&mut self, from: Nodes, to: Nodes, piece_bytes: u64) {
        let extent = Group { extents: 1, piece_bytes };
        self.remove_group(sorted(from), extent);
        self.add_group(sorted(to), extent);
    }

    fn add_group(&mut self, nodes: Nodes, added: Group) {
        for &node in &nodes {
            let account = self.account_mut(node);
            account.piece_bytes += added.piece_bytes;
            account.pieces += added.extents;
        }
        self.count(&nodes, added, 1);
        let group = self.groups.entry(nodes).or_default();
        group.extents += added.extents;
        group.piece_bytes += added.piece_bytes;
    }

    fn remove_group(&mut self, nodes: Nodes, removed: Group) {
        let Entry::Occupied(mut entry) = self.groups.entry(nodes.clone()) else {
            panic!("no extent was added on nodes {nodes:?}");
        };
        let group = entry.get_mut();
        assert!(group.piece_bytes >= removed.piece_bytes, "no extent that large was added on {nodes:?}");
        group.extents -= removed.extents;
        group.piece_bytes -= removed.piece_bytes;
        if group.extents == 0 {
            assert_eq!(entry.remove().piece_bytes, 0, "extents on {nodes:?} were removed at other sizes");
        }
        for &node in &nodes {
            let account = self.account_mut(node);
            account.piece_bytes -= removed.piece_bytes;
            account.pieces -= removed.extents;
        }
        self.count(&nodes, removed, -1);
    }

    fn count(&mut self, nodes: &[NodeId], group: Group, sign: i64) {
        let (domains, count) = (self.domains_of(nodes), self.domain_count());
        self.by_width
            .entry(nodes.len())
            .or_insert_with(|| OfWidth::new(count))
            .count(nodes, &domains, group, sign);
    }

    fn recount_demand(&mut self) {
        self.by_width.clear();
        let groups = std::mem::take(&mut self.groups);
        groups.iter().for_each(|(nodes, &group)| self.count(nodes, group, 1));
        self.groups = groups;
    }

    fn account_mut(&mut self, node: NodeId) -> &mut Account {
        let index = node.0 as usize;
        if index >= self.accounts.len() {
            self.accounts.resize_with(index + 1, Account::default);
        }
        &mut self.accounts[index]
    }
}

fn sorted(nodes: impl IntoIterator<Item = NodeId>) -> Nodes {
    let mut nodes: Nodes = nodes.into_iter().collect();
    nodes.sort_unstable();
    nodes
}

/// A multiset that knows its largest member.
#[derive(Clone, Debug, Default)]
struct Multiset<T>(BTreeMap<T, u64>);

impl<T: Copy + Default + Ord> Multiset<T> {
    fn insert(&mut self, value: T) {
        *self.0.entry(value).or_default() += 1;
    }

    fn remove(&mut self, value: T) {
        let count = self.0.get_mut(&value).expect("an extent is removed as it was added");
        *count -= 1;
        if *count == 0 {
            self.0.remove(&value);
        }
    }

    fn max(&self) -> T {
        self.0.last_key_value().map_or_else(T::default, |(&value, _)| value)
    }
}
