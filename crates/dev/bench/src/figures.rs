//! Turns runs into the figures of a report.

use std::collections::BTreeSet;

use respare_driver::{Event, Role};
use respare_types::ranks::CheckpointMode;

use crate::recovery::{Recovery, Rollback};
use crate::report::Report;
use crate::report::Unit::{Bytes, Count, Fraction, Seconds, Shards};
use crate::run::{Run, SavedEpoch};
use crate::workload::Workload;

/// The allowance over the reduce-scatter's traffic for headers and uneven segments.
const TRAFFIC_TOLERANCE: f64 = 1.03;
/// The allowance over the copies of the state, in shards and in bytes.
const MEMORY_TOLERANCE: (f64, f64) = (0.05, 16.0 * 1024.0 * 1024.0);

fn count_nodes(run: &Run, role: Role) -> f64 {
    run.cluster.list_nodes(|node| node.role == Some(role)).len() as f64
}

/// Starts the report of a scenario whose runs with checkpoints include `protected_run`.
pub fn create_report(workload: &Workload<'_>, protected_run: &Run) -> Report {
    let mut report = Report::new(workload.options.job.ranks);
    report.verified_run_count = workload.verified_run_count;
    let [worker_count, parity_count, spare_count] =
        [Role::Worker, Role::Parity, Role::Spare].map(|role| count_nodes(protected_run, role));
    let mode = protected_run.list_saved_epochs().last().map(|epoch| epoch.mode.to_string());
    let mut program = workload.get_program();
    program[0] = program[0].rsplit('/').next().unwrap_or_default().to_owned();
    report.description = format!(
        "{} ranks on {worker_count} workers, {parity_count} parity nodes, {spare_count} spares, \
         {} mode: {}",
        report.rank_count,
        mode.as_deref().unwrap_or("unknown"),
        program.join(" ")
    );
    report.add_figure("extra nodes", Count, [parity_count + spare_count]);
    let unprotected = &workload.unprotected_runs;
    report.add_figure(
        "unprotected wall time",
        Seconds,
        unprotected.iter().map(Run::get_wall_seconds),
    );
    let initialization = unprotected.iter().map(Run::get_initialization_seconds);
    report.add_figure("program initialization", Seconds, initialization);
    report
}

/// Adds the figures of failure-free `protected` runs, each paired with the `unprotected` run that
/// preceded it.
pub fn add_checkpoint_figures(report: &mut Report, unprotected: &[Run], protected: &[Run]) {
    let epochs_by_run: Vec<_> = protected.iter().map(Run::list_saved_epochs).collect();
    let first_epochs = || epochs_by_run.iter().filter_map(|epochs| epochs.first());
    let later_epochs = || epochs_by_run.iter().flat_map(|epochs| epochs.iter().skip(1));
    let worker_count = count_nodes(&protected[0], Role::Worker);
    let get_shard_bytes = |epoch: &SavedEpoch| epoch.state_bytes as f64 / worker_count;
    report.add_figure("shard size S", Bytes, first_epochs().map(get_shard_bytes));
    report.add_figure(
        "stall, first epoch",
        Seconds,
        first_epochs().map(|epoch| epoch.stall_seconds),
    );
    report.add_figure("stall", Seconds, later_epochs().map(|epoch| epoch.stall_seconds));
    report.add_figure(
        "save time, first epoch",
        Seconds,
        first_epochs().map(|epoch| epoch.save_seconds),
    );
    report.add_figure("save time", Seconds, later_epochs().map(|epoch| epoch.save_seconds));

    let pairs = || unprotected.iter().zip(protected);
    let added_seconds =
        || pairs().map(|(plain, run)| run.get_wall_seconds() - plain.get_wall_seconds());
    let costs =
        added_seconds().zip(&epochs_by_run).map(|(seconds, epochs)| seconds / epochs.len() as f64);
    report.add_figure("checkpoint cost", Seconds, costs);
    let estimates = later_epochs().map(|epoch| epoch.cost_seconds);
    report.add_figure("checkpoint cost, runtime's estimate", Seconds, estimates);
    report.add_figure(
        "epochs per run",
        Count,
        epochs_by_run.iter().map(|epochs| epochs.len() as f64),
    );

    let changes = later_epochs().map(|epoch| epoch.changed_bytes as f64 / epoch.state_bytes as f64);
    report.add_figure("changed bytes", Fraction, changes);
    let traffic = epochs_by_run
        .iter()
        .flatten()
        .map(|epoch| epoch.max_node_sent_bytes as f64 / get_shard_bytes(epoch));
    report.add_figure("sent by busiest node", Shards, traffic);
    report.add_figure(
        "  traffic bound, equal shards",
        Shards,
        compute_traffic_bound(&protected[0]),
    );

    report.add_figure(
        "peak worker memory",
        Bytes,
        protected.iter().map(Run::get_peak_memory_bytes),
    );
    let bounds = first_epochs().map(|epoch| {
        let copy_count = if epoch.mode == CheckpointMode::Background { 3.0 } else { 2.0 };
        (copy_count + MEMORY_TOLERANCE.0) * get_shard_bytes(epoch) + MEMORY_TOLERANCE.1
    });
    report.add_figure("  memory bound, equal shards", Bytes, bounds.take(1));
    report.add_figure(
        "  unprotected worker memory",
        Bytes,
        unprotected.iter().map(Run::get_peak_memory_bytes),
    );
}

/// Returns `1.03 (k + m - 1) / k` of the narrowest stripe, whose nodes send the most.
fn compute_traffic_bound(run: &Run) -> Option<f64> {
    let stripes: BTreeSet<_> = run.cluster.nodes.values().filter_map(|node| node.stripe).collect();
    let width = stripes.iter().map(|stripe| run.cluster.list_workers(*stripe).len()).min()? as f64;
    let parity_count = run.cluster.list_parity_nodes(0).len() as f64;
    Some(TRAFFIC_TOLERANCE * (width + parity_count - 1.0) / width)
}

/// Adds the time that protection adds to a job without failures, in total and by phase.
pub fn add_overhead_figures(report: &mut Report, unprotected: &[Run], protected: &[Run]) {
    let pairs = || unprotected.iter().zip(protected);
    let compute_overheads = |get_seconds: fn(&Run) -> f64| {
        pairs().map(move |(plain, run)| get_seconds(run) / get_seconds(plain) - 1.0)
    };
    report.add_figure("overhead, whole job", Fraction, compute_overheads(Run::get_wall_seconds));
    report.add_figure(
        "overhead after start-up",
        Fraction,
        compute_overheads(Run::get_compute_seconds),
    );
    let steady_overheads = protected.iter().filter_map(|run| {
        let epochs = run.list_saved_epochs();
        let cost_seconds: f64 = epochs.iter().skip(1).map(|epoch| epoch.cost_seconds).sum();
        Some(cost_seconds / (epochs.last()?.time - epochs[0].time))
    });
    report.add_figure("steady overhead, runtime's estimate", Fraction, steady_overheads);
    let get_start_seconds = |run: &Run| run.start_time - run.launch_time;
    report.add_figure("start-up", Seconds, protected.iter().map(get_start_seconds));
    report.add_figure("start-up, unprotected", Seconds, unprotected.iter().map(get_start_seconds));
}

/// Adds the goodput of `faulty` runs, each paired with the `unprotected` run that preceded it.
pub fn add_goodput_figures(report: &mut Report, unprotected: &[Run], faulty: &[Run]) {
    let pairs = unprotected.iter().cycle().zip(faulty);
    let goodputs = pairs.map(|(plain, run)| plain.get_wall_seconds() / run.get_wall_seconds());
    report.add_figure("goodput", Fraction, goodputs);
    report.add_figure(
        "  failures per run",
        Count,
        faulty.iter().map(|run| run.faults.len() as f64),
    );
    report.add_figure("false fencings", Count, [faulty.iter().map(count_false_fencings).sum()]);
}

/// Counts the fenced nodes that were not targets.
pub fn count_false_fencings(run: &Run) -> f64 {
    let is_target = |node| run.faults.iter().any(|fault| fault.targets.contains(node));
    let fenced_nodes = run.result.events.iter().filter_map(|record| match &record.event {
        Event::NodeFenced { node, .. } => Some(node),
        _ => None,
    });
    fenced_nodes.filter(|node| !is_target(node)).count() as f64
}

/// Adds the figures of `recoveries`, whose names start with `label`.
pub fn add_recovery_figures(report: &mut Report, label: &str, recoveries: &[Recovery]) {
    type GetSeconds = fn(&Rollback) -> f64;
    let phases: [(&str, GetSeconds); 6] = [
        ("recovery time", |rollback| rollback.completed),
        ("detection", |rollback| rollback.started),
        ("process start", |rollback| rollback.ranks_started - rollback.started),
        ("rebuild", |rollback| rollback.rebuild_seconds),
        ("initialization and restore", |rollback| {
            rollback.completed - rollback.rebuild_completed.max(rollback.ranks_started)
        }),
        ("recomputation", |rollback| rollback.recomputation_seconds),
    ];
    for (name, get_seconds) in phases {
        let rollbacks = recoveries.iter().filter_map(|recovery| recovery.rollback.as_ref());
        report.add_figure(&format!("{label}: {name}"), Seconds, rollbacks.map(get_seconds));
    }
    let elections = recoveries.iter().filter_map(|recovery| recovery.leader_elected);
    report.add_figure(&format!("{label}: new leader"), Seconds, elections);
    let repairs = recoveries.iter().filter_map(|recovery| recovery.redundancy_restored);
    report.add_figure(&format!("{label}: full redundancy"), Seconds, repairs);
}

/// Adds `recoveries` to the report, with figures for each kind of failure.
pub fn add_recoveries(report: &mut Report, mut recoveries: Vec<Recovery>) {
    recoveries.sort_by_key(|recovery| recovery.kind);
    for group in recoveries.chunk_by(|left, right| left.kind == right.kind) {
        add_recovery_figures(report, group[0].kind.get_label(), group);
    }
    report.recoveries = recoveries;
}
