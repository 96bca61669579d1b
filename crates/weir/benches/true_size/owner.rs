//! The control calls of a gateway, with no data behind them.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, bail};
use weir_core::compat::Software;
use weir_core::{Epoch, ExtentNumber, SessionId, VolumeId};
use weir_host::Task;
use weir_wire::control::{
    Claim, Claimed, Commit, Garbage, Join, Open, Opened, Purpose, Release, Renew, Seal,
};
use weir_wire::types::ExtentState;

use crate::rig::Rig;

pub struct Session {
    id: SessionId,
    /// The longest time between two renewals. A lease survives a gap of nearly its own length.
    pub longest_gap: Rc<Cell<Duration>>,
    _renewals: Task,
}

impl Session {
    pub async fn join(rig: &Rc<Rig>) -> Result<Self> {
        let id = rig
            .controllers
            .call(&Join {
                software: Software::default(),
                name: "bench".into(),
                address: "none".into(),
                client_address: String::new(),
                seen: None,
                succession: Default::default(),
            })
            .await?;
        let longest_gap = Rc::<Cell<Duration>>::default();
        let (renewing, gap) = (rig.clone(), longest_gap.clone());
        let _renewals = rig.host.spawn_scoped(async move {
            let mut cursor = None;
            loop {
                let (seen, counters, latencies, garbage, dying, waits, activity) = Default::default();
                let renew = Renew {
                    flash: Default::default(),
                    session: id,
                    seen,
                    cursor,
                    counters,
                    latencies,
                    garbage,
                    dying,
                    waits,
                    activity,
                    tallies: Default::default(),
                    shut_outs: Vec::new(),
                    has_codes: Default::default(),
                    in_use: Default::default(),
                    unreached_nodes: Default::default(),
                    late_nodes: Default::default(),
                    hot_extents: Default::default(),
                    takes_short_lease: Default::default(),
                    dead_runs: Default::default(),
                    relies_on: Default::default(),
                    portal: Default::default(),
                    credit: Default::default(),
                };
                let started = renewing.host.now();
                cursor = renewing.controllers.call(&renew).await.ok().map(|renewal| renewal.cursor);
                gap.set(gap.get().max(renewing.host.now() - started));
            }
        });
        Ok(Self { id, longest_gap, _renewals })
    }

    pub async fn claim<'a>(&self, rig: &'a Rig, volume: VolumeId) -> Result<Owner<'a>> {
        let claim = Claim {
            session: self.id,
            volume,
            held: None,
            writer: None,
            seen: None,
            claimant: Default::default(),
        };
        loop {
            match rig.controllers.call(&claim).await? {
                Claimed::Granted(mut granted) => {
                    granted.complete(async |call| rig.controllers.call(&call).await).await?;
                    return Ok(Owner { rig, volume, epoch: granted.epoch, next: granted.next_extent });
                }
                Claimed::Wait => rig.host.sleep(Duration::from_millis(20)).await,
                other => bail!("a claim was not granted: {other:?}"),
            }
        }
    }
}

pub struct Owner<'a> {
    rig: &'a Rig,
    volume: VolumeId,
    epoch: Epoch,
    next: ExtentNumber,
}

impl Owner<'_> {
    /// Three changes: an extent is opened, sealed and deleted. Returns how long the opening took.
    pub async fn churn(&mut self) -> Result<Duration> {
        let (rig, volume, epoch, garbage) = (self.rig, self.volume, self.epoch, Garbage::exactly(0));
        let started = rig.host.now();
        let extent = loop {
            self.next.0 += 1;
            let (number, purpose) = (self.next, Purpose::Writes);
            let open = Open {
                volume,
                epoch,
                number,
                purpose,
                slots: u32::MAX,
                waiting_slots: 0,
                avoid: Vec::new(),
                lagging: Vec::new(),
                apart_from: Default::default(),
                checkpoint_slots: Default::default(),
                notes: Default::default(),
                garbage,
            };
            match rig.controllers.call(&open).await? {
                Opened::Extent { extent, .. } => break extent,
                Opened::Wait { .. }
                | Opened::Full { .. }
                | Opened::Nowhere { .. }
                | Opened::NotItsTurn { .. }
                | Opened::Withheld { .. } => rig.host.sleep(Duration::from_millis(5)).await,
            }
        };
        let took = rig.host.now() - started;
        let (ExtentState::Open { capacity_slots: slots, .. } | ExtentState::Sealed { slots }) = extent.state;
        rig.controllers
            .call(&Seal { volume, epoch, lengths: vec![(extent.number, slots / 2)], garbage })
            .await?;
        self.commit(vec![0; 40], vec![extent.number]).await?;
        Ok(took)
    }

    pub async fn commit(&self, checkpoint: Vec<u8>, delete: Vec<ExtentNumber>) -> Result<()> {
        let (volume, epoch, serial) = (self.volume, self.epoch, self.next.0);
        let commit = Commit {
            volume,
            epoch,
            serial,
            checkpoint,
            delete,
            garbage: Garbage::exactly(0),
            stored_bytes: 0,
            holding: Default::default(),
        };
        Ok(self.rig.controllers.call(&commit).await?)
    }

    pub async fn release(self) {
        self.rig.controllers.call(&Release { volume: self.volume, epoch: self.epoch }).await;
    }
}
