//! A fake controller, on a thread of its own.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc;
use std::time::Duration;

use weir_commands::health_report::{HealthReport, Monitor, RoleMetrics, UsageReport, Use, VolumeUse};
use weir_commands::status::{ClientLoad, NodeReport, NodeSpace, SpaceReport, Status};
use weir_core::size::TIB;
use weir_core::{Identity, Role};
use weir_observe::{Dashboard, Subject};
use weir_tls::Authority;
use weir_wire::types::disk::{DiskReport, DiskState, ErrorCounts, Tier};
use weir_wire::types::latency::Latencies;
use weir_wire::types::{Counters, NodeLoad, NodeState};

pub const TEST_TIMEOUT: Duration = Duration::from_secs(120);
pub const HOSTILE: &str = "<img src=x onerror=alert(1)>\"\\\n</script>";

pub fn serve(read: impl Fn() -> HealthReport + Send + 'static) -> SocketAddr {
    serve_with(Dashboard::OwnCell("127.0.0.1:1".into()), read)
}

pub fn serve_with(dashboard: Dashboard, read: impl Fn() -> HealthReport + Send + 'static) -> SocketAddr {
    let (tell, told) = mpsc::channel();
    std::thread::spawn(move || {
        weir_linux::run(async |host| {
            let (identity, lifetime) = (Identity::new(Role::Controller, "c0").unwrap(), 100 * TEST_TIMEOUT);
            let credentials = Authority::create(lifetime).unwrap().issue(&identity, &[], lifetime).unwrap();
            let host = weir_tls::secure(&host, credentials).unwrap();
            let monitor = Monitor::default();
            monitor.attach(read);
            monitor.attach_expiries(|| {
                [90, 60].map(|left| weir_core::Expiry::new("api 'a0'".into(), 3600, left)).into()
            });
            monitor.attach_usage(|| {
                let volume =
                    VolumeUse { name: "disk".into(), tenant: Some(HOSTILE.into()), used: Use::default() };
                Some(UsageReport {
                    volumes: vec![volume],
                    tenants: [(HOSTILE.into(), Use::default())].into(),
                })
            });
            let subject = Subject { role: "controller", name: "c0".into(), dashboard };
            tell.send(weir_observe::start(&host, "127.0.0.1:0", subject, &monitor).unwrap()).unwrap();
            std::future::pending::<()>().await
        })
    });
    told.recv().unwrap()
}

pub fn active(status: &Status) -> HealthReport {
    HealthReport { not_ready_reason: None, figures: RoleMetrics::Active(Box::new(status.clone())) }
}

/// Sends a request, and returns the status code and the body.
pub fn request(address: SocketAddr, method_and_path: &str) -> (u16, String) {
    let (mut stream, mut reply) = (TcpStream::connect(address).unwrap(), String::new());
    stream.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
    stream.write_all(format!("{method_and_path} HTTP/1.1\r\nHost: weir\r\n\r\n").as_bytes()).unwrap();
    stream.read_to_string(&mut reply).unwrap();
    (reply[9..12].parse().unwrap(), reply.split_once("\r\n\r\n").unwrap().1.into())
}

/// A busy cluster with Harrowgate's mix of sizes, a quarter of the way through rebuilding n5.
pub fn status(nodes: usize) -> Status {
    let mix = [(10, 4), (8, 8), (8, 12), (6, 16), (7, 24), (4, 32), (21, 48)];
    let sizes: Vec<u64> = mix.into_iter().flat_map(|(count, tib)| vec![tib * TIB; count]).collect();
    let mut latencies = Latencies::default();
    for micros in 200..3000 {
        latencies.reads.record(Duration::from_micros(micros));
        latencies.writes.record(Duration::from_micros(2 * micros));
    }
    let counters =
        Counters { client_read_bytes: 11 << 20, client_written_bytes: 11 << 20, ..Counters::default() };
    let mut status = Status {
        active_controller: "c0".into(),
        free_bytes: [("2".into(), 3 * nodes as u64 * TIB), ("3".into(), 2 * nodes as u64 * TIB)].into(),
        space: [("3".into(), SpaceReport::default())].into(),
        degraded_bytes: 3 * TIB,
        repaired_bytes: TIB,
        credit_bytes: Default::default(),
        unrepairable_bytes: Default::default(),
        redundancy_bound_seconds: 2881,
        load: ClientLoad::over(Duration::from_millis(20), latencies.clone(), counters),
        latencies,
        volumes: 3000,
        gateways: vec!["g0".into()],
        nodes: (0..nodes).map(|index| node(index, sizes[index * 9 % sizes.len()])).collect(),
        ..Status::default()
    };
    status.nodes[5].state = NodeState::Lost;
    status
}

fn node(index: usize, capacity_bytes: u64) -> NodeReport {
    let (per_cent, wobble) = (capacity_bytes / 100, (index % 11) as u64);
    let space = NodeSpace {
        copied_bytes: 14 * per_cent,
        striped_bytes: (30 + wobble) * per_cent,
        garbage_bytes: 6 * per_cent,
        free_bytes: (36 - wobble) * per_cent,
        reserve_bytes: 4 * per_cent,
        headroom_bytes: 7 * per_cent,
        stranded_bytes: 3 * per_cent,
    };
    NodeReport {
        name: format!("n{index}"),
        domain: format!("n{index}"),
        state: NodeState::Up,
        draining: false,
        maintenance_seconds: None,
        incarnation: Default::default(),
        spindles: 1,
        capacity_bytes,
        used_bytes: space.copied_bytes + space.striped_bytes + space.garbage_bytes,
        striped_bytes: space.striped_bytes,
        flash_bytes: capacity_bytes / 20,
        disks: vec![DiskReport {
            path: "/dev/sdb".into(),
            identity: 1,
            tier: Tier::Slow,
            state: if index == 1 { DiskState::Failed("worn out".into()) } else { DiskState::Active },
            size_bytes: capacity_bytes,
            used_bytes: 0,
            opening: 1,
            errors: ErrorCounts { checksum: 46, ..ErrorCounts::default() },
            read_bytes: 0,
            written_bytes: 0,
            busy_share: 0.2,
            latency_seconds: Default::default(),
        }],
        load: NodeLoad { reads_per_second: 900.0, flash_hit_ratio: 0.984375, ..NodeLoad::default() },
        space: [("2".into(), space), ("3".into(), space)].into(),
    }
}
