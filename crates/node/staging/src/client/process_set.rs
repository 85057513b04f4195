//! A set of processes that excludes those to which the kernel later gives the same ids.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use procfs::process::Process;
use procfs::{ProcError, ProcResult};

/// Exited processes are dropped from a set when it has a multiple of this many.
const PROCESS_PRUNING_COUNT: usize = 1024;
/// Within this time, no further process of the same rank gets the id of one that has made a call.
const READING_LIFETIME: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct ProcessSet {
    /// By process id. A process whose start time could not be read always counts as a member.
    start_times: BTreeMap<u32, Option<u64>>,
    /// The process whose start time was read last, and when.
    last_reading: Option<(u32, Instant)>,
}

fn read_start_time(process_id: u32) -> ProcResult<u64> {
    Ok(Process::new(process_id as i32)?.stat()?.starttime)
}

impl ProcessSet {
    pub fn add_process(&mut self, process_id: u32) {
        let is_current =
            |(id, time): (u32, Instant)| id == process_id && time.elapsed() < READING_LIFETIME;
        if self.last_reading.is_some_and(is_current) && self.start_times.contains_key(&process_id) {
            return;
        }
        self.last_reading = Some((process_id, Instant::now()));
        let start_time = match read_start_time(process_id) {
            Err(ProcError::NotFound(_)) => return,
            result => result.ok(),
        };
        if self.start_times.insert(process_id, start_time).is_none()
            && self.start_times.len().is_multiple_of(PROCESS_PRUNING_COUNT)
        {
            self.start_times
                .retain(|&id, _| !matches!(read_start_time(id), Err(ProcError::NotFound(_))));
        }
    }

    pub fn remove_process(&mut self, process_id: u32) {
        self.start_times.remove(&process_id);
    }

    /// Includes exited processes whose ids are still free.
    pub fn iterate_ids(&self) -> impl Iterator<Item = u32> {
        self.start_times.iter().filter_map(|(&id, start_time)| {
            let is_reused = start_time
                .is_some_and(|expected| read_start_time(id).is_ok_and(|time| time != expected));
            (!is_reused).then_some(id)
        })
    }
}
