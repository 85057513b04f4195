//! `respare agent`: one node of a multi-host job.

mod arguments;
mod discovery;
mod ending;
mod job_directories;
mod joining;
mod network_choice;
mod reporter;

use std::path::Path;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::Context;
use respare_agent::addresses;
use respare_net::Secret;
use respare_slurm::departures::DepartureWatcher;
use respare_slurm::{SlurmStep, launcher, lifetime};
use respare_types::LaunchId;

use crate::binding::{RankBindings, adopt_allocated_cpus};
use crate::events::EventWriter;
use crate::host::{HostLoad, check_take_over_limit, divide_host, get_host_name};
use crate::job_directory::repeat_during_outage;
use crate::link::LauncherLink;
use crate::options::NodeSettings;
use crate::remote::FirstHostWatcher;
use crate::stdin::{Scope, Spool};
use crate::stdout_writer::StdoutWriter;
pub use arguments::{AgentArguments, NodeOptions};
use discovery::{Endpoint, check_failure_options, print_warning};
pub use ending::{RELEASE_SUBCOMMAND, ReleaseArguments, release_allocation};
pub use joining::{read_job_environment, resolve_path};
use reporter::{DirectReporter, warn_on_error};

pub const SRUN_SUBCOMMAND: &str = "srun-step";

pub fn run_node(mut arguments: AgentArguments) -> anyhow::Result<ExitCode> {
    arguments.job.check_options()?;
    anyhow::ensure!(
        !arguments.node.spares_on_demand || arguments.join || arguments.launcher_port.is_some(),
        "--spares-on-demand needs `respare run`; with `respare agent`, use --spare-command"
    );
    for (option, is_given) in [
        ("--on-finish", arguments.node.on_finish.is_some()),
        ("--run-id", arguments.node.run_id.is_some()),
        ("--label-stdout", arguments.node.label_stdout.is_some()),
    ] {
        anyhow::ensure!(
            !is_given || arguments.join || arguments.launcher_port.is_some(),
            "{option} needs `respare run`"
        );
    }
    anyhow::ensure!(
        !arguments.node.hosts.is_given() || arguments.launcher_port.is_some(),
        "--hosts, --host-file and --remote-start need `respare run`; with `respare agent`, use --seeds"
    );
    arguments.expand_seeds()?;
    let placement = arguments.placement.clone();
    if placement.is_some() {
        crate::remote::watch_kill_request();
    }
    // A joining agent looks for the program as its job has done.
    let program = (!arguments.join).then(|| arguments.job.inspect_programs()).transpose()?;
    let step = SlurmStep::from_environment(arguments.node.step_per_node)?;
    // Each agent waits for ending jobs itself: `KillWait` can exceed its timeout for the first task.
    if !arguments.join {
        // The `respare run` of a placement has completed their publications.
        let is_first = placement.is_none() && step.as_ref().is_none_or(SlurmStep::is_first_task);
        arguments.job.finish_earlier_jobs(is_first)?;
    }
    arguments.choose_output_directory(step.as_ref())?;
    let host_name = placement.as_ref().map(|it| it.host_name.clone());
    let host_name =
        host_name.or(step.as_ref().map(|it| it.node_name.clone())).unwrap_or_else(get_host_name);
    let failure_domain = arguments.node.domain.find_label(&host_name)?;
    // The adoption changes the current directory.
    arguments.secret_file = arguments.secret_file.map(std::path::absolute).transpose()?;
    // An agent that joins waits for the file system as long as its job does.
    let outage_timeout =
        if arguments.join { arguments.job.get_unrecoverable_timeout() } else { Duration::ZERO };
    let adoption = arguments.join.then(|| {
        let (job, _) = arguments.wait_for_running_job()?;
        anyhow::Ok((job, repeat_during_outage(outage_timeout, || arguments.job.adopt_launch(job))?))
    });
    if arguments.report_obsolete_request() {
        return Ok(ExitCode::SUCCESS);
    }
    let (joined_job, launch) = adoption.transpose()?.unzip();
    let take_over = joined_job.zip(arguments.launch.map(LaunchId));
    let options = &arguments.job;
    let inspect_programs = || options.inspect_running_programs(arguments.secret_file.clone());
    let mut program =
        program.map_or_else(|| repeat_during_outage(outage_timeout, inspect_programs), Ok)?;
    let layout = options.get_layout();
    program.description.mpi.interface =
        arguments.node.listen.interface.as_deref().map(|name| name.trim().into());
    let cpu_count = placement.as_ref().and_then(|it| it.cpu_count);
    let cpu_count = cpu_count.or(step.as_ref().map(|step| step.cpu_count));
    let owns_cpus = cpu_count.map(adopt_allocated_cpus).transpose()?;
    let load = HostLoad { rank_count: layout.ranks_per_node, member_count: 1, spare_count: 0 };
    if take_over.is_some() {
        check_take_over_limit(&layout)?;
    }
    let resources = divide_host(options, &load)?;
    if resources.is_oversubscribed && step.as_ref().is_some_and(SlurmStep::is_first_task) {
        print_warning(
            "this agent may use fewer CPUs than --ranks-per-node; pass --exclusive to sbatch and --cpu-bind=none to srun",
        );
    }

    if let Some(step) = step.as_ref().filter(|step| !arguments.join && step.is_first_task()) {
        job_directories::check_job_specific_directory(step.job_id).as_deref().map(print_warning);
    }

    let endpoint = repeat_during_outage(outage_timeout, || arguments.discover_job(step.as_ref()));
    if arguments.report_obsolete_request() {
        return Ok(ExitCode::SUCCESS);
    }
    let Endpoint { secret, seeds, listener, address, founder_count, launcher: launcher_address } =
        endpoint?;
    if let Some(step) = step.clone().filter(|step| founder_count.is_none() && step.is_first_task())
    {
        // These agents share no file through which all of them could refuse to start.
        std::thread::spawn(move || check_failure_options(&step).as_deref().map(print_warning));
    }
    if let Some(srun_options) = options.mpi_launcher.as_deref().and_then(launcher::strip_srun) {
        let step = step.as_ref().filter(|_| !arguments.join).context(
            "with --mpi-launcher srun, one srun must start all agents: a step cannot span jobs, so --join is not possible",
        )?;
        launcher::record_node_name(&options.output_directory, step, address)?;
        program.description.mpi.launcher =
            Some(format_srun_launcher(&options.output_directory, srun_options)?);
    }
    // Agents on loopback share their host.
    let owns_cpus = owns_cpus.unwrap_or(!address.ip().is_loopback());
    let bindings = RankBindings::new(arguments.node.bind, &layout, owns_cpus)?;
    if let Some(step) = step.as_ref().filter(|_| arguments.node.stop_margin != Some(Duration::ZERO))
    {
        let watcher = lifetime::TimeLimitWatcher {
            slurm_job_id: step.job_id,
            margin: arguments.node.stop_margin,
            signal: options.stop_signal,
            is_spare_job: arguments.join && take_over.is_none(),
            secret: Secret::from_bytes(&secret),
            address,
            print_diagnostic: crate::console::print_diagnostic,
        };
        std::thread::spawn(|| warn_on_error(watcher.watch_time_limit()));
    }

    if let Some(placement) = placement.as_ref().filter(|it| it.is_pbs_job) {
        let watcher = FirstHostWatcher {
            launcher: placement.launcher,
            secret: Secret::from_bytes(&secret),
            address,
            stop_signal: options.stop_signal,
            failure_timeout: options.failure_timeout,
        };
        std::thread::spawn(move || warn_on_error(watcher.watch_launcher()));
    }

    if let Some(step) = step.clone().filter(|_| arguments.node.spares_on_demand) {
        let watcher = DepartureWatcher {
            output_directory: options.output_directory.clone(),
            stop_margin: arguments.node.stop_margin,
            failure_timeout: options.failure_timeout,
            secret: Secret::from_bytes(&secret),
            address,
        };
        std::thread::spawn(move || warn_on_error(watcher.watch_nodes(&step)));
    }

    let temporary_directory = options.create_ram_directory()?;
    let ram_directory = temporary_directory.path().to_owned();
    let cleanup = crate::run::Cleanup::spawn(temporary_directory)?;
    let stdin = repeat_during_outage(outage_timeout, || {
        let stdin = match arguments.join {
            true => Spool::from_running_job(&ram_directory, &options.output_directory),
            false => Spool::from_stdin(&ram_directory, Scope::Node),
        };
        stdin.context("cannot copy stdin")
    })?;
    let start_link = |address| {
        LauncherLink::start(Secret::from_bytes(&secret), address, options.failure_timeout)
    };
    let is_part_of_launch = founder_count.is_some() || take_over.is_some();
    let reporter = Arc::new(DirectReporter {
        link: launcher_address.map(start_link).transpose()?,
        stdout: Mutex::new(launcher_address.is_none().then(StdoutWriter::open).transpose()?),
        stdout_timeout: options.get_start_timeout(),
        has_stdout_failed: AtomicBool::new(false),
        own_ip: address.ip(),
        stdin: (!arguments.join).then(|| stdin.clone()),
        events: Mutex::new(repeat_during_outage(outage_timeout, || {
            EventWriter::open_shared(options.events.as_deref())
        })?),
        host_name,
        command: options.command.clone(),
        output_directory: options.output_directory.clone(),
        allow_continuation: options.allow_continuation,
        generated_secret: (founder_count.is_some()
            && (arguments.secret_file.is_none() || launcher_address.is_some()))
        .then(|| secret.clone()),
        is_part_of_launch,
        has_run_id: arguments.node.run_id.is_some(),
        owner_step: step.clone().filter(|_| is_part_of_launch),
        launch: take_over.map(|(_, launch)| launch),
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
        // A leader keeps contacting its seeds, and these would be hosts of an ended allocation.
        seeds: if take_over.is_some() { Vec::new() } else { seeds },
        take_over,
        // The file exists only if a job has run in this directory. A new step is never that job.
        known_addresses: addresses::read_addresses(&options.output_directory)
            .ok()
            .filter(|_| founder_count.is_none())
            .unwrap_or_default(),
        node: None,
        failure_domain,
        expected_node_count: founder_count.unwrap_or(node_count),
        ram_directory,
        resources,
        program,
        stdin,
        job_variables: launch.flatten().map(|launch| launch.variables),
    };
    let mut config = options.create_agent_config(settings, reporter.clone())?;
    config.rank_numa_nodes = bindings.list_numa_nodes();
    config.job.rank_localities = bindings.describe_localities();
    let configure_stdin = config.configure_rank.take();
    config.configure_rank = Some(Arc::new(move |rank, child| {
        configure_stdin.iter().for_each(|configure| configure(rank, child));
        child.cpus = bindings.get_cpus(rank);
    }));
    let spare_commands = options.create_spare_commands()?;
    config.spare_provider = spare_commands.clone().map(|commands| commands as _);
    if step.is_some() || placement.is_some_and(|it| it.is_pbs_job) {
        config.forwarded_signals = &respare_supervisor::FORWARDED_SIGNALS;
    }
    let exit = respare_agent::run_agent(&config, &listener)?;
    drop((cleanup, listener));
    let exit_code = ending::end_agent(&arguments, &reporter, spare_commands.as_deref(), exit)?;
    let has_stdout_failed = reporter.has_stdout_failed.load(Ordering::Relaxed);
    Ok(if exit_code == ExitCode::SUCCESS && has_stdout_failed {
        ExitCode::FAILURE
    } else {
        exit_code
    })
}

/// Returns the shell command that runs `srun` through this executable, whose path `start_launcher` sets.
fn format_srun_launcher(output_directory: &Path, srun_options: &str) -> anyhow::Result<String> {
    let directory = std::path::absolute(output_directory)?;
    let words = [SRUN_SUBCOMMAND, &directory.to_string_lossy(), "--"];
    Ok(format!("\"$respare_path\" {}{srun_options}", shlex::try_join(words)?))
}
