//! Outside respare, adds a file `PATH.idx` beside the path of an append to `NAME.idx`.
//!
//! A private path lies in the directory of its name, which can be too large for a listing in each step. So that
//! is listed after its first step, after each step if the first has had such a *sibling*, and at the end of the program.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{fs, process};

use crate::shared_appends::append_and_remove;

/// A private path is `.respare-NAME_HASH-PROCESS_ID-INDEX`. These are the lengths without and with the index.
const KEY_BYTES: usize = ".respare-".len() + 16 + 1 + 10 + 1;
const FILE_NAME_BYTES: usize = KEY_BYTES + 20;

/// Adds the files of `directory` to their names, in the order of their indexes, and returns whether it has any.
/// `parse` returns the index, the name and the extension for the file name of a sibling.
pub(crate) fn append_siblings<'a, Index: Ord>(
    directory: &Path,
    parse: impl Fn(&[u8]) -> Option<(Index, &'a Path, &[u8])>,
) -> io::Result<bool> {
    let entries = match fs::read_dir(directory) {
        // The program can have removed the directory, and needs no permission to list it.
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {
            return Ok(false);
        }
        result => result?,
    };
    let mut siblings = Vec::new();
    for entry in entries {
        let entry = entry?;
        if let Some((index, name, extension @ [_, ..])) = parse(entry.file_name().as_bytes())
            && entry.file_type().is_ok_and(|it| it.is_file())
        {
            let mut name = name.as_os_str().to_owned();
            name.push(OsStr::from_bytes(extension));
            siblings.push((index, entry.path(), PathBuf::from(name)));
        }
    }
    siblings.sort_unstable();
    siblings.iter().try_for_each(|(_, path, name)| append_and_remove(path, name))?;
    Ok(!siblings.is_empty())
}

#[derive(Default)]
struct AppendDirectory {
    /// The absolute names, by the start of their paths' file names.
    names: HashMap<Vec<u8>, PathBuf>,
    /// `None` until the first listing.
    has_had_siblings: Option<bool>,
    is_used_in_step: bool,
}

/// The paths of the appends that are not shared.
#[derive(Default)]
pub(crate) struct PrivateAppends {
    directories: HashMap<PathBuf, AppendDirectory>,
    request_count: u64,
}

impl PrivateAppends {
    pub fn create_path(&mut self, name: &Path) -> io::Result<PathBuf> {
        // Ranks on different hosts can have one process id, but not one name.
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(name.file_name());
        let key = format!(".respare-{hash:016x}-{:010}-", process::id());
        self.request_count += 1;
        let path = name.with_file_name(format!("{key}{:020}", self.request_count));
        let name = std::path::absolute(name)?;
        let directory = self.directories.entry(name.with_file_name("")).or_default();
        directory.is_used_in_step = true;
        directory.names.insert(key.into(), name);
        Ok(path)
    }

    /// Call it when no path is valid any more. With `is_final`, no call follows.
    pub fn finish_siblings(&mut self, is_final: bool) -> io::Result<()> {
        for (path, directory) in &mut self.directories {
            let is_used = std::mem::take(&mut directory.is_used_in_step);
            if is_final || is_used && directory.has_had_siblings != Some(false) {
                let has_siblings = append_siblings(path, |file_name| {
                    let (start, extension) = file_name.split_at_checked(FILE_NAME_BYTES)?;
                    let (key, index) = start.split_at(KEY_BYTES);
                    Some((index.to_vec(), directory.names.get(key)?.as_path(), extension))
                })?;
                directory.has_had_siblings.get_or_insert(has_siblings);
            }
        }
        Ok(())
    }
}
