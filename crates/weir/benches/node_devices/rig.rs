//! A node's process, a controller that only answers its heartbeats, and the pieces that it is given.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::{Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt, stream};
use rand::Rng;
use weir_core::compat::ClusterVersion;
use weir_core::slot::{self, BLOCK_BYTES, SLOT_BYTES};
use weir_core::{Identity, MetadataVersion, PieceId, Role, StoreId, TermNonce};
use weir_host::{Host, Task};
use weir_rpc as rpc;
use weir_rpc::Link;
use weir_tls::Authority;
use weir_wire::control::{ControlCall, HeartbeatReply, Settings};
use weir_wire::node::{Class, MAX_CALL_SLOTS, Put, Read};

pub const PIECE_SLOTS: u32 = MAX_CALL_SLOTS;
pub const VALID_FOR: Duration = Duration::from_secs(365 * 24 * 3600);
const PUTS_AT_ONCE: usize = 4;

/// A process that is killed when this is dropped.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub struct Rig {
    pub address: String,
    pub pieces: u64,
    node: Process,
    _controller: Task,
}

impl Rig {
    /// `slow` and `flash` are as `weir node` takes them. With an `authority`, all connections have TLS.
    pub async fn start(
        host: &Host,
        authority: Option<&Authority>,
        slow: &str,
        flash: &Path,
        more_flags: &[String],
    ) -> Result<Self> {
        let [a, b, ..] = host.random().to_le_bytes();
        let [address, controller] = [7100, 7000].map(|port| format!("127.77.{a}.{b}:{port}"));
        let heartbeat_reply = |call, _| {
            let settings = Settings {
                cluster_version: ClusterVersion::default(),
                encode_after: Duration::from_secs(3600),
                heat_half_life: Duration::from_secs(60),
                max_extent_slots: PIECE_SLOTS,
                rebuild_after: Default::default(),
                after_blackout: Default::default(),
            };
            let metadata_version =
                MetadataVersion { store: StoreId(1), revision: 1, term_nonce: TermNonce(1) };
            if let ControlCall::WhichDisks(_, responder) = call {
                return responder.reply(Ok(None));
            }
            if let ControlCall::Heartbeat(_, responder) = call {
                responder.reply(Ok(Ok(HeartbeatReply {
                    restoration: Default::default(),
                    metadata_version,
                    settings,
                    reconciled: true,
                    is_provisional: Default::default(),
                    confirms_blank_files: Default::default(),
                    released: Default::default(),
                })));
            }
        };
        let host = &host_for(host, authority, Role::Controller)?;
        let credentials =
            authority.map(|authority| save_for_node(authority, &flash.with_extension("tls"))).transpose()?;
        let serving = host.spawn_scoped(rpc::serve(host.clone(), host.listen(&controller)?, heartbeat_reply));
        let node = Command::new(std::env::var_os("WEIR").unwrap_or(env!("CARGO_BIN_EXE_weir").into()))
            .args([
                "node",
                "--name",
                "n0",
                "--listen",
                &address,
                "--controllers",
                &controller,
                "--slow-disk",
                slow,
            ])
            .arg(format!("--flash-disk={}=64MiB", flash.display()))
            .args(credentials.map(|directory| format!("--credentials={}", directory.display())))
            .args(more_flags)
            .stdout(Stdio::null())
            .spawn()?;
        host.sleep(Duration::from_secs(3)).await;
        Ok(Self { address, pieces: 0, node: Process(node), _controller: serving })
    }

    pub fn confine_to(&self, cores: &str) -> Result<()> {
        let mut taskset = Command::new("taskset");
        taskset.args(["--all-tasks", "--cpu-list", "--pid", cores, &self.node.0.id().to_string()]);
        ensure!(
            taskset.output().context("cannot run taskset")?.status.success(),
            "there are no cores {cores}"
        );
        Ok(())
    }

    pub async fn fill(&mut self, host: &Host, bytes: u64) -> Result<()> {
        self.pieces = bytes / slot::bytes_of(PIECE_SLOTS);
        let link = Link::new(host, &self.address);
        let puts =
            stream::iter(0..self.pieces).map(|piece| put(&link, piece, Class::Background, slots_of(piece)));
        puts.buffer_unordered(PUTS_AT_ONCE).try_collect().await
    }

    /// Returns the processor time of all the node's threads and of its main one, in user space and in the kernel.
    pub fn processor_seconds(&self) -> Result<[f64; 2]> {
        let seconds_in = |file: String| {
            let stat = std::fs::read_to_string(file)?;
            let fields = stat.rsplit_once(')').context("the node has no name")?.1.split_whitespace();
            let ticks: u64 = fields.skip(11).take(2).map(str::parse::<u64>).sum::<Result<_, _>>()?;
            anyhow::Ok(ticks as f64 / 100.0)
        };
        let pid = self.node.0.id();
        Ok([seconds_in(format!("/proc/{pid}/stat"))?, seconds_in(format!("/proc/{pid}/task/{pid}/stat"))?])
    }
}

/// Returns a host with the credentials of this role, if there is an authority.
pub fn host_for(host: &Host, authority: Option<&Authority>, role: Role) -> Result<Host> {
    let Some(authority) = authority else { return Ok(host.clone()) };
    Ok(weir_tls::secure(host, authority.issue(&Identity::new(role, "bench")?, &[], VALID_FOR)?)?)
}

fn save_for_node(authority: &Authority, directory: &Path) -> Result<PathBuf> {
    let issued = authority.issue(&Identity::new(Role::Node, "n0")?, &[], VALID_FOR)?;
    std::fs::create_dir(directory)?;
    for (name, pem) in
        [("ca-cert", issued.authorities), ("client-cert", issued.certificate), ("client-key", issued.key)]
    {
        weir_host::private_file::open(&directory.join(name).with_extension("pem"))?
            .write_all(pem.as_bytes())?;
    }
    Ok(directory.to_owned())
}

/// Every block starts with its own address.
pub fn slots_of(piece: u64) -> Bytes {
    let (mut slots, mut block) =
        (BytesMut::with_capacity(PIECE_SLOTS as usize * SLOT_BYTES), [0; BLOCK_BYTES]);
    for (byte, index) in block.iter_mut().zip(0..) {
        *byte = ((index as u64 * 2_654_435_761) >> 7) as u8;
    }
    for at in 0..PIECE_SLOTS {
        block[..8].copy_from_slice(&address_of(piece, at));
        slot::push(&mut slots, &block, [7; slot::TAG_BYTES]);
    }
    slots.freeze()
}

fn address_of(piece: u64, at: u32) -> [u8; 8] {
    (piece << 32 | u64::from(at)).to_le_bytes()
}

pub async fn put(link: &Link, piece: u64, class: Class, slots: Bytes) -> Result<()> {
    let put = Put {
        piece: PieceId(piece),
        capacity_slots: PIECE_SLOTS,
        at: 0,
        last: true,
        class,
        heat: Vec::new(),
        is_urgent: Default::default(),
    };
    Ok(link.call_with(&put, slots).await.map_err(|error| anyhow!("{error}"))?.0?)
}

/// Reads `count` slots from a random place, and checks that the first is the one that was asked for.
pub async fn read_anywhere(
    link: &Link,
    pieces: u64,
    count: u32,
    class: Class,
    rng: &mut impl Rng,
) -> Result<()> {
    let (piece, at) = (rng.random_range(0..pieces), rng.random_range(0..=PIECE_SLOTS - count));
    let read = Read { flow: Default::default(), piece: PieceId(piece), at, count, class, promotion: None };
    let (reply, slots) = link.call_with(&read, Bytes::new()).await.map_err(|error| anyhow!("{error}"))?;
    reply?;
    ensure!(slots.starts_with(&address_of(piece, at)), "slot {at} of piece {piece} is wrong");
    Ok(())
}
