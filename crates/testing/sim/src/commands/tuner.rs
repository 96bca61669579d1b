//! Changes the caps, the size, the reservation and the class of flash of a volume that is under load.

use std::cell::Cell;
use std::num::NonZero;
use std::rc::Rc;

use rand::Rng;
use rand::rngs::SmallRng;
use weir_admin::caps::CapsChange;
use weir_admin::{Client, Named};
use weir_core::FlashClass;
use weir_core::size::MIB;
use weir_wire::ErrorCode;

use super::Operator;
use crate::Volume;
use crate::guest::registers::bytes_of_blocks;
use crate::random_choices::RandomChoices;

/// These hold up a burst for longer than some clients wait, and a check's few requests hardly at all.
pub(super) fn random_caps(rng: &mut SmallRng) -> CapsChange {
    let (ops, bytes) = (rng.one_of([0, 100, 2000]), rng.one_of([0, 2 * MIB, 64 * MIB]));
    CapsChange {
        ops_per_second: Some(NonZero::new(ops)),
        bytes_per_second: Some(NonZero::new(bytes)),
        burst_seconds: Some(NonZero::new(rng.one_of([0, 0, 2])).filter(|_| ops + bytes > 0)),
    }
}

pub(crate) fn random_flash_class(rng: &mut SmallRng) -> FlashClass {
    rng.one_of([FlashClass::Auto, FlashClass::Auto, FlashClass::Always, FlashClass::Never])
}

pub(super) async fn tune(operator: Operator, volume: Rc<Volume>, is_stopping: Rc<Cell<bool>>) {
    let (rng, named) = (&mut operator.host.rng(), &Named::from(&volume.name));
    let mut blocks = volume.present_blocks();
    let grow = async |blocks: u32| {
        let what = format!("grow {} to {blocks} blocks", volume.name);
        let unless_rolled_back =
            async |it: &Client| match it.grow_volume(named, bytes_of_blocks(blocks)).await {
                Err(why) if why.code == ErrorCode::VolumeChanged && volume.may_share_blocks() => Ok(()),
                Err(why) if why.code == ErrorCode::NoFlash => {
                    it.set_flash_class(named, FlashClass::Auto).await?;
                    it.grow_volume(named, bytes_of_blocks(blocks)).await.map(drop)
                }
                outcome => outcome.map(drop),
            };
        operator.insist(&what, unless_rolled_back).await;
        volume.grown_to.update(|before| before.and(Some(blocks.min(volume.blocks))));
    };
    while !is_stopping.get() {
        match rng.random_range(0..4) {
            0 => _ = operator.client.cap_volume(named, random_caps(rng)).await,
            1 => {
                let bytes = bytes_of_blocks(rng.one_of([0, blocks / 4, blocks]));
                _ = operator.client.reserve_space(named, bytes).await;
            }
            2 => _ = operator.client.set_flash_class(named, random_flash_class(rng)).await,
            _ => {
                blocks += rng.random_range(1..=volume.blocks.div_ceil(8));
                grow(blocks).await;
                volume.ask_for_burst();
            }
        }
        operator.rest().await;
    }
    grow(blocks.max(volume.blocks)).await;
    operator.insist("lift a reservation", async |it| it.reserve_space(named, 0).await).await;
}
