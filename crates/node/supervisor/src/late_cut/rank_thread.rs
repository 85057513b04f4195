//! Observes and signals the thread of a rank that has initialized MPI.

use std::sync::atomic::Ordering::Relaxed;

use procfs::FromBufRead;
use procfs::process::{Process, Status};
use respare_rank_ipc::FORCED_CUT_MARKER;

use crate::rank::LocalRank;
use crate::wrapper_signals::send_runtime_request;

#[derive(Clone, Copy)]
pub(super) struct ThreadSample {
    /// It grows whenever the thread runs.
    pub activity_count: u64,
    /// The thread waits in an interruptible system call, and has no child process.
    pub is_sleeping: bool,
    pub is_running: bool,
    /// What any thread of the process has read and written, or 0 if the kernel does not count that.
    pub io_bytes: u64,
}

/// Returns the process id and the thread id.
fn find_thread(rank: &LocalRank) -> Option<(i32, i32)> {
    let thread_id = rank.get_control()?.late_cut.thread_id.load(Relaxed);
    (thread_id != 0).then_some((rank.process.as_ref()?.get_rank_pid() as i32, thread_id))
}

pub(super) fn sample_thread(rank: &LocalRank) -> Option<ThreadSample> {
    let (pid, thread_id) = find_thread(rank)?;
    let process = Process::new(pid).ok()?;
    let thread = process.task_from_tid(thread_id).ok()?;
    // The kernel can truncate the thread's name inside a UTF-8 character.
    let status = std::fs::read(format!("/proc/{pid}/task/{thread_id}/status")).ok()?;
    let status = Status::from_buf_read(String::from_utf8_lossy(&status).as_bytes()).ok()?;
    let stat = thread.stat().ok()?;
    let switch_count = status.voluntary_ctxt_switches? + status.nonvoluntary_ctxt_switches?;
    Some(ThreadSample {
        activity_count: stat.utime + stat.stime + switch_count,
        is_sleeping: stat.state == 'S' && thread.children().unwrap_or_default().is_empty(),
        is_running: stat.state == 'R',
        io_bytes: process.io().map_or(0, |io| io.rchar + io.wchar),
    })
}

/// Makes the rank serve the requested cut for a short time, wherever it is.
pub(super) fn force_cut(rank: &LocalRank) {
    let Some((pid, thread_id)) = find_thread(rank) else { return };
    send_runtime_request(pid, thread_id, FORCED_CUT_MARKER);
}
