//! The temporary names that a wrapper script chooses anew each time, as with `mktemp` or `$$`.
//!
//! The script runs again before a restore and gets new names, while the rank keeps the old ones. A
//! directory's old name becomes a link to the new directory, which the script can have entered. A
//! file keeps its old name, since the rank can replace it, and gets the new one when the rank exits.

use std::ffi::OsStr;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::descriptors::SavedPath;
use crate::error::{Context, Error};

/// A name with fewer digits is taken for a constant one.
const MIN_RANDOM_DIGIT_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum EntryKind {
    File,
    Directory,
}

/// The temporary paths that one process knows when MPI starts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ScriptPaths {
    /// Those that exist and can have a random name, the oldest first.
    created: Vec<(SavedPath, EntryKind)>,
    /// Those in its arguments and variables that do not exist before the script. Each has the
    /// argument's index or the variable's name.
    passed: Vec<(Vec<u8>, SavedPath)>,
    /// Those of `passed` that [`Self::remove_existing_paths`] has yet to look up.
    #[serde(skip)]
    unchecked: Vec<PathBuf>,
}

/// A name that the rank uses, and the script's name for the same entry.
pub struct NamePair {
    rank_path: PathBuf,
    script_path: PathBuf,
}

fn get_name(path: &Path) -> &[u8] {
    path.file_name().unwrap_or_default().as_bytes()
}

fn have_same_template(first: &Path, second: &Path) -> bool {
    let list_letters = |path| get_name(path).iter().filter(|byte| !byte.is_ascii_digit());
    first.parent() == second.parent()
        && (get_name(first).len() == get_name(second).len()
            || list_letters(first).eq(list_letters(second)))
}

fn list_passed_paths() -> Vec<(Vec<u8>, PathBuf)> {
    let mut paths = Vec::new();
    for file_name in ["cmdline", "environ"] {
        let text = fs::read(Path::new("/proc/self").join(file_name)).unwrap_or_default();
        for (index, word) in text.split(|&byte| byte == 0).enumerate() {
            let start = word.iter().position(|&byte| byte == b'/').unwrap_or(word.len());
            let (prefix, path) = word.split_at(start);
            let label =
                if file_name == "cmdline" { index.to_string().into() } else { prefix.into() };
            if !path.is_empty() && (prefix.is_empty() || prefix.ends_with(b"=")) {
                paths.push((label, OsStr::from_bytes(path).into()));
            }
        }
    }
    paths
}

/// Applies the pair of `directories` that contains `path`.
fn translate_path(path: &Path, directories: &[NamePair]) -> PathBuf {
    directories.iter().fold(path.into(), |path: PathBuf, pair| {
        let rest = path.strip_prefix(&pair.rank_path).ok();
        rest.map_or(path.clone(), |rest| pair.script_path.iter().chain(rest).collect())
    })
}

impl ScriptPaths {
    /// `temporary_paths` are those that the process and its wrapper scripts have changed.
    pub fn find(temporary_paths: &[PathBuf]) -> Self {
        let describe_entry = |path: &PathBuf| {
            let entry = path.symlink_metadata().ok()?;
            let digit_count = get_name(path).iter().filter(|byte| byte.is_ascii_digit()).count();
            // Of the scripts that race for a constant name, only one creates the directory.
            let is_random = entry.mode() & 0o777 == 0o700 || digit_count >= MIN_RANDOM_DIGIT_COUNT;
            let kind = if entry.is_dir() { EntryKind::Directory } else { EntryKind::File };
            let age = (entry.created().ok(), path.iter().count(), entry.ino());
            (entry.is_file() || entry.is_dir() && is_random).then(|| (age, path.clone(), kind))
        };
        let mut entries: Vec<_> = temporary_paths.iter().filter_map(describe_entry).collect();
        entries.sort_unstable();
        let passed = list_passed_paths();
        let paths = passed.iter().map(|(_, path)| path.clone());
        Self {
            unchecked: paths.filter(|path| !temporary_paths.contains(path)).collect(),
            created: entries.iter().map(|(_, path, kind)| (SavedPath::new(path), *kind)).collect(),
            passed: passed
                .into_iter()
                .map(|(label, path)| (label, SavedPath::new(&path)))
                .collect(),
        }
    }

    /// Removes the passed paths that exist, unless the process or its scripts have changed them.
    pub fn remove_existing_paths(&mut self) {
        for path in self.unchecked.drain(..).filter(|path| rustix::fs::lstat(path).is_ok()) {
            self.passed.retain(|(_, passed_path)| passed_path.as_path() != path);
        }
    }

    fn list_created(&self, kind: EntryKind) -> impl Iterator<Item = &Path> {
        self.created.iter().filter(move |entry| entry.1 == kind).map(|entry| entry.0.as_path())
    }

    /// Pairs the entries of `kind` with those of `current` by template and age, and appends them to
    /// `pairs`, which has the directories.
    fn pair_created(&self, current: &Self, kind: EntryKind, pairs: &mut Vec<NamePair>) {
        let mut new_paths: Vec<_> = current.list_created(kind).collect();
        for old_path in self.list_created(kind) {
            let is_constant = |path: &Path, pairs: &[NamePair]| {
                self.list_created(kind).any(|old_path| translate_path(old_path, pairs) == path)
            };
            let rank_path = translate_path(old_path, pairs);
            if current.list_created(kind).all(|path| path != rank_path)
                && let Some(index) = (new_paths.iter()).position(|path| {
                    have_same_template(path, &rank_path) && !is_constant(path, pairs)
                })
            {
                pairs.push(NamePair { rank_path, script_path: new_paths.remove(index).into() });
            }
        }
    }

    fn pair_directories(&self, current: &Self) -> Vec<NamePair> {
        let mut pairs = Vec::new();
        self.pair_created(current, EntryKind::Directory, &mut pairs);
        pairs
    }

    /// Links each of these directories, which are the saved process's, to its counterpart in `current`.
    pub fn link_directories(&self, current: &Self) -> Result<(), Error> {
        self.pair_directories(current).iter().try_for_each(|pair| {
            // A lost node that shares the directory has left the old one, whose content the image holds.
            match fs::remove_dir_all(&pair.rank_path) {
                Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
                _ => symlink(&pair.script_path, &pair.rank_path),
            }
            .context(pair.describe_action())
        })
    }

    /// Gives the files of `current` the names that they had in this first generation. Returns the
    /// argument for [`return_names`].
    pub fn take_over_names(&self, current: &Self) -> Result<Vec<NamePair>, Error> {
        let mut pairs = self.pair_directories(current);
        let directory_count = pairs.len();
        self.pair_created(current, EntryKind::File, &mut pairs);
        let mut file_pairs = pairs.split_off(directory_count);
        for pair @ NamePair { rank_path, script_path } in &file_pairs {
            // The link serves if the rank ends with `_exit`.
            let result = fs::rename(script_path, rank_path);
            result
                .and_then(|()| symlink(rank_path, script_path))
                .context(pair.describe_action())?;
        }
        for (label, old_path) in &self.passed {
            let rank_path = translate_path(old_path.as_path(), &pairs);
            let new_path = current.passed.iter().find(|other| other.0 == *label);
            let script_path = new_path.map(|(_, path)| path.as_path().to_owned());
            let script_path = script_path.filter(|path| {
                *path != rank_path && file_pairs.iter().all(|pair| pair.rank_path != rank_path)
            });
            file_pairs.extend(script_path.map(|script_path| NamePair { rank_path, script_path }));
        }
        Ok(file_pairs)
    }
}

impl NamePair {
    fn describe_action(&self) -> String {
        let (rank_path, script_path) = (self.rank_path.display(), self.script_path.display());
        format!("connect the temporary path {rank_path} with its wrapper script's {script_path}")
    }

    fn return_name(&self, temporary_paths: &[PathBuf]) -> io::Result<()> {
        // The links of this and of earlier restores.
        for path in temporary_paths {
            if path.read_link().is_ok_and(|target| get_name(&target) == get_name(&self.rank_path))
                && have_same_template(path, &self.script_path)
            {
                fs::remove_file(path)?;
            }
        }
        // A program can append an extension to the name. A directory moves with its entries.
        for path in temporary_paths.iter().filter(|path| path.symlink_metadata().is_ok()) {
            let bytes = path.as_os_str().as_bytes();
            if let Some(rest) = bytes.strip_prefix(self.rank_path.as_os_str().as_bytes()) {
                let new_path = [self.script_path.as_os_str().as_bytes(), rest].concat();
                let new_path = Path::new(OsStr::from_bytes(&new_path));
                if !new_path.is_dir() {
                    fs::rename(path, new_path)?;
                }
            }
        }
        Ok(())
    }
}

/// Moves what the rank has left among `temporary_paths` to where its wrapper script expects it.
pub fn return_names(pairs: &[NamePair], temporary_paths: &[PathBuf]) -> Result<(), Error> {
    pairs
        .iter()
        .try_for_each(|pair| pair.return_name(temporary_paths).context(pair.describe_action()))
}
