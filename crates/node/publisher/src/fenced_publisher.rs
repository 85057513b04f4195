//! Ends a fenced publisher on this host that is still paused at the job's end. Nothing else revokes its
//! descriptor, so the file that it was writing could otherwise never get its name back.

use std::fs::{self, Metadata};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::open_paths::list_holders;
use crate::publishing_lock::{get_liveness_path, lock_liveness_file};

/// A publisher that runs notices within a system call that it is fenced.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

fn list_other_holders(file: &Metadata) -> Vec<Pid> {
    let process_ids = list_holders(file).into_iter().filter_map(Pid::from_raw);
    process_ids.filter(|&process_id| process_id != rustix::process::getpid()).collect()
}

fn is_stopped(process_id: Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{}/stat", process_id.as_raw_pid()));
    status.is_ok_and(|text| text.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with('T')))
}

/// Waits for the end of the publisher whose liveness file is in `entry`, and kills it if it is stopped.
/// It does so only if `displaced`, the file of that publisher, has another holder or `has_user_link`.
pub(crate) fn end_fenced_publisher(entry: &Path, displaced: &Metadata, has_user_link: bool) {
    let Some(liveness) = get_liveness_path(entry).and_then(|path| path.metadata().ok()) else {
        return;
    };
    let [process_id] = list_other_holders(&liveness)[..] else { return };
    let Ok(process) = pidfd_open(process_id, PidfdFlags::empty()) else { return };
    if !has_user_link && list_other_holders(displaced).iter().all(|&holder| holder == process_id) {
        return;
    }
    let (start_time, mut is_killed) = (Instant::now(), false);
    while lock_liveness_file(entry, false).is_none() && start_time.elapsed() < EXIT_TIMEOUT {
        if !is_killed && is_stopped(process_id) {
            tracing::warn!(
                "killing the fenced agent with process id {}, which is stopped while it writes a file \
                 that has another writer or hard link",
                process_id.as_raw_pid()
            );
            is_killed = true;
            pidfd_send_signal(&process, Signal::KILL)
                .unwrap_or_else(|error| tracing::debug!("{error}"));
        }
        thread::sleep(POLL_INTERVAL);
    }
}
