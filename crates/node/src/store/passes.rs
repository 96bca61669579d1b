//! Reads that wait for a spindle. One that lies near another joins it, and both are served by one longer access.
//!
//! An idle spindle is not affected. It is for crowds, such as a dead node's readers arriving at the other copies of
//! a few hot extents: the longer the queue, the more of it shares a seek.

use std::cell::{Cell, RefCell};
use std::io;
use std::ops::Range;
use std::rc::{Rc, Weak};

use bytes::BytesMut;
use tokio::sync::oneshot;
use weir_wire::node::Class;

use crate::device::{Access, Device};

/// A spindle passes over this much in half the time of a seek.
const MAX_GAP_BYTES: u64 = 720 << 10;
const MAX_PASS_BYTES: u64 = 2 << 20;

/// Those of one spindle that have not begun.
#[derive(Default)]
pub struct Passes(RefCell<Vec<Weak<Pass>>>);

struct Pass {
    class: Class,
    access: Cell<Access>,
    riders: RefCell<Vec<(Access, oneshot::Sender<BytesMut>)>>,
}

impl Passes {
    /// `read` does the real I/O, perhaps of more than is `wanted`.
    pub async fn read(
        &self,
        device: &Device,
        class: Class,
        wanted: Access,
        read: impl AsyncFn(Access) -> io::Result<BytesMut>,
    ) -> io::Result<BytesMut> {
        // If the pass fails, each reader finds out for itself whether the fault lies in its own bytes.
        if let Some(ride) = self.join(device, class, wanted)
            && let Ok(bytes) = ride.await
        {
            return Ok(bytes);
        }
        let pass = Rc::new(Pass { class, access: wanted.into(), riders: RefCell::default() });
        self.0.borrow_mut().push(Rc::downgrade(&pass));
        let begin = async {
            self.0
                .borrow_mut()
                .retain(|other| other.upgrade().is_some_and(|other| !Rc::ptr_eq(&other, &pass)));
            read(pass.access.get()).await
        };
        let outcome = device.access(class, wanted, begin).await;
        let riders = pass.riders.take();
        if riders.is_empty() {
            return outcome;
        }
        let Ok(all) = outcome else {
            drop(riders);
            return device.access(class, wanted, read(wanted)).await;
        };
        let share = |part: Access| BytesMut::from(&all[within(pass.access.get(), part)]);
        riders.into_iter().for_each(|(part, rider)| _ = rider.send(share(part)));
        Ok(share(wanted))
    }

    fn join(&self, device: &Device, class: Class, wanted: Access) -> Option<oneshot::Receiver<BytesMut>> {
        let passes = self.0.borrow();
        passes.iter().filter_map(Weak::upgrade).filter(|pass| pass.class == class).find_map(|pass| {
            let wider = bridge(pass.access.get(), wanted)?;
            device.widen(class, pass.access.get(), wider).then(|| {
                let (rider, ride) = oneshot::channel();
                pass.access.set(wider);
                pass.riders.borrow_mut().push((wanted, rider));
                ride
            })
        })
    }
}

/// The access that covers both, if that is cheaper than two.
fn bridge(one: Access, other: Access) -> Option<Access> {
    let offset = one.offset.min(other.offset);
    let bytes = (one.offset + one.bytes).max(other.offset + other.bytes) - offset;
    let is_worth_it = bytes <= MAX_PASS_BYTES.min(one.bytes + other.bytes + MAX_GAP_BYTES);
    is_worth_it.then(|| Access::at(offset, bytes as usize))
}

fn within(whole: Access, part: Access) -> Range<usize> {
    let start = (part.offset - whole.offset) as usize;
    start..start + part.bytes as usize
}
