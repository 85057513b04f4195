//! Measures the loss and the rate of each network that the ranks use, also while they progress.
//!
//! The coordinator compares the samples. journal/slow-nodes.md has the reasons.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use futures::future::join_all;
use procfs::net::TcpState;
use procfs::process::{FDTarget, Process};
use respare_net::frame::{read_frame, write_frame};
use respare_net::{Dialer, Service};
use respare_protocol::{NetworkSample, SpeedProbe};
use respare_types::Peer;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::ports::get_subnet;
use crate::speed_probe::{EXCHANGE_BYTES, serve_exchange, time_exchange};
use crate::timers::{Alarm, Backoff, find_job_period};

/// Bursts wake the agent less often than single datagrams, and each wakeup delays a rank.
const BURST_COUNT: u32 = 16;
const BURST_SIZE: u32 = NetworkSample::DATAGRAM_COUNT / BURST_COUNT / 2;
/// In `SpeedProbe::timeout`s, of which a round has 4.
const DURATION_FACTOR: u32 = 3;
const DEADLINE_FACTOR: u32 = 5;

/// An address of the probing host.
#[derive(Clone, Serialize, Deserialize)]
struct Network {
    interface_name: String,
    ip: IpAddr,
    /// `None` for the network of the agents, which can be routed.
    subnet: Option<IpAddr>,
}

/// The answering host's side of a `Network`.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Endpoint {
    datagram_address: SocketAddr,
    exchange_address: SocketAddr,
}

/// Returns the addresses from which other processes of this user are connected to another host.
fn list_connected_addresses() -> procfs::ProcResult<BTreeSet<IpAddr>> {
    let own_inodes = Process::myself()?.fd()?.flatten().filter_map(|file| match file.target {
        FDTarget::Socket(inode) => Some(inode),
        _ => None,
    });
    let (own_inodes, user_id) = (BTreeSet::from_iter(own_inodes), rustix::process::getuid());
    // A kernel without IPv6 lacks that table.
    let sockets = procfs::net::tcp()?.into_iter().chain(procfs::net::tcp6().unwrap_or_default());
    let sockets = sockets.filter(|socket| {
        socket.state == TcpState::Established
            && socket.uid == user_id.as_raw()
            // The listeners of `loss_probe` accept no connection, which therefore has no inode.
            && socket.inode != 0
            && !own_inodes.contains(&socket.inode)
            && socket.local_address.ip() != socket.remote_address.ip()
    });
    Ok(sockets.map(|socket| socket.local_address.ip().to_canonical()).collect())
}

/// Like `list_connected_addresses`, for which the kernel needs about 30 ms, with a result that can be older.
fn list_recent_addresses() -> procfs::ProcResult<BTreeSet<IpAddr>> {
    static CACHE: Mutex<Option<(Backoff, BTreeSet<IpAddr>)>> = Mutex::new(None);
    let (mut cache, now) = (CACHE.lock().expect("no holder panics"), Instant::now());
    // The backoff begins with the ranks' first connection.
    cache.take_if(|(_, addresses)| addresses.is_empty());
    let (backoff, addresses) = cache.get_or_insert((Backoff::new(now), BTreeSet::new()));
    if backoff.take_due(now) {
        *addresses = list_connected_addresses()?;
    }
    Ok(addresses.clone())
}

/// A network that the job does not use is no reason to give up a node.
fn list_used_networks(
    agent_ip: IpAddr,
    list_addresses: fn() -> procfs::ProcResult<BTreeSet<IpAddr>>,
) -> io::Result<Vec<Network>> {
    let connected_addresses = list_addresses().map_err(io::Error::other)?;
    let has_rdma = |name| Path::new(&format!("/sys/class/net/{name}/device/infiniband")).exists();
    let interfaces = if_addrs::get_if_addrs()?.into_iter().filter(|it| !it.is_loopback());
    let interfaces = interfaces.filter(|interface| {
        connected_addresses.contains(&interface.ip())
            || !interface.is_link_local() && has_rdma(interface.name.clone())
    });
    let networks = interfaces.map(|interface| Network {
        ip: interface.ip(),
        subnet: (interface.ip() != agent_ip).then(|| get_subnet(&interface)),
        interface_name: interface.name,
    });
    Ok(networks.collect())
}

/// Returns the names of the interfaces on which the ranks have connections, or can use RDMA.
pub(crate) async fn list_used_ports(agent_ip: IpAddr) -> io::Result<Vec<String>> {
    let list_names = move || -> io::Result<BTreeSet<String>> {
        Ok(list_used_networks(agent_ip, list_connected_addresses)?
            .into_iter()
            .map(|it| it.interface_name)
            .collect())
    };
    // One listing can take a connection of `loss_probe` that opens meanwhile for that of a rank.
    spawn_blocking(move || Ok(Vec::from_iter(&list_names()? & &list_names()?))).await?
}

/// Returns the best results over the peers of `probe`, so that a faulty peer does not count. A network
/// has a sample only if it leads to all of them.
pub(crate) async fn measure_networks(
    dialer: &Dialer,
    probe: &SpeedProbe,
) -> io::Result<Vec<NetworkSample>> {
    let agent_ip = dialer.get_local_peer().address.ip();
    if agent_ip.is_loopback() || probe.peers.iter().all(|peer| peer.address.ip() == agent_ip) {
        return Ok(Vec::new());
    }
    let networks =
        spawn_blocking(move || list_used_networks(agent_ip, list_recent_addresses)).await??;
    let peers = probe.peers.iter().zip(1..).filter(|_| !networks.is_empty());
    let measurements = peers.map(|(&peer, number)| {
        // One exchange runs at a time. The first is that on the network of the agents.
        measure_peer(dialer, peer, &networks, number * probe.timeout, probe.timeout)
    });
    let results = timeout(DEADLINE_FACTOR * probe.timeout, join_all(measurements)).await?;
    let results = results.into_iter().collect::<io::Result<Vec<_>>>()?;
    let samples = (0..networks.len()).filter_map(|index| {
        let samples: Option<Vec<_>> = results.iter().map(|it| it[index].clone()).collect();
        samples?.into_iter().reduce(|best, other| NetworkSample {
            lost_count: best.lost_count.min(other.lost_count),
            exchange_time: best.exchange_time.min(other.exchange_time),
            ..best
        })
    });
    Ok(samples.collect())
}

/// Returns one entry for each of `networks`, which is `None` if no datagram passes in a direction.
async fn measure_peer(
    dialer: &Dialer,
    peer: Peer,
    networks: &[Network],
    exchange_delay: Duration,
    exchange_timeout: Duration,
) -> io::Result<Vec<Option<NetworkSample>>> {
    let mut stream = dialer.connect(peer, Service::LinkProbe).await.map_err(io::Error::other)?;
    let duration = DURATION_FACTOR * exchange_timeout;
    let sockets: Vec<_> =
        networks.iter().map(|it| bind_socket(it.ip)).collect::<io::Result<_>>()?;
    let addresses: Vec<_> = sockets.iter().map(UdpSocket::local_addr).collect::<io::Result<_>>()?;
    write_frame(&mut stream, &(networks, addresses, duration)).await?;
    let mut endpoints: Vec<Option<Endpoint>> = read_frame(&mut stream).await?;
    endpoints.resize(networks.len(), None);
    let links = sockets.into_iter().zip(&endpoints);
    let links = Vec::from_iter(links.map(|(socket, it)| Some((socket, (*it)?.datagram_address))));
    let exchanges = networks.iter().zip(&endpoints).map(|(network, &endpoint)| async move {
        network.subnet?;
        sleep(exchange_delay).await;
        measure_exchange(network, endpoint?.exchange_address, exchange_timeout).await.ok()
    });
    let (counts, times) = tokio::join!(
        exchange_datagrams(&mut stream, &links, duration),
        join_all(Vec::from_iter(exchanges))
    );
    let (own_counts, peer_counts): (_, Vec<u32>) = (counts?, read_frame(&mut stream).await?);
    let samples = networks.iter().enumerate().map(|(index, network)| {
        let counts = [own_counts[index], *peer_counts.get(index)?];
        (!counts.contains(&0)).then(|| NetworkSample {
            interface_name: network.interface_name.clone(),
            subnet: network.subnet,
            lost_count: NetworkSample::DATAGRAM_COUNT.saturating_sub(counts.iter().sum()),
            exchange_time: times[index],
        })
    });
    Ok(samples.collect())
}

fn bind_socket(ip: IpAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind((ip, 0))?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

/// Both hosts call this. It returns the datagrams that have arrived on each of `links`. Each host
/// counts until the other has sent all, so a late host causes no loss.
async fn exchange_datagrams(
    stream: &mut TcpStream,
    links: &[Option<(UdpSocket, SocketAddr)>],
    duration: Duration,
) -> io::Result<Vec<u32>> {
    let mut counts = vec![0; links.len()];
    let mut receive_datagrams = || {
        for (link, count) in links.iter().zip(&mut counts) {
            let Some((socket, peer_address)) = link else { continue };
            let datagrams = std::iter::from_fn(|| socket.recv_from(&mut [0]).ok());
            let datagrams = datagrams.take(NetworkSample::DATAGRAM_COUNT as usize);
            *count += datagrams.filter(|(_, source)| source == peer_address).count() as u32;
        }
    };
    let (alarm, spacing) = (Alarm::new()?, duration / (BURST_COUNT + 1));
    // All probes of all nodes send at the same times.
    let (_, started_at) = find_job_period(spacing);
    for burst_number in 1..=BURST_COUNT {
        let time = started_at + spacing * burst_number;
        alarm.wait_for_delay(time.saturating_duration_since(Instant::now())).await?;
        for (socket, peer_address) in links.iter().flatten() {
            // An interface that is down gives an error, which is a loss.
            (0..BURST_SIZE).for_each(|_| _ = socket.send_to(&[0], peer_address));
        }
        receive_datagrams();
    }
    write_frame(stream, &BURST_COUNT).await?;
    let _: u32 = read_frame(stream).await?;
    sleep(spacing).await;
    receive_datagrams();
    Ok(counts)
}

async fn count_interface_bytes(name: &str) -> io::Result<u64> {
    let devices = spawn_blocking(procfs::net::dev_status).await?.map_err(io::Error::other)?;
    let device = devices.get(name).ok_or(io::ErrorKind::NotFound)?;
    Ok(device.recv_bytes + device.sent_bytes)
}

/// Returns the time of an exchange without the share of other traffic, so a busy link is not slow.
async fn measure_exchange(
    network: &Network,
    address: SocketAddr,
    exchange_timeout: Duration,
) -> io::Result<Duration> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.bind((network.ip, 0).into())?;
    let mut stream = timeout(exchange_timeout, socket.connect(address)).await??;
    let initial_bytes = count_interface_bytes(&network.interface_name).await?;
    let result = timeout(exchange_timeout, time_exchange(&mut stream)).await;
    let byte_count =
        count_interface_bytes(&network.interface_name).await?.saturating_sub(initial_bytes);
    let traffic_factor = (byte_count as f64 / (2 * EXCHANGE_BYTES) as f64).max(1.0);
    Ok(result.unwrap_or(Ok(exchange_timeout))?.div_f64(traffic_factor))
}

async fn bind_endpoint(ip: Option<IpAddr>) -> Option<(Endpoint, UdpSocket, TcpListener)> {
    let (socket, listener) = (bind_socket(ip?).ok()?, TcpListener::bind((ip?, 0)).await.ok()?);
    let datagram_address = socket.local_addr().ok()?;
    let exchange_address = listener.local_addr().ok()?;
    Some((Endpoint { datagram_address, exchange_address }, socket, listener))
}

async fn accept_exchange(listener: TcpListener) -> io::Result<()> {
    serve_exchange(listener.accept().await?.0.into_std()?).await
}

/// Takes a connection for `Service::LinkProbe`.
pub(crate) async fn serve_link_probe(stream: std::net::TcpStream) -> io::Result<()> {
    let mut stream = TcpStream::from_std(stream)?;
    let agent_ip = stream.local_addr()?.ip().to_canonical();
    let (networks, addresses, duration): (Vec<Network>, Vec<SocketAddr>, _) =
        read_frame(&mut stream).await?;
    let interfaces = spawn_blocking(if_addrs::get_if_addrs).await??;
    let find_ip = |subnet| Some(interfaces.iter().find(|it| get_subnet(it) == subnet)?.ip());
    let (mut endpoints, mut links) = (Vec::new(), Vec::new());
    // Dropping it closes the listeners.
    let mut exchanges = tokio::task::JoinSet::new();
    for (network, peer_address) in networks.iter().zip(addresses) {
        let sockets = bind_endpoint(network.subnet.map_or(Some(agent_ip), find_ip)).await;
        endpoints.push(sockets.as_ref().map(|&(endpoint, ..)| endpoint));
        links.push(sockets.map(|(_, socket, listener)| {
            exchanges.spawn(accept_exchange(listener));
            (socket, peer_address)
        }));
    }
    write_frame(&mut stream, &endpoints).await?;
    let counts = exchange_datagrams(&mut stream, &links, duration).await?;
    write_frame(&mut stream, &counts).await
}
