//! A real disk's trace as a load. Its footprint is 1.3 times flash, and its 4 MiB stretches are divided among volumes.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use rustc_hash::FxHashSet;

use crate::{Load, Request};

const VOLUMES: u64 = 8;
const STRETCH_SECTORS: u64 = 8192;
const BLOCK_SECTORS: u64 = 8;

pub fn load(name: &str) -> anyhow::Result<Load> {
    let shifted = name.rsplit_once('+').and_then(|(path, shift)| Some((path, shift.parse::<u64>().ok()?)));
    let (path, shift) = shifted.unwrap_or((name, 0));
    let text = Command::new("xz").args(["-dcf", path]).output().context("cannot run xz")?;
    ensure!(text.status.success(), "{path} is neither a known load nor a trace that can be read");

    let mut parts = Vec::new();
    for line in String::from_utf8(text.stdout)?.lines() {
        let [kind, start, count] = line.split(' ').collect::<Vec<_>>()[..] else {
            anyhow::bail!("bad line: {line}")
        };
        let mut start = start.parse::<u64>()? + shift;
        let end = start + count.parse::<u64>()?;
        while start < end {
            let stop = end.min((start + 1).next_multiple_of(STRETCH_SECTORS));
            parts.push((kind == "W", start..stop));
            start = stop;
        }
    }
    let stretches: BTreeSet<_> = parts.iter().map(|(_, sectors)| sectors.start / STRETCH_SECTORS).collect();
    let places: BTreeMap<_, _> = stretches.into_iter().zip(0u64..).collect();

    // Each volume plays its own share in order, so the volumes take turns.
    let (mut played, mut turns) = ([0; VOLUMES as usize], Vec::new());
    for (is_write, sectors) in parts {
        let place = places[&(sectors.start / STRETCH_SECTORS)];
        let start = place / VOLUMES * STRETCH_SECTORS + sectors.start % STRETCH_SECTORS;
        let blocks = start / BLOCK_SECTORS..(start + sectors.end - sectors.start).div_ceil(BLOCK_SECTORS);
        let volume = (place % VOLUMES) as u32;
        played[volume as usize] += 1;
        turns.push((played[volume as usize], Request { volume, is_write, blocks }));
    }
    turns.sort_by_key(|(turn, _)| *turn);
    let requests: Vec<_> = turns.into_iter().map(|(_, request)| request).collect();
    let footprint: FxHashSet<_> = requests
        .iter()
        .flat_map(|request| request.blocks.clone().map(|block| (request.volume, block)))
        .collect();
    Ok(Load {
        volumes: VOLUMES as u32,
        volume_blocks: (places.len() as u64).div_ceil(VOLUMES) * STRETCH_SECTORS / BLOCK_SECTORS,
        flash_blocks: footprint.len() as u64 * 10 / 13,
        gap: Duration::from_micros(200),
        first_counted: 0,
        requests,
    })
}
