//! A Slurm step that represents the ranks of a cluster that runs in the job's script or shell itself.
//! Slurm sends a job's signals only to the tasks of its steps, and prepares only their environment.

use std::ffi::OsString;
use std::io::{self, BufRead, BufReader, PipeWriter, Write};
use std::process::{Command, ExitCode, Stdio};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use procfs::process::Process;
use respare_agent::signals::{create_job_signal, watch_signals};
use respare_types::signal::{JobSignal, SIGTERM};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::console::print_diagnostic;

pub const SIGNAL_TASK_SUBCOMMAND: &str = "slurm-signal-task";
const STEP_NAME: &str = "respare-signals";
const MAX_START_COUNT: u32 = 16;
pub const START_TIMEOUT: Duration = Duration::from_secs(60);
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

pub type Variables = Vec<(OsString, OsString)>;

/// A line of the task's stdout.
#[derive(Serialize, Deserialize)]
enum TaskMessage {
    /// The task has installed its signal handlers.
    Started(Variables),
    Signal(JobSignal),
}

/// Dropping this value ends the step.
pub struct SignalStep {
    /// The thread that runs `srun` has a weak reference, which tells it whether the step is needed.
    stdin: Option<Arc<PipeWriter>>,
    /// It disconnects when the last `srun` has exited.
    exit: mpsc::Receiver<()>,
}

fn warn_of_missing_step(cause: &str) {
    print_diagnostic(&format!(
        "WARNING: Slurm's signals cannot reach the ranks without the step {STEP_NAME}: {cause}"
    ));
}

impl SignalStep {
    /// Starts the step, and again whenever it is cancelled or killed. The returned future gives the
    /// variables of the first task, or `None` if no task starts.
    pub fn start(
        on_signal: impl Fn(JobSignal) + Send + 'static,
    ) -> io::Result<(Self, impl Future<Output = Option<Variables>>)> {
        let (stdin_reader, stdin) = io::pipe()?;
        let stdin = Arc::new(stdin);
        let owner = Arc::downgrade(&stdin);
        let (exit_sender, exit) = mpsc::channel();
        let (variable_sender, variables) = oneshot::channel();
        thread::spawn(move || -> io::Result<()> {
            let _exit_sender = exit_sender;
            let mut variable_sender = Some(variable_sender);
            let mut is_terminating = false;
            let mut cause = format!("it has ended {MAX_START_COUNT} times");
            for _ in (0..MAX_START_COUNT).take_while(|_| owner.strong_count() > 0) {
                let mut has_started = false;
                let mut srun = create_srun_command()?;
                srun.stdin(stdin_reader.try_clone()?);
                // An error is silent: a container can have a Slurm job's variables without `srun`.
                let stderr = run_step(srun, |message| match message {
                    TaskMessage::Started(variables) => {
                        has_started = true;
                        match variable_sender.take() {
                            Some(sender) => _ = sender.send(variables),
                            None => print_diagnostic(&format!("restarted the step {STEP_NAME}")),
                        }
                    }
                    TaskMessage::Signal(signal) => {
                        is_terminating |= signal.number == SIGTERM;
                        on_signal(signal);
                    }
                })?;
                if !has_started {
                    cause = stderr;
                    break;
                }
            }
            if !is_terminating && owner.strong_count() > 0 {
                warn_of_missing_step(&cause);
            }
            Ok(())
        });
        let variables = async {
            let result = tokio::time::timeout(START_TIMEOUT, variables).await;
            let cause = format!("srun has not started it within {START_TIMEOUT:?}");
            result.inspect_err(|_| warn_of_missing_step(&cause)).ok()?.ok()
        };
        Ok((Self { stdin: Some(stdin), exit }, variables))
    }
}

impl Drop for SignalStep {
    fn drop(&mut self) {
        self.stdin = None;
        let _ = self.exit.recv_timeout(EXIT_TIMEOUT);
    }
}

fn create_srun_command() -> io::Result<Command> {
    let mut arguments = vec![SIGNAL_TASK_SUBCOMMAND.into()];
    if respare_slurm::is_on_allocated_node() {
        arguments.push(std::process::id().to_string().into());
    }
    respare_slurm::create_single_node_step(STEP_NAME, &arguments)
}

/// Runs `srun` until it exits, and returns its stderr.
fn run_step(mut srun: Command, on_message: impl FnMut(TaskMessage)) -> io::Result<String> {
    let mut child = srun.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let lines = BufReader::new(child.stdout.take().expect("stdout is piped")).split(b'\n');
    let output = thread::spawn(|| child.wait_with_output());
    // A site's task prolog can print other lines.
    let lines = lines.map_while(Result::ok);
    lines.filter_map(|line| serde_json::from_slice(&line).ok()).for_each(on_message);
    let stderr = output.join().expect("the thread does not panic")?.stderr;
    Ok(String::from_utf8_lossy(&stderr).trim().to_owned())
}

fn print_message(message: &TaskMessage) {
    let _ = writeln!(io::stdout(), "{}", serde_json::json!(message));
}

/// Prints its variables and then each signal, until stdin ends or the process `launcher_pid` exits.
pub fn run_signal_task(launcher_pid: Option<i32>) -> anyhow::Result<ExitCode> {
    if let Some(launcher) = launcher_pid.map(Process::new).transpose()? {
        thread::spawn(move || {
            super::batch_script::wait_for_exit(&launcher);
            std::process::exit(0);
        });
    }
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        watch_signals(respare_supervisor::FORWARDED_SIGNALS, move |number| {
            // Only at the end of the job can Slurm signal the ranks too, and only on its own nodes.
            let may_reach_ranks = number == SIGTERM && launcher_pid.is_some();
            let signal = create_job_signal(number, may_reach_ranks, Duration::ZERO);
            print_message(&TaskMessage::Signal(signal));
        })?;
        print_message(&TaskMessage::Started(std::env::vars_os().collect()));
        tokio::task::spawn_blocking(|| io::copy(&mut io::stdin(), &mut io::sink())).await??;
        Ok(ExitCode::SUCCESS)
    })
}
