//! Forwards a signal to a wrapper script that has a trap for it. A script without one would die.

use procfs::process::Process;
use respare_rank_ipc::process_tree::TRAP_REQUEST_CODE;

use crate::signals::{contains_signal, read_status};

/// glibc's `SIGSETXID`, which the image runtime handles in every process of a rank.
const SUSPENSION_SIGNAL: i32 = 33;
/// Other shells, such as ksh, catch signals for which they have no trap.
const SHELL_NAMES: [&str; 3] = ["sh", "bash", "dash"];

/// Sends the request `code` to the image runtime of a thread.
pub(crate) fn send_runtime_request(pid: i32, thread_id: i32, code: i32) {
    // SAFETY: zeros are a valid value, and the kernel only reads it.
    unsafe {
        let mut information: libc::siginfo_t = std::mem::zeroed();
        information.si_code = libc::SI_QUEUE;
        information.si_errno = code;
        let address = &raw const information;
        libc::syscall(libc::SYS_rt_tgsigqueueinfo, pid, thread_id, SUSPENSION_SIGNAL, address);
    }
}

/// Returns the shells between the wrapper `wrapper_pid` and its descendant `rank_pid` that survive
/// [`signal_wrapper`] with `number`. A tool such as `timeout` is omitted, since it would pass a second copy to the rank.
pub(crate) fn list_inner_shells(wrapper_pid: u32, rank_pid: u32, number: i32) -> Vec<u32> {
    let (mut shell_pids, mut pid) = (Vec::new(), rank_pid);
    while pid != wrapper_pid {
        let Some(status) = read_status(pid) else { return Vec::new() };
        let is_caught = |number| contains_signal(status.sigcgt, number);
        // A shell catches SIGINT while it waits, and every signal for `EXIT`, which only the runtime can tell.
        let is_trap_known =
            number != libc::SIGINT && (!is_caught(libc::SIGVTALRM) || is_caught(SUSPENSION_SIGNAL));
        if pid != rank_pid && is_trap_known && is_script_shell(pid, status.ppid as u32) {
            shell_pids.push(pid);
        }
        pid = status.ppid as u32;
    }
    shell_pids
}

/// A subshell has its parent's command line, and can keep a fatal handler in place of that one's trap.
fn is_script_shell(pid: u32, parent_pid: u32) -> bool {
    let read_words = |pid: u32| Process::new(pid as i32).and_then(|process| process.cmdline());
    let (Ok(words), Ok(parent_words)) = (read_words(pid), read_words(parent_pid)) else {
        return false;
    };
    words != parent_words
        && words
            .first()
            .and_then(|path| path.rsplit('/').next())
            .is_some_and(|name| SHELL_NAMES.contains(&name))
}

/// Sends signal `number` to the wrapper `pid`, if that has a trap for it.
pub(crate) fn signal_wrapper(pid: u32, number: i32) {
    let caught_mask = read_status(pid).map_or(0, |status| status.sigcgt);
    let is_caught = |number| contains_signal(caught_mask, number);
    if !is_caught(number) {
        return;
    }
    // With a trap for `EXIT`, bash catches every fatal signal. Only its handlers show the other traps.
    if is_caught(libc::SIGVTALRM) && is_caught(SUSPENSION_SIGNAL) {
        send_runtime_request(pid as i32, pid as i32, TRAP_REQUEST_CODE | number);
    } else {
        // SAFETY: the call takes integers. It fails if the process has just exited.
        unsafe { libc::kill(pid as i32, number) };
    }
}
