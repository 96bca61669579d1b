//! Peers from a release that is more than one version away.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use weir_rpc::frame::{HEADER_BYTES, VERSION};

use crate::support::{Cluster, Load, eventually, refuse, spec, weir};

/// Every release keeps the version at the same place in a frame.
fn frame_from_the_future() -> [u8; HEADER_BYTES] {
    std::array::from_fn(|at| if at == 4 { VERSION + 2 } else { 0 })
}

fn mismatch() -> String {
    format!("protocol version {}, or is not Weir; this is version {VERSION}", VERSION + 2)
}

#[test]
fn every_role_tells_a_caller_of_another_version_why_it_is_refused_and_serves_on() {
    let cluster = Cluster::start(&spec("", &[128; 4]));
    let load = Load::start(&cluster, "", "");
    for name in ["c0", "n0", "g0"] {
        let process = cluster.process(name);
        let (mut stream, mut answer) =
            (TcpStream::connect(process["address"].as_str().unwrap()).unwrap(), Vec::new());
        stream.write_all(&frame_from_the_future()).unwrap();
        stream.read_to_end(&mut answer).unwrap();
        assert!(String::from_utf8_lossy(&answer).contains(&mismatch()), "{name}");
        assert!(
            fs::read_to_string(process["log"].as_str().unwrap()).unwrap().contains(&mismatch()),
            "{name}"
        );
    }
    load.await_progress();
    load.finish();
}

#[test]
fn a_command_and_a_node_say_that_their_controller_is_of_another_version() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let controller = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let _ =
                stream.write_all(&frame_from_the_future()).and_then(|()| stream.read_to_end(&mut Vec::new()));
        }
    });
    let error_message = refuse(weir().args(["status", "--cluster", &controller]));
    assert!(error_message.contains(&mismatch()), "{error_message}");

    let home = tempfile::tempdir().unwrap();
    let log = home.path().join("log");
    let mut node = weir()
        .args(
            "node --name n0 --listen 127.0.0.1:0 --advertise 127.0.0.1:1 --capacity 16MiB --flash 4MiB"
                .split(' '),
        )
        .args(["--controllers", &controller, "--dir"])
        .arg(home.path().join("n0"))
        .stderr(fs::File::create(&log).unwrap())
        .spawn()
        .unwrap();
    let outcome = std::panic::catch_unwind(|| {
        eventually("the node says so", || fs::read_to_string(&log).unwrap().contains(&mismatch()));
    });
    node.kill().unwrap();
    node.wait().unwrap();
    outcome.unwrap();
}
