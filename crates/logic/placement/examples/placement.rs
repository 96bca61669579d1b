//! Compares placement rules, and times the space map at true size.
//!
//! `cargo run --release -p weir-placement --example placement`

#![expect(clippy::disallowed_methods, reason = "a benchmark reads the real clock")]

use std::cmp::Reverse;
use std::hint::black_box;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_core::size::GIB;
use weir_core::{NodeId, Scheme};
use weir_placement::{Availability, Damage, Mode, NodeSpec, Nodes, Request, SpaceMap};

const TB: u64 = 1_000_000_000_000;
const FLEET: [(usize, u64); 7] = [(21, 48), (4, 32), (7, 24), (6, 16), (8, 12), (8, 8), (10, 4)];

fn main() {
    let stripe = Scheme::Stripe("4+2".parse().expect("a valid stripe"));
    compare_rules(stripe);
    let fleet: Vec<u64> = FLEET.into_iter().flat_map(|(count, size)| vec![size; count]).collect();
    time_space_map("fleet, scaled down, 3 copies", &fleet, 5 * GIB / 16, Scheme::Copies(3), 3 << 19);
    time_space_map("10 nodes, 4+2", &[48, 48, 32, 24, 16, 16, 12, 8, 4, 4], TB, stripe, GIB / 4);
    time_space_map("12 equal nodes, 4+2", &[12; 12], TB, stripe, GIB / 4);
    time_space_map("two fleets, 3 copies", &fleet.repeat(2), TB, Scheme::Copies(3), GIB / 3);
    time_space_map("two fleets, 4+2", &fleet.repeat(2), TB, stripe, GIB / 6);
}

fn space_map(sizes: &[u64], unit_bytes: u64, piece_bytes: u64) -> SpaceMap {
    let mut space_map = SpaceMap::new(piece_bytes);
    for (node, size) in (0..).map(NodeId).zip(sizes) {
        let (capacity_bytes, spindles) = (size * unit_bytes, (size / 4) as u32);
        let availability = Availability::Accepting;
        space_map
            .set_node(node, NodeSpec { capacity_bytes, domain: node.to_string(), spindles, availability });
    }
    space_map
}

#[derive(Clone, Copy, Debug)]
enum Rule {
    Uniform,
    ByCapacity,
    FreestFirst,
    WaterFilling,
}

const PIECES_PER_UNIT: u64 = 50;

fn compare_rules(stripe: Scheme) {
    let mut rng = SmallRng::seed_from_u64(1);
    let shapes: Vec<_> = (0..400)
        .map(|index| {
            let scheme = [Scheme::Copies(2), Scheme::Copies(3), stripe][index % 3];
            let count = rng.random_range(scheme.width() + 1..=12);
            let sizes: Vec<u64> =
                (0..count).map(|_| [4, 4, 8, 12, 16, 24, 48][rng.random_range(0..7)]).collect();
            (sizes, scheme)
        })
        .collect();
    println!("share of the ceiling filled: worst and mean of 400 shapes, and 2x48 + 4x4 with 3 copies");
    for rule in [Rule::Uniform, Rule::ByCapacity, Rule::FreestFirst, Rule::WaterFilling] {
        let shares: Vec<_> =
            shapes.iter().map(|(sizes, scheme)| fill(rule, sizes, *scheme, &mut rng)).collect();
        let (worst, sum) =
            shares.iter().fold((f64::MAX, 0.0), |(worst, sum), share| (share.min(worst), sum + share));
        let giants = fill(rule, &[48, 48, 4, 4, 4, 4], Scheme::Copies(3), &mut rng);
        println!("  {worst:5.1}% {:5.1}% {giants:5.1}%  {rule:?}", sum / shares.len() as f64);
    }
}

/// Every rule passes the same admission, and stops when 20 choices in a row are refused.
fn fill(rule: Rule, sizes: &[u64], scheme: Scheme, rng: &mut SmallRng) -> f64 {
    let mut space_map = space_map(sizes, PIECES_PER_UNIT, 1);
    let ceiling = space_map.free_bytes(scheme);
    let mut stored = 0;
    let admitted = |space_map: &SpaceMap, nodes: &Nodes| {
        nodes.len() == scheme.width() && space_map.admit(nodes, 1, Mode::KeepHeadroom).is_ok()
    };
    while let Some(nodes) =
        (0..20).map(|_| choose(rule, &space_map, sizes, scheme, rng)).find(|n| admitted(&space_map, n))
    {
        space_map.add(nodes, 1);
        stored += scheme.data_pieces();
    }
    100.0 * stored as f64 / ceiling as f64
}

fn choose(rule: Rule, space_map: &SpaceMap, sizes: &[u64], scheme: Scheme, rng: &mut SmallRng) -> Nodes {
    let size = |node: &NodeId| sizes[node.0 as usize];
    let free = |node: &NodeId| size(node) * PIECES_PER_UNIT - space_map.used_bytes(*node);
    let mut open: Vec<_> = (0..sizes.len() as u32).map(NodeId).filter(|node| free(node) > 0).collect();
    match rule {
        Rule::Uniform => open.choose_multiple(rng, scheme.width()).copied().collect(),
        Rule::ByCapacity => {
            let chosen = open.choose_multiple_weighted(rng, scheme.width(), |node| size(node) as f64);
            chosen.expect("sizes are positive").copied().collect()
        }
        Rule::FreestFirst => {
            open.sort_by_key(|node| Reverse(free(node)));
            open.into_iter().take(scheme.width()).collect()
        }
        Rule::WaterFilling => space_map.place(Request::new(scheme, 1), rng).unwrap_or_default(),
    }
}

/// Fills a space map until it refuses, then loses its largest node.
fn time_space_map(name: &str, sizes: &[u64], unit_bytes: u64, scheme: Scheme, piece_bytes: u64) {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut space_map = space_map(sizes, unit_bytes, piece_bytes);
    let ceiling = space_map.free_bytes(scheme);
    let mut damage = Vec::new();
    let mut times = Vec::new();
    loop {
        let start = Instant::now();
        black_box((space_map.free_bytes(scheme), space_map.least_slack_bytes()));
        let Ok(nodes) = space_map.place(Request::new(scheme, piece_bytes), &mut rng) else { break };
        space_map.add(nodes.clone(), piece_bytes);
        times.push(start.elapsed());
        if nodes.contains(&NodeId(0)) {
            let siblings = nodes.into_iter().filter(|&node| node != NodeId(0)).collect();
            damage.push(Damage { piece_bytes, siblings, missing: 1 });
        }
    }
    let extents = times.len();
    let filled = 100.0 * (extents * scheme.data_pieces()) as f64 * piece_bytes as f64 / ceiling as f64;
    let mean = |times: &[Duration]| times.iter().sum::<Duration>() / times.len() as u32;
    let (overall, brim) = (mean(&times), mean(&times[extents - extents / 100..]));
    times.sort_unstable();
    let (p999, worst) = (times[extents - extents / 1000 - 1], times[extents - 1]);
    println!("{name}: {extents} extents, {filled:.2}% of the ceiling");
    println!(
        "  ask, place, add: mean {overall:.1?}, last 1% {brim:.1?}, p99.9 {p999:.1?}, worst {worst:.1?}"
    );

    space_map.set_availability(NodeId(0), Availability::Gone);
    let start = Instant::now();
    let stranded = space_map.plan_repair(&damage).stranded.len();
    println!("  repair of {} pieces planned in {:.1?}, {stranded} stranded", damage.len(), start.elapsed());
}
