//! The ways in which a rank's process ends.

use std::io::{self, Write};
use std::os::fd::{IntoRawFd, OwnedFd};
use std::sync::OnceLock;

use respare_rank_ipc::ControlBlock;

use crate::agent_link::AgentAddress;

/// From `asm-generic/fcntl.h`; the `libc` crate does not define it for glibc targets.
const F_SETSIG: libc::c_int = 10;

/// Fails the job with `message`, and exits with `exit_status`, or 1 if that would read as success.
/// It needs no session.
pub fn abort(exit_status: i32, message: &str) -> ! {
    let exit_status = if exit_status as u8 == 0 { 1 } else { exit_status };
    let _ = io::stdout().flush();
    let address = AgentAddress::read_environment().ok().flatten();
    if address.is_none_or(|address| address.report_abort(exit_status, message).is_err()) {
        eprintln!("respare: aborted: {message}");
    }
    std::process::exit(exit_status)
}

/// Makes the kernel send SIGKILL to this process when the write end of `pipe` closes. Unlike
/// `PR_SET_PDEATHSIG` it works through any number of wrapper scripts, and it needs no thread.
pub(crate) fn die_when_closed(pipe: OwnedFd) -> io::Result<()> {
    let descriptor = pipe.into_raw_fd();
    let pid = std::process::id() as libc::c_int;
    for (command, argument) in
        [(libc::F_SETOWN, pid), (F_SETSIG, libc::SIGKILL), (libc::F_SETFL, libc::O_ASYNC)]
    {
        // SAFETY: each command takes an integer, and `descriptor` is never closed.
        if unsafe { libc::fcntl(descriptor, command, argument) } < 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

/// Makes a call of `exit` by this process visible in `control`.
pub(crate) fn record_exit_in(control: &'static ControlBlock) {
    static OWNER: OnceLock<(u32, &ControlBlock)> = OnceLock::new();
    extern "C" fn record_exit() {
        // A forked child runs the handlers of its parent.
        if let Some((_, control)) = OWNER.get().filter(|(pid, _)| *pid == std::process::id()) {
            control.record_exit();
        }
    }
    if OWNER.set((std::process::id(), control)).is_ok() {
        // SAFETY: the handler does not unwind and refers only to static data.
        unsafe { libc::atexit(record_exit) };
    }
}
