//! Verifies registered state: restores at chosen checkpoint calls, and compares snapshots and output.
//!
//! A *reference* run takes snapshots at the chosen calls, and the restored run also restarts from
//! some of them. What differs between two runs of the same kind is not blamed on a restore.

mod job;
mod observation;
mod run;
mod runner;
mod schedule;
mod state;

use std::collections::BTreeSet;
use std::path::PathBuf;

use respare_supervisor::SupervisorConfig;
use respare_types::event::Outcome;

use crate::compare::{Filter, OutputComparison, compare_outputs};
use crate::report::{Problem, Report};
use crate::{MAX_REPETITION_COUNT, RunError, Settings};
use observation::StateItem;
use run::Run;
use runner::Runner;
use schedule::Schedule;
use state::StateDifference;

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
    restored_files: OutputComparison,
    checkpointed_files: OutputComparison,
}

impl Findings {
    fn from_runs(baseline: &Baseline, restored: &Run, filter: &Filter) -> anyhow::Result<Self> {
        let (pairs, reference) = (baseline.list_equivalent_pairs(), &baseline.references[0]);
        let nondeterministic_items = state::list_differing_items(&pairs);
        let compare = |runs: &[Run], actual: &Run| {
            let repetitions =
                Vec::from_iter(runs[1..].iter().map(|run| run.output_directory.clone()));
            compare_outputs(
                &runs[0].output_directory,
                &actual.output_directory,
                &repetitions,
                filter,
            )
        };
        Ok(Self {
            state: state::find_first_difference(reference, restored, &nondeterministic_items),
            nondeterministic_items,
            restored_files: match restored.failure {
                None => compare(&baseline.references, restored)?,
                Some(_) => OutputComparison::default(),
            },
            checkpointed_files: compare(&baseline.plain, reference)?,
        })
    }

    fn is_empty(&self) -> bool {
        self.state.is_none()
            && !self.restored_files.has_differences()
            && !self.checkpointed_files.has_differences()
    }
}

/// `config` must have single stepping. Its output directory receives those of the runs.
pub fn verify_program(config: SupervisorConfig, settings: &Settings) -> Result<Report, RunError> {
    let mut runner = Runner::new(config, settings)?;
    let plain = runner.run_program("plain", &Schedule::default())?;
    if plain.call_count == 0 {
        let message = "the program makes no checkpoint call, so it can never be restored";
        return Err(RunError::Ended(Outcome::Failed(message.into())));
    }
    let schedule = Schedule::spread_restores(plain.call_count, settings.restore_count);
    let reference = runner.run_program("reference", &schedule.without_restores())?;
    let restored = runner.run_program("restored", &schedule)?;
    let mut baseline = Baseline { plain: vec![plain], references: vec![reference] };
    let mut findings = Findings::from_runs(&baseline, &restored, &settings.filter)?;
    for _ in 0..MAX_REPETITION_COUNT {
        if !findings.is_empty() {
            baseline
                .references
                .push(runner.run_program("reference", &schedule.without_restores())?);
            baseline.plain.push(runner.run_program("plain", &Schedule::default())?);
            findings = Findings::from_runs(&baseline, &restored, &settings.filter)?;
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
    Ok(create_report(&baseline, &restored, &findings, &runner.list_unstaged_writes()?))
}

fn create_report(
    baseline: &Baseline,
    restored: &Run,
    findings: &Findings,
    unstaged_paths: &BTreeSet<PathBuf>,
) -> Report {
    let mut report = Report::new(&restored.restore_steps);
    if let Some(difference) = &findings.state {
        report.add_findings(
            Problem::IncompleteState,
            &difference.format_heading(),
            &difference.items,
        );
    }
    if let Some(failure) = &restored.failure {
        report.add_failure(failure);
    }
    report.add_differences(Problem::IncompleteState, &findings.restored_files);
    report.add_checkpoint_differences(&findings.checkpointed_files);
    report.add_findings(
        Problem::UnstagedWrites,
        "Files written outside staging, which are not protected or compared",
        unstaged_paths.iter().map(|path| path.display()),
    );
    let last_observation = baseline.references[0].observations.last().expect("a call is observed");
    if last_observation.is_dominated_by(&findings.nondeterministic_items) {
        report.add_problem(Problem::NondeterministicState);
    }
    report.add_ignored_parts(
        "State that differs between plain runs too",
        &findings.nondeterministic_items,
    );
    report.add_unchecked_parts(&findings.restored_files);
    report
}
