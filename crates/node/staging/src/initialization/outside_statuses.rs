//! What the first initialization has learned of names outside the launch directory without reading a file: whether
//! each exists, and the target of a link. The user can change both while the job runs.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use respare_publisher::attributes::Attributes;
use respare_publisher::error::{IoContext, IoTolerance, Result};
use respare_publisher::name::OutputName;
use serde::{Deserialize, Serialize};

use super::record::InitialRecord;

const STATUS_SUFFIX: &str = ".status";
/// No entry of the record has it.
const ABSENT_SUFFIX: &str = ".absent";

#[derive(Serialize, Deserialize)]
enum Status {
    Absent,
    Link(OsString),
    Directory,
    File { length: u64, attributes: Attributes },
}

#[derive(Default, Serialize, Deserialize)]
pub struct OutsideStatuses(BTreeMap<OutputName, Status>);

impl Status {
    /// Returns `None` for a special file, and if the program's own lookup fails otherwise.
    fn read(path: &Path) -> Option<Self> {
        Some(match path.symlink_metadata().tolerate(ErrorKind::NotFound).ok()? {
            None => Self::Absent,
            Some(entry) if entry.is_symlink() => Self::Link(path.read_link().ok()?.into()),
            Some(entry) if entry.is_dir() => Self::Directory,
            Some(entry) if entry.is_file() => {
                Self::File { length: entry.len(), attributes: Attributes::from_metadata(&entry) }
            }
            Some(_) => return None,
        })
    }

    fn matches(&self, name: &OutputName) -> bool {
        match (self, Self::read(name.as_path())) {
            (Self::Link(target), Some(Self::Link(current))) => *target == current,
            (_, Some(current)) => std::mem::discriminant(self) == std::mem::discriminant(&current),
            (_, None) => true,
        }
    }
}

impl OutsideStatuses {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The last status counts, since an initialization can wait for a file that another program delivers.
    pub fn add_lookup(&mut self, name: &OutputName) {
        self.0.extend(Status::read(name.as_path()).map(|status| (name.clone(), status)));
    }

    /// Runs at the first cut. Another rank may have waited for a change until then.
    pub fn remove_changed_names(&mut self) {
        self.0.retain(|name, status| status.matches(name));
    }

    /// Runs when the initialization is repeated.
    pub fn remove_unchanged_names(&mut self) {
        self.0.retain(|name, status| !status.matches(name));
    }

    /// Returns a path in `record` with the first status of `name`, if that has changed. It has no content, so a call
    /// that `is_read` gets only an absent one.
    pub fn find_first_path(
        &self,
        record: &InitialRecord,
        name: &OutputName,
        is_read: bool,
    ) -> Result<Option<PathBuf>> {
        let path = record.get_path(name, STATUS_SUFFIX);
        let result = match self.0.get(name) {
            Some(Status::Absent) => return Ok(Some(record.get_path(name, ABSENT_SUFFIX))),
            Some(Status::Link(target)) if !is_read => symlink(target, &path),
            Some(Status::Directory) if !is_read => fs::create_dir(&path),
            Some(Status::File { length, attributes }) if !is_read => File::create_new(&path)
                .and_then(|file| file.set_len(*length).and_then(|()| attributes.apply(&file))),
            _ => return Ok(None),
        };
        result.tolerate(ErrorKind::AlreadyExists).context("create", &path)?;
        Ok(Some(path))
    }
}
