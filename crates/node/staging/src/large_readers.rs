//! Lets a rank read a large output of the job from its published file, which saves a copy.
//!
//! Such a reader would miss a later write, which `readers` detects. For an input that ends the job. Here the job
//! rolls back once instead, and from then on copies these files as it does small ones.
//!
//! | Marker in the staging directory | Value |
//! |---|---|
//! | `uncopied-reads` | None. A rank has got such a file. |
//! | `missed-write` | The directory of the generation in which a reader has first missed a write. |

use std::path::Path;

use respare_publisher::directory::read_marker;
use respare_publisher::error::{OutputError, Result};
use respare_publisher::name::OutputName;
use respare_types::Rank;

use crate::workspace::{Entry, Workspace};

const READS_NAME: &str = "uncopied-reads";
const MISSED_WRITE_NAME: &str = "missed-write";

impl Workspace {
    /// Returns whether a rank that only reads the published file or input `entry` needs a working copy.
    pub fn needs_reader_copy(&self, entry: &Entry) -> Result<bool> {
        if !self.is_own_output(entry)? {
            return Ok(false);
        }
        let staging = &self.directory.staging;
        if !self.is_large(entry.metadata.len())
            || read_marker(&staging.join(MISSED_WRITE_NAME))?.is_some()
        {
            return Ok(true);
        }
        self.create_marker(&staging.join(READS_NAME), "true").map(|()| false)
    }

    /// Fails at the cut at which `rank` still reads a large file that the job has renamed to `name`. No rollback to
    /// that epoch could give it a working copy.
    pub fn check_renamed_reader(&self, name: &OutputName, rank: Rank) -> Result<()> {
        if self.find_entry(name)?.is_none_or(|entry| !self.is_large(entry.metadata.len())) {
            return Ok(());
        }
        let message = format!(
            "rank {rank} holds a file open for reading that the job has renamed to \"{name}\""
        );
        match self.report_missed_write(message) {
            OutputError::Unprotected(_) => Ok(()),
            error => Err(error),
        }
    }

    /// Returns the error for a reader that misses a write, which `message` describes.
    pub fn report_missed_write(&self, message: String) -> OutputError {
        let (staging, generation) =
            (&self.directory.staging, self.root.file_name().unwrap_or_default());
        let may_roll_back = || {
            if read_marker(&staging.join(READS_NAME))?.is_none() {
                return Ok(false);
            }
            let marker = staging.join(MISSED_WRITE_NAME);
            self.create_marker(&marker, generation)?;
            // Other nodes of this generation can find such readers too.
            Ok(read_marker(&marker)?.as_deref() == Some(Path::new(generation)))
        };
        match may_roll_back() {
            Ok(true) => OutputError::Outdated(format!(
                "{message}. The job repeats these steps with a copy of each large output that a rank reads"
            )),
            Ok(false) => OutputError::Unprotected(message),
            Err(error) => error,
        }
    }
}
