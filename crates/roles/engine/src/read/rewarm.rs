//! Brings the hot blocks of a node that is away to other nodes' flash, before their readers miss them.
//!
//! A dead node cannot say what it had, so the gateway goes by its own read counts and the locations that its maps
//! have in memory, which outlast the leaves of hot blocks. It does not wait for the node to be declared lost.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{OptionFuture, join, ready};
use futures::stream::FuturesUnordered;
use weir_core::{ExtentNumber, FlashClass, Heat, NodeId};
use weir_format::extent::{Key, Name, Subject};
use weir_format::runs::Rectangle;
use weir_host::{Host, Instant};
use weir_wire::node::Demote;

use super::Reader;
use crate::cell::Nodes;
use crate::extents::Location;
use crate::fetch::{AbsentPieces, Stretch, Wanted};
use crate::map::KnownGranule;
use crate::map::page::FANOUT;

/// These granules are rewarmed first.
const HOT: RangeInclusive<Heat> = Heat::of_reads(3)..=Heat::HOTTEST;
/// These go along with them, and in other stretches follow once the spindles have time, if the substitutes' caches want them. A client that has to wait for a decode
/// is almost sure to be slow, while a decode in the background seldom delays anyone.
const WARM: RangeInclusive<Heat> = Heat::of_reads(1)..=Heat::of_reads(2);
/// This bounds the memory of one plan, to about 15 MiB if each stretch has one hot granule. There are two at once.
const MAX_SLOTS: usize = 1 << 20;
/// The thread goes through this many leaves of the map, and then serves clients for a moment.
const LEAVES_BETWEEN_PAUSES: usize = 8;
const PAUSE: Duration = Duration::from_micros(100);
/// For this long, stretches are rewarmed in the clients' own class. Those are the hottest, for which clients would
/// ask in a moment anyway. Any longer, and journals would fill up because their spindles are kept from destaging.
const URGENT_FOR: Duration = Duration::from_millis(150);
/// One more stretch is rewarmed at once for each that was quicker than this, and one fewer for each that was not. That
/// keeps the spindles busy however many gateways share them, and their queues so short that the hottest do go first.
const PROMPT: Duration = Duration::from_millis(120);
const SHORTEST_SEEK: Duration = Duration::from_millis(4);
const FIRST_WINDOW: usize = 12;
const WINDOWS: (usize, usize) = (2, 128);
/// A node in maintenance has passed on its hottest blocks before it stops. The rest are not rewarmed for this long,
/// since it may only be restarting.
const RESTART_TAKES: Duration = Duration::from_secs(2);
/// Rebuilt pieces are looked for this often. Each pass goes through all the maps, so a long one is followed by a long pause.
const BETWEEN_LOOKS: Duration = Duration::from_secs(1);
const PAUSE_PER_LEAF: Duration = Duration::from_micros(10);
const DEMOTED_PER_CALL: usize = 256;

/// Rewarms what the `readers`' volumes were reading from the nodes that are `away`.
pub async fn rewarm(host: Host, readers: Vec<Rc<Reader>>, away: Vec<NodeId>) {
    readers.iter().for_each(|reader| reader.hurry_keeping());
    let readers = Vec::from_iter(
        readers.into_iter().filter(|it| it.ownership.limits.flash_class() == FlashClass::Auto),
    );
    let Some(nodes) = readers.first().map(|reader| &reader.ownership.cell.nodes) else { return };
    let absent =
        readers.iter().map(|reader| (Rc::downgrade(reader), reader.extent_reader.pieces_on(&away))).collect();
    if away.iter().map(|&node| nodes.get(node)).all(|node| node.is_in_maintenance() && node.is_ejected()) {
        host.sleep(RESTART_TAKES).await;
    }
    let began = host.now();
    let wanted = Wanted::Away(&away);
    let mut warm_leaves = wanted_leaves(&readers, wanted);
    // Warm slots that are noted by the time that their stretch is fetched for hot ones cost no seek.
    let first_warm = plan(&host, &mut warm_leaves, wanted, &WARM);
    make_pass(&host, &readers, wanted_leaves(&readers, wanted), (wanted, HOT), first_warm, began).await;
    rewarm_in_order(&host, noted_stretches(&readers), began).await;
    make_pass(&host, &readers, warm_leaves, (wanted, WARM), ready(()), began).await;
    drop(readers);
    follow_repairs(&host, absent, &away, began).await;
}

/// Rewarms the pieces that replace those which are `absent`, for as long as their nodes are `away`. A repair carries over
/// only what a substitute has on flash, and it may well overtake the rewarming.
async fn follow_repairs(
    host: &Host,
    mut absent: Vec<(Weak<Reader>, AbsentPieces)>,
    away: &[NodeId],
    began: Instant,
) {
    while !absent.is_empty() {
        let (mut readers, mut rebuilt) = (Vec::new(), BTreeSet::new());
        absent.retain_mut(|(reader, pieces)| {
            let Some(reader) = reader.upgrade() else { return false };
            let nodes = &reader.ownership.cell.nodes;
            if nodes.are_overloaded() {
                return true;
            }
            let new = reader.extent_reader.take_rebuilt(pieces, away);
            readers.extend((!new.is_empty()).then(|| reader.clone()));
            rebuilt.extend(new);
            !pieces.is_empty() && is_still(Wanted::Away(away), nodes)
        });
        let (wanted, heats) = (Wanted::Rebuilt(&rebuilt), *WARM.start()..=*HOT.end());
        let leaves =
            make_pass(host, &readers, wanted_leaves(&readers, wanted), (wanted, heats), ready(()), began)
                .await;
        drop(readers);
        host.sleep(BETWEEN_LOOKS.max(PAUSE_PER_LEAF * leaves)).await;
    }
}

/// Rewarms the `wanted` slots under the `leaves` that have one of the `heats`, and returns how many leaves it went through. It does
/// the work `beside` while it carries out its first plan.
async fn make_pass<'a>(
    host: &Host,
    readers: &'a [Rc<Reader>],
    leaves: impl Iterator<Item = (&'a Reader, WantedLeaf)>,
    (wanted, heats): (Wanted<'_>, RangeInclusive<Heat>),
    beside: impl Future<Output = ()>,
    began: Instant,
) -> u32 {
    let (seen, mut beside) = (Cell::new(0), Some(beside));
    let mut leaves = leaves.inspect(|_| seen.update(|seen| seen + 1)).peekable();
    while leaves.peek().is_some_and(|(reader, _)| is_still(wanted, &reader.ownership.cell.nodes)) {
        plan(host, &mut leaves, wanted, &heats).await;
        join(rewarm_in_order(host, noted_stretches(readers), began), OptionFuture::from(beside.take())).await;
    }
    seen.get()
}

async fn rewarm_in_order(host: &Host, stretches: Vec<(&Reader, Stretch)>, began: Instant) {
    let rewarm_one = async |(reader, stretch): (&Reader, Stretch)| {
        let started = host.now();
        reader.extent_reader.rewarm(stretch, started - began < URGENT_FOR).await;
        host.now() - started
    };
    let (mut running, mut window) = (FuturesUnordered::new(), FIRST_WINDOW);
    for next in stretches {
        while running.len() >= window {
            let took: Duration = running.next().await.expect("the window is not empty");
            // A stretch that needed no seek says nothing about the spindles.
            if took > PROMPT {
                window = WINDOWS.0.max(window - 1);
            } else if took > SHORTEST_SEEK && host.now() - began > URGENT_FOR {
                window = WINDOWS.1.min(window + 1);
            }
        }
        running.push(rewarm_one(next));
    }
    running.count().await;
}

/// A leaf of a map, and the births that its blocks have if they are in an extent with a wanted piece.
struct WantedLeaf {
    number: u64,
    births: Rc<[Range<ExtentNumber>]>,
}

/// Lists the leaves in memory that may point into an extent with a `wanted` piece. Each such extent has a few leaves, or all.
fn wanted_leaves<'a>(
    readers: &'a [Rc<Reader>],
    wanted: Wanted<'a>,
) -> impl Iterator<Item = (&'a Reader, WantedLeaf)> {
    readers.iter().flat_map(move |reader| {
        let (mut ahead, mut known) =
            (reader.extent_reader.rectangles_on(wanted), reader.map.borrow().known_leaves());
        ahead.sort_unstable_by_key(|rectangle| Reverse(rectangle.keys().start));
        known.sort_unstable();
        let (mut around, mut births) = (Vec::<Rectangle>::new(), Rc::<[_]>::from([]));
        known.into_iter().filter_map(move |number| {
            let [first, last] = [0, FANOUT - 1].map(|nth| Key::of(Subject::Block(number * FANOUT + nth)));
            let mut has_changed = around.extract_if(.., |it| it.keys().end <= first).count() > 0;
            while let Some(rectangle) = ahead.pop_if(|it| it.keys().start <= last) {
                around.extend((first < rectangle.keys().end).then_some(rectangle));
                has_changed = true;
            }
            if has_changed {
                births = joined(around.iter().map(|it| it.births()).collect()).into();
            }
            (!around.is_empty()).then(|| (&**reader, WantedLeaf { number, births: births.clone() }))
        })
    })
}

/// Sorts the ranges, and joins those that overlap.
fn joined(mut ranges: Vec<Range<ExtentNumber>>) -> Vec<Range<ExtentNumber>> {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, last| {
        let overlaps = next.start <= last.end;
        last.end = if overlaps { last.end.max(next.end) } else { last.end };
        overlaps
    });
    ranges
}

fn is_still(wanted: Wanted, nodes: &Nodes) -> bool {
    let are_back =
        matches!(wanted, Wanted::Away(away) if !away.iter().any(|&node| nodes.get(node).is_away()));
    !are_back && !nodes.are_overloaded()
}

/// Notes the slots to rewarm under the next of the `leaves`.
async fn plan<'a>(
    host: &Host,
    leaves: impl Iterator<Item = (&'a Reader, WantedLeaf)>,
    wanted: Wanted<'_>,
    heats: &RangeInclusive<Heat>,
) {
    let mut slots = 0;
    for (seen, (reader, leaf)) in (1usize..).zip(leaves) {
        slots += reader.note_hot_slots(&leaf, wanted, heats);
        if slots >= MAX_SLOTS || !is_still(wanted, &reader.ownership.cell.nodes) {
            break;
        } else if seen.is_multiple_of(LEAVES_BETWEEN_PAUSES) {
            host.yield_now().await;
        }
    }
}

/// Returns the stretches that have been noted, with the most reads for a seek first.
fn noted_stretches<'a>(readers: &'a [Rc<Reader>]) -> Vec<(&'a Reader, Stretch)> {
    let of_reader = |reader: &'a Rc<Reader>| {
        let stretches = reader.extent_reader.hot_stretches().into_iter();
        stretches.map(move |(stretch, worth)| (worth, &**reader, stretch))
    };
    let mut stretches: Vec<_> = readers.iter().flat_map(of_reader).collect();
    stretches.sort_by_key(|&(worth, ..)| Reverse(worth));
    stretches.into_iter().map(|(_, reader, stretch)| (reader, stretch)).collect()
}

/// Makes other nodes give up what they kept for the nodes that are `back`, so that each block is on flash only once.
pub async fn undo_rewarming(host: Host, readers: Vec<Rc<Reader>>, back: Vec<NodeId>) {
    let mut by_substitute = BTreeMap::new();
    for reader in readers {
        reader.hurry_keeping();
        for (substitute, piece) in reader.extent_reader.pieces_kept_for(&back) {
            by_substitute.entry(substitute.id).or_insert_with(|| (substitute, Vec::new())).1.push(piece);
        }
        host.sleep(PAUSE).await;
    }
    for (substitute, pieces) in by_substitute.into_values().filter(|(substitute, _)| !substitute.is_ejected())
    {
        for pieces in pieces.chunks(DEMOTED_PER_CALL) {
            substitute.while_responsive(substitute.call(&Demote { pieces: pieces.to_vec() })).await;
        }
    }
}

impl Reader {
    /// Notes the blocks of a leaf that have one of the `heats` and are `wanted`, and returns how many there are.
    fn note_hot_slots(&self, leaf: &WantedLeaf, wanted: Wanted, heats: &RangeInclusive<Heat>) -> usize {
        let may_be_wanted = |born: &Location| {
            let next = leaf.births.partition_point(|births| births.end <= born.extent());
            leaf.births.get(next).is_some_and(|births| births.start <= born.extent())
        };
        let note = |KnownGranule { first_block, is_marked, entries }| {
            let Some(first) = entries.iter().flatten().copied().find(may_be_wanted) else { return 0 };
            // The counts stay behind when a volume moves to another thread.
            let heat = self.heat_at(first_block, first).max(Heat::of_reads(u8::from(is_marked)));
            if !heats.contains(&heat) {
                return 0;
            }
            let names = (first_block..)
                .zip(entries)
                .filter_map(|(block, at)| Some(Name::block(block, at.filter(may_be_wanted)?)));
            let slots = names.flat_map(|name| self.extent_reader.slots_of(name));
            slots.filter(|&at| self.extent_reader.note_hot_slot(at, heat, wanted)).count()
        };
        self.map.borrow().known_granules(leaf.number).map(note).sum()
    }
}
