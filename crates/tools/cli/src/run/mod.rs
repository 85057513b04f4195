//! `respare run`: a whole job, in a Slurm allocation or on this host.

mod arguments;
mod batch_script;
mod cleanup;
mod launcher;
mod local_agent;
mod observer;
mod risk;
mod signal_relay;
mod signal_step;
mod slurm_launcher;
mod spare_jobs;

use std::process::ExitCode;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Context;
use respare_publisher::directory::{OutputDirectory, generate_unique_name};
use respare_publisher::last_stdout::LastStdout;
use respare_publisher::{BlockingWriter, StdoutMerger, StdoutUpdate, create_spooled_pipe};
use respare_slurm::Allocation;
use respare_types::Layout;
use respare_types::event::{EventRecord, Outcome};

use crate::events::EventWriter;
use crate::message_spool::get_spool_directory;
pub use arguments::RunArguments;
pub use batch_script::{TRACER_SUBCOMMAND, run_tracer};
pub use cleanup::{
    CLEANUP_SUBCOMMAND, Cleanup, LAUNCH_VARIABLE, clean_up_after_launcher, kill_descendants,
};
use launcher::Launcher;
pub use local_agent::{LOCAL_AGENT_SUBCOMMAND, run_local_agent};
use observer::{Ending, JobResult};
pub use signal_step::{SIGNAL_TASK_SUBCOMMAND, run_signal_task};
pub use spare_jobs::{REQUEST_SUBCOMMAND, RequestArguments, request_spare};

pub fn run_job(
    mut arguments: RunArguments,
    matches: &clap::ArgMatches,
) -> anyhow::Result<ExitCode> {
    let has_ranks_per_node = arguments::is_option_given(matches, "ranks_per_node");
    if arguments.join {
        return slurm_launcher::run_spares(has_ranks_per_node);
    }
    let mut allocation = if arguments.local { None } else { Allocation::from_environment(2)? };
    match &mut allocation {
        Some(allocation) => {
            slurm_launcher::fit_layout(&mut arguments, allocation, has_ranks_per_node)?
        }
        None => arguments.check_local_options(matches)?,
    }
    let program = arguments.job.validate()?;
    arguments.job.complete_killed_publications()?;
    arguments.job.choose_output_directory(&generate_unique_name("run"))?;
    let options = &arguments.job;
    options.release_output_directory(crate::job_directory::AGENT_EXIT_TIMEOUT)?;
    respare_publisher::check_output_directory(
        &options.output_directory,
        options.allow_continuation,
    )?;
    if arguments.node.spares_on_demand {
        spare_jobs::set_spare_commands(&mut arguments.job, has_ranks_per_node)?;
    }
    let options = &arguments.job;
    let spare_commands = options.create_spare_commands()?;
    let mut events = EventWriter::open(options.events.as_deref())?;
    events.truncate_log()?;
    let script_pid = batch_script::find_batch_script().map(|script| script.pid);
    let batch_step_lock = script_pid
        .filter(|&pid| pid as u32 != std::process::id())
        .map(batch_script::hold_batch_step);
    if let (Some(Err(error)), None) = (&batch_step_lock, &allocation) {
        crate::console::print_diagnostic(&format!(
            "WARNING: cannot trace the batch script: {error:#}; begin it with `trap : TERM`, or Slurm \
             kills the ranks directly after SIGTERM"
        ));
    }

    // A reader that pauses must not stop the job, so stdout has its own thread.
    let (stdout_sender, stdout_updates) = mpsc::channel();
    let worker_count = options.get_layout().get_worker_count();
    let printer = std::thread::spawn(move || {
        let mut last_stdout = LastStdout::default();
        (print_stdout(worker_count, stdout_updates, &mut last_stdout), last_stdout)
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let JobResult { ending, job, final_outcome } = runtime.block_on(async {
        let Some(allocation) = &allocation else {
            return Launcher::new(&arguments, program, &mut events, stdout_sender)?
                .run_cluster()
                .await;
        };
        slurm_launcher::run_in_allocation(
            &arguments,
            allocation,
            has_ranks_per_node,
            &mut events,
            stdout_sender,
        )
        .await
    })?;

    let mut outcome = match &ending {
        Ending::Finished(outcome) => outcome.clone(),
        Ending::Interrupted(signal) => Outcome::describe_interruption(*signal),
    };
    let (stdout_result, last_stdout) = printer.join().expect("the printer does not panic");
    // A worker sends the end of its stdout last, so the nodes were lost after they had published
    // everything. The staged output remains if no coordinator has recorded another result.
    if matches!((&outcome, &stdout_result), (Outcome::Unrecoverable(_), Ok(true)))
        && job
            .is_some_and(|job| respare_publisher::has_staged_output(&options.output_directory, job))
    {
        outcome = final_outcome.unwrap_or(outcome);
    }
    // A spare that starts late reads the end of the job from its directory.
    let mut is_directory_needed = job.is_some()
        && (!outcome.has_complete_output() || stdout_result.is_err() || spare_commands.is_some());
    if let Some(job) = job {
        let directory = OutputDirectory::new(&options.output_directory, job);
        // Every agent that knew of the commit may have died.
        if let Some(epoch) = events.saved_epoch.filter(|_| !outcome.has_complete_output()) {
            respare_publisher::commit_plans(&directory, epoch)
                .unwrap_or_else(|error| tracing::warn!("{error}"));
        }
        match respare_publisher::mark_job_finished(&options.output_directory, job, &outcome) {
            Err(error) if outcome.has_complete_output() => {
                (outcome, is_directory_needed) = (Outcome::Failed(error.to_string()), true);
            }
            result => result.unwrap_or_else(|error| tracing::warn!("{error}")),
        }
        let saved_epoch = events.saved_epoch.unwrap_or_default();
        last_stdout
            .print_saved_stdout(&directory, saved_epoch, &mut BlockingWriter(std::io::stdout()))
            .unwrap_or_else(|error| tracing::warn!("cannot print the last saved stdout: {error}"));
        respare_supervisor::remove_undo_log(job);
        // The logs have the same stdout, and what remains does no harm.
        let _ = std::fs::remove_dir_all(get_spool_directory(&options.output_directory, job));
        // The launcher has already ended the commands that were still running.
        spare_commands.inspect(|commands| commands.withdraw_requests(job, Duration::ZERO));
    }
    if let Err(error) = stdout_result
        && outcome == Outcome::Succeeded
    {
        outcome = Outcome::Failed(format!("{error:#}"));
    }
    events.write_event(&EventRecord::create_now(outcome.to_event(), None));
    if job.is_some() {
        crate::console::report_unpublished_output(&options.output_directory, &outcome);
    }
    if !is_directory_needed && options.requested_output_directory.is_none() {
        crate::job_directory::remove_job_directory(&options.output_directory);
    }
    let exit_code = crate::console::report_outcome(&outcome);
    Ok(match ending {
        Ending::Finished(_) => exit_code,
        Ending::Interrupted(signal) => crate::console::get_signal_exit_code(signal),
    })
}

/// A script that has used `mpiexec` may rely on variables that `srun` does not export.
fn report_export_restriction() {
    if let Some(name) = respare_slurm::variables::find_export_restriction() {
        crate::console::print_diagnostic(&format!(
            "as under srun, {name} limits the variables of the ranks; set it to ALL to pass them all"
        ));
    }
}

fn report_start(arguments: &RunArguments, layout: Layout, node_count: u32) {
    crate::console::print_diagnostic(&format!(
        "starting {} ranks on {node_count} nodes: {} workers, {} parity nodes in {} stripes, {} spares",
        layout.rank_count,
        layout.get_worker_count(),
        layout.get_stripe_count() * layout.parity_count,
        layout.get_stripe_count(),
        layout.spare_count,
    ));
    if let Some(risk) = risk::describe_risk(arguments, layout) {
        crate::console::print_diagnostic(&risk);
    }
}

const STDOUT_BUFFER_BYTES: usize = 256 << 10;

/// Returns whether all of stdout is printed; it is not if its reader has left. It takes each update
/// at once, so that what a paused reader has not taken goes to a spool.
fn print_stdout(
    worker_count: u32,
    updates: mpsc::Receiver<StdoutUpdate>,
    last_stdout: &mut LastStdout,
) -> anyhow::Result<bool> {
    let mut merger = StdoutMerger::new(worker_count);
    let (reader, writer) = create_spooled_pipe();
    let printer = std::thread::spawn(|| reader.copy_to(&mut BlockingWriter(std::io::stdout())));
    let mut writer = std::io::BufWriter::with_capacity(STDOUT_BUFFER_BYTES, writer);
    let mut updates = updates.into_iter().filter_map(|update| last_stdout.filter_update(update));
    let result = updates.try_for_each(|update| merger.add_update(update, &mut writer));
    drop(writer);
    match printer.join().expect("the printer does not panic").and(result) {
        // The reader has seen enough, as `head` has.
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => return Ok(false),
        result => {
            result.context("cannot write to stdout; the output directory has the ranks' logs")?
        }
    }
    last_stdout.merger = (!merger.is_complete()).then_some(merger);
    anyhow::ensure!(
        last_stdout.merger.is_none(),
        "stdout is incomplete; the output directory has the ranks' logs"
    );
    Ok(true)
}
