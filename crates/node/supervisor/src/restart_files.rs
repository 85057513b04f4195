//! The directories in RAM in which a program writes and reads its own restart files.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use respare_shard::{Part, PartLabel, ReadError};
use respare_types::Rank;
use tempfile::TempDir;
use walkdir::WalkDir;

/// Creates an empty directory under `parent`, which must be on tmpfs. The error is a message.
pub(crate) fn create_directory(parent: &Path) -> Result<TempDir, String> {
    let create = || {
        DirBuilder::new().recursive(true).mode(0o700).create(parent)?;
        if rustix::fs::statfs(parent)?.f_type != libc::TMPFS_MAGIC {
            return Err(io::Error::other("it is not in RAM; choose a directory on tmpfs"));
        }
        // Fortran programs keep paths in short strings.
        tempfile::Builder::new().prefix("").tempdir_in(parent)
    };
    create().map_err(|error| format!("cannot keep restart files in {}: {error}", parent.display()))
}

/// Opens and unlinks the files that `rank` has written, so that no process can change them. The
/// error completes the sentence "rank N ...".
pub(crate) fn take_files(rank: Rank, directory: TempDir) -> Result<Vec<(PartLabel, File)>, String> {
    let mut files = Vec::new();
    for entry in WalkDir::new(directory.path()).sort_by_file_name() {
        let entry = entry.map_err(|error| format!("left unreadable restart files: {error}"))?;
        if !entry.file_type().is_dir() {
            let name = entry.path().strip_prefix(directory.path()).expect("the walk stays inside");
            let take = || {
                let (true, Some(name)) = (entry.file_type().is_file(), name.to_str()) else {
                    return Err(io::Error::other("it must be a regular file with a UTF-8 name"));
                };
                Ok((PartLabel::RestartFile { rank, name: name.into() }, take_file(entry.path())?))
            };
            files.push(take().map_err(|error| {
                format!(
                    "completed a checkpoint whose restart file {name:?} cannot be saved: {error}"
                )
            })?);
        }
    }
    Ok(files)
}

fn take_file(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    fs::remove_file(path)?;
    // The kernel refuses a read lease while any process has the file open or mapped for writing.
    // The file has no name, so nothing breaks the lease, which would raise SIGIO.
    // SAFETY: the command takes an integer, and `file` is open.
    let set_lease = |kind: i32| unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, kind) };
    if set_lease(libc::F_RDLCK) < 0 {
        let error = io::Error::last_os_error();
        return Err(match error.kind() {
            io::ErrorKind::WouldBlock => {
                io::Error::other("it is still open for writing; close it first")
            }
            _ => error,
        });
    }
    set_lease(libc::F_UNLCK);
    Ok(file)
}

/// Writes `files` into `directory`. The program gets copies, so it cannot damage the saved shard.
pub(crate) fn copy_verified(files: &[Part], directory: &Path) -> Result<(), ReadError> {
    files.iter().try_for_each(|part| {
        let label = &part.get_manifest().label;
        let PartLabel::RestartFile { name, .. } = label else { return Ok(()) };
        let path = directory.join(name);
        let parent = path.parent().expect("the path is inside the directory");
        let file = fs::create_dir_all(parent).and_then(|()| File::create(&path));
        part.write_verified(file.map_err(|source| ReadError::Io { label: label.clone(), source })?)
    })
}
