//! Runs the local cluster of a one-node Slurm job in a step of its own.
//!
//! When SIGTERM has ended a script's shell, Slurm kills the script's other processes at once. A step has
//! `KillWait` to write its restart, and gets the signals of `scancel --signal`.

use std::fs;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::ExitCode;

use anyhow::Context;
use respare_agent::signals::{USER_SIGNALS, list_termination_signals, watch_signals};
use respare_slurm::Allocation;
use tokio::process::Command;
use tokio::sync::mpsc;

use super::Cleanup;
use crate::options::JobOptions;

const PID_POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(20);

/// Repeats this command in a step on this host, passes signals on to it, and returns its status.
pub fn run_in_step(options: &JobOptions, allocation: &Allocation) -> anyhow::Result<ExitCode> {
    let directory = options.create_ram_directory()?;
    let pid_link = directory.path().join("pid");
    let _cleanup = Cleanup::spawn(directory)?;
    let arguments = Vec::from_iter(std::env::args_os().skip(1));
    let task_option = Some(("--pid-link", &*pid_link));
    let mut command = allocation.create_agent_steps(&arguments, task_option, false)?.remove(0);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let status = runtime.block_on(async {
        let (sender, mut signals) = mpsc::unbounded_channel();
        watch_signals(list_termination_signals().chain(USER_SIGNALS), move |number| {
            _ = sender.send(number)
        })?;
        tokio::spawn(async move {
            let read_pid = || fs::read_link(&pid_link).ok()?.to_str()?.parse().ok();
            while read_pid().is_none() {
                tokio::time::sleep(PID_POLL_INTERVAL).await;
            }
            while let Some((number, pid)) = signals.recv().await.zip(read_pid()) {
                // SAFETY: the call takes integers. It fails if the process has just exited.
                unsafe { libc::kill(pid, number) };
            }
        });
        // `srun` would answer a SIGTERM to this process group by killing its step.
        command.process_group(0);
        Command::from(command).status().await
    });
    let status = status.context(super::slurm_launcher::SRUN_ERROR)?;
    Ok(match status.signal() {
        Some(number) => crate::console::get_signal_exit_code(number),
        None => ExitCode::from(status.code().unwrap_or(1) as u8),
    })
}
