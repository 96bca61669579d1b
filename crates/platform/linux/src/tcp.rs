//! Listens and connects by TCP, on either family of addresses.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType, sockopt};
use tokio::net::{TcpSocket, TcpStream};

use crate::{inherited, names};

/// Thousands of VMs may connect at once, after a restart.
pub const BACKLOG: i32 = 4096;
/// A name's next address is tried after this long, while the attempts before it go on. RFC 8305 advises it.
const NEXT_ADDRESS_AFTER: Duration = Duration::from_millis(250);

/// An idle connection is probed after this long, to find a peer that vanished without closing it.
const PROBE_AFTER: Duration = Duration::from_secs(30);
const PROBE_EVERY: Duration = Duration::from_secs(10);
/// A connection ends once probes or data have gone unacknowledged for this long. Linux would take up to 15 minutes.
const DEAD_AFTER: Duration = Duration::from_secs(90);
/// Linux probes a closed window at least every two minutes, so a peer that is silent for this long has missed two probes.
const DEAD_WHILE_PAUSED_AFTER: Duration = Duration::from_secs(250);

/// `[::]` means every address of both families, whatever the system's default is, and also where IPv6 is off.
pub fn listen(address: &str) -> io::Result<TcpListener> {
    let listener = match (inherited::tcp_listener(address), address.parse()) {
        (Some(inherited), _) => inherited,
        (None, Ok(SocketAddr::V6(all))) if all.ip().is_unspecified() => bind_everywhere(all.port())?,
        (None, _) => TcpListener::bind(address)?,
    };
    spare_loopback_the_pacing(&listener, listener.local_addr()?);
    rustix::net::listen(&listener, BACKLOG)?;
    Ok(listener)
}

fn bind_everywhere(port: u16) -> io::Result<TcpListener> {
    let socket = match rustix::net::socket_with(
        AddressFamily::INET6,
        SocketType::STREAM,
        SocketFlags::CLOEXEC,
        None,
    ) {
        Err(Errno::AFNOSUPPORT) => return TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)),
        made => made?,
    };
    sockopt::set_ipv6_v6only(&socket, false)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    rustix::net::bind(&socket, &SocketAddr::from((Ipv6Addr::UNSPECIFIED, port)))?;
    Ok(socket.into())
}

/// Begins with the name's address that answered last.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    let (stream, answered) = connect_to_any(&names::resolve(address).await?).await?;
    names::prefer(address, answered);
    Ok(stream)
}

async fn connect_to_any(addresses: &[SocketAddr]) -> io::Result<(TcpStream, SocketAddr)> {
    let mut attempts = pin!(FuturesUnordered::new());
    let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
    for &address in addresses {
        attempts.push(async move { Ok((connect_to(address).await?, address)) });
        if let Ok(Some(ended)) = tokio::time::timeout(NEXT_ADDRESS_AFTER, attempts.next()).await {
            outcome = ended;
        }
        if outcome.is_ok() {
            break;
        }
    }
    while outcome.is_err()
        && let Some(ended) = attempts.next().await
    {
        outcome = ended;
    }
    outcome
}

async fn connect_to(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    spare_loopback_the_pacing(&socket, address);
    socket.connect(address).await
}

/// There is no congestion there to control, and BBR's pacing takes a third of a bulk transfer's speed. This does all its good only
/// before the connection is made, since Linux goes on pacing one that has begun with BBR.
fn spare_loopback_the_pacing(socket: impl AsFd, address: SocketAddr) {
    if address.ip().to_canonical().is_loopback() {
        let _ = sockopt::set_tcp_congestion(socket, "reno");
    }
}

pub fn configure(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    // A listener on all addresses could not know.
    stream.peer_addr().into_iter().for_each(|peer| spare_loopback_the_pacing(stream, peer));
    sockopt::set_socket_keepalive(stream, true)?;
    sockopt::set_tcp_keepidle(stream, PROBE_AFTER)?;
    sockopt::set_tcp_keepintvl(stream, PROBE_EVERY)?;
    // It takes the place of the count of probes too.
    Ok(sockopt::set_tcp_user_timeout(stream, DEAD_AFTER.as_millis() as u32)?)
}

/// Linux also ends a connection whose window has been closed for [`DEAD_AFTER`], although the peer answers every probe. So
/// this lifts the limit if that is the case now, and otherwise restores it.
pub fn bear_with_pause(socket: BorrowedFd<'_>) -> io::Result<()> {
    // These are the places of words in `struct tcp_info`, whose later fields `libc` lacks.
    const SEND_SEGMENT_BYTES: usize = 4;
    const MILLIS_SINCE_ACKNOWLEDGEMENT: usize = 14;
    const SEND_WINDOW_BYTES: usize = 57;
    let mut info = [u32::MAX; SEND_WINDOW_BYTES + 1];
    let mut bytes = size_of_val(&info) as libc::socklen_t;
    // SAFETY: both pointers are valid for the length of the call, and `bytes` is the size of what the first points at.
    let outcome = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            info.as_mut_ptr().cast(),
            &mut bytes,
        )
    };
    if outcome != 0 {
        return Err(io::Error::last_os_error());
    }
    let is_paused = info[SEND_WINDOW_BYTES] < info[SEND_SEGMENT_BYTES]
        && Duration::from_millis(info[MILLIS_SINCE_ACKNOWLEDGEMENT].into()) < DEAD_WHILE_PAUSED_AFTER;
    Ok(sockopt::set_tcp_user_timeout(socket, if is_paused { 0 } else { DEAD_AFTER.as_millis() as u32 })?)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    /// Returns a port whose queue is full, so that the kernel drops what comes for it, as a firewall would.
    fn silent_port() -> (SocketAddr, impl Sized) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        rustix::net::listen(&listener, 0).unwrap();
        let address = listener.local_addr().unwrap();
        (address, (std::net::TcpStream::connect(address).unwrap(), listener))
    }

    #[test]
    fn a_later_address_is_reached_behind_silent_and_refusing_ones() {
        let ((silent, _held), listener) = (silent_port(), listen("127.0.0.1:0").unwrap());
        let (refusing, good) = ("127.0.0.1:1".parse().unwrap(), listener.local_addr().unwrap());
        let scenario = async |_| {
            assert_eq!(connect_to_any(&[silent, refusing, silent, good]).await.unwrap().1, good);
            let refused = connect_to_any(&[refusing, refusing]).await.unwrap_err();
            assert_eq!(refused.kind(), io::ErrorKind::ConnectionRefused);
        };
        crate::run(scenario).unwrap();
    }

    #[test]
    fn a_listener_on_all_addresses_knows_an_ipv4_caller_by_its_own_address() {
        let scenario = async |host: weir_host::Host| {
            let port = listen("[::]:0").unwrap().local_addr().unwrap().port();
            let listener = host.listen(&format!("[::]:{port}")).unwrap();
            let _near = host.connect(&format!("127.0.0.1:{port}")).await.unwrap();
            assert_eq!(listener.accept().await.unwrap().origin(), Some(Ipv4Addr::LOCALHOST.into()));
        };
        crate::run(scenario).unwrap();
    }

    #[test]
    fn a_paused_peer_outlasts_the_limit_which_holds_again_afterwards() {
        let listener = listen("127.0.0.1:0").unwrap();
        let mut paused = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut sender, mut bytes) = (listener.accept().unwrap().0, 0);
        sender.set_nonblocking(true).unwrap();
        sockopt::set_tcp_user_timeout(&sender, 5000).unwrap();
        for _ in 0..80 {
            while let Ok(sent) = sender.write(&[7; 1 << 16]) {
                bytes += sent;
            }
            if sockopt::tcp_user_timeout(&sender).unwrap() != 0 {
                std::thread::sleep(Duration::from_millis(500));
                bear_with_pause(sender.as_fd()).unwrap();
            }
            std::thread::sleep(Duration::from_millis(100));
        }
        assert_eq!(sockopt::tcp_user_timeout(&sender).unwrap(), 0);
        paused.read_exact(&mut vec![0; bytes]).unwrap();
        // Its acknowledgement tells of the open window.
        sender.write_all(&[7]).unwrap();
        std::thread::sleep(Duration::from_millis(500));
        bear_with_pause(sender.as_fd()).unwrap();
        assert_eq!(u128::from(sockopt::tcp_user_timeout(&sender).unwrap()), DEAD_AFTER.as_millis());
    }

    #[test]
    fn both_ends_of_a_loopback_connection_begin_without_pacing() {
        let listener = listen("127.0.0.1:0").unwrap();
        let scenario = async |_| {
            let near = connect(&listener.local_addr().unwrap().to_string()).await.unwrap();
            let far = listener.accept().unwrap().0;
            assert_eq!(
                [near.as_fd(), far.as_fd()].map(|it| sockopt::tcp_congestion(it).unwrap()),
                ["reno"; 2]
            );
        };
        crate::run(scenario).unwrap();
    }

    #[test]
    fn the_kernel_gives_up_a_vanished_peer_within_two_minutes() {
        let listener = listen("127.0.0.1:0").unwrap();
        let scenario = async |_| {
            let stream = connect(&listener.local_addr().unwrap().to_string()).await.unwrap();
            configure(&stream).unwrap();
            let limit = Duration::from_millis(sockopt::tcp_user_timeout(&stream).unwrap().into());
            assert!(sockopt::socket_keepalive(&stream).unwrap());
            assert!(sockopt::tcp_keepidle(&stream).unwrap() < limit);
            assert!(limit + sockopt::tcp_keepintvl(&stream).unwrap() < Duration::from_secs(120));
        };
        crate::run(scenario).unwrap();
    }
}
