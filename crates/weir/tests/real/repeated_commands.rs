//! Commands whose answer is lost, and which are therefore repeated, and commands whose answer is held up.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::FromRawFd;
use std::process::Stdio;
use std::ptr::{null, null_mut};
use std::thread;

use crate::support::{Cluster, items, spec, succeed};

fn names(cluster: &Cluster) -> Vec<String> {
    items(&cluster.json("volume list")).iter().map(|volume| volume["name"].as_str().unwrap().into()).collect()
}

/// Passes the next connection on to the controller, and breaks it in place of the first answer that `is_lost`.
fn relay(listener: &TcpListener, controller: &str, is_lost: impl Fn() -> bool) {
    let (near, far) = (listener.accept().unwrap().0, TcpStream::connect(controller).unwrap());
    thread::scope(|scope| {
        scope.spawn(|| io::copy(&mut &near, &mut &far).and(far.shutdown(Shutdown::Both)));
        let mut answer = [0; 65536];
        while let Ok(length @ 1..) = (&far).read(&mut answer)
            && !is_lost()
            && (&near).write_all(&answer[..length]).is_ok()
        {}
        let _ = near.shutdown(Shutdown::Both);
    });
}

#[test]
fn a_deletion_whose_answer_is_lost_spares_the_volume_that_is_given_the_name_next() {
    let cluster = Cluster::start(&spec("", &[128; 4]));
    cluster.run("volume create db restored --size 8MiB --stripe none");
    let controller = cluster.process("c0")["address"].as_str().unwrap().to_owned();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let line = format!("volume delete db --yes --tcp-only --cluster {}", listener.local_addr().unwrap());
    let mut weir = cluster.named();
    let deleting = thread::spawn(move || succeed(weir.args(line.split(' '))));

    relay(&listener, &controller, || names(&cluster) == ["restored"]);
    cluster.run("volume rename restored db");
    thread::spawn(move || relay(&listener, &controller, || false));

    assert!(deleting.join().unwrap().contains("Deleted db"));
    assert_eq!(names(&cluster), ["db"]);
}

#[test]
fn a_migration_that_writes_just_before_it_is_aborted_is_not_reported_as_detached() {
    let cluster = Cluster::start(&spec("", &[128; 4]));
    cluster.run("volume create db --size 8MiB --stripe none");
    let _source = crate::migrations::Vm::start(&cluster, "db", "g0", "");
    let uri = cluster.run("volume attach db --gateway g0 --migrate");
    let export = &uri.trim()[uri.find("/db/").unwrap() + 1..];
    let attachment = u64::from_str_radix(&export[3..], 16).unwrap();
    let controller = cluster.process("c0")["address"].as_str().unwrap().to_owned();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let line = format!(
        "volume detach db --abort-migration --attachment {export} --tcp-only --cluster {}",
        listener.local_addr().unwrap()
    );
    let mut weir = cluster.named();
    let aborting = thread::spawn(move || weir.args(line.split(' ')).output().unwrap());

    // The target writes while the first answer that lists its attachment is on its way.
    let (near, far) = (listener.accept().unwrap().0, TcpStream::connect(&controller).unwrap());
    // The abort itself comes over a connection of its own.
    thread::spawn(move || relay(&listener, &controller, || false));
    let (listed, mut has_written) = (&weir_core::compat::encode(&attachment)[1..], false);
    thread::scope(|scope| {
        scope.spawn(|| io::copy(&mut &near, &mut &far).and(far.shutdown(Shutdown::Both)));
        let mut answer = [0; 65536];
        while let Ok(length @ 1..) = (&far).read(&mut answer) {
            if !has_written && answer[..length].windows(listed.len()).any(|bytes| bytes == listed) {
                cluster
                    .attach("g0", export, async |client| client.write(0, vec![1; 512].into()).await)
                    .unwrap();
                has_written = true;
            }
            let _unless_done = (&near).write_all(&answer[..length]);
        }
    });
    let output = aborting.join().unwrap();
    assert!(has_written && !output.status.success(), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("too late"), "{output:?}");
}

/// Returns the keyboard of a new terminal, and what a program reads it from.
fn terminal() -> (File, File) {
    let (mut keyboard, mut input) = (0, 0);
    // SAFETY: the pointers are valid or allowed to be null, and nobody else owns the new descriptors.
    unsafe {
        assert_eq!(libc::openpty(&mut keyboard, &mut input, null_mut(), null(), null()), 0);
        (File::from_raw_fd(keyboard), File::from_raw_fd(input))
    }
}

#[test]
fn a_volume_that_is_rolled_back_and_renamed_while_the_prompt_waits_is_not_reported_as_deleted() {
    let cluster = Cluster::start(&spec("", &[128; 4]));
    cluster.run("volume create db --size 8MiB --stripe none");
    let (mut keyboard, input) = terminal();
    let mut command = cluster.command("volume delete db --purge");
    let mut deleting = command.stdin(input).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut errors = BufReader::new(deleting.stderr.take().unwrap());
    errors.skip_until(b'?').unwrap();

    cluster.run("snapshot create db@a");
    cluster.run("snapshot rollback db@a --yes");
    cluster.run("volume rename db kept");
    keyboard.write_all(b"y\n").unwrap();

    let (why, output) = (io::read_to_string(errors).unwrap(), deleting.wait_with_output().unwrap());
    assert_eq!(names(&cluster), ["kept"]);
    assert!(!output.status.success() && why.contains("since this command began"), "{why} {output:?}");
}

#[test]
fn a_volume_that_is_rolled_back_and_renamed_while_the_call_is_on_its_way_is_not_reported_as_deleted() {
    let cluster = Cluster::start(&spec("", &[128; 4]));
    cluster.run("volume create db --size 8MiB --stripe none");
    let controller = cluster.process("c0")["address"].as_str().unwrap().to_owned();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let line = format!("volume delete db --yes --tcp-only --cluster {}", listener.local_addr().unwrap());
    let mut weir = cluster.named();
    let deleting = thread::spawn(move || weir.args(line.split(' ')).output().unwrap());

    // Only the call that deletes has a list of names and then `force`.
    let call = &weir_core::compat::encode(&(vec!["db"], false))[1..];
    let (near, far) = (listener.accept().unwrap().0, TcpStream::connect(&controller).unwrap());
    thread::spawn(move || relay(&listener, &controller, || false));
    let mut has_raced = false;
    thread::scope(|scope| {
        scope.spawn(|| io::copy(&mut &far, &mut &near));
        let mut sent = [0; 65536];
        while let Ok(length @ 1..) = (&near).read(&mut sent) {
            if !has_raced && sent[..length].windows(call.len()).any(|bytes| bytes == call) {
                cluster.run("snapshot create db@a");
                cluster.run("snapshot rollback db@a --yes");
                cluster.run("volume rename db kept");
                has_raced = true;
            }
            let _unless_done = (&far).write_all(&sent[..length]);
        }
        let _unless_closed = far.shutdown(Shutdown::Both);
    });
    let output = deleting.join().unwrap();
    assert_eq!(names(&cluster), ["kept"]);
    assert!(has_raced && !output.status.success(), "{output:?}");
}
