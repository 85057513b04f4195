//! Makes each step of a publication durable before a later one can be.
//!
//! A file's content is synced within its step. A file system commits its own metadata in order, so
//! directories are synced only before a step on another mount, and at the end.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::directory::{OutputDirectory, sync_path};
use crate::error::{OutputError, Result};
use crate::nfs;
use crate::parallel::{SYNCS_PER_THREAD, process_slices};
use crate::remote::{MountId, find_mount};

/// The syncs of an epoch's intermediate versions may take this long, and a quarter of its duration.
/// Without a limit, a program that syncs nothing would make each epoch longer than the one before.
const BASE_SYNC_BUDGET: Duration = Duration::from_millis(50);

pub(crate) struct Durability {
    staging_mount: MountId,
    /// Whether the current step is on another mount than the markers of the publication, and is synced.
    is_remote: bool,
    step_start_time: Instant,
    /// Whether a later step of the epoch supersedes the current one.
    is_intermediate: bool,
    remaining_budget: Cell<Duration>,
    unsynced_directories: BTreeSet<PathBuf>,
}

impl Durability {
    pub fn new(directory: &OutputDirectory, epoch_duration: Duration) -> Result<Self> {
        Ok(Self {
            staging_mount: find_mount(&directory.staging)?,
            is_remote: false,
            step_start_time: Instant::now(),
            is_intermediate: false,
            remaining_budget: Cell::new(BASE_SYNC_BUDGET + epoch_duration / 4),
            unsynced_directories: BTreeSet::new(),
        })
    }

    pub fn is_remote(&self) -> bool {
        self.is_remote
    }

    /// Call it before a step changes an entry on `mount`. `prepare_unsynced_step` is called if that is
    /// another mount and the budget is used up, and returns whether the step may omit its syncs.
    pub fn begin_step(
        &mut self,
        mount: MountId,
        is_intermediate: bool,
        prepare_unsynced_step: impl FnOnce() -> Result<bool>,
    ) -> Result<()> {
        // Such a step has several syncs, so all of its time counts.
        if self.is_remote && self.is_intermediate {
            self.remaining_budget
                .set(self.remaining_budget.get().saturating_sub(self.step_start_time.elapsed()));
        }
        self.step_start_time = Instant::now();
        self.is_remote = mount != self.staging_mount
            && !(is_intermediate
                && self.remaining_budget.get().is_zero()
                && prepare_unsynced_step()?);
        self.is_intermediate = is_intermediate;
        self.sync_if_remote()
    }

    /// Call it after a step, before a marker records that step.
    pub fn sync_if_remote(&mut self) -> Result<()> {
        if self.is_remote { self.sync_directories() } else { Ok(()) }
    }

    /// Syncs `file`, which the current step has written. Beyond the budget it skips an intermediate
    /// version, which a successor then repairs from the sealed content.
    pub fn sync_file(&self, file: &File) -> io::Result<()> {
        if !self.is_intermediate || self.is_remote {
            return file.sync_all();
        }
        let (budget, start_time) = (self.remaining_budget.get(), Instant::now());
        let result = if budget.is_zero() { nfs::flush_writes(file) } else { file.sync_all() };
        self.remaining_budget.set(budget.saturating_sub(start_time.elapsed()));
        result
    }

    /// Records that the entries of the directory `path` change.
    pub fn add_directory(&mut self, path: PathBuf) {
        self.unsynced_directories.insert(path);
    }

    pub fn sync_directories(&mut self) -> Result<()> {
        let paths = Vec::from_iter(std::mem::take(&mut self.unsynced_directories));
        process_slices(&paths, SYNCS_PER_THREAD, |paths| {
            paths.iter().try_for_each(|path| sync_path_if_present(path))
        })
        .map(drop)
    }
}

pub fn sync_path_if_present(path: &Path) -> Result<()> {
    match sync_path(path) {
        Err(OutputError::Io { cause, .. })
            if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
                || cause.raw_os_error() == Some(libc::ELOOP) =>
        {
            Ok(())
        }
        result => result,
    }
}
