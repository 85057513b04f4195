//! SIGUSR1 in a program that uses the API.

/// Ignores SIGUSR1 unless the program has a handler. The signal sets the stop flag, and a scheduler
/// can send it to every process of the job.
pub fn ignore_unhandled_stop_signal() {
    // SAFETY: zeros are a valid `sigaction`, the first call only fills it, and the second one
    // installs no handler.
    unsafe {
        let mut current: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGUSR1, std::ptr::null(), &mut current);
        if current.sa_sigaction == libc::SIG_DFL {
            libc::signal(libc::SIGUSR1, libc::SIG_IGN);
        }
    }
}
