//! Remembers which version of an input the jobs of an output directory have replaced or removed. A
//! job with `--continue` sees that input again only once the user has changed it.
//!
//! | The input has | The published file is as a job has left it | It is edited |
//! |---|---|---|
//! | its recorded content and time, or that content in another launch directory | It stays hidden. | It stays hidden. |
//! | only a new time, from `touch` or from a copy onto it | The job ends. | The job ends. |
//! | new content | It wins, unless a job has written the file since. | The job ends. |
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

fn report_touched_input(input_path: &Path, published_path: &Path) -> OutputError {
    OutputError::Unprotected(format!(
        "the input {} has a new modification time, but the content that a job has already replaced with {}; \
         remove the input to continue from the published file, or remove that file to start from the input again",
        input_path.display(),
        published_path.display()
    ))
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

    /// Returns whether the program must see `input` instead of the `published` file `name`.
    pub fn is_input_newer(
        &self,
        name: &OutputName,
        input: Input,
        published: &Metadata,
    ) -> Result<bool> {
        let record = self.read_input_record(name)?;
        if let Some(record) = &record
            && record.matches(input)?
        {
            return self.is_outdated_output(name, record, published);
        }
        let replaced_at = self.find_replacement_time(name, input.launch_directory)?;
        let delivered_at = get_change_time(input.metadata).max(replaced_at.unwrap_or_default());
        let written_at = get_modification_time(published).min(get_change_time(published));
        let is_only_touched = match &record {
            Some(record) if input.metadata.is_file() => {
                input.has_content(record.input.length, &record.input_hash)?
            }
            _ => false,
        };
        // The running job sees its own file in any case.
        if get_change_time(published) >= read_claim_time(self)? {
            return Ok(delivered_at >= written_at && !is_only_touched);
        }
        let path = &self.get_published_path(name);
        if is_only_touched {
            return match delivered_at < written_at || input.equals(path, published)? {
                true => Ok(false),
                false => Err(report_touched_input(input.path, path)),
            };
        }
        let reset = self.find_time_reset()?;
        let stored_start_time = reset.as_ref().and_then(|reset| reset.first_claim_time);
        let started_at = stored_start_time.map_or_else(|| self.read_first_claim_time(), Ok)?;
        let has_lost_time = reset.is_some_and(|it| it.includes(get_modification_time(published)));
        if record.is_none() {
            // A job stores a record if the name has an input, but a purge can remove that.
            let is_original = delivered_at <= started_at;
            if !self.has_fingerprint(name)? && (is_original || !has_lost_time) {
                return self.is_unrecorded_input_newer(name, input, published, delivered_at);
            } else if is_original {
                return Ok(false);
            }
        }
        if input.equals(path, published)? {
            return Ok(delivered_at >= written_at);
        }
        self.check_not_edited(name, input.path, published)?;
        // An input that is older than the first job has come with its directory.
        Ok(has_lost_time || !(started_at..written_at).contains(&delivered_at))
    }

    /// Only the times tell for a file that the user, or a release without records, has put there.
    fn is_unrecorded_input_newer(
        &self,
        name: &OutputName,
        input: Input,
        published: &Metadata,
        delivered_at: FileTime,
    ) -> Result<bool> {
        let [published_at, modified_at] = [published, input.metadata].map(get_modification_time);
        let start = find_metadata(&self.get_input_record_path(START_MARKER_NAME))?;
        let is_newer = match start.is_some_and(|it| get_modification_time(&it) <= published_at) {
            true => delivered_at > published_at.min(get_change_time(published)),
            // An input that is older than the first job may only have new permissions.
            false => {
                get_change_time(input.metadata) > get_change_time(published)
                    && modified_at > published_at.min(self.read_first_claim_time()?)
            }
        };
        if is_newer {
            self.check_records_not_lost(name, input, published)?;
        }
        if is_newer && modified_at < published_at {
            self.check_not_edited(name, input.path, published)?;
        }
        Ok(is_newer)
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
            || input.equals(&path, published)?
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
            "the input {} has a new modification time but the content that a job has already \
             removed, and the files of the output directory have new times too; touch the input again to \
             use it, or else remove it",
            input.path.display()
        )))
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
        // No input hides a published directory, and an input directory hides nothing.
        if let Some(metadata) = &published
            && (input.metadata.is_dir()
                || metadata.is_dir()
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
