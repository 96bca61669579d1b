//! Whatever a client says, the handshake ends, and only an export that exists is opened.
#![no_main]

use std::pin::pin;

use arbitrary::Arbitrary;
use futures::future::{join3, select};
use libfuzzer_sys::fuzz_target;
use weir_core::Identity;
use weir_fuzz::{ignore, say};
use weir_nbd::{Catalog, ExportInfo, Unavailable, negotiate};
use weir_world::World;

#[derive(Arbitrary, Debug)]
enum Utterance<'a> {
    Flags(u8),
    Option { number: u8, body: &'a [u8] },
    Noise(&'a [u8]),
}

struct OneDisk;

impl Catalog for OneDisk {
    type Export = String;

    async fn names(&self, _: Option<&Identity>) -> Result<Vec<String>, Unavailable> {
        Ok(vec!["d".into()])
    }

    async fn find(&self, _: Option<&Identity>, name: &str) -> Result<(String, ExportInfo), Unavailable> {
        let info = ExportInfo { size_bytes: 1 << 20, is_read_only: false, offers_multi_conn: true };
        (name == "d").then(|| (name.into(), info)).ok_or(Unavailable::Unknown)
    }
}

fuzz_target!(|script: Vec<Utterance>| {
    let mut bytes = Vec::new();
    for utterance in script {
        match utterance {
            Utterance::Flags(flags) => bytes.extend([0, 0, 0, flags]),
            Utterance::Option { number, body } => {
                bytes.extend(
                    [b"IHAVEOPT\0\0\0", &[number][..], &(body.len() as u32).to_be_bytes(), body].concat(),
                );
            }
            Utterance::Noise(noise) => bytes.extend(noise),
        }
    }
    // Enough to complete any option that was begun, and then to be no option.
    bytes.resize(bytes.len() + (17 << 10), 0);

    let world = World::new(0);
    let host = world.host();
    let listener = host.listen("test:1").unwrap();
    let client = world.block_on(host.connect("test:1")).unwrap();
    let server = async {
        if let Ok(session) = negotiate(listener.accept().await.unwrap(), None, &OneDisk).await {
            assert_eq!(session.export, "d");
            assert!(session.dialect.structured_replies || !session.dialect.block_status);
        }
    };
    let client = join3(say(&*client, &bytes), ignore(client.clone()), std::future::pending::<()>());
    world.block_on(select(pin!(server), pin!(client)));
});
