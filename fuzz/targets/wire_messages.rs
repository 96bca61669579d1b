//! Every call and reply of every service: what decodes can be passed on, and means the same there.
#![no_main]

use libfuzzer_sys::fuzz_target;
use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_core::compat::encode;
use weir_rpc::{Call, Visitor, frame};

struct Message<'a> {
    method: u16,
    is_reply: bool,
    bytes: &'a [u8],
}

impl Visitor for Message<'_> {
    fn call<C: Call>(&mut self) {
        match (self.method == C::METHOD, self.is_reply) {
            (true, false) => pass_on::<C>(self.bytes),
            (true, true) => pass_on::<C::Reply>(self.bytes),
            (false, _) => {}
        }
    }
}

fn pass_on<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    if let Ok(message) = frame::decode::<T>(bytes) {
        let sent = encode(&message);
        assert_eq!(encode(&frame::decode::<T>(&sent).unwrap()), sent);
    }
}

fuzz_target!(|input: (u16, bool, &[u8])| {
    let (method, is_reply, bytes) = input;
    weir_commands::visit_calls(&mut Message { method, is_reply, bytes });
});
