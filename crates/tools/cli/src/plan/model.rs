//! The cost and risk of a job, from its layout, its hardware and its failure rate.

use std::time::Duration;

use respare_types::Layout;
use respare_types::interval::{compute_background_cost, compute_interval};
use respare_types::pacing::STEADY_FACTOR;
use respare_types::ranks::CheckpointMode;
use serde::Serialize;
use statrs::distribution::{DiscreteCDF, Poisson};
use statrs::function::factorial::binomial;

/// The probability that the recommended spares last for the whole run.
pub const SPARE_CONFIDENCE: f64 = 0.999;

/// Times are in seconds, sizes in bytes and rates in bytes per second.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub layout: Layout,
    pub rank_state_bytes: f64,
    pub node_memory_bytes: Option<f64>,
    pub node_cpu_count: f64,
    pub link_rate: f64,
    /// The rate at which all ranks of one node copy their state.
    pub copy_rate: f64,
    /// The shard bytes that a node encodes per second of CPU time.
    pub encoding_rate: f64,
    /// The measured cost of a checkpoint, which replaces the modelled one.
    pub checkpoint_cost: Option<f64>,
    pub run_length: f64,
    /// Between failures of worker nodes. Other nodes fail as often as a worker.
    pub mean_time_between_failures: f64,
    pub detection_time: f64,
    pub initialization_time: f64,
    pub disk_checkpoint_time: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Estimate {
    pub stripe_width: u32,
    pub worker_count: u32,
    pub stripe_count: u32,
    pub parity_node_count: u32,
    pub spare_count: u64,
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
    /// The share of the run time that checkpoints take while no failure rate is known.
    pub failure_free_overhead: f64,
    pub goodput: f64,
    pub goodput_per_node_hour: f64,
    pub unrecoverable_probability: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct DiskEstimate {
    pub interval_seconds: f64,
    pub goodput: f64,
}

impl Scenario {
    /// Returns the state of a full worker node, S.
    pub fn get_shard_bytes(&self) -> f64 {
        self.rank_state_bytes * f64::from(self.layout.ranks_per_node)
    }

    /// Returns the mode that `auto` chooses, or `None` if not even two copies fit.
    pub fn choose_mode(&self) -> Option<CheckpointMode> {
        let modes = [CheckpointMode::Background, CheckpointMode::Blocking].into_iter();
        let get_bytes =
            |mode: CheckpointMode| self.get_shard_bytes() * mode.get_copy_count() as f64;
        modes
            .into_iter()
            .find(|&mode| self.node_memory_bytes.is_none_or(|bytes| get_bytes(mode) <= bytes))
    }

    pub fn estimate_job(&self, mode: CheckpointMode) -> Estimate {
        let (layout, shard_bytes) = (self.layout, self.get_shard_bytes());
        let stripe_width = layout.get_stripe_workers(0).len() as u32;
        let (k, m) = (f64::from(stripe_width), f64::from(layout.parity_count));
        let copy_seconds = shard_bytes / self.copy_rate;
        let cpu_seconds = if m == 0.0 { 0.0 } else { shard_bytes / self.encoding_rate };
        let get_transfer_seconds =
            |bytes: f64| (bytes / self.link_rate).max(cpu_seconds / self.node_cpu_count);
        let encoding_seconds =
            if m == 0.0 { 0.0 } else { get_transfer_seconds(shard_bytes * (k + m - 1.0) / k) };
        let rebuild_seconds = get_transfer_seconds(shard_bytes);
        let (stall_seconds, save_seconds, cost_seconds) = match mode {
            CheckpointMode::Background => {
                let background = compute_background_cost(
                    Duration::from_secs_f64(cpu_seconds),
                    self.node_cpu_count,
                );
                let cost = copy_seconds + background.as_secs_f64().min(encoding_seconds);
                (copy_seconds, copy_seconds + STEADY_FACTOR * encoding_seconds, cost)
            }
            // The checksum pass reads the state, so it takes half as long as the copy.
            CheckpointMode::Blocking => {
                let save = copy_seconds / 2.0 + encoding_seconds;
                (save + copy_seconds, save, save + copy_seconds)
            }
        };
        let cost_seconds = self.checkpoint_cost.unwrap_or(cost_seconds);
        let cost = Duration::from_secs_f64(cost_seconds);
        let mean_time = Duration::from_secs_f64(self.mean_time_between_failures);
        let interval_seconds = compute_interval(cost, Some(mean_time)).as_secs_f64();
        // The program initializes during the rebuild, and then copies its state back.
        let recovery_seconds =
            self.detection_time + rebuild_seconds.max(self.initialization_time) + copy_seconds;
        // Work done during a background save counts for the next epoch, and is lost with a failure.
        let overlap_seconds = (save_seconds - cost_seconds).max(0.0);
        let goodput = self.compute_goodput(
            interval_seconds + overlap_seconds,
            cost_seconds,
            recovery_seconds + overlap_seconds,
        );

        let worker_count = layout.get_worker_count();
        let member_count = layout.get_member_count() + layout.get_extra_voter_count();
        let node_failure_rate = 1.0 / (self.mean_time_between_failures * f64::from(worker_count));
        let wall_seconds = self.run_length / goodput;
        let expected_failure_count = node_failure_rate * f64::from(member_count) * wall_seconds;
        let spare_count = count_spares(expected_failure_count, member_count);
        // A stripe is lost if m more of its nodes fail before a failure is repaired.
        let overlap_probability =
            (node_failure_rate * (self.detection_time + rebuild_seconds)).min(1.0);
        let other_node_count = u64::from(stripe_width + layout.parity_count - 1);
        let loss_rate =
            binomial(other_node_count, layout.parity_count.into()) * overlap_probability.powf(m);
        Estimate {
            stripe_width,
            worker_count,
            stripe_count: layout.get_stripe_count(),
            parity_node_count: member_count - worker_count,
            spare_count,
            expected_failure_count,
            mode,
            worker_memory_bytes: shard_bytes as u64 * mode.get_copy_count(),
            parity_memory_bytes: shard_bytes as u64 * 2,
            stall_seconds,
            save_seconds,
            cost_seconds,
            interval_seconds,
            rebuild_seconds,
            recovery_seconds,
            failure_free_overhead: cost_seconds
                / (compute_interval(cost, None).as_secs_f64() + save_seconds),
            goodput,
            goodput_per_node_hour: goodput * f64::from(worker_count)
                / (f64::from(member_count) + spare_count as f64),
            unrecoverable_probability: -(-expected_failure_count * loss_rate).exp_m1(),
        }
    }

    /// Estimates the same job with checkpoints on disk, restarted at once on a replacement node.
    pub fn estimate_disk_checkpoints(&self) -> DiskEstimate {
        let cost = self.disk_checkpoint_time;
        let interval_seconds =
            ((2.0 * cost * self.mean_time_between_failures).sqrt() - cost).max(cost);
        let restart_seconds = self.detection_time + self.initialization_time + cost;
        DiskEstimate {
            interval_seconds,
            goodput: self.compute_goodput(interval_seconds, cost, restart_seconds),
        }
    }

    /// Daly's expected run time under exponentially distributed failures, inverted.
    fn compute_goodput(&self, work_seconds: f64, cost_seconds: f64, restart_seconds: f64) -> f64 {
        let mean = self.mean_time_between_failures;
        work_seconds
            / (mean
                * (restart_seconds / mean).exp()
                * ((work_seconds + cost_seconds) / mean).exp_m1())
    }
}

/// Returns the spares that cover the members' failures, given that idle spares fail too.
fn count_spares(expected_failure_count: f64, member_count: u32) -> u64 {
    // On average half of the spares are still idle.
    let mean = expected_failure_count
        * (1.0 + (expected_failure_count / f64::from(member_count)).min(2.0) / 2.0);
    match Poisson::new(mean) {
        Ok(distribution) if mean < 1e9 => (mean as u64..)
            .find(|&count| distribution.cdf(count) >= SPARE_CONFIDENCE)
            .expect("the CDF reaches 1"),
        _ => mean as u64,
    }
}
