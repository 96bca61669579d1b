//! Measures the restart of a 48 TB node with 2.4 TB of flash, on stand-in disks, after a crash at its busiest.
//!
//! It has as many pieces of one size as fill its spindles. Every segment of its journal has been written, one slot at a time,
//! and 480,000 slots wait there, which is as many as it lets wait. So that this fits on a small disk, pages that hold little but a
//! guest's data are not really written, except in the journal's last segments. Recovery does not read the others.
//!
//! `cargo run --release -p weir-node --example true_size -- PIECE_MIB`

use std::cell::Cell;
use std::process::Command;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use bytes::{Bytes, BytesMut};
use futures::future::try_join_all;
use weir_core::{MetadataVersion, PieceId, StoreId, TermNonce, slot};
use weir_device::{LocalDisks, PAGE_BYTES, StandInModel};
use weir_host::Host;
use weir_host::device::{BlockDevice, Completion, Devices, Durability, Transfer};
use weir_linux::IoEngine;
use weir_node::Config;
use weir_rpc::{Link, LinkError};
use weir_wire::node::{CatchUp, Class, NodeError, Probe, Put, SealAndDelete};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DISKS: LocalDisks =
    LocalDisks { capacity_bytes: 45_600_000_000_000, spindles: 12, flash_bytes: 2_400_000_000_000 };
const FLASH: StandInModel = StandInModel::Flash { iops: 160_000, bytes_per_second: 1_000_000_000 };
/// Each set of pieces gets 240,000 slots, and the journal has room for 1.7 million.
const PIECES_IN_SET: u64 = 500;
const SLOTS_IN_PIECE: u32 = 480;
const SETS: u64 = 8;
const LIVE_SETS: u64 = 2;
const PUTS_AT_ONCE: u64 = 4000;
const FILLER: u8 = 0xaa;

fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    if let [_, mode, directory] = &arguments[..]
        && mode == "restart"
    {
        return weir_linux::run(async |host| {
            start(&host, directory, weir_linux::devices(IoEngine::Uring), Some(FLASH)).await?;
            host.sleep(Duration::from_secs(3)).await;
            println!("resident three seconds later: {}", memory("VmRSS:")?);
            Ok(())
        })?;
    }
    let piece_mib: u32 = arguments.get(1).context("give the size of a piece in MiB")?.parse()?;
    let directory = tempfile::tempdir()?;
    let path = format!("{}/", directory.path().display());
    if arguments.len() > 2 {
        return fill(&arguments[2], piece_mib * 256);
    }
    // Each process has the disks to itself, and its own figure for memory.
    for step in [arguments[1].as_str(), "restart"] {
        Command::new(&arguments[0]).args([step, &path]).status()?;
    }
    Ok(())
}

fn fill(directory: &str, piece_slots: u32) -> anyhow::Result<()> {
    weir_linux::run(async |host| {
        let drops_data = Rc::new(Cell::new(true));
        let devices = Thinned { inner: weir_linux::devices(IoEngine::Uring), drops_data: drops_data.clone() };
        let link = start(&host, directory, Rc::new(devices), None).await?;
        fill_spindles(&link, piece_slots).await?;
        fill_journal(&link, &drops_data).await
    })?
}

async fn start(
    host: &Host,
    directory: &str,
    devices: Rc<dyn Devices>,
    flash: Option<StandInModel>,
) -> anyhow::Result<Link> {
    let address = format!("{directory}{}", std::process::id());
    // All that this controller does is to let a new node format its disks.
    let controller = format!("{address}-controller");
    let _controller =
        host.spawn_scoped(weir_rpc::serve(host.clone(), host.listen(&controller)?, |call, _| {
            if let weir_wire::control::ControlCall::WhichDisks(_, responder) = call {
                responder.reply(Ok(None));
            }
        }));
    let config = Config {
        name: "n0".into(),
        listen: address.clone(),
        advertise: address.clone(),
        controllers: vec![controller],
        labels: Default::default(),
        disks: DISKS.files_in(directory, flash),
        format_foreign: false,
        connection_threads: 0,
    };
    let (node, started) = (weir_node::run(host.clone(), config, devices), host.now());
    host.spawn(async { panic!("{}", node.await.unwrap_err()) });
    let link = Link::new(host, &address);
    while link.call(&Probe::Append).await != Ok(Ok(())) {
        host.sleep(Duration::from_millis(10)).await;
    }
    println!("serving after {:.2?}, peak memory {}", host.now() - started, memory("VmHWM:")?);
    Ok(link)
}

fn memory(field: &str) -> anyhow::Result<String> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    Ok(status.lines().find_map(|line| line.strip_prefix(field)).context("no such figure")?.trim().into())
}

/// There are as many pieces as would fill the spindles. Each has only one slot, which makes no difference to its record.
async fn fill_spindles(link: &Link, piece_slots: u32) -> anyhow::Result<()> {
    let (pieces, slot) = (DISKS.capacity_bytes / slot::piece_bytes(piece_slots), filler_slot());
    let put = |piece| {
        let put = Put {
            piece: PieceId(piece),
            capacity_slots: 1,
            at: 0,
            last: true,
            class: Class::Repair,
            heat: Vec::new(),
            is_urgent: Default::default(),
        };
        link.call_with(&put, slot.clone())
    };
    for first in (0..pieces).step_by(PUTS_AT_ONCE as usize) {
        succeed(try_join_all((first..pieces.min(first + PUTS_AT_ONCE)).map(put)).await)?;
    }
    println!("made {pieces} pieces");
    Ok(())
}

async fn fill_journal(link: &Link, drops_data: &Cell<bool>) -> anyhow::Result<()> {
    let (slot, set) = (filler_slot(), |number: u64| number << 32..(number << 32) + PIECES_IN_SET);
    for number in 1..=SETS {
        if number > LIVE_SETS {
            let metadata_version =
                MetadataVersion { store: StoreId(1), revision: 1, term_nonce: TermNonce(1) };
            let settle = SealAndDelete {
                restoration: Default::default(),
                provenances: Default::default(),
                metadata_version,
                seal: Vec::new(),
                delete: set(number - LIVE_SETS).map(PieceId).collect(),
            };
            link.call(&settle).await.map_err(|broken| anyhow!("{broken}"))??;
        }
        for at in 0..SLOTS_IN_PIECE {
            drops_data.set(number < SETS || at + 32 < SLOTS_IN_PIECE);
            let catch_up = |piece| CatchUp { piece: PieceId(piece), capacity_slots: SLOTS_IN_PIECE, at };
            succeed(
                try_join_all(set(number).map(|piece| link.call_with(&catch_up(piece), slot.clone()))).await,
            )?;
        }
    }
    println!(
        "wrote {} slots, peak memory {}",
        SETS * PIECES_IN_SET * u64::from(SLOTS_IN_PIECE),
        memory("VmHWM:")?
    );
    Ok(())
}

fn filler_slot() -> Bytes {
    let mut bytes = BytesMut::new();
    slot::push(&mut bytes, &[FILLER; slot::BLOCK_BYTES], Default::default());
    bytes.freeze()
}

type Reply = (Result<(), NodeError>, Bytes);

fn succeed(replies: Result<Vec<Reply>, LinkError>) -> anyhow::Result<()> {
    Ok(replies.map_err(|broken| anyhow!("{broken}"))?.into_iter().try_for_each(|(outcome, _)| outcome)?)
}

/// Devices that leave out the end of a write, from the first page that is nothing but filler.
struct Thinned<T> {
    inner: T,
    drops_data: Rc<Cell<bool>>,
}

impl Devices for Thinned<Rc<dyn Devices>> {
    fn open(&self, path: &str, file_bytes: Option<u64>) -> Completion<Rc<dyn BlockDevice>> {
        let (opening, drops_data) = (self.inner.open(path, file_bytes), self.drops_data.clone());
        Box::pin(async { Ok(Rc::new(Thinned { inner: opening.await?, drops_data }) as _) })
    }
}

impl BlockDevice for Thinned<Rc<dyn BlockDevice>> {
    fn size_bytes(&self) -> u64 {
        self.inner.size_bytes()
    }

    fn sector_bytes(&self) -> usize {
        self.inner.sector_bytes()
    }

    fn read_into(&self, offset: u64, bytes: usize, into: BytesMut) -> Completion<BytesMut> {
        self.inner.read_into(offset, bytes, into)
    }

    fn write(&self, offset: u64, parts: Vec<Bytes>, _: Durability) -> Transfer {
        let mut bytes = parts.concat();
        let is_filler = |page: &[u8]| page.iter().filter(|&&byte| byte == FILLER).count() > PAGE_BYTES - 64;
        if let Some(pages) = bytes.chunks(PAGE_BYTES).position(is_filler).filter(|_| self.drops_data.get()) {
            bytes.truncate(pages * PAGE_BYTES);
        }
        match bytes.is_empty() {
            true => Transfer::done(Ok(BytesMut::new())),
            false => self.inner.write(offset, vec![bytes.into()], Durability::AtNextSync),
        }
    }

    fn sync(&self) -> Completion<()> {
        Box::pin(async { Ok(()) })
    }

    fn discard(&self, offset: u64, bytes: u64) -> Completion<()> {
        self.inner.discard(offset, bytes)
    }
}
