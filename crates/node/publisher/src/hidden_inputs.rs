//! Remembers which version of an input the jobs of an output directory have replaced or removed. A
//! job with `--continue` sees that input again only once the user has changed it.
//!
//! In the same launch directory any write is a change, since it would replace the published file in a plain
//! run. In another launch directory only different content is.
//!
//! ```text
//! .respare/inputs/since          as old as the first job that has kept these records
//! .respare/inputs/KEY            the `InputRecord` of a name
//! .respare/inputs/KEY.removed    the tombstone of a job that has ended
//! .respare/inputs/KEY.outdated   exists if the jobs that have ended have left the record's `outdated_output`
//! .respare/inputs/KEY.directory  see `input_directories`
//! .respare/inputs/outputs-JOB    see `output_fingerprints`
//! ```

use std::fs::{self, Metadata};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use crate::claim::{get_claim_path, get_lost_records_path, read_claim_time};
use crate::directory::{
    OutputDirectory, TOMBSTONES_DIRECTORY, find_metadata, generate_unique_name, list_directory,
    read_marker, remove_file_if_present, rename_path, report_damage,
};
use crate::error::{IoContext, IoTolerance, OutputError, Result};
use crate::input_fingerprint::Input;
use crate::name::OutputName;
use crate::order::FileTime;
use crate::revision::{Revision, is_same_time};

const INPUTS_DIRECTORY: &str = "inputs";
const START_MARKER_NAME: &str = "since";
const TOMBSTONE_EXTENSION: &str = "removed";
const OUTDATED_EXTENSION: &str = "outdated";
/// In the staging directory, the markers of the names whose records have an `outdated_output`.
const OUTDATED_DIRECTORY: &str = "outdated";
const UNKNOWN_HASH: &str = "unknown";

/// What a job has found when it began to change a name. The change may never have been published.
struct InputRecord {
    input: Revision,
    status_id: String,
    launch_directory_id: String,
    input_hash: String,
    /// The published file that `input` was newer than.
    outdated_output: Option<Revision>,
}

impl InputRecord {
    fn parse(text: &str) -> Option<Self> {
        let (input, status_id, launch_directory_id, input_hash, output) =
            match Vec::from_iter(text.split('/'))[..] {
                // Earlier builds store only the revisions.
                [input] => (input, "", "", UNKNOWN_HASH, ""),
                [input, output] => (input, "", "", UNKNOWN_HASH, output),
                [input, status_id, directory_id, hash, output] => {
                    (input, status_id, directory_id, hash, output)
                }
                _ => return None,
            };
        Some(Self {
            input: Revision::parse(input)?,
            status_id: status_id.into(),
            launch_directory_id: launch_directory_id.into(),
            input_hash: input_hash.into(),
            outdated_output: Revision::parse(output),
        })
    }

    fn format(&self) -> String {
        let output = self.outdated_output.as_ref().map(Revision::format).unwrap_or_default();
        format!(
            "{}/{}/{}/{}/{output}",
            self.input.format(),
            self.status_id,
            self.launch_directory_id,
            self.input_hash
        )
    }

    /// Returns whether `input` is the recorded one, or a copy of it in another launch directory.
    fn matches(&self, input: Input) -> Result<bool> {
        if has_revision(input.metadata, self.input) {
            // Two files of one archive can have the same length and time.
            return Ok(input.identify_status() == self.status_id
                || self.input_hash == UNKNOWN_HASH
                || input.compute_hash()?.is_none_or(|hash| hash == self.input_hash));
        }
        Ok((input.metadata.is_dir() || input.metadata.len() == self.input.length)
            && input.identify_launch_directory()? != self.launch_directory_id
            && input.compute_hash()?.as_ref() == Some(&self.input_hash))
    }
}

/// Neither a copy nor new permissions make another revision. A directory's length varies in a copy.
fn has_revision(metadata: &Metadata, revision: Revision) -> bool {
    (metadata.is_dir() || metadata.len() == revision.length)
        && is_same_time(get_modification_time(metadata), revision.modified)
}

pub(crate) fn get_modification_time(metadata: &Metadata) -> FileTime {
    Revision::from_metadata(metadata).modified
}

pub(crate) fn get_change_time(metadata: &Metadata) -> FileTime {
    (metadata.ctime(), metadata.ctime_nsec())
}

fn create_marker(value: &Path, path: &Path) -> Result<()> {
    symlink(value, path).tolerate(ErrorKind::AlreadyExists).map(drop).context("create", path)
}

impl OutputDirectory {
    pub(crate) fn get_input_record_path(&self, key: impl AsRef<Path>) -> PathBuf {
        self.get_hidden_path(INPUTS_DIRECTORY).join(key)
    }

    fn get_input_tombstone_path(&self, name: &OutputName) -> PathBuf {
        self.get_input_record_path(name.compute_key()).with_extension(TOMBSTONE_EXTENSION)
    }

    fn get_outdated_marker_path(&self, name: &OutputName) -> PathBuf {
        self.get_input_record_path(name.compute_key()).with_extension(OUTDATED_EXTENSION)
    }

    fn get_staged_outdated_marker_path(&self, name: &OutputName) -> PathBuf {
        self.staging.join(OUTDATED_DIRECTORY).join(name.compute_key())
    }

    /// Call it before the job publishes a file.
    pub fn create_input_records(&self) -> Result<()> {
        let path = self.get_hidden_path(INPUTS_DIRECTORY);
        fs::create_dir_all(&path).context("create", &path)?;
        create_marker(self.job_id.to_string().as_ref(), &path.join(START_MARKER_NAME))
    }

    fn read_input_record(&self, name: &OutputName) -> Result<Option<InputRecord>> {
        let path = self.get_input_record_path(name.compute_key());
        let Some(value) = read_marker(&path)? else { return Ok(None) };
        let record = value.to_str().and_then(InputRecord::parse);
        record.map(Some).ok_or_else(|| report_damage(&path, "expected the record of an input"))
    }

    /// Returns whether the user has changed `input` since a job has `published` the file `name`.
    pub fn is_input_newer(
        &self,
        name: &OutputName,
        input: Input,
        published: &Metadata,
    ) -> Result<bool> {
        let published_at = get_modification_time(published);
        let changed_at = get_change_time(input.metadata);
        let written_at = published_at.min(get_change_time(published));
        let has_newer_parent = || {
            let time = self.find_replacement_time(name, input.launch_directory)?;
            Result::Ok(time.is_some_and(|time| time >= written_at))
        };
        let record = self.read_input_record(name)?;
        if let Some(record) = &record
            && record.matches(input)?
        {
            return self.is_outdated_output(name, record, published);
        }
        let is_newer = match &record {
            // The user may have edited the published file afterwards.
            Some(_) => changed_at >= written_at || has_newer_parent()?,
            // If a job that keeps records has published the file, the name had no input then.
            None if find_metadata(&self.get_input_record_path(START_MARKER_NAME))?
                .is_some_and(|start| get_modification_time(&start) <= published_at)
                || self.has_fingerprint(name)? =>
            {
                changed_at > written_at || has_newer_parent()?
            }
            // An input that is older than the first job may only have new permissions.
            None => {
                changed_at > get_change_time(published)
                    && get_modification_time(input.metadata)
                        > published_at.min(self.read_first_claim_time()?)
            }
        };
        if !is_newer {
            if !self.was_input_changed_before_copy(name, record, input, published)? {
                return Ok(false);
            }
            return self.check_not_edited(name, input.path, published).map(|()| true);
        }
        // The running job sees its own file in any case.
        if get_change_time(published) >= read_claim_time(self)? {
            return Ok(true);
        }
        match &record {
            Some(record) => self.check_not_only_touched(record, input)?,
            None => self.check_records_not_lost(name, input, published)?,
        }
        // A copy renews only `st_ctime`, and a restore from a backup sets an old modification time.
        let is_later_by_both_times = get_modification_time(input.metadata) >= published_at
            && (changed_at >= get_change_time(published)
                || self.follows_last_writer(name, published)?);
        if !is_later_by_both_times && !has_newer_parent()? {
            self.check_not_edited(name, input.path, published)?;
        }
        Ok(true)
    }

    /// Fails if `input` may be a copy of the one that a job whose records are gone has replaced with `published`.
    fn check_records_not_lost(
        &self,
        name: &OutputName,
        input: Input,
        published: &Metadata,
    ) -> Result<()> {
        let path = self.get_published_path(name);
        if !(input.metadata.is_file() && published.is_file())
            || find_metadata(&get_lost_records_path(self))?.is_none()
            || get_change_time(input.metadata) > self.read_first_claim_time()?
            || input.compute_hash()?
                == (Input { path: &path, metadata: published, ..input }).compute_hash()?
        {
            return Ok(());
        }
        Err(OutputError::Unprotected(format!(
            "the input {} is newer than {}, but may only be a copy of the one that a job has replaced, since the \
             output directory has lost its .respare; touch the input again to use it, or else remove it",
            input.path.display(),
            path.display()
        )))
    }

    /// Fails if `input` differs from `record` only in a time that a `touch` of all files may have set.
    fn check_not_only_touched(&self, record: &InputRecord, input: Input) -> Result<()> {
        let modified_at = get_modification_time(input.metadata);
        if input.metadata.is_dir()
            || !self.find_time_reset()?.is_some_and(|reset| reset.includes(modified_at))
            || input.compute_hash()?.as_ref() != Some(&record.input_hash)
        {
            return Ok(());
        }
        Err(OutputError::Unprotected(format!(
            "the input {} has a new modification time but the content that a job has already replaced or \
             removed, and the files of the output directory have new times too; touch the input again to \
             use it, or else remove it",
            input.path.display()
        )))
    }

    /// Returns whether `published` has the time of a copy, and `input`, which does not match `record`, was
    /// changed before that copy.
    fn was_input_changed_before_copy(
        &self,
        name: &OutputName,
        record: Option<InputRecord>,
        input: Input,
        published: &Metadata,
    ) -> Result<bool> {
        let (changed_at, published_at) =
            (get_change_time(input.metadata), get_modification_time(published));
        let Some(reset) = self.find_time_reset()?.filter(|reset| {
            reset.includes(published_at)
                && !(reset.copy_time < changed_at && changed_at < published_at)
        }) else {
            return Ok(false);
        };
        Ok(match (record, reset.first_claim_time) {
            // A `touch` of all files resets the times of the inputs too.
            (Some(record), _) => {
                input.compute_hash()?.is_some_and(|hash| hash != record.input_hash)
            }
            (None, Some(start_time)) => {
                changed_at > start_time
                    || self.find_replacement_time(name, input.launch_directory)?.is_some()
            }
            (None, None) => false,
        })
    }

    /// Returns whether `published` is the `outdated_output` of `record`, or a copy of it.
    fn is_outdated_output(
        &self,
        name: &OutputName,
        record: &InputRecord,
        published: &Metadata,
    ) -> Result<bool> {
        let Some(revision) = record.outdated_output else { return Ok(false) };
        // Without a marker, a job has replaced that file, and the user has put it back.
        let has_marker = find_metadata(&self.get_outdated_marker_path(name))?.is_some();
        let is_pending = has_marker
            || record.status_id.is_empty()
            || find_metadata(&self.get_staged_outdated_marker_path(name))?.is_some();
        Ok(is_pending && has_revision(published, revision)
            || published.len() == revision.length
                && has_marker
                && self
                    .find_time_reset()?
                    .is_some_and(|reset| reset.includes(get_modification_time(published))))
    }

    fn read_first_claim_time(&self) -> Result<FileTime> {
        let claim = find_metadata(&get_claim_path(&self.state_root, 0))?;
        Ok(claim.as_ref().map_or((i64::MAX, 0), get_modification_time))
    }

    /// Returns whether an earlier job has removed `input`, which has not changed since.
    pub fn is_input_removed(&self, name: &OutputName, input: Input) -> Result<bool> {
        let tombstone = self.get_input_tombstone_path(name);
        let Some(record) = self.read_input_record(name)? else { return Ok(false) };
        if find_metadata(&tombstone)?.is_none() {
            return Ok(false);
        }
        if !record.matches(input)? {
            return self.check_not_only_touched(&record, input).map(|()| false);
        }
        // A directory's modification time does not show a change in its subdirectories or files.
        let children =
            if input.metadata.is_dir() { list_directory(input.path)? } else { Vec::new() };
        for path in &children {
            let child = name.as_path().join(path.file_name().unwrap_or_default());
            if let Some((child, metadata)) =
                &OutputName::from_path(&child).zip(find_metadata(path)?)
                && !self.is_input_removed(child, Input { path, metadata, ..input })?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Removes the tombstones of the ancestors of `name` that a changed input has made visible again. They
    /// would otherwise hold again once the job has removed that input.
    fn remove_ancestor_tombstones(&self, name: &OutputName, input: Input) -> Result<()> {
        for ancestor in std::iter::successors(name.get_parent(), OutputName::get_parent) {
            let tombstone = self.get_input_tombstone_path(&ancestor);
            let path = &input.launch_directory.join(ancestor.as_path());
            if find_metadata(&tombstone)?.is_some()
                && let Some(metadata) = &find_metadata(path)?
                && !self.is_input_removed(&ancestor, Input { path, metadata, ..input })?
            {
                remove_file_if_present(&tombstone)?;
            }
        }
        Ok(())
    }

    /// Call it before the job changes `name`, which has `input`. It changes nothing that the job sees.
    pub fn record_input(&self, name: &OutputName, input: Input) -> Result<()> {
        let mut published = self.find_published_metadata(name)?;
        let launch_directory_id = input.identify_launch_directory()?;
        let status_id = input.identify_status();
        let unchanged_hash = match self.read_input_record(name)? {
            Some(record) if !record.matches(input)? => None,
            Some(record)
                if record.launch_directory_id == launch_directory_id
                    && record.status_id == status_id
                    && (record.outdated_output.is_none()
                        || find_metadata(&self.get_outdated_marker_path(name))?.is_none()) =>
            {
                return Ok(());
            }
            record => record.map(|record| record.input_hash),
        };
        // An input directory is merged with the published one, so neither is newer.
        if let Some(metadata) = &published
            && (input.metadata.is_dir() && metadata.is_dir()
                || !self.is_input_newer(name, input, metadata)?)
        {
            published = None;
        }
        let record = InputRecord {
            input: Revision::from_metadata(input.metadata),
            status_id,
            launch_directory_id,
            input_hash: match &unchanged_hash {
                Some(hash) if hash != UNKNOWN_HASH => hash.clone(),
                _ => input.compute_hash()?.unwrap_or(UNKNOWN_HASH.into()),
            },
            outdated_output: published.as_ref().map(Revision::from_metadata),
        };
        // The staging directory is gone after the job's end, which fences this node.
        let temporary = self.staging.join(generate_unique_name("input"));
        create_marker(record.format().as_ref(), &temporary)?;
        let path = self.get_input_record_path(name.compute_key());
        self.create_input_records()?;
        if unchanged_hash.is_none() {
            self.remove_ancestor_tombstones(name, input)?;
            remove_file_if_present(&self.get_input_tombstone_path(name))?;
        }
        if record.outdated_output.is_some() {
            let marker = self.get_staged_outdated_marker_path(name);
            self.create_staging_parents(&marker)?;
            self.create_marker(name.as_path(), &marker)?;
        }
        rename_path(&temporary, &path)?;
        remove_file_if_present(&self.get_outdated_marker_path(name))
    }

    /// Marks the outdated files that the ended job, whose staging directory is `retired`, has not replaced.
    pub(crate) fn mark_outdated_outputs(&self, retired: &Path) -> Result<()> {
        for marker in list_directory(&retired.join(OUTDATED_DIRECTORY))? {
            if let Some(name) = &read_marker(&marker)?.as_deref().and_then(OutputName::from_path)
                && let Some(revision) =
                    self.read_input_record(name)?.and_then(|it| it.outdated_output)
                && self.find_published_metadata(name)?.is_some_and(|it| has_revision(&it, revision))
            {
                create_marker(
                    self.job_id.to_string().as_ref(),
                    &self.get_outdated_marker_path(name),
                )?;
            }
        }
        Ok(())
    }

    /// Returns the names of the inputs that the jobs which have ended have removed. A name can have been
    /// published since, and that of a directory stands for its entries too.
    pub fn list_removed_inputs(&self) -> Result<Vec<OutputName>> {
        let mut names = Vec::new();
        for path in list_directory(&self.get_hidden_path(INPUTS_DIRECTORY))? {
            if path.extension() == Some(TOMBSTONE_EXTENSION.as_ref()) {
                names.extend(read_marker(&path)?.as_deref().and_then(OutputName::from_path));
            }
        }
        Ok(names)
    }

    /// Keeps the tombstones of inputs from `retired`, the staging directory of the ended job.
    pub(crate) fn keep_input_tombstones(&self, retired: &Path) -> Result<()> {
        for tombstone in list_directory(&retired.join(TOMBSTONES_DIRECTORY))? {
            let path = self.get_input_record_path(tombstone.file_name().unwrap_or_default());
            if find_metadata(&path)?.is_some()
                && let Some(name) = read_marker(&tombstone)?
            {
                create_marker(&name, &path.with_extension(TOMBSTONE_EXTENSION))?;
            }
        }
        Ok(())
    }
}
