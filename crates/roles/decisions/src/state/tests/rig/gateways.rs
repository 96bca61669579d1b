//! The calls that the rig's gateways make.

use weir_commands::volumes::CreateVolumes;
use weir_core::compat::Software;
use weir_core::size::GIB;
use weir_core::*;
use weir_wire::AdminError;
use weir_wire::control::*;
use weir_wire::node::Holding;
use weir_wire::types::writers::ConnectionId;
use weir_wire::types::{Counters, Extent};

use super::{Owned, Rig, SLOTS};
use crate::extents::slots;

impl Rig {
    pub fn join(&mut self, name: &str) -> SessionId {
        let session = self
            .cell
            .join(Join {
                software: Software::default(),
                name: name.into(),
                address: name.into(),
                client_address: String::new(),
                seen: None,
                succession: Default::default(),
            })
            .unwrap();
        self.gateways.insert(session, (None, Vec::new()));
        self.renew(session).unwrap();
        session
    }

    pub fn renewal_call(&self, session: SessionId) -> Renew {
        let cursor = self.gateways.get(&session).and_then(|gateway| gateway.0);
        let counters = Counters::default();
        Renew {
            flash: Default::default(),
            session,
            seen: None,
            cursor,
            counters,
            latencies: Box::default(),
            garbage: vec![],
            dying: vec![],
            waits: vec![],
            has_codes: Default::default(),
            activity: vec![],
            tallies: Default::default(),
            shut_outs: vec![],
            in_use: Default::default(),
            unreached_nodes: Default::default(),
            late_nodes: Default::default(),
            hot_extents: Default::default(),
            takes_short_lease: Default::default(),
            dead_runs: Default::default(),
            relies_on: Default::default(),
            portal: Default::default(),
            credit: Default::default(),
        }
    }

    pub fn renew(&mut self, session: SessionId) -> Result<(), Refusal> {
        let lease = self.cell.renew(self.renewal_call(session))?;
        let (cursor, notifications) = self.gateways.entry(session).or_default();
        let renewal = self.cell.renewal(session, *cursor, Default::default(), lease)?;
        *cursor = Some(renewal.cursor);
        for notification in &renewal.notifications {
            if let &Notification::ListClients(poll, ..) = notification {
                self.cell.note_clients(ReportClients { session, poll, clients: Vec::new() });
            }
        }
        notifications.extend(renewal.notifications);
        Ok(())
    }

    pub fn create(&mut self, name: &str, policy: Policy) -> Result<VolumeId, AdminError> {
        self.last_number += 1;
        let (request, names) = (self.last_number, vec![name.into()]);
        self.cell.create_volumes(CreateVolumes {
            request,
            names,
            size_bytes: GIB,
            policy,
            shared: false,
            tenant: None,
            cell: None,
            stays_uncompressed: Default::default(),
            flash: Default::default(),
            filled_by: Default::default(),
        })?;
        Ok(self.cell.lookup(&Lookup::of(name)).unwrap().info.id)
    }

    pub fn claim(&mut self, session: SessionId, volume: VolumeId, writer: Option<ConnectionId>) -> Claimed {
        let claimed = self
            .cell
            .claim(Claim { session, volume, held: None, seen: None, writer, claimant: Default::default() })
            .unwrap();
        self.flush();
        claimed
    }

    pub fn take_over(&mut self, session: SessionId, volume: VolumeId, writer: Option<ConnectionId>) -> Owned {
        if !self.cell.is_validated() {
            self.hear_nodes();
        }
        match self.claim(session, volume, writer) {
            Claimed::Granted(attachment) => Owned { volume, epoch: attachment.epoch },
            other => panic!("not granted: {other:?}"),
        }
    }

    /// A volume named `v`, owned by a gateway named `g0`.
    pub fn attach(&mut self, policy: Policy) -> (SessionId, Owned) {
        let (session, volume) = (self.join("g0"), self.create("v", policy).unwrap());
        (session, self.take_over(session, volume, None))
    }

    pub fn open_call(&mut self, Owned { volume, epoch }: Owned, purpose: Purpose) -> Open {
        self.last_number += 1;
        let (number, garbage) = (ExtentNumber(self.last_number), self.cell.volumes[volume].record.garbage);
        Open {
            volume,
            epoch,
            number,
            purpose,
            slots: SLOTS,
            waiting_slots: 0,
            avoid: vec![],
            lagging: vec![],
            apart_from: Default::default(),
            checkpoint_slots: Default::default(),
            notes: Default::default(),
            garbage,
        }
    }

    /// Opens an extent, and fills its pieces on the nodes that are alive.
    pub fn open(&mut self, owned: Owned, purpose: Purpose) -> Option<(Extent, Grade)> {
        let call = self.open_call(owned, purpose);
        self.open_as(call)
    }

    pub fn open_as(&mut self, call: Open) -> Option<(Extent, Grade)> {
        let opened = self.cell.open(call).unwrap();
        // A tick would do this, and the rig can fill a whole cell between two.
        self.cell.space.count_promises(&self.cell.volumes);
        self.flush();
        let Opened::Extent { extent, grade, .. } = opened else { return None };
        let slots = extent.layout.scheme().piece_slots(slots(&extent));
        for &Piece { id: piece, node } in extent.layout.pieces() {
            let node = &mut self.nodes[node.0 as usize];
            if node.is_alive {
                node.pieces.insert(piece, Holding { piece, slots, reserved_slots: slots, damaged: false });
            }
        }
        Some((extent, grade))
    }

    pub fn seal(
        &mut self,
        Owned { volume, epoch }: Owned,
        number: ExtentNumber,
        slots: u32,
    ) -> Result<(), Refusal> {
        let garbage = self.cell.volumes[volume].record.garbage;
        self.cell.seal(Seal { volume, epoch, lengths: vec![(number, slots)], garbage })?;
        self.flush();
        Ok(())
    }

    pub fn write(&mut self, owned: Owned, extents: usize) -> Vec<Extent> {
        let mut write_one = |_| {
            let (extent, _) = self.open(owned, Purpose::Writes).unwrap();
            self.seal(owned, extent.number, slots(&extent)).unwrap();
            extent
        };
        (0..extents).map(&mut write_one).collect()
    }

    /// Writes new blocks for as long as they are taken. Returns their bytes.
    pub fn fill(&mut self, owned: Owned) -> u64 {
        let mut bytes = 0;
        while let Some((extent, grade)) = self.open(owned, Purpose::Writes) {
            let slots = if grade == Grade::NewBlocks { slots(&extent) } else { 0 };
            self.seal(owned, extent.number, slots).unwrap();
            if slots == 0 {
                break;
            }
            bytes += u64::from(slots) * slot::BLOCK_BYTES as u64;
        }
        bytes
    }

    pub fn commit_call(&mut self, Owned { volume, epoch }: Owned, delete: Vec<ExtentNumber>) -> Commit {
        self.last_number += 1;
        let (serial, checkpoint) = (self.last_number, self.last_number.to_le_bytes().into());
        Commit {
            volume,
            epoch,
            serial,
            checkpoint,
            delete,
            garbage: Garbage::exactly(0),
            stored_bytes: 0,
            holding: Default::default(),
        }
    }

    pub fn delete(&mut self, owned: Owned, numbers: Vec<ExtentNumber>) {
        let commit = self.commit_call(owned, numbers);
        self.cell.commit(commit).unwrap();
        self.flush();
    }
}
