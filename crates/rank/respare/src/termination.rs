//! The ways in which a rank's process ends.

use std::io::{self, Write};
use std::sync::OnceLock;

use respare_rank_ipc::{AgentAddress, ControlBlock, Greeting};

/// Fails the job with `message`, and exits with `exit_status`, or 1 if that would read as success.
/// It needs no session.
pub fn abort(exit_status: i32, message: &str) -> ! {
    let exit_status = if exit_status as u8 == 0 { 1 } else { exit_status };
    let _ = io::stdout().flush();
    let address = AgentAddress::read_environment().ok().flatten();
    let report_abort = |address: AgentAddress| {
        let (identity, message) = (address.identity, message.to_owned());
        address.report_failure(&Greeting::Abort { identity, exit_status, message })
    };
    if address.map(report_abort).is_none_or(|result| result.is_err()) {
        eprintln!("respare: aborted: {message}");
    }
    std::process::exit(exit_status)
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
