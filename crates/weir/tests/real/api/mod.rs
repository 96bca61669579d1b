//! The HTTP API and the roles, as curl and QEMU see them.

mod attachments;
mod backups;
mod faults;
mod kept_snapshots;
mod late_requests;
mod mirrors;
mod moves;
mod one_step;
mod operations;
mod preconditions;
mod roles;
mod volumes;

use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;

use crate::support::{Cluster, eventually, spec, succeed};

const MIB: u64 = 1 << 20;

/// Four nodes for each cell, two gateways and two servers of the API.
fn start(cells: usize, settings: &str) -> Cluster {
    let settings = format!("tls = true\napi_servers = 2\ngateways = 2\ncells = {cells}\n{settings}");
    Cluster::start(&spec(&settings, &vec![1024; 4 * cells]))
}

/// The holder of some credentials.
#[derive(Clone)]
struct User<'a> {
    cluster: &'a Cluster,
    credentials: PathBuf,
    server: &'static str,
}

#[derive(Debug)]
struct Answer {
    status: u16,
    etag: String,
    body: Value,
}

impl<'a> User<'a> {
    fn new(cluster: &'a Cluster, role: &str, name: &str) -> Self {
        let credentials = cluster.path(&format!("{role}-{name}"));
        let mut issue = cluster.command(&format!("ca issue {role} {name} --ca"));
        succeed(issue.arg(cluster.path("cluster/tls/ca")).arg("--out").arg(&credentials));
        Self { cluster, credentials, server: "a0" }
    }

    /// `line` is a method, a path below `/v1/`, and perhaps a body. Returns the status and the answer.
    /// A change is sent again for as long as it is refused for its tag before it has begun.
    fn send(&self, line: &str) -> (u16, Value) {
        let mut last = self.send_with(None, line);
        let needs_tag =
            |it: &Answer| matches!(it.status, 412 | 428) && it.body["error"]["may_have_changed"] == false;
        eventually(line, || {
            if needs_tag(&last) {
                last = self.send_with(Some(&last.etag), line);
            }
            !needs_tag(&last)
        });
        (last.status, last.body)
    }

    fn send_with(&self, if_match: Option<&str>, line: &str) -> Answer {
        let mut words = line.splitn(3, ' ');
        let (method, path) = (words.next().unwrap(), words.next().unwrap());
        let address = self.cluster.process(self.server)["address"].as_str().unwrap().to_owned();
        let mut curl = Command::new("curl");
        curl.current_dir(&self.credentials).args([
            "-sS",
            "--noproxy",
            "*",
            "-w",
            "\n%{http_code} %header{etag}",
            "-X",
            method,
        ]);
        curl.args("--cacert ca-cert.pem --cert client-cert.pem --key client-key.pem".split(' '));
        curl.args(words.next().into_iter().flat_map(|body| ["--json", body]));
        curl.args(if_match.into_iter().flat_map(|tag| ["-H".into(), format!("If-Match: {tag}")]));
        let printed = succeed(curl.arg(format!("https://{address}/v1/{path}")));
        let (body, head) = printed.rsplit_once('\n').unwrap();
        let (status, etag) = head.split_once(' ').unwrap_or((head, ""));
        let body = if body.is_empty() { Value::Null } else { serde_json::from_str(body).unwrap() };
        Answer { status: status.parse().unwrap(), etag: etag.into(), body }
    }

    /// Repeats a request for as long as the answer says so, as every client must.
    #[track_caller]
    fn settle(&self, line: &str) -> (u16, Value) {
        let mut last = (0, Value::Null);
        eventually(line, || {
            last = self.send(line);
            last.1["error"]["retry"] != true && last.0 != 412
        });
        last
    }

    #[track_caller]
    fn expect(&self, wanted: u16, line: &str) -> Value {
        let (status, answer) = if wanted == 503 { self.send(line) } else { self.settle(line) };
        assert_eq!(status, wanted, "{line}: {answer}");
        answer
    }

    #[track_caller]
    fn get(&self, path: &str) -> Value {
        self.expect(200, &format!("GET {path}"))
    }

    #[track_caller]
    fn is_refused(&self, status: u16, code: &str, line: &str) {
        let answer = self.expect(status, line);
        assert_eq!(answer["error"]["code"], code, "{line}: {answer}");
    }

    #[track_caller]
    fn create(&self, name: &str, more: &str) -> Value {
        self.expect(201, &format!(r#"PUT volumes/{name} {{"size_bytes": {}{more}}}"#, 64 * MIB))
    }

    /// Returns the names on every page of a list. The path must have a query.
    #[track_caller]
    fn names(&self, path: &str) -> Vec<String> {
        let (mut names, mut after) = (Vec::new(), String::new());
        loop {
            let page = self.get(&format!("{path}{after}"));
            names.extend(
                page["items"].as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap().to_owned()),
            );
            let Some(next) = page["next"].as_str() else { return names };
            after = format!("&after={next}");
        }
    }

    /// Whether QEMU can open the export at g0, and do something like `write -P 1 0 4k` to it.
    fn can(&self, export: &str, action: &str) -> bool {
        let read_only = action.starts_with("read").then_some("-r");
        self.qemu_io(export).args(read_only).args(["-c", action]).output().unwrap().status.success()
    }

    fn qemu_io(&self, export: &str) -> Command {
        let address = self.cluster.process("g0")["nbd"].as_str().unwrap().to_owned();
        let (host, port) = address.split_once(':').unwrap();
        let mut qemu = Command::new("qemu-io");
        qemu.arg("--object")
            .arg(format!("tls-creds-x509,id=tls,endpoint=client,dir={}", self.credentials.display()));
        qemu.arg("--image-opts");
        qemu.arg(format!("driver=nbd,host={host},port={port},export={export},tls-creds=tls"));
        qemu
    }

    /// Returns the command line with these credentials, which calls the controllers or the directory itself.
    fn command(&self, line: &str) -> Command {
        let mut command = self.cluster.command(line);
        command.env("WEIR_CREDENTIALS", &self.credentials);
        command
    }
}

fn export_of(attachment: &Value) -> String {
    attachment["nbd"]["export"].as_str().unwrap().into()
}
