//! Detects the user's edit of a published file that hides an input, even in a copy without modification times.
//!
//! `.respare/inputs/KEY.output` has the fingerprint of that file at the end of the last job that has written it.

use std::fs::Metadata;
use std::path::{Path, PathBuf};

use crate::attributes::open_for_reading;
use crate::directory::{OutputDirectory, list_directory, read_marker, remove_file_if_present};
use crate::error::{IoContext, OutputError, Result};
use crate::name::OutputName;

/// In the staging directory, the markers of the inputs that the job has opened for a change.
const CHANGED_INPUTS_DIRECTORY: &str = "changed-inputs";
/// The fingerprint of a longer file is its length, so that a job's end does not read the restarts again.
const MAX_HASHED_BYTES: u64 = 1 << 20;

impl OutputDirectory {
    fn get_fingerprint_path(&self, name: &OutputName) -> PathBuf {
        self.get_input_record_path(name.compute_key()).with_extension("output")
    }

    fn compute_fingerprint(&self, name: &OutputName, file: &Metadata) -> Result<PathBuf> {
        let (path, mut hasher) = (self.get_published_path(name), blake3::Hasher::new());
        if file.is_file() && file.len() <= MAX_HASHED_BYTES {
            let result =
                open_for_reading(&path).and_then(|file| hasher.update_reader(file).map(drop));
            result.context("read", &path)?;
        }
        Ok(format!("{}-{}", file.len(), hasher.finalize()).into())
    }

    /// Call it before the job changes `name`, which has an input.
    pub(crate) fn request_fingerprint(&self, name: &OutputName) -> Result<()> {
        let marker = self.staging.join(CHANGED_INPUTS_DIRECTORY).join(name.compute_key());
        self.create_staging_parents(&marker)?;
        self.create_marker(name.as_path(), &marker)
    }

    /// Stores the requested fingerprints of the ended job, whose staging directory is `retired`.
    pub(crate) fn store_fingerprints(&self, retired: &Path) -> Result<()> {
        for marker in list_directory(&retired.join(CHANGED_INPUTS_DIRECTORY))? {
            let Some(name) = &read_marker(&marker)?.as_deref().and_then(OutputName::from_path)
            else {
                continue;
            };
            let path = self.get_fingerprint_path(name);
            remove_file_if_present(&path)?;
            if let Some(file) = self.find_published_metadata(name)?.filter(Metadata::is_file) {
                self.create_marker(&self.compute_fingerprint(name, &file)?, &path)?;
            }
        }
        Ok(())
    }

    /// Fails if the user has edited the `published` file of `name`. Call it if `input_path` was changed too,
    /// and a copy has reset the time of that file.
    pub(crate) fn check_not_edited(
        &self,
        name: &OutputName,
        input_path: &Path,
        published: &Metadata,
    ) -> Result<()> {
        match read_marker(&self.get_fingerprint_path(name))? {
            Some(stored) if stored != self.compute_fingerprint(name, published)? => {
                Err(OutputError::Unprotected(format!(
                    "both the input {} and the published file {} were changed after a job wrote that file, and \
                     the output directory has lost the modification times that say which change is later; \
                     remove the published file to use the input, or else copy it over the input",
                    input_path.display(),
                    self.get_published_path(name).display()
                )))
            }
            _ => Ok(()),
        }
    }
}
