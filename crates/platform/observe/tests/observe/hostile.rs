//! No client can lock others out, change anything, or keep the role's thread busy.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::mpsc;
use std::time::Instant;

use crate::rig::{TEST_TIMEOUT, active, request, serve, status};

/// Returns what the server said before it hung up.
fn last_words(mut stream: TcpStream) -> String {
    let mut said = Vec::new();
    stream.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
    let ended = stream.read_to_end(&mut said);
    assert!(!ended.is_err_and(|error| error.kind() == ErrorKind::WouldBlock), "it kept listening");
    String::from_utf8_lossy(&said).into()
}

#[test]
fn clients_that_never_finish_a_request_are_dropped_and_lock_nobody_out() {
    let address = serve(|| active(&status(8)));
    let idle = |_| {
        let mut stream = TcpStream::connect(address).unwrap();
        let _may_be_dropped_already = stream.write_all(b"GET /alive HT");
        stream
    };
    let idlers: Vec<TcpStream> = (0..200).map(idle).collect();
    assert_eq!(request(address, "GET /ready"), (200, "ready: active\n".into()));
    idlers.into_iter().for_each(|idler| assert_eq!(last_words(idler), ""));
}

#[test]
fn garbage_endless_headers_and_other_methods_are_refused() {
    let address = serve(|| active(&status(8)));
    let endless = format!("GET /alive HTTP/1.1\r\nCookie: {}\r\n\r\n", "a".repeat(1 << 20));
    for bytes in [&[0xff; 4096], endless.as_bytes()] {
        let mut stream = TcpStream::connect(address).unwrap();
        let _may_be_cut_short = stream.write_all(bytes);
        assert!(!last_words(stream).contains("200 OK"));
    }
    assert_eq!(request(address, "POST /status.json").0, 405);
    assert_eq!(request(address, "GET /../Cargo.toml").0, 404);
    assert_eq!(request(address, "GET /alive").0, 200);
}

#[test]
fn a_flood_of_requests_disturbs_the_role_only_twice_a_second() {
    static LOOKS: AtomicU32 = AtomicU32::new(0);
    let address = serve(|| {
        LOOKS.fetch_add(1, Ordering::Relaxed);
        active(&status(8))
    });
    let started = Instant::now();
    (0..1000).for_each(|_| assert_eq!(request(address, "GET /metrics").0, 200));
    assert!(f64::from(LOOKS.load(Ordering::Relaxed)) <= 1.0 + 2.0 * started.elapsed().as_secs_f64());
}

#[test]
fn a_role_whose_thread_is_stuck_is_not_alive() {
    let (release, held) = mpsc::channel::<()>();
    let address = serve(move || {
        let _until_released = held.recv();
        active(&status(8))
    });
    assert_eq!(request(address, "GET /alive"), (503, "the process is stuck\n".into()));
    drop(release);
    assert_eq!(request(address, "GET /alive").0, 200);
}
