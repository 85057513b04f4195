//! Finds the interfaces of this host that lose packets although they are up. MPI may use any of them.
//!
//! This node and a few peers exchange large datagrams, and open TCP connections, on each subnet that they share, apart from that
//! of the agents. An interface counts only if that subnet works between two of the peers, so a
//! firewall or a network that leads nowhere blames no node.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::time::Duration;

use futures::future::{join_all, select_ok, try_join_all};
use respare_net::frame::{read_frame, write_frame};
use respare_net::{Dialer, Service};
use respare_types::Peer;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpSocket, TcpStream, UdpSocket};
use tokio::time::{Instant, sleep_until, timeout};

/// More than a jumbo frame, so that a wrong MTU shows too.
const DATAGRAM_BYTES: usize = 9216;
/// In each direction of each link.
const DATAGRAM_COUNT: u32 = 16;
/// The kernel repeats a lost SYN only after a second.
const CONNECTION_ATTEMPT_COUNT: u32 = 8;

/// One address of a host.
#[derive(Clone, Serialize, Deserialize)]
struct Endpoint {
    interface_name: String,
    subnet: IpAddr,
    address: SocketAddr,
    listener_address: SocketAddr,
}

/// The datagrams that have arrived, by source and destination.
type ArrivalCounts = BTreeMap<(IpAddr, SocketAddr), u32>;

#[derive(Serialize, Deserialize)]
struct ConnectionAttempt {
    subnet: IpAddr,
    /// A key of `ArrivalCounts`.
    link: (IpAddr, SocketAddr),
    has_succeeded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    Working,
    /// The interface is the more likely cause of a lossy link whose other end can communicate.
    Lossy,
    /// No datagram passes, as in an outage of the whole network or behind a firewall.
    Silent,
}

struct ProbeSockets {
    endpoints: Vec<Endpoint>,
    /// The kernel completes the handshakes, so no listener accepts.
    sockets: Vec<(UdpSocket, TcpListener)>,
}

impl ProbeSockets {
    fn bind_interfaces(agent_ip: IpAddr) -> io::Result<Self> {
        let bind_interface = |interface: if_addrs::Interface| {
            // A tentative IPv6 address cannot be bound.
            let socket = std::net::UdpSocket::bind((interface.ip(), 0)).ok()?;
            socket.set_nonblocking(true).ok()?;
            let subnet = crate::ports::get_subnet(&interface);
            let (interface_name, address) = (interface.name, socket.local_addr().ok()?);
            let listener = TcpListener::bind((address.ip(), 0)).ok()?;
            let listener_address = listener.local_addr().ok()?;
            let endpoint = Endpoint { interface_name, subnet, address, listener_address };
            Some((endpoint, (UdpSocket::from_std(socket).ok()?, listener)))
        };
        let interfaces = crate::ports::list_active_interfaces()?;
        let interfaces =
            interfaces.filter(|interface| !interface.is_loopback() && interface.ip() != agent_ip);
        let (endpoints, sockets) = interfaces.filter_map(bind_interface).unzip();
        Ok(Self { endpoints, sockets })
    }

    async fn open_sockets(agent_ip: IpAddr) -> io::Result<Self> {
        tokio::task::spawn_blocking(move || Self::bind_interfaces(agent_ip)).await?
    }

    async fn probe_links(
        &self,
        hosts: &[Vec<Endpoint>],
        duration: Duration,
    ) -> (ArrivalCounts, Vec<ConnectionAttempt>) {
        let mut attempts = Vec::new();
        for own in &self.endpoints {
            attempts
                .extend(list_neighbors(hosts, own).map(|it| attempt_connection(own, it, duration)));
        }
        tokio::join!(self.exchange_datagrams(hosts, duration), join_all(attempts))
    }

    /// Sends in the first half of `duration`, and receives until its end.
    async fn exchange_datagrams(
        &self,
        hosts: &[Vec<Endpoint>],
        duration: Duration,
    ) -> ArrivalCounts {
        let exchanges =
            self.endpoints.iter().zip(&self.sockets).map(|(own, (socket, _))| async move {
                let links =
                    list_neighbors(hosts, own).map(|other| ((other.address.ip(), own.address), 0));
                let mut counts = ArrivalCounts::from_iter(links);
                let sending =
                    join_all(Vec::from_iter(list_neighbors(hosts, own).map(|other| {
                        send_datagrams(own.address.ip(), other.address, duration / 2)
                    })));
                let receiving = async {
                    while let Ok((_, source)) = socket.recv_from(&mut [0]).await {
                        counts.entry((source.ip(), own.address)).and_modify(|count| *count += 1);
                    }
                };
                let _ = timeout(duration, async { tokio::join!(sending, receiving) }).await;
                counts
            });
        join_all(Vec::from_iter(exchanges)).await.into_iter().flatten().collect()
    }
}

async fn attempt_connection(
    own: &Endpoint,
    other: &Endpoint,
    duration: Duration,
) -> ConnectionAttempt {
    let connect = |index| async move {
        tokio::time::sleep(duration / 2 * index / CONNECTION_ATTEMPT_COUNT).await;
        let socket = if own.address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.bind((own.address.ip(), 0).into())?;
        timeout(duration / 2, socket.connect(other.listener_address)).await?
    };
    let attempts = (0..CONNECTION_ATTEMPT_COUNT).map(|index| Box::pin(connect(index)));
    let has_succeeded = select_ok(Vec::from_iter(attempts)).await.is_ok();
    ConnectionAttempt { subnet: own.subnet, link: (own.address.ip(), other.address), has_succeeded }
}

/// A link that refuses TCP counts as silent, unless a firewall does that to the probes of its whole subnet.
fn discard_refusing_links(counts: &mut ArrivalCounts, attempts: &[ConnectionAttempt]) {
    for failure in attempts.iter().filter(|attempt| !attempt.has_succeeded) {
        if attempts.iter().any(|other| other.has_succeeded && other.subnet == failure.subnet) {
            counts.remove(&failure.link);
        }
    }
}

/// Each link has its own socket, because datagrams that wait for ARP fill the socket's buffer.
async fn send_datagrams(
    source: IpAddr,
    destination: SocketAddr,
    duration: Duration,
) -> io::Result<()> {
    let socket = UdpSocket::bind((source, 0)).await?;
    let started_at = Instant::now();
    for index in 0..DATAGRAM_COUNT {
        sleep_until(started_at + duration * index / DATAGRAM_COUNT).await;
        socket.send_to(&[0; DATAGRAM_BYTES], destination).await?;
    }
    Ok(())
}

/// Returns the endpoints of other hosts with which `own` exchanges datagrams. The relation is symmetric.
fn list_neighbors<'a>(
    hosts: &'a [Vec<Endpoint>],
    own: &'a Endpoint,
) -> impl Iterator<Item = &'a Endpoint> {
    let list_rails =
        |host: &'a Vec<Endpoint>| host.iter().filter(|endpoint| endpoint.subnet == own.subnet);
    let rail_index =
        hosts.iter().find_map(|host| list_rails(host).position(|rail| rail.address == own.address));
    // Each host can have the same address on a bridge for containers.
    let others = hosts.iter().filter_map(move |host| list_rails(host).nth(rail_index?));
    others.filter(|other| other.address.ip() != own.address.ip())
}

/// Returns the datagrams that have arrived in the worse and in the better direction of a link.
fn count_arrivals(counts: &ArrivalCounts, first: &Endpoint, second: &Endpoint) -> (u32, u32) {
    let links = [(first.address.ip(), second.address), (second.address.ip(), first.address)];
    let [forward, backward] = links.map(|link| counts.get(&link).copied().unwrap_or(0));
    (forward.min(backward), forward.max(backward))
}

fn assess_endpoint(
    hosts: &[Vec<Endpoint>],
    counts: &ArrivalCounts,
    own: &Endpoint,
) -> Option<Finding> {
    let list_lossy_links = |endpoint| {
        list_neighbors(hosts, endpoint)
            .filter(move |other| count_arrivals(counts, endpoint, other).0 <= DATAGRAM_COUNT / 2)
    };
    let is_lossy = list_lossy_links(own).any(|other| {
        list_lossy_links(other).count() <= list_lossy_links(own).count()
            && list_neighbors(hosts, other)
                .any(|third| count_arrivals(counts, other, third).0 >= DATAGRAM_COUNT)
    });
    list_neighbors(hosts, own).next()?;
    if is_lossy {
        Some(Finding::Lossy)
    } else if list_lossy_links(own).next().is_none() {
        Some(Finding::Working)
    } else {
        // A late host still receives what the others have sent, so overload silences one direction only.
        let mut links = list_neighbors(hosts, own).map(|other| count_arrivals(counts, own, other));
        links.all(|(_, count)| count == 0).then_some(Finding::Silent)
    }
}

async fn connect_peer(dialer: &Dialer, peer: Peer) -> io::Result<(TcpStream, Vec<Endpoint>)> {
    let mut stream = dialer.connect(peer, Service::LossProbe).await.map_err(io::Error::other)?;
    let endpoints = read_frame(&mut stream).await?;
    Ok((stream, endpoints))
}

/// Returns the findings for this host's interfaces, by name, after an exchange of `duration` with `peers`.
pub(crate) async fn assess_interfaces(
    dialer: &Dialer,
    peers: &[Peer],
    duration: Duration,
) -> io::Result<Vec<(String, Finding)>> {
    let sockets = ProbeSockets::open_sockets(dialer.get_local_peer().address.ip()).await?;
    if sockets.endpoints.is_empty() {
        return Ok(Vec::new());
    }
    let connections = try_join_all(peers.iter().map(|&peer| connect_peer(dialer, peer))).await?;
    let (mut streams, mut hosts): (Vec<_>, Vec<_>) = connections.into_iter().unzip();
    hosts.push(sockets.endpoints.clone());
    for stream in &mut streams {
        write_frame(stream, &(&hosts, duration)).await?;
    }
    let (mut counts, mut attempts) = sockets.probe_links(&hosts, duration).await;
    for stream in &mut streams {
        let (mut peer_counts, mut peer_attempts) = read_frame(stream).await?;
        counts.append(&mut peer_counts);
        attempts.append(&mut peer_attempts);
    }
    discard_refusing_links(&mut counts, &attempts);
    let endpoints = sockets.endpoints.into_iter();
    let findings = endpoints.filter_map(|endpoint| {
        let finding = assess_endpoint(&hosts, &counts, &endpoint)?;
        Some((endpoint.interface_name, finding))
    });
    Ok(findings.collect())
}

/// Takes a connection for `Service::LossProbe`.
pub(crate) async fn serve_loss_probe(stream: std::net::TcpStream) -> io::Result<()> {
    let mut stream = TcpStream::from_std(stream)?;
    let sockets = ProbeSockets::open_sockets(stream.local_addr()?.ip().to_canonical()).await?;
    write_frame(&mut stream, &sockets.endpoints).await?;
    let (hosts, duration): (Vec<_>, _) = read_frame(&mut stream).await?;
    write_frame(&mut stream, &sockets.probe_links(&hosts, duration).await).await
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns which of five hosts have `finding`, if the links with `is_broken` carry nothing.
    fn list_hosts(finding: Finding, is_broken: fn(u8, u8) -> bool) -> Vec<u8> {
        let get_address = |host| SocketAddr::from(([10, 0, 0, host], 1));
        let create_endpoint = |host| Endpoint {
            interface_name: "ib0".into(),
            subnet: get_address(0).ip(),
            address: get_address(host),
            listener_address: get_address(host),
        };
        let hosts = Vec::from_iter((1..=5).map(|host| vec![create_endpoint(host)]));
        let mut counts = ArrivalCounts::new();
        for source in 1..=5 {
            for destination in (1..=5).filter(|&destination| !is_broken(source, destination)) {
                counts.insert((get_address(source).ip(), get_address(destination)), DATAGRAM_COUNT);
            }
        }
        (1..=5)
            .filter(|&host| {
                assess_endpoint(&hosts, &counts, &create_endpoint(host)) == Some(finding)
            })
            .collect()
    }

    fn list_lossy_hosts(is_broken: fn(u8, u8) -> bool) -> Vec<u8> {
        list_hosts(Finding::Lossy, is_broken)
    }

    #[test]
    fn a_network_is_silent_only_if_no_direction_of_any_link_works() {
        assert_eq!(list_hosts(Finding::Working, |_, _| false), [1, 2, 3, 4, 5]);
        assert_eq!(list_hosts(Finding::Silent, |_, _| true), [1, 2, 3, 4, 5]);
        assert_eq!(list_hosts(Finding::Silent, |source, destination| source < destination), [0; 0]);
        assert_eq!(
            list_hosts(Finding::Working, |source, destination| (source, destination) == (2, 4)),
            [1, 3, 5]
        );
    }

    #[test]
    fn refused_connection_counts_only_on_a_subnet_that_carries_tcp() {
        let get_link = |host| ([10, 0, 0, host].into(), SocketAddr::from(([10, 0, 0, 9], 1)));
        for (has_tcp, expected_count) in [(false, 2), (true, 1)] {
            let attempts = [(1, false), (2, has_tcp)].map(|(host, has_succeeded)| {
                ConnectionAttempt { subnet: get_link(0).0, link: get_link(host), has_succeeded }
            });
            let mut counts = [1, 2].map(|host| (get_link(host), DATAGRAM_COUNT)).into();
            discard_refusing_links(&mut counts, &attempts);
            assert_eq!(counts.len(), expected_count);
        }
    }

    #[test]
    fn only_the_hosts_with_the_most_lossy_links_are_blamed() {
        assert_eq!(list_lossy_hosts(|_, _| false), [0; 0]);
        assert_eq!(list_lossy_hosts(|_, _| true), [0; 0]);
        assert_eq!(list_lossy_hosts(|source, _| source == 2), [2]);
        assert_eq!(list_lossy_hosts(|source, destination| (source, destination) == (2, 4)), [2, 4]);
        assert_eq!(
            list_lossy_hosts(|source, destination| (source < 3) != (destination < 3)),
            [1, 2]
        );
    }
}
