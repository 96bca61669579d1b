//! The blocks of `docs/guide/recipes.md`, as they are written there. Only the names of machines and files are changed.

mod guests;
mod images;
mod libvirt;
mod retiring;

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use crate::support::{Cluster, spec, succeed};

const RECIPES: &str = include_str!("../../../../../docs/guide/recipes.md");
const GUIDE: &str = include_str!("../../../../../docs/guide/deploying.md");
const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

/// Returns the shell blocks under a heading, each with the machines that its first line names.
fn blocks(page: &'static str, heading: &str) -> Vec<(&'static str, &'static str)> {
    let section = page.split_once(&format!("# {heading}\n")).unwrap().1.split("\n##").next().unwrap();
    let blocks = section.split("```sh\n# on ").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    blocks.map(|block| block.split_once('\n').unwrap()).collect()
}

fn recipe(heading: &str) -> &'static str {
    let [(_, script)] = blocks(RECIPES, heading)[..] else { panic!("{heading} is not one block") };
    script
}

/// Returns `sh -e` with this build of `weir`. The recipes have loops, which must not outlive a test that fails.
fn shell(home: &Path, script: &str) -> Command {
    let binaries = Path::new(env!("CARGO_BIN_EXE_weir")).parent().unwrap();
    let mut shell = Command::new("timeout");
    shell.args(["10m", "sh", "-ec", script]).current_dir(home).env_clear().env("HOME", home);
    shell.env("PATH", format!("{}:{}", binaries.display(), env::var("PATH").unwrap()));
    shell
}

/// A local cluster with TLS, and its machine for chores. The hypervisors `h1` and `h2` are its gateways g0 and g1.
struct Site {
    cluster: Cluster,
}

impl Site {
    fn start(cells: usize) -> Self {
        let settings = format!("tls = true\ngateways = 2\ncells = {cells}");
        let site = Self { cluster: Cluster::start(&spec(&settings, &vec![512; 4 * cells])) };
        fs::create_dir_all(site.path("weir")).unwrap();
        symlink(site.cluster.path("cluster/tls/ca"), site.path("weir/ca")).unwrap();
        fs::write(site.path("weir/cluster.env"), "GATEWAY_FLAGS=\"--controllers s1:7000\"").unwrap();
        for (_, script) in blocks(RECIPES, "A machine for chores") {
            site.run(script);
        }
        site
    }

    /// Returns a place in the home directory, where the recipes run.
    fn path(&self, name: &str) -> PathBuf {
        self.cluster.path("home").join(name)
    }

    fn nbd(&self, gateway: &str) -> (String, String) {
        let process = self.cluster.process(gateway);
        let (host, port) = process["nbd"].as_str().unwrap().split_once(':').unwrap();
        (host.into(), port.into())
    }

    fn command(&self, script: &str) -> Command {
        let processes = self.cluster.processes();
        let first = processes.iter().find(|process| process["name"] == "d0");
        let servers = first.cloned().unwrap_or_else(|| self.cluster.process("c0"));
        let (host, port) = self.nbd("g1");
        let script = script
            .replace("h1", "g0")
            .replace("h2", "g1")
            .replace("10809", &port)
            .replace("localhost", &host)
            .replace("s1:7000,s2:7000,s3:7000", servers["address"].as_str().unwrap())
            .replace("example-east", &self.cluster.name().unwrap())
            .replace("/usr/share/doc/weir/deploy", DEPLOY);
        shell(&self.path(""), &script)
    }

    #[track_caller]
    fn run(&self, script: &str) -> String {
        succeed(&mut self.command(script))
    }

    /// Returns all the bytes of a volume or a snapshot.
    #[track_caller]
    fn contents(&self, export: &str) -> Vec<u8> {
        let read = self.cluster.attach("g0", export, async |client| {
            let (size, mut bytes) = (client.size_bytes(), Vec::new());
            while (bytes.len() as u64) < size {
                let offset = bytes.len() as u64;
                bytes.extend(client.read(offset, (size - offset).min(1 << 20) as u32).await?);
            }
            Ok(bytes)
        });
        read.unwrap()
    }
}

#[test]
fn the_page_has_no_block_that_these_tests_do_not_run() {
    let headings = [
        "A machine for chores",
        images::IMPORT,
        guests::IMPORT,
        guests::MIGRATE,
        guests::GROW,
        guests::MOVE,
        retiring::RETIRE,
    ];
    let run: usize = headings.iter().map(|heading| blocks(RECIPES, heading).len()).sum();
    assert_eq!(2 * run, RECIPES.matches("```").count());
}
