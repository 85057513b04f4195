//! Tells a successor whether an unfinished step has published its name, which a consumer may have removed since.
//!
//! A step renames a temporary entry to its name. That rename also removes the temporary name, so the absence of
//! the latter proves it, atomically and on the same file system.
//!
//! ```text
//! WORK/temporary-X.step        a link to EPOCH-INDEX, the step that is about to rename WORK/temporary-X
//! WORK/temporary-X.cancelled   that entry, if a successor was first
//! renamed/EPOCH-INDEX          that step has published its name
//! renamed/EPOCH-INDEX-tree     that step has published its directory with all entries; see `published_renames`
//! renamed/work-Y               a successor has begun to remove the entries of that work directory
//! ```

use std::ffi::OsStr;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use respare_types::Epoch;

use crate::directory::{
    find_metadata, read_marker, remove_file_if_present, remove_tree_if_present,
};
use crate::error::{IoContext, IoTolerance, Result};
use crate::nfs;
use crate::publisher::reach_fault_point;
use crate::publishing_lock::PublishingLock;

const RENAMED_DIRECTORY: &str = "renamed";
const RECORD_EXTENSION: &str = "step";
const CANCELLED_EXTENSION: &str = "cancelled";

pub(crate) struct CurrentStep {
    /// `EPOCH-INDEX`.
    key: String,
    path: PathBuf,
    record_paths: Vec<PathBuf>,
}

/// Call it before `temporary` is removed although it was not published.
pub(crate) fn remove_rename_record(temporary: &Path) -> Result<()> {
    remove_file_if_present(&temporary.with_extension(RECORD_EXTENSION))
}

fn format_tree_key(epoch: Epoch, index: usize) -> String {
    format!("{epoch}-{index}-tree")
}

impl PublishingLock {
    /// Runs `rename`, which publishes `temporary`, the tree of the step with `index`, or returns `false`.
    pub(crate) fn rename_tree(
        &self,
        epoch: Epoch,
        index: usize,
        temporary: &Path,
        rename: impl FnOnce() -> Result<bool>,
    ) -> Result<bool> {
        let (key, record_path) =
            (format_tree_key(epoch, index), temporary.with_extension(RECORD_EXTENSION));
        self.directory.create_marker(key.as_ref(), &record_path)?;
        self.check_holder()?;
        let is_renamed = rename()?;
        reach_fault_point()?;
        if is_renamed {
            self.directory.create_staging_directory(&self.get_renamed_path(key.as_ref()))?;
        }
        remove_file_if_present(&record_path).map(|()| is_renamed)
    }

    /// Returns whether an earlier holder of the lock has published the tree of the step with `index`.
    pub(crate) fn is_tree_published(&self, epoch: Epoch, index: usize) -> Result<bool> {
        let path = self.get_renamed_path(format_tree_key(epoch, index).as_ref());
        Ok(self.may_repeat_changes && find_metadata(&path)?.is_some())
    }

    /// Call it once a marker says that all steps of that tree are applied.
    pub(crate) fn remove_tree_record(&self, epoch: Epoch, index: usize) -> Result<()> {
        remove_tree_if_present(&self.get_renamed_path(format_tree_key(epoch, index).as_ref()))
    }

    /// Call it before the step with `index` changes the published `path`.
    pub(crate) fn begin_step(&self, epoch: Epoch, index: usize, path: PathBuf) {
        *self.current_step.lock().expect("no publisher panics") =
            Some(CurrentStep { key: format!("{epoch}-{index}"), path, record_paths: Vec::new() });
    }

    /// Call it once a marker says that the current step is applied.
    pub(crate) fn finish_step(&self) -> Result<()> {
        let step = self.current_step.lock().expect("no publisher panics").take();
        step.iter()
            .flat_map(|step| &step.record_paths)
            .try_for_each(|it| remove_file_if_present(it))
    }

    /// Call it before `temporary` is renamed to `path`. It does nothing unless that is the current step's.
    pub(crate) fn record_rename(&self, temporary: &Path, path: &Path) -> Result<()> {
        let mut step = self.current_step.lock().expect("no publisher panics");
        let Some(step) = step.as_mut().filter(|step| step.path == path) else { return Ok(()) };
        let record_path = temporary.with_extension(RECORD_EXTENSION);
        self.directory.create_marker(step.key.as_ref(), &record_path)?;
        step.record_paths.push(record_path);
        // A successor that takes the lock after this check finds the record.
        self.check_holder()
    }

    /// Records that the current step has given `path` its whole content in place.
    pub(crate) fn record_rewrite(&self, path: &Path) -> Result<()> {
        self.record_rename(&self.generate_temporary_path(path)?, path)
    }

    /// Returns whether an earlier holder of the lock has published the name of the current step.
    pub(crate) fn has_step_published_name(&self) -> Result<bool> {
        let step = self.current_step.lock().expect("no publisher panics");
        let Some(step) = step.as_ref().filter(|_| self.may_repeat_changes) else {
            return Ok(false);
        };
        Ok(find_metadata(&self.get_renamed_path(step.key.as_ref()))?.is_some())
    }

    /// Cancels the recorded renames among `entries`, those of a predecessor's directory `work`, and notes
    /// the ones that have happened. Call it before any entry is removed.
    pub(crate) fn resolve_renames(&self, work: &Path, entries: &[PathBuf]) -> Result<()> {
        let removal_marker = self.get_renamed_path(work.file_name().unwrap_or_default());
        for record in entries.iter().filter(|it| it.extension() == Some(RECORD_EXTENSION.as_ref()))
        {
            let Some(key) = read_marker(record)? else { continue };
            let cancelled = record.with_extension(CANCELLED_EXTENSION);
            let result = nfs::rename_entry(&record.with_extension(""), &cancelled);
            result.tolerate(ErrorKind::NotFound).context("rename an entry to", &cancelled)?;
            // In this order, no other successor's removal is taken for a rename.
            if find_metadata(&cancelled)?.is_none() && find_metadata(&removal_marker)?.is_none() {
                self.directory.create_staging_directory(&self.get_renamed_path(key.as_os_str()))?;
            }
            remove_file_if_present(record)?;
        }
        self.directory.create_staging_directory(&removal_marker)
    }

    fn get_renamed_path(&self, file_name: &OsStr) -> PathBuf {
        self.directory.staging.join(RENAMED_DIRECTORY).join(file_name)
    }
}
