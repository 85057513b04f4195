//! Runs a job with one agent on each host of a [`Scheduler`], and follows it.

use std::ffi::OsString;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::OptionFuture;
use respare_net::Secret;
use respare_publisher::directory::generate_unique_name;
use respare_slurm::orphans::is_finish_command_running;
use respare_slurm::shared_file::get_slurm_directory;
use tempfile::TempPath;
use tokio::time::timeout;

use super::arguments::RunArguments;
use super::observer::{JobObserver, JobResult, Observation};
use super::printer::PrinterInput;
use super::scheduler::{AgentLaunch, BatchJob, Scheduler};
use super::take_over::TakeOver;
use crate::console::print_diagnostic;
use crate::events::EventWriter;
use crate::finish_command::claim_finish_command;
use crate::job_directory::repeat_during_outage;
use crate::message_spool::SpoolReader;
use crate::network::bind_all_interfaces;
use crate::options::JobOptions;
use crate::stdin::Spool;

/// The time in which a scheduler notices that its last agent has exited.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the arguments of this command, after the options that it has derived itself.
pub(super) fn list_forwarded_arguments(
    arguments: &RunArguments,
    has_ranks_per_node: bool,
) -> Vec<OsString> {
    let options = &arguments.job;
    let mut words = Vec::new();
    if !has_ranks_per_node {
        words.extend(["--ranks-per-node".into(), options.layout.ranks_per_node.to_string().into()]);
    }
    if arguments.node.spares_on_demand {
        let spares = options.spare_requests.clone();
        words.extend(
            spares.spare_command.into_iter().flat_map(|line| ["--spare-command".into(), line]),
        );
        words.extend(
            spares
                .spare_cancel_command
                .into_iter()
                .flat_map(|line| ["--spare-cancel-command".into(), line]),
        );
    }
    words.extend(std::env::args_os().skip(2));
    if arguments.take_over
        && arguments.node.run_id.is_none()
        && let Some(index) = words.iter().position(|word| word == "--take-over")
    {
        words.remove(index);
    }
    words
}

/// Copies stdin to `path` if it is a file or a finished pipe, and returns whether it is. Several
/// `srun` processes would each forward a part of it.
fn share_stdin(options: &JobOptions, path: &Path) -> anyhow::Result<bool> {
    let ram_directory = options.create_ram_directory()?;
    Ok(Spool::copy_finished_stdin(ram_directory.path(), path)?)
}

/// Runs the job. Returns when its agents have ended.
pub async fn run_on_hosts(
    arguments: &RunArguments,
    scheduler: &mut dyn Scheduler,
    has_ranks_per_node: bool,
    events: &mut EventWriter,
    stdout: std::sync::mpsc::Sender<PrinterInput>,
    take_over: Option<&TakeOver>,
) -> anyhow::Result<JobResult> {
    let (options, launch) = (&arguments.job, take_over.map(|it| it.launch));
    let secret =
        take_over.map_or_else(|| Secret::generate_text().into_bytes(), |it| it.secret.clone());
    let directory = std::path::absolute(get_slurm_directory(&options.output_directory))?;
    // The job's own file can belong to a running job, until this one has claimed the directory.
    let create_path = |name| TempPath::try_from_path(directory.join(generate_unique_name(name)));
    let (secret_path, stdin_path) = (create_path("secret")?, create_path("stdin")?);
    repeat_during_outage(arguments.get_outage_timeout(), || {
        // Unlike the error of `create_dir_all` for a directory that exists, that of `metadata` shows an outage.
        if !std::fs::exists(&directory)? {
            std::fs::create_dir_all(&directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
        }
        crate::secret::write_private_file(&secret_path, &secret)
    })?;
    let has_stdin_file =
        launch.is_none() && share_stdin(options, &stdin_path).context("cannot copy stdin")?;
    // Each node costs this process three descriptors.
    crate::host::raise_descriptor_limit()?;
    let listener = bind_all_interfaces().context("cannot listen for the agents")?;
    let mut observer = JobObserver::start(
        arguments,
        events,
        stdout,
        Secret::from_bytes(&secret),
        listener,
        take_over,
    )?;

    let mut agent: Vec<OsString> = vec!["agent".into()];
    agent.extend(["--secret-file".into(), secret_path.as_os_str().into()]);
    agent.extend(["--launcher-port".into(), observer.links.address.port().to_string().into()]);
    if options.requested_output_directory.is_none() {
        agent.extend(["--output-directory".into(), options.output_directory.clone().into()]);
    }
    if let Some(launch) = launch {
        agent.extend(["--join".into(), format!("--launch={launch}").into()]);
    }
    agent.extend(list_forwarded_arguments(arguments, has_ranks_per_node));
    let launch = AgentLaunch {
        arguments,
        agent_arguments: agent,
        secret: &secret,
        secret_path: &secret_path,
        stdin_file: has_stdin_file.then_some(&*stdin_path),
    };
    let stop_margin = arguments.node.stop_margin;
    if let Some(batch_job) = BatchJob::from_environment()
        && !scheduler.has_time_limit_watchers(arguments)
        && stop_margin != Some(Duration::ZERO)
    {
        observer.signal_relay.watch_time_limit(batch_job, stop_margin, options.stop_signal);
    }
    let requests_spares = options.spare_requests.spare_command.is_some();
    let interruption = loop {
        tokio::select! {
            biased;
            result = scheduler.start_agents(&launch) => result?,
            number = observer.signal_relay.wait_for_interruption() => break Ok(Some(number)),
        }
        let interruption = follow_agents(&mut observer, scheduler, requests_spares).await;
        let has_launch_failed = matches!(interruption, Ok(None))
            && observer.has_agent_failed
            && observer.job.is_none()
            && !observer.has_outcome();
        if !has_launch_failed || !scheduler.exclude_failed_launch()? {
            break interruption;
        }
        scheduler.get_node_pool().check_layout(&options.get_layout())?;
        observer.has_agent_failed = false;
    };
    if let Some(job) = observer.job.filter(|_| observer.launch_index.is_some())
        && arguments.node.on_finish.is_some()
        && observer.outcome.is_some()
        && !claim_finish_command(&options.output_directory, job).is_ok_and(|is_own| is_own)
    {
        // An agent has taken this launcher for lost, and its end would kill the command.
        while is_finish_command_running(&options.output_directory, job)
            && timeout(EXIT_TIMEOUT, scheduler.wait_for_agents()).await.is_err()
        {}
    }
    if !observer.signal_relay.is_detached || observer.has_outcome() {
        observer.links.interrupt_agents(options.failure_timeout).await;
    }
    let mut exit_timeout = EXIT_TIMEOUT;
    if matches!(interruption, Ok(None)) {
        let started_at = Instant::now();
        observer.wait_for_stderr(scheduler.list_stderr_writers(), EXIT_TIMEOUT).await;
        exit_timeout = exit_timeout.saturating_sub(started_at.elapsed());
    }
    scheduler.end_agents(exit_timeout).await;
    observer.conclude_job(interruption).await
}

/// Returns once the job has ended, with the signal that interrupted it, if any.
async fn follow_agents(
    observer: &mut JobObserver<'_>,
    scheduler: &mut dyn Scheduler,
    requests_spares: bool,
) -> anyhow::Result<Option<i32>> {
    let mut exits = scheduler.wait_for_agents();
    let mut has_agents = true;
    loop {
        // Spares that have joined can outlive these agents. A scheduler can wait for a dead node, when all
        // agents that are alive have given up.
        let is_alone = !observer.links.has_links() && (!has_agents || observer.has_outcome());
        // Without the coordinator's outcome, it may be this host that is cut off.
        let spool = observer.spool.clone().filter(|_| observer.outcome.is_none());
        let silence = OptionFuture::from(spool.as_deref().map(SpoolReader::wait_until_silent));
        tokio::select! {
            _ = silence, if is_alone => break,
            has_failed = &mut exits, if has_agents => {
                has_agents = false;
                observer.has_agent_failed = has_failed;
                if !requests_spares {
                    detach_from_drained_job(observer);
                }
            }
            observation = observer.observe_job() => match observation? {
                Observation::Interrupted(number) => return Ok(Some(number)),
                Observation::ExitTimeout => break,
                _ => {}
            }
        }
    }
    Ok(None)
}

/// Call it once the scheduler's agents have ended.
fn detach_from_drained_job(observer: &mut JobObserver) {
    if observer.has_drained_node && !observer.has_outcome() && observer.links.has_links() {
        observer.signal_relay.is_detached = true;
        let owner = if respare_slurm::read_job_id().is_some() { "Slurm job" } else { "command" };
        print_diagnostic(&format!(
            "the job runs only on nodes that have joined it, and outlives this {owner}"
        ));
    }
}
