//! `respare run`: a whole job, on the hosts of a scheduler or on this host.

mod arguments;
mod batch_script;
mod cleanup;
mod host_launcher;
mod job_history;
mod last_write;
mod launcher;
mod launcher_step;
mod local_agent;
mod observer;
mod pipeline;
mod predecessor;
mod printer;
mod remote_hosts;
mod remote_run;
mod risk;
mod run_id;
mod scheduler;
mod signal_relay;
mod signal_step;
mod slurm_launcher;
mod spare_jobs;
mod stderr_writers;
mod stdout_journal;
mod take_over;

use std::path::Path;
use std::process::ExitCode;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Context;
use respare_publisher::BlockingWriter;
use respare_publisher::directory::{
    HIDDEN_DIRECTORY, OutputDirectory, STDOUT_DIRECTORY, generate_unique_name,
};
use respare_publisher::last_stdout::LastStdout;
use respare_types::event::{EventRecord, Outcome};
use respare_types::{JobId, Layout};

use crate::events::EventWriter;
use crate::finish_command::{claim_as_launcher, run_finish_command};
use crate::job_directory::{repeat_during_outage, repeat_until_signal};
use crate::message_spool::get_spool_directory;
pub use arguments::RunArguments;
pub use batch_script::{TRACER_SUBCOMMAND, run_tracer};
pub use cleanup::{
    CLEANUP_SUBCOMMAND, Cleanup, LAUNCH_VARIABLE, clean_up_after_launcher, kill_descendants,
};
pub use job_history::JobHistory;
use launcher::Launcher;
pub use launcher_step::{LAUNCHER_TASK_SUBCOMMAND, run_launcher_task};
pub use local_agent::{LOCAL_AGENT_SUBCOMMAND, run_local_agent};
use observer::{Ending, JobResult};
pub use remote_hosts::HostOptions;
use run_id::{Continuation, RunRecord};
pub use run_id::{parse_run_id, record_stop_request};
pub use signal_step::{SIGNAL_TASK_SUBCOMMAND, run_signal_task};
pub use spare_jobs::{REQUEST_SUBCOMMAND, RequestArguments, request_spare};
pub use take_over::HANDED_OVER_STATUS;
use take_over::TakeOver;

impl RunArguments {
    /// Returns how long the start waits for the file system. A take-over waits as long as its job does.
    fn get_outage_timeout(&self) -> Duration {
        if self.take_over { self.job.get_unrecoverable_timeout() } else { Duration::ZERO }
    }
}

pub fn run_job(
    mut arguments: RunArguments,
    matches: &clap::ArgMatches,
) -> anyhow::Result<ExitCode> {
    std::sync::LazyLock::force(&launcher::INHERITED_CHILDREN);
    let proxy_pid = *launcher_step::PROXY_PID;
    let has_ranks_per_node = arguments::is_option_given(matches, "ranks_per_node");
    if arguments.join {
        return slurm_launcher::run_spares(has_ranks_per_node);
    }
    let step_name = remote_run::generate_step_name();
    if !arguments.local
        && let Some(srun) =
            respare_slurm::create_remote_run(&step_name, std::env::args_os().skip(1))?
    {
        return remote_run::run_remote_step(srun, &step_name);
    }
    let script = batch_script::find_batch_script();
    let script_pid = script.as_ref().map(|script| script.pid);
    let _batch_step_lock = match (script, proxy_pid) {
        (script, Some(proxy_pid)) => {
            launcher_step::follow_proxy(proxy_pid, script.context("the batch script has ended")?)?;
            None
        }
        (Some(script), None) if script.pid as u32 != std::process::id() => {
            match batch_script::hold_batch_step(script.pid) {
                Ok(lock) => Some(lock),
                Err(trace_error) => match launcher_step::run_in_step(&script) {
                    Ok(exit_code) => return Ok(exit_code),
                    Err(step_error) => {
                        crate::console::print_diagnostic(&format!(
                            "WARNING: cannot trace the batch script ({trace_error:#}) or leave its step \
                             ({step_error:#}); begin it with `trap : TERM`, or Slurm kills this command \
                             directly after SIGTERM"
                        ));
                        None
                    }
                },
            }
        }
        _ => None,
    };
    let launcher_lock = script_pid.map(batch_script::LauncherLock::acquire).transpose()?;
    let (mut take_over, job_name) = (None, generate_unique_name("run"));
    let run_id = arguments.node.run_id.as_deref();
    let run_record = run_id.map(|key| RunRecord::open_record(key, &arguments)).transpose()?;
    if let Some(record) = &run_record {
        match record.choose_continuation(&mut arguments, &job_name)? {
            Continuation::Exit(exit_code) => return Ok(exit_code),
            Continuation::TakeOver(found) => (take_over, arguments.take_over) = (Some(found), true),
            Continuation::Start(attempt) => arguments.attempt = Some(attempt),
        }
    } else if arguments.take_over {
        take_over = TakeOver::find_job(&mut arguments.job)?;
        if take_over.is_none() {
            return Ok(take_over::report_missing_job());
        }
    }
    if let Some(found) = take_over.as_ref().filter(|_| !has_ranks_per_node) {
        arguments.job.layout.ranks_per_node = found.ranks_per_node;
    }
    let take_over = take_over.as_ref();
    let mut scheduler = scheduler::find_scheduler(&arguments)?;
    match &mut scheduler {
        Some(scheduler) => scheduler::fit_layout(
            &mut arguments,
            scheduler.as_mut(),
            has_ranks_per_node || take_over.is_some(),
        )?,
        None => arguments.check_local_options(matches)?,
    }
    // On several hosts, each agent adopts the launch.
    let adopted_job = take_over.filter(|_| scheduler.is_none()).map(|it| it.job);
    let outage_timeout = arguments.get_outage_timeout();
    let launch = repeat_during_outage(outage_timeout, || {
        adopted_job.map_or(Ok(None), |job| arguments.job.adopt_launch(job))
    })?;
    let program = match take_over {
        Some(_) => {
            repeat_during_outage(outage_timeout, || arguments.job.inspect_running_programs(None))?
        }
        None => arguments.job.validate()?,
    };
    if take_over.is_none() {
        arguments.job.finish_earlier_jobs(true)?;
        arguments.job.choose_output_directory(&job_name)?;
        let options = &arguments.job;
        options.release_output_directory(crate::job_directory::AGENT_EXIT_TIMEOUT)?;
        respare_publisher::check_output_directory(
            &options.output_directory,
            options.allow_continuation,
        )?;
        run_record.iter().try_for_each(|record| record.check_command(&arguments, true))?;
    }
    if arguments.node.spares_on_demand {
        repeat_during_outage(outage_timeout, || {
            spare_jobs::set_spare_commands(&mut arguments, has_ranks_per_node)
        })?;
    }
    let options = &arguments.job;
    let spare_commands = options.create_spare_commands()?;
    let mut events = repeat_during_outage(outage_timeout, || {
        EventWriter::open_shared(options.events.as_deref())
    })?;
    if take_over.is_none() {
        events.truncate_log()?;
    }
    events.history = Some(JobHistory::default());

    // A reader that pauses must not stop the job, so stdout has its own thread.
    let (stdout_sender, stdout_updates) = mpsc::channel();
    let settings = printer::PrinterSettings {
        worker_count: options.get_layout().get_worker_count(),
        spool_directory: options.output_directory.join(HIDDEN_DIRECTORY),
        is_journaled: scheduler.is_some() || run_record.is_some(),
        is_repeatable: run_record.is_some(),
        label: arguments.node.label_stdout.clone(),
    };
    let is_take_over = take_over.is_some();
    let printer = std::thread::spawn(move || {
        let mut last_stdout = LastStdout::default();
        (printer::print_stdout(&settings, stdout_updates, &mut last_stdout), last_stdout)
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let JobResult { ending, job, final_outcome } = runtime.block_on(async {
        let Some(scheduler) = &mut scheduler else {
            return Launcher::new(
                &arguments,
                program,
                &mut events,
                stdout_sender,
                take_over,
                launch.map(|it| it.variables),
            )?
            .run_cluster()
            .await;
        };
        host_launcher::run_on_hosts(
            &arguments,
            scheduler.as_mut(),
            has_ranks_per_node,
            &mut events,
            stdout_sender,
            take_over,
        )
        .await
    })?;

    let (stdout_result, last_stdout) = printer.join().expect("the printer does not panic");
    let mut outcome = match &ending {
        Ending::Superseded(job, files) => {
            stdout_result.err().inspect(|error| tracing::warn!("{error:#}"));
            return Ok(take_over::end_superseded_launch(
                &options.output_directory,
                *job,
                files,
                launcher_lock,
            ));
        }
        // The job and its directory still belong to another launch.
        Ending::Finished(outcome) if is_take_over && job.is_none() => {
            return Ok(crate::console::report_outcome(outcome));
        }
        Ending::Interrupted(signal) if is_take_over && job.is_none() => {
            crate::console::print_diagnostic("the take-over is cancelled");
            return Ok(crate::console::get_signal_exit_code(*signal));
        }
        Ending::MissedJob => {
            let exit_code = run_record.map_or(Ok(None), |it| it.print_missed_result(&arguments))?;
            return Ok(exit_code.unwrap_or_else(take_over::report_missing_job));
        }
        Ending::Detached(signal) => {
            crate::console::print_diagnostic("the job continues on the nodes that have joined it");
            return Ok(crate::console::get_signal_exit_code(*signal));
        }
        Ending::Finished(outcome) => outcome.clone(),
        Ending::Interrupted(signal) => Outcome::describe_interruption(*signal),
    };
    // A worker sends the end of its stdout last, so the nodes were lost after they had published
    // everything. The staged output remains if no coordinator has recorded another result.
    if matches!((&outcome, &stdout_result), (Outcome::Unrecoverable(_), Ok(true)))
        && job
            .is_some_and(|job| respare_publisher::has_staged_output(&options.output_directory, job))
    {
        outcome = final_outcome.unwrap_or(outcome);
    }
    // The ranks' logs are the only copy of stdout that was not delivered. A spare that starts late reads
    // the end of the job from its directory.
    let is_delivered = matches!(stdout_result, Ok(true));
    let mut is_directory_needed = job.is_some()
        && (!outcome.has_complete_output() || !is_delivered || spare_commands.is_some());
    // A job with another outcome can have waited for the file system already.
    let end_timeout = match outcome.has_complete_output() {
        true => options.get_unrecoverable_timeout(),
        false => Duration::ZERO,
    };
    if let Some(job) = job {
        let directory = OutputDirectory::new(&options.output_directory, job);
        // Every agent that knew of the commit may have died.
        if let Some(epoch) = events.saved_epoch.filter(|_| !outcome.has_complete_output()) {
            respare_publisher::commit_plans(&directory, epoch)
                .unwrap_or_else(|error| tracing::warn!("{error}"));
        }
        let mark_job =
            || Ok(respare_publisher::mark_job_finished(&options.output_directory, job, &outcome)?);
        match repeat_until_signal(end_timeout, mark_job) {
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
        // A repeated command can store the result itself, from what this one then keeps.
        let conclude_run = || run_record.iter().try_for_each(|it| it.conclude_attempt(&arguments));
        let conclusion = repeat_until_signal(end_timeout, conclude_run);
        let omission = if let Err(error) = conclusion {
            tracing::warn!("{error:#}");
            is_directory_needed = true;
            None
        } else if !remove_stdout_records(&options.output_directory, job) && run_record.is_none() {
            Some("an earlier `respare run` of this job has not confirmed all of its stdout")
        } else {
            (outcome.has_complete_output() && matches!(stdout_result, Ok(false)))
                .then_some("the reader of stdout has exited before the end of the text")
        };
        if let Some(omission) = omission {
            is_directory_needed = true;
            crate::console::print_diagnostic(&format!(
                "{omission}; the ranks' complete logs are in {}",
                options.output_directory.join(STDOUT_DIRECTORY).display()
            ));
        }
        // The launcher has already ended the commands that were still running.
        spare_commands.inspect(|commands| commands.withdraw_requests(job, Duration::ZERO));
        if is_take_over {
            predecessor::withdraw_spare_jobs(options, predecessor::Requester::OtherLaunch);
        }
    }
    if let Err(error) = stdout_result
        && outcome == Outcome::Succeeded
    {
        outcome = Outcome::Failed(format!("{error:#}"));
    }
    events.write_event(&EventRecord::create_now(outcome.to_event(), None));
    let is_directory_removed = !is_directory_needed && options.requested_output_directory.is_none();
    if let (Some(job), Some(mut history), None) = (job, events.history.take(), &options.events) {
        // An undisturbed job leaves nothing but the program's files.
        let has_failures = history.describe_failures().is_some();
        if !is_directory_removed {
            history.store_log(&options.output_directory, job, has_failures);
        } else if has_failures {
            history.store_log(Path::new(""), job, true);
        }
    }
    if job.is_some() {
        crate::console::report_unpublished_output(&options.output_directory, &outcome);
    }
    let finish_script = arguments.node.on_finish.as_deref().filter(|_| {
        matches!(ending, Ending::Finished(_))
            && job.is_some_and(|job| {
                repeat_until_signal(end_timeout, || {
                    claim_as_launcher(&options.output_directory, job)
                })
                .inspect_err(|error| tracing::warn!("cannot start --on-finish: {error:#}"))
                .unwrap_or(false)
            })
    });
    if is_directory_removed {
        crate::job_directory::remove_job_directory(&options.output_directory);
    }
    let exit_code = crate::console::report_outcome(&outcome);
    if let Some(script) = finish_script {
        let outputs = [(); 2].map(|()| std::io::stderr().into());
        run_finish_command(script, outcome.get_exit_status(), outputs, |record| {
            events.write_event(&record)
        });
    }
    Ok(match ending {
        Ending::Interrupted(signal) => crate::console::get_signal_exit_code(signal),
        _ => exit_code,
    })
}

/// Returns whether all earlier launches of `job` have delivered their stdout.
fn remove_stdout_records(output_directory: &Path, job: JobId) -> bool {
    // The logs have the same stdout, and what remains does no harm.
    let _ = std::fs::remove_dir_all(get_spool_directory(output_directory, job));
    stdout_journal::remove_journal(output_directory, job)
}

/// A script that has used `mpiexec` may rely on variables that `srun` does not export.
fn report_export_restriction() {
    if let Some(name) = respare_slurm::variables::find_export_restriction() {
        crate::console::print_diagnostic(&format!(
            "as under srun, {name} limits the variables of the ranks; set it to ALL to pass them all"
        ));
    }
}

/// Every host beyond those that the layout needs is a spare.
fn report_start_on_hosts(arguments: &RunArguments, host_count: u32) {
    let layout = arguments.job.get_layout();
    let used_count = layout.get_member_count() + layout.get_extra_voter_count();
    report_start(arguments, Layout { spare_count: host_count - used_count, ..layout }, host_count);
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
