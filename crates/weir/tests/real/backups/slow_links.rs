//! A request to a bucket may take as long as its link needs.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use weir_host::bucket::{AccessKey, Address};

const PACK_BYTES: u64 = 32 << 20;
/// These make the pack take over 5 s, and no silence nearly as long as the timeout.
const STEP_BYTES: u64 = 64 << 10;
const BETWEEN_STEPS: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(4);

fn take_upload_slowly(stream: &TcpStream, taken_bytes: &AtomicU64) -> io::Result<()> {
    let mut reader = BufReader::new(stream);
    (&mut reader).lines().map_while(Result::ok).find(String::is_empty);
    for _ in 0..PACK_BYTES / STEP_BYTES {
        reader.read_exact(&mut [0; STEP_BYTES as usize])?;
        taken_bytes.fetch_add(STEP_BYTES, Relaxed);
        thread::sleep(BETWEEN_STEPS);
    }
    reader.into_inner().write_all(b"HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 0\r\n\r\n")
}

#[test]
fn an_upload_that_keeps_moving_does_not_time_out() {
    let (listener, taken_bytes) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<AtomicU64>::default());
    let address = Address::S3 {
        bucket: "vault".into(),
        prefix: "east".into(),
        endpoint: Some(format!("http://{}", listener.local_addr().unwrap())),
        region: "here".into(),
        access: AccessKey { id: "id".into(), secret: "secret".into() },
    };
    let counted = taken_bytes.clone();
    thread::spawn(move || {
        for (stream, counted) in listener.incoming().flatten().zip(std::iter::repeat(counted)) {
            thread::spawn(move || take_upload_slowly(&stream, &counted));
        }
    });
    let bucket = weir_buckets::opener(TIMEOUT).unwrap()(&address).unwrap();
    let upload = async |_| bucket.put("pack".into(), vec![1; PACK_BYTES as usize].into()).await;
    let outcome = weir_linux::run(upload).unwrap();
    assert!(taken_bytes.load(Relaxed) > 0, "the server has not been reached: {outcome:?}");
    assert!(outcome.is_ok(), "an upload that keeps moving has timed out: {outcome:?}");
}
