//! Attaches and detaches a volume as a cloud's control plane would, and notes what it has been promised.

use std::rc::Rc;
use std::time::Duration;

use weir_commands::admin::{DescribeVolume, Fence};
use weir_commands::volumes::{AttachMode, AttachmentChange, ChangeAttachments};
use weir_core::compat::{Added, ClusterVersion, Gate};
use weir_host::Host;
use weir_wire::Controllers;
use weir_wire::types::writers::{Attachment, AttachmentId, parse_export_name};

use super::Volume;
use crate::{Cluster, Machine};

const BETWEEN_TRIES: Duration = Duration::from_millis(50);

/// How a client reaches a volume.
#[derive(Clone, Debug)]
pub struct Uri {
    pub gateway: usize,
    pub export: String,
    /// Each attachment has a higher generation than all before it. So has the plain name, after each detach.
    pub(super) generation: u64,
    pub(super) accepts_late_writes: bool,
}

impl Uri {
    fn attachment(&self) -> AttachmentId {
        parse_export_name(&self.export)
            .and_then(|(_, anchor)| anchor?.attachment())
            .expect("it is an attachment's URI")
    }

    pub fn nqn(&self) -> String {
        self.attachment().nqn()
    }
}

pub struct Orchestrator {
    host: Host,
    controllers: Rc<Controllers>,
    volume: Rc<Volume>,
}

impl Cluster {
    /// The volume must be in the first cell.
    pub fn orchestrator_of(&self, volume: &Rc<Volume>) -> Orchestrator {
        self.orchestrator_in(0, volume)
    }

    pub fn orchestrator_in(&self, cell: usize, volume: &Rc<Volume>) -> Orchestrator {
        Orchestrator {
            host: self.world.host(),
            controllers: self.cells[cell].clone(),
            volume: volume.clone(),
        }
    }
}

impl Orchestrator {
    /// Returns None if the controller refuses.
    pub async fn attach(&self, gateway: usize, mode: AttachMode) -> Option<Uri> {
        self.attach_with(gateway, mode, false).await
    }

    pub async fn attach_with(
        &self,
        gateway: usize,
        mode: AttachMode,
        accepts_late_writes: bool,
    ) -> Option<Uri> {
        self.make(self.draw_attachment(gateway, accepts_late_writes), gateway, mode).await
    }

    /// Returns a URI for each of the `gateways`, of which the first is preferred.
    pub async fn attach_over_nvme(&self, gateways: &[usize], mode: AttachMode) -> Option<Vec<Uri>> {
        let each = |name: fn(Machine) -> String, gateways: &[usize]| {
            let names = gateways.iter().map(|&gateway| name(Machine::Gateway(gateway)));
            Added::if_switched_on(ClusterVersion::OF_THIS_RELEASE, names.collect())
        };
        let (standbys, portals) =
            (each(|it| it.to_string(), &gateways[1..]), each(Machine::nvme_address, gateways));
        let attachment = Attachment { standbys, portals, ..self.draw_attachment(gateways[0], false) };
        let first = self.make(attachment, gateways[0], mode).await?;
        Some(gateways.iter().map(|&gateway| Uri { gateway, ..first.clone() }).collect())
    }

    /// A host that is refused for good deletes its path, so no passing trouble may lead to that.
    pub(super) async fn check_has_ended(&self, uri: &Uri) {
        let report = self.controllers.call(&DescribeVolume { name: self.volume.name.clone() }).await;
        let is_attached = report.is_some_and(|report| report.attachments.has(uri.attachment()));
        assert!(!is_attached, "g{} has refused {} for good, which has not ended", uri.gateway, uri.export);
    }

    fn draw_attachment(&self, gateway: usize, accepts_late_writes: bool) -> Attachment {
        let (id, gateway) = (AttachmentId(self.host.random()), Machine::Gateway(gateway).to_string());
        Attachment::at(id, gateway, String::new(), accepts_late_writes)
    }

    async fn make(&self, attachment: Attachment, gateway: usize, mode: AttachMode) -> Option<Uri> {
        let (export, accepts_late_writes) =
            (attachment.export_name(&self.volume.name), attachment.accepts_late_writes());
        let generation = self.change(AttachmentChange::Attach(attachment, mode)).await?;
        if mode != AttachMode::Migrate && !self.volume.shared {
            self.volume.end_generations_before(generation);
        }
        Some(Uri { gateway, export, generation, accepts_late_writes })
    }

    /// Returns None if the controller refuses, as it does if another change came in between.
    pub async fn detach(&self) -> Option<()> {
        self.volume.note_detachment(self.change(AttachmentChange::Detach).await?);
        Some(())
    }

    /// Ends one attachment of a shared volume. Returns None if the controller refuses.
    pub async fn detach_one(&self, uri: &Uri) -> Option<()> {
        self.change(AttachmentChange::DetachOne(Gate::ALWAYS, uri.attachment())).await?;
        self.volume.end_sharer(uri.generation);
        Some(())
    }

    /// Makes an attachment that can write at once, whatever others the volume has.
    pub async fn attach_regardless(&self, gateway: usize) -> Option<Uri> {
        self.attach(gateway, if self.volume.shared { AttachMode::Exclusive } else { AttachMode::Force }).await
    }

    /// Leaves the volume with no attachment, whatever calls of other orchestrators are still on their way.
    pub async fn detach_for_good(&self) {
        while self.attach_regardless(0).await.is_none() || self.detach().await.is_none() {
            self.host.sleep(BETWEEN_TRIES).await;
        }
    }

    async fn change(&self, change: AttachmentChange) -> Option<u64> {
        let report = self.controllers.call(&DescribeVolume { name: self.volume.name.clone() }).await?;
        let call =
            ChangeAttachments { volume: report.info.id, revision: report.attachments.revision, change };
        tracing::info!(volume = self.volume.name, ?call);
        while self.controllers.call(&call).await.ok()? == Fence::Pending {
            self.host.sleep(BETWEEN_TRIES).await;
        }
        Some(call.revision + 1)
    }
}
