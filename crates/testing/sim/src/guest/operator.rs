//! What an operator can ask of a cluster about a volume whose content is followed.

use std::rc::Rc;

use weir_commands::volumes::{CreateVolumes, DeleteVolumes, VolumeReport};
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;

use crate::{Cluster, Volume};

impl Cluster {
    pub fn create_volume(&self, name: &str, blocks: u32, policy: Policy, shared: bool) -> Rc<Volume> {
        let host = self.world.host();
        let size_bytes = u64::from(blocks) * BLOCK_BYTES as u64;
        let create = CreateVolumes {
            request: host.random(),
            names: vec![name.into()],
            size_bytes,
            policy,
            shared,
            tenant: None,
            cell: None,
            stays_uncompressed: Default::default(),
            flash: Default::default(),
            filled_by: Default::default(),
        };
        self.ask_front(&create).expect("a volume that the cluster can hold");
        Rc::new(Volume::new(&self.timeline, name, blocks, policy, shared))
    }

    pub fn delete_volume(&self, volume: &Volume) {
        // A repeat finds it gone, so only the list tells whether it worked.
        let outcome = self.ask_front(&DeleteVolumes {
            names: vec![volume.name.clone()],
            force: true,
            seen: Default::default(),
        });
        assert!(self.volumes().iter().all(|left| left.info.name != volume.name), "{outcome:?}");
    }

    pub fn report_on(&self, volume: &Volume) -> VolumeReport {
        self.volumes()
            .into_iter()
            .find(|report| report.info.name == volume.name)
            .expect("a volume that exists")
    }
}
