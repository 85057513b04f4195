//! Remembers which version of an input the jobs of an output directory have replaced or removed. A
//! job with `--continue` sees that input again only once the user has changed it.
//!
//! ```text
//! .respare/inputs/since          as old as the first job that has kept these records
//! .respare/inputs/KEY            the `InputRecord` of a name
//! .respare/inputs/KEY.removed    the tombstone of a job that has ended
//! ```

use std::fs::{self, Metadata};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use crate::directory::{
    OutputDirectory, TOMBSTONES_DIRECTORY, find_metadata, generate_unique_name, list_directory,
    read_marker, remove_file_if_present, rename_path, report_damage,
};
use crate::error::{IoContext, IoTolerance, Result};
use crate::name::OutputName;
use crate::order::FileTime;
use crate::revision::{Revision, is_same_time};

const INPUTS_DIRECTORY: &str = "inputs";
const START_MARKER_NAME: &str = "since";
const TOMBSTONE_EXTENSION: &str = "removed";

/// What a job has found when it began to change a name. The change may never have been published.
struct InputRecord {
    input: Revision,
    /// The published file that `input` was newer than.
    outdated_output: Option<Revision>,
}

/// Neither a copy nor new permissions make another revision. A directory's length varies in a copy.
fn has_revision(metadata: &Metadata, revision: Revision) -> bool {
    (metadata.is_dir() || metadata.len() == revision.length)
        && is_same_time(get_modification_time(metadata), revision.modified)
}

fn get_modification_time(metadata: &Metadata) -> FileTime {
    Revision::from_metadata(metadata).modified
}

fn get_change_time(metadata: &Metadata) -> FileTime {
    (metadata.ctime(), metadata.ctime_nsec())
}

fn create_marker(value: &Path, path: &Path) -> Result<()> {
    symlink(value, path).tolerate(ErrorKind::AlreadyExists).map(drop).context("create", path)
}

impl OutputDirectory {
    fn get_input_record_path(&self, key: impl AsRef<Path>) -> PathBuf {
        self.get_hidden_path(INPUTS_DIRECTORY).join(key)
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
        let mut revisions = value.iter().map(|text| Revision::parse(text.to_str()?));
        let input = revisions.next().flatten();
        let input = input.ok_or_else(|| report_damage(&path, "expected a revision"))?;
        Ok(Some(InputRecord { input, outdated_output: revisions.next().flatten() }))
    }

    /// Returns whether the user has changed `input` since a job has `published` the file `name`.
    pub fn is_input_newer(
        &self,
        name: &OutputName,
        input: &Metadata,
        published: &Metadata,
    ) -> Result<bool> {
        let published_at = get_modification_time(published);
        Ok(match self.read_input_record(name)? {
            Some(record) if has_revision(input, record.input) => {
                record.outdated_output.is_some_and(|revision| has_revision(published, revision))
            }
            // The user may have edited the published file afterwards.
            Some(_) => get_change_time(input) >= published_at.min(get_change_time(published)),
            None if get_change_time(input) <= get_change_time(published) => false,
            // If a job that keeps records has published the file, the name had no input then.
            None => {
                get_modification_time(input) > published_at
                    || find_metadata(&self.get_input_record_path(START_MARKER_NAME))?
                        .is_some_and(|start| get_modification_time(&start) <= published_at)
            }
        })
    }

    /// Returns whether an earlier job has removed `input`, which has not changed since.
    pub fn is_input_removed(&self, name: &OutputName, input: &Metadata) -> Result<bool> {
        let tombstone =
            self.get_input_record_path(name.compute_key()).with_extension(TOMBSTONE_EXTENSION);
        Ok(self.has_input_record(name, input)? && find_metadata(&tombstone)?.is_some())
    }

    fn has_input_record(&self, name: &OutputName, input: &Metadata) -> Result<bool> {
        Ok(self.read_input_record(name)?.is_some_and(|record| has_revision(input, record.input)))
    }

    /// Call it before the job changes `name`, which has `input`. It changes nothing that the job sees.
    pub fn record_input(&self, name: &OutputName, input: &Metadata) -> Result<()> {
        let mut published = self.find_published_metadata(name)?;
        if self.has_input_record(name, input)? {
            return Ok(());
        }
        if let Some(metadata) = &published
            && !self.is_input_newer(name, input, metadata)?
        {
            published = None;
        }
        let revisions = std::iter::once(input).chain(&published).map(Revision::from_metadata);
        // The staging directory is gone after the job's end, which fences this node.
        let temporary = self.staging.join(generate_unique_name("input"));
        create_marker(
            &PathBuf::from_iter(revisions.map(|revision| revision.format())),
            &temporary,
        )?;
        let path = self.get_input_record_path(name.compute_key());
        self.create_input_records()?;
        remove_file_if_present(&path.with_extension(TOMBSTONE_EXTENSION))?;
        rename_path(&temporary, &path)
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
