//! Applies saved output records to the output directory.
//!
//! Each worker writes and verifies its plan. Worker 0 then applies the plans of all workers, in the
//! program's order, and the others wait for that before they publish their stdout.
//!
//! A publisher may die or pause between any two system calls. Every step is either repeatable with
//! the same result or fenced by the [`PublishingLock`].

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use respare_types::Epoch;

use crate::change_writer::ChangeWriter;
use crate::directory::{
    OutputDirectory, find_metadata, is_absent, is_present, remove_file_if_present,
};
use crate::displaced_files::{
    check_displaced_files, has_displaced_files, has_unfinished_displacements,
    mark_displacements_finished,
};
use crate::error::{OutputError, Result};
use crate::journal::Journal;
use crate::late_conflict::check_late_conflict;
use crate::late_publication::{abandon_relocated_epoch, get_abandonment_path};
use crate::merger::StdoutPosition;
use crate::nfs;
use crate::order::FileTime;
use crate::plans::moved_files::{record_moved_files, redirect_patches};
use crate::plans::stdout::complete_logs;
use crate::plans::{
    PlanFile, commit_plans, list_plans, mark_plan_verified, remove_plan, write_plan,
};
use crate::publication_marker::{create_publication_marker, remove_publication_marker};
use crate::publishing_lock::PublishingLock;
use crate::record::{Batch, OutputRecord};
use crate::renamed_directories::RenamedDirectories;
use crate::sealed_content::verify_files;
use crate::stdout_publisher::{StdoutSink, detach_logs, send_to_sink, write_logs};

/// Two nodes can take the lock from each other while one has yet to learn that it is fenced. The
/// random delay between attempts doubles from 2 ms to 65 s, until one of them has time to finish.
const MAX_ATTEMPT_COUNT: u32 = 16;
/// On a slow file system the delay grows with the time of the earlier attempts, up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(65);
/// A predecessor's last system call can move a file. One that stays missing is an error.
const MAX_MISSING_COUNT: u32 = 8;
/// The attempts after which a transient error is final. Each writes its bytes again, so no failed sync is trusted.
const MAX_TRANSIENT_COUNT: u32 = 4;
/// A worker that waits for another looks again after a quarter of the time that it has waited,
/// within these bounds.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

const WARNING_DELAY: Duration = Duration::from_secs(5);

#[cfg(feature = "fault-injection")]
pub use crate::faults::reach_fault_point;

/// Marks a point at which tests crash or pause the publisher.
#[cfg(not(feature = "fault-injection"))]
pub fn reach_fault_point() -> Result<()> {
    Ok(())
}

pub struct Publisher {
    directory: OutputDirectory,
    worker_index: u32,
    sink: Option<StdoutSink>,
    /// Once it is set, the publisher does not take a lost lock back, and waits for no other worker.
    is_stopped: Arc<AtomicBool>,
    lock: Option<PublishingLock>,
    /// The last epoch that this publisher has published completely.
    published_epoch: Epoch,
    /// The time of the current epoch's searches for moved files, which says nothing about contention.
    search_time: Duration,
}

impl Publisher {
    pub fn new(
        mut directory: OutputDirectory,
        worker_index: u32,
        sink: Option<StdoutSink>,
        is_stopped: Arc<AtomicBool>,
    ) -> Self {
        directory.renamed_directories = RenamedDirectories::default();
        Self {
            directory,
            worker_index,
            sink,
            is_stopped,
            lock: None,
            published_epoch: Epoch(0),
            search_time: Duration::ZERO,
        }
    }

    /// Publishes `record`, the record of the saved `epoch`. After the job's end it does nothing.
    pub fn publish(&mut self, epoch: Epoch, record: &OutputRecord) -> Result<()> {
        let start = record.batches.partition_point(|batch| batch.epoch <= self.published_epoch);
        let batches = &record.batches[start..];
        // Worker 0 reports the delay of any files, since all workers wait for them.
        let start_warning = || (!batches.is_empty()).then(|| start_delay_warning(epoch));
        let warning = (self.worker_index == 0).then(start_warning);
        let result =
            self.publish_files(batches, record.watermark == StdoutPosition::End).and_then(|()| {
                let _warning = warning.unwrap_or_else(start_warning);
                if self.published_epoch == Epoch(0) {
                    retry_transient(|| detach_logs(&self.directory, record))?;
                }
                retry_transient(|| write_logs(&self.directory, record, batches))
            });
        match result {
            Err(_) if is_present(&self.directory.get_finished_path()) => return Ok(()),
            result => result?,
        }
        if let Some(sink) = &self.sink {
            send_to_sink(sink, self.worker_index, epoch, record, batches)?;
        }
        self.published_epoch = self.published_epoch.max(epoch);
        Ok(())
    }

    fn publish_files(&mut self, batches: &[Arc<Batch>], is_final: bool) -> Result<()> {
        let own_batches = || batches.iter().filter(|batch| batch.has_plan());
        for batch in own_batches() {
            self.repeat_until_published(batch.epoch, |this| {
                write_plan(&this.directory, this.worker_index, batch)
            })?;
        }
        for batch in batches.iter().filter(|batch| batch.plan_count > 0) {
            self.repeat_until_published(batch.epoch, |this| this.publish_batch(batch))?;
            if self.worker_index == 0 {
                retry_transient(|| check_late_conflict(&self.directory))?;
            }
        }
        for batch in own_batches() {
            retry_transient(|| reach_fault_point().and_then(|()| self.remove_batch_files(batch)))?;
        }
        if self.worker_index != 0 || !retry_transient(|| has_displaced_files(&self.directory))? {
            return Ok(());
        }
        if is_final {
            return self.finish_displaced_files();
        }
        let lock = self.lock.as_ref().filter(|lock| lock.is_held());
        match retry_transient(|| check_displaced_files(&self.directory, lock, false)) {
            // The successor repeats the check.
            Err(OutputError::Io { .. }) if lock.is_some_and(|lock| !lock.is_held()) => Ok(()),
            result => result,
        }
    }

    /// Checks the displaced files for the last time. A fenced publisher can take the lock meanwhile.
    fn finish_displaced_files(&mut self) -> Result<()> {
        let (directory, mut attempt_count) = (&self.directory, 1);
        while let Err(error) = acquire_lock(&mut self.lock, directory)
            .and_then(|lock| check_displaced_files(directory, Some(lock), true))
        {
            self.lock = None;
            if !matches!(error, OutputError::Io { .. })
                || attempt_count == MAX_MISSING_COUNT
                || self.is_stopped.load(Relaxed)
            {
                return Err(error);
            }
            attempt_count += 1;
        }
        Ok(())
    }

    /// Removes the plan and the sealed files of the published `batch`. Whatever remains goes at the job's end.
    fn remove_batch_files(&self, batch: &Arc<Batch>) -> Result<()> {
        let (directory, worker_index, batch) =
            (self.directory.clone(), self.worker_index, batch.clone());
        nfs::run_removal(&self.directory.staging, move || {
            remove_plan(&directory, worker_index, batch.epoch)?;
            remove_sealed_files(&directory, &batch)
        })
    }

    fn publish_batch(&mut self, batch: &Batch) -> Result<()> {
        let find_plans = |this: &Self| {
            Ok::<_, OutputError>(
                list_plans(&this.directory)?.remove(&batch.epoch).unwrap_or_default(),
            )
        };
        // A predecessor, or an earlier attempt, may have verified the plan.
        if batch.has_plan()
            && !find_plans(self)?.get(&self.worker_index).is_some_and(|plan| plan.is_verified)
        {
            verify_files(&self.directory, &batch.changes, &batch.journal)?;
            reach_fault_point()?;
            mark_plan_verified(&self.directory, self.worker_index, batch.epoch)?;
        }
        let start_time = Instant::now();
        while !self.is_published(batch.epoch)? {
            if self.worker_index == 0 {
                let plans = find_plans(self)?;
                if plans.values().filter(|plan| plan.is_verified).count()
                    >= batch.plan_count as usize
                {
                    return self.apply_plans(batch.epoch, plans.values(), false);
                }
            }
            if self.is_stopped.load(Relaxed) || is_absent(&self.directory.staging) {
                let message =
                    format!("the job has stopped before epoch {} was published", batch.epoch);
                return Err(OutputError::Other(message));
            }
            thread::sleep((start_time.elapsed() / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL));
        }
        Ok(())
    }

    fn is_published(&self, epoch: Epoch) -> Result<bool> {
        Ok(PublishingLock::peek_progress(&self.directory)? >= epoch)
    }

    /// Returns after `timeout`, or once another publisher has finished `epoch`, or this one has stopped.
    fn wait_for_publication(&self, epoch: Epoch, timeout: Duration) {
        let deadline = Instant::now() + timeout;
        while let Some(remaining) = deadline.checked_duration_since(Instant::now())
            && !self.is_stopped.load(Relaxed)
            && !self.is_published(epoch).unwrap_or(false)
            && !is_absent(&self.directory.staging)
        {
            thread::sleep(remaining.min(MAX_POLL_INTERVAL));
        }
    }

    /// Runs `work` unless `epoch` is published, and again if another publisher has interfered.
    fn repeat_until_published(
        &mut self,
        epoch: Epoch,
        work: impl Fn(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let (mut attempt_count, mut missing_count, start_time) = (1, 0, Instant::now());
        self.search_time = Duration::ZERO;
        // A fenced node that is merely late leaves the lock to its successor.
        while let Err(error) = self
            .is_published(epoch)
            .and_then(|is_published| if is_published { Ok(()) } else { work(self) })
        {
            let is_held = self.lock.take().map(|lock| lock.is_held());
            // Whoever has published the epoch has also removed its sealed files.
            if self.is_published(epoch).unwrap_or(false) {
                return Ok(());
            }
            let is_contended = match (is_held, error.get_io_kind()) {
                (Some(false), _)
                | (None, Some(ErrorKind::NotFound))
                | (_, Some(ErrorKind::DirectoryNotEmpty | ErrorKind::StaleNetworkFileHandle)) => {
                    true
                }
                (Some(true), Some(ErrorKind::NotFound)) => {
                    missing_count += 1;
                    missing_count < MAX_MISSING_COUNT
                }
                _ => error.may_be_transient() && attempt_count < MAX_TRANSIENT_COUNT,
            };
            if !is_contended
                || attempt_count == MAX_ATTEMPT_COUNT
                || !is_present(&self.directory.staging)
            {
                return Err(error);
            }
            let max_delay = Duration::from_millis(1 << attempt_count)
                .max(start_time.elapsed().saturating_sub(self.search_time).min(MAX_RETRY_DELAY));
            self.wait_for_publication(epoch, max_delay.mul_f64(rand::random()));
            if self.is_stopped.load(Relaxed) {
                return Err(error);
            }
            attempt_count += 1;
        }
        Ok(())
    }

    /// Applies `files`, all plans of `epoch`. If `is_late`, it keeps files that are newer than those.
    fn apply_plans<'a>(
        &mut self,
        epoch: Epoch,
        files: impl Iterator<Item = &'a PlanFile>,
        is_late: bool,
    ) -> Result<()> {
        let result = self.read_and_apply_plans(epoch, files, is_late);
        self.directory.renamed_directories.clear_table();
        result
    }

    fn read_and_apply_plans<'a>(
        &mut self,
        epoch: Epoch,
        files: impl Iterator<Item = &'a PlanFile>,
        is_late: bool,
    ) -> Result<()> {
        let directory = &self.directory;
        let (mut changes, mut saved_at) = (Vec::new(), FileTime::default());
        let (mut journal, mut base_inodes, mut is_legacy) = (Journal::default(), Vec::new(), false);
        for file in files {
            let plan = file.read()?;
            if !file.is_verified {
                verify_files(directory, &plan.changes, &plan.journal)?;
            }
            saved_at = saved_at.max(plan.saved_at);
            is_legacy |= plan.is_legacy;
            changes.extend(plan.changes);
            journal.merge(plan.journal);
            base_inodes.extend(plan.base_inodes);
        }
        redirect_patches(directory, epoch, &mut changes, &mut journal)?;
        if is_late && abandon_relocated_epoch(directory, epoch, &changes, &journal)? {
            return Ok(());
        }
        // In a copy of the launch directory, a search would find the directories of the original.
        if !is_late {
            let start_time = Instant::now();
            directory.find_renamed_directories(epoch, &changes)?;
            self.search_time += start_time.elapsed();
        }
        let lock = acquire_lock(&mut self.lock, directory)?;
        if lock.get_progress()? >= epoch {
            return Ok(());
        }
        let writer = ChangeWriter::new(
            directory,
            lock,
            is_late.then_some(saved_at),
            is_legacy,
            journal.duration,
        )?;
        create_publication_marker(directory)?;
        let is_applied = match writer.apply_changes(epoch, &changes, &journal) {
            Err(error) if !is_late => {
                let start_time = Instant::now();
                let result =
                    record_moved_files(lock, epoch, (&changes, &journal), base_inodes, error);
                self.search_time += start_time.elapsed();
                Err(result?)
            }
            result => result,
        }?;
        remove_publication_marker(directory)?;
        if is_applied { lock.set_progress(epoch) } else { Ok(()) }
    }

    /// Applies the plans of `epoch` if all of them exist, and those of earlier epochs are applied.
    fn complete_epoch(&mut self, epoch: Epoch, is_late: bool) -> Result<()> {
        let files = list_plans(&self.directory)?.remove(&epoch).unwrap_or_default();
        let Some(plan) = files.values().next().map(PlanFile::read).transpose()? else {
            return Ok(());
        };
        if files.len() < plan.plan_count as usize
            || !self.is_published(plan.previous_epoch)?
            || find_metadata(&get_abandonment_path(&self.directory, epoch))?.is_some()
        {
            return Ok(());
        }
        self.apply_plans(epoch, files.values(), is_late)
    }
}

/// Publishes the files and logs of saved epochs whose workers have stopped after they wrote their plans. No
/// file of an epoch is published before all of its plans exist.
pub fn complete_publication(directory: &OutputDirectory) -> Result<()> {
    publish_stored_plans(directory, true)
}

/// Like [`complete_publication`], for a job that may be alive. It fails at another writer's file, as the job's
/// own publisher then does.
pub fn continue_publication(directory: &OutputDirectory) -> Result<()> {
    publish_stored_plans(directory, false)
}

fn publish_stored_plans(directory: &OutputDirectory, is_late: bool) -> Result<()> {
    let mut publisher = Publisher::new(directory.clone(), 0, None, Arc::default());
    let result = list_plans(directory)?.into_keys().try_for_each(|epoch| {
        // One committed plan proves that the epoch is saved, although the other workers died unaware.
        commit_plans(directory, epoch)?;
        publisher.repeat_until_published(epoch, |this| this.complete_epoch(epoch, is_late))
    });
    let result = result.and_then(|()| complete_logs(directory));
    // Another caller has completed it, and has ended the job.
    result.or_else(|error| if is_absent(&directory.staging) { Ok(()) } else { Err(error) })
}

/// Does for the displaced files of a job that has stopped early what its last epoch would have done. Only the first
/// call has an effect, since the user can change those files afterwards.
pub(crate) fn complete_displaced_files(directory: &OutputDirectory) -> Result<()> {
    if !has_unfinished_displacements(directory)? {
        return Ok(());
    }
    let mut publisher = Publisher::new(directory.clone(), 0, None, Arc::default());
    match publisher.finish_displaced_files() {
        Err(error) if error.is_outage() => Err(error),
        result => {
            result.unwrap_or_else(|error| tracing::warn!("{error}"));
            mark_displacements_finished(directory)
        }
    }
}

/// Returns whether the files of a saved epoch may be changing.
pub fn has_pending_plans(directory: &OutputDirectory) -> Result<bool> {
    let Some(epoch) = list_plans(directory)?.into_keys().next_back() else { return Ok(false) };
    Ok(PublishingLock::peek_progress(directory)? < epoch)
}

/// Returns the lock in `slot`, after acquiring it if `slot` is empty.
fn acquire_lock<'a>(
    slot: &'a mut Option<PublishingLock>,
    directory: &OutputDirectory,
) -> Result<&'a mut PublishingLock> {
    match slot {
        Some(lock) => Ok(lock),
        empty => {
            let lock = empty.insert(PublishingLock::acquire(directory)?);
            lock.fence_predecessors().map(|()| lock)
        }
    }
}

pub(crate) fn retry_transient<T>(work: impl Fn() -> Result<T>) -> Result<T> {
    let mut results = (1..MAX_TRANSIENT_COUNT).map(|_| work());
    results
        .find(|result| !result.as_ref().is_err_and(OutputError::may_be_transient))
        .unwrap_or_else(&work)
}

/// Warns unless the result is dropped within [`WARNING_DELAY`].
fn start_delay_warning(epoch: Epoch) -> mpsc::Sender<()> {
    let (sender, receiver) = mpsc::channel();
    // Without the thread, only the warning is missing.
    let _ = thread::Builder::new().name("publisher".into()).spawn(move || {
        if receiver.recv_timeout(WARNING_DELAY) == Err(RecvTimeoutError::Timeout) {
            tracing::warn!(
                "publishing the output of epoch {epoch} has taken over {WARNING_DELAY:?}; the program \
                 continues, but the next checkpoint waits for the file system"
            );
        }
    });
    sender
}

pub fn remove_sealed_files(directory: &OutputDirectory, batch: &Batch) -> Result<()> {
    let mut names = batch.list_sealed_file_names();
    names.try_for_each(|name| remove_file_if_present(&directory.get_sealed_path().join(name)))
}
