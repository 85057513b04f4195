//! Starts one agent on each node of a Slurm allocation, and follows the job.

use std::ffi::OsString;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::{OptionFuture, join_all};
use respare_net::{Secret, bind_listener};
use respare_publisher::StdoutUpdate;
use respare_publisher::directory::generate_unique_name;
use respare_slurm::Allocation;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempPath;
use tokio::process::{Child, Command};
use tokio::time::timeout;

use super::arguments::RunArguments;
use super::observer::{JobObserver, JobResult, Observation};
use crate::console::print_diagnostic;
use crate::events::EventWriter;
use crate::message_spool::SpoolReader;
use crate::options::JobOptions;
use crate::stdin::Spool;

const SRUN_ERROR: &str = "cannot run srun; add Slurm's commands to PATH";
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
    job.get_layout().validate()?;
    if !arguments.node.step_per_node {
        exclude_failed_nodes(allocation)?;
    }
    if !has_ranks_per_node {
        job.layout.ranks_per_node = allocation.choose_ranks_per_node(job.get_layout());
    }
    allocation.check_layout(&job.get_layout())
}

fn exclude_failed_nodes(allocation: &mut Allocation) -> anyhow::Result<()> {
    for name in allocation.exclude_failed_nodes().context(SRUN_ERROR)? {
        print_diagnostic(&format!("WARNING: srun starts no task on {name}, so the job omits it"));
    }
    Ok(())
}

/// Returns the arguments for `respare agent`, with `options` before those of this command.
fn list_agent_arguments(options: Vec<(&str, OsString)>) -> Vec<OsString> {
    let options = options.into_iter().flat_map(|(name, value)| [name.into(), value]);
    std::iter::once("agent".into()).chain(options).chain(std::env::args_os().skip(2)).collect()
}

/// Replaces this process by the `srun` whose agents join a running job.
pub fn start_spares(has_ranks_per_node: bool) -> anyhow::Result<ExitCode> {
    let allocation = Allocation::from_environment(1)?;
    let mut allocation = allocation
        .context("--join needs a Slurm allocation; elsewhere use `respare agent --join`")?;
    ensure!(has_ranks_per_node, "--join needs the --ranks-per-node of the running job");
    exclude_failed_nodes(&mut allocation)?;
    let mut steps =
        allocation.create_agent_steps(&list_agent_arguments(Vec::new()), None, false)?;
    Err(steps[0].exec()).context(SRUN_ERROR)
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
    allocation: &Allocation,
    has_ranks_per_node: bool,
    events: &mut EventWriter,
    stdout: std::sync::mpsc::Sender<StdoutUpdate>,
) -> anyhow::Result<JobResult> {
    let (options, secret) = (&arguments.job, Secret::generate_text().into_bytes());
    let directory = std::path::absolute(options.output_directory.join(".respare/slurm"))?;
    std::fs::create_dir_all(&directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    // The job's own file can belong to a running job, until this one has claimed the directory.
    let create_path = |name| TempPath::try_from_path(directory.join(generate_unique_name(name)));
    let (secret_path, stdin_path) = (create_path("secret")?, create_path("stdin")?);
    let has_stdin_file = share_stdin(options, &stdin_path).context("cannot copy stdin")?;
    crate::secret::write_private_file(&secret_path, &secret)?;
    // Like `srun`, it listens on every interface.
    let listener = bind_listener((Ipv6Addr::UNSPECIFIED, 0).into())
        .ok()
        .filter(|listener| rustix::net::sockopt::ipv6_v6only(listener) == Ok(false))
        .map_or_else(|| bind_listener((Ipv4Addr::UNSPECIFIED, 0).into()), Ok)
        .context("cannot listen for the agents")?;
    let mut observer =
        JobObserver::start(options, events, stdout, Secret::from_bytes(&secret), listener)?;

    let mut agent_options = vec![
        ("--secret-file", secret_path.as_os_str().into()),
        ("--launcher-port", observer.links.address.port().to_string().into()),
    ];
    if !has_ranks_per_node {
        agent_options.push(("--ranks-per-node", options.layout.ranks_per_node.to_string().into()));
    }
    if options.requested_output_directory.is_none() {
        agent_options.push(("--output-directory", options.output_directory.clone().into()));
    }
    let agent = list_agent_arguments(agent_options);
    let layout = options.get_layout();
    let used_count = layout.get_member_count() + layout.get_extra_voter_count();
    print_diagnostic(&super::describe_start(
        &respare_types::Layout { spare_count: allocation.get_node_count() - used_count, ..layout },
        allocation.get_node_count(),
    ));
    // Any other stdin is a pipe that stays open, so the job ends if rank 0 reads it.
    let (stdin_reader, _stdin_writer) = std::io::pipe()?;
    let stdin_file = has_stdin_file.then_some(&*stdin_path);
    let mut steps = Vec::new();
    for mut command in
        allocation.create_agent_steps(&agent, stdin_file, arguments.node.step_per_node)?
    {
        command.stdin(stdin_reader.try_clone()?);
        steps.push(Command::from(command).spawn().context(SRUN_ERROR)?);
    }

    let interruption = follow_steps(&mut observer, &mut steps).await;
    observer.links.interrupt_agents(options.failure_timeout).await;
    end_steps(&mut steps).await;
    observer.conclude_job(interruption).await
}

/// Returns once the job has ended, with the signal that interrupted it, if any.
async fn follow_steps(
    observer: &mut JobObserver<'_>,
    steps: &mut [Child],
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

async fn end_steps(steps: &mut [Child]) {
    for (delay, signal) in
        [(SRUN_EXIT_TIMEOUT, Signal::TERM), (SRUN_TERMINATION_TIMEOUT, Signal::KILL)]
    {
        let _ = timeout(delay, join_all(steps.iter_mut().map(Child::wait))).await;
        // A child that has been reaped has no id.
        for pid in steps.iter().filter_map(|step| Pid::from_raw(step.id()? as i32)) {
            let _ = kill_process(pid, signal);
        }
    }
}
