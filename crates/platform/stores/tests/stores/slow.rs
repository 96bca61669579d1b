//! An etcd whose every answer takes a second.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::rc::Rc;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use futures::future::join_all;
use weir_metastore::Store;
use weir_metastore::store::Transaction;
use weir_stores::EtcdStore;

use crate::contract::{lead, run};
use crate::members::Members;

const DELAY: Duration = Duration::from_secs(1);

/// Returns the endpoint of a proxy that holds back all that `endpoint` sends. It lasts as long as the test's process.
fn behind_a_delay(endpoint: &str) -> String {
    let (listener, member) = (TcpListener::bind("127.0.0.1:0").unwrap(), endpoint.replace("http://", ""));
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(&member) else { continue };
            copy_later(client.try_clone().unwrap(), server.try_clone().unwrap(), Duration::ZERO);
            copy_later(server, client, DELAY);
        }
    });
    format!("http://{address}")
}

#[expect(clippy::disallowed_methods, reason = "the proxy runs in real time")]
fn copy_later(mut from: TcpStream, mut to: TcpStream, delay: Duration) {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = [0; 1 << 16];
        while let Ok(count @ 1..) = from.read(&mut buffer) {
            let _ = sender.send((std::time::Instant::now(), buffer[..count].to_vec()));
        }
    });
    thread::spawn(move || {
        for (arrived, bytes) in receiver {
            thread::sleep(delay.saturating_sub(arrived.elapsed()));
            let _ = to.write_all(&bytes);
        }
    });
}

#[test]
fn no_request_to_a_slow_etcd_is_given_up_and_overlapping_rounds_all_commit() {
    run(async |host| {
        let members = Members::start(&host, 3).await;
        let endpoints: Vec<String> =
            members.endpoints.iter().map(|endpoint| behind_a_delay(endpoint)).collect();
        let slow = EtcdStore::connect(&host, &endpoints, "probe").await.unwrap();
        while slow.get("key").await.is_err() {}
        for _ in 0..3 {
            let put = Transaction::default().put("key", "value".into());
            assert_eq!(slow.commit(&put).await, Ok(true));
        }

        let slow: Rc<dyn Store> = Rc::new(EtcdStore::connect(&host, &endpoints, "weir").await.unwrap());
        let (leader, _) = lead(&host, &slow).await;
        let write = async |nth: u8| {
            host.sleep(Duration::from_millis(100) * nth.into()).await;
            leader.write(&[nth], Some(b"x"));
            leader.durable().await
        };
        assert!(join_all((0..40).map(write)).await.iter().all(Result::is_ok));
        assert_eq!(lead(&host, &members.connect(&host, "weir").await).await.1.len(), 40);
    });
}
