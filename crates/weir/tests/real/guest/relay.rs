//! The network between an NVMe host and one gateway. It can hold writes up, and deliver them after the host has given up.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use crate::support::eventually;

/// Once the relay is [armed](Relay::hold_up), it keeps back writes that have this text.
pub const MARK: &str = "HELD-UP";
const COMMAND: u8 = 4;
const KEEP_ALIVE: u8 = 0x18;
const FABRICS: u8 = 0x7f;
const CONNECT: u8 = 1;

pub struct Relay {
    pub port: u16,
    state: Arc<State>,
}

#[derive(Default)]
struct State {
    bytes_sent: AtomicUsize,
    links: Mutex<Vec<Arc<Link>>>,
    to_hold: AtomicUsize,
    held: Mutex<Vec<(Arc<Link>, Vec<u8>)>>,
    /// The links whose host has been cut off, of which the gateway knows nothing.
    cut: Mutex<Vec<Arc<Link>>>,
}

struct Link {
    host: TcpStream,
    gateway: TcpStream,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    is_cut: bool,
    has_gateway_closed: bool,
}

impl Relay {
    pub fn to(gateway: SocketAddr) -> Self {
        let (listener, state) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<State>::default());
        let relay = Self { port: listener.local_addr().unwrap().port(), state: state.clone() };
        thread::spawn(move || {
            for host in listener.incoming().flatten() {
                let Ok(gateway) = TcpStream::connect(gateway) else { continue };
                [&host, &gateway].into_iter().for_each(|stream| stream.set_nodelay(true).unwrap());
                let (link, state) = (Arc::new(Link { host, gateway, seen: Mutex::default() }), state.clone());
                state.links.lock().unwrap().push(link.clone());
                let back = link.clone();
                thread::spawn(move || back.carry_answers());
                thread::spawn(move || state.carry_commands(&link));
            }
        });
        relay
    }

    pub fn bytes_sent(&self) -> usize {
        self.state.bytes_sent.load(SeqCst)
    }

    /// Keeps back this many marked writes, and then cuts the host off. The path must have no digests.
    pub fn hold_up(&self, writes: usize) {
        self.state.to_hold.store(writes, SeqCst);
    }

    /// Delivers the writes one by one. Returns when the gateway has hung up.
    pub fn let_go(&self) {
        let (held, cut) = (self.state.held.lock().unwrap().clone(), self.state.cut.lock().unwrap().clone());
        assert!(held.len() > 1, "the writes were held up");
        for (link, write) in held {
            // The gateway may have given up on the host by now.
            let _ = (&link.gateway).write_all(&write);
            thread::sleep(Duration::from_millis(500));
        }
        eventually("the gateway hangs up", || {
            cut.iter().all(|link| link.seen.lock().unwrap().has_gateway_closed)
        });
    }
}

impl State {
    fn carry_commands(&self, link: &Arc<Link>) {
        let mut is_admin_queue = false;
        while let Ok(unit) = read_unit(&link.host) {
            self.bytes_sent.fetch_add(unit.len(), SeqCst);
            is_admin_queue |= (unit[0], unit[8], unit[12]) == (COMMAND, FABRICS, CONNECT) && unit[50] == 0;
            let is_marked = || unit.windows(MARK.len()).any(|text| text == MARK.as_bytes());
            if self.to_hold.load(SeqCst) > 0 && is_marked() {
                self.held.lock().unwrap().push((link.clone(), unit));
                if self.to_hold.fetch_sub(1, SeqCst) == 1 {
                    self.cut_off();
                }
            } else if (&link.gateway).write_all(&unit).is_err() {
                break;
            }
        }
        let seen = || link.seen.lock().unwrap();
        // Keep-alives may be held up too, so they go on arriving.
        while seen().is_cut && !seen().has_gateway_closed {
            if is_admin_queue {
                let keep_alive = [&[COMMAND, 0, 72, 0, 72, 0, 0, 0, KEEP_ALIVE][..], &[0; 63]].concat();
                let _ = (&link.gateway).write_all(&keep_alive);
            }
            thread::sleep(Duration::from_millis(500));
        }
        let _ = link.gateway.shutdown(Shutdown::Both);
    }

    fn cut_off(&self) {
        let links = std::mem::take(&mut *self.links.lock().unwrap());
        links.iter().for_each(|link| link.seen.lock().unwrap().is_cut = true);
        links.iter().for_each(|link| _ = link.host.shutdown(Shutdown::Both));
        *self.cut.lock().unwrap() = links;
    }
}

impl Link {
    fn carry_answers(&self) {
        while let Ok(unit) = read_unit(&self.gateway) {
            let _ = (&self.host).write_all(&unit);
        }
        self.seen.lock().unwrap().has_gateway_closed = true;
        let _ = self.host.shutdown(Shutdown::Both);
    }
}

fn read_unit(mut stream: &TcpStream) -> io::Result<Vec<u8>> {
    let mut unit = vec![0; 8];
    stream.read_exact(&mut unit)?;
    unit.resize(u32::from_le_bytes(*unit.last_chunk().unwrap()) as usize, 0);
    stream.read_exact(&mut unit[8..]).map(|()| unit)
}
