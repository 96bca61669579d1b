//! Holds every call and reply to the samples of each version.

use weir_core::{Codec, Scheme};
use weir_samples::Samples;

use crate::rpc::frame::Kind;
use crate::rpc::{Addressee, Call, Destination, Visitor};
use crate::status::Counters;

/// Counters after these first ones may be added at any time.
const COUNTERS_OF_THE_FIRST_RELEASE: usize = 19;

impl Visitor for Samples {
    fn call<C: Call>(&mut self) {
        if self.of::<C>(&format!("call {}", C::METHOD)) {
            self.of::<C::Reply>(&format!("reply {}", C::METHOD));
        }
    }
}

#[test]
fn formats_match_their_samples() {
    weir_samples::check("wire", |samples| {
        crate::visit_calls(samples);
        samples.of::<Destination>("relay");
        if samples.version() >= 9 {
            samples.of::<Addressee>("addressee");
        }
        if samples.version() >= 10 {
            samples.of::<crate::turns::Preface>("preface");
        }
        // Layouts and policies have fixed examples, which take only one variant of these.
        samples.of::<Scheme>("scheme");
        samples.of::<Codec>("codec");
        let counters = Counters::default().by_name().take(COUNTERS_OF_THE_FIRST_RELEASE);
        samples.fact(&format!("counters {:?}", Vec::from_iter(counters.map(|(name, _)| name))));
        samples.fact(&format!("kinds of frame {:?}", Kind::ALL.map(|kind| (kind as u8, kind))));
    });
}
