//! Whatever a stranger offers as the identity of a key, looking for its keys ends, and finds only keys of that identity.
#![no_main]

use libfuzzer_sys::fuzz_target;
use weir_core::NvmeKey;
use weir_nvme::KeyIdentity;
use weir_tls::psk::{Hello, read_hello};

fuzz_target!(|input: (&str, &[u8])| {
    let (text, records) = input;
    let offered = if let Hello::Offers(offered) = read_hello(records) { offered } else { Vec::new() };
    assert!(offered.concat().len() <= records.len());
    for text in offered.iter().map(String::as_str).chain([text]) {
        let keys = KeyIdentity::parse(text).map(|it| it.keys(&NvmeKey([7; 32]))).unwrap_or_default();
        assert!(keys.iter().all(|key| key.identity == text));
        assert!(text.parse::<NvmeKey>().ok().is_none_or(|key| key.reveal() == text));
    }
});
