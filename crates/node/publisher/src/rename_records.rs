//! Tells a successor whether an unfinished step has published its name, which a consumer may have removed since.
//!
//! A step renames a temporary entry to its name. That rename also removes the temporary name, so the absence of
//! the latter proves it, atomically and on the same file system.
//!
//! No record is atomic with the last write of a rewrite in place. That step keeps a link to the file, through which
//! a successor compares the content.
//!
//! ```text
//! WORK/temporary-X.step        a link to EPOCH-INDEX, the step that is about to rename WORK/temporary-X
//! WORK/temporary-X.cancelled   that entry, if a successor was first
//! WORK/temporary-Z.rewrite     a link to EPOCH-INDEX/CHECKSUM, the step that rewrites the file WORK/temporary-Z
//! renamed/EPOCH-INDEX          that step has published its name
//! renamed/EPOCH-INDEX-tree     that step has published its directory with all entries; see `published_renames`
//! renamed/work-Y               a successor has begun to remove the entries of that work directory
//! ```

use std::ffi::OsStr;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use respare_coding::compute_checksum;
use respare_types::Epoch;

use crate::attributes::open_for_reading;
use crate::directory::{
    find_metadata, read_marker, remove_file_if_present, remove_tree_if_present,
};
use crate::error::{IoContext, IoTolerance, Result};
use crate::nfs;
use crate::publisher::reach_fault_point;
use crate::publishing_lock::PublishingLock;
use crate::record::{Content, split_at_blocks};

const RENAMED_DIRECTORY: &str = "renamed";
const RECORD_EXTENSION: &str = "step";
const REWRITE_EXTENSION: &str = "rewrite";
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

fn combine_checksums(checksums: impl Iterator<Item = u64>) -> String {
    compute_checksum(&Vec::from_iter(checksums.flat_map(u64::to_le_bytes))).to_string()
}

fn read_combined_checksum(path: &Path) -> io::Result<String> {
    let file = open_for_reading(path)?;
    nfs::drop_cached_data(&file)?;
    let checksums = split_at_blocks(0..file.metadata()?.len()).into_iter().map(|range| {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        file.read_exact_at(&mut bytes, range.start).map(|()| compute_checksum(&bytes))
    });
    Ok(combine_checksums(checksums.collect::<io::Result<Vec<_>>>()?.into_iter()))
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

    /// Call it once the current step has truncated `path`, and before it writes `content`. Returns the argument
    /// of [`Self::record_rewrite`].
    pub(crate) fn link_rewritten_file(&self, path: &Path, content: &Content) -> Result<PathBuf> {
        let link = self.generate_temporary_path(path)?;
        let mut step = self.current_step.lock().expect("no publisher panics");
        let Some(step) = step.as_mut().filter(|step| step.path == path) else { return Ok(link) };
        let checksum = match content.get_extents() {
            Some(extents) => combine_checksums(extents.iter().map(|extent| extent.checksum)),
            None => {
                let name = content.get_file_name().expect("inline content has checksums");
                let sealed = self.directory.get_sealed_path().join(name);
                read_combined_checksum(&sealed).context("read", &sealed)?
            }
        };
        let record_path = link.with_extension(REWRITE_EXTENSION);
        self.directory.create_marker(&Path::new(&step.key).join(checksum), &record_path)?;
        step.record_paths.push(record_path);
        // The file can be another user's, or be under another quota. Without the link, a successor repeats the step.
        fs::hard_link(path, &link)
            .unwrap_or_else(|error| tracing::debug!("cannot link {}: {error}", path.display()));
        Ok(link)
    }

    /// Records that the current step has given `path` its whole content in place, and removes `link`.
    pub(crate) fn record_rewrite(&self, path: &Path, link: &Path) -> Result<()> {
        self.record_rename(&self.generate_temporary_path(path)?, path)?;
        remove_file_if_present(link)
    }

    /// Notes the step of `record`, in a predecessor's directory, if its file is complete, and removes the link.
    fn resolve_rewrite(&self, record: &Path) -> Result<()> {
        let (value, link) = (read_marker(record)?.unwrap_or_default(), record.with_extension(""));
        // Whatever keeps the file from being read, repeating the step loses nothing.
        if let Some((key, checksum)) = value.parent().zip(value.file_name())
            && read_combined_checksum(&link).is_ok_and(|actual| checksum == actual.as_str())
        {
            self.directory.create_staging_directory(&self.get_renamed_path(key.as_os_str()))?;
        }
        remove_file_if_present(&link)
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
        entries
            .iter()
            .filter(|it| it.extension() == Some(REWRITE_EXTENSION.as_ref()))
            .try_for_each(|record| self.resolve_rewrite(record))?;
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
