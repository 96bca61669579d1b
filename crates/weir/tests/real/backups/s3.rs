//! A real S3 server on loopback, behind a proxy that makes it fail.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::{io, thread};

use tempfile::TempDir;
use weir_host::bucket::{AccessKey, Address};

use crate::support::{eventually, unpacked, unused_address};

pub const ACCESS: [&str; 2] = ["weir-test", "a-secret-of-this-test"];

#[derive(Default)]
pub struct Faults {
    /// Of this many requests, one gets 503, and one is carried out and then loses its connection. With zero, none does.
    pub period: AtomicU64,
    /// The next so many requests get no answer.
    pub silences: AtomicU64,
    /// The proxy answers everything with a 404 of its own.
    pub lacks_route: AtomicBool,
    pub requests: AtomicU64,
    /// How many have asked for a later page of a list.
    pub later_pages: AtomicU64,
}

pub struct S3 {
    server: Child,
    pub endpoint: String,
    pub faults: Arc<Faults>,
    _data: TempDir,
}

impl S3 {
    /// It has one bucket, `vault`.
    pub fn start() -> Self {
        let (data, address) = (TempDir::with_prefix("weir-s3-").unwrap(), unused_address());
        let mut minio = Command::new(unpacked("minio/bin/minio"));
        minio.env_clear().env("HOME", data.path()).envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")]);
        minio.envs([
            ("MINIO_ROOT_USER", ACCESS[0]),
            ("MINIO_ROOT_PASSWORD", ACCESS[1]),
            ("MINIO_CI_CD", "on"),
        ]);
        minio.args(["server", "--quiet", "--address", &address]).arg(data.path().join("objects"));
        let server = minio.stdout(Stdio::null()).spawn().unwrap();
        let (proxy, faults) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Faults>::default());
        let s3 = Self {
            server,
            endpoint: format!("http://{}", proxy.local_addr().unwrap()),
            faults: faults.clone(),
            _data: data,
        };
        eventually("the server has a bucket", || {
            let mut curl = Command::new("curl");
            curl.args([
                "-sf",
                "--noproxy",
                "*",
                "-X",
                "PUT",
                "--aws-sigv4",
                "aws:amz:us-east-1:s3",
                "-u",
                &ACCESS.join(":"),
            ]);
            curl.arg(format!("http://{address}/vault")).output().unwrap().status.success()
        });
        thread::spawn(move || {
            for client in proxy.incoming().flatten() {
                let (address, faults) = (address.clone(), faults.clone());
                thread::spawn(move || relay(client, &address, &faults));
            }
        });
        s3
    }

    pub fn address(&self) -> Address {
        let access = AccessKey { id: ACCESS[0].into(), secret: ACCESS[1].into() };
        let (endpoint, region) = (Some(self.endpoint.clone()), "us-east-1".into());
        Address::S3 { bucket: "vault".into(), prefix: "east/one".into(), endpoint, region, access }
    }
}

impl Drop for S3 {
    fn drop(&mut self) {
        let _unless_it_has_died = self.server.kill().and_then(|()| self.server.wait());
    }
}

/// Passes one request on, and has the server close the connection after it.
fn relay(mut client: TcpStream, server: &str, faults: &Faults) -> io::Result<()> {
    let (mut reader, mut head, mut body_bytes) = (BufReader::new(client.try_clone()?), String::new(), 0);
    for line in reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()) {
        body_bytes += line.strip_prefix("content-length: ").map_or(0, |bytes| bytes.parse().unwrap());
        head += &format!("{line}\r\n");
    }
    let mut body = vec![0; body_bytes];
    reader.read_exact(&mut body)?;
    faults.later_pages.fetch_add(head.contains("continuation-token").into(), Relaxed);
    if faults.silences.try_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok() {
        return io::copy(&mut reader, &mut io::sink()).map(drop);
    }
    if faults.lacks_route.load(Relaxed) {
        return client.write_all(b"HTTP/1.1 404 Not Found\r\ncontent-length: 0\r\nconnection: close\r\n\r\n");
    }
    let turn = faults.requests.fetch_add(1, Relaxed).checked_rem(faults.period.load(Relaxed));
    if turn == Some(0) {
        return client.write_all(b"HTTP/1.1 503 Slow Down\r\ncontent-length: 0\r\nconnection: close\r\n\r\n");
    }
    let (mut server, mut answer) = (TcpStream::connect(server)?, Vec::new());
    server.write_all(&[head.as_bytes(), b"connection: close\r\n\r\n", &body].concat())?;
    server.read_to_end(&mut answer)?;
    if turn != Some(1) {
        client.write_all(&answer)?;
    }
    client.shutdown(Shutdown::Both)
}
