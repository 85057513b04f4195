//! Finds, records and kills the processes of ranks, and inspects their sockets.

use std::fs;
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use procfs::process::{FDTarget, MMapPath, Process};
use rustix::io::Errno;
use rustix::process::{
    Pid, PidfdFlags, PidfdGetfdFlags, Signal, pidfd_getfd, pidfd_open, pidfd_send_signal,
};
use socket2::{Protocol, Socket};
use tokio::io::unix::AsyncFd;

const RECORD_NAME: &str = "processes";

fn parse_pid(text: &str) -> Option<Pid> {
    Pid::from_raw(text.parse().ok()?)
}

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
    let mappings = open_process(pid).and_then(|process| process.maps().ok());
    mappings.into_iter().flatten().filter_map(|mapping| match mapping.pathname {
        MMapPath::Path(path) => Some(path),
        _ => None,
    })
}

/// Returns `PID START_TIME`, which identifies a process even after its pid is reused.
fn read_identity(pid: Pid) -> Option<String> {
    Some(format!("{pid} {}", open_process(pid)?.stat().ok()?.starttime))
}

pub(super) fn record_processes(directory: &Path, pids: &[Pid]) -> io::Result<()> {
    let identities: Vec<_> = pids.iter().copied().filter_map(read_identity).collect();
    let temporary_path = directory.join(RECORD_NAME).with_extension("new");
    fs::write(&temporary_path, identities.join("\n"))?;
    fs::rename(temporary_path, directory.join(RECORD_NAME))
}

/// Kills the processes that are recorded in `directory`, and returns their pidfds.
pub(super) fn kill_recorded_processes(directory: &Path) -> Vec<OwnedFd> {
    let kill_process = |identity: &str| {
        let pid = parse_pid(identity.split(' ').next()?)?;
        let handle = pidfd_open(pid, PidfdFlags::empty()).ok()?;
        let is_killed =
            read_identity(pid)? == identity && pidfd_send_signal(&handle, Signal::KILL).is_ok();
        is_killed.then_some(handle)
    };
    let record = fs::read_to_string(directory.join(RECORD_NAME)).unwrap_or_default();
    record.lines().filter_map(kill_process).collect()
}

pub(super) async fn wait_for_exits(handles: Vec<OwnedFd>) -> io::Result<()> {
    for handle in handles {
        // SAFETY: the `AsyncFd` owns the descriptor, which nothing else closes or replaces.
        drop(unsafe { AsyncFd::register(handle) }?.readable().await?);
    }
    Ok(())
}

/// Calls `visit` with a duplicate of each TCP socket of `pid`, which may exit meanwhile.
pub(super) fn visit_tcp_sockets(
    pid: Pid,
    mut visit: impl FnMut(&Socket) -> io::Result<()>,
) -> io::Result<()> {
    let handle = match pidfd_open(pid, PidfdFlags::empty()) {
        Err(Errno::SRCH) => return Ok(()),
        result => result?,
    };
    let descriptors = open_process(pid).and_then(|process| process.fd().ok());
    for descriptor in descriptors.into_iter().flatten().flatten() {
        if let FDTarget::Socket(_) = descriptor.target {
            let socket = match pidfd_getfd(&handle, descriptor.fd, PidfdGetfdFlags::empty()) {
                Err(Errno::SRCH | Errno::BADF) => continue,
                result => Socket::from(result?),
            };
            if socket.protocol().is_ok_and(|protocol| protocol == Some(Protocol::TCP)) {
                visit(&socket)?;
            }
        }
    }
    Ok(())
}
