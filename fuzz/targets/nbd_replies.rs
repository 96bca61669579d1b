//! Whatever a server says before it hangs up, every request ends, and a read that succeeds has its length.
#![no_main]

use std::time::Duration;

use arbitrary::Arbitrary;
use futures::future::{join, join3};
use libfuzzer_sys::fuzz_target;
use weir_fuzz::{Splice, say};
use weir_nbd::Client;
use weir_world::World;

/// A greeting, the export's size and flags, and the end of the options.
const HANDSHAKE: &[u8] = b"NBDMAGICIHAVEOPT\0\x03\
    \0\x03\xe8\x89\x04\x55\x65\xa9\0\0\0\x07\0\0\0\x03\0\0\0\x0c\0\0\0\0\0\0\0\x10\0\0\0\x01\
    \0\x03\xe8\x89\x04\x55\x65\xa9\0\0\0\x07\0\0\0\x01\0\0\0\0";

#[derive(Arbitrary, Debug)]
enum Reply<'a> {
    Simple { cookie: u8, errno: u8 },
    Chunk { cookie: u8, is_last: bool, kind: u16, body: &'a [u8] },
    Noise(&'a [u8]),
}

impl Reply<'_> {
    fn bytes(&self) -> Vec<u8> {
        let wide = |cookie: u8| u64::from(cookie % 5).to_be_bytes();
        match *self {
            Reply::Simple { cookie, errno } => {
                [b"\x67\x44\x66\x98\0\0\0", &[errno][..], &wide(cookie)].concat()
            }
            Reply::Chunk { cookie, is_last, kind, body } => {
                let (kind, length) = (kind.to_be_bytes(), (body.len() as u32).to_be_bytes());
                [b"\x66\x8e\x33\xef\0", &[is_last.into()][..], &kind, &wide(cookie), &length, body].concat()
            }
            Reply::Noise(noise) => noise.into(),
        }
    }
}

fuzz_target!(|input: (Option<Splice>, Vec<Reply>)| {
    let mut handshake = HANDSHAKE.to_vec();
    input.0.inspect(|damage| damage.apply(&mut handshake));
    let replies: Vec<u8> = input.1.iter().flat_map(Reply::bytes).collect();

    let world = World::new(0);
    let host = world.host();
    let listener = host.listen("test:1").unwrap();
    let server = async {
        let stream = listener.accept().await.unwrap();
        for bytes in [handshake, replies] {
            say(&*stream, &bytes).await;
            host.sleep(Duration::from_secs(1)).await;
        }
    };
    let client = async {
        if let Ok(client) = Client::connect(&host, "test:1", "").await {
            let (read, ..) = join3(client.read(2, 8), client.status(0, 8), client.flush()).await;
            assert!(read.is_err() || read.is_ok_and(|data| data.len() == 8));
        }
    };
    world.block_on(join(server, client));
});
