//! Builds new pieces of an extent, a row at a time. The next rows are read and encoded while one is written.

use std::ops::Range;
use std::pin::pin;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use weir_core::{Geometry, Row, Scheme, Stripe};
use weir_wire::node::{Build, Digest, DryRun, JobError, MAX_CALL_SLOTS, Put};

use crate::compute::derive;
use crate::contents::{Contents, is_repair};
use crate::digest::Hasher;
use crate::heat::CarriedHeat;
use crate::shared::Shared;
use crate::source::Reader;
use crate::target::{self, Home};

/// How many rows an encoding reads at once. With a second read waiting, the source's disk goes from one row
/// to the next without a seek.
const ENCODED_ROWS_AHEAD: usize = 2;

/// One row of the new pieces, with a unit for each target.
struct Units {
    piece_slots: Range<u32>,
    units: Vec<Bytes>,
}

pub async fn run(shared: &Shared, home: Option<&Home>, build: &Build) -> Result<(), JobError> {
    let reader = reader_for(shared, build);
    let contents = Contents::of(shared, build, &reader).await?;
    let rows = rows(build, contents.slots());
    let made = stream::iter(rows).map(|row| make(build, (&contents, &reader), row));
    let mut made = pin!(made.buffered(if is_encoding(build) { ENCODED_ROWS_AHEAD } else { 1 }));
    let mut next = made.try_next().await?;
    // The heat is taken only after the first read, since a job that cannot read should leave the old pieces'
    // cache alone.
    let carried_heat = CarriedHeat::take(shared, build, &contents, &reader).await;
    let capacity_slots = build.scheme.piece_slots(contents.slots());
    while let Some(row) = next {
        let written = write((shared, home), build, capacity_slots, &carried_heat, row);
        ((), next) = try_join(written, made.try_next()).await?;
    }
    contents.finish()
}

pub async fn dry_run(shared: &Shared, call: &DryRun) -> Result<Vec<Digest>, JobError> {
    let build = &call.build;
    let reader = reader_for(shared, build).comparing_pieces(call.compares_sources);
    let contents = Contents::of(shared, build, &reader).await?;
    let mut hashers = Vec::from_iter(build.targets.iter().map(|_| Hasher::default()));
    for row in rows(build, contents.slots()) {
        let made = make(build, (&contents, &reader), row).await?;
        hashers = hashers.into_iter().zip(made.units).map(|(hasher, unit)| hasher.adding(&unit)).collect();
    }
    contents.finish()?;
    Ok(hashers.into_iter().map(Hasher::finish).collect())
}

fn reader_for<'a>(shared: &'a Shared, build: &'a Build) -> Reader<'a> {
    Reader::new(shared, &build.source, build.class).with_cross_check(build.cross_check.get().copied())
}

fn is_encoding(build: &Build) -> bool {
    matches!(build.scheme, Scheme::Stripe(_)) && !is_repair(build)
}

/// Divides a job into rows. An encoding follows the rows of the new stripe. Any other job takes as much of a
/// piece as one call can carry, since each call may cost a seek. The bound on the time of a repair counts on
/// that.
fn rows(build: &Build, slots: u32) -> Vec<Row> {
    match build.scheme {
        Scheme::Stripe(stripe) if is_encoding(build) => Geometry::new(stripe, slots).rows().collect(),
        _ => {
            let slots = build.scheme.piece_slots(slots);
            let runs =
                (0..slots).step_by(MAX_CALL_SLOTS as usize).map(|at| at..slots.min(at + MAX_CALL_SLOTS));
            runs.map(|run| Row { extent_slots: run.clone(), piece_slots: run }).collect()
        }
    }
}

async fn make(
    build: &Build,
    (contents, reader): (&Contents<'_>, &Reader<'_>),
    row: Row,
) -> Result<Units, JobError> {
    let wanted: Vec<usize> = build.targets.iter().map(|target| target.index.into()).collect();
    let units = match build.scheme {
        Scheme::Copies(_) => vec![contents.read(row.extent_slots, reader).await?; wanted.len()],
        _ if is_repair(build) => reader.pieces(&wanted, row.piece_slots.clone()).await?,
        Scheme::Stripe(stripe) => {
            let slots = contents.read(row.extent_slots, reader).await?;
            let all = encode(stripe, slots)?;
            wanted.iter().map(|&piece| all[piece].1.clone()).collect()
        }
    };
    Ok(Units { piece_slots: row.piece_slots, units })
}

/// Encodes one row. The copies will be deleted afterwards, so each parity unit is first tested by decoding a
/// data unit with it.
fn encode(stripe: Stripe, row: Bytes) -> Result<Vec<(usize, Bytes)>, JobError> {
    let (scheme, parity) = (Scheme::Stripe(stripe), Vec::from_iter(stripe.data()..stripe.width()));
    let data: Vec<_> = weir_erasure::data_units(stripe, row).into_iter().enumerate().collect();
    let parity = Vec::from_iter(parity.iter().copied().zip(derive(scheme, &data, &parity)?));
    for unit in &parity {
        let mut have = data.clone();
        let left_out = std::mem::replace(&mut have[unit.0 % stripe.data()], unit.clone());
        have.push(left_out);
        derive(scheme, &have, &[])?;
    }
    Ok([data, parity].concat())
}

async fn write(
    from: (&Shared, Option<&Home>),
    build: &Build,
    capacity_slots: u32,
    carried_heat: &CarriedHeat,
    row: Units,
) -> Result<(), JobError> {
    let puts = build.targets.iter().zip(row.units).map(|(target, unit)| {
        let put = Put {
            piece: target.piece,
            capacity_slots,
            at: row.piece_slots.start,
            last: row.piece_slots.end == capacity_slots,
            class: build.class,
            heat: carried_heat.of(target.index.into(), row.piece_slots.clone()),
            is_urgent: Default::default(),
        };
        target::put(from, target, put, unit)
    });
    try_join_all(puts).await.map(drop)
}
