//! `checkpoint-cost`: epochs and recoveries in a scale model of a cluster. Each node is a network
//! namespace with its own CPUs, a rank on every CPU, and a link with a production node's rate per CPU.

mod job;
mod options;
mod timeline;

use anyhow::{Context, Result, ensure};
use respare_driver::{Event, Job};

use self::job::{ScaleModel, Subject};
pub use self::options::ScaleModelOptions;
use self::timeline::{Cost, WARM_UP_EPOCH_COUNT, compute_cost, list_measured_start_times};
use crate::fault::{FaultInjector, FaultKind, Schedule};
use crate::figures::add_recovery_figures;
use crate::recovery::{Recovery, analyze_faults};
use crate::report::Unit::{Count, Fraction, Ratio, Seconds};
use crate::report::{Report, compute_percentile};
use crate::run::{SavedEpoch, get_unix_time};
use crate::workload::locate_binary;

const PRODUCTION_RANK_BYTES: f64 = 2e9;

pub fn measure_scale_model(options: &ScaleModelOptions) -> Result<Report> {
    options.check_values()?;
    let executable = options.respare.clone().map_or_else(|| locate_binary("respare"), Ok)?;
    let mut subjects = vec![Subject { label: "", executable, job_options: &options.job_options }];
    subjects.extend(options.baseline.clone().map(|executable| Subject {
        label: "baseline: ",
        executable,
        job_options: &options.baseline_options,
    }));
    for Subject { executable, .. } in &subjects {
        ensure!(executable.is_file(), "the executable {} does not exist", executable.display());
    }
    let model = ScaleModel::compile_program(options)?;
    let repeat_count = options.repeats.unwrap_or(if subjects.len() > 1 { 3 } else { 1 });
    let mut report = Report::new(options.count_ranks());
    report.description = describe_model(options);
    report.verified_run_count = repeat_count * subjects.len() as u32;
    if let Some(kill_count) = options.kills {
        let results = alternate_subjects(&subjects, repeat_count, |subject, repeat_index| {
            measure_recoveries(&model, subject, kill_count, options.seed.wrapping_add(repeat_index))
        })?;
        add_kill_figures(&mut report, &subjects, &results);
    } else {
        let results = alternate_subjects(&subjects, repeat_count, |subject, _| {
            measure_cost(&model, subject, options.epochs as usize)
        })?;
        let scale = PRODUCTION_RANK_BYTES / options.compute_mean_state_bytes();
        add_cost_figures(&mut report, &subjects, &results, scale);
    }
    Ok(report)
}

fn describe_model(options: &ScaleModelOptions) -> String {
    format!(
        "{} workers of {} ranks, {:.0} MiB per rank, links of {} per CPU and second, steps of {:?}, \
         coupling {}{}",
        options.count_workers(),
        options.ranks_per_node,
        options.compute_mean_state_bytes() / f64::from(1 << 20),
        options.link_rate_per_cpu.display().si(),
        options.step_time,
        options.coupling,
        if options.oversubscribe { ", CPUs may be shared" } else { "" }
    )
}

/// Calls `measure` with each subject in turn, `repeat_count` times. Returns the results by subject.
fn alternate_subjects<T>(
    subjects: &[Subject<'_>],
    repeat_count: u32,
    measure: impl Fn(&Subject<'_>, u64) -> Result<T>,
) -> Result<Vec<Vec<T>>> {
    let mut results: Vec<_> = subjects.iter().map(|_| Vec::new()).collect();
    for repeat_index in 0..repeat_count {
        for (subject, results) in subjects.iter().zip(&mut results) {
            let result = measure(subject, repeat_index.into());
            results.push(result.with_context(|| format!("with {}", subject.executable.display()))?);
        }
    }
    Ok(results)
}

fn measure_cost(model: &ScaleModel<'_>, subject: &Subject<'_>, epoch_count: usize) -> Result<Cost> {
    // The job outlasts one more save, so that its end cannot disturb the last measured steps.
    let run = model.run_verified(subject, |job: &mut Job| {
        let events = job.read_events()?;
        let end_time = list_measured_start_times(events).get(epoch_count).copied();
        Ok(events.iter().any(|record| {
            matches!(record.event, Event::EpochSaved { .. })
                && end_time.is_some_and(|time| record.time > time)
        }))
    })?;
    let cost = compute_cost(&run.protected, &run.unprotected, &run.events, epoch_count)?;
    eprintln!("{}cost {:.3} s, {} steps", subject.label, cost.seconds, run.protected.step_count);
    Ok(cost)
}

/// `scale` is the size of a production rank over the mean size of the model's.
fn add_cost_figures(
    report: &mut Report,
    subjects: &[Subject<'_>],
    results: &[Vec<Cost>],
    scale: f64,
) {
    for (subject, costs) in subjects.iter().zip(results) {
        let mut add_run_figure = |name, unit, get_value: &dyn Fn(&Cost) -> f64| {
            report.add_figure(
                &format!("{}{name}", subject.label),
                unit,
                costs.iter().map(get_value),
            );
        };
        let compute_median = |cost: &Cost, get_value: fn(&SavedEpoch) -> f64| {
            compute_percentile(cost.epochs.iter().map(get_value), 50).unwrap_or(f64::NAN)
        };
        let get_estimate = |cost: &Cost| compute_median(cost, |epoch| epoch.cost_seconds);
        add_run_figure("cost", Seconds, &|cost| cost.seconds);
        add_run_figure("cost at 2 GB per rank", Seconds, &|cost| cost.seconds * scale);
        add_run_figure("runtime's estimate", Seconds, &get_estimate);
        add_run_figure("estimate over cost", Ratio, &|cost| get_estimate(cost) / cost.seconds);
        add_run_figure("stall", Seconds, &|cost| compute_median(cost, |it| it.stall_seconds));
        add_run_figure("save time", Seconds, &|cost| compute_median(cost, |it| it.save_seconds));
        add_run_figure("changed bytes", Fraction, &|cost| {
            compute_median(cost, |epoch| epoch.changed_bytes as f64 / epoch.state_bytes as f64)
        });
        add_run_figure("step time", Seconds, &|cost| cost.step_seconds);
    }
    if let [costs, baseline_costs] = results {
        let pairs = costs.iter().zip(baseline_costs);
        let ratios = pairs.map(|(cost, baseline)| cost.seconds / baseline.seconds);
        report.add_figure("cost over baseline", Ratio, ratios);
    }
}

fn measure_recoveries(
    model: &ScaleModel<'_>,
    subject: &Subject<'_>,
    kill_count: u32,
    seed: u64,
) -> Result<Vec<Recovery>> {
    let kinds = vec![FaultKind::WorkerDuringEncoding; kill_count as usize].into();
    let schedule =
        Schedule::Sequence { kinds, warm_up_epoch_count: WARM_UP_EPOCH_COUNT as u32 - 1 };
    let (mut injector, mut faults) = (FaultInjector::new(schedule, seed), Vec::new());
    injector.begin_job();
    let run = model.run_verified(subject, |job| {
        faults.extend(injector.inject_if_due(job, get_unix_time())?);
        Ok(injector.is_finished())
    })?;
    let recoveries = analyze_faults(&faults, &run.events);
    let count = recoveries.len();
    ensure!(count == kill_count as usize, "the events show {count} of {kill_count} recoveries");
    eprintln!("{}{count} recoveries, {} steps", subject.label, run.protected.step_count);
    Ok(recoveries)
}

fn add_kill_figures(report: &mut Report, subjects: &[Subject<'_>], results: &[Vec<Vec<Recovery>>]) {
    let get_seconds = |recovery: &Recovery| recovery.rollback.map_or(0.0, |it| it.completed);
    for (Subject { label, .. }, jobs) in subjects.iter().zip(results) {
        let recoveries = jobs.concat();
        add_recovery_figures(report, &format!("{label}all kills"), &recoveries);
        let abort_count = recoveries.iter().filter(|recovery| recovery.has_aborted_epoch).count();
        report.add_figure(
            &format!("{label}kills that aborted an epoch"),
            Count,
            [abort_count as f64],
        );
        let worst = recoveries.into_iter().max_by(|a, b| get_seconds(a).total_cmp(&get_seconds(b)));
        add_recovery_figures(report, &format!("{label}worst kill"), worst.as_slice());
    }
    if let [jobs, baseline_jobs] = results {
        let compute_median =
            |job: &Vec<Recovery>| compute_percentile(job.iter().map(get_seconds), 50);
        let pairs = jobs.iter().zip(baseline_jobs);
        let ratios =
            pairs.filter_map(|(job, old)| Some(compute_median(job)? / compute_median(old)?));
        report.add_figure("median recovery time over baseline", Ratio, ratios);
    }
    report.recoveries = results[0].concat();
}
