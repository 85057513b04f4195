//! Which runs each scenario makes.

use anyhow::{Result, ensure};
use respare_driver::Event;

use crate::fault::{FaultInjector, FaultKind, Schedule};
use crate::figures::{
    add_checkpoint_figures, add_goodput_figures, add_overhead_figures, add_recoveries,
    add_recovery_figures, count_false_fencings, create_report,
};
use crate::microbenchmark::measure_program;
use crate::options::{RankProgram, Scenario, WorkloadOptions};
use crate::recovery::Recovery;
use crate::report::{Report, Unit};
use crate::run::Run;
use crate::workload::Workload;

/// The jobs in a row that may end without a measured recovery.
const MAX_UNMEASURED_JOB_COUNT: u32 = 3;
/// The epochs in which workers, parity nodes and spares first touch their buffers.
const ALLOCATING_EPOCH_COUNT: u32 = 2;

pub fn run_scenario(scenario: &Scenario) -> Result<Report> {
    match scenario {
        Scenario::Overview(options) => measure_overview(options),
        Scenario::Recovery { failures, workload } => measure_recovery(workload, *failures),
        Scenario::Overhead(options) => measure_overhead(options),
        Scenario::Goodput { mean_time_between_kills, workload } => {
            measure_goodput(workload, mean_time_between_kills.as_secs_f64())
        }
        Scenario::ControlPlane(options) => measure_control_plane(options),
        Scenario::Memory { epochs, workload } => measure_memory(workload, *epochs as usize),
        Scenario::CheckpointCall(options) => measure_program(options, RankProgram::CheckpointCall),
        Scenario::Communicator(options) => measure_program(options, RankProgram::Communicator),
    }
}

/// Runs with failures, and the recoveries that they have shown.
#[derive(Default)]
struct FaultCampaign {
    warm_up_epoch_count: u32,
    runs: Vec<Run>,
    recoveries: Vec<Recovery>,
}

impl FaultCampaign {
    /// Runs jobs until one recovery has been measured for each element of `kinds`.
    fn measure_faults(
        &mut self,
        workload: &mut Workload<'_>,
        mut kinds: Vec<FaultKind>,
    ) -> Result<()> {
        let mut unmeasured_job_count = 0;
        while let Some(&next_kind) = kinds.first() {
            let seed = workload.options.seed.wrapping_add(self.runs.len() as u64);
            let warm_up_epoch_count = self.warm_up_epoch_count;
            let schedule = Schedule::Sequence { kinds: kinds.clone().into(), warm_up_epoch_count };
            let mut injector = FaultInjector::new(schedule, seed);
            let run = workload.run_protected(Some(&mut injector))?;
            let recoveries = run.list_recoveries();
            unmeasured_job_count = if recoveries.is_empty() { unmeasured_job_count + 1 } else { 0 };
            ensure!(
                unmeasured_job_count < MAX_UNMEASURED_JOB_COUNT,
                "{unmeasured_job_count} jobs ended before a recovery from the failure \"{}\"; raise \
                 --duration or --steps, and check that the layout has enough workers and spares",
                next_kind.get_label()
            );
            for recovery in &recoveries {
                kinds
                    .iter()
                    .position(|kind| *kind == recovery.kind)
                    .map(|index| kinds.remove(index));
            }
            self.recoveries.extend(recoveries);
            self.runs.push(run);
        }
        Ok(())
    }
}

/// Makes one unprotected and one protected run, without failures, and returns the latter.
fn run_pair(workload: &mut Workload<'_>) -> Result<Run> {
    workload.run_unprotected()?;
    workload.run_protected(None)
}

fn measure_overview(options: &WorkloadOptions) -> Result<Report> {
    let mut workload = Workload::prepare(options, "1s")?;
    let mut protected = Vec::new();
    let mut campaign =
        FaultCampaign { warm_up_epoch_count: ALLOCATING_EPOCH_COUNT, ..Default::default() };
    for _ in 0..options.job.repeats.unwrap_or(3) {
        let run = run_pair(&mut workload)?;
        let tolerated_count =
            run.cluster.list_parity_nodes(0).len().min(run.cluster.list_workers(0).len());
        let kinds = [FaultKind::OneWorker, FaultKind::TwoWorkers].into_iter().take(tolerated_count);
        campaign.measure_faults(&mut workload, kinds.collect())?;
        protected.push(run);
    }
    let mut report = create_report(&workload, &protected[0]);
    add_checkpoint_figures(&mut report, &workload.unprotected_runs, &protected);
    add_goodput_figures(&mut report, &workload.unprotected_runs, &campaign.runs);
    add_recoveries(&mut report, campaign.recoveries);
    Ok(report)
}

fn measure_recovery(options: &WorkloadOptions, failure_count: u32) -> Result<Report> {
    use FaultKind::{Leader, OneWorker, SilentWorker, WorkerDuringEncoding};
    let mut workload = Workload::prepare(options, "500ms")?;
    workload.run_unprotected()?;
    let kinds =
        [OneWorker, WorkerDuringEncoding, Leader, OneWorker, WorkerDuringEncoding, SilentWorker];
    let mut campaign = FaultCampaign::default();
    campaign.measure_faults(
        &mut workload,
        kinds.into_iter().cycle().take(failure_count as usize).collect(),
    )?;
    let mut report = create_report(&workload, &campaign.runs[0]);
    let mut kills = campaign.recoveries.clone();
    kills.retain(|recovery| recovery.kind != SilentWorker);
    add_recovery_figures(&mut report, "all kills", &kills);
    let abort_count = kills.iter().filter(|recovery| recovery.has_aborted_epoch).count();
    report.add_figure("kills that aborted an epoch", Unit::Count, [abort_count as f64]);
    let false_fencing_count = campaign.runs.iter().map(count_false_fencings).sum();
    report.add_figure("false fencings", Unit::Count, [false_fencing_count]);
    add_recoveries(&mut report, campaign.recoveries);
    Ok(report)
}

fn measure_overhead(options: &WorkloadOptions) -> Result<Report> {
    let mut workload = Workload::prepare(options, "auto")?;
    let repeats = 0..options.job.repeats.unwrap_or(3);
    let protected = repeats.map(|_| run_pair(&mut workload)).collect::<Result<Vec<_>>>()?;
    let mut report = create_report(&workload, &protected[0]);
    add_overhead_figures(&mut report, &workload.unprotected_runs, &protected);
    add_checkpoint_figures(&mut report, &workload.unprotected_runs, &protected);
    Ok(report)
}

fn measure_goodput(options: &WorkloadOptions, mean_interval_seconds: f64) -> Result<Report> {
    ensure!(mean_interval_seconds > 0.0, "--mean-time-between-kills must be longer than 0s");
    let mut workload = Workload::prepare(options, "auto")?;
    let mut injector = FaultInjector::new(Schedule::Random { mean_interval_seconds }, options.seed);
    let mut runs = Vec::new();
    for _ in 0..options.job.repeats.unwrap_or(1) {
        workload.run_unprotected()?;
        runs.push(workload.run_protected(Some(&mut injector))?);
    }
    let mut report = create_report(&workload, &runs[0]);
    add_goodput_figures(&mut report, &workload.unprotected_runs, &runs);
    add_recoveries(&mut report, runs.iter().flat_map(Run::list_recoveries).collect());
    Ok(report)
}

fn measure_control_plane(options: &WorkloadOptions) -> Result<Report> {
    let mut workload = Workload::prepare(options, "1s")?;
    let run = run_pair(&mut workload)?;
    let kinds = [FaultKind::Leader, FaultKind::SilentLeader];
    let mut campaign = FaultCampaign::default();
    campaign
        .measure_faults(&mut workload, kinds.repeat(options.job.repeats.unwrap_or(1) as usize))?;
    let mut report = create_report(&workload, &run);
    let epochs = run.list_saved_epochs();
    report.add_figure("save time", Unit::Seconds, epochs.iter().map(|epoch| epoch.save_seconds));
    let commit_times = epochs.iter().map(|epoch| epoch.commit_seconds);
    report.add_figure("last acknowledgement to commit", Unit::Seconds, commit_times);
    report.add_figure("time at full load", Unit::Seconds, [run.get_compute_seconds()]);
    report.add_figure("  false fencings", Unit::Count, [count_false_fencings(&run)]);
    let election_count =
        run.result.count_events(|event| matches!(event, Event::CoordinatorElected { .. }));
    report.add_figure("  leader changes", Unit::Count, [election_count as f64 - 1.0]);
    add_recoveries(&mut report, campaign.recoveries);
    Ok(report)
}

fn measure_memory(options: &WorkloadOptions, epoch_count: usize) -> Result<Report> {
    let mut workload = Workload::prepare(options, "10ms")?;
    let mut run = run_pair(&mut workload)?;
    for _ in 0..2 {
        let saved_count = run.list_saved_epochs().len();
        if saved_count < epoch_count {
            workload.lengthen_job(1.2 * epoch_count as f64 / saved_count.max(1) as f64)?;
            run = run_pair(&mut workload)?;
        }
    }
    let epochs = run.list_saved_epochs();
    ensure!(
        epochs.len() >= epoch_count,
        "only {} of {epoch_count} epochs were saved",
        epochs.len()
    );
    let mut report = create_report(&workload, &run);
    add_checkpoint_figures(&mut report, &workload.unprotected_runs, std::slice::from_ref(&run));
    for (index, quarter) in epochs.chunks(epochs.len().div_ceil(4)).enumerate() {
        let times = quarter[0].time..=quarter[quarter.len() - 1].time;
        let samples = run.memory_samples.iter().filter(|sample| times.contains(&sample.time));
        let name = format!("worker memory, quarter {} of the epochs", index + 1);
        report.add_figure(&name, Unit::Bytes, samples.map(|sample| sample.bytes as f64));
    }
    Ok(report)
}
