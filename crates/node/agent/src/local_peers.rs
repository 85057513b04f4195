//! Tells a starved agent on this host from a stopped one.
//!
//! On an oversubscribed host, a control thread can wait for seconds on a lock, such as that of its
//! memory map, which a thread with a low priority holds.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use procfs::process::Process;
use respare_types::Incarnation;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType};

/// Each leader connects once.
const BACKLOG: i32 = 128;

pub(crate) struct LocalPeers {
    /// It accepts nothing. A connection gives the peer this process's id.
    _listener: OwnedFd,
    pids: BTreeMap<Incarnation, i32>,
    check_interval: Duration,
    next_check_at: Instant,
}

fn create_socket(incarnation: Incarnation) -> io::Result<(OwnedFd, SocketAddrUnix)> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
    let name = format!("respare-agent-{incarnation}");
    Ok((socket, SocketAddrUnix::new_abstract_name(name.as_bytes())?))
}

fn find_pid(incarnation: Incarnation) -> io::Result<i32> {
    let (socket, address) = create_socket(incarnation)?;
    rustix::net::connect(&socket, &address)?;
    Ok(rustix::net::sockopt::socket_peercred(&socket)?.pid.as_raw_pid())
}

impl LocalPeers {
    pub fn bind(own: Incarnation, check_interval: Duration) -> io::Result<Self> {
        let (listener, address) = create_socket(own)?;
        rustix::net::bind(&listener, &address)?;
        rustix::net::listen(&listener, BACKLOG)?;
        let (pids, next_check_at) = (BTreeMap::new(), Instant::now());
        Ok(Self { _listener: listener, pids, check_interval, next_check_at })
    }

    /// Returns the `suspects` whose processes are on this host and not stopped, once per interval.
    pub fn list_running(
        &mut self,
        suspects: impl Iterator<Item = Incarnation>,
    ) -> Vec<Incarnation> {
        let now = Instant::now();
        if now < self.next_check_at {
            return Vec::new();
        }
        self.next_check_at = now + self.check_interval;
        suspects.filter(|&suspect| self.is_running(suspect)).collect()
    }

    fn is_running(&mut self, peer: Incarnation) -> bool {
        let Some(pid) = self.pids.get(&peer).copied().or_else(|| find_pid(peer).ok()) else {
            return false;
        };
        self.pids.insert(peer, pid);
        let status = Process::new(pid).and_then(|process| process.stat());
        status.is_ok_and(|status| !matches!(status.state, 'T' | 'Z'))
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

    use super::*;

    #[test]
    fn only_a_local_peer_that_is_not_stopped_is_running() {
        let [own, stopped, remote] = [(); 3].map(|()| Incarnation(rand::random()));
        let mut peers = LocalPeers::bind(own, Duration::ZERO).unwrap();
        let mut child = Command::new("sleep").arg("600").spawn().unwrap();
        let pid = Pid::from_child(&child);
        kill_process(pid, Signal::STOP).unwrap();
        waitpid(Some(pid), WaitOptions::UNTRACED).unwrap();
        peers.pids.insert(stopped, pid.as_raw_pid());
        let running = peers.list_running([own, stopped, remote].into_iter());
        child.kill().and_then(|()| child.wait()).unwrap();
        assert_eq!(running, [own]);
    }
}
