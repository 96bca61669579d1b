//! Whatever a client says, the handshake ends, and only an export and bitmaps that exist are opened.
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
    Contexts { select: bool, export: &'a str, queries: Vec<Query<'a>> },
    Noise(&'a [u8]),
}

#[derive(Arbitrary, Debug)]
enum Query<'a> {
    Allocation,
    Bitmap(&'a str),
    Other(&'a str),
}

fn counted(text: &str) -> Vec<u8> {
    [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat()
}

fn option(number: u8, body: &[u8]) -> Vec<u8> {
    [b"IHAVEOPT\0\0\0", &[number][..], &(body.len() as u32).to_be_bytes(), body].concat()
}

struct OneDisk;

impl Catalog for OneDisk {
    type Export = String;
    /// It is the export for which it was found.
    type Bitmap = String;

    async fn names(&self, _: Option<&Identity>) -> Result<Vec<String>, Unavailable> {
        Ok(vec!["d".into()])
    }

    async fn find(&self, _: Option<&Identity>, name: &str) -> Result<(String, ExportInfo), Unavailable> {
        let info = ExportInfo { size_bytes: 1 << 20, is_read_only: false, offers_multi_conn: true };
        (name == "d").then(|| (name.into(), info)).ok_or(Unavailable::Unknown)
    }

    async fn bitmap_names(&self, _: Option<&Identity>, _: &str) -> Vec<String> {
        vec!["a".into()]
    }

    async fn find_bitmap(&self, _: Option<&Identity>, of: &str, name: &str) -> Result<String, Unavailable> {
        (name.len() == 1).then(|| of.into()).ok_or(Unavailable::Unknown)
    }
}

fuzz_target!(|script: Vec<Utterance>| {
    let mut bytes = Vec::new();
    for utterance in script {
        match utterance {
            Utterance::Flags(flags) => bytes.extend([0, 0, 0, flags]),
            Utterance::Option { number, body } => bytes.extend(option(number, body)),
            Utterance::Contexts { select, export, queries } => {
                let mut body = [counted(export), (queries.len() as u32).to_be_bytes().into()].concat();
                body.extend(queries.iter().flat_map(|query| match query {
                    Query::Allocation => counted("base:allocation"),
                    Query::Bitmap(name) => counted(&format!("qemu:dirty-bitmap:{name}")),
                    Query::Other(text) => counted(text),
                }));
                bytes.extend(option(if select { 10 } else { 9 }, &body));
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
            assert!(session.dialect.structured_replies || session.dialect.contexts().count() == 0);
            assert_eq!(session.bitmaps, vec!["d"; session.dialect.bitmaps.into()]);
        }
    };
    let client = join3(say(&*client, &bytes), ignore(client.clone()), std::future::pending::<()>());
    world.block_on(select(pin!(server), pin!(client)));
});
