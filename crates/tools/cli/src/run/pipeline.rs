//! Waits for the commands that read this one's stdout and stderr through pipes.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt};
use std::time::{Duration, Instant};

use procfs::process::{FDPermissions, FDTarget, Process};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The time that readers may be inactive while they have unread text or the end of their input.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The same while a pipe is empty and has another writer, as after `exec > >(tee log)`.
const OPEN_PIPE_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const TOTAL_TIMEOUT: Duration = Duration::from_secs(30 * 60);

/// Returns the device and the inode of the pipes that `process` has open with `permission`.
fn list_pipes(process: &Process, permission: FDPermissions) -> Vec<(u64, u64)> {
    let descriptors = process.fd().into_iter().flatten().flatten();
    let candidates = descriptors.filter(|descriptor| {
        descriptor.mode().contains(permission)
            && matches!(descriptor.target, FDTarget::Pipe(_) | FDTarget::Path(_))
    });
    let find_pipe = |number| {
        use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, makedev, statx};
        // The file of another descriptor can be on a server that does not answer.
        let path = format!("/proc/{}/fd/{number}", process.pid);
        let status = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).ok()?;
        (FileType::from_raw_mode(status.stx_mode.into()) == FileType::Fifo)
            .then(|| (makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino))
    };
    candidates.filter_map(|descriptor| find_pipe(descriptor.fd)).collect()
}

/// Lists the processes that read `pipes`, or the pipes of such a process. It omits the ancestors of
/// this one, which wait for it.
fn list_readers(mut pipes: BTreeSet<(u64, u64)>) -> Vec<Process> {
    let get_parent = |process: &Process| Process::new(process.stat().ok()?.ppid).ok();
    let first = super::launcher_step::PROXY_PID.map_or_else(Process::myself, Process::new);
    let ancestors = std::iter::successors(first.ok(), get_parent).map(|process| process.pid);
    let ancestors = BTreeSet::from_iter(ancestors.chain([std::process::id() as i32]));
    let processes = procfs::process::all_processes().into_iter().flatten().flatten();
    let mut candidates = Vec::from_iter(
        processes
            .filter(|process| !ancestors.contains(&process.pid))
            .map(|process| (list_pipes(&process, FDPermissions::READ), process.pid)),
    );
    let mut readers = Vec::new();
    while let Some(index) =
        candidates.iter().position(|(inputs, _)| inputs.iter().any(|pipe| pipes.contains(pipe)))
    {
        if let Ok(reader) = Process::new(candidates.swap_remove(index).1) {
            pipes.extend(list_pipes(&reader, FDPermissions::WRITE));
            readers.push(reader);
        }
    }
    readers
}

/// Returns a number that changes while `process` or a child that it waits for does any work.
fn read_activity(process: &Process) -> u64 {
    let times = process.stat().map(|it| it.utime + it.stime + (it.cutime + it.cstime) as u64);
    times.unwrap_or(0) + process.io().map_or(0, |io| io.syscr + io.syscw)
}

/// Replaces stdout and stderr with /dev/null where they are pipes. Returns whether all their readers
/// have then exited.
pub fn close_output_pipes() -> bool {
    let (mut pipes, mut read_ends) = (BTreeSet::new(), Vec::new());
    for number in [libc::STDOUT_FILENO, libc::STDERR_FILENO] {
        let path = format!("/proc/self/fd/{number}");
        let Some(metadata) = std::fs::metadata(&path).ok().filter(|it| it.file_type().is_fifo())
        else {
            continue;
        };
        pipes.insert((metadata.dev(), metadata.ino()));
        read_ends.extend(File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path));
        // SAFETY: both numbers are open, and nothing in this process owns `number`.
        let _ =
            File::create("/dev/null").map(|null| unsafe { libc::dup2(null.as_raw_fd(), number) });
    }
    if pipes.is_empty() {
        return true;
    }
    let mut readers = list_readers(pipes);
    let started_at = Instant::now();
    let (mut previous_activity, mut active_at) = (0, started_at);
    loop {
        readers.retain(Process::is_alive);
        let activity: u64 = readers.iter().map(read_activity).sum();
        if std::mem::replace(&mut previous_activity, activity) != activity {
            active_at = Instant::now();
        }
        let mut entries = Vec::from_iter(read_ends.iter().map(|it| PollFd::new(it, PollFlags::IN)));
        let has_input = poll(&mut entries, Some(&Timespec::default())) != Ok(0);
        let has_unread_text = entries.iter().any(|entry| entry.revents().contains(PollFlags::IN));
        if readers.is_empty() && !has_unread_text {
            return true;
        }
        let timeout = if has_input { IDLE_TIMEOUT } else { OPEN_PIPE_IDLE_TIMEOUT };
        if active_at.elapsed() >= timeout || started_at.elapsed() >= TOTAL_TIMEOUT {
            return false;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
