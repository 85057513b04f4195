//! Runs `respare run` on the only node of a Slurm job, from another host.
//!
//! `srun` kills its step at SIGTERM. So it has its own process group, and this process sends the
//! terminating signals to the step with `scancel`.

use std::io::{self, IsTerminal};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitCode};
use std::time::Instant;

use anyhow::Context;
use respare_agent::signals::{USER_SIGNALS, list_termination_signals, watch_signals};
use respare_types::signal::{BROADCAST_WINDOW, SIGTERM};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};

use super::slurm_launcher::SRUN_ERROR;
use crate::console::{get_signal_exit_code, print_diagnostic};

/// Returns a step name that differs from those of the job's other commands.
pub fn generate_step_name() -> String {
    format!("respare-run-{:08x}", rand::random::<u32>())
}

/// Runs `srun`, whose step has the name `step_name`, and returns its exit status.
pub fn run_remote_step(mut srun: Command, step_name: &str) -> anyhow::Result<ExitCode> {
    // SAFETY: the closure makes one system call.
    unsafe { srun.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::TERM))?)) };
    // Only the foreground process group can read a terminal.
    if io::stdin().is_terminal() {
        crate::signals::ignore_signal(libc::SIGTTIN);
        let (reader, mut writer) = io::pipe()?;
        srun.stdin(reader);
        std::thread::spawn(move || io::copy(&mut io::stdin(), &mut writer));
    }
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (sender, mut signals) = tokio::sync::mpsc::unbounded_channel();
        watch_signals(list_termination_signals().chain(USER_SIGNALS), move |number| {
            _ = sender.send((number, Instant::now()))
        })?;
        let mut srun = tokio::process::Command::from(srun).spawn().context(SRUN_ERROR)?;
        let pid = srun.id().and_then(|id| Pid::from_raw(id as i32)).context(SRUN_ERROR)?;
        let mut terminated_at = None;
        let status = loop {
            let (number, received_at) = tokio::select! {
                status = srun.wait() => break status?,
                Some(signal) = signals.recv() => signal,
            };
            // `timeout` signals its child and then its process group.
            if number == SIGTERM
                && let Some(previous) = terminated_at.replace(received_at)
                && received_at - previous < BROADCAST_WINDOW
            {
                continue;
            }
            let step_name = step_name.to_owned();
            tokio::task::spawn_blocking(move || forward_signal(pid, &step_name, number)).await?;
        };
        Ok(match status.signal() {
            Some(number) => get_signal_exit_code(number),
            None => ExitCode::from(status.code().unwrap_or(1) as u8),
        })
    })
}

/// Sends the signal `number` to the step. If a terminating signal cannot reach it, `srun` cancels it.
fn forward_signal(srun: Pid, step_name: &str, number: i32) {
    if USER_SIGNALS.contains(&number) {
        Signal::from_named_raw(number).inspect(|&signal| _ = kill_process(srun, signal));
    } else if let Err(error) = respare_slurm::signal_step(step_name, number) {
        print_diagnostic(&format!(
            "cannot forward signal {number}, so srun ends the step: {error:#}"
        ));
        let _ = kill_process(srun, Signal::TERM);
    }
}
