//! `respare agent`: one node of a multi-host job.

use std::io::Write;
use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use respare_agent::admin::AdminRequest;
use respare_agent::{AgentExit, Reporter, addresses};
use respare_net::Secret;
use respare_publisher::{
    OutputError, StdoutUpdate, check_output_directory, get_staged_logs_path, has_job_succeeded,
};
use respare_slurm::failure_options::find_missing_options;
use respare_slurm::rendezvous::Rendezvous;
use respare_slurm::{SlurmStep, launcher, lifetime};
use respare_types::event::{Event, EventRecord, Outcome};
use respare_types::{JobId, NodeId, Rank};
use rustix::thread::CpuSet;

use crate::binding::{Binding, adopt_allocated_cpus, plan_binding};
use crate::domains::DomainOptions;
use crate::events::{EventWriter, create_job_record};
use crate::host::{HostLoad, divide_host, get_host_name};
use crate::monitor::JobLocation;
use crate::network::{ListenOptions, resolve_address};
use crate::options::{JobOptions, NodeSettings};
use crate::stdin::{Scope, Spool};
use crate::values::parse_duration_or_zero;

pub const SRUN_SUBCOMMAND: &str = "srun-step";
const MINIMUM_SECRET_BYTES: usize = 16;
const JOIN_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct AgentArguments {
    /// The addresses of some agents of the job; the same list on every host. Not needed under srun.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', requires = "secret_file")]
    seeds: Vec<String>,
    /// Join the job that runs in --output-directory as a spare, with the addresses and the secret
    /// that it recorded there.
    #[arg(long, conflicts_with = "seeds")]
    join: bool,
    /// A file with the job's secret; the same content on every host. Not needed under srun.
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
    #[command(flatten)]
    listen: ListenOptions,
    #[command(flatten)]
    domain: DomainOptions,
    /// How ranks are bound to CPUs.
    #[arg(long, value_name = "MODE", default_value = "auto", ignore_case = true)]
    bind: Binding,
    /// Under Slurm, ask the program to stop this long before the time limit; `0s` never does
    /// [default: a tenth of the time limit, at most 30 minutes].
    #[arg(long, value_name = "D", value_parser = parse_duration_or_zero)]
    stop_margin: Option<Duration>,
    /// Under Slurm, every node of the job starts its agent with an srun of its own.
    #[arg(long)]
    step_per_node: bool,
    #[command(flatten)]
    job: JobOptions,
}

/// How this agent reaches its job, and how the job reaches it.
struct Endpoint {
    secret: Vec<u8>,
    seeds: Vec<SocketAddr>,
    listener: TcpListener,
    address: SocketAddr,
    /// The step whose agents start the job, if they found each other through the output directory.
    founding_step: Option<SlurmStep>,
}

/// Writes this node's events to the log, and the published stdout of its ranks to stdout.
struct DirectReporter {
    events: Mutex<EventWriter>,
    host_name: String,
    command: Vec<std::ffi::OsString>,
    output_directory: PathBuf,
    allow_continuation: bool,
    founding_step: Option<SlurmStep>,
    generated_secret: Option<Vec<u8>>,
    /// `None` if this agent has its stdin from the output directory.
    stdin: Option<Spool>,
    job: OnceLock<JobId>,
    node: OnceLock<NodeId>,
    /// Only the coordinator reports the end of the job.
    has_reported_end: AtomicBool,
}

impl DirectReporter {
    /// The agent cannot know whether the job continues, so it reports only on its own node.
    fn report_interruption(&self, signal: i32) {
        if let Some(&node) = self.node.get() {
            let event = Outcome::describe_interruption(signal).to_agent_event(node);
            self.report_event(EventRecord::create_now(event, None));
        }
    }

    fn print_unpublished_path(&self) {
        let logs = self.job.get().map(|&job| get_staged_logs_path(&self.output_directory, job));
        if let Some(logs) = logs.filter(|logs| logs.exists()) {
            crate::print_diagnostic(&format!(
                "the ranks' unpublished stdout is in {}",
                logs.display()
            ));
        }
    }
}

impl Reporter for DirectReporter {
    fn report_event(&self, record: EventRecord) {
        // A group that never got the output directory must not write into the log of the job that has it.
        if self.job.get().is_none()
            && matches!(record.event, Event::JobFinished { .. })
            && check_output_directory(&self.output_directory, self.allow_continuation).is_err()
        {
            return;
        }
        if let Event::NodeStarted { node, .. } = record.event {
            let _ = self.node.set(node);
            let event = Event::HostIdentified { node, host: self.host_name.clone() };
            self.report_event(EventRecord::create_now(event, None));
        }
        self.has_reported_end
            .fetch_or(matches!(record.event, Event::JobFinished { .. }), Ordering::Relaxed);
        self.events.lock().expect("no writer panics").write_event(&record);
    }

    fn report_stdout(&self, update: StdoutUpdate) {
        let mut stdout = std::io::stdout().lock();
        // The same bytes are in `stdout/rank-N.log`, so a closed stdout loses nothing.
        let _ = update
            .chunks
            .iter()
            .try_for_each(|chunk| stdout.write_all(&chunk.bytes))
            .and_then(|()| stdout.flush());
    }

    fn report_claim(&self, job: JobId) {
        if self.job.set(job).is_ok() {
            self.report_event(create_job_record(job, &self.command));
        }
        let directory = &self.output_directory;
        if let Some(step) = &self.founding_step {
            warn_on_error(lifetime::record_owner(directory, job, step));
        }
        if let Some(stdin) = &self.stdin {
            warn_on_error(stdin.save_for_joining_agents(directory).context("cannot save stdin"));
        }
        if let Some(secret) = &self.generated_secret {
            warn_on_error(crate::write_private_file(&crate::get_secret_path(directory), secret));
        }
    }
}

fn warn_on_error(result: anyhow::Result<()>) {
    result.unwrap_or_else(|error| tracing::warn!("{error:#}"));
}

pub fn run_node(arguments: AgentArguments) -> anyhow::Result<ExitCode> {
    let options = &arguments.job;
    let layout = options.get_layout();
    let mut program = options.validate()?;
    program.mpi.interface = arguments.listen.interface.as_deref().map(|name| name.trim().into());
    let step = SlurmStep::from_environment(arguments.step_per_node)?;
    let host_name = step.as_ref().map_or_else(get_host_name, |step| step.node_name.clone());
    let failure_domain = arguments.domain.find_label(&host_name)?;
    let owns_cpus = step.as_ref().map(|step| adopt_allocated_cpus(step.cpu_count)).transpose()?;
    let load = HostLoad { rank_count: layout.ranks_per_node, member_count: 1, spare_count: 0 };
    let resources = divide_host(options, &load)?;
    if resources.is_oversubscribed && step.as_ref().is_some_and(SlurmStep::is_first_task) {
        print_warning(
            "this agent may use fewer CPUs than --ranks-per-node; pass --exclusive to sbatch and --cpu-bind=none to srun",
        );
    }

    let Endpoint { secret, seeds, listener, address, founding_step } =
        arguments.discover_job(step.as_ref())?;
    if let Some(step) = step.clone().filter(|step| founding_step.is_none() && step.is_first_task())
    {
        // These agents share no file through which all of them could refuse to start.
        std::thread::spawn(move || check_failure_options(&step).as_deref().map(print_warning));
    }
    if let Some(srun_options) = options.mpi_launcher.as_deref().and_then(launcher::strip_srun) {
        let step = step.as_ref().filter(|_| !arguments.join).context(
            "with --mpi-launcher srun, one srun must start all agents: a step cannot span jobs, so --join is not possible",
        )?;
        launcher::record_node_name(&options.output_directory, step, address)?;
        program.mpi.launcher = Some(format_srun_launcher(&options.output_directory, srun_options)?);
    }
    // Agents on loopback share their host.
    let owns_cpus = owns_cpus.unwrap_or(!address.ip().is_loopback());
    let rank_cpus = plan_binding(arguments.bind, layout.ranks_per_node as usize, owns_cpus)?;
    if let Some(step) = step.filter(|_| arguments.stop_margin != Some(Duration::ZERO)) {
        let watcher = lifetime::TimeLimitWatcher {
            slurm_job_id: step.job_id,
            margin: arguments.stop_margin,
            leaves_if_spare: arguments.join,
            secret: Secret::from_bytes(&secret),
            address,
            print_diagnostic: crate::print_diagnostic,
        };
        std::thread::spawn(|| warn_on_error(watcher.watch_time_limit()));
    }

    let ram_directory = options.create_ram_directory()?;
    let stdin = match arguments.join {
        true => Spool::from_running_job(ram_directory.path(), &options.output_directory),
        false => Spool::from_stdin(ram_directory.path(), Scope::Node),
    };
    let stdin = stdin.context("cannot copy stdin")?;
    let reporter = Arc::new(DirectReporter {
        stdin: (!arguments.join).then(|| stdin.clone()),
        events: Mutex::new(EventWriter::open(options.events.as_deref())?),
        host_name,
        command: options.command.clone(),
        output_directory: options.output_directory.clone(),
        allow_continuation: options.allow_continuation,
        generated_secret: (founding_step.is_some() && arguments.secret_file.is_none())
            .then(|| secret.clone()),
        founding_step: founding_step.clone(),
        job: OnceLock::new(),
        node: OnceLock::new(),
        has_reported_end: AtomicBool::new(false),
    });
    // Spares serve as the voters that stripe 0 is too small to supply.
    let node_count =
        layout.get_member_count() + layout.spare_count.max(layout.get_extra_voter_count());
    let settings = NodeSettings {
        secret,
        address,
        seeds,
        // The file exists only if a job has run in this directory. A new step is never that job.
        known_addresses: addresses::read_addresses(&options.output_directory)
            .ok()
            .filter(|_| founding_step.is_none())
            .unwrap_or_default(),
        node: None,
        failure_domain,
        expected_node_count: founding_step.map_or(node_count, |step| step.task_count),
        ram_directory: ram_directory.path().to_owned(),
        resources,
        program,
        stdin,
    };
    let mut config = options.create_agent_config(settings, reporter.clone())?;
    let configure_stdin = config.configure_rank.take();
    config.configure_rank = Some(Arc::new(move |rank, child| {
        configure_stdin.iter().for_each(|configure| configure(rank, child));
        configure_rank(rank, &rank_cpus, child);
    }));
    let spare_commands = options.create_spare_commands()?;
    config.spare_provider = spare_commands.clone().map(|commands| commands as _);
    let cleanup = crate::run::Cleanup::spawn(ram_directory)?;
    let exit = respare_agent::run_agent(&config, &listener)?;
    drop(cleanup);
    Ok(match exit {
        AgentExit::JobEnded(outcome) => {
            if reporter.job.get().is_some() && reporter.has_reported_end.load(Ordering::Relaxed) {
                crate::report_unpublished_output(&options.output_directory, &outcome);
            }
            let exit_code = crate::report_outcome(&outcome);
            let is_leader = reporter.has_reported_end.load(Ordering::Relaxed);
            // Every open request has a requester among the members, and the leader may lack the command.
            if let Some((commands, &job)) = spare_commands.zip(reporter.job.get())
                && (is_leader || commands.has_requested())
            {
                commands.withdraw_requests(job, options.failure_timeout * 2);
            }
            if let Some(&job) = reporter.job.get().filter(|_| is_leader) {
                warn_on_error(lifetime::release_orphaned_allocation(
                    &options.output_directory,
                    job,
                    crate::print_diagnostic,
                ));
            }
            exit_code
        }
        AgentExit::GaveUp(_)
            if reporter
                .job
                .get()
                .is_some_and(|&job| has_job_succeeded(&options.output_directory, job)) =>
        {
            crate::print_diagnostic("the job has succeeded without this node");
            ExitCode::SUCCESS
        }
        AgentExit::GaveUp(outcome) => {
            // Without a coordinator the agent writes to no shared file, the event log included.
            reporter.print_unpublished_path();
            crate::report_outcome(&outcome)
        }
        AgentExit::Faulty(fault) => crate::report_outcome(&Outcome::Misconfigured(format!(
            "this node has left the job: {fault}"
        ))),
        AgentExit::Drained => {
            crate::print_diagnostic("this node is drained");
            ExitCode::SUCCESS
        }
        AgentExit::Interrupted(signal) => {
            reporter.report_interruption(signal);
            reporter.print_unpublished_path();
            crate::get_signal_exit_code(signal)
        }
    })
}

/// Returns the shell command that runs `srun` through this executable.
fn format_srun_launcher(output_directory: &Path, srun_options: &str) -> anyhow::Result<String> {
    let (executable, directory) =
        (std::env::current_exe()?, std::path::absolute(output_directory)?);
    let words =
        [&executable.to_string_lossy(), SRUN_SUBCOMMAND, &directory.to_string_lossy(), "--"];
    Ok(shlex::try_join(words)? + srun_options)
}

fn print_warning(warning: &str) {
    crate::print_diagnostic(&format!("WARNING: {warning}"));
}

/// Warns of the options that `sbatch` and `srun` lack, and returns why the job must not start.
fn check_failure_options(step: &SlurmStep) -> Option<String> {
    let missing =
        find_missing_options(step).inspect_err(|error| tracing::warn!("{error:#}")).ok()?;
    missing.warnings.iter().for_each(|warning| print_warning(warning));
    (!missing.refusals.is_empty()).then(|| missing.refusals.join("; "))
}

fn configure_rank(rank: Rank, rank_cpus: &[CpuSet], child: &mut respare_agent::ChildCommand) {
    for name in respare_slurm::list_step_variables() {
        child.command.env_remove(name);
    }
    child.cpus = (rank.0 as usize).checked_rem(rank_cpus.len()).map(|index| rank_cpus[index]);
    child.ignored_signal = Some(libc::SIGUSR1);
}

impl AgentArguments {
    fn discover_job(&self, step: Option<&SlurmStep>) -> anyhow::Result<Endpoint> {
        let directory = &self.job.output_directory;
        if self.join {
            let seeds = self.wait_for_running_job()?;
            let secret = read_secret(
                self.secret_file.as_ref().unwrap_or(&crate::get_secret_path(directory)),
            )?;
            let (listener, address) = self.listen.bind_listener(0, || Ok(seeds.clone()))?;
            return Ok(Endpoint { secret, seeds, listener, address, founding_step: None });
        }
        let secret = self.secret_file.as_deref().map(read_secret).transpose()?;
        // An unfinished job may be the one that this agent is meant to join.
        match check_output_directory(directory, self.job.allow_continuation) {
            Ok(()) | Err(OutputError::UnfinishedJob { .. }) => {}
            Err(error) => return Err(error.into()),
        }
        let Some(secret) = secret.clone().filter(|_| !self.seeds.is_empty()) else {
            let step = step.context(
                "this agent cannot find its job; start it with srun, or pass --seeds and --secret-file, or --join",
            )?;
            return self.discover_step_agents(step, secret);
        };
        let seeds = self.seeds.iter().filter(|seed| !seed.trim().is_empty());
        let seeds: Vec<SocketAddr> =
            seeds.map(|seed| resolve_address("--seeds", seed, None)).collect::<Result<_, _>>()?;
        let first_seed = seeds.first().context("--seeds is empty; give at least one HOST:PORT")?;
        let (listener, address) =
            self.listen.bind_listener(first_seed.port(), || Ok(seeds.clone()))?;
        Ok(Endpoint { secret, seeds, listener, address, founding_step: None })
    }

    /// Agrees on seeds and a secret with the other agents of `step`.
    fn discover_step_agents(
        &self,
        step: &SlurmStep,
        secret: Option<Vec<u8>>,
    ) -> anyhow::Result<Endpoint> {
        let (directory, layout) = (&self.job.output_directory, self.job.get_layout());
        let agent_count = step.count_agents()?;
        let required_count = layout.get_member_count() + layout.get_extra_voter_count();
        ensure!(
            agent_count >= required_count,
            "srun started {agent_count} agents, and this layout needs {required_count} before any spare; ask for \
             more --nodes (`respare plan` says how many), or pass --join to add spares to a running job"
        );
        let rendezvous = Rendezvous::open(directory, step, agent_count)?;
        rendezvous.share_refusal(step.is_first_task().then_some(|| check_failure_options(step)))?;
        if self.job.allow_continuation {
            lifetime::release_abandoned_output(directory, step)?;
        }
        let (listener, address) = self.listen.bind_listener(0, || {
            let name = step
                .query_node_address()
                .context("cannot find this node's address; pass --interface")?;
            // The route lookup needs a port, and sends nothing to it.
            Ok(vec![resolve_address("Slurm's NodeAddr", &name, Some(1))?])
        })?;
        let secret = secret.map_or_else(|| rendezvous.agree_on_secret(), Ok)?;
        let seeds = rendezvous.agree_on_seeds(address, self.job.unrecoverable_timeout)?;
        Ok(Endpoint {
            secret,
            seeds,
            listener,
            address,
            founding_step: Some(SlurmStep { task_count: agent_count, ..step.clone() }),
        })
    }

    /// Returns the addresses of the voters, once one of them answers.
    fn wait_for_running_job(&self) -> anyhow::Result<Vec<SocketAddr>> {
        let directory = &self.job.output_directory;
        let location = JobLocation::new(directory.clone(), self.secret_file.clone());
        let deadline = Instant::now() + self.job.unrecoverable_timeout;
        let mut reported_cause = String::new();
        while let Err(error) = location.send_request(AdminRequest::Status) {
            let cause = format!("{error:#}");
            if reported_cause != cause {
                let timeout = humantime::format_duration(self.job.unrecoverable_timeout);
                crate::print_diagnostic(&format!(
                    "--join waits up to {timeout} for a running job: {cause}"
                ));
                reported_cause = cause;
            }
            if Instant::now() >= deadline {
                return Err(
                    error.context("--join found no running job within --unrecoverable-timeout")
                );
            }
            std::thread::sleep(JOIN_POLL_INTERVAL);
        }
        Ok(addresses::read_addresses(directory)?)
    }
}

pub fn read_secret(path: &Path) -> anyhow::Result<Vec<u8>> {
    let describe_failure = || format!("cannot read the secret file {}", path.display());
    let mode = std::fs::metadata(path).with_context(describe_failure)?.mode() & 0o777;
    ensure!(
        mode & 0o007 == 0,
        "the secret file {} has mode {mode:03o}, so any user can access it; create a new secret, \
         with `chmod 600`",
        path.display()
    );
    let secret = std::fs::read(path).with_context(describe_failure)?;
    let length = secret.trim_ascii().len();
    ensure!(
        length >= MINIMUM_SECRET_BYTES,
        "the secret file {} has {length} bytes and needs {MINIMUM_SECRET_BYTES}; fill it with \
         `head -c 32 /dev/urandom | base64`",
        path.display()
    );
    Ok(secret)
}
