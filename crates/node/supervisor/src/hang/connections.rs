//! Notices that a TCP connection of a rank to another host has been reset. MPI can then lose a message
//! without an error.

use std::collections::{BTreeSet, HashSet};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use respare_process_manager::list_remote_connections;
use rustix::process::Pid;

/// The time between two samples is this fraction of the generation's age, since most connections open early.
const AGE_DIVISOR: u32 = 4;

struct Sample {
    reset_count: u64,
    /// The local and the remote address of each.
    connections: HashSet<(SocketAddr, SocketAddr)>,
}

impl Sample {
    /// Returns the remote address of each connection that may have been reset. `reset_count` includes the
    /// host's other processes, and a rank can also close a connection itself.
    fn list_reset_addresses(&self, previous: &Self) -> BTreeSet<IpAddr> {
        let has_reset = self.reset_count > previous.reset_count;
        let connections = previous.connections.difference(&self.connections).filter(|_| has_reset);
        connections.map(|(_, remote)| remote.ip().to_canonical()).collect()
    }
}

pub(super) fn encode_addresses(addresses: &BTreeSet<IpAddr>) -> Vec<u8> {
    addresses.iter().flat_map(|address| format!("{address}\n").into_bytes()).collect()
}

/// Returns whether `data`, from `encode_addresses`, has an address of this host.
pub(super) fn has_local_address(data: &[u8]) -> bool {
    let is_local = |address: IpAddr| match UdpSocket::bind((address, 0)) {
        Ok(_) => true,
        Err(error) => error.kind() != std::io::ErrorKind::AddrNotAvailable,
    };
    String::from_utf8_lossy(data).lines().flat_map(str::parse).any(is_local)
}

/// Returns how many established connections of this host have ended by a reset or a timeout.
fn read_reset_count() -> Option<u64> {
    // The parser of `procfs` fails on a kernel without UDP-Lite.
    let table = std::fs::read_to_string("/proc/net/snmp").ok()?;
    let mut rows = table.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    rows.next()?.zip(rows.next()?).find(|&(name, _)| name == "EstabResets")?.1.parse().ok()
}

#[derive(Default)]
pub(super) struct ConnectionMonitor {
    /// A thread samples, since the ranks can have thousands of connections each.
    pending_sample: Option<JoinHandle<Option<Sample>>>,
    previous_sample: Option<Sample>,
    age: Duration,
    next_sample_age: Duration,
    has_sampled_stall: bool,
}

impl ConnectionMonitor {
    /// Returns the remote addresses of the resets that a sample has just shown. Each period with `is_stalled`
    /// gets a further sample.
    pub fn detect_resets(
        &mut self,
        elapsed: Duration,
        is_stalled: bool,
        pids: impl Iterator<Item = u32>,
    ) -> BTreeSet<IpAddr> {
        self.age += elapsed;
        self.has_sampled_stall &= is_stalled;
        let is_periodic = self.age >= self.next_sample_age;
        if self.pending_sample.is_none() && (is_periodic || is_stalled && !self.has_sampled_stall) {
            self.has_sampled_stall = is_stalled;
            if is_periodic {
                self.next_sample_age = self.age + self.age / AGE_DIVISOR;
            }
            let pids = Vec::from_iter(pids.filter_map(|pid| Pid::from_raw(pid as i32)));
            let previous_count = self.previous_sample.as_ref().map(|sample| sample.reset_count);
            let take_sample = move || {
                let reset_count = read_reset_count()?;
                (is_periodic || previous_count != Some(reset_count)).then_some(())?;
                let connections = pids.into_iter().flat_map(list_remote_connections).collect();
                Some(Sample { connections, reset_count: read_reset_count()? })
            };
            self.pending_sample = thread::Builder::new().spawn(take_sample).ok();
        }
        let thread = self.pending_sample.take_if(|thread| thread.is_finished());
        let sample = thread.and_then(|thread| thread.join().expect("sampling does not panic"));
        let Some(sample) = sample else { return BTreeSet::new() };
        let addresses = self.previous_sample.as_ref().map(|it| sample.list_reset_addresses(it));
        self.previous_sample = Some(sample);
        addresses.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closed_connection_and_reset_of_another_process_do_not_count() {
        let create_sample = |reset_count, ports: &[u16]| {
            let addresses = ports.iter().map(|&port| SocketAddr::from(([10, 0, 0, 1], port)));
            Sample { reset_count, connections: addresses.map(|it| (it, it)).collect() }
        };
        let previous = create_sample(0, &[1, 2]);
        assert!(create_sample(0, &[1]).list_reset_addresses(&previous).is_empty());
        assert!(create_sample(1, &[1, 2, 3]).list_reset_addresses(&previous).is_empty());
        assert_eq!(create_sample(1, &[1, 3]).list_reset_addresses(&previous).len(), 1);
    }
}
