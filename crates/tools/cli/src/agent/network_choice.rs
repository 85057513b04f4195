//! Chooses the fastest network that all agents of a Slurm step share.
//!
//! The first agent to arrive listens on each of its addresses. Every other agent reports which of
//! them it reaches directly, and the first of those also measures each network.

use std::io::{self, Read, Write};
use std::net::{IpAddr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::join_all;
use if_addrs::{IfAddr, Interface};
use respare_net::{Dialer, Endpoint, Secret, Service, bind_listener};
use respare_slurm::rendezvous::Rendezvous;
use serde::{Deserialize, Serialize};

use super::discovery::print_warning;
use crate::console::print_diagnostic;

/// One stream does not fill a fast link.
const STREAM_COUNT: usize = 4;
const MEASUREMENT_TIME: Duration = Duration::from_millis(150);
const CHUNK_BYTES: usize = 256 << 10;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
/// The wait for the reports. The other agents wait twice as long for the decision.
const REPORT_TIMEOUT: Duration = Duration::from_secs(15);
/// The processors limit the measured rate of a fast link, so a rate this close to the best ties.
const TIE_RATIO: f64 = 0.7;
const PROBE_NAME: &str = "network-probe";
const METER_NAME: &str = "network-meter";
const REPORT_PREFIX: &str = "network-report-";
const DECISION_NAME: &str = "network";

/// One network of the listening agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Candidate {
    interface: String,
    address: SocketAddr,
    /// In Mb/s, as the driver states it; 0 if it does not.
    link_speed: u32,
}

/// An agent's connection to one candidate.
#[derive(Serialize, Deserialize)]
struct Connection {
    bits_per_second: Option<f64>,
}

/// By candidate; `None` if the agent cannot reach it.
type Report = Vec<Option<Connection>>;

/// Listens on every usable address, and first on `default_ip`.
fn bind_candidates(interfaces: &[Interface], default_ip: IpAddr) -> Vec<(Candidate, TcpListener)> {
    let mut interfaces = Vec::from_iter(interfaces.iter().filter(|interface| {
        interface.ip() == default_ip || !interface.is_loopback() && !interface.is_link_local()
    }));
    interfaces.sort_by_key(|interface| (interface.ip() != default_ip, interface.ip().is_ipv6()));
    let mut names = std::collections::HashSet::new();
    interfaces.retain(|interface| names.insert(interface.name.clone()));
    let bind_candidate = |interface: &Interface| {
        let listener = bind_listener((interface.ip(), 0).into()).ok()?;
        let speed = std::fs::read_to_string(format!("/sys/class/net/{}/speed", interface.name));
        let link_speed = speed.ok().and_then(|text| text.trim().parse().ok()).unwrap_or(0);
        let (interface, address) = (interface.name.clone(), listener.local_addr().ok()?);
        Some((Candidate { interface, address, link_speed }, listener))
    };
    interfaces.into_iter().filter_map(bind_candidate).collect()
}

/// Returns this host's address on the network of `candidate`. A route through another network, such
/// as the default route, does not count.
fn find_local_ip(interfaces: &[Interface], candidate: &Candidate) -> Option<IpAddr> {
    let ip = crate::network::find_own_address(&[candidate.address]).ok()?;
    let interface = interfaces.iter().find(|interface| interface.ip() == ip)?;
    let is_in_subnet = match (&interface.addr, candidate.address.ip()) {
        (IfAddr::V4(own), IpAddr::V4(other)) => own.ip & own.netmask == other & own.netmask,
        (IfAddr::V6(own), IpAddr::V6(other)) => own.ip & own.netmask == other & own.netmask,
        _ => false,
    };
    (is_in_subnet || interface.name == candidate.interface).then_some(ip)
}

fn discard_bytes(mut stream: TcpStream) -> io::Result<()> {
    stream.set_nonblocking(false)?;
    stream.set_read_timeout(Some(REPORT_TIMEOUT))?;
    let mut buffer = vec![0; CHUNK_BYTES];
    while stream.read(&mut buffer)? > 0 {}
    stream.write_all(&[0])
}

/// Returns the number of bytes that the peer has received.
fn send_bytes(mut stream: &TcpStream, deadline: Instant) -> io::Result<usize> {
    stream.set_nonblocking(false)?;
    stream.set_write_timeout(Some(CONNECTION_TIMEOUT))?;
    stream.set_read_timeout(Some(CONNECTION_TIMEOUT))?;
    let (chunk, mut sent_bytes) = (vec![0; CHUNK_BYTES], 0);
    while sent_bytes == 0 || Instant::now() < deadline {
        sent_bytes += stream.write(&chunk)?;
    }
    stream.shutdown(Shutdown::Write)?;
    stream.read_exact(&mut [0]).map(|()| sent_bytes)
}

/// Returns bits per second.
fn measure_rate(streams: &[TcpStream]) -> io::Result<f64> {
    let started_at = Instant::now();
    let sent_bytes = std::thread::scope(|scope| {
        let start_sender =
            |stream| scope.spawn(move || send_bytes(stream, started_at + MEASUREMENT_TIME));
        let senders = Vec::from_iter(streams.iter().map(start_sender)).into_iter();
        senders.map(|sender| sender.join().expect("no sender panics")).sum::<io::Result<usize>>()
    })?;
    Ok(8.0 * sent_bytes as f64 / started_at.elapsed().as_secs_f64())
}

/// Returns the index of the fastest network that every report has reached, with its rate.
fn select_candidate(candidates: &[Candidate], reports: &[Report]) -> Option<(usize, f64)> {
    let get_rate = |index: usize| {
        let connections: Option<Vec<_>> =
            reports.iter().map(|report| report.get(index)?.as_ref()).collect();
        Some((index, connections?.iter().find_map(|connection| connection.bits_per_second)?))
    };
    let rates = Vec::from_iter((0..candidates.len()).filter_map(get_rate));
    let best_rate = rates.iter().map(|&(_, rate)| rate).reduce(f64::max)?;
    let fastest = rates.into_iter().filter(|&(_, rate)| rate >= TIE_RATIO * best_rate);
    fastest.min_by_key(|&(index, _)| std::cmp::Reverse(candidates[index].link_speed))
}

pub struct NetworkChooser<'a> {
    pub rendezvous: &'a Rendezvous,
    pub secret: Secret,
    pub agent_count: u32,
    /// Distinguishes this agent from the others.
    pub node_name: &'a str,
}

impl NetworkChooser<'_> {
    /// Returns the address on which this agent listens. `default_ip` is that on Slurm's network.
    pub fn choose_ip(&self, default_ip: IpAddr) -> anyhow::Result<IpAddr> {
        let interfaces = if_addrs::get_if_addrs().context("cannot list the network interfaces")?;
        let (own, listeners): (Vec<_>, Vec<_>) =
            bind_candidates(&interfaces, default_ip).into_iter().unzip();
        let offer = serde_json::to_string(&(self.node_name, own))?;
        let offer = self.rendezvous.propose_value(PROBE_NAME, &offer)?;
        let (listening_node, candidates): (String, Vec<Candidate>) = serde_json::from_str(&offer)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let decision = if listening_node == self.node_name {
            runtime.block_on(self.decide_network(&candidates, listeners))?
        } else {
            drop(listeners);
            runtime.block_on(self.report_networks(&candidates, &interfaces))?;
            let deadline = Instant::now() + 2 * REPORT_TIMEOUT;
            // If the listening agent has died, all others agree on no choice.
            let decision = self.rendezvous.wait_for_value(DECISION_NAME, deadline);
            decision.or_else(|_| self.rendezvous.propose_value(DECISION_NAME, ""))?
        };
        let Some(candidate) = decision.parse().ok().and_then(|index: usize| candidates.get(index))
        else {
            return Ok(default_ip);
        };
        find_local_ip(&interfaces, candidate).with_context(|| {
            format!(
                "this node is not on the job's network {}; pass --interface",
                candidate.interface
            )
        })
    }

    /// Serves the probes until all agents have reported, and returns the decision.
    async fn decide_network(
        &self,
        candidates: &[Candidate],
        listeners: Vec<TcpListener>,
    ) -> anyhow::Result<String> {
        for (candidate, listener) in candidates.iter().zip(listeners) {
            let endpoint =
                Endpoint::new(listener, Dialer::new(self.secret.clone(), candidate.address));
            tokio::spawn(endpoint.serve(|accepted| {
                tokio::task::spawn_blocking(|| discard_bytes(accepted.stream));
            }));
        }
        let (rendezvous, count) = (self.rendezvous.clone(), self.agent_count as usize - 1);
        let deadline = Instant::now() + REPORT_TIMEOUT;
        let collect = move || rendezvous.collect_values(REPORT_PREFIX, count, deadline);
        let reports = tokio::task::spawn_blocking(collect).await??;
        let reports = reports.iter().map(|report| serde_json::from_str(report));
        let choice = select_candidate(candidates, &reports.collect::<Result<Vec<_>, _>>()?);
        let proposal = choice.map(|(index, _)| index.to_string()).unwrap_or_default();
        let decision = self.rendezvous.propose_value(DECISION_NAME, &proposal)?;
        match choice.filter(|_| decision == proposal) {
            Some((index, rate)) => print_diagnostic(&format!(
                "checkpoints use the network {}, measured at {:.2} Gb/s between two nodes",
                candidates[index].interface,
                rate / 1e9
            )),
            None if count == 0 => {}
            None => print_warning(
                "no network that all nodes share could be measured, so checkpoints use Slurm's \
                 addresses of the nodes; --interface chooses another",
            ),
        }
        Ok(decision)
    }

    async fn report_networks(
        &self,
        candidates: &[Candidate],
        interfaces: &[Interface],
    ) -> anyhow::Result<()> {
        let is_meter = self.rendezvous.propose_value(METER_NAME, self.node_name)? == self.node_name;
        let connect = async |candidate: &Candidate| {
            let dialer =
                Dialer::new(self.secret.clone(), (find_local_ip(interfaces, candidate)?, 0).into());
            let mut streams = Vec::new();
            for _ in 0..if is_meter { STREAM_COUNT } else { 1 } {
                let connection = dialer.connect_address(candidate.address, Service::Admin);
                let (stream, _) =
                    tokio::time::timeout(CONNECTION_TIMEOUT, connection).await.ok()?.ok()?;
                streams.push(stream.into_std().ok()?);
            }
            Some(streams)
        };
        let measure = |streams: Vec<TcpStream>| Connection {
            bits_per_second: is_meter.then(|| measure_rate(&streams).ok()).flatten(),
        };
        let connections = join_all(candidates.iter().map(connect)).await.into_iter();
        let report: Report = connections.map(|streams| streams.map(measure)).collect();
        let name = format!("{REPORT_PREFIX}{}", self.node_name);
        self.rendezvous.propose_value(&name, &serde_json::to_string(&report)?).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selects_the_fastest_network_that_every_node_reaches() {
        let candidates = [1000, 25_000, 100_000, 0].map(|link_speed| Candidate {
            interface: String::new(),
            address: ([127, 0, 0, 1], 1).into(),
            link_speed,
        });
        let select = |rates: [f64; 4], is_reached: [bool; 4]| {
            let reports = [
                is_reached
                    .map(|is_reached| is_reached.then_some(Connection { bits_per_second: None })),
                rates.map(|rate| Some(Connection { bits_per_second: Some(rate) })),
            ];
            select_candidate(&candidates, &reports.map(Vec::from)).map(|(index, _)| index)
        };
        assert_eq!(select([1.0, 23.0, 21.0, 0.1], [true; 4]), Some(2));
        assert_eq!(select([1.0, 23.0, 2.0, 0.1], [true; 4]), Some(1));
        assert_eq!(select([1.0, 23.0, 60.0, 90.0], [true, true, false, false]), Some(1));
        assert_eq!(select([1.0, 23.0, 60.0, 90.0], [false; 4]), None);
    }
}
