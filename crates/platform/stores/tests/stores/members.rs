//! Real etcd members on loopback, which can be killed and frozen.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::OwnedFd;
use std::process::{Child, Command};
use std::rc::Rc;
use std::time::Duration;

use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, getsockname, socket_with, sockopt};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use weir_host::Host;
use weir_metastore::Store;
use weir_stores::{ETCD_FLAGS, EtcdStore};

const START_LIMIT: Duration = Duration::from_secs(60);

pub struct Members {
    pub endpoints: Vec<String>,
    processes: Vec<Child>,
    pub directory: TempDir,
}

/// It does not listen, so etcd can have the port even while a child that another test is starting has the socket too.
fn on_a_free_port(ip: Ipv4Addr) -> OwnedFd {
    let socket = socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None).unwrap();
    sockopt::set_socket_reuseaddr(&socket, true).unwrap();
    bind(&socket, &SocketAddr::from((ip, 0))).unwrap();
    socket
}

impl Members {
    /// Starts the members, and returns once they answer.
    pub async fn start(host: &Host, count: usize) -> Self {
        // They get an address of their own, so that nobody else takes the ports before they do.
        let [_, b, c, d, ..] = host.random().to_le_bytes().map(|byte| byte % 250 + 1);
        let sockets: Vec<_> = (0..2 * count).map(|_| on_a_free_port(Ipv4Addr::new(127, b, c, d))).collect();
        let url = |socket| format!("http://{}", SocketAddr::try_from(getsockname(socket).unwrap()).unwrap());
        let urls: Vec<_> = sockets.into_iter().map(url).collect();
        let (endpoints, peers) = urls.split_at(count);
        let cluster: Vec<_> =
            peers.iter().enumerate().map(|(index, url)| format!("e{index}={url}")).collect();
        let directory = tempfile::tempdir().unwrap();
        let spawn = |index: usize| {
            Command::new("etcd")
                .current_dir(&directory)
                .args(ETCD_FLAGS)
                .args(["--name", &format!("e{index}"), "--initial-cluster", &cluster.join(",")])
                .args([
                    "--listen-client-urls",
                    &endpoints[index],
                    "--advertise-client-urls",
                    &endpoints[index],
                ])
                .args(["--listen-peer-urls", &peers[index], "--initial-advertise-peer-urls", &peers[index]])
                .stderr(File::create(directory.path().join(format!("e{index}.log"))).unwrap())
                .spawn()
                .expect("etcd is installed (Debian's etcd-server)")
        };
        let members =
            Self { processes: (0..count).map(spawn).collect(), endpoints: endpoints.into(), directory };
        let store = members.connect(host, "probe").await;
        let answers = async {
            while store.get("key").await.is_err() {
                host.sleep(Duration::from_millis(20)).await;
            }
        };
        host.timeout(START_LIMIT, answers).await.expect("etcd starts");
        members
    }

    pub async fn connect(&self, host: &Host, prefix: &str) -> Rc<dyn Store> {
        Rc::new(EtcdStore::connect(host, &self.endpoints, prefix).await.unwrap())
    }

    pub fn signal(&self, member: usize, signal: Signal) {
        kill_process(Pid::from_child(&self.processes[member]), signal).unwrap();
    }
}

impl Drop for Members {
    fn drop(&mut self) {
        for process in &mut self.processes {
            let _ = process.kill().and_then(|()| process.wait());
        }
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("etcd's logs and data are in {}", self.directory.path().display());
        }
    }
}
