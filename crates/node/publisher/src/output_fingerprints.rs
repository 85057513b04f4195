//! Detects the user's edit of a published file that hides an input, even in a copy without modification times.
//!
//! A fingerprint comes from the checksums of the seal, so no large file is read for it.
//!
//! ```text
//! fingerprints/EPOCH             in the staging directory: the `Fingerprints` of an epoch's changes
//! .respare/inputs/outputs-JOB    the last of them for each name, once that job has ended
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use respare_coding::compute_checksum;
use respare_types::{Epoch, JobId};
use serde::{Deserialize, Serialize};

use crate::attributes::open_for_reading;
use crate::claim::list_claiming_jobs;
use crate::directory::{
    OutputDirectory, find_metadata, generate_unique_name, list_directory, rename_path,
};
use crate::error::{IoContext, IoTolerance, OutputError, Result};
use crate::hidden_inputs::{get_change_time, get_modification_time};
use crate::name::OutputName;
use crate::nfs;
use crate::order::FileTime;
use crate::record::{BLOCK_BYTES, Change, ChangeKind, encode};
use crate::revision::Revision;

const EPOCHS_DIRECTORY: &str = "fingerprints";
/// A job's end reads a patched file up to this length, if it hides an input.
const MAX_READ_BYTES: u64 = 1 << 20;

/// The paths and change times of the files that have passed the check, which every lookup repeats.
static UNEDITED_FILES: Mutex<BTreeSet<(PathBuf, FileTime)>> = Mutex::new(BTreeSet::new());

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Fingerprint {
    /// Of the checksums of all blocks.
    File(u64),
    /// Of the target.
    Link(u64),
    /// The checksums of some blocks are not known.
    Patched(Revision),
    Unknown,
}

type Fingerprints = BTreeMap<OutputName, Fingerprint>;

impl Fingerprint {
    fn from_checksums(checksums: impl Iterator<Item = u64>) -> Self {
        Self::File(compute_checksum(&Vec::from_iter(checksums.flat_map(u64::to_le_bytes))))
    }

    fn from_change(kind: &ChangeKind) -> Self {
        match kind {
            ChangeKind::Replace { content, .. } if let Some(extents) = content.get_extents() => {
                Self::from_checksums(extents.iter().map(|extent| extent.checksum))
            }
            ChangeKind::MakeSymbolicLink { target } => Self::Link(compute_checksum(target)),
            _ => Revision::from_change(kind).map_or(Self::Unknown, Self::Patched),
        }
    }

    fn compute(path: &Path, metadata: &Metadata) -> io::Result<Self> {
        if metadata.is_symlink() {
            return Ok(Self::Link(compute_checksum(fs::read_link(path)?.as_os_str().as_bytes())));
        }
        let (file, mut block, mut checksums) = (open_for_reading(path)?, Vec::new(), Vec::new());
        while (&file).take(BLOCK_BYTES).read_to_end(&mut block)? > 0 {
            checksums.push(compute_checksum(&block));
            block.clear();
        }
        Ok(Self::from_checksums(checksums.into_iter()))
    }
}

/// An absent or incomplete file has none. An older fingerprint then fails the check.
fn read_fingerprints(path: &Path) -> Result<Fingerprints> {
    let bytes = fs::read(path).tolerate(ErrorKind::NotFound).context("read", path)?;
    Ok(bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default())
}

impl OutputDirectory {
    fn get_fingerprints_path(&self, job_id: JobId) -> PathBuf {
        self.get_input_record_path(format!("outputs-{job_id}"))
    }

    /// Call it once the `changes` of `epoch` are applied. Every publisher of that epoch writes the same bytes.
    pub(crate) fn write_fingerprints(&self, epoch: Epoch, changes: &[Change]) -> Result<()> {
        if self.root != self.state_root {
            return Ok(());
        }
        let changes = changes.iter().filter(|change| !change.name.is_outside());
        let fingerprints = Fingerprints::from_iter(
            changes.map(|change| (change.name.clone(), Fingerprint::from_change(&change.kind))),
        );
        let path = self.staging.join(EPOCHS_DIRECTORY).join(epoch.to_string());
        self.create_staging_parents(&path)?;
        nfs::write_file(&path, encode(&fingerprints)).context("write", &path)
    }

    /// Stores the last fingerprints of the ended job, whose staging directory is `retired`.
    pub(crate) fn store_fingerprints(&self, retired: &Path) -> Result<()> {
        let mut paths = list_directory(&retired.join(EPOCHS_DIRECTORY))?;
        paths.sort_by_key(|path| path.file_name()?.to_str()?.parse::<u64>().ok());
        let mut fingerprints = Fingerprints::new();
        for path in &paths {
            fingerprints.extend(read_fingerprints(path)?);
        }
        if fingerprints.is_empty() {
            return Ok(());
        }
        for (name, fingerprint) in &mut fingerprints {
            if let Fingerprint::Patched(revision) = *fingerprint
                && revision.length <= MAX_READ_BYTES
                && find_metadata(&self.get_input_record_path(name.compute_key()))?.is_some()
                && let Some(file) = self.find_published_metadata(name)?
                && file.is_file()
                && revision.matches(&file)
            {
                let result = Fingerprint::compute(&self.get_published_path(name), &file);
                *fingerprint = result.unwrap_or(Fingerprint::Unknown);
            }
        }
        let temporary = retired.join(generate_unique_name("outputs"));
        nfs::write_file(&temporary, encode(&fingerprints)).context("write", &temporary)?;
        rename_path(&temporary, &self.get_fingerprints_path(self.job_id))
    }

    fn find_fingerprint(&self, name: &OutputName) -> Result<Option<Fingerprint>> {
        for job_id in list_claiming_jobs(&self.state_root)?.into_iter().rev() {
            if let Some(fingerprint) =
                read_fingerprints(&self.get_fingerprints_path(job_id))?.remove(name)
            {
                return Ok(Some(fingerprint));
            }
        }
        Ok(None)
    }

    /// Returns whether a job that has kept fingerprints, and has ended, has changed `name`.
    pub(crate) fn has_fingerprint(&self, name: &OutputName) -> Result<bool> {
        Ok(self.find_fingerprint(name)?.is_some())
    }

    fn find_end_time(&self, job_id: JobId) -> Result<Option<FileTime>> {
        let finished = find_metadata(&Self::new(&self.state_root, job_id).get_finished_path())?;
        Ok(finished.as_ref().map(get_modification_time))
    }

    /// Returns whether `published` has kept a modification time from before the end of the previous job.
    fn precedes_previous_end(&self, published: &Metadata) -> Result<bool> {
        let modified_at = get_modification_time(published);
        let mut job_ids = list_claiming_jobs(&self.state_root)?.into_iter();
        let Some(job_id) = job_ids.rfind(|&job_id| job_id != self.job_id) else { return Ok(false) };
        Ok(self.find_end_time(job_id)?.is_some_and(|time| modified_at <= time)
            && !self.find_time_reset()?.is_some_and(|reset| reset.includes(modified_at)))
    }

    /// Fails unless the `published` file of `name` is as a job has left it. Call it if `input_path` has new content.
    pub(crate) fn check_not_edited(
        &self,
        name: &OutputName,
        input_path: &Path,
        published: &Metadata,
    ) -> Result<()> {
        let path = self.get_published_path(name);
        let mut unedited_files = UNEDITED_FILES.lock().expect("no holder panics");
        let key = (path.clone(), get_change_time(published));
        if unedited_files.contains(&key) {
            return Ok(());
        }
        let verb = match self.find_fingerprint(name)? {
            Some(Fingerprint::Patched(revision)) if revision.matches(published) => return Ok(()),
            None | Some(Fingerprint::Unknown) if self.precedes_previous_end(published)? => {
                return Ok(());
            }
            None | Some(Fingerprint::Patched(_) | Fingerprint::Unknown) => "may have been",
            Some(stored)
                if stored != Fingerprint::compute(&path, published).context("read", &path)? =>
            {
                "were"
            }
            _ => {
                unedited_files.insert(key);
                return Ok(());
            }
        };
        Err(OutputError::Unprotected(format!(
            "both the input {} and the published file {} {verb} changed after a job wrote that file; \
             remove the one that the program must not read",
            input_path.display(),
            path.display()
        )))
    }
}
