//! Allocates the buffers of an epoch while the ranks still run.
//!
//! The size of an image is known only at its cut. It is forecast from the growth of the rank's
//! resident anonymous memory since the previous cut. A wrong forecast costs time and never a result,
//! because the cut fits the buffer to the exact size.

use std::time::{Duration, Instant};

use procfs::process::Process;
use respare_rank_ipc::SnapshotSize;
use respare_types::ranks::CheckpointMode;

use crate::event_loop::TaskResult;
use crate::generation::Worker;
use crate::rank::LocalRank;

/// A smaller growth adds little to the stall, and is often the temporary memory of one step.
const MIN_GROWTH_BYTES: usize = 4 << 20;
const MIN_GROWTH_DIVISOR: usize = 8;
/// A forecast has this fraction to spare, so that the cut rarely has to resize the buffer.
const MARGIN_DIVISOR: usize = 128;
/// The first cut directly follows the growth, so its forecast must lead. Shrinking a buffer is
/// cheap, and the node holds no saved snapshot yet.
const FIRST_MARGIN_DIVISOR: usize = 2;
/// An epoch opens after this many allocations even if the ranks keep growing.
const MAX_ROUND_COUNT: u32 = 3;
/// An epoch has no deadline before it opens, so it opens after this many failure timeouts at most.
const TIMEOUT_FACTOR: u32 = 10;
/// The sampling interval is this fraction of the time since the last growth, within the bounds.
const INTERVAL_DIVISOR: u32 = 8;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// The expected size of one rank's next image.
#[derive(Default)]
pub(crate) struct GrowthForecast {
    /// The rank's anonymous memory when it had the size of its latest image.
    base_resident_bytes: usize,
    /// It never falls before the cut, so that temporary memory causes one allocation at most.
    image_bytes: Option<usize>,
    /// The largest amount by which a forecast has exceeded its image.
    temporary_bytes: usize,
    /// Whether the latest image is much larger than its predecessor.
    pub is_growing: bool,
}

impl GrowthForecast {
    /// Returns whether `resident_bytes` has raised the forecast for an image of `latest_bytes`.
    fn record_sample(&mut self, latest_bytes: usize, resident_bytes: usize) -> bool {
        let growth = resident_bytes.saturating_sub(self.base_resident_bytes);
        let min_growth =
            (latest_bytes / MIN_GROWTH_DIVISOR).max(MIN_GROWTH_BYTES).max(self.temporary_bytes);
        let estimate = latest_bytes + growth;
        let margin =
            estimate / if latest_bytes == 0 { FIRST_MARGIN_DIVISOR } else { MARGIN_DIVISOR };
        let has_grown = match self.image_bytes {
            None => growth > min_growth,
            Some(forecast) => estimate + margin / 2 > forecast,
        };
        if has_grown {
            self.image_bytes = Some(estimate + margin);
        }
        has_grown
    }

    /// Compares the forecast with the image. The temporary memory of an initialization, before
    /// which `latest_bytes` is 0, does not recur.
    fn record_image(&mut self, latest_bytes: usize, image_bytes: usize) {
        self.is_growing = image_bytes > latest_bytes + latest_bytes / MIN_GROWTH_DIVISOR;
        if let Some(forecast) = self.image_bytes.filter(|_| latest_bytes > 0) {
            self.temporary_bytes = self.temporary_bytes.max(forecast.saturating_sub(image_bytes));
        }
    }
}

impl LocalRank {
    /// Returns the expected length of the next snapshot, which is exact at the cut.
    pub(crate) fn get_expected_bytes(&self) -> usize {
        self.growth.image_bytes.unwrap_or(self.size.total_bytes)
    }

    pub(crate) fn record_image_size(&mut self, size: SnapshotSize) {
        self.growth.record_image(self.size.total_bytes, size.total_bytes);
        self.size = size;
        self.restart_forecast();
    }

    /// Call it when the rank's memory is that of its latest image.
    pub(crate) fn restart_forecast(&mut self) {
        self.growth.image_bytes = None;
        self.growth.base_resident_bytes = self.read_resident_bytes().unwrap_or(usize::MAX);
    }

    /// Call it at the rank's first checkpoint call of a generation.
    pub(crate) fn measure_initialization(&mut self) {
        let Some(process) = self.process.as_mut().filter(|_| !self.uses_images) else { return };
        process.initialization_bytes = process.initialization_bytes.or_else(|| {
            let status = crate::signals::read_status(process.get_rank_pid())?;
            Some((status.vmhwm?.saturating_sub(status.rssfile? + status.rssshmem?) << 10) as usize)
        });
    }

    pub(crate) fn read_resident_bytes(&self) -> Option<usize> {
        read_anonymous_bytes(self.process.as_ref()?.get_rank_pid())
    }
}

/// Reads counters that need no lock on the memory map of `pid`.
pub(crate) fn read_anonymous_bytes(pid: u32) -> Option<usize> {
    let pages = Process::new(pid as i32).and_then(|process| process.statm()).ok()?;
    Some((pages.resident.saturating_sub(pages.shared) * procfs::page_size()) as usize)
}

/// The allocations for the latest `HoldRanks`.
pub(crate) struct Preallocation {
    started_at: Instant,
    last_growth_at: Instant,
    round_count: u32,
    is_sample_scheduled: bool,
    /// Whether the ranks have grown beyond background mode on their way to the cut.
    pub is_outgrown: bool,
}

impl Preallocation {
    pub fn new() -> Self {
        let now = Instant::now();
        Self {
            started_at: now,
            last_growth_at: now,
            round_count: 0,
            is_sample_scheduled: false,
            is_outgrown: false,
        }
    }
}

impl Worker {
    pub(crate) fn start_preallocation(&mut self) {
        let is_sample_scheduled = self.preallocation.is_sample_scheduled;
        self.preallocation = Preallocation { is_sample_scheduled, ..Preallocation::new() };
        self.ranks.iter_mut().for_each(|rank| rank.growth.image_bytes = None);
        self.measure_memory();
        self.schedule_growth_sample();
    }

    /// Allocates the buffers of the queued epoch. Returns whether it may open.
    pub(crate) fn advance_preallocation(&mut self) -> bool {
        // Ranks that are already held would gain nothing, and the stall would omit their wait.
        if self.checkpoints.is_holding_first_call || self.context.config.is_single_stepping {
            return true;
        }
        if !self.is_allocating() && self.preallocation.round_count < MAX_ROUND_COUNT {
            self.preallocation.round_count += 1;
            self.update_forecasts(&Vec::from_iter(0..self.ranks.len()));
            self.prepare_buffers_for_next_epoch();
        }
        let timeout = TIMEOUT_FACTOR * self.context.config.failure_timeout;
        !self.is_allocating() || self.preallocation.started_at.elapsed() >= timeout
    }

    /// Follows the ranks that grow on their way to the cut, as they do in an initialization.
    pub(crate) fn sample_growth(&mut self) {
        self.preallocation.is_sample_scheduled = false;
        let is_queued = self.checkpoints.queued_epoch.is_some();
        let is_initializing = is_queued && self.checkpoints.is_holding_first_call;
        let indexes: Vec<_> = (0..self.ranks.len())
            .filter(|&index| is_initializing || self.is_before_snapshot(index))
            .filter(|&index| self.ranks[index].uses_images)
            .collect();
        self.update_forecasts(&indexes);
        if self.can_prepare_buffers() {
            indexes.iter().for_each(|&index| self.prepare_buffer(index));
        }
        if is_queued || !indexes.is_empty() {
            self.schedule_growth_sample();
        }
    }

    fn schedule_growth_sample(&mut self) {
        if !std::mem::replace(&mut self.preallocation.is_sample_scheduled, true) {
            let interval = (self.preallocation.last_growth_at.elapsed() / INTERVAL_DIVISOR)
                .clamp(MIN_SAMPLE_INTERVAL, MAX_SAMPLE_INTERVAL);
            self.spawn_task(async move {
                tokio::time::sleep(interval).await;
                TaskResult::GrowthSampleDue
            });
        }
    }

    /// Forecasts count only while a node may hold three copies, which leaves the ranks room to grow further.
    fn update_forecasts(&mut self, indexes: &[usize]) {
        if self.context.config.checkpoint_mode == Some(CheckpointMode::Blocking) {
            return;
        }
        let mut has_grown = false;
        for &index in indexes {
            let rank = &mut self.ranks[index];
            if rank.uses_images
                && let Some(resident_bytes) = rank.read_resident_bytes()
            {
                has_grown |= rank.growth.record_sample(rank.size.total_bytes, resident_bytes);
            }
        }
        if !self.has_room_for_mode(CheckpointMode::Background, LocalRank::get_expected_bytes) {
            // The ranks may soon need the memory of the third copy.
            if has_grown && !std::mem::replace(&mut self.preallocation.is_outgrown, true) {
                self.free_unused_buffers();
            }
            self.ranks.iter_mut().for_each(|rank| rank.growth.image_bytes = None);
        } else if has_grown {
            self.preallocation.last_growth_at = Instant::now();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn forecast_follows_only_a_large_and_lasting_growth() {
        let mut forecast = GrowthForecast { base_resident_bytes: 90 * MIB, ..Default::default() };
        assert!(!forecast.record_sample(80 * MIB, 100 * MIB), "an eighth is too little");
        assert!(forecast.record_sample(80 * MIB, 138 * MIB));
        assert!(!forecast.record_sample(80 * MIB, 90 * MIB));
        assert_eq!(forecast.image_bytes, Some(129 * MIB));

        forecast.record_image(80 * MIB, 80 * MIB);
        forecast.image_bytes = None;
        assert!(!forecast.record_sample(80 * MIB, 138 * MIB), "this growth was temporary");
        assert!(forecast.record_sample(80 * MIB, 150 * MIB));
    }
}
