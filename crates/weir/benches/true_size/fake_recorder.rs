//! A fake node's copy of the metadata, which follows the real rules and lies in memory.

use bytes::Bytes;
use weir_host::Instant;
use weir_wire::recorder::{
    Canvass, Delegate, Holder, HolderRun, Kept, Recorder, RecorderCall, Target, Write,
};

pub struct FakeRecorder {
    rules: Recorder,
    holder: Holder,
    copy: Vec<u8>,
    draft: Vec<u8>,
}

impl Default for FakeRecorder {
    fn default() -> Self {
        Self {
            rules: Recorder::new(Kept::default()),
            holder: Holder::new(HolderRun(0), Instant(0)),
            copy: Vec::new(),
            draft: Vec::new(),
        }
    }
}

impl FakeRecorder {
    pub fn copy_bytes(&self) -> u64 {
        self.copy.len() as u64
    }

    pub fn answer(&mut self, now: Instant, call: RecorderCall, payload: &[u8]) {
        match call {
            RecorderCall::Canvass(call, to) => to.reply(self.rules.canvass(now, &call)),
            RecorderCall::Record(call, to) => {
                let write = self.rules.record(now, &call, payload.len() as u64);
                to.reply(write.map(|write| self.write(write, payload)));
            }
            RecorderCall::Delegate(Delegate { gate, mandate, orders }, to) => {
                let promised = self.rules.canvass(now, &Canvass { gate, mandate: Some(mandate) });
                to.reply(promised.map(|_| self.holder.obey(now, orders)));
            }
            RecorderCall::RecallAll(_, to) => {
                self.holder.recall_all();
                to.reply(Ok(()));
            }
            RecorderCall::Extend(call, to) => to.reply(self.holder.extend(now, &call)),
            RecorderCall::FetchCopy(call, to) => match self.rules.fetch(&call) {
                Ok(()) => {
                    let bytes = &self.copy[call.at as usize..][..call.bytes as usize];
                    to.reply_with(Ok(()), Bytes::copy_from_slice(bytes));
                }
                refusal => to.reply(refusal),
            },
        }
    }

    fn write(&mut self, Write { target, at, is_labelled }: Write, payload: &[u8]) {
        let bytes = if target == Target::Copy { &mut self.copy } else { &mut self.draft };
        bytes.truncate(at as usize);
        bytes.extend_from_slice(payload);
        if is_labelled && target == Target::Draft {
            self.copy = std::mem::take(&mut self.draft);
        }
    }
}
