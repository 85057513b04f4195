//! The signal dispositions of helper processes.

/// SIGUSR1 is meant for the agent, but Slurm can send it to every process of a step.
pub fn ignore_stop_signal() {
    ignore_signal(libc::SIGUSR1);
}

pub fn ignore_signal(number: i32) {
    // SAFETY: `SIG_IGN` installs no handler, and the call is async-signal-safe.
    unsafe { libc::signal(number, libc::SIG_IGN) };
}
