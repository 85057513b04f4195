//! The times of one checkpoint.

use std::time::Duration;

use respare_types::interval::compute_background_cost;
use respare_types::ranks::CheckpointMode;
use respare_types::transfer::BACKGROUND_LINK_FRACTION;

use crate::{Scenario, rates};

const GB: f64 = 1e9;

pub(crate) struct Times {
    pub stall_seconds: f64,
    pub save_seconds: f64,
    pub cost_seconds: f64,
}

impl Scenario {
    pub(crate) fn estimate_checkpoint(&self, mode: CheckpointMode) -> Times {
        let k = self.layout.get_stripe_workers(0).len() as f64;
        let m = f64::from(self.layout.get_row_count());
        let (sent_fraction, packing_seconds) = match self.is_packed(mode) {
            true => {
                (self.packed_fraction, self.get_gigabytes_per_cpu() * rates::SECONDS_PER_PACKED_GB)
            }
            false => (self.changed_fraction, 0.0),
        };
        let encoded_fraction = if m == 0.0 { 0.0 } else { sent_fraction };
        let encoded_bytes = self.get_shard_bytes() * encoded_fraction;
        let traffic_factor = (k + m - 1.0) / k;
        let encoding_seconds = self.get_transfer_seconds(encoded_bytes, traffic_factor);
        let copy_seconds = self.get_copy_seconds();
        if mode == CheckpointMode::Blocking {
            let modelled =
                rates::BLOCKING_FACTOR * (encoding_seconds + copy_seconds) + packing_seconds;
            let seconds = self.checkpoint_cost.unwrap_or(modelled);
            return Times { stall_seconds: seconds, save_seconds: seconds, cost_seconds: seconds };
        }
        let measured_cost = self.get_gigabytes_per_cpu()
            * (rates::SECONDS_PER_COMPARED_GB + encoded_fraction * rates::SECONDS_PER_CHANGED_GB);
        // A node that is slower than the measured one loses at least its copy and its CPU time.
        let background_seconds = self.encoding_rate.map_or(0.0, |rate| {
            let cpu_time = Duration::from_secs_f64(encoded_bytes / rate);
            compute_background_cost(cpu_time, self.node_cpu_count).as_secs_f64()
        });
        let modelled = measured_cost.max(copy_seconds + background_seconds.min(encoding_seconds));
        let cost_seconds = self.checkpoint_cost.unwrap_or(modelled);
        let sent_gigabytes = self.get_gigabytes_per_cpu() * encoded_fraction * traffic_factor;
        let sliced_seconds = sent_gigabytes * rates::SECONDS_PER_SENT_GB;
        let link_seconds = encoded_bytes * traffic_factor / self.link_rate;
        let paced_seconds = match link_seconds > sliced_seconds {
            true => encoding_seconds.max(link_seconds / BACKGROUND_LINK_FRACTION),
            false => encoding_seconds.max(sliced_seconds),
        };
        Times {
            stall_seconds: copy_seconds.min(cost_seconds),
            save_seconds: cost_seconds.max(copy_seconds + paced_seconds),
            cost_seconds,
        }
    }

    fn get_gigabytes_per_cpu(&self) -> f64 {
        self.get_shard_bytes() / GB / self.node_cpu_count
    }

    pub(crate) fn get_copy_seconds(&self) -> f64 {
        let measured = self.get_gigabytes_per_cpu() * rates::SECONDS_PER_COPIED_GB;
        self.copy_rate.map_or(measured, |rate| self.get_shard_bytes() / rate)
    }

    /// Returns the time in which a node codes `bytes` and sends `traffic_factor` times as many.
    pub(crate) fn get_transfer_seconds(&self, bytes: f64, traffic_factor: f64) -> f64 {
        let rate = self.encoding_rate.unwrap_or(GB / rates::CPU_SECONDS_PER_ENCODED_GB);
        (bytes * traffic_factor / self.link_rate).max(bytes / rate / self.node_cpu_count)
    }
}
