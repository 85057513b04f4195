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
    /// The share of the state that an epoch encodes and sends.
    pub changed_fraction: f64,
    /// The nodes of one failure domain.
    pub domain_size: u32,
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
    /// The wait for a requested spare; `None` reserves all spares at the start.
    pub replacement_time: Option<f64>,
    /// The rate at which the whole job writes to or reads from the shared file system.
    pub disk_rate: f64,
    /// The measured time of a checkpoint on disk, which replaces the modelled one.
    pub disk_checkpoint_time: Option<f64>,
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
    /// Per run, if nodes fail independently.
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
        let get_transfer_seconds = |bytes: f64, traffic_factor: f64| {
            (bytes * traffic_factor / self.link_rate)
                .max(bytes / self.encoding_rate / self.node_cpu_count)
        };
        // Finding the changes still reads the whole state, so the copy is not scaled.
        let encoded_bytes = if m == 0.0 { 0.0 } else { shard_bytes * self.changed_fraction };
        let cpu_seconds = encoded_bytes / self.encoding_rate;
        let encoding_seconds = get_transfer_seconds(encoded_bytes, (k + m - 1.0) / k);
        let rebuild_seconds = get_transfer_seconds(shard_bytes, 1.0);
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
        let reserved_count = count_spares(expected_failure_count, member_count);
        let spare_count = match self.replacement_time {
            // Without parity no node is ever replaced.
            _ if m == 0.0 => 0,
            Some(time) => {
                count_pool_spares(expected_failure_count, time / wall_seconds, reserved_count)
            }
            None => reserved_count,
        };
        // A stripe is lost if m more of its nodes fail before a failure is repaired.
        let overlap_probability =
            (node_failure_rate * (self.detection_time + rebuild_seconds)).min(1.0);
        let other_node_count = u64::from(stripe_width + layout.parity_count - 1);
        let loss_rate =
            binomial(other_node_count, layout.parity_count.into()) * overlap_probability.powf(m);
        // After an unrecoverable loss, the job starts again from the beginning.
        let loss_count = (expected_failure_count * loss_rate).max(f64::MIN_POSITIVE);
        let goodput = goodput * (loss_count / loss_count.exp_m1());
        let stripe_count = layout.get_stripe_count();
        Estimate {
            stripe_width,
            worker_count,
            stripe_count,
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
            unrecoverable_probability: -(-loss_count).exp_m1(),
            tolerated_neighbor_count: layout.parity_count * stripe_count,
            tolerated_domain_count: layout.parity_count / self.domain_size.div_ceil(stripe_count),
        }
    }

    /// Estimates the same job with checkpoints on disk, restarted at once on a replacement node.
    pub fn estimate_disk_checkpoints(&self) -> DiskEstimate {
        let job_bytes = self.rank_state_bytes * f64::from(self.layout.rank_count);
        let modelled = (job_bytes / self.disk_rate).max(self.get_shard_bytes() / self.link_rate);
        let cost = self.disk_checkpoint_time.unwrap_or(modelled);
        let interval_seconds =
            ((2.0 * cost * self.mean_time_between_failures).sqrt() - cost).max(cost);
        let restart_seconds = self.detection_time + self.initialization_time + cost;
        DiskEstimate {
            checkpoint_seconds: cost,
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

/// Returns the smallest pool, up to `limit`, that no failure finds empty if each one is answered by
/// a new node after `wait_fraction` of the run. The requests that are open at a failure are those of
/// the failures in that time, a Poisson count.
fn count_pool_spares(expected_failure_count: f64, wait_fraction: f64, limit: u64) -> u64 {
    let mean = expected_failure_count * wait_fraction;
    let Ok(open_requests) = Poisson::new(mean) else { return limit.min(1) };
    let is_enough = |&count: &u64| {
        expected_failure_count * open_requests.sf(count - 1) <= 1.0 - SPARE_CONFIDENCE
    };
    ((mean as u64).max(1)..limit).find(is_enough).unwrap_or(limit)
}
