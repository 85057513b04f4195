//! `respare verify`: checks that restores do not change a program's results.
//!
//! A *plain* run takes no checkpoint. A *reference* run takes snapshots at chosen calls, and a
//! *restored* run also restarts from some of them. Whatever differs between two runs of the same
//! kind is nondeterministic, and is not blamed on a restore.

mod files;
mod job;
mod runner;
mod schedule;
mod state;

use std::collections::BTreeSet;
use std::fmt::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use respare_types::event::Outcome;

use crate::options::JobOptions;
use crate::{print_diagnostic, print_result, report_outcome};
use runner::{Run, RunError, Runner};
use schedule::Schedule;
use state::{StateDifference, StateItem};

/// How often the runs without a restore are repeated to explain a difference.
const MAX_REPETITION_COUNT: usize = 2;
/// The most entries that a list of the report shows.
const MAX_LISTED_COUNT: usize = 12;
/// The options of `respare run` that have an effect; the others are accepted and hidden.
const USED_OPTIONS: [&str; 11] = [
    "restores",
    "keep",
    "ranks",
    "step_timeout",
    "mpi",
    "mpi_launcher",
    "no_stage_relative_paths",
    "unprotected_directory",
    "node_memory",
    "ram_directory",
    "command",
];

#[derive(clap::Args)]
#[command(mut_arg("ranks", |option| option.required(false).default_value("1")))]
#[command(mut_args(|option| { let is_used = USED_OPTIONS.contains(&option.get_id().as_str()); option.hide(!is_used) }))]
pub struct VerifyArguments {
    /// The restores spread over the run, in addition to those at its first four checkpoint calls.
    #[arg(long, value_name = "N", default_value_t = 8)]
    restores: u32,
    /// Keep the output of every run in this new directory.
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    #[command(flatten)]
    job: JobOptions,
}

pub fn verify_program(arguments: &VerifyArguments) -> anyhow::Result<ExitCode> {
    let mut runner = Runner::new(&arguments.job, arguments.keep.as_deref())?;
    match create_report(&mut runner, arguments.restores) {
        Ok((report, true)) => print_result(report.trim_end()),
        Ok((report, false)) => print_result(report.trim_end()).map(|_| ExitCode::FAILURE),
        Err(RunError::Ended(outcome)) => Ok(report_outcome(&outcome)),
        Err(RunError::System(error)) => Err(error),
    }
}

/// The runs without a restore. The first of each kind is the standard of comparison.
struct Baseline {
    plain: Vec<Run>,
    references: Vec<Run>,
}

impl Baseline {
    /// Returns pairs of runs that differ only by chance.
    fn list_equivalent_pairs(&self) -> Vec<(&Run, &Run)> {
        let kinds = [&self.plain, &self.references].into_iter();
        kinds.flat_map(|runs| runs[1..].iter().map(|run| (&runs[0], run))).collect()
    }
}

/// What is left after the nondeterministic parts are ignored.
struct Findings {
    nondeterministic_items: BTreeSet<StateItem>,
    state: Option<StateDifference>,
    restored_files: Vec<String>,
    checkpointed_files: Vec<String>,
}

impl Findings {
    fn from_runs(baseline: &Baseline, restored: &Run) -> anyhow::Result<Self> {
        let (pairs, reference) = (baseline.list_equivalent_pairs(), &baseline.references[0]);
        let nondeterministic_items = state::list_differing_items(&pairs);
        Ok(Self {
            state: state::find_first_difference(reference, restored, &nondeterministic_items),
            nondeterministic_items,
            restored_files: match restored.failure {
                None => files::describe_differences(reference, restored, &pairs)?,
                Some(_) => Vec::new(),
            },
            checkpointed_files: files::describe_differences(&baseline.plain[0], reference, &pairs)?,
        })
    }

    fn is_empty(&self) -> bool {
        self.state.is_none() && self.restored_files.is_empty() && self.checkpointed_files.is_empty()
    }
}

/// Returns the report, and whether the program has passed.
fn create_report(runner: &mut Runner, restore_count: u32) -> Result<(String, bool), RunError> {
    let plain = runner.run_program("plain", &Schedule::default())?;
    if plain.call_count == 0 {
        let message = "the program makes no checkpoint call, so it can never be restored";
        return Err(RunError::Ended(Outcome::Failed(message.into())));
    }
    let schedule = Schedule::spread_restores(plain.call_count, restore_count);
    let reference = runner.run_program("reference", &schedule.without_restores())?;
    let restored = runner.run_program("restored", &schedule)?;
    let mut baseline = Baseline { plain: vec![plain], references: vec![reference] };
    let mut findings = Findings::from_runs(&baseline, &restored)?;
    for _ in 0..MAX_REPETITION_COUNT {
        if !findings.is_empty() {
            print_diagnostic("checking whether runs without a restore differ too");
            baseline
                .references
                .push(runner.run_program("reference", &schedule.without_restores())?);
            baseline.plain.push(runner.run_program("plain", &Schedule::default())?);
            findings = Findings::from_runs(&baseline, &restored)?;
        }
    }
    while let Some(difference) = &findings.state
        && let Some(refined) = schedule.refine_range(difference.calls.clone())
    {
        let reference = runner.run_program("reference", &refined.without_restores())?;
        let restored = runner.run_program("restored", &refined)?;
        match state::find_first_difference(&reference, &restored, &findings.nondeterministic_items)
        {
            Some(narrower) if narrower.is_narrower_than(difference) => {
                findings.state = Some(narrower)
            }
            _ => break,
        }
    }
    Ok(write_report(&baseline, &restored, &findings, &runner.list_unstaged_writes()?)?)
}

fn write_report(
    baseline: &Baseline,
    restored: &Run,
    findings: &Findings,
    unstaged_paths: &BTreeSet<PathBuf>,
) -> anyhow::Result<(String, bool)> {
    let mut report = String::new();
    let steps: Vec<_> = restored.restore_steps.iter().map(ToString::to_string).collect();
    writeln!(report, "Restored at steps {}.", steps.join(", "))?;
    if let Some(difference) = &findings.state {
        write_list(&mut report, &difference.format_heading(), &difference.items);
    }
    if let Some(failure) = &restored.failure {
        writeln!(report, "After the last of these restores, {failure}")?;
    }
    write_list(
        &mut report,
        "Output that the restores change, oldest first",
        &findings.restored_files,
    );
    write_list(
        &mut report,
        "Output that checkpoints change even without a restore",
        &findings.checkpointed_files,
    );
    let paths = unstaged_paths.iter().map(|path| path.display());
    write_list(
        &mut report,
        "Files written outside staging, which are not protected or compared",
        paths,
    );
    let varying_files = files::list_differing_files(&baseline.list_equivalent_pairs())?;
    let items = findings.nondeterministic_items.iter().map(ToString::to_string);
    write_list(
        &mut report,
        "Ignored where two plain runs differ too, as timings do",
        items.chain(varying_files.iter().map(|path| path.display().to_string())),
    );
    let last_observation = baseline.references[0].observations.last().expect("a call is observed");
    let is_inconclusive = last_observation.is_dominated_by(&findings.nondeterministic_items);
    let problem = if !findings.is_empty() || restored.failure.is_some() {
        Some(
            "the program does not restore exactly. Save every variable that one step passes to the next, accumulators and random number generators included.",
        )
    } else if is_inconclusive {
        Some(
            "most of the saved state differs between plain runs, so exactness cannot be shown. Make the program deterministic, and keep dates out of its restart files.",
        )
    } else if !unstaged_paths.is_empty() {
        Some("the program writes outside staging. Use relative paths or respare_get_output_path.")
    } else {
        None
    };
    match problem {
        Some(problem) => writeln!(report, "FAILED: {problem}")?,
        None if varying_files.is_empty() && findings.nondeterministic_items.is_empty() => {
            writeln!(report, "OK: the program restores exactly.")?
        }
        None => {
            writeln!(report, "OK: the program restores exactly, apart from what is ignored above.")?
        }
    }
    Ok((report, problem.is_none()))
}

/// Appends `heading` and `entries`, unless there are none.
fn write_list(report: &mut String, heading: &str, entries: impl IntoIterator<Item: ToString>) {
    let mut entries: Vec<_> = entries.into_iter().map(|entry| entry.to_string()).collect();
    if entries.len() > MAX_LISTED_COUNT {
        let omitted_count = entries.drain(MAX_LISTED_COUNT - 1..).count();
        entries.push(format!("and {omitted_count} more"));
    }
    if !entries.is_empty() {
        *report += &format!("{heading}:\n  {}\n", entries.join("\n  "));
    }
}
