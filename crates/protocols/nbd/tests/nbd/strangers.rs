//! Our server under libnbd and QEMU, and our client over nbdkit and QEMU's server.

use std::process::{Child, Command};
use std::time::Duration;
use std::{fs, thread};

use futures::channel::oneshot;
use tempfile::TempDir;
use weir_nbd::{Client, ClientError, Errno};

use crate::memory_server::Disks;

/// Runs a shell script with `$URI` naming the first of a hundred exports, and returns what it printed.
fn against_our_server(script: &'static str) -> String {
    let dir = TempDir::new().unwrap();
    let socket = format!("{}/socket", dir.path().display());
    let output = weir_linux::run(async |host| {
        host.spawn(Disks::new(100).serve(host.clone(), host.listen(&socket).unwrap()));
        let (finished, output) = oneshot::channel();
        let uri = format!("nbd+unix:///disk0?socket={socket}");
        thread::spawn(move || {
            finished.send(Command::new("sh").args(["-ec", script]).env("URI", uri).output())
        });
        output.await.unwrap().unwrap()
    });
    let output = output.unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn nbdinfo_lists_every_export_with_all_its_abilities() {
    let listing = against_our_server("nbdinfo --list $URI");
    let abilities = ["cache", "df", "fast_zero", "flush", "fua", "multi_conn", "trim", "zero"];
    let limits = ["minimum: 1\n", "preferred: 4096\n", "maximum: 33554432\n", "base:allocation"];
    for line in
        abilities.map(|ability| format!("can_{ability}: true")).iter().chain(&limits.map(String::from))
    {
        assert_eq!(listing.matches(line).count(), 100, "{line}");
    }
}

#[test]
fn libnbd_maps_what_qemu_wrote() {
    let printed = against_our_server(
        "qemu-io -f raw -c 'write -P 7 1001 5000' -c 'read -P 7 1001 5000' $URI >&2; nbdinfo --map $URI",
    );
    let map = printed.split_whitespace().collect::<Vec<_>>().join(" ");
    assert_eq!(map, "0 1001 3 hole,zero 1001 5000 0 data 6001 1042575 3 hole,zero");
}

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
fn our_client_takes_simple_replies_and_fragmented_ones() {
    for line in
        ["nbdkit --no-sr --exit-with-parent --unix SOCKET file disk", "qemu-nbd -f raw -k SOCKET disk"]
    {
        let dir = TempDir::new().unwrap();
        let socket = format!("{}/socket", dir.path().display());
        fs::File::create(dir.path().join("disk")).unwrap().set_len(1 << 20).unwrap();
        let words: Vec<_> = line.split(' ').map(|word| word.replace("SOCKET", &socket)).collect();
        let _server = Server(Command::new(&words[0]).args(&words[1..]).current_dir(&dir).spawn().unwrap());

        let conversation = weir_linux::run(async |host| {
            let connecting = async {
                loop {
                    match Client::connect(&host, &socket, "").await {
                        Ok(client) => break client,
                        Err(_) => host.sleep(Duration::from_millis(10)).await,
                    }
                }
            };
            let client = host.timeout(Duration::from_secs(60), connecting).await.unwrap();
            client.write(300_000, "between two holes".into()).await.unwrap();
            let refusal = client.read(1 << 20, 1).await;
            assert!(matches!(refusal, Err(ClientError::Failed { errno: Errno::Invalid, .. })), "{line}");
            assert!(client.read(0, 1 << 20).await.unwrap() == fs::read(dir.path().join("disk")).unwrap());
        });
        conversation.unwrap();
    }
}
