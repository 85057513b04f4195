//! Tells a SIGTERM that the job's own processes send, as `kill 0` in a wrapper does, from a shutdown.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::{Pid, Signal, getpid, kill_process};

use crate::descendants::is_rank_descendant;
use crate::direct_signals::SignalProbe;

static IS_FROM_RANK: AtomicBool = AtomicBool::new(false);
static IS_FROM_OUTSIDE: AtomicBool = AtomicBool::new(false);

/// Call it before any other handler of SIGTERM is registered.
pub fn record_termination_senders() -> io::Result<()> {
    // SAFETY: the handler only makes system calls and stores an atomic. Every SIGTERM has a `si_pid`.
    let result = unsafe {
        signal_hook_registry::register_sigaction(libc::SIGTERM, |information| {
            let sender = Pid::from_raw(information.si_pid().max(0));
            let flag = if sender.is_some_and(is_rank_descendant) {
                &IS_FROM_RANK
            } else {
                &IS_FROM_OUTSIDE
            };
            flag.store(true, Ordering::SeqCst);
        })
    };
    result.map(drop)
}

/// Returns whether this process has had SIGTERM, and only from local ranks and their descendants. A
/// wrapper can answer the SIGTERM of a shutdown with `kill 0`.
pub fn is_termination_from_rank() -> bool {
    IS_FROM_RANK.load(Ordering::SeqCst) && !IS_FROM_OUTSIDE.load(Ordering::SeqCst)
}

/// The kernel drops the SIGTERM of a shutdown if that of a rank is still pending. This repeats it if
/// `probe`, which is outside the ranks' process group, has had it too.
pub(crate) fn detect_merged_termination(probe: &SignalProbe) {
    if is_termination_from_rank() && probe.has_pending_signal(libc::SIGTERM) {
        IS_FROM_OUTSIDE.store(true, Ordering::SeqCst);
        kill_process(getpid(), Signal::TERM).expect("a process can signal itself");
    }
}
