//! `respare plan`: sizes a job before it runs.

use std::num::NonZeroU32;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use respare_plan::rates::STEADY_OVERHEAD;
use respare_plan::{
    DiskEstimate, Estimate, MULTIPLE_FAILURE_FRACTION, MULTIPLE_FAILURE_SIZE, OutputPattern,
    RELIABLE_LOSS_PROBABILITY, Scenario,
};
use respare_types::Layout;
use respare_types::ranks::CheckpointMode;

use crate::table::{format_seconds, format_table};
use crate::values::{
    parse_duration, parse_duration_or_zero, parse_fraction, parse_rate, parse_size,
};

const COMPARED_STRIPE_WIDTHS: [u32; 5] = [8, 16, 32, 64, 128];
const NODE_MEAN_TIME_BETWEEN_FAILURES: Duration = Duration::from_hours(3 * 128);
/// Bounds every derived time, so that it is representable.
const MAX_SHARD_BYTES: f64 = 1e15;

#[derive(clap::Args)]
pub struct PlanArguments {
    #[command(flatten)]
    layout: crate::options::LayoutOptions,
    /// The protected state of one rank.
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    state_size: u64,
    /// The share of the state that an epoch sends: `changed_bytes` over `state_bytes` in the event
    /// log of a trial run.
    #[arg(long, value_name = "F", default_value = "1", value_parser = parse_fraction)]
    changed_fraction: f64,
    /// The packed size of the state, as a share of it: `max_shard_bytes` over a node's `state_bytes` in
    /// the event log of a trial run whose state takes half of --node-memory.
    #[arg(long, value_name = "F", default_value = "1", value_parser = parse_fraction)]
    packed_fraction: f64,
    /// The nodes that can fail together, such as those of a blade [default: none are known].
    #[arg(long, value_name = "N")]
    nodes_per_domain: Option<NonZeroU32>,
    /// The spares [default: the number with the fewest expected node-hours].
    #[arg(long, value_name = "N")]
    spares: Option<u32>,
    /// The share of the failures that take several neighboring nodes at once.
    #[arg(long, value_name = "F", default_value_t = MULTIPLE_FAILURE_FRACTION, value_parser = parse_fraction)]
    multiple_failure_fraction: f64,
    /// The nodes that such a failure takes.
    #[arg(long, value_name = "N", default_value_t = MULTIPLE_FAILURE_SIZE, value_parser = clap::value_parser!(u32).range(2..=256))]
    multiple_failure_size: u32,
    /// The wait for a node that --spare-command requests [default: all spares are reserved at the start].
    #[arg(long, value_name = "D", value_parser = parse_duration_or_zero)]
    replacement_time: Option<Duration>,
    /// The memory of a node that state and snapshots may use [default: enough].
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    node_memory: Option<u64>,
    /// The CPUs of a node [default: --ranks-per-node].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    node_cpus: Option<u32>,
    /// The rate of a node's link, such as `100Gb/s` or `12.5GB/s`.
    #[arg(long, value_name = "RATE", default_value = "100Gb/s", value_parser = parse_rate)]
    link_rate: u64,
    /// The rate at which the ranks of one node copy memory together [default: as measured per CPU].
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    copy_rate: Option<u64>,
    /// The state that a node encodes per second of CPU time, the whole network stack included
    /// [default: as measured].
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    encoding_rate: Option<u64>,
    /// The cost of a checkpoint, as `cost_seconds` in the event log of a trial run gives it
    /// [default: from the measured cost per GB of state per CPU].
    #[arg(long, value_name = "D", value_parser = parse_duration)]
    checkpoint_cost: Option<Duration>,
    /// The share by which the program is slower than under `mpiexec` between checkpoints, as a trial
    /// run with `--checkpoint-interval never` shows. The default is that of ROMS.
    #[arg(long, value_name = "F", default_value_t = STEADY_OVERHEAD, value_parser = parse_fraction)]
    steady_overhead: f64,
    /// The run time without protection and without failures.
    #[arg(long, value_name = "D", default_value = "60h", value_parser = parse_duration)]
    run_length: Duration,
    /// The mean time between failures among all worker nodes [default: 3h for 128 workers, and in
    /// inverse proportion for other jobs].
    #[arg(long, value_name = "D", value_parser = parse_duration)]
    mean_time_between_failures: Option<Duration>,
    /// The silence after which a node is fenced.
    #[arg(long, value_name = "D", default_value = "2s", value_parser = parse_duration)]
    failure_timeout: Duration,
    /// The start-up that every recovery repeats: `MPI_Init` with images, all of it with regions.
    #[arg(long, value_name = "D", default_value = "0s", value_parser = parse_duration_or_zero)]
    initialization_time: Duration,
    /// The size of one restart that the program writes, over all ranks [default: none].
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    restart_size: Option<u64>,
    /// The time from one restart to the next.
    #[arg(long, value_name = "D", default_value = "3h", value_parser = parse_duration, requires = "restart_size")]
    restart_period: Duration,
    /// The nodes that write a restart, to one shared file or to many: 1 if a single rank does [default: all workers].
    #[arg(long, value_name = "N", requires = "restart_size")]
    restart_writers: Option<NonZeroU32>,
    /// The size at the run's end of the files that the program keeps open [default: none].
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    open_history: Option<u64>,
    /// The rate at which one node writes to the shared file system.
    #[arg(long, value_name = "RATE", default_value = "2GB/s", value_parser = parse_rate)]
    node_disk_rate: u64,
    /// The rate of the shared file system for all nodes together.
    #[arg(long, value_name = "RATE", default_value = "6827MB/s", value_parser = parse_rate)]
    disk_rate: u64,
    /// The time to write or read one checkpoint on disk [default: a restart, or else the job's state at --disk-rate].
    #[arg(long, value_name = "D", value_parser = parse_duration, conflicts_with = "disk_rate")]
    disk_checkpoint_time: Option<Duration>,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

#[derive(serde::Serialize)]
struct Plan {
    link_bytes_per_second: u64,
    #[serde(flatten)]
    job: Estimate,
    disk_checkpoints: DiskEstimate,
    other_spare_counts: Vec<Estimate>,
    other_stripe_widths: Vec<Estimate>,
    reliable_layout: Option<Estimate>,
}

pub fn print_plan(arguments: &PlanArguments) -> anyhow::Result<ExitCode> {
    let layout =
        arguments.layout.choose_layout(arguments.spares.unwrap_or(0), arguments.nodes_per_domain);
    layout.validate()?;
    let scenario = Scenario {
        layout,
        rank_state_bytes: arguments.state_size as f64,
        changed_fraction: arguments.changed_fraction,
        packed_fraction: arguments.packed_fraction,
        domain_size: arguments.nodes_per_domain.map_or(1, NonZeroU32::get),
        node_memory_bytes: arguments.node_memory.map(|bytes| bytes as f64),
        node_cpu_count: arguments.node_cpus.unwrap_or(layout.ranks_per_node).into(),
        link_rate: arguments.link_rate as f64,
        copy_rate: arguments.copy_rate.map(|rate| rate as f64),
        encoding_rate: arguments.encoding_rate.map(|rate| rate as f64),
        checkpoint_cost: arguments.checkpoint_cost.map(|cost| cost.as_secs_f64()),
        steady_overhead: arguments.steady_overhead,
        run_length: arguments.run_length.as_secs_f64(),
        mean_time_between_failures: arguments
            .mean_time_between_failures
            .unwrap_or(NODE_MEAN_TIME_BETWEEN_FAILURES / layout.get_worker_count())
            .as_secs_f64(),
        multiple_failure_fraction: arguments.multiple_failure_fraction,
        multiple_failure_size: arguments.multiple_failure_size,
        detection_time: arguments.failure_timeout.as_secs_f64(),
        initialization_time: arguments.initialization_time.as_secs_f64(),
        replacement_time: arguments.replacement_time.map(|time| time.as_secs_f64()),
        disk_rate: arguments.disk_rate as f64,
        disk_checkpoint_time: arguments.disk_checkpoint_time.map(|time| time.as_secs_f64()),
        output: OutputPattern {
            restart_bytes: arguments.restart_size.unwrap_or(0) as f64,
            restart_period: arguments.restart_period.as_secs_f64(),
            writer_count: arguments.restart_writers.map_or(u32::MAX, NonZeroU32::get),
            history_bytes: arguments.open_history.unwrap_or(0) as f64,
            client_rate: arguments.node_disk_rate as f64,
        },
    };
    ensure!(
        scenario.get_restart_seconds() < scenario.output.restart_period,
        "writing a restart takes {:.0} s at --disk-rate and --node-disk-rate, which exceeds the --restart-period of {}",
        scenario.get_restart_seconds(),
        format_seconds(scenario.output.restart_period)
    );
    let shard_size = ByteSize(scenario.get_shard_bytes() as u64);
    ensure!(
        scenario.get_shard_bytes() <= MAX_SHARD_BYTES,
        "the state of one node is {shard_size}; the limit is 1 PB"
    );
    let mode = scenario.choose_mode().with_context(|| {
        let required_size = ByteSize(scenario.get_worker_bytes(CheckpointMode::Blocking) as u64);
        format!(
            "too little memory: a node's {shard_size} and their checkpoint need a --node-memory of \
             {required_size}; lower --ranks-per-node, or give --packed-fraction if the state packs"
        )
    })?;
    let estimate_job = |scenario: Scenario| match arguments.spares {
        Some(_) => scenario.estimate_job(mode),
        None => scenario.choose_spares(mode),
    };
    let job = estimate_job(scenario);
    ensure!(
        job.goodput >= 1e-3,
        "the job would make no progress: --mean-time-between-failures is {}, a recovery takes {}, and \
         with --parity {} a run ends in an unrecoverable loss with a chance of {}; see --replacement-time \
         and --spares",
        format_seconds(scenario.mean_time_between_failures),
        format_seconds(job.recovery_seconds + job.save_seconds + job.output.recovery_copy_seconds),
        layout.parity_count,
        format_percentage(job.unrecoverable_probability),
    );
    let layouts = COMPARED_STRIPE_WIDTHS.map(|stripe_width| Layout { stripe_width, ..layout });
    let layouts = layouts.into_iter().filter(|layout| layout.validate().is_ok());
    let mut other_stripe_widths: Vec<_> =
        layouts.map(|layout| estimate_job(Scenario { layout, ..scenario })).collect();
    other_stripe_widths.dedup_by_key(|estimate| estimate.stripe_width);
    let spare_counts = job.spare_count.saturating_sub(2)..=job.spare_count + 3;
    let other_spare_counts =
        spare_counts.map(|count| scenario.with_spares(count).estimate_job(mode)).collect();
    let plan = Plan {
        other_spare_counts,
        link_bytes_per_second: arguments.link_rate,
        job,
        disk_checkpoints: scenario.estimate_disk_checkpoints(),
        other_stripe_widths,
        reliable_layout: arguments
            .spares
            .is_none()
            .then(|| scenario.choose_reliable_layout(mode))
            .flatten(),
    };
    crate::console::print_result(&if arguments.json {
        serde_json::to_string_pretty(&plan)?
    } else {
        format_plan(&plan, arguments)
    })
}

fn format_percentage(fraction: f64) -> String {
    format!("{:.2}%", 100.0 * fraction)
}

fn format_plan(plan: &Plan, arguments: &PlanArguments) -> String {
    let Plan { link_bytes_per_second, job, disk_checkpoints: disk, .. } = plan;
    let spare_source = match arguments.replacement_time {
        Some(_) => "refilled by --spare-command, whose --spare-timeout must exceed the wait",
        None => "all reserved at the start",
    };
    let correlated_loss = match (arguments.nodes_per_domain, job.tolerated_domain_count) {
        (Some(size), 0) => format!(
            "the loss of one domain of {size} nodes ends the job; lower --stripe-width or raise --parity"
        ),
        (Some(size), count) => format!("survives {count} labelled domains of {size} nodes at once"),
        (None, _) => format!(
            "more than {} neighboring nodes at once end the job; see --nodes-per-domain",
            job.tolerated_neighbor_count
        ),
    };
    let summary = [
        (
            "Layout",
            format!(
                "{} workers in {} stripes of up to {}, and {} parity nodes",
                job.worker_count, job.stripe_count, job.stripe_width, job.parity_node_count
            ),
        ),
        (
            "Spares",
            format!(
                "--spares {}, {spare_source} ({:.1} failures expected)",
                job.spare_count, job.expected_failure_count,
            ),
        ),
        (
            "Nodes",
            format!("{}, for {:.0} expected node-hours", job.node_count, job.expected_node_hours),
        ),
        ("Link", format!("{}/s", ByteSize(*link_bytes_per_second).display().si())),
        ("Checkpoint mode", job.mode.to_string()),
        (
            "Memory per node",
            format!(
                "{} on a worker, {} on a parity node",
                ByteSize(job.worker_memory_bytes),
                ByteSize(job.parity_memory_bytes)
            ),
        ),
        (
            "Checkpoint",
            format!(
                "stall {}, save time {}, cost {}",
                format_seconds(job.stall_seconds),
                format_seconds(job.save_seconds),
                format_seconds(job.cost_seconds)
            ),
        ),
        (
            "Interval",
            format!(
                "{}, if the job is given --mean-time-between-failures",
                format_seconds(job.interval_seconds)
            ),
        ),
        (
            "Recovery",
            format!(
                "{} (rebuild {})",
                format_seconds(job.recovery_seconds),
                format_seconds(job.rebuild_seconds)
            ),
        ),
        ("Output", describe_output(job, arguments)),
        ("Overhead at that interval", format_percentage(job.failure_free_overhead)),
        ("Overhead between checkpoints", format_percentage(arguments.steady_overhead)),
        ("Goodput per wall-clock hour", format_percentage(job.goodput)),
        ("Goodput per node-hour", format_percentage(job.goodput_per_node_hour)),
        (
            "Chance of an unrecoverable loss",
            format!(
                "{:.1e} per run, if {} of the failures take {} nodes; the job then starts again",
                job.unrecoverable_probability,
                format_percentage(arguments.multiple_failure_fraction),
                arguments.multiple_failure_size,
            ),
        ),
        ("Correlated failures", correlated_loss),
        (
            "With disk checkpoints",
            format!(
                "goodput {}, checkpoint {}, interval {}",
                format_percentage(disk.goodput),
                format_seconds(disk.checkpoint_seconds),
                format_seconds(disk.interval_seconds)
            ),
        ),
    ];
    let offer = arguments
        .spares
        .is_none()
        .then(|| ("Cheapest reliable layout", describe_reliable_layout(plan.reliable_layout)));
    let summary =
        summary.into_iter().chain(offer).map(|(name, value)| vec![name.to_owned(), value]);
    [
        format_table(&[], summary),
        format_comparison(&plan.other_spare_counts),
        format_comparison(&plan.other_stripe_widths),
    ]
    .join("\n\n")
}

fn describe_output(Estimate { output, .. }: &Estimate, arguments: &PlanArguments) -> String {
    if arguments.restart_size.or(arguments.open_history).is_none() {
        return "none; see --restart-size and --open-history".to_owned();
    }
    format!(
        "costs {} of the goodput: a restart takes {}, and open files add {} to a checkpoint and {} to a recovery",
        format_percentage((1.0 - output.goodput_factor).max(0.0)),
        format_seconds(output.restart_seconds),
        format_seconds(output.seal_seconds),
        format_seconds(output.recovery_copy_seconds),
    )
}

fn describe_reliable_layout(estimate: Option<Estimate>) -> String {
    let Some(job) = estimate else {
        return format!("none has a loss chance of at most {RELIABLE_LOSS_PROBABILITY:.0e}");
    };
    format!(
        "--stripe-width {} --parity {} --spares {}: {} nodes, {} per node-hour, loss chance {:.1e}, \
         survives {} neighbors",
        job.stripe_width,
        job.parity_count,
        job.spare_count,
        job.node_count,
        format_percentage(job.goodput_per_node_hour),
        job.unrecoverable_probability,
        job.tolerated_neighbor_count,
    )
}

fn format_comparison(estimates: &[Estimate]) -> String {
    let header = [
        "Stripe width",
        "Parity nodes",
        "Spares",
        "Nodes",
        "Goodput",
        "Per node-hour",
        "Loss chance",
        "Neighbors survived",
    ];
    let rows = estimates.iter().map(|estimate| {
        vec![
            estimate.stripe_width.to_string(),
            estimate.parity_node_count.to_string(),
            estimate.spare_count.to_string(),
            estimate.node_count.to_string(),
            format_percentage(estimate.goodput),
            format_percentage(estimate.goodput_per_node_hour),
            format!("{:.1e}", estimate.unrecoverable_probability),
            estimate.tolerated_neighbor_count.to_string(),
        ]
    });
    format_table(&header, rows)
}
