//! Stops a rank with regions that reads a temporary file of an earlier step, which no restore
//! brings back.

mod placeholders;
mod writer_changes;

use std::collections::{BTreeMap, HashMap};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use respare_coding::compute_checksum;
use respare_output_client::protocol::PathCall;
use respare_publisher::error::{IoContext, OutputError, Result};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

use self::writer_changes::WriterChanges;
use crate::location::LocatedCall;
use crate::path_calls::is_write_open;
use crate::temporary::find_temporary_path;

#[derive(Default)]
pub struct StepFiles {
    /// The stdout label of the step that last wrote each file, by the checksum of its path. The
    /// output record carries it across a restore.
    pub labels: BTreeMap<u64, u64>,
    /// By the same checksum. It can have further entries.
    paths: BTreeMap<u64, PathBuf>,
    pub writer_changes: WriterChanges,
    /// Fortran opens every file for reading and writing, so only its first access tells.
    inotify: Option<OwnedFd>,
    watched_paths: HashMap<i32, PathBuf>,
}

fn compute_key(path: &Path) -> u64 {
    compute_checksum(path.as_os_str().as_bytes())
}

fn refuse_read(path: &Path) -> OutputError {
    OutputError::Unprotected(format!(
        "the program reads the temporary file {}, which an earlier step wrote and a snapshot of \
         regions does not save; write it in the launch directory, or use --snapshot image",
        path.display()
    ))
}

impl StepFiles {
    /// Runs before a rank makes `call` in the step with `label`.
    pub fn check_call(&mut self, call: &PathCall, located: &LocatedCall, label: u64) -> Result<()> {
        let source = located.source.as_ref().and_then(|end| find_temporary_path(&end.location));
        let path = find_temporary_path(&located.target.location);
        if let Some(source) = source {
            if self.is_from_earlier_step(source, label) && path.is_none() {
                return Err(refuse_read(source));
            }
            let source_label = match call {
                PathCall::Rename { .. } => self.labels.remove(&compute_key(source)),
                _ => self.labels.get(&compute_key(source)).copied(),
            };
            if let Some((path, label)) = path.zip(source_label) {
                self.set_label(path, label);
            }
        }
        let Some(path) = path else { return Ok(()) };
        match call {
            PathCall::RemoveFile { .. } => drop(self.labels.remove(&compute_key(path))),
            PathCall::Open { flags, .. } => self.check_open(path, *flags as i32, label)?,
            _ => {}
        }
        Ok(())
    }

    fn set_label(&mut self, path: &Path, label: u64) {
        self.labels.insert(compute_key(path), label);
        self.paths.insert(compute_key(path), path.into());
    }

    fn is_from_earlier_step(&self, path: &Path, label: u64) -> bool {
        self.labels.get(&compute_key(path)).is_some_and(|&previous| previous < label)
    }

    fn check_open(&mut self, path: &Path, flags: i32, label: u64) -> Result<()> {
        let may_read = flags & libc::O_ACCMODE != libc::O_WRONLY
            && flags & (libc::O_TRUNC | libc::O_EXCL | libc::O_PATH) == 0;
        if may_read && self.is_from_earlier_step(path, label) {
            if !is_write_open(flags) {
                return Err(refuse_read(path));
            }
            self.watch_first_access(path)?;
        }
        // An existing file that no step has written may be an input.
        let is_written = is_write_open(flags) && (!may_read || !path.exists());
        if is_written || is_write_open(flags) && self.labels.contains_key(&compute_key(path)) {
            self.set_label(path, label);
        }
        Ok(())
    }

    fn watch_first_access(&mut self, path: &Path) -> Result<()> {
        self.check_accesses()?;
        if !path.exists() {
            return Ok(());
        }
        let mut add_watch = || {
            let create = || inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK);
            let descriptor = self.inotify.take().map_or_else(create, Ok)?;
            let events = WatchFlags::ACCESS | WatchFlags::MODIFY | WatchFlags::ONESHOT;
            Ok(inotify::add_watch(&*self.inotify.insert(descriptor), path, events)?)
        };
        let result: std::io::Result<_> = add_watch();
        self.watched_paths.insert(result.context("watch", path)?, path.into());
        Ok(())
    }

    /// Fails if a file of an earlier step has been read before it was written.
    pub fn check_accesses(&mut self) -> Result<()> {
        let Some(descriptor) = &self.inotify else { return Ok(()) };
        let mut buffer = [MaybeUninit::uninit(); 512];
        let mut reader = inotify::Reader::new(descriptor, &mut buffer);
        while let Ok(event) = reader.next() {
            let path = self.watched_paths.remove(&event.wd());
            if let Some(path) = path.filter(|_| event.events().contains(ReadFlags::ACCESS)) {
                return Err(refuse_read(&path));
            }
        }
        Ok(())
    }
}
