//! Volumes under clients that we did not write.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::process::Command;

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use serde_json::Value;

use crate::support::{Cluster, spec, succeed};

const MIB: u64 = 1 << 20;

/// A cluster with two gateways, and one volume named `disk`.
struct Setting {
    cluster: Cluster,
    uri: String,
}

impl Setting {
    fn new(volume_flags: &str) -> Self {
        let cluster = Cluster::start(&spec("gateways = 2", &[1024, 512, 512, 512, 256, 256]));
        cluster.run(&format!("volume create disk {volume_flags}"));
        Self { uri: cluster.uri("g0", "disk"), cluster }
    }

    /// Runs the words of `line` in the test's directory, with the volume in place of `URI`.
    #[track_caller]
    fn run(&self, line: &str) -> String {
        succeed(self.client().args(line.replace("URI", &self.uri).split_whitespace()))
    }

    /// `qemu-io` fails if a read does not find its pattern.
    #[track_caller]
    fn qemu_io(&self, commands: &[&str]) {
        let commands = commands.iter().flat_map(|command| ["-c", command]);
        succeed(self.client().args(["qemu-io", "-f", "raw", "-d", "unmap", &self.uri]).args(commands));
    }

    /// The time limit only turns a hang into a failure.
    fn client(&self) -> Command {
        let mut command = Command::new("timeout");
        command.arg("10m").current_dir(self.cluster.path("."));
        command
    }

    /// Returns where the volume holds data, by `nbdinfo --map`.
    fn allocated(&self) -> Vec<(u64, u64)> {
        let map: Vec<Value> = serde_json::from_str(&self.run("nbdinfo --map --json URI")).unwrap();
        let range = |span: &Value| (span["offset"].as_u64().unwrap(), span["length"].as_u64().unwrap());
        map.iter().filter(|span| span["type"] == 0).map(range).collect()
    }

    /// Writes a file of 64 MiB with random data in these ranges, and holes between.
    fn make_image(&self, name: &str, ranges: &[(u64, u64)]) {
        let image = File::create(self.cluster.path(name)).unwrap();
        image.set_len(64 * MIB).unwrap();
        for &(offset, length) in ranges {
            let mut data = vec![0; length as usize];
            SmallRng::seed_from_u64(offset ^ length).fill_bytes(&mut data);
            image.write_all_at(&data, offset).unwrap();
        }
    }
}

#[test]
fn an_image_converted_onto_a_used_volume_compares_equal_through_either_gateway() {
    let setting = Setting::new("--size 64MiB");
    setting.make_image("old", &[(0, 40 * MIB)]);
    setting.make_image("new", &[(1234, 9 * MIB), (30 * MIB, 4096), (60 * MIB + 1, 4 * MIB - 1)]);
    for image in ["old", "new"] {
        setting.run(&format!("qemu-img convert -n -W -f raw -O raw {image} URI"));
        for gateway in ["g0", "g1"] {
            setting.run(&format!(
                "qemu-img compare -f raw -F raw {image} {}",
                setting.cluster.uri(gateway, "disk")
            ));
        }
    }
}

/// Each request begins in the block in which the last one ended, as on a disk whose partition starts at sector 63.
#[test]
fn a_sweep_that_is_not_aligned_reads_what_was_written() {
    let request = |verb, nth: u64| format!("{verb} -P {} {} 64k", nth + 1, 63 * 512 + (nth << 16));
    let commands: Vec<_> =
        ["write", "read"].iter().flat_map(|verb| (0..100).map(move |nth| request(verb, nth))).collect();
    Setting::new("--size 8MiB --copies 2").qemu_io(&commands.iter().map(String::as_str).collect::<Vec<_>>());
}

#[test]
fn writes_and_zeros_at_odd_offsets_leave_their_neighbours_alone() {
    Setting::new("--size 8MiB --copies 2").qemu_io(&[
        "write -P 1 0 64k",
        "write -P 2 4095 2",
        "write -P 3 -f 10001 20003",
        "write -z 12345 9999",
        "write -z -u 40961 12000",
        "write -P 4 8388607 1",
        "flush",
        "read -P 1 0 4095",
        "read -P 2 4095 2",
        "read -P 1 4097 5904",
        "read -P 3 10001 2344",
        "read -P 0 12345 9999",
        "read -P 3 22344 7660",
        "read -P 1 30004 10957",
        "read -P 0 40961 12000",
        "read -P 1 52961 12575",
        "read -P 0 64k 8323071",
        "read -P 4 8388607 1",
    ]);
}

#[test]
fn single_sectors_survive_the_death_of_their_gateway() {
    let setting = Setting::new("--size 8MiB --copies 2");
    // Sector 3 of each of 300 blocks is more than a volume of this size may keep pending.
    let each = |command: fn(u64) -> String| (0..300).map(|block| command(block * 4096)).collect::<Vec<_>>();
    let run = |setting: &Setting, commands: Vec<String>| {
        setting.qemu_io(&commands.iter().map(String::as_str).collect::<Vec<_>>());
    };
    setting.qemu_io(&["write -P 1 0 2M"]);
    run(&setting, each(|at| format!("write -P 2 {} 512", at + 1536)));
    setting.cluster.kill(&["g0"]);
    let setting = Setting { uri: setting.cluster.uri("g1", "disk"), ..setting };
    run(&setting, each(|at| format!("read -P 1 -s 0 -l 1536 {at} 4096")));
    run(&setting, each(|at| format!("read -P 2 -s 1536 -l 512 {at} 4096")));
    run(&setting, each(|at| format!("read -P 1 -s 2048 -l 2048 {at} 4096")));
}

#[test]
fn the_map_shows_what_was_written_and_not_what_was_trimmed() {
    let setting = Setting::new("--size 1GiB");
    assert_eq!(setting.allocated(), []);
    setting.qemu_io(&["write 1M 3M", "write 900M 1", "write -z 500M 64k"]);
    assert_eq!(setting.allocated(), [(MIB, 3 * MIB), (500 * MIB, 65536), (900 * MIB, 4096)]);
    setting.qemu_io(&["discard 2M 1M", "write -z -u 400M 624M", "read -P 0 2M 1M", "read -P 0 900M 4k"]);
    assert_eq!(setting.allocated(), [(MIB, MIB), (3 * MIB, MIB)]);
}

#[test]
fn a_listing_names_every_volume_with_its_size_and_abilities() {
    let setting = Setting::new("--size 1GiB");
    let others: Vec<_> = (0..50).map(|number| format!("vm{number}")).collect();
    setting.cluster.run(&format!("volume create {} --size 3MiB --shared", others.join(" ")));

    let listing: Value = serde_json::from_str(&setting.run("nbdinfo --list --json URI")).unwrap();
    let exports = listing["exports"].as_array().unwrap();
    assert_eq!(exports.len(), 51);
    for export in exports {
        assert_eq!(export["export-size"], if export["export-name"] == "disk" { 1024 * MIB } else { 3 * MIB });
        assert!(["can_trim", "can_fua"].iter().all(|&ability| export[ability] == true));
        assert_eq!(export["can_multi_conn"], false, "its connections could not overwrite each other's bytes");
    }
}

#[test]
fn nbdcopy_goes_in_over_tcp_and_out_over_a_unix_socket_on_as_many_connections_as_are_offered() {
    ["--size 64MiB", "--size 64MiB --shared"].map(Setting::new).iter().for_each(copy_in_and_out);
}

fn copy_in_and_out(setting: &Setting) {
    setting.make_image("in", &[(0, 20 * MIB), (33 * MIB, 31 * MIB)]);
    let socket = setting.cluster.process("g0")["nbd_socket"].as_str().unwrap().to_owned();
    setting.run("nbdcopy --connections=4 --threads=4 --flush in URI");
    setting.run(&format!("nbdcopy --connections=4 --threads=4 nbd+unix:///disk?socket={socket} out"));
    setting.run("cmp in out");
}

#[test]
fn requests_of_32_mib_work_whole_even_off_a_block_boundary_and_through_another_gateway() {
    let mut setting = Setting::new("--size 64MiB --shared");
    setting.qemu_io(&["write -P 5 0 32M", "write -P 6 1001 32M", "read -P 5 0 1001", "read -P 6 1001 32M"]);
    setting.uri = setting.cluster.uri("g1", "disk");
    setting.qemu_io(&["read -P 6 1001 32M", "write -P 7 2002 32M", "read -P 7 2002 32M"]);
}

#[test]
fn fio_verifies_deep_random_writes_of_mixed_sizes_on_one_connection_and_on_several() {
    for (flags, jobs) in [("", 1), ("--shared", 4)] {
        Setting::new(&format!("--size 64MiB {flags}")).run(&format!(
            "fio --name=verify --ioengine=nbd --uri=URI --rw=randwrite --bsrange=512-64k --iodepth=32 \
             --numjobs={jobs} --size=8m --offset_increment=8m --loops=3 --verify=crc32c --verify_fatal=1",
        ));
    }
}

#[test]
fn two_qemus_overwrite_each_other_s_blocks_through_attachments_until_one_is_detached() {
    let setting = Setting::new("--size 64MiB --shared");
    let attach = |gateway| {
        setting
            .cluster
            .run(&format!("volume attach disk --gateway {gateway} --accept-late-writes"))
            .trim()
            .to_owned()
    };
    let uris = ["g0", "g1"].map(attach);
    // Neither is told to reconnect, so a lost connection would be an error.
    let overwrite = |uri: &str| {
        let writes = ["-c", "write 0 64k"].repeat(300);
        succeed(setting.client().args(["qemu-io", "-f", "raw", uri]).args(writes));
    };
    std::thread::scope(|scope| uris.iter().for_each(|uri| drop(scope.spawn(|| overwrite(uri)))));

    setting.cluster.run(&format!("volume detach disk --attachment {}", uris[0]));
    assert_eq!(setting.cluster.json("volume show disk")["sharers"][0]["uri"], uris[1]);
    assert!(!setting.client().args(["nbdinfo", &uris[0]]).output().unwrap().status.success());
    overwrite(&uris[1]);
}

#[test]
fn two_qemus_that_connect_again_overwrite_each_other_s_blocks_with_no_error() {
    let setting = Setting::new("--size 64MiB --shared");
    let uris =
        ["g0", "g1"].map(|gateway| setting.cluster.run(&format!("volume attach disk --gateway {gateway}")));
    let overwrite = |uri: &str| {
        let (host, rest) = uri.trim().trim_start_matches("nbd://").split_once(':').unwrap();
        let (port, export) = rest.split_once('/').unwrap();
        let image = format!("driver=nbd,host={host},port={port},export={export},reconnect-delay=120");
        let several = ["aio_write 0 64k", "aio_write 64k 64k", "aio_write 128k 4k", "aio_flush"];
        let commands = ["write 0 64k"].repeat(100).into_iter().chain(several.repeat(50));
        let mut qemu = setting.client();
        qemu.args(["qemu-io", "--image-opts", &image]).args(commands.flat_map(|command| ["-c", command]));
        assert_eq!(succeed(&mut qemu).matches("wrote ").count(), 250);
    };
    std::thread::scope(|scope| uris.iter().for_each(|uri| drop(scope.spawn(|| overwrite(uri)))));
}

#[test]
fn a_volume_of_64_tib_is_thin_from_end_to_end_and_survives_a_restart() {
    const SIZE: u64 = 64 << 40;
    let setting = Setting::new("--size 64TiB");
    let places = [0, 1 << 32, 1 << 44, SIZE - MIB];
    let at_each_place = |verb: &str| {
        for (pattern, offset) in (1..).zip(places) {
            setting.qemu_io(&[&format!("{verb} -P {pattern} {offset} 1M")]);
        }
    };
    at_each_place("write");
    setting.cluster.run("down");
    setting.cluster.run("up --detach");
    at_each_place("read");
    assert_eq!(setting.allocated(), places.map(|offset| (offset, MIB)));
}
