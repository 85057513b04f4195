//! Launches ranks with the image runtime, and keeps the records by which they are relaunched.
//!
//! A record is part of each image. A spare also gets it from the other workers, so that its ranks
//! can start MPI while their shard is rebuilt.

use std::io;
use std::process::Command;

use respare_image_launcher::{IS_SUPPORTED, ImageRuntime};
use respare_publisher::error::{is_disk_full, is_outage_error};
use respare_rank_ipc::process_tree::TreeLaunch;
use respare_rank_ipc::{ImageTrailer, LaunchRecord};
use respare_shard::PartLabel;
use respare_types::Peer;
use respare_types::ranks::{RankEvent, SnapshotKind};
use respare_types::ranks::{RankFailure, RankFailureKind};

use crate::event_loop::{Context, TaskResult};
use crate::generation::Worker;

/// The records of some ranks: each with the first rank of a run of equal ones, and the run's end.
pub(crate) type LaunchRuns = Vec<(std::ops::Range<u32>, LaunchRecord)>;

/// What all workers have reported in the latest generation in which the whole job computed.
#[derive(Default)]
pub(crate) struct JobLaunches {
    workers: Vec<Peer>,
    runs: LaunchRuns,
}

fn append_run(runs: &mut LaunchRuns, ranks: std::ops::Range<u32>, record: &LaunchRecord) {
    match runs.last_mut() {
        Some((last, other)) if last.end == ranks.start && other == record => last.end = ranks.end,
        _ => runs.push((ranks, record.clone())),
    }
}

impl Context {
    /// Adds the image runtime to `command`, unless the job uses regions and `has_wrappers` is `false`. Returns a
    /// descriptor that the process must inherit.
    pub(crate) fn configure_images(
        &self,
        command: &mut Command,
        resumed_kind: Option<SnapshotKind>,
        launch: Option<&TreeLaunch>,
        has_wrappers: impl FnOnce() -> bool,
    ) -> io::Result<Option<std::os::fd::OwnedFd>> {
        let kind = self.config.snapshot.or(resumed_kind);
        let snapshot = match (kind, self.config.snapshot) {
            (Some(SnapshotKind::Regions), _) => None,
            (_, Some(_)) => Some("image"),
            (_, None) => Some("auto"),
        };
        if !IS_SUPPORTED || snapshot.is_none() && !has_wrappers() {
            return Ok(None);
        }
        let mut runtime = self.image_runtime.borrow_mut();
        if runtime.is_none() {
            match ImageRuntime::create() {
                // Regions need no images: a restore then repeats the wrappers.
                Err(_) if snapshot.is_none() && launch.is_none() => return Ok(None),
                result => *runtime = Some(result?),
            }
        }
        let runtime = runtime.as_ref().expect("the runtime was just created");
        runtime.configure_rank(command, snapshot, launch.filter(|_| resumed_kind.is_some()))
    }
}

impl Worker {
    pub(crate) fn uses_images(&self) -> bool {
        self.ranks.iter().any(|rank| rank.uses_images)
    }

    pub(crate) fn resumes_images(&self) -> bool {
        self.plan.resume.is_some_and(|resume| resume.snapshot == SnapshotKind::Image)
    }

    pub(crate) fn list_local_launches(&self) -> LaunchRuns {
        let mut runs = Vec::new();
        for rank in self.ranks.iter().filter(|rank| rank.uses_images) {
            let ranks = rank.rank.0..rank.rank.0 + 1;
            rank.launch.as_ref().inspect(|record| append_run(&mut runs, ranks, record));
        }
        runs
    }

    pub(crate) fn store_job_launches(&mut self, all_runs: LaunchRuns) {
        let mut runs = Vec::new();
        all_runs.into_iter().for_each(|(ranks, record)| append_run(&mut runs, ranks, &record));
        self.job_launches = JobLaunches { workers: self.plan.workers.clone(), runs };
    }

    /// Offers the records of the workers that have been replaced.
    pub(crate) fn exchange_launches(&mut self) {
        let JobLaunches { workers, runs } = &self.job_launches;
        let pairs = workers.iter().zip(&self.plan.workers).zip(0..);
        let replaced: Vec<_> = pairs
            .filter(|((old, new), _)| old != new)
            .map(|(_, index)| self.context.config.layout.get_worker_ranks(index))
            .collect();
        let is_needed = |ranks: &std::ops::Range<u32>| {
            replaced.iter().any(|other| ranks.start < other.end && other.start < ranks.end)
        };
        let offered: Vec<_> = runs.iter().filter(|(ranks, _)| is_needed(ranks)).collect();
        let data = postcard::to_stdvec(&offered).expect("a record is serializable");
        let exchange = self.exchange.clone();
        self.spawn_task(async move {
            let offers = exchange.allgather("launches", data).await.unwrap_or_default();
            let runs = offers.iter().flat_map(|offer| postcard::from_bytes::<LaunchRuns>(offer));
            TaskResult::LaunchesOffered(runs.flatten().collect())
        });
    }

    pub(crate) fn accept_launches(&mut self, runs: &LaunchRuns) {
        for rank in self.ranks.iter_mut().filter(|rank| rank.launch.is_none()) {
            let run = runs.iter().find(|(ranks, _)| ranks.contains(&rank.rank.0));
            rank.launch = run.map(|(_, record)| record.clone());
        }
    }

    /// Takes the records that no other worker has offered from the saved shard.
    pub(crate) fn read_missing_launches(&mut self) {
        let (Some(shard), Some(resume)) = (self.saved_shard.clone(), self.plan.resume) else {
            return;
        };
        for rank in self.ranks.iter_mut().filter(|rank| rank.launch.is_none()) {
            let part = shard.find_part(&PartLabel::Snapshot(rank.rank)).expect("a part per rank");
            let image = part.create_view().expect("a saved snapshot is in slots");
            let Ok(trailer) = ImageTrailer::read(&image) else {
                self.saved_shard = None;
                return self.context.emit_event(RankEvent::ShardLost { epoch: resume.epoch });
            };
            rank.launch = Some(trailer.launch);
        }
    }

    /// Reports a rank whose image does not fit this host.
    pub(crate) fn report_unrestorable(&self, index: usize, cause: &str) {
        let problem = format!("cannot restore rank {}: {cause}", self.ranks[index].rank);
        // A full disk can be this host's own, so a new worker gives way to another one.
        let is_outage = |error: std::io::Error| {
            is_outage_error(&error)
                || is_disk_full(error.kind()) && !self.job_launches.workers.is_empty()
        };
        if self.has_output_failed || list_named_errors(cause).any(is_outage) {
            return self.emit_failure(RankFailure {
                rank: self.ranks[index].rank,
                kind: RankFailureKind::OutputFailed,
                description: format!("cannot be restored: {cause}"),
                ending: None,
            });
        }
        // If the rank has run here before, its files have changed, and no other host is better.
        match self.job_launches.workers.is_empty() {
            true => self.context.emit_node_fault(problem),
            false => self.context.emit_misconfiguration(problem),
        }
    }
}

/// Returns each `io::Error` in `message`, since a rank reports them as text.
fn list_named_errors(message: &str) -> impl Iterator<Item = std::io::Error> {
    let numbers =
        message.split("(os error ").skip(1).filter_map(|it| it.split_once(')')?.0.parse().ok());
    numbers.map(std::io::Error::from_raw_os_error)
}
