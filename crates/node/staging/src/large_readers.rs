//! Lets a rank read a large output of the job from its published file, which saves a copy.
//!
//! Such a reader would miss a later write. For an input that ends the job. Here the job rolls back once instead,
//! and from then on copies these files as it does small ones. `readers` reports any such file that has got a
//! working copy, since a comparison would overlook a write that is already published, or whose file is removed.
//!
//! | Marker in the staging directory | Value |
//! |---|---|
//! | `uncopied-reads` | None. A rank has got such a file. |
//! | `missed-write` | The directory of the generation in which a reader has first missed a write. |
//! | `generation-G/writable-outputs/INODE` | The name under which that published file has got a working copy. |

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use respare_publisher::directory::read_marker;
use respare_publisher::error::{OutputError, Result};
use respare_publisher::name::OutputName;
use respare_types::Rank;

use crate::workspace::{Entry, Layer, Workspace};

const READS_NAME: &str = "uncopied-reads";
const MISSED_WRITE_NAME: &str = "missed-write";
const WRITABLE_DIRECTORY: &str = "writable-outputs";

impl Workspace {
    /// Returns whether a rank that only reads the published file or input `entry` needs a working copy.
    pub fn needs_reader_copy(&self, entry: &Entry) -> Result<bool> {
        if !self.is_own_output(entry)? {
            return Ok(false);
        }
        if !self.is_large(entry.metadata.len())
            || self.has_missed_write()?
            || self.find_writable_output(&entry.metadata)?.is_some()
        {
            return Ok(true);
        }
        self.create_marker(&self.directory.staging.join(READS_NAME), "true").map(|()| false)
    }

    fn has_missed_write(&self) -> Result<bool> {
        Ok(read_marker(&self.directory.staging.join(MISSED_WRITE_NAME))?.is_some())
    }

    fn get_writable_marker_path(&self, file: &Metadata) -> PathBuf {
        self.root.join(WRITABLE_DIRECTORY).join(file.ino().to_string())
    }

    /// Call it before `name` gets a copy of `original`, which is a published file or a shared copy.
    pub fn mark_writable_output(&self, name: &OutputName, original: &Entry) -> Result<()> {
        if self.is_large(original.metadata.len())
            && read_marker(&self.directory.staging.join(READS_NAME))?.is_some()
            && (original.layer == Layer::Staged || self.is_own_output(original)?)
            && !self.has_missed_write()?
        {
            self.create_marker(&self.get_writable_marker_path(&original.metadata), name.as_path())?;
        }
        Ok(())
    }

    /// Returns the name of the copy of `file`, if [`Self::mark_writable_output`] has marked that.
    pub fn find_writable_output(&self, file: &Metadata) -> Result<Option<OutputName>> {
        if !self.is_large(file.len()) {
            return Ok(None);
        }
        let name = read_marker(&self.get_writable_marker_path(file))?;
        Ok(name.as_deref().and_then(OutputName::from_path))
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
