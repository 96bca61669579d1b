//! Weir's record layer against rustls's own.

use std::future::poll_fn;
use std::io::{self, IoSlice, Read, Write};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures::future::join;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{AlertDescription, ClientConfig, ClientConnection, Error, RootCertStore, SupportedCipherSuite};
use weir_core::{Identity, Role};
use weir_host::Inbox;
use weir_host::net::Stream;
use weir_host::tls::host_name;
use weir_tls::{Authority, secure};
use weir_world::World;

const DAY: Duration = Duration::from_secs(24 * 3600);

async fn write_all(stream: &dyn Stream, mut bytes: &[u8]) {
    while !bytes.is_empty() {
        bytes = &bytes[poll_fn(|cx| stream.poll_write(cx, &[IoSlice::new(bytes)])).await.unwrap()..];
    }
}

/// A client that leaves everything to rustls.
struct Client {
    session: ClientConnection,
    stream: Rc<dyn Stream>,
}

impl Client {
    fn take_records(&mut self) -> Vec<u8> {
        let mut records = Vec::new();
        while self.session.write_tls(&mut records).unwrap() > 0 {}
        records
    }

    async fn flush(&mut self) {
        let records = self.take_records();
        write_all(&*self.stream, &records).await;
    }

    async fn receive(&mut self) -> Result<(), Error> {
        let mut records = BytesMut::new();
        assert!(poll_fn(|cx| self.stream.poll_read(cx, &mut records, 1024)).await.unwrap() > 0);
        let mut records = &records[..];
        while !records.is_empty() {
            self.session.read_tls(&mut records).unwrap();
            self.session.process_new_packets()?;
        }
        Ok(())
    }

    async fn read(&mut self, bytes: usize) -> Vec<u8> {
        let mut data = Vec::new();
        while data.len() < bytes {
            self.receive().await.unwrap();
            let _would_block = self.session.reader().read_to_end(&mut data);
        }
        data
    }
}

/// The client sends `early` together with the end of its handshake, which it cuts into many small records.
fn connect(world: &World, suite: SupportedCipherSuite, early: &[u8]) -> (Client, Rc<dyn Stream>) {
    try_to_connect(world, suite, early, true).unwrap()
}

fn try_to_connect(
    world: &World,
    suite: SupportedCipherSuite,
    early: &[u8],
    is_nbd: bool,
) -> Result<(Client, Rc<dyn Stream>), Error> {
    let authority = Authority::create(DAY).unwrap();
    let [own, node] = [Role::Gateway, Role::Node]
        .map(|role| authority.issue(&Identity::new(role, "a").unwrap(), &[], DAY).unwrap());
    let certificate = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(certificate(&own.authorities)).unwrap();
    let provider = CryptoProvider { cipher_suites: vec![suite], ..aws_lc_rs::default_provider() };
    let key = PrivateKeyDer::from_pem_slice(own.key.as_bytes()).unwrap();
    let mut config = ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[suite.version()])
        .unwrap()
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![certificate(&own.certificate)], key)
        .unwrap();
    config.max_fragment_size = Some(200);
    let mut session =
        ClientConnection::new(Arc::new(config), host_name(Role::Node).try_into().unwrap()).unwrap();
    session.writer().write_all(early).unwrap();

    let server = secure(&world.host(), node).unwrap();
    let listener = server.listen("test:1").unwrap();
    let call = async {
        let mut client = Client { session, stream: world.host().connect("test:1").await.unwrap() };
        while client.session.is_handshaking() {
            client.flush().await;
            client.receive().await?;
        }
        client.flush().await;
        Ok::<_, Error>(client)
    };
    let answer = async {
        let (tls, stream) = (server.tls().unwrap(), listener.accept().await.unwrap());
        if is_nbd { tls.answer_nbd_client(stream).await } else { tls.answer(stream).await }
    };
    let (client, server) = world.block_on(join(call, answer));
    Ok((client?, server.unwrap()))
}

#[test]
fn data_passes_both_ways_with_every_cipher_and_through_changes_of_key() {
    use aws_lc_rs::cipher_suite::*;
    for suite in [
        TLS13_AES_128_GCM_SHA256,
        TLS13_AES_256_GCM_SHA384,
        TLS13_CHACHA20_POLY1305_SHA256,
        TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
    ] {
        let world = World::new(1);
        let (mut client, server) = connect(&world, suite, b"early");
        let mut inbox = Inbox::new(server.clone());
        world.block_on(async {
            assert_eq!(inbox.take(5).await.unwrap(), b"early"[..]);
            for bytes in [1, 199, 4096, 16_384, 16_385, 40_000] {
                let data: Vec<u8> = (0..bytes).map(|at| (at % 3) as u8).collect();
                if suite.tls13().is_some() {
                    client.session.refresh_traffic_keys().unwrap();
                }
                client.session.writer().write_all(&data).unwrap();
                assert!(join(client.flush(), inbox.take(bytes)).await.1.unwrap() == data);
                assert!(join(write_all(&*server, &data), client.read(bytes)).await.1 == data);
            }
            server.close();
            client.receive().await.unwrap();
            assert_eq!(client.session.reader().read(&mut [0]).unwrap(), 0, "the goodbye was not understood");
        });
    }
}

#[test]
fn tls_1_2_is_taken_from_nbd_clients_and_from_nobody_else() {
    let suite = aws_lc_rs::cipher_suite::TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256;
    let failure = |is_nbd| try_to_connect(&World::new(1), suite, b"", is_nbd).err();
    assert_eq!(failure(true), None);
    assert_eq!(failure(false), Some(Error::AlertReceived(AlertDescription::ProtocolVersion)));
}

#[test]
fn nothing_is_read_after_a_record_that_has_been_tampered_with_and_its_sender_is_told() {
    let world = World::new(1);
    let (mut client, server) = connect(&world, aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256, b"");
    let mut records = [b"good", b"evil", b"late"].map(|data| {
        client.session.writer().write_all(data).unwrap();
        client.take_records()
    });
    records[1][6] ^= 1;
    world.block_on(async {
        write_all(&*client.stream, &records.concat()).await;
        let mut inbox = Inbox::new(server);
        assert_eq!(inbox.take(4).await.unwrap(), b"good"[..]);
        for _ in 0..2 {
            assert_eq!(inbox.fill(1).await.unwrap_err().kind(), io::ErrorKind::PermissionDenied);
        }
        assert_eq!(client.receive().await, Err(Error::AlertReceived(AlertDescription::BadRecordMac)));
    });
}

#[test]
fn a_peer_that_keeps_changing_its_key_and_sends_next_to_no_data_is_cut_off() {
    let world = World::new(1);
    let (mut client, server) = connect(&world, aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256, b"");
    let mut inbox = Inbox::new(server);
    world.block_on(async {
        for nth in 0..=32 {
            client.session.refresh_traffic_keys().unwrap();
            client.session.writer().write_all(b"x").unwrap();
            client.flush().await;
            assert_eq!(inbox.take(1).await.is_ok(), nth < 32);
        }
    });
}
