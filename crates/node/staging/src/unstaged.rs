//! Stops a rank that writes results where a rollback cannot undo them.

use std::collections::HashMap;
use std::fs::{self, Metadata};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use respare_output_client::protocol::{PathCall, Reply};
use respare_publisher::error::IoContext;
use respare_publisher::error::{OutputError, Result, refuse};
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::location::{LocatedCall, Location, Policy};
use crate::path_calls::{is_write_open, reply_with_path};
use crate::path_status::{find_entry, may_be_writable, tolerate_unreachable};
use crate::temporary::TemporaryPaths;

/// Fortran appends without `O_APPEND`. A temporary file counts as appended to once it has grown
/// between this many consecutive steps that open it.
const MAX_GROWTH_COUNT: u32 = 3;

/// The length and the modification time.
type FileVersion = (u64, i64, i64);

fn get_version(metadata: &Metadata) -> FileVersion {
    (metadata.len(), metadata.mtime(), metadata.mtime_nsec())
}

struct WatchedFile {
    policy: Policy,
    /// The version before the last open; `None` if there was no file.
    version: Option<FileVersion>,
    /// The stdout label of the step of the last open.
    label: u64,
    growth_count: u32,
}

/// The unstaged files that one rank has opened for writing.
#[derive(Default)]
pub struct UnstagedFiles {
    files: HashMap<PathBuf, WatchedFile>,
    pub temporary_paths: TemporaryPaths,
}

fn refuse_write(path: &Path, policy: Policy) -> OutputError {
    let cause = match policy {
        Policy::Temporary => "keeps content across checkpoint calls in the temporary file",
        _ => "changes the file",
    };
    OutputError::Unprotected(format!(
        "the program {cause} {}, which is not staged, so it would be wrong after a restore; write \
         it in the launch directory, or pass --output-directory {directory} to publish it there, or \
         --unprotected-directory {directory} to accept that",
        path.display(),
        directory = path.parent().unwrap_or(path).display()
    ))
}

pub fn refuse_static_program(path: &Path) -> OutputError {
    OutputError::Unprotected(format!(
        "the program runs the static executable {}, whose files cannot be staged; link it \
         dynamically, or keep it in an --unprotected-directory if it changes no file",
        path.display()
    ))
}

/// Fails if a rename, link or removal would change a regular file at a read-only `location`.
fn check_entry_change(location: &Location, creates_entry: bool) -> Result<()> {
    let Location::Unstaged(path, Policy::ReadOnly) = location else { return Ok(()) };
    let is_change = find_entry(path)
        .context("inspect", path)?
        .map_or(creates_entry, |entry| entry.is_file() || entry.is_dir());
    if is_change && path.parent().is_some_and(may_be_writable) {
        return Err(refuse_write(path, Policy::ReadOnly));
    }
    Ok(())
}

impl UnstagedFiles {
    /// Answers `call`, made in the step with `label`, unless it concerns a staged name.
    pub fn serve_call(
        &mut self,
        call: &PathCall,
        LocatedCall { source, target }: &LocatedCall,
        label: u64,
    ) -> Result<Option<Reply>> {
        if let PathCall::MissLibrary { path } = call {
            return Err(OutputError::Unprotected(format!(
                "the program needs the library {}, which the job has written or removed, but the \
                 dynamic loader sees no staged file; create it before the job, or load it first \
                 with dlopen and its path",
                String::from_utf8_lossy(&path.path)
            )));
        }
        if let Some(source) = source {
            let is_rename = matches!(call, PathCall::Rename { .. });
            if is_rename {
                check_entry_change(&source.location, false)?;
            }
            check_entry_change(&target.location, true)?;
            let (Location::Unstaged(old_path, _), Location::Unstaged(new_path, _)) =
                (&source.location, &target.location)
            else {
                return Ok(None);
            };
            if !source.is_redirected && !target.is_redirected {
                return Ok(Some(Reply::Unchanged));
            }
            let result = match call {
                PathCall::Rename { flags, .. } => {
                    let flags = RenameFlags::from_bits_retain(*flags);
                    renameat_with(CWD, old_path, CWD, new_path, flags).map_err(Into::into)
                }
                _ => fs::hard_link(old_path, new_path),
            };
            return result.context("create", new_path).map(|()| Some(Reply::Done));
        }
        let Location::Unstaged(path, policy) = &target.location else { return Ok(None) };
        match call {
            PathCall::Resolve { .. } if !path.exists() => return Err(refuse(libc::ENOENT)),
            PathCall::Open { flags, .. } => {
                self.check_open(path, *policy, *flags as i32, label)?;
                if *policy == Policy::ReadOnly
                    && is_write_open(*flags as i32)
                    && find_entry(path)
                        .context("inspect", path)?
                        .is_some_and(|entry| entry.is_file())
                {
                    return Ok(Some(Reply::ReadOnlyPath(path.as_os_str().as_bytes().into())));
                }
            }
            PathCall::ChangeInput { .. } => return Err(refuse_write(path, Policy::ReadOnly)),
            PathCall::ChangeAttributes { .. } if *policy == Policy::ReadOnly => {
                self.check_open(path, *policy, libc::O_WRONLY, label)?;
            }
            PathCall::RemoveFile { .. } if !path.is_dir() => {
                check_entry_change(&target.location, false)?;
            }
            PathCall::RunStatic { .. } if *policy != Policy::Unprotected => {
                return Err(refuse_static_program(path));
            }
            _ => {}
        }
        Ok(Some(if target.is_redirected {
            reply_with_path(path.clone())
        } else {
            Reply::Unchanged
        }))
    }

    fn check_open(&mut self, path: &Path, policy: Policy, flags: i32, label: u64) -> Result<()> {
        let is_imaged = policy == Policy::Temporary && self.temporary_paths.is_imaged;
        if is_imaged
            || policy == Policy::Unprotected
            || !(is_write_open(flags) || flags & libc::O_CREAT != 0)
        {
            return Ok(());
        }
        let metadata = tolerate_unreachable(fs::metadata(path)).context("inspect", path)?;
        let can_succeed = match &metadata {
            Some(metadata) => {
                metadata.is_file() && flags & libc::O_EXCL == 0 && may_be_writable(path)
            }
            None => flags & libc::O_CREAT != 0 && path.parent().is_some_and(may_be_writable),
        };
        if !can_succeed {
            return Ok(());
        }
        let version = metadata.as_ref().map(get_version);
        let previous = self.files.get(path);
        let mut file = WatchedFile { policy, version, label, growth_count: 0 };
        let is_refused = if policy == Policy::ReadOnly {
            // Fortran opens even its inputs for writing, so only a change of one is an error.
            let may_be_input =
                flags & (libc::O_ACCMODE | libc::O_TRUNC | libc::O_APPEND) == libc::O_RDWR;
            !may_be_input
                || version.is_none()
                || previous.is_some_and(|previous| previous.version != version)
        } else if flags & libc::O_EXCL != 0
            || previous.is_some_and(|previous| previous.policy == Policy::Unprotected)
        {
            // A file from `mkstemp` is private to this process.
            file.policy = Policy::Unprotected;
            false
        } else if flags & libc::O_TRUNC != 0 || version.is_none_or(|(length, ..)| length == 0) {
            false
        } else if previous.is_some_and(|previous| previous.label == label) {
            return Ok(());
        } else {
            let get_length = |version: Option<FileVersion>| version.map(|(length, ..)| length);
            let has_grown =
                |previous: &&WatchedFile| get_length(previous.version) < get_length(version);
            file.growth_count =
                previous.filter(has_grown).map_or(0, |previous| previous.growth_count + 1);
            flags & libc::O_APPEND != 0 || file.growth_count >= MAX_GROWTH_COUNT
        };
        if is_refused {
            return Err(refuse_write(path, policy));
        }
        self.files.insert(path.into(), file);
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// Checks the files at a cut, at which the rank holds `writable_paths` open for writing.
    pub fn check_cut(&mut self, writable_paths: &[PathBuf]) -> Result<()> {
        let mut result = Ok(());
        self.files.retain(|path, file| {
            let metadata = match tolerate_unreachable(fs::metadata(path)) {
                Ok(Some(metadata)) => metadata,
                Ok(None) => return false,
                Err(error) => {
                    result = Err(error).context("inspect", path);
                    return true;
                }
            };
            let is_held = writable_paths.contains(path);
            let is_result = match file.policy {
                Policy::Unprotected => false,
                Policy::Temporary => {
                    !self.temporary_paths.is_imaged && is_held && metadata.len() > 0
                }
                Policy::ReadOnly => true,
            };
            if is_result && file.version != Some(get_version(&metadata)) {
                result = Err(refuse_write(path, file.policy));
            }
            is_held || file.policy != Policy::ReadOnly
        });
        result
    }
}
