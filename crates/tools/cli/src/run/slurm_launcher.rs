//! Starts one agent on each node of a Slurm allocation, and follows the job.

use std::ffi::OsString;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::os::unix::net::UnixDatagram;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{ExitCode, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::{OptionFuture, join_all, try_join_all};
use respare_agent::signals::watch_signals;
use respare_net::{Secret, bind_listener};
use respare_publisher::directory::generate_unique_name;
use respare_slurm::Allocation;
use respare_slurm::orphans::is_finish_command_running;
use respare_slurm::shared_file::get_slurm_directory;
use respare_supervisor::FORWARDED_SIGNALS;
use rustix::process::{
    Pid, Resource, Signal, kill_process, set_parent_process_death_signal, setrlimit,
};
use tempfile::TempPath;
use tokio::process::{Child, Command};
use tokio::sync::broadcast;
use tokio::time::timeout;

use super::arguments::RunArguments;
use super::observer::{JobObserver, JobResult, Observation};
use super::printer::PrinterInput;
use super::stderr_writers::StderrWriter;
use super::take_over::TakeOver;
use crate::console::print_diagnostic;
use crate::events::EventWriter;
use crate::finish_command::claim_finish_command;
use crate::job_directory::repeat_during_outage;
use crate::message_spool::SpoolReader;
use crate::options::JobOptions;
use crate::stdin::Spool;

pub const SRUN_ERROR: &str = "cannot run srun; add Slurm's commands to PATH";
/// The time in which `srun` ends by itself after its last task.
const SRUN_EXIT_TIMEOUT: Duration = Duration::from_secs(2);
/// `srun` would wait for a dead node until Slurm sets it DOWN.
const SRUN_TERMINATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Checks that the job fits `allocation`, and chooses `--ranks-per-node` unless it is given.
pub fn fit_layout(
    arguments: &mut RunArguments,
    allocation: &mut Allocation,
    has_ranks_per_node: bool,
) -> anyhow::Result<()> {
    ensure!(
        !arguments.replace_nodes && arguments.nodes_per_domain.is_none(),
        "--replace-nodes and --nodes-per-domain are for a cluster on one host, and this is a Slurm \
         allocation of {} nodes; omit them, or pass --local",
        allocation.get_node_count()
    );
    let job = &mut arguments.job;
    if arguments.node.spares_on_demand {
        super::spare_jobs::check_options(job)?;
    }
    job.get_layout().validate()?;
    exclude_failed_nodes(allocation)?;
    if !has_ranks_per_node {
        job.layout.ranks_per_node =
            allocation.choose_ranks_per_node(|count| job.create_layout(count));
    }
    allocation.check_layout(&job.get_layout())
}

fn exclude_failed_nodes(allocation: &mut Allocation) -> anyhow::Result<()> {
    for warning in &allocation.warnings {
        print_diagnostic(&format!("WARNING: {warning}"));
    }
    for name in allocation.exclude_failed_nodes().context(SRUN_ERROR)? {
        print_diagnostic(&format!("WARNING: srun starts no task on {name}, so the job omits it"));
    }
    Ok(())
}

/// Warns if the agents must share one step. Keep the result while the steps run.
fn reserve_steps(allocation: &Allocation) -> Option<Vec<UnixDatagram>> {
    let cause = match allocation.reserve_step_per_node() {
        Ok(Some(reservation)) => return Some(reservation),
        Ok(None) => {
            "SwitchType, SrunPortRange, MaxStepCount or `ulimit -u` allows no step per node".into()
        }
        Err(error) => format!("{error:#}"),
    };
    print_diagnostic(&format!(
        "WARNING: all agents share one step, which Slurm ends if a node reboots within SlurmdTimeout: {cause}"
    ));
    None
}

/// Raises this process's limit, since each node costs it three descriptors. Returns the function that
/// gives an `srun` the former limit, which that passes on to the ranks.
fn raise_descriptor_limit() -> std::io::Result<impl Fn(&mut std::process::Command)> {
    let limit = crate::host::raise_descriptor_limit()?;
    Ok(move |command: &mut std::process::Command| {
        // SAFETY: the closure makes one system call.
        unsafe { command.pre_exec(move || Ok(setrlimit(Resource::Nofile, limit)?)) };
    })
}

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
        && let Some(index) = words.iter().position(|word| word == "--take-over")
    {
        words.remove(index);
    }
    words
}

/// Runs the agents that join a running job. Like one `srun`, it passes signals on to all of them, and
/// has the highest of their exit statuses.
pub fn run_spares(has_ranks_per_node: bool) -> anyhow::Result<ExitCode> {
    let allocation = Allocation::from_environment(1)?;
    let mut allocation = allocation
        .context("--join needs a Slurm allocation; elsewhere use `respare agent --join`")?;
    ensure!(has_ranks_per_node, "--join needs the --ranks-per-node of the running job");
    exclude_failed_nodes(&mut allocation)?;
    let agent = Vec::from_iter(["agent".into()].into_iter().chain(std::env::args_os().skip(2)));
    let restore_limit = raise_descriptor_limit()?;
    let reservation = reserve_steps(&allocation);
    let mut commands = allocation.create_agent_steps(&agent, None, reservation.is_some())?;
    commands.iter_mut().for_each(restore_limit);
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (signals, _) = broadcast::channel(FORWARDED_SIGNALS.len());
        let steps = Vec::from_iter(
            commands.into_iter().map(|command| run_spare_step(command, signals.subscribe())),
        );
        watch_signals(FORWARDED_SIGNALS, move |number| _ = signals.send(number))?;
        let statuses = try_join_all(steps).await.context(SRUN_ERROR)?;
        Ok(statuses.into_iter().max().unwrap_or(0).into())
    })
}

/// Runs the `srun` of `command`, sends it `signals`, and returns its exit status.
async fn run_spare_step(
    mut command: std::process::Command,
    mut signals: broadcast::Receiver<i32>,
) -> std::io::Result<u8> {
    command.stdin(Stdio::null());
    // SAFETY: the closure makes one system call.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
    let mut step = Command::from(command).spawn()?;
    loop {
        tokio::select! {
            status = step.wait() => return Ok(status?.code().unwrap_or(1) as u8),
            number = signals.recv() => {
                number.ok().and_then(Signal::from_named_raw).inspect(|&signal| signal_step(&step, signal));
            }
        }
    }
}

fn signal_step(step: &Child, signal: Signal) {
    // A child that has been reaped has no id.
    if let Some(pid) = step.id().and_then(|id| Pid::from_raw(id as i32)) {
        let _ = kill_process(pid, signal);
    }
}

/// Copies stdin to `path` if it is a file or a finished pipe, and returns whether it is. Several
/// `srun` processes would each forward a part of it.
fn share_stdin(options: &JobOptions, path: &Path) -> anyhow::Result<bool> {
    let ram_directory = options.create_ram_directory()?;
    Ok(Spool::copy_finished_stdin(ram_directory.path(), path)?)
}

/// Runs the job. Returns when its steps have ended.
pub async fn run_in_allocation(
    arguments: &RunArguments,
    allocation: &mut Allocation,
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
    let restore_limit = raise_descriptor_limit()?;
    // Like `srun`, it listens on every interface.
    let listener = bind_listener((Ipv6Addr::UNSPECIFIED, 0).into())
        .ok()
        .filter(|listener| rustix::net::sockopt::ipv6_v6only(listener) == Ok(false))
        .map_or_else(|| bind_listener((Ipv4Addr::UNSPECIFIED, 0).into()), Ok)
        .context("cannot listen for the agents")?;
    let mut observer = JobObserver::start(
        options,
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
    let layout = options.get_layout();
    let used_count = layout.get_member_count() + layout.get_extra_voter_count();
    super::report_export_restriction();
    super::report_start(
        arguments,
        respare_types::Layout { spare_count: allocation.get_node_count() - used_count, ..layout },
        allocation.get_node_count(),
    );
    // Any other stdin is a pipe that stays open, so the job ends if rank 0 reads it.
    let (stdin_reader, _stdin_writer) = std::io::pipe()?;
    let stdin_file = has_stdin_file.then_some(&*stdin_path);
    let (requests_spares, stop_margin) =
        (options.spare_requests.spare_command.is_some(), arguments.node.stop_margin);
    // Spares can replace all agents of this Slurm job, whose time limit still ends the program.
    if let Some(slurm_job_id) = respare_slurm::read_job_id()
        && requests_spares
        && stop_margin != Some(Duration::ZERO)
    {
        observer.signal_relay.watch_time_limit(slurm_job_id, stop_margin, options.stop_signal);
    }
    let reservation =
        if arguments.node.step_per_node { Some(Vec::new()) } else { reserve_steps(allocation) };
    let (mut steps, interruption) = loop {
        let mut steps = Vec::new();
        for mut command in
            allocation.create_agent_steps(&agent, stdin_file, reservation.is_some())?
        {
            command.stdin(stdin_reader.try_clone()?);
            restore_limit(&mut command);
            steps.push(Command::from(command).spawn().context(SRUN_ERROR)?);
        }
        let interruption = follow_steps(&mut observer, &mut steps, requests_spares).await;
        // `srun` kills a step that it cannot launch on a node which has crashed since the probe.
        let has_launch_failed = matches!(interruption, Ok(None))
            && reservation.is_none()
            && observer.has_agent_failed
            && observer.job.is_none()
            && !observer.has_outcome();
        let node_count = allocation.get_node_count();
        if has_launch_failed {
            allocation.warnings.clear();
            exclude_failed_nodes(allocation)?;
        }
        if allocation.get_node_count() == node_count {
            break (steps, interruption);
        }
        allocation.check_layout(&layout)?;
        observer.has_agent_failed = false;
    };
    if let Some(job) = observer.job.filter(|_| observer.launch_index.is_some())
        && arguments.node.on_finish.is_some()
        && observer.outcome.is_some()
        && !claim_finish_command(&options.output_directory, job).is_ok_and(|is_own| is_own)
    {
        // An agent has taken this launcher for lost, and the end of its step would kill the command.
        while is_finish_command_running(&options.output_directory, job)
            && timeout(SRUN_EXIT_TIMEOUT, join_all(steps.iter_mut().map(Child::wait)))
                .await
                .is_err()
        {}
    }
    if !observer.signal_relay.is_detached || observer.has_outcome() {
        observer.links.interrupt_agents(options.failure_timeout).await;
    }
    let mut exit_timeout = SRUN_EXIT_TIMEOUT;
    if matches!(interruption, Ok(None)) {
        let writers = steps.iter().filter_map(|step| Some(StderrWriter::Srun(step.id()? as i32)));
        let started_at = Instant::now();
        observer.wait_for_stderr(writers.collect(), SRUN_EXIT_TIMEOUT).await;
        exit_timeout = exit_timeout.saturating_sub(started_at.elapsed());
    }
    end_steps(&mut steps, exit_timeout).await;
    observer.conclude_job(interruption).await
}

/// Returns once the job has ended, with the signal that interrupted it, if any.
async fn follow_steps(
    observer: &mut JobObserver<'_>,
    steps: &mut [Child],
    requests_spares: bool,
) -> anyhow::Result<Option<i32>> {
    let mut exits = std::pin::pin!(join_all(steps.iter_mut().map(Child::wait)));
    let mut has_steps = true;
    loop {
        // Spares of another Slurm job can outlive the steps. `srun` can wait for a dead node, when all
        // agents that are alive have given up.
        let is_alone = !observer.links.has_links() && (!has_steps || observer.has_outcome());
        // Without the coordinator's outcome, it may be this host that is cut off.
        let spool = observer.spool.clone().filter(|_| observer.outcome.is_none());
        let silence = OptionFuture::from(spool.as_deref().map(SpoolReader::wait_until_silent));
        tokio::select! {
            _ = silence, if is_alone => break,
            statuses = &mut exits, if has_steps => {
                has_steps = false;
                observer.has_agent_failed = statuses.iter().flatten().any(|status| !status.success());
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

/// Call it once the steps have ended.
fn detach_from_drained_job(observer: &mut JobObserver) {
    if observer.has_drained_node && !observer.has_outcome() && observer.links.has_links() {
        observer.signal_relay.is_detached = true;
        print_diagnostic(
            "the job runs only on nodes that have joined it, and outlives this Slurm job",
        );
    }
}

async fn end_steps(steps: &mut [Child], exit_timeout: Duration) {
    for (delay, signal) in [(exit_timeout, Signal::TERM), (SRUN_TERMINATION_TIMEOUT, Signal::KILL)]
    {
        let _ = timeout(delay, join_all(steps.iter_mut().map(Child::wait))).await;
        steps.iter().for_each(|step| signal_step(step, signal));
    }
}
