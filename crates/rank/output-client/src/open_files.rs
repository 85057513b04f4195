//! Finds the staged files that a process holds open.

use std::ffi::OsStr;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::maps::{MapsEntry, iterate_entries};

/// Up to this length, a file takes milliseconds to read or to copy. Staging avoids both for a larger one.
pub const MAX_SMALL_FILE_BYTES: u64 = 16 << 20;
/// The start of the name of a generation's staging directory; the number follows.
pub const GENERATION_PREFIX: &str = "generation-";
/// The subdirectory with a generation's working copies.
pub const FILES_DIRECTORY: &str = "files";
/// The subdirectory with what a generation has written to the paths from `respare_get_output_path`.
pub const SEGMENTS_DIRECTORY: &str = "segments";
/// The hidden subdirectory of the output directory.
pub const HIDDEN_DIRECTORY: &str = ".respare";
/// Every path in a staging directory contains this.
pub const STAGING_MARKER: &str = "/.respare/staging-";
/// Among the working copies, the directory that stands for `/`.
pub const OUTSIDE_DIRECTORY: &str = ".respare/root";
/// Ends the path of the working copy of a file with several hard links whose name the program has removed.
pub const ORPHAN_SUFFIX: &str = ".orphan";
pub const DELETED_SUFFIX: &[u8] = b" (deleted)";

#[derive(Debug, PartialEq, Eq)]
pub struct OpenFile {
    pub generation: u64,
    /// The path relative to the output directory, or an absolute path outside it.
    pub name: PathBuf,
    /// `None` for a memory mapping.
    pub descriptor: Option<RawFd>,
    pub is_writable: bool,
}

pub struct Descriptor {
    pub number: RawFd,
    pub path: PathBuf,
    pub is_writable: bool,
}

pub struct FileMapping {
    pub path: PathBuf,
    pub inode: u64,
    pub is_shared: bool,
}

/// Lists the mappings of files in process `pid`.
pub fn list_file_mappings(pid: u32) -> io::Result<Vec<FileMapping>> {
    let text = fs::read(format!("/proc/{pid}/maps"))?;
    let entries = iterate_entries(&text).filter(|entry| entry.name.starts_with(b"/"));
    let convert_entry = |entry: MapsEntry<'_>| FileMapping {
        path: entry.get_path().into(),
        inode: entry.inode,
        is_shared: entry.is_shared,
    };
    Ok(entries.map(convert_entry).collect())
}

/// Lists the descriptors of process `pid`.
pub fn list_descriptors(pid: u32) -> io::Result<Vec<Descriptor>> {
    let mut descriptors = Vec::new();
    for entry in fs::read_dir(format!("/proc/{pid}/fd"))? {
        let entry = entry?;
        let number = entry.file_name().to_str().and_then(|text| text.parse().ok());
        // A descriptor can be closed at any time by another thread.
        if let (Some(number), Ok(path), Ok(link)) =
            (number, fs::read_link(entry.path()), entry.metadata())
        {
            let is_writable = link.permissions().mode() & 0o200 != 0;
            descriptors.push(Descriptor { number, path, is_writable });
        }
    }
    Ok(descriptors)
}

/// Lists the paths of the writable descriptors and the shared mappings of process `pid`.
pub fn list_writable_paths(pid: u32) -> io::Result<Vec<PathBuf>> {
    let descriptors =
        list_descriptors(pid)?.into_iter().filter(|descriptor| descriptor.is_writable);
    let mappings = list_file_mappings(pid)?.into_iter().filter(|mapping| mapping.is_shared);
    Ok(descriptors
        .map(|descriptor| descriptor.path)
        .chain(mappings.map(|mapping| mapping.path))
        .collect())
}

/// Returns whether a seal reads the file at `path`.
pub fn is_working_copy(path: &Path) -> bool {
    let text = path.to_string_lossy();
    text.ends_with(ORPHAN_SUFFIX) && text.contains(STAGING_MARKER)
        || parse_path(path.as_os_str().as_bytes(), None, false).is_some()
}

/// Lists the working copies that process `pid` has open or mapped, ordered by descriptor.
pub fn list_open_files(pid: u32) -> io::Result<Vec<OpenFile>> {
    let mut files = Vec::new();
    for Descriptor { number, path, is_writable } in list_descriptors(pid)? {
        files.extend(parse_path(path.as_os_str().as_bytes(), Some(number), is_writable));
    }
    // A private mapping reads the working copy, which must therefore not be evicted.
    for FileMapping { path, is_shared, .. } in list_file_mappings(pid)? {
        files.extend(parse_path(path.as_os_str().as_bytes(), None, is_shared));
    }
    files.sort_by_key(|file| file.descriptor);
    Ok(files)
}

/// Returns whether `path` has the name that an NFS client gives a removed file which is still open.
pub fn is_hidden_by_nfs(path: &Path) -> bool {
    /// A file id and a counter.
    const DIGIT_COUNT: usize = 24;
    let digits = path.file_name().unwrap_or_default().as_bytes().strip_prefix(b".nfs");
    digits.is_some_and(|text| text.len() == DIGIT_COUNT && text.iter().all(u8::is_ascii_hexdigit))
}

pub fn strip_deleted_suffix(path: &[u8]) -> &[u8] {
    path.strip_suffix(DELETED_SUFFIX).unwrap_or(path)
}

/// Returns whether `path` is `.../.respare/STAGING/generation-N/segments/KEY/FILE_NAME`.
pub fn is_segment_path(path: &Path) -> bool {
    let mut components = path.iter().rev();
    components.nth(2).is_some_and(|name| name == SEGMENTS_DIRECTORY)
        && components.nth(2).is_some_and(|name| name == HIDDEN_DIRECTORY)
}

/// Returns the name of the working copy at `path` in a generation's files.
pub fn convert_staged_name(path: &Path) -> PathBuf {
    path.strip_prefix(OUTSIDE_DIRECTORY).map_or(path.into(), |rest| Path::new("/").join(rest))
}

/// Parses `.../.respare/STAGING/generation-N/files/NAME`.
pub fn parse_path(path: &[u8], descriptor: Option<RawFd>, is_writable: bool) -> Option<OpenFile> {
    if path.ends_with(DELETED_SUFFIX) || is_hidden_by_nfs(Path::new(OsStr::from_bytes(path))) {
        return None;
    }
    let start = path
        .windows(STAGING_MARKER.len())
        .position(|window| window == STAGING_MARKER.as_bytes())?;
    let mut components = Path::new(OsStr::from_bytes(&path[start + 1..])).iter().skip(1);
    let generation = components.nth(1)?.to_str()?.strip_prefix(GENERATION_PREFIX)?.parse().ok()?;
    components.next().filter(|component| *component == FILES_DIRECTORY)?;
    Some(OpenFile {
        generation,
        name: convert_staged_name(&components.collect::<PathBuf>()),
        descriptor,
        is_writable,
    })
}
