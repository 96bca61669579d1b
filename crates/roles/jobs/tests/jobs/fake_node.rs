//! A node that keeps its pieces in memory, counts its reads, and misbehaves on request.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use weir_core::slot::{self, SLOT_BYTES};
use weir_core::{Heat, PieceId};
use weir_host::Host;
use weir_rpc::serve;
use weir_wire::node::{MAX_CALL_SLOTS, NodeCall, NodeError, Put, Read};

#[derive(Default)]
pub struct FakeNode {
    pub pieces: BTreeMap<PieceId, Vec<u8>>,
    unfinished: BTreeMap<PieceId, Vec<u8>>,
    pub heat: BTreeMap<PieceId, Vec<(u32, Heat)>>,
    pub reads: usize,
    /// The next reads and puts get these answers.
    pub refusals: Vec<NodeError>,
    /// Returns damaged slots as if they were good, as a bad network card would.
    pub is_careless: bool,
    /// Answers pings and nothing else.
    pub hangs: bool,
}

impl FakeNode {
    pub fn start(host: &Host, address: &str) -> Rc<RefCell<Self>> {
        let node = Rc::new(RefCell::new(Self::default()));
        let served = node.clone();
        let listener = host.listen(address).unwrap();
        host.spawn(serve(host.clone(), listener, move |call, slots| {
            served.borrow_mut().answer(call, &slots)
        }));
        node
    }

    fn answer(&mut self, call: NodeCall, slots: &[u8]) {
        match call {
            _ if self.hangs => {}
            NodeCall::Read(read, responder) => match self.read(read) {
                Ok(slots) => responder.reply_with(Ok(Default::default()), slots),
                Err(error) => responder.reply(Err(error)),
            },
            NodeCall::Put(put, responder) => responder.reply(self.put(put, slots)),
            NodeCall::TakeHeat(take, responder) => {
                responder.reply(self.heat.remove(&take.piece).unwrap_or_default())
            }
            _ => panic!("a job makes no other calls"),
        }
    }

    fn read(&mut self, Read { piece, at, count, promotion, .. }: Read) -> Result<Bytes, NodeError> {
        assert!((1..=MAX_CALL_SLOTS).contains(&count) && promotion.is_none());
        self.reads += 1;
        self.refusals.pop().map_or(Ok(()), Err)?;
        let whole = self.pieces.get(&piece).ok_or(NodeError::Absent)?;
        let bytes = at as usize * SLOT_BYTES..(at + count) as usize * SLOT_BYTES;
        let slots = whole.get(bytes).ok_or(NodeError::Short { slots: slot::count(whole) })?;
        match slot::first_damaged(slots) {
            Some(within) if !self.is_careless => Err(NodeError::Damaged { at: at + within as u32 }),
            _ => Ok(Bytes::copy_from_slice(slots)),
        }
    }

    fn put(&mut self, put: Put, slots: &[u8]) -> Result<(), NodeError> {
        self.refusals.pop().map_or(Ok(()), Err)?;
        let mut whole = self.unfinished.remove(&put.piece).unwrap_or_default();
        assert_eq!((slot::count(&whole), slot::first_damaged(slots)), (put.at, None));
        assert!(slot::count(slots) <= MAX_CALL_SLOTS);
        assert!(put.heat.is_empty() || put.heat.len() == slot::count(slots) as usize);
        whole.extend_from_slice(slots);
        assert_eq!(put.last, slot::count(&whole) == put.capacity_slots);
        let warm = (put.at..).zip(put.heat).filter(|&(_, heat)| heat > Heat::COLD);
        self.heat.entry(put.piece).or_default().extend(warm);
        if put.last { &mut self.pieces } else { &mut self.unfinished }.insert(put.piece, whole);
        Ok(())
    }
}
