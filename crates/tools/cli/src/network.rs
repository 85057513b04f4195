//! Resolves addresses and chooses the one on which an agent listens.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, ToSocketAddrs, UdpSocket};

use anyhow::Context;

#[derive(clap::Args)]
pub struct ListenOptions {
    /// The address to listen on; with `0.0.0.0`, peers use the interface that leads to the seeds.
    /// Without a port, it is that of the first of --seeds, or else a free one
    /// [default: the interface that leads to the seeds, or under Slurm the fastest that all nodes share].
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<String>,
    /// Listen on this network interface, such as `ib0`. It carries heartbeats, checkpoints, the
    /// built-in communicator and MPI's TCP traffic.
    #[arg(long, value_name = "NAME", conflicts_with = "listen")]
    pub interface: Option<String>,
}

impl ListenOptions {
    /// Returns the listener and the address on which peers reach it. `choose_ip` gives this host's
    /// address on the job's network, and is called only if the options name no interface.
    pub fn bind_listener(
        &self,
        default_port: u16,
        choose_ip: impl Fn() -> anyhow::Result<IpAddr>,
    ) -> anyhow::Result<(TcpListener, SocketAddr)> {
        let listen_address = match (&self.listen, &self.interface) {
            (Some(text), _) => resolve_address("--listen", text, Some(default_port))?,
            (_, Some(name)) => (find_interface_address(name.trim())?, default_port).into(),
            (None, None) => (choose_ip()?, default_port).into(),
        };
        let listener = respare_net::bind_listener(listen_address)
            .with_context(|| format!("cannot listen on {listen_address}"))?;
        let mut address = listener.local_addr()?;
        if address.ip().is_unspecified() {
            address.set_ip(choose_ip()?);
        }
        Ok((listener, address))
    }
}

/// Listens on a free port of every interface, as `srun` does.
pub fn bind_all_interfaces() -> std::io::Result<TcpListener> {
    respare_net::bind_listener((Ipv6Addr::UNSPECIFIED, 0).into())
        .ok()
        .filter(|listener| rustix::net::sockopt::ipv6_v6only(listener) == Ok(false))
        .map_or_else(|| respare_net::bind_listener((Ipv4Addr::UNSPECIFIED, 0).into()), Ok)
}

fn find_interface_address(name: &str) -> anyhow::Result<IpAddr> {
    let interfaces = if_addrs::get_if_addrs()?;
    let matches = interfaces.iter().filter(|interface| interface.name == name);
    matches.map(if_addrs::Interface::ip).min_by_key(IpAddr::is_ipv6).with_context(|| {
        let mut names: Vec<_> =
            interfaces.iter().map(|interface| interface.name.as_str()).collect();
        names.sort();
        names.dedup();
        format!(
            "--interface {name:?} has no address on this host; these have one: {}",
            names.join(", ")
        )
    })
}

/// Resolves `HOST:PORT`, or `HOST` if there is a `default_port`. IPv4 is preferred.
pub fn resolve_address(
    option: &str,
    text: &str,
    default_port: Option<u16>,
) -> anyhow::Result<SocketAddr> {
    let text = text.trim();
    let addresses = text
        .to_socket_addrs()
        .or_else(|error| (text, default_port.ok_or(error)?).to_socket_addrs());
    let addresses =
        addresses.with_context(|| format!("cannot resolve {option} {text:?} as HOST:PORT"))?;
    addresses
        .min_by_key(SocketAddr::is_ipv6)
        .with_context(|| format!("{option} {text:?} has no address"))
}

/// Returns the address on which Slurm reaches this node.
pub fn find_slurm_ip() -> anyhow::Result<IpAddr> {
    let name = respare_slurm::query_node_address()?;
    // The route lookup needs a port, and sends nothing to it.
    find_own_address(&[resolve_address("Slurm's NodeAddr", &name, Some(1))?])
}

/// Returns the address of the interface that leads to the seeds. Connecting a UDP socket only
/// looks up the route.
pub fn find_own_address(seeds: &[SocketAddr]) -> anyhow::Result<IpAddr> {
    let seed = seeds.iter().min_by_key(|seed| seed.ip().is_loopback()).expect("there is a seed");
    // Debian maps a host's own name to 127.0.1.1, which other hosts cannot reach.
    if seed.ip() == IpAddr::from([127, 0, 1, 1]) {
        let mut interfaces = if_addrs::get_if_addrs()?.into_iter().map(|interface| interface.ip());
        return Ok(interfaces.find(|ip| ip.is_ipv4() && !ip.is_loopback()).unwrap_or(seed.ip()));
    }
    let socket = UdpSocket::bind(if seed.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
    socket.connect(seed).with_context(|| format!("this host has no route to the seed {seed}"))?;
    Ok(socket.local_addr()?.ip())
}
