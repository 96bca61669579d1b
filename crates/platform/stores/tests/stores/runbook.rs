//! Follows the runbook's own commands for replacing two of five etcd members, on real etcd with a leader at work.
//!
//! A machine is a directory and a loopback address, and `systemctl` and `ssh` are shell functions. Only the names of
//! files and hosts are changed in the commands, and TLS is left out.

use std::fs;
use std::path::Path;
use std::process::{Child, Command};
use std::rc::Rc;
use std::time::Duration;

use weir_host::Host;
use weir_metastore::Store;
use weir_stores::EtcdStore;

use crate::contract::{lead, run};

const RUNBOOK: &str = include_str!("../../../../../docs/guide/runbook.md");
const UNIT: &str = include_str!("../../../../../deploy/systemd/weir-etcd.service");

/// Every script begins with this. `$M` is the machine that it runs on.
const PRELUDE: &str = r#"
set -eu
systemctl() {
  case $1 in
    start) (set -a; . ./cluster.env; . $M/machine.env; MACHINE=$M; set +a; exec bash unit) >>$M/log 2>&1 </dev/null &
           echo $! >$M/pid ;;
    stop) [ ! -f $M/pid ] || { kill -9 $(cat $M/pid) || true; while grep -qs '^State:.[^Z]' /proc/$(cat $M/pid)/task/*/status; do sleep 0.1; done; rm $M/pid; } ;;
  esac
}
ssh() { M=$1; eval "$2"; }
weir() { :; }
"#;

struct Site {
    directory: tempfile::TempDir,
    /// A prefix such as `127.9.9.`, to which the number of a machine is added.
    network: String,
}

impl Site {
    fn new(host: &Host) -> Self {
        let [b, c, ..] = host.random().to_le_bytes().map(|byte| byte % 250 + 1);
        let site = Self { directory: tempfile::tempdir().unwrap(), network: format!("127.{b}.{c}.") };
        let all = |each: &dyn Fn(u8) -> String| (1..=5).map(each).collect::<Vec<_>>().join(",");
        let peers = all(&|nth| format!("s{nth}=http://{}{nth}:2380", site.network));
        site.write("cluster.env", &format!("STORE_PEERS={peers}\nSTORE_STATE=new\n"));
        site.write("env", &format!("export ETCDCTL_ENDPOINTS={}\n", all(&|nth| site.endpoint(nth))));
        // This does what `weir etcd` does without credentials.
        let flags = UNIT.split_once(" -- ").unwrap().1.split_once("\nRestart=").unwrap().0;
        let command = format!("etcd {} {}", weir_stores::ETCD_FLAGS.join(" "), site.localise(flags));
        site.write("unit", &format!("M=$MACHINE\nexec {command}\n"));
        for nth in 1..=5 {
            fs::create_dir(site.path().join(format!("s{nth}"))).unwrap();
            site.write(&format!("s{nth}/machine.env"), "");
        }
        site
    }

    fn path(&self) -> &Path {
        self.directory.path()
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.path().join(name), text).unwrap();
    }

    fn endpoint(&self, nth: u8) -> String {
        format!("http://{}{nth}:2379", self.network)
    }

    fn localise(&self, commands: &str) -> String {
        let address_of = |name: &str| format!("http://{}${{{name}#s}}", self.network);
        commands
            .replace("https://${WEIR_LISTEN_HOST}", &address_of("MACHINE"))
            .replace("https://${MACHINE}", &address_of("MACHINE"))
            .replace("https://$1", &address_of("1"))
            .replace("/var/lib/weir-etcd", "./$M")
            .replace("/etc/weir", "./$M")
            .replace("~/weir", ".")
    }

    fn start(&self, machine: &str, commands: &str) -> Child {
        let script = format!("{PRELUDE}{}", self.localise(commands));
        // Should the test hang, its loops must not outlive it.
        let mut command = Command::new("timeout");
        command
            .args(["--foreground", "240", "bash", "-c", &script])
            .env("M", machine)
            .current_dir(self.path());
        command.spawn().unwrap()
    }

    async fn on(&self, host: &Host, machine: &str, commands: &str) {
        let mut shell = self.start(machine, commands);
        while shell.try_wait().unwrap().is_none() {
            host.sleep(Duration::from_millis(50)).await;
        }
        assert!(shell.wait().unwrap().success(), "on {machine}: {commands}");
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        (1..=5).for_each(|nth| drop(self.start(&format!("s{nth}"), "systemctl stop weir-etcd").wait()));
        self.directory.disable_cleanup(std::thread::panicking());
    }
}

/// Returns the shell blocks of a section, each with the machines that its first line names.
fn steps_of(heading: &str) -> Vec<(Vec<&'static str>, &'static str)> {
    let section = RUNBOOK.split_once(heading).unwrap().1.split_once("\n## ").unwrap().0;
    let blocks = section.split("```sh\n# on ").skip(1).map(|block| block.split_once("```").unwrap().0);
    let split = |block: &'static str| block.split_once('\n').unwrap();
    blocks.map(split).map(|(machines, commands)| (machines.split(' ').collect(), commands)).collect()
}

async fn running_site(host: &Host) -> (Site, Rc<dyn Store>) {
    let site = Site::new(host);
    for nth in 1..=5 {
        site.on(host, &format!("s{nth}"), "systemctl start weir-etcd").await;
    }
    site.on(host, "admin", ". ~/weir/env; until etcdctl endpoint health; do sleep 0.5; done").await;
    let endpoints: Vec<String> = (1..=5).map(|nth| site.endpoint(nth)).collect();
    let store: Rc<dyn Store> = Rc::new(EtcdStore::connect(host, &endpoints, "weir").await.unwrap());
    (site, store)
}

#[test]
fn two_lost_members_are_replaced_by_the_runbook_and_can_then_stand_in_for_two_others() {
    run(async |host| {
        let (site, store) = running_site(&host).await;
        let (leader, _) = lead(&host, &store).await;
        let commit = async |key: usize| {
            leader.write(&key.to_be_bytes(), Some(b"x"));
            leader.durable().await.expect("the leader stays");
        };
        for machine in ["s4", "s5"] {
            site.on(&host, machine, "systemctl stop weir-etcd").await;
        }

        let steps = steps_of("## An etcd member is lost");
        for (nth, (machines, commands)) in steps.iter().enumerate() {
            for machine in machines {
                site.on(&host, machine, commands).await;
            }
            commit(nth).await;
        }
        for machine in ["s1", "s2"] {
            site.on(&host, machine, "systemctl stop weir-etcd").await;
        }
        // A new member keeps its place through a restart, with the list that it was given when it joined.
        site.on(&host, "s4", "systemctl stop weir-etcd; systemctl start weir-etcd").await;
        commit(steps.len()).await;
        assert_eq!(lead(&host, &store).await.1.len(), steps.len() + 1);
    });
}

#[test]
fn a_lost_majority_is_replaced_by_the_runbook_with_an_empty_store_that_a_running_controller_can_lead() {
    run(async |host| {
        let (site, store) = running_site(&host).await;
        let (leader, _) = lead(&host, &store).await;
        leader.write(b"key", Some(b"x"));
        leader.durable().await.unwrap();
        for machine in ["s1", "s2", "s3"] {
            site.on(&host, machine, "systemctl stop weir-etcd; rm -r /var/lib/weir-etcd/data").await;
        }
        site.write("s4/machine.env", "STORE_PEERS=s4=https://s4:2380\nSTORE_STATE=existing\n");
        for (machines, commands) in steps_of("## etcd is lost") {
            for machine in machines {
                site.on(&host, machine, commands).await;
            }
        }
        leader.deposed().await;
        assert!(lead(&host, &store).await.1.is_empty());
    });
}
