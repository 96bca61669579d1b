//! Holds every call and reply to the samples of each version.

use weir_core::{Codec, Scheme};
use weir_rpc::frame::Kind;
use weir_rpc::{Addressee, Call, Destination, Visitor};
use weir_samples::Samples;
use weir_wire::types::Counters;

/// Counters after these first ones may be added at any time.
const COUNTERS_OF_THE_FIRST_RELEASE: usize = 19;

struct EachCall<'a>(&'a mut Samples);

impl Visitor for EachCall<'_> {
    fn call<C: Call>(&mut self) {
        if self.0.of::<C>(&format!("call {}", C::METHOD)) {
            self.0.of::<C::Reply>(&format!("reply {}", C::METHOD));
        }
    }
}

#[test]
fn formats_match_their_samples() {
    weir_samples::check("wire", |samples| {
        crate::visit_calls(&mut EachCall(samples));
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
