//! Brings the hot blocks of a node that is away to other nodes' flash, before their readers miss them.
//!
//! A dead node cannot say what it had, so the gateway goes by its own read counts and the part of its maps that is
//! in memory. It does not wait for the node to be declared lost.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use weir_cache::volume::GRANULE_BLOCKS;
use weir_core::{Heat, NodeId};
use weir_host::{Host, Instant};
use weir_wire::node::Demote;

use super::Reader;
use crate::fetch::Stretch;
use crate::map::{PageKey, page};

/// These granules are rewarmed first.
const HOT: RangeInclusive<Heat> = Heat::of_reads(3)..=Heat::HOTTEST;
/// These follow once the spindles have time, if the substitutes' caches want them. A client that has to wait for a decode
/// is almost sure to be slow, while a decode in the background seldom delays anyone.
const WARM: RangeInclusive<Heat> = Heat::of_reads(1)..=Heat::of_reads(2);
/// This bounds the memory of the plan, to about 15 MiB if each stretch has one hot granule.
const MAX_SLOTS: usize = 1 << 20;
/// The thread goes through this many leaves of the map, and then serves clients for a moment.
const LEAVES_BETWEEN_PAUSES: usize = 32;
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
const DEMOTED_PER_CALL: usize = 256;

/// Rewarms what the `readers`' volumes were reading from the nodes that are `away`.
pub async fn rewarm(host: Host, readers: Vec<Rc<Reader>>, away: Vec<NodeId>) {
    let Some(nodes) = readers.first().map(|reader| &reader.ownership.cell.nodes) else { return };
    if away.iter().map(|&node| nodes.get(node)).all(|node| node.is_in_maintenance() && node.is_ejected()) {
        host.sleep(RESTART_TAKES).await;
    }
    let began = host.now();
    for heats in [HOT, WARM] {
        rewarm_in_order(&host, plan(&host, &readers, &away, heats).await, began).await;
    }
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

/// Returns the stretches with the most reads for a seek first.
async fn plan<'a>(
    host: &Host,
    readers: &'a [Rc<Reader>],
    away: &[NodeId],
    heats: RangeInclusive<Heat>,
) -> Vec<(&'a Reader, Stretch)> {
    let leaves = readers.iter().flat_map(|reader| {
        reader.map.borrow().leaves_in_memory().into_iter().map(move |leaf| (reader, leaf))
    });
    let mut slots = 0;
    for (seen, (reader, leaf)) in (1usize..).zip(leaves) {
        slots += reader.note_hot_slots(leaf, away, &heats);
        let nodes = &reader.ownership.cell.nodes;
        if slots >= MAX_SLOTS || nodes.are_overloaded() || !away.iter().any(|&node| nodes.get(node).is_away())
        {
            break;
        } else if seen.is_multiple_of(LEAVES_BETWEEN_PAUSES) {
            host.sleep(PAUSE).await;
        }
    }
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
        for (substitute, piece) in reader.extent_reader.pieces_kept_for(&back) {
            by_substitute.entry(substitute.id).or_insert_with(|| (substitute, Vec::new())).1.push(piece);
        }
        host.sleep(PAUSE).await;
    }
    for (substitute, pieces) in by_substitute.into_values().filter(|(substitute, _)| !substitute.is_ejected())
    {
        for pieces in pieces.chunks(DEMOTED_PER_CALL) {
            substitute
                .while_responsive(substitute.call(&Demote { pieces: pieces.to_vec() }, Bytes::new()))
                .await;
        }
    }
}

impl Reader {
    /// Notes the blocks of a leaf that have one of the `heats` and are usually read from `nodes`, and returns how many there are.
    fn note_hot_slots(&self, leaf: u64, nodes: &[NodeId], heats: &RangeInclusive<Heat>) -> usize {
        let map = self.map.borrow();
        let Ok(Some(entries)) = map.page(PageKey::Leaf(leaf)) else { return 0 };
        let firsts = (leaf * page::FANOUT..).step_by(GRANULE_BLOCKS as usize);
        let heat_of = |first, granule: &[Option<_>]| {
            granule.iter().flatten().next().map_or(Heat::COLD, |&at| self.heat_at(first, at))
        };
        let note = |(first, granule): (u64, &[Option<_>])| match heat_of(first, granule) {
            heat if !heats.contains(&heat) => 0,
            heat => granule
                .iter()
                .flatten()
                .filter(|&&at| self.extent_reader.note_hot_slot(at, heat, nodes))
                .count(),
        };
        firsts.zip(entries.chunks(GRANULE_BLOCKS as usize)).map(note).sum()
    }
}
