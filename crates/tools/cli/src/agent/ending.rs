//! What `respare agent` does after it has left its job, and its exit status.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{ExitCode, Stdio};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Context;
use respare_agent::AgentExit;
use respare_agent::admin::AdminRequest;
use respare_agent::diagnostics::flush_diagnostics;
use respare_agent::signals::{list_termination_signals, watch_signals};
use respare_protocol::state::Phase;
use respare_publisher::liveness::has_live_agents;
use respare_publisher::stdout_publisher::has_queued_stdout;
use respare_publisher::{has_job_ended, mark_job_finished, read_complete_outcome};
use respare_slurm::{lifetime, orphans};
use respare_types::JobId;
use respare_types::event::{EventRecord, Outcome};
use respare_types::signal::SIGTERM;

use super::AgentArguments;
use super::reporter::{DirectReporter, warn_on_error};
use crate::console::{
    get_signal_exit_code, print_diagnostic, report_outcome, report_unpublished_output,
};
use crate::events::EventWriter;
use crate::finish_command::{claim_as_agent, record_finish_end, run_finish_command};
use crate::link::AgentMessage;
use crate::monitor::JobLocation;
use crate::run::HANDED_OVER_STATUS;
use crate::spares::SpareCommands;

pub const RELEASE_SUBCOMMAND: &str = "release-allocation";
const OUTCOME_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long the watcher of a lost batch host repeats the commands that fail while `slurmctld` is down.
const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(30 * 60);
const CONTROLLER_RETRY_DELAY: Duration = Duration::from_secs(5);
const STDOUT_POLL_INTERVAL: Duration = Duration::from_millis(10);
const STDOUT_NOTICE_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct ReleaseArguments {
    job: u64,
    exit_status: u8,
    output_directory: PathBuf,
    /// The outcome, as JSON, of a job that has ended without a coordinator.
    #[arg(long)]
    lost_outcome: Option<String>,
    #[arg(long)]
    events: Option<PathBuf>,
    #[arg(long)]
    on_finish: Option<OsString>,
    /// The agent had a launcher, so Slurm's commands work in this allocation while the controller does.
    #[arg(long)]
    had_launcher: bool,
}

pub fn release_allocation(arguments: ReleaseArguments) -> ExitCode {
    let (directory, job) = (&arguments.output_directory, JobId(arguments.job));
    let finish_job = || warn_on_error(finish_lost_job(&arguments));
    let mut failed_at = None;
    while let Err(error) = orphans::watch_batch_host(directory, job, print_diagnostic, finish_job) {
        // A command that cannot be started has an `io::Error`.
        if !arguments.had_launcher
            || error.is::<std::io::Error>()
            || failed_at.get_or_insert_with(Instant::now).elapsed() >= CONTROLLER_TIMEOUT
        {
            warn_on_error(Err(error));
            break;
        }
        std::thread::sleep(CONTROLLER_RETRY_DELAY);
    }
    arguments.exit_status.into()
}

/// Does what the lost launcher would have done for a job without a quorum. Call it once no agent is left.
fn finish_lost_job(arguments: &ReleaseArguments) -> anyhow::Result<()> {
    let (directory, job) = (&arguments.output_directory, JobId(arguments.job));
    let Some(outcome) = &arguments.lost_outcome else { return Ok(()) };
    let owner = lifetime::read_owner(directory, job).map(|(owner, _)| owner);
    if has_job_ended(directory, job) || owner != respare_slurm::read_job_id() {
        return Ok(());
    }
    let outcome: Outcome = serde_json::from_str(outcome)?;
    mark_job_finished(directory, job, &outcome)?;
    let mut events = EventWriter::open_shared(arguments.events.as_deref())?;
    events.write_event(&EventRecord::create_now(outcome.to_event(), None));
    if let Some(script) = &arguments.on_finish {
        let write_event = |record| events.write_event(&record);
        finish_without_launcher(script, directory, job, &outcome, Duration::ZERO, write_event)
            .context("cannot start --on-finish")?;
    }
    Ok(())
}

pub(super) fn end_agent(
    arguments: &AgentArguments,
    reporter: &DirectReporter,
    spare_commands: Option<&SpareCommands>,
    exit: AgentExit,
) -> anyhow::Result<ExitCode> {
    let (directory, job) = (&arguments.job.output_directory, reporter.job.get().copied());
    let is_reported = reporter.send_to_launcher(&AgentMessage::Exit(exit.clone()));
    // A launcher that has started this agent prints the result, and has the job's exit status.
    let is_silent = is_reported && arguments.launcher_port.is_some();
    let is_interrupted = matches!(exit, AgentExit::Interrupted(_));
    let has_job_ended = matches!(exit, AgentExit::JobEnded(_));
    let is_superseded = matches!(exit, AgentExit::Superseded(_));
    // Without a coordinator, the last agent of the job withdraws its requests.
    if let Some((commands, job)) = spare_commands.zip(job)
        && matches!(exit, AgentExit::GaveUp(_) | AgentExit::Interrupted(_))
        && !is_silent
        && has_live_agents(directory, job, Duration::ZERO).is_ok_and(|is_live| !is_live)
    {
        commands.withdraw_requests(job, Duration::ZERO);
    }
    let is_leader = reporter.has_reported_end.load(Ordering::Relaxed);
    let missed_outcome = job.and_then(|job| match exit {
        AgentExit::GaveUp(_) => read_complete_outcome(directory, job),
        AgentExit::Interrupted(SIGTERM) if !is_silent => wait_for_terminated_job(arguments, job),
        _ => None,
    });
    let outcome = match (exit, missed_outcome) {
        (AgentExit::JobEnded(_) | AgentExit::GaveUp(_), _) if is_silent => {
            return Ok(ExitCode::SUCCESS);
        }
        (_, Some(outcome)) => {
            print_diagnostic("the job has ended without this node");
            outcome
        }
        (AgentExit::JobEnded(outcome), _) => {
            if job.is_some() && is_leader {
                report_unpublished_output(directory, &outcome);
            }
            // Every open request has a requester among the members, and the leader may lack the command.
            if let Some((commands, job)) = spare_commands.zip(job)
                && (is_leader || commands.has_requested())
            {
                commands.withdraw_requests(job, arguments.job.failure_timeout * 2);
            }
            outcome
        }
        (AgentExit::GaveUp(outcome), _) => {
            // Without a coordinator the agent writes neither output nor the event log.
            reporter.print_unpublished_path();
            outcome
        }
        (AgentExit::Faulty(fault), _) => {
            let message = format!("this node has left the job: {fault}");
            return Ok(report_outcome(&Outcome::Misconfigured(message)));
        }
        (AgentExit::Drained | AgentExit::Superseded(_), _) => {
            if !is_silent {
                print_diagnostic(match is_superseded {
                    true => "`respare run --take-over` has taken the job over",
                    false => "this node is drained",
                });
            }
            // After a take-over, no other agent is left in this allocation.
            if let Some((job, step)) = job.zip(reporter.owner_step.as_ref())
                && is_superseded
                && !is_reported
                && reporter.link.is_some()
                && orphans::elect_watcher(directory, job, step)
            {
                become_watcher(arguments, job, 0, None);
            }
            // The script that has started the job must not continue as after its end.
            let is_launch = is_superseded && arguments.launcher_port.is_none() && !arguments.join;
            return Ok(if is_launch { HANDED_OVER_STATUS.into() } else { ExitCode::SUCCESS });
        }
        (AgentExit::Interrupted(signal), _) => {
            reporter.report_interruption(signal);
            if !is_silent {
                reporter.print_unpublished_path();
            }
            return Ok(get_signal_exit_code(signal));
        }
    };
    let exit_code = report_outcome(&outcome);
    // Complete output includes the queued text, which this node or its successor has printed.
    if !outcome.has_complete_output() && !is_interrupted && has_queued_stdout() {
        warn_on_error(wait_for_stdout_reader().context("cannot wait for the reader of stdout"));
    }
    let Some(job) = job.filter(|_| !is_reported) else { return Ok(exit_code) };
    let step = reporter.owner_step.as_ref();
    let finish_result =
        arguments.node.on_finish.as_deref().filter(|_| has_job_ended).map(|script| {
            // The command belongs in the allocation of the script, if a voter is left there.
            if step.is_none() {
                std::thread::sleep(arguments.job.failure_timeout * 3);
            }
            let write_event =
                |record| reporter.events.lock().expect("no writer panics").write_event(&record);
            let timeout = arguments.job.get_unrecoverable_timeout();
            finish_without_launcher(script, directory, job, &outcome, timeout, write_event)
                .inspect_err(|error| tracing::warn!("cannot start --on-finish: {error:#}"))
        });
    let (is_watcher, may_release) = match finish_result {
        // The agent that runs the command releases the allocation afterwards.
        Some(Ok(has_run)) => (has_run && step.is_some(), has_run),
        _ => (step.is_some_and(|step| orphans::elect_watcher(directory, job, step)), is_leader),
    };
    if is_watcher {
        let lost_outcome = (!has_job_ended && reporter.link.is_some()).then_some(&outcome);
        become_watcher(arguments, job, outcome.get_exit_status(), lost_outcome);
    } else if let Some((owner, _)) = lifetime::read_owner(directory, job).filter(|_| may_release) {
        warn_on_error(
            orphans::release_allocation(directory, job, owner, print_diagnostic, || {}).map(drop),
        );
    }
    Ok(exit_code)
}

/// The wait can take minutes, and a new program frees the agent's memory and connections.
fn become_watcher(
    arguments: &AgentArguments,
    job: JobId,
    exit_status: u8,
    lost_outcome: Option<&Outcome>,
) {
    flush_diagnostics();
    let lost_outcome = lost_outcome.and_then(|outcome| serde_json::to_string(outcome).ok());
    let options = [
        ("--lost-outcome=", lost_outcome.map(OsString::from)),
        ("--events=", arguments.job.events.clone().map(OsString::from)),
        ("--on-finish=", arguments.node.on_finish.clone()),
    ];
    let result = crate::executables::create_own_command().and_then(|mut command| {
        crate::script_environment::restore_script_variables(command.arg(RELEASE_SUBCOMMAND));
        for (name, value) in options {
            command.args(value.map(|value| OsString::from_iter([name.into(), value])));
        }
        command.args(arguments.launcher_port.map(|_| "--had-launcher"));
        command.args(["--", &job.0.to_string(), &exit_status.to_string()]);
        Err(command.arg(&arguments.job.output_directory).exec())
    });
    warn_on_error(result.context("cannot watch the batch host"));
}

/// Runs the `--on-finish` command `script` unless another process does, and returns whether this one has.
fn finish_without_launcher(
    script: &OsStr,
    directory: &Path,
    job: JobId,
    outcome: &Outcome,
    outage_timeout: Duration,
    write_event: impl FnMut(EventRecord),
) -> anyhow::Result<bool> {
    if !claim_as_agent(directory, job, outage_timeout)? {
        return Ok(false);
    }
    // This agent's stderr leads to the lost host.
    let open_log =
        || File::options().create(true).append(true).open(directory.join(".respare/on-finish.log"));
    let outputs = [(); 2].map(|()| open_log().map_or_else(|_| Stdio::null(), Stdio::from));
    run_finish_command(script, outcome.get_exit_status(), outputs, write_event);
    warn_on_error(record_finish_end(directory, job));
    Ok(true)
}

/// Waits until the stdout of saved epochs has left this process, or a termination signal arrives.
fn wait_for_stdout_reader() -> std::io::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (sender, signals) = tokio::sync::mpsc::unbounded_channel();
        watch_signals(list_termination_signals(), move |number| _ = sender.send(number))?;
        let mut notice_time = Some(Instant::now() + STDOUT_NOTICE_DELAY);
        while has_queued_stdout() && signals.is_empty() {
            if notice_time.take_if(|time| Instant::now() >= *time).is_some() {
                print_diagnostic("waiting for the reader of stdout to take the saved epochs' text");
            }
            tokio::time::sleep(STDOUT_POLL_INTERVAL).await;
        }
        Ok(())
    })
}

/// Returns the outcome of `job` if this agent's SIGTERM was the whole job's.
fn wait_for_terminated_job(arguments: &AgentArguments, job: JobId) -> Option<Outcome> {
    let directory = &arguments.job.output_directory;
    let location = JobLocation::new(directory.clone(), arguments.secret_file.clone());
    let mut next_view = location.send_request(AdminRequest::Status).ok();
    while let Some(view) = next_view {
        if !view.state.has_signal_number(SIGTERM) {
            return None;
        }
        if let Phase::Ended(outcome) = view.state.phase {
            return Some(outcome);
        }
        std::thread::sleep(OUTCOME_POLL_INTERVAL);
        next_view = location.follow_job(&view, AdminRequest::Status).ok().flatten();
    }
    read_complete_outcome(directory, job)
}
