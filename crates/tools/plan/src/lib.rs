//! The cost and risk of a job, from its layout, its hardware and its failure rate.

#![forbid(unsafe_code)]

mod checkpoint;
mod failure_count;
mod loss;
mod output;
pub mod rates;

use std::time::Duration;

use respare_types::Layout;
use respare_types::interval::compute_interval;
use respare_types::ranks::CheckpointMode;
use serde::Serialize;

pub use loss::{FailureModel, Risk};
pub use output::{OutputEstimate, OutputPattern};

/// Unless a site knows better, this share of the failures takes `MULTIPLE_FAILURE_SIZE` nodes.
pub const MULTIPLE_FAILURE_FRACTION: f64 = 0.05;
pub const MULTIPLE_FAILURE_SIZE: u32 = 2;
/// The probability of a loss that `Scenario::choose_reliable_layout` accepts.
pub const RELIABLE_LOSS_PROBABILITY: f64 = 1e-3;
/// The widest stripe that it considers.
const WIDE_STRIPE_WIDTH: u32 = 128;
/// A worker packs its images unless its memory holds this multiple of its state.
const UNPACKED_MEMORY_FACTOR: f64 = 2.5;

/// Times are in seconds, sizes in bytes and rates in bytes per second.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub layout: Layout,
    pub rank_state_bytes: f64,
    /// The share of the state that an epoch encodes and sends.
    pub changed_fraction: f64,
    /// The packed size of the state, as a share of it.
    pub packed_fraction: f64,
    /// The nodes of one failure domain.
    pub domain_size: u32,
    pub node_memory_bytes: Option<f64>,
    pub node_cpu_count: f64,
    pub link_rate: f64,
    /// The rate at which all ranks of one node copy their state, if it is not that of [`rates`].
    pub copy_rate: Option<f64>,
    /// The same for the shard bytes that a node encodes per second of CPU time.
    pub encoding_rate: Option<f64>,
    /// The measured cost of a checkpoint, which replaces the modelled one.
    pub checkpoint_cost: Option<f64>,
    /// The further run time between checkpoints, as a share of `run_length`.
    pub steady_overhead: f64,
    pub run_length: f64,
    /// Between failures of worker nodes. Other nodes fail as often as a worker.
    pub mean_time_between_failures: f64,
    /// The share of those failures that take `multiple_failure_size` neighboring nodes.
    pub multiple_failure_fraction: f64,
    pub multiple_failure_size: u32,
    pub detection_time: f64,
    pub initialization_time: f64,
    /// The wait for a requested spare; `None` reserves all spares at the start.
    pub replacement_time: Option<f64>,
    /// The rate at which the whole job writes to or reads from the shared file system.
    pub disk_rate: f64,
    /// The measured time of a checkpoint on disk, which replaces the modelled one.
    pub disk_checkpoint_time: Option<f64>,
    pub output: OutputPattern,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Estimate {
    pub stripe_width: u32,
    pub worker_count: u32,
    pub stripe_count: u32,
    /// Per stripe.
    pub parity_count: u32,
    pub parity_node_count: u32,
    pub spare_count: u32,
    /// Workers, parity nodes and spares.
    pub node_count: u32,
    pub expected_failure_count: f64,
    pub mode: CheckpointMode,
    pub worker_memory_bytes: u64,
    pub parity_memory_bytes: u64,
    pub stall_seconds: f64,
    pub save_seconds: f64,
    pub cost_seconds: f64,
    pub interval_seconds: f64,
    pub rebuild_seconds: f64,
    pub recovery_seconds: f64,
    /// The share of the run time that checkpoints take at `interval_seconds`.
    pub failure_free_overhead: f64,
    /// Both goodputs include it, and the times above do not.
    pub output: OutputEstimate,
    pub goodput: f64,
    pub goodput_per_node_hour: f64,
    /// Includes the runs that an unrecoverable loss ends, as both goodputs do.
    pub expected_node_hours: f64,
    /// Per run.
    pub unrecoverable_probability: f64,
    /// The most neighboring nodes whose common failure the job survives.
    pub tolerated_neighbor_count: u32,
    /// The whole failure domains whose common failure the job survives.
    pub tolerated_domain_count: u32,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct DiskEstimate {
    pub checkpoint_seconds: f64,
    pub interval_seconds: f64,
    pub goodput: f64,
}

impl Scenario {
    /// Returns the state of a full worker node, S.
    pub fn get_shard_bytes(&self) -> f64 {
        self.rank_state_bytes * f64::from(self.layout.ranks_per_node)
    }

    /// Returns the mode that `auto` chooses, or `None` if not even a packed copy fits.
    pub fn choose_mode(&self) -> Option<CheckpointMode> {
        let mut modes = [CheckpointMode::Background, CheckpointMode::Blocking].into_iter();
        modes.find(|&mode| self.has_memory_for(self.get_worker_bytes(mode)))
    }

    fn has_memory_for(&self, required_bytes: f64) -> bool {
        self.node_memory_bytes.is_none_or(|bytes| required_bytes <= bytes)
    }

    pub(crate) fn is_packed(&self, mode: CheckpointMode) -> bool {
        mode == CheckpointMode::Blocking
            && self.packed_fraction < 1.0
            && !self.has_memory_for(UNPACKED_MEMORY_FACTOR * self.get_shard_bytes())
    }

    /// Returns the length of a saved shard.
    fn get_stored_bytes(&self, mode: CheckpointMode) -> f64 {
        self.get_shard_bytes() * if self.is_packed(mode) { self.packed_fraction } else { 1.0 }
    }

    /// Returns the memory of a worker's state and snapshots.
    pub fn get_worker_bytes(&self, mode: CheckpointMode) -> f64 {
        self.get_shard_bytes() + (mode.get_copy_count() - 1) as f64 * self.get_stored_bytes(mode)
    }

    /// Returns this scenario with `spare_count` spares.
    pub fn with_spares(&self, spare_count: u32) -> Self {
        Self { layout: Layout { spare_count, ..self.layout }, ..*self }
    }

    /// Returns the estimate for the number of spares with the fewest expected node-hours.
    pub fn choose_spares(&self, mode: CheckpointMode) -> Estimate {
        let estimate_job = |spare_count| self.with_spares(spare_count).estimate_job(mode);
        // The node-hours fall to one minimum and then rise. Far below it they are all enormous, and
        // the probability of a loss no longer resolves their differences.
        let is_too_few = |spare_count: u32| {
            let [job, larger] = [spare_count, spare_count + 1].map(estimate_job);
            larger.expected_node_hours < job.expected_node_hours
                || larger.unrecoverable_probability > 1.0 - 1e-6
        };
        let limit = Layout::MAX_NODE_COUNT.saturating_sub(self.layout.get_member_count());
        let limit = if self.layout.parity_count == 0 { 0 } else { limit };
        // Doubling first keeps the counts, and so the work, near the answer.
        let mut upper_bound = 1;
        while upper_bound < limit && is_too_few(upper_bound) {
            upper_bound *= 2;
        }
        let counts = Vec::from_iter(0..upper_bound.min(limit));
        estimate_job(counts.partition_point(|&spare_count| is_too_few(spare_count)) as u32)
    }

    /// Returns the estimate with the fewest expected node-hours that meets `RELIABLE_LOSS_PROBABILITY`
    /// and survives a failure domain. It can have wider stripes, more parity and other spares.
    pub fn choose_reliable_layout(&self, mode: CheckpointMode) -> Option<Estimate> {
        let Layout { stripe_width, parity_count, .. } = self.layout;
        let layouts = [stripe_width, WIDE_STRIPE_WIDTH].into_iter().flat_map(|stripe_width| {
            let parity_counts = parity_count.max(1)..=parity_count + 2;
            parity_counts.map(move |parity_count| Layout {
                stripe_width,
                parity_count,
                ..self.layout
            })
        });
        let estimates = layouts.filter(|layout| layout.validate().is_ok()).filter_map(|layout| {
            let scenario = Self { layout, ..*self };
            let mut job = scenario.choose_spares(mode);
            while job.unrecoverable_probability > RELIABLE_LOSS_PROBABILITY {
                let larger = scenario.with_spares(job.spare_count + 1).estimate_job(mode);
                // No spare helps against failures that overlap.
                let is_safer =
                    larger.unrecoverable_probability < 0.99 * job.unrecoverable_probability;
                job = is_safer.then_some(larger)?;
            }
            (job.tolerated_domain_count > 0).then_some(job)
        });
        estimates
            .min_by(|left, right| left.expected_node_hours.total_cmp(&right.expected_node_hours))
    }

    /// Returns whether a worker in blocking mode has the memory for its pieces of all parity rows, of
    /// the saved and the new epoch.
    fn can_hold_parity(&self) -> bool {
        let min_width = self.layout.get_worker_count() / self.layout.get_stripe_count();
        let slice_count = (min_width / self.layout.parity_count.max(1)).saturating_sub(1);
        let piece_bytes = self.get_stored_bytes(CheckpointMode::Blocking) / f64::from(slice_count);
        self.has_memory_for(self.get_worker_bytes(CheckpointMode::Blocking) + 2.0 * piece_bytes)
    }

    pub fn estimate_job(&self, mode: CheckpointMode) -> Estimate {
        let (layout, stored_bytes) = (self.layout, self.get_stored_bytes(mode));
        let checkpoint::Times { stall_seconds, save_seconds, cost_seconds } =
            self.estimate_checkpoint(mode);
        let rebuild_seconds = self.get_transfer_seconds(stored_bytes, 1.0);
        let cost = Duration::from_secs_f64(cost_seconds);
        let mean_time = Duration::from_secs_f64(self.mean_time_between_failures);
        let interval_seconds = compute_interval(cost, Some(mean_time)).as_secs_f64();
        // The program initializes during the rebuild, and then copies its state back.
        let recovery_seconds = self.detection_time
            + rebuild_seconds.max(self.initialization_time)
            + self.get_copy_seconds();
        // Work done during a background save counts for the next epoch, and is lost with a failure.
        let overlap_seconds = (save_seconds - cost_seconds).max(0.0);
        let cycle = output::Cycle {
            work_seconds: interval_seconds + overlap_seconds,
            cost_seconds,
            recovery_seconds: recovery_seconds + overlap_seconds,
        };
        let output = self.estimate_output(cycle);
        let goodput =
            self.compute_goodput(cycle.work_seconds, cost_seconds, cycle.recovery_seconds)
                * output.goodput_factor
                / (1.0 + self.steady_overhead);

        let worker_count = layout.get_worker_count();
        let member_count = layout.get_member_count() + layout.get_extra_voter_count();
        let node_failure_rate = 1.0 / (self.mean_time_between_failures * f64::from(worker_count));
        // The bound keeps the times finite for a job that makes no progress.
        let wall_seconds = self.run_length / goodput.max(1e-6);
        let failures = FailureModel {
            layout,
            node_failure_rate,
            multiple_failure_fraction: self.multiple_failure_fraction,
            multiple_failure_size: self.multiple_failure_size,
            repair_time: self.detection_time + rebuild_seconds,
            parity_move_time: self.can_hold_parity().then_some(recovery_seconds + save_seconds),
            replacement_time: self.replacement_time,
        };
        let risk = failures.estimate_risk(wall_seconds);
        let goodput = goodput / risk.time_factor;
        let node_count = member_count + layout.spare_count;
        let stripe_count = layout.get_stripe_count();
        Estimate {
            stripe_width: layout.get_stripe_workers(0).len() as u32,
            worker_count,
            stripe_count,
            parity_count: layout.parity_count,
            parity_node_count: member_count - worker_count,
            spare_count: layout.spare_count,
            node_count,
            expected_failure_count: node_failure_rate * f64::from(member_count) * wall_seconds,
            mode,
            worker_memory_bytes: self.get_worker_bytes(mode) as u64,
            parity_memory_bytes: stored_bytes as u64 * 2,
            stall_seconds,
            save_seconds,
            cost_seconds,
            interval_seconds,
            rebuild_seconds,
            recovery_seconds,
            failure_free_overhead: cost_seconds / (interval_seconds + save_seconds),
            output,
            goodput,
            goodput_per_node_hour: goodput * f64::from(worker_count) / f64::from(node_count),
            expected_node_hours: f64::from(node_count) * self.run_length / goodput / 3600.0,
            unrecoverable_probability: risk.loss_probability,
            tolerated_neighbor_count: layout.parity_count * stripe_count,
            tolerated_domain_count: layout.parity_count / self.domain_size.div_ceil(stripe_count),
        }
    }

    /// Estimates the same job with checkpoints on disk, restarted at once on a replacement node. A program
    /// with restarts uses those, and writes them as often as is best.
    pub fn estimate_disk_checkpoints(&self) -> DiskEstimate {
        let job_bytes = self.rank_state_bytes * f64::from(self.layout.rank_count);
        let modelled = (job_bytes / self.disk_rate).max(self.get_shard_bytes() / self.link_rate);
        let own_seconds = self.get_restart_seconds();
        let cost = self.disk_checkpoint_time.unwrap_or(if own_seconds > 0.0 {
            own_seconds
        } else {
            modelled
        });
        let interval_seconds =
            ((2.0 * cost * self.mean_time_between_failures).sqrt() - cost).max(cost);
        let restart_seconds = self.detection_time + self.initialization_time + cost;
        DiskEstimate {
            checkpoint_seconds: cost,
            interval_seconds,
            // The run length includes the restarts that the program writes anyway.
            goodput: (self.compute_goodput(interval_seconds, cost, restart_seconds)
                / (1.0 - own_seconds / self.output.restart_period))
                .min(1.0),
        }
    }

    /// Daly's expected run time under exponentially distributed failures.
    fn compute_wall_seconds(
        &self,
        work_seconds: f64,
        cost_seconds: f64,
        restart_seconds: f64,
    ) -> f64 {
        let mean = self.mean_time_between_failures;
        // The bound keeps the times finite for a job that makes no progress.
        (mean * (restart_seconds / mean).exp() * ((work_seconds + cost_seconds) / mean).exp_m1())
            .min(1e100)
    }

    fn compute_goodput(&self, work_seconds: f64, cost_seconds: f64, restart_seconds: f64) -> f64 {
        work_seconds / self.compute_wall_seconds(work_seconds, cost_seconds, restart_seconds)
    }
}
