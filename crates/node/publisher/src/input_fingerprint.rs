//! Recognizes an input in a copy of its launch directory, where it may have a new modification time.

use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Mutex};
use std::time::UNIX_EPOCH;

use crate::change_time::ChangeTime;
use crate::error::{IoContext, IoTolerance, Result};
use crate::nfs;

/// Every lookup of a name compares its input, which is read only once.
static HASHES: LazyLock<Mutex<HashMap<PathBuf, (ChangeTime, String)>>> =
    LazyLock::new(Mutex::default);

/// Returns a value that differs in a copy of a directory, even if that reuses its inode number.
pub(crate) fn identify_directory(metadata: &Metadata) -> String {
    let birth_time = metadata.created().unwrap_or(UNIX_EPOCH).duration_since(UNIX_EPOCH);
    format!("{}-{}", metadata.ino(), birth_time.unwrap_or_default().as_nanos())
}

/// An entry of the launch directory.
#[derive(Clone, Copy)]
pub struct Input<'a> {
    pub launch_directory: &'a Path,
    pub path: &'a Path,
    pub metadata: &'a Metadata,
}

impl Input<'_> {
    /// Returns a value that differs after any change of the input, even of its permissions.
    pub(crate) fn identify_status(&self) -> String {
        format!("{}-{}-{}", self.metadata.ino(), self.metadata.ctime(), self.metadata.ctime_nsec())
    }

    /// Returns a value that differs in a copy of the launch directory.
    pub(crate) fn identify_launch_directory(&self) -> Result<String> {
        let metadata =
            self.launch_directory.metadata().context("inspect", self.launch_directory)?;
        Ok(identify_directory(&metadata))
    }

    /// Returns the hash of a file's bytes, a link's target or a directory's names, unless it is unreadable.
    pub(crate) fn compute_hash(&self) -> Result<Option<String>> {
        let mut hashes = HASHES.lock().expect("no holder panics");
        let mut change_time = ChangeTime::from_metadata(self.metadata);
        if let Some((previous_time, hash)) = hashes.get(self.path)
            && change_time.follow(previous_time)
        {
            return Ok(Some(hash.clone()));
        }
        let result = self.hash_content().tolerate(ErrorKind::PermissionDenied);
        let hash = result.context("read", self.path)?;
        hashes.extend(hash.clone().map(|hash| (self.path.into(), (change_time, hash))));
        Ok(hash)
    }

    /// Returns whether the input has `length`, and the `hash` of [`Self::compute_hash`].
    pub(crate) fn has_content(&self, length: u64, hash: &str) -> Result<bool> {
        Ok(self.metadata.len() == length && self.compute_hash()?.as_deref() == Some(hash))
    }

    /// Returns whether the entry `path`, which has `metadata`, has the same content.
    pub(crate) fn equals(&self, path: &Path, metadata: &Metadata) -> Result<bool> {
        if self.metadata.len() != metadata.len() {
            return Ok(false);
        }
        let hash = Input { path, metadata, ..*self }.compute_hash()?;
        Ok(hash.is_some() && hash == self.compute_hash()?)
    }

    fn hash_content(&self) -> io::Result<String> {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&(self.metadata.mode() & libc::S_IFMT).to_le_bytes());
        if self.metadata.is_file() {
            hasher.update_reader(File::open(self.path)?)?;
        } else if self.metadata.is_symlink() {
            hasher.update(fs::read_link(self.path)?.as_os_str().as_bytes());
        } else if self.metadata.is_dir() {
            let mut names = Vec::from_iter(nfs::read_names(self.path)?);
            names.sort();
            hasher.update(names.join("/".as_ref()).as_bytes());
        }
        Ok(hasher.finalize().to_string())
    }
}
