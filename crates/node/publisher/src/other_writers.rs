//! Protects what processes outside the job write to a file that is being published.
//!
//! A rename over a file detaches the descriptors of other writers. Where the publisher cannot avoid
//! one, it keeps a link to the *displaced* file, and fails if that file then changes.
//!
//! ```text
//! displaced/KEY-ID/file        a file that a successor has replaced with a copy
//!     file.copy                that copy, if the fenced publisher is on the same host
//!     link                     a link to that file, which is elsewhere on another file system
//!     origin                   a link to LENGTH/NAME, the length of that copy and its name
//!     alive-BOOT_ID            a link to the file that the fenced publisher locks
//!     tail-X                   bytes from LENGTH on that the fenced publisher may still write
//! ```

use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read, Seek, SeekFrom};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use respare_output_client::open_files::convert_staged_name;
use rustix::fs::{OFlags, fcntl_setfl};

use crate::attributes::{Attributes, copy_file, open_for_reading, open_handle, reopen_handle};
use crate::directory::{
    OutputDirectory, find_metadata, generate_unique_name, list_directory, read_marker,
    remove_file_if_present, rename_path, report_damage,
};
use crate::error::{IoContext, IoTolerance, OutputError, Result};
use crate::name::OutputName;
use crate::publishing_lock::{PublishingLock, get_liveness_path, lock_liveness_file};
use crate::revision::Revision;

const DISPLACED_DIRECTORY: &str = "displaced";
const FILE_NAME: &str = "file";
const COPY_EXTENSION: &str = "copy";
const LINK_NAME: &str = "link";
const ORIGIN_NAME: &str = "origin";
const TAIL_PREFIX: &str = "tail";
/// With its suffix, the name of a kept file fits into `NAME_MAX`.
const MAX_KEPT_NAME_BYTES: usize = 228;
/// `libc` lacks this command of `fcntl`.
const F_SETSIG: i32 = 10;

/// Returns the error for the file `path`, which both the program and another process have changed.
pub fn report_conflict(path: &Path) -> OutputError {
    let reason = "the program has changed it too; the file keeps the other process's version, and \
                  the program's stays unpublished; give each job its own file";
    report_damage(path, reason)
}

/// Returns whether any process has `path` open for writing, or `None` if the kernel cannot tell.
pub(crate) fn has_writer(path: &Path) -> Option<bool> {
    is_lease_refused(path, libc::F_RDLCK)
}

/// Like [`has_writer`], for a process that has `path` open in any mode.
pub(crate) fn has_holder(path: &Path) -> Option<bool> {
    is_lease_refused(path, libc::F_WRLCK)
}

fn is_lease_refused(path: &Path, lease_type: i32) -> Option<bool> {
    // An NFS client refuses a lease whenever the server has not delegated the file to it.
    if rustix::fs::statfs(path).ok()?.f_type == rustix::fs::NFS_SUPER_MAGIC {
        return None;
    }
    let file = File::open(path).ok()?;
    // SAFETY: these commands take an integer argument, and access no memory.
    let run_command =
        |command, argument: i32| unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } == 0;
    // An `open` during the lease sends a signal. Unlike SIGIO, SIGURG is ignored by default.
    if run_command(F_SETSIG, libc::SIGURG) && run_command(libc::F_SETLEASE, lease_type) {
        run_command(libc::F_SETLEASE, libc::F_UNLCK);
        return Some(false);
    }
    (io::Error::last_os_error().kind() == ErrorKind::WouldBlock).then_some(true)
}

/// Moves `displaced`, the former file at `path`, among the unpublished output. Returns the error
/// that says so.
pub(crate) fn keep_displaced_file(
    directory: &OutputDirectory,
    displaced: &Path,
    path: &Path,
) -> OutputError {
    let mut file_name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    while file_name.len() > MAX_KEPT_NAME_BYTES {
        file_name.pop();
    }
    let prefix = format!("{file_name}.displaced");
    let kept_name = generate_unique_name(&prefix);
    let kept = directory.get_staged_logs_path().join(&kept_name);
    let result = directory.create_staging_parents(&kept).and_then(|()| {
        rename_path(displaced, &kept)
            .or_else(|_| copy_file(displaced, &kept).map(drop).context("keep", displaced))
    });
    result.err().unwrap_or_else(|| {
        let reason = format!(
            "another process wrote to it while the program's version replaced it; that process's \
             version is {}; give each job its own file",
            directory.get_unpublished_path().join(kept_name).display()
        );
        report_damage(path, reason)
    })
}

/// Keeps a link to the published file `name`, which `copy` is about to replace.
/// `liveness_path` is that of the fenced publisher, if it runs on this host.
pub(crate) fn watch_displaced_file(
    directory: &OutputDirectory,
    name: &OutputName,
    copy: &Path,
    liveness_path: Option<&Path>,
) -> Result<()> {
    let path = directory.get_published_path(name);
    let entry = get_entries_path(directory).join(generate_unique_name(&name.compute_key()));
    directory.create_staging_directory(&entry)?;
    if let Some(source) = liveness_path {
        let result = fs::hard_link(source, entry.join(source.file_name().unwrap_or_default()));
        result.tolerate(ErrorKind::NotFound).context("link", source)?;
    }
    let mut link = entry.join(FILE_NAME);
    let mut result = fs::hard_link(&path, &link).tolerate(ErrorKind::CrossesDevices);
    if let Ok(None) = result {
        let staging = directory.create_remote_staging(path.parent().unwrap_or(&path))?;
        link = staging.join(generate_unique_name(DISPLACED_DIRECTORY));
        result = fs::hard_link(&path, &link).map(Some);
    }
    result.context("link", &path)?;
    if liveness_path.is_some() {
        fs::hard_link(copy, link.with_extension(COPY_EXTENSION)).context("link", copy)?;
    }
    let length = copy.metadata().context("inspect", copy)?.len();
    let origin = Path::new(&length.to_string()).join(name.to_staged_path());
    directory.create_marker(&origin, &entry.join(ORIGIN_NAME))?;
    directory.create_marker(&link, &entry.join(LINK_NAME))
}

fn get_entries_path(directory: &OutputDirectory) -> PathBuf {
    directory.staging.join(DISPLACED_DIRECTORY)
}

struct DisplacedFile {
    entry: PathBuf,
    link: PathBuf,
    length: u64,
    published: PathBuf,
}

fn list_displaced_files(directory: &OutputDirectory) -> Result<Vec<DisplacedFile>> {
    let mut files = Vec::new();
    for entry in list_directory(&get_entries_path(directory))? {
        // The publisher that has left an incomplete entry has displaced nothing.
        let Some(link) = read_marker(&entry.join(LINK_NAME))? else { continue };
        let origin = read_marker(&entry.join(ORIGIN_NAME))?.unwrap_or_default();
        let mut components = origin.iter();
        let length = components.next().and_then(|text| text.to_str()?.parse().ok());
        let length = length.ok_or_else(|| report_damage(&entry, "expected a length"))?;
        let published = directory.resolve_name(&convert_staged_name(components.as_path()));
        files.push(DisplacedFile { entry, link, length, published });
    }
    Ok(files)
}

fn open_tail(path: &Path, offset: u64) -> io::Result<File> {
    let mut file = open_for_reading(path)?;
    file.seek(SeekFrom::Start(offset)).map(|_| file)
}

/// Call it after each change of `path` that a fenced publisher may also be making.
pub(crate) fn record_own_tail(directory: &OutputDirectory, path: &Path) -> Result<()> {
    for file in list_displaced_files(directory)?.iter().filter(|file| file.published == path) {
        let tail = file.entry.join(generate_unique_name(TAIL_PREFIX));
        let copy = || {
            let mut writer = File::create_new(&tail)?;
            io::copy(&mut open_tail(path, file.length)?, &mut writer)?;
            writer.sync_data()
        };
        copy().context("write", &tail)?;
    }
    Ok(())
}

/// Returns whether `tail` starts with all bytes of `actual` other than holes.
fn is_prefix(actual: impl Read, tail: &Path) -> io::Result<bool> {
    let mut expected = BufReader::new(open_for_reading(tail)?).bytes();
    for byte in BufReader::new(actual).bytes() {
        let (byte, expected_byte) = (byte?, expected.next().transpose()?);
        if byte != 0 && Some(byte) != expected_byte {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Fails if another writer has extended a displaced file. With `lock`, it gives a file that another
/// writer holds its name back, if possible.
pub(crate) fn check_displaced_files(
    directory: &OutputDirectory,
    lock: Option<&PublishingLock>,
) -> Result<()> {
    for file in list_displaced_files(directory)? {
        let DisplacedFile { entry, link, length, published } = &file;
        let published_inode = find_metadata(published)?.map(|metadata| metadata.ino());
        let Some(metadata) = find_metadata(link)?.filter(|it| Some(it.ino()) != published_inode)
        else {
            continue;
        };
        let mut tails = list_directory(entry)?;
        tails.retain(|path| {
            path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(TAIL_PREFIX))
        });
        let mut is_own = metadata.len() <= *length;
        // A successor may be extending the file, beyond the tails that were listed.
        for tail in &tails {
            is_own = is_own
                || open_tail(link, *length)
                    .and_then(|actual| is_prefix(actual.take(metadata.len() - length), tail))
                    .context("read", link)?;
        }
        match lock {
            Some(lock) if is_own => file.reattach(lock, metadata.len())?,
            // Without a tail, the interrupted change is not complete yet.
            _ if !is_own && !tails.is_empty() => {
                return Err(keep_displaced_file(directory, link, published));
            }
            _ => {}
        }
    }
    Ok(())
}

impl DisplacedFile {
    /// Gives this file the content and the name of its copy, if the fenced publisher has ended, the copy
    /// has only grown, and only this file is open. Its first `own_length` bytes are the job's.
    fn reattach(&self, lock: &PublishingLock, own_length: u64) -> Result<()> {
        let Self { entry, link, published, .. } = self;
        let copy =
            find_metadata(published)?.filter(|copy| copy.is_file() && copy.len() >= own_length);
        let (Some(copy), Some(liveness_path)) = (copy, get_liveness_path(entry)) else {
            return Ok(());
        };
        if lock_liveness_file(entry, false).is_none()
            || find_metadata(&link.with_extension(COPY_EXTENSION))?
                .is_none_or(|it| it.ino() != copy.ino())
            || (has_writer(link), has_holder(published)) != (Some(true), Some(false))
        {
            return Ok(());
        }
        // There is one attempt, since this publisher can be fenced while it writes.
        fs::remove_file(&liveness_path).context("remove", &liveness_path)?;
        let has_only_grown =
            open_for_reading(link).and_then(|file| is_prefix(file.take(own_length), published));
        if !has_only_grown.context("read", link)? {
            return Ok(());
        }
        record_own_tail(&lock.directory, published)?;
        let restore = || {
            let (mut reader, handle) =
                (open_for_reading(published)?.take(copy.len()), open_handle(link)?);
            let mut writer = reopen_handle(&handle, true)?;
            io::copy(&mut (&mut reader).take(own_length), &mut writer)?;
            fcntl_setfl(&writer, OFlags::APPEND)?;
            io::copy(&mut reader, &mut writer)?;
            Attributes::from_metadata(&copy).apply(&writer)?;
            writer.sync_all().and_then(|()| writer.metadata())
        };
        let revision = Revision::from_metadata(&copy);
        if !revision.matches(&restore().context("write", link)?)
            || find_metadata(published)?.is_none_or(|current| !revision.matches(&current))
        {
            return Err(keep_displaced_file(&lock.directory, link, published));
        }
        lock.use_temporary_path(published, None, |temporary| {
            fs::hard_link(link, temporary).context("link", link)?;
            rename_path(temporary, published)
        })?;
        [link, &link.with_extension(COPY_EXTENSION)]
            .into_iter()
            .try_for_each(|path| remove_file_if_present(path))
    }
}
