//! Finds, records and kills the processes of ranks, and inspects their sockets.

use std::collections::HashSet;
use std::fs;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use procfs::net::TcpState;
use procfs::process::{FDTarget, Process};
use respare_output_client::open_files::list_file_mappings;
use rustix::io::Errno;
use rustix::process::{
    Pid, PidfdFlags, PidfdGetfdFlags, Signal, kill_process, pidfd_getfd, pidfd_open,
};
use socket2::{Protocol, Socket};

const RECORD_NAME: &str = "processes";
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A pid and a start time, which identify a process even after its pid is reused.
pub(super) type ProcessIdentity = (i32, u64);

fn open_process(pid: Pid) -> Option<Process> {
    Process::new(pid.as_raw_pid()).ok()
}

/// Returns `pids` and their descendants, such as the program behind a wrapper script.
pub(super) fn add_descendants(mut pids: Vec<Pid>) -> Vec<Pid> {
    let mut index = 0;
    while let Some(&pid) = pids.get(index) {
        let tasks = open_process(pid).and_then(|process| process.tasks().ok());
        let children = tasks.into_iter().flatten().flatten().flat_map(|task| task.children());
        pids.extend(children.flatten().filter_map(|child| Pid::from_raw(child as i32)));
        index += 1;
    }
    pids
}

/// Returns the files that `pid` maps, or none if it has exited.
pub(super) fn list_mapped_files(pid: Pid) -> impl Iterator<Item = PathBuf> {
    let mappings = list_file_mappings(pid.as_raw_pid() as u32).unwrap_or_default();
    mappings.into_iter().map(|mapping| mapping.path)
}

/// Returns `None` once the process has released its memory and its sockets.
fn read_identity(pid: i32) -> Option<ProcessIdentity> {
    let status = Process::new(pid).ok()?.stat().ok()?;
    (status.state != 'Z' || status.num_threads > 1).then_some((pid, status.starttime))
}

fn is_running(identity: ProcessIdentity) -> bool {
    read_identity(identity.0) == Some(identity)
}

pub(super) fn record_processes(directory: &Path, pids: &[Pid]) -> io::Result<()> {
    let identities: Vec<_> =
        pids.iter().filter_map(|pid| read_identity(pid.as_raw_pid())).collect();
    let temporary_path = directory.join(RECORD_NAME).with_extension("new");
    fs::write(&temporary_path, postcard::to_stdvec(&identities).map_err(io::Error::other)?)?;
    fs::rename(temporary_path, directory.join(RECORD_NAME))
}

/// Kills the processes that are recorded in `directory`, and returns them. Linux 4.18 has no pidfd.
pub(super) fn kill_recorded_processes(directory: &Path) -> Vec<ProcessIdentity> {
    let record = fs::read(directory.join(RECORD_NAME)).unwrap_or_default();
    let mut identities: Vec<ProcessIdentity> = postcard::from_bytes(&record).unwrap_or_default();
    identities.retain(|&identity| {
        is_running(identity)
            && Pid::from_raw(identity.0).is_some_and(|pid| kill_process(pid, Signal::KILL).is_ok())
    });
    identities
}

pub(super) async fn wait_for_exits(identities: Vec<ProcessIdentity>) {
    for identity in identities {
        while is_running(identity) {
            tokio::time::sleep(EXIT_POLL_INTERVAL).await;
        }
    }
}

/// Calls `visit` with a duplicate of each TCP socket of `pid`, which may exit meanwhile.
pub(super) fn visit_tcp_sockets(
    pid: Pid,
    mut visit: impl FnMut(&Socket) -> io::Result<()>,
) -> io::Result<()> {
    let handle = match pidfd_open(pid, PidfdFlags::empty()) {
        // A process that is being reaped gives ENOENT or EINVAL, depending on the kernel.
        Err(Errno::SRCH | Errno::NOENT | Errno::INVAL) => return Ok(()),
        result => result?,
    };
    for (descriptor, _) in list_sockets(pid) {
        let socket = match pidfd_getfd(&handle, descriptor, PidfdGetfdFlags::empty()) {
            Err(Errno::SRCH | Errno::BADF) => continue,
            result => Socket::from(result?),
        };
        if socket.protocol().is_ok_and(|protocol| protocol == Some(Protocol::TCP)) {
            visit(&socket)?;
        }
    }
    Ok(())
}

/// Returns the bytes that the open TCP connections of `pid` have received or delivered. It omits those
/// that it cannot inspect, as without `pidfd_getfd`.
pub fn count_tcp_bytes(pid: Pid) -> u64 {
    let mut byte_count = 0;
    let _ = visit_tcp_sockets(pid, |socket| {
        let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: the structure consists of integers, and the call writes at most `size` bytes to it.
        let information = unsafe {
            let mut information: libc::tcp_info = std::mem::zeroed();
            let (descriptor, address) = (socket.as_raw_fd(), (&raw mut information).cast());
            libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, address, &mut size);
            information
        };
        byte_count += information.tcpi_bytes_received + information.tcpi_bytes_acked;
        Ok(())
    });
    byte_count
}

/// Returns the local and the remote address of each established TCP connection from `pid` to another host.
/// It omits those that it cannot inspect.
pub fn list_remote_connections(pid: Pid) -> Vec<(SocketAddr, SocketAddr)> {
    let mut connections = Vec::new();
    let _ = visit_tcp_sockets(pid, |socket| {
        let [local, remote] =
            [socket.local_addr(), socket.peer_addr()].map(|it| it.ok()?.as_socket());
        connections.extend(local.zip(remote).filter(|(local, remote)| local.ip() != remote.ip()));
        Ok(())
    });
    connections
}

/// Returns the descriptor and the inode of each socket of `pid`, or none if it has exited.
fn list_sockets(pid: Pid) -> impl Iterator<Item = (i32, u64)> {
    let descriptors = open_process(pid).and_then(|process| process.fd().ok());
    descriptors.into_iter().flatten().flatten().filter_map(|descriptor| match descriptor.target {
        FDTarget::Socket(inode) => Some((descriptor.fd, inode)),
        _ => None,
    })
}

/// Returns the inode and the address of each TCP listener of `pids`.
pub(super) fn list_tcp_listeners(pids: &[Pid]) -> io::Result<Vec<(u64, SocketAddr)>> {
    let inodes: HashSet<_> =
        pids.iter().flat_map(|&pid| list_sockets(pid)).map(|(_, inode)| inode).collect();
    let mut sockets = procfs::net::tcp().map_err(io::Error::other)?;
    // The second table is absent without IPv6.
    sockets.extend(procfs::net::tcp6().unwrap_or_default());
    sockets.retain(|socket| socket.state == TcpState::Listen && inodes.contains(&socket.inode));
    Ok(sockets.iter().map(|socket| (socket.inode, socket.local_address)).collect())
}
