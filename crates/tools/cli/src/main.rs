//! The `respare` command.

mod agent;
mod binding;
mod console;
mod demo;
mod detached;
mod domains;
mod drop_in;
mod events;
mod executables;
mod finish_command;
mod host;
mod job_directory;
mod link;
mod message_spool;
mod monitor;
mod network;
mod options;
mod plan;
mod program;
mod rank_environment;
mod remote;
mod report;
mod resident_code;
mod run;
mod script_environment;
mod secret;
mod signals;
mod slurm_task;
mod spares;
mod stdin;
mod stdout_writer;
mod table;
mod take_over;
mod values;
mod verify;
mod verify_interruption;

use std::process::ExitCode;

use anyhow::Context;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use respare_agent::diagnostics::{QueuedStderr, flush_diagnostics};
use respare_types::event::Outcome;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

/// Runs parallel jobs that survive node crashes, from erasure-coded memory and spare nodes.
#[derive(Parser)]
#[command(name = "respare", version)]
enum Command {
    /// Run the ocean model, kill nodes, and compare its output with an unprotected run.
    Demo(demo::DemoArguments),
    /// Run the job: on the hosts of a Slurm job, a PBS job or a host file, or else as a whole cluster on this host.
    Run(run::RunArguments),
    /// Like `run`, with the command line of mpiexec.
    #[command(visible_alias = "mpirun")]
    Mpiexec(drop_in::DropInArguments),
    /// Like `run`, with the command line of srun.
    Srun(drop_in::DropInArguments),
    /// Run one node of a multi-host job. Use the same command on every host.
    Agent(agent::AgentArguments),
    /// Check that a program gives the same results when it is restored from checkpoints.
    Verify(verify::VerifyArguments),
    /// Size a job before it runs: nodes, spares, memory, goodput and risk.
    Plan(plan::PlanArguments),
    /// Show the state of a running job.
    Status(monitor::StatusArguments),
    /// Follow a file of a running job, or the stdout of one rank, before it is saved.
    Tail(monitor::TailArguments),
    /// Save a checkpoint of a running job now, and wait until its files are published.
    Checkpoint(monitor::CheckpointArguments),
    /// Print or serve the Prometheus metrics of a running job.
    Metrics(monitor::MetricsArguments),
    /// Move a node's work to a spare, with one restart of the ranks, so that it can be serviced.
    Drain(monitor::DrainArguments),
    /// Ask the program of a running job to write its own restart and stop.
    Stop(monitor::StopArguments),
    /// Turn the event logs of a job or a campaign into one HTML page.
    Report(report::ReportArguments),
    /// Print the completion script for a shell.
    Completions { shell: clap_complete::Shell },
}

/// The processes that respare itself starts. No help, suggestion or completion offers them.
#[derive(Parser)]
#[command(name = "respare")]
enum InternalCommand {
    #[command(name = run::LOCAL_AGENT_SUBCOMMAND)]
    LocalAgent,
    #[command(name = run::CLEANUP_SUBCOMMAND)]
    Cleanup { ram_directory: std::path::PathBuf, verify_directory: Option<std::path::PathBuf> },
    #[command(name = verify_interruption::WAIT_SUBCOMMAND)]
    WaitForCleanup { cleanup_pid: i32, signal: i32 },
    #[command(name = run::TRACER_SUBCOMMAND)]
    TraceBatchScript { script_pid: i32 },
    #[command(name = run::LAUNCHER_TASK_SUBCOMMAND)]
    LauncherTask {
        #[arg(long)]
        detached: bool,
        #[arg(long)]
        group_id: Option<u32>,
        socket_name: String,
    },
    #[command(name = run::SIGNAL_TASK_SUBCOMMAND)]
    SignalTask { launcher_pid: Option<i32> },
    #[command(name = run::REQUEST_SUBCOMMAND)]
    RequestSpare(run::RequestArguments),
    #[command(name = agent::SRUN_SUBCOMMAND)]
    SrunStep { output_directory: std::path::PathBuf, arguments: Vec<std::ffi::OsString> },
    #[command(name = respare_process_manager::PMIX_SERVER_SUBCOMMAND)]
    PmixServer,
    #[command(name = agent::RELEASE_SUBCOMMAND)]
    ReleaseAllocation(agent::ReleaseArguments),
    #[command(name = respare_slurm::TASK_SUBCOMMAND)]
    SlurmTask(slurm_task::TaskArguments),
    #[command(name = remote::TASK_SUBCOMMAND)]
    RemoteTask(remote::TaskArguments),
    #[command(name = respare_process_manager::LAUNCHER_PROXY_SUBCOMMAND)]
    MpiProxy {
        namespace: String,
        launcher_directory: std::path::PathBuf,
        #[arg(value_delimiter = ',')]
        worker_rank_counts: Vec<u32>,
    },
}

/// With `KillOnBadExit`, the first task that fails makes `srun` drop the stderr that it has not yet
/// received, and send SIGTERM to the other tasks. Their status would then replace that of the error.
/// A task cannot learn what has arrived; see journal/slurm-launch.md.
fn delay_exit_of_slurm_task() {
    signals::ignore_signal(libc::SIGTERM);
    std::thread::sleep(std::time::Duration::from_secs(1));
}

fn main() -> ExitCode {
    let name = std::env::args_os().nth(1).unwrap_or_default();
    let name = name.to_string_lossy();
    let is_part_of_job =
        ["agent", "run"].contains(&&*name) || InternalCommand::has_subcommand(&name);
    // SAFETY: no thread has started, and no handler is installed.
    let move_result = is_part_of_job.then(|| unsafe { resident_code::move_executable_to_ram() });
    initialize_logging(
        ["agent", agent::RELEASE_SUBCOMMAND, run::LOCAL_AGENT_SUBCOMMAND].contains(&&*name),
    );
    if let Some(Err(error)) = move_result {
        tracing::warn!(
            "cannot copy respare into RAM, so an outage of its file system can end the job: {error:#}"
        );
    }
    let result = match InternalCommand::has_subcommand(&name) {
        true => run_internal_command(InternalCommand::parse()),
        false => run_command(&parse_arguments()),
    };
    let has_task_error = result.is_err()
        && ["agent", "run"].contains(&&*name)
        && std::env::var_os("SLURM_STEP_ID").is_some();
    let exit_code = result.unwrap_or_else(|error| {
        console::report_outcome(&Outcome::Misconfigured(format!("{error:#}")))
    });
    flush_diagnostics();
    if has_task_error {
        delay_exit_of_slurm_task();
    }
    exit_code
}

/// The default of `--ranks` is the sum of the programs' `-n`.
fn parse_arguments() -> clap::ArgMatches {
    let find_default = || {
        let matches = Command::command().ignore_errors(true).try_get_matches().ok()?;
        let (name, matches) = matches.subcommand()?;
        let words = matches.try_get_raw("command").ok()??.map(Into::into);
        let rank_count = respare_process_manager::sum_rank_counts(&Vec::from_iter(words))?;
        ["run", "agent", "verify"].contains(&name).then(|| (name.to_owned(), rank_count))
    };
    let Some((name, rank_count)) = find_default() else { return Command::command().get_matches() };
    let default_value: &str = rank_count.to_string().leak();
    let set_default = |option: clap::Arg| option.required(false).default_value(default_value);
    Command::command().mut_subcommand(name, |it| it.mut_arg("ranks", set_default)).get_matches()
}

fn initialize_logging(is_agent: bool) {
    let filter = EnvFilter::try_from_env("RESPARE_LOG").unwrap_or_else(|_| EnvFilter::new("warn"));
    let writer = if is_agent {
        console::queue_diagnostics();
        BoxMakeWriter::new(|| QueuedStderr)
    } else {
        BoxMakeWriter::new(std::io::stderr)
    };
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(writer)
        .with_ansi(false)
        // Reporting a failed write panics if stderr is a terminal that has hung up.
        .log_internal_errors(false)
        .init();
}

fn run_command(matches: &clap::ArgMatches) -> anyhow::Result<ExitCode> {
    match Command::from_arg_matches(matches).unwrap_or_else(|error| error.exit()) {
        Command::Demo(arguments) => Ok(demo::run_demo(&arguments)),
        Command::Run(arguments) => {
            run::run_job(arguments, matches.subcommand_matches("run").expect("it was parsed"))
        }
        Command::Mpiexec(arguments) => drop_in::execute_run(&arguments, drop_in::translate_mpiexec),
        Command::Srun(arguments) => drop_in::execute_run(&arguments, drop_in::translate_srun),
        Command::Agent(arguments) => agent::run_node(arguments),
        Command::Verify(arguments) => verify::verify_program(
            &arguments,
            matches.subcommand_matches("verify").expect("it was parsed"),
        ),
        Command::Plan(arguments) => plan::print_plan(&arguments),
        Command::Status(arguments) => monitor::print_status(&arguments),
        Command::Tail(arguments) => monitor::follow_output(&arguments),
        Command::Checkpoint(arguments) => monitor::request_checkpoint(&arguments),
        Command::Metrics(arguments) => monitor::serve_metrics(&arguments),
        Command::Drain(arguments) => monitor::drain_nodes(&arguments),
        Command::Stop(arguments) => monitor::request_stop(&arguments),
        Command::Report(arguments) => report::write_report(&arguments),
        Command::Completions { shell } => {
            clap_complete::generate(
                shell,
                &mut Command::command(),
                "respare",
                &mut std::io::stdout(),
            );
            Ok(ExitCode::SUCCESS)
        }
    }
}

fn run_internal_command(command: InternalCommand) -> anyhow::Result<ExitCode> {
    use InternalCommand::*;
    if matches!(command, Cleanup { .. } | PmixServer | MpiProxy { .. }) {
        signals::ignore_forwarded_signals();
    }
    match command {
        LocalAgent => run::run_local_agent(),
        Cleanup { ram_directory, verify_directory } => {
            run::clean_up_after_launcher(&ram_directory, verify_directory.as_deref())
        }
        WaitForCleanup { cleanup_pid, signal } => {
            verify_interruption::wait_for_cleanup(cleanup_pid, signal)
        }
        TraceBatchScript { script_pid } => run::run_tracer(script_pid),
        LauncherTask { detached, group_id, socket_name } => {
            run::run_launcher_task(&socket_name, detached, group_id)
        }
        SignalTask { launcher_pid } => run::run_signal_task(launcher_pid),
        RequestSpare(arguments) => run::request_spare(arguments),
        SrunStep { output_directory, arguments } => {
            respare_slurm::launcher::create_srun_command(&output_directory, &arguments).and_then(
                |srun| {
                    detached::run_detached(
                        srun,
                        rustix::process::Signal::TERM,
                        detached::watch_parent_termination,
                    )
                    .context("cannot run srun")
                },
            )
        }
        PmixServer => respare_process_manager::run_pmix_server(),
        ReleaseAllocation(arguments) => Ok(agent::release_allocation(arguments)),
        SlurmTask(arguments) => slurm_task::execute_agent(arguments),
        RemoteTask(arguments) => remote::execute_agent(&arguments),
        MpiProxy { namespace, launcher_directory, worker_rank_counts } => {
            respare_process_manager::run_launcher_proxy(
                &namespace,
                &launcher_directory,
                &worker_rank_counts,
            )
            .map(|()| ExitCode::SUCCESS)
            .map_err(Into::into)
        }
    }
}
