//! The copy of an outside input that a repeated initialization opens. If the user has edited the file in place, a
//! descriptor of the first initialization would show that, so the copy follows the file once the repetition has ended.

use std::collections::BTreeSet;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use respare_publisher::attributes::overwrite_file;
use respare_publisher::error::{IoContext, Result};
use respare_publisher::revision::Revision;
use serde::{Deserialize, Serialize};

use crate::renamed_inputs::list_held_files;

/// Distinguishes an edited file from one that has replaced it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileIdentity {
    inode: u64,
    birth_time: Option<Duration>,
}

impl FileIdentity {
    pub fn from_metadata(metadata: &Metadata) -> Self {
        let convert_time = |time: SystemTime| time.duration_since(SystemTime::UNIX_EPOCH).ok();
        Self { inode: metadata.ino(), birth_time: metadata.created().ok().and_then(convert_time) }
    }

    /// Returns the metadata of `path` if that still leads to this file.
    pub fn find_metadata(self, path: &Path) -> Option<Metadata> {
        path.symlink_metadata().ok().filter(|metadata| Self::from_metadata(metadata) == self)
    }
}

pub struct OutsideCopy {
    pub path: PathBuf,
    /// The processes that have got `path`.
    pub reader_ids: BTreeSet<u32>,
    /// The revision of the file that the last update has seen.
    revision: Mutex<Option<Revision>>,
}

impl OutsideCopy {
    pub fn new(path: PathBuf) -> Self {
        Self { path, reader_ids: BTreeSet::new(), revision: Mutex::new(None) }
    }

    /// Copies `source`, which has `metadata`, if it has changed, and a reader or one of `process_ids` holds the copy.
    pub fn follow_edit(
        &self,
        source: &Path,
        metadata: &Metadata,
        process_ids: &[u32],
    ) -> Result<()> {
        let revision = Revision::from_metadata(metadata);
        if self.revision.lock().expect("no holder panics").replace(revision) == Some(revision) {
            return Ok(());
        }
        let name = self.path.file_name();
        for &id in self.reader_ids.iter().chain(process_ids) {
            if list_held_files(id)?.iter().any(|(path, ..)| path.file_name() == name) {
                return overwrite_file(source, &self.path).map(drop).context("copy", source);
            }
        }
        Ok(())
    }
}
