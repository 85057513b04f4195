//! One observed run of a job.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use respare_driver::{Cluster, Event, EventRecord, JobCommand, JobResult, poll_until};

use crate::fault::{Fault, FaultInjector};
use crate::memory::{MemorySample, MemorySampler};
use crate::recovery::{Recovery, analyze_faults};

pub struct Run {
    pub result: JobResult,
    /// When `respare run` was started, in Unix seconds.
    pub launch_time: f64,
    pub start_time: f64,
    pub finish_time: f64,
    /// The nodes at `job_started`.
    pub cluster: Cluster,
    pub faults: Vec<Fault>,
    /// Empty for a run with failures.
    pub memory_samples: Vec<MemorySample>,
}

pub fn get_unix_time() -> f64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

impl Run {
    /// Runs `command` to its end, and fails unless it succeeds.
    pub fn execute_job(
        command: &JobCommand,
        timeout: Duration,
        mut injector: Option<&mut FaultInjector>,
    ) -> Result<Self> {
        let launch_time = get_unix_time();
        let mut job = command.start()?;
        let start_time = job.wait_for_event(timeout, |event| *event == Event::JobStarted)?.time;
        let cluster = job.get_cluster().clone();
        let (mut faults, mut sampler) = (Vec::new(), MemorySampler::default());
        injector.iter_mut().for_each(|injector| injector.begin_job());
        poll_until(timeout, || {
            match &mut injector {
                Some(injector) => faults.extend(injector.inject_if_due(&mut job, get_unix_time())?),
                None => sampler.sample_if_due(&cluster, get_unix_time()),
            }
            job.get_session().get_exit_status()
        })?;
        let result = job.wait(Duration::ZERO).with_context(|| {
            format!("the job exceeded --timeout {timeout:?} after {} failures", faults.len())
        })?;
        result.check_success()?;
        let finish =
            result.events.iter().find(|record| matches!(record.event, Event::JobFinished { .. }));
        let finish_time = finish.context("the event log has no job_finished")?.time;
        let memory_samples = sampler.samples;
        Ok(Self { result, launch_time, start_time, finish_time, cluster, faults, memory_samples })
    }

    pub fn get_wall_seconds(&self) -> f64 {
        self.result.wall_time.as_secs_f64()
    }

    /// Returns the time from `job_started` to `job_finished`.
    pub fn get_compute_seconds(&self) -> f64 {
        self.finish_time - self.start_time
    }

    /// Returns the time from the first launch of the last rank until every rank computes.
    pub fn get_initialization_seconds(&self) -> f64 {
        let launches = self.result.events.iter().filter(|record| {
            matches!(record.event, Event::RankStarted { .. }) && record.time <= self.start_time
        });
        self.start_time - launches.map(|record| record.time).fold(f64::NAN, f64::max)
    }

    pub fn get_peak_memory_bytes(&self) -> f64 {
        self.memory_samples.iter().map(|sample| sample.bytes as f64).fold(f64::NAN, f64::max)
    }

    /// Returns the failures whose repair ended before the job did.
    pub fn list_recoveries(&self) -> Vec<Recovery> {
        analyze_faults(&self.faults, &self.result.events)
    }

    pub fn list_saved_epochs(&self) -> Vec<SavedEpoch> {
        list_saved_epochs(&self.result.events)
    }
}

pub fn list_saved_epochs(events: &[EventRecord]) -> Vec<SavedEpoch> {
    let epochs = events.iter().filter_map(|record| match record.event {
        Event::EpochSaved {
            state_bytes,
            changed_bytes,
            stall_seconds,
            save_seconds,
            max_node_sent_bytes,
            mode,
            cost_seconds,
            commit_seconds,
            ..
        } => Some(SavedEpoch {
            time: record.time,
            state_bytes,
            changed_bytes,
            stall_seconds,
            save_seconds,
            max_node_sent_bytes,
            mode,
            cost_seconds,
            commit_seconds,
        }),
        _ => None,
    });
    epochs.collect()
}

/// The fields of one `epoch_saved` event.
#[derive(Clone, Copy)]
pub struct SavedEpoch {
    pub time: f64,
    pub state_bytes: u64,
    pub changed_bytes: u64,
    pub stall_seconds: f64,
    pub save_seconds: f64,
    pub max_node_sent_bytes: u64,
    pub mode: respare_types::ranks::CheckpointMode,
    pub cost_seconds: f64,
    pub commit_seconds: f64,
}
