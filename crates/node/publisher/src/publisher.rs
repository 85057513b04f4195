//! Applies saved output records to the output directory.
//!
//! A publisher may die or pause between any two system calls. Every step is either repeatable with
//! the same result or fenced by the [`PublishingLock`].

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use respare_coding::compute_checksum;
use respare_types::Epoch;

use crate::attributes::{Attributes, open_for_reading, open_handle, reopen_handle};
use crate::directory::{
    OWNER_PERMISSIONS, OutputDirectory, find_metadata, is_present, remove_file_if_present,
    rename_path, report_damage, sync_path,
};
use crate::error::{IoContext, IoTolerance, Result};
use crate::name::OutputName;
use crate::parallel::{SYNCS_PER_THREAD, process_slices};
use crate::publishing_lock::PublishingLock;
use crate::record::{Batch, Change, ChangeKind, Content, OutputRecord, Storage};
use crate::stdout_publisher::StdoutSink;
use crate::stdout_publisher::{send_to_sink, write_logs};

/// Two nodes can take the lock from each other while one has yet to learn that it is fenced. The
/// random delay between attempts doubles from 2 ms to 65 s, until one of them has time to finish.
const MAX_ATTEMPT_COUNT: u32 = 16;
/// A predecessor's last system call can move a file. One that stays missing is an error.
const MAX_MISSING_COUNT: u32 = 8;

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
    /// Once it is set, the publisher does not take a lost lock back.
    is_stopped: Arc<AtomicBool>,
    lock: Option<PublishingLock>,
    /// The last epoch that this publisher has published completely.
    published_epoch: Epoch,
}

impl Publisher {
    pub fn new(
        directory: OutputDirectory,
        worker_index: u32,
        sink: Option<StdoutSink>,
        is_stopped: Arc<AtomicBool>,
    ) -> Self {
        Self { directory, worker_index, sink, is_stopped, lock: None, published_epoch: Epoch(0) }
    }

    /// Publishes `record`, the record of the saved `epoch`. After the job's end it does nothing.
    pub fn publish(&mut self, epoch: Epoch, record: &OutputRecord) -> Result<()> {
        let start = record.batches.partition_point(|batch| batch.epoch <= self.published_epoch);
        let batches = &record.batches[start..];
        let result = batches.iter().try_for_each(|batch| self.publish_files_with_retries(batch));
        match result.and_then(|()| write_logs(&self.directory, record, batches)) {
            Err(_) if is_present(&self.directory.get_finished_path()) => return Ok(()),
            result => result?,
        }
        if let Some(sink) = &self.sink {
            send_to_sink(sink, self.worker_index, record, batches)?;
        }
        self.published_epoch = self.published_epoch.max(epoch);
        Ok(())
    }

    fn publish_files_with_retries(&mut self, batch: &Batch) -> Result<()> {
        if batch.changes.is_empty() {
            return Ok(());
        }
        let (mut attempt_count, mut missing_count) = (1, 0);
        while let Err(error) = self.publish_files(batch) {
            let is_held = self.lock.take().map(|lock| lock.is_held());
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
                _ => false,
            };
            if !is_contended
                || attempt_count == MAX_ATTEMPT_COUNT
                || !is_present(&self.directory.staging)
            {
                return Err(error);
            }
            thread::sleep(Duration::from_millis(rand::random_range(0..=1 << attempt_count)));
            if self.is_stopped.load(Relaxed) {
                return Err(error);
            }
            attempt_count += 1;
        }
        reach_fault_point()?;
        remove_sealed_files(&self.directory, batch)
    }

    fn publish_files(&mut self, batch: &Batch) -> Result<()> {
        let directory = &self.directory;
        let lock = match &mut self.lock {
            Some(lock) => lock,
            // A fenced node that is merely late leaves the lock to its successor.
            None if PublishingLock::peek_progress(directory, self.worker_index)? >= batch.epoch => {
                return Ok(());
            }
            empty => {
                let lock = empty.insert(PublishingLock::acquire(directory, self.worker_index)?);
                lock.fence_predecessors(directory)?;
                lock
            }
        };
        if lock.get_progress()? >= batch.epoch {
            return Ok(());
        }
        let (checked_directories, changed_directories) = Default::default();
        let mut writer = ChangeWriter { directory, lock, checked_directories, changed_directories };
        batch.changes.iter().try_for_each(|change| writer.apply_change(change))?;
        process_slices(&batch.changes, SYNCS_PER_THREAD, |changes| {
            changes.iter().try_for_each(|change| writer.replace_file(change))
        })?;
        writer.changed_directories.iter().try_for_each(|path| sync_path(path))?;
        lock.set_progress(batch.epoch)
    }
}

pub fn remove_sealed_files(directory: &OutputDirectory, batch: &Batch) -> Result<()> {
    let mut names = batch.changes.iter().filter_map(Change::get_sealed_file_name);
    names.try_for_each(|name| remove_file_if_present(&directory.get_sealed_path().join(name)))
}

struct ChangeWriter<'a> {
    directory: &'a OutputDirectory,
    lock: &'a PublishingLock,
    checked_directories: BTreeSet<OutputName>,
    changed_directories: BTreeSet<PathBuf>,
}

impl ChangeWriter<'_> {
    /// Of a replacement, it only makes the directory; [`Self::replace_file`] does the rest.
    fn apply_change(&mut self, Change { name, kind }: &Change) -> Result<()> {
        let path = self.directory.get_published_path(name);
        let parent = name.get_parent().unwrap_or_default();
        match kind {
            ChangeKind::Replace { .. } => self.change_directory(&parent),
            ChangeKind::Patch { content, previous_length, length, attributes } => {
                self.patch_file(name, content, *previous_length, *length, attributes)
            }
            ChangeKind::MakeSymbolicLink { target } => {
                self.change_directory(&parent)?;
                self.lock.write_marker(OsStr::from_bytes(target).as_ref(), &path)
            }
            ChangeKind::Remove { needs_tombstone } => {
                if *needs_tombstone {
                    let tombstone = self.directory.get_tombstone_path(name);
                    self.directory.create_staging_parents(&tombstone)?;
                    self.lock.write_marker(name.as_path(), &tombstone)?;
                }
                if find_metadata(&path)?.is_some_and(|metadata| !metadata.is_dir()) {
                    self.change_directory(&parent)?;
                    self.lock.remove_file(&path)?;
                }
                Ok(())
            }
            ChangeKind::MakeDirectory { attributes } => {
                self.make_directory(name, Some(attributes.mode))?;
                let marker = self.directory.get_attributes_path(name);
                self.directory.create_staging_parents(&marker)?;
                let value = Path::new(&attributes.format()).join(name.as_path());
                self.lock.write_marker(&value, &marker)?;
                self.lock.remove_file(&self.directory.get_tombstone_path(name))
            }
        }
    }

    /// Prepares the published directory `name` for a change of its entries.
    fn change_directory(&mut self, name: &OutputName) -> Result<()> {
        self.changed_directories.insert(self.directory.get_published_path(name));
        self.make_directory(name, None)
    }

    /// Creates the published directory `name` and its ancestors, and refuses symbolic links.
    fn make_directory(&mut self, name: &OutputName, mode: Option<u32>) -> Result<()> {
        let parent = name.get_parent().filter(|_| self.checked_directories.insert(name.clone()));
        let Some(parent) = parent else { return Ok(()) };
        self.make_directory(&parent, None)?;
        let path = self.directory.get_published_path(name);
        match find_metadata(&path)? {
            Some(metadata) if metadata.is_dir() => return Ok(()),
            Some(_) => {
                return Err(report_damage(&path, "expected a directory, not a file or a link"));
            }
            None => self.change_directory(&parent)?,
        }
        let temporary = self.lock.generate_temporary_path();
        fs::create_dir(&temporary).context("create", &temporary)?;
        if let Some(mode) = mode {
            let permissions = Permissions::from_mode(mode | OWNER_PERMISSIONS);
            fs::set_permissions(&temporary, permissions).context("create", &path)?;
        }
        reach_fault_point()?;
        // Another worker may have created and filled the directory meanwhile.
        let result = fs::rename(&temporary, &path).tolerate(ErrorKind::DirectoryNotEmpty);
        result.context("create", &path)?;
        find_metadata(&path).map(drop)
    }

    fn replace_file(&self, change: &Change) -> Result<()> {
        let ChangeKind::Replace { content, attributes } = &change.kind else { return Ok(()) };
        let path = &self.directory.get_published_path(&change.name);
        let temporary = self.lock.generate_temporary_path();
        self.read_verified(path, content, |_, _| Ok(()))?;
        reach_fault_point()?;
        let write = || match &content.storage {
            Storage::Inline(bytes) => {
                let mut file = File::create_new(&temporary)?;
                file.write_all(bytes)?;
                attributes.apply(&file).and_then(|()| file.sync_all())
            }
            // The sealer has given that file its attributes, and synced it.
            Storage::File(name) => {
                fs::hard_link(self.directory.get_sealed_path().join(name), &temporary)
            }
        };
        write().context("write", path)?;
        reach_fault_point()?;
        rename_path(&temporary, path)?;
        // A rename between two links to one file leaves both.
        content.get_file_name().map_or(Ok(()), |_| remove_file_if_present(&temporary))
    }

    fn patch_file(
        &self,
        name: &OutputName,
        content: &Content,
        previous_length: u64,
        length: u64,
        attributes: &Attributes,
    ) -> Result<()> {
        let path = &self.directory.get_published_path(name);
        reach_fault_point()?;
        let handle = open_handle(path).context("open the published file", path)?;
        let metadata = handle.metadata().context("inspect", path)?;
        if !metadata.is_file() || metadata.len() < previous_length.min(length) {
            let reason =
                format!("expected a file of {previous_length} bytes, found {}", metadata.len());
            return Err(report_damage(path, reason));
        }
        self.lock.write_in_place(name, || {
            let file = reopen_handle(&handle, true).context("open the published file", path)?;
            self.read_verified(path, content, |offset, bytes| {
                reach_fault_point()?;
                file.write_all_at(bytes, offset).context("write", path)
            })?;
            reach_fault_point()?;
            let result = file.set_len(length).and_then(|()| attributes.apply(&file));
            result.and_then(|()| file.sync_all()).context("write", path)
        })
    }

    /// Passes each extent of `content`, the new content of `path`, to `consume` after checking it.
    fn read_verified(
        &self,
        path: &Path,
        content: &Content,
        mut consume: impl FnMut(u64, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let report = |reason| report_damage(path, format!("its sealed content {reason}"));
        let mut reader: Box<dyn Read> = match &content.storage {
            Storage::Inline(bytes) => Box::new(bytes.as_slice()),
            Storage::File(name) => {
                let sealed = self.directory.get_sealed_path().join(name);
                let file = open_for_reading(&sealed)
                    .tolerate(ErrorKind::NotFound)
                    .context("open", &sealed)?;
                Box::new(file.ok_or_else(|| report("is missing"))?)
            }
        };
        let mut buffer = Vec::new();
        for extent in &content.extents {
            buffer.resize(extent.length as usize, 0);
            let result = reader.read_exact(&mut buffer).tolerate(ErrorKind::UnexpectedEof);
            let is_complete = result.context("read the sealed content of", path)?.is_some();
            if !is_complete || compute_checksum(&buffer) != extent.checksum {
                return Err(report("fails its checksum"));
            }
            consume(extent.offset, &buffer)?;
        }
        match reader.read(&mut [0]).context("read the sealed content of", path)? {
            0 => Ok(()),
            _ => Err(report("has grown")),
        }
    }
}
