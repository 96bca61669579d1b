//! What the dashboard shows of each volume. Anybody may read it, so it has no attachment's identifier.

use serde::Serialize;
use weir_commands::volumes::VolumeReport;
use weir_wire::types::usage::Usage;

const MAX_LISTED: usize = 10_000;

#[derive(Serialize)]
pub struct Volumes {
    count: usize,
    listed: Vec<Volume>,
}

#[derive(Serialize)]
struct Volume {
    name: String,
    tenant: Option<String>,
    size_bytes: u64,
    stored_bytes: u64,
    ops_per_second: f32,
    bytes_per_second: f32,
    /// These are zero while there are no such requests.
    read_p99_seconds: f32,
    write_p99_seconds: f32,
    is_capped: bool,
    /// This and the next two are gateways' names.
    owner: Option<String>,
    attached_at: Option<String>,
    migrating_to: Option<String>,
    snapshots: u64,
    snapshot_raw_bytes: u64,
    origin: Option<String>,
}

impl Volumes {
    pub fn busiest_of(reports: Vec<VolumeReport>) -> Self {
        let (count, mut listed) = (reports.len(), reports.into_iter().map(Volume::from).collect::<Vec<_>>());
        listed.sort_by(|a, b| b.ops_per_second.total_cmp(&a.ops_per_second));
        listed.truncate(MAX_LISTED);
        Self { count, listed }
    }
}

impl From<VolumeReport> for Volume {
    fn from(mut report: VolumeReport) -> Self {
        let Usage { reads, writes, capped_share, .. } = report.usage.unwrap_or_default();
        Self {
            name: report.info.name,
            tenant: report.info.tenant,
            size_bytes: report.info.size_bytes,
            stored_bytes: report.stored_bytes,
            ops_per_second: reads.ops_per_second + writes.ops_per_second,
            bytes_per_second: reads.bytes_per_second + writes.bytes_per_second,
            read_p99_seconds: reads.p99_ms / 1000.0,
            write_p99_seconds: writes.p99_ms / 1000.0,
            is_capped: capped_share > 0.0,
            owner: report.owner,
            attached_at: report.attachments.holder.map(|attachment| attachment.gateway),
            migrating_to: report.attachments.successors.pop().map(|attachment| attachment.gateway),
            snapshots: report.snapshots,
            snapshot_raw_bytes: report.snapshot_raw_bytes,
            origin: report.origin,
        }
    }
}
