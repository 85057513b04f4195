//! Decides whether a path of the program is staged. The innermost known directory decides.

use std::collections::VecDeque;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use respare_output_client::open_files::{FILES_DIRECTORY, GENERATION_PREFIX};
use respare_output_client::protocol::ProgramPath;

use crate::error::{Result, refuse};
use crate::name::OutputName;
use crate::workspace::Workspace;

const SYSTEM_DIRECTORIES: [&str; 4] = ["/dev", "/proc", "/sys", "/run"];
const TEMPORARY_DIRECTORIES: [&str; 2] = ["/tmp", "/var/tmp"];
/// The caches of libraries and GPU drivers, relative to `$HOME`.
const CACHE_DIRECTORIES: [&str; 2] = [".cache", ".nv"];
const PYTHON_CACHE_DIRECTORY: &str = "__pycache__";
/// How the names start that MPI libraries and their launchers create in a temporary directory.
const MPI_SESSION_PREFIXES: [&str; 6] = ["ompi.", "openmpi-", "pmix", "prte", "spmix_", "mpich_"];
/// The start of the name of a directory with listings of the launch directory.
pub const VIEW_PREFIX: &str = "view-";
/// The same for the output directory.
pub const OUTPUT_VIEW_PREFIX: &str = "output-view-";
/// Linux's limit.
const MAX_LINK_COUNT: u32 = 40;

/// What the program may do with files that are not staged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Policy {
    Unprotected,
    /// It may write scratch files, but no results.
    Temporary,
    ReadOnly,
}

pub enum Location {
    /// `is_in_output_directory` is `false` if the path leads through the launch directory.
    Staged {
        name: OutputName,
        is_in_output_directory: bool,
    },
    Unstaged(PathBuf, Policy),
}

#[derive(Debug, Default)]
pub struct UnstagedDirectories {
    unprotected: Vec<PathBuf>,
    temporary: Vec<PathBuf>,
}

impl UnstagedDirectories {
    /// Adds the directories of the system and of the environment to `unprotected`.
    pub fn new(unprotected: &[PathBuf]) -> Self {
        let home = env::var_os("HOME").map(PathBuf::from);
        let caches = home.iter().flat_map(|home| CACHE_DIRECTORIES.map(|name| home.join(name)));
        let unprotected = (unprotected.iter().cloned())
            .chain(SYSTEM_DIRECTORIES.map(PathBuf::from))
            .chain(caches)
            .chain(env::var_os("XDG_CACHE_HOME").map(PathBuf::from));
        let temporary = TEMPORARY_DIRECTORIES.map(PathBuf::from).into_iter();
        let temporary = temporary.chain([env::temp_dir()]);
        Self { unprotected: resolve_all(unprotected), temporary: resolve_all(temporary) }
    }
}

fn resolve_all(paths: impl Iterator<Item = PathBuf>) -> Vec<PathBuf> {
    let paths = paths.filter(|path| path.is_absolute());
    paths.flat_map(|path| resolve_path("/".into(), &path, true, |_| false)).collect()
}

/// Returns the length of the longest of `directories` that contains `path`.
fn find_longest_match(directories: &[impl AsRef<Path>], path: &Path) -> Option<usize> {
    let matches = directories.iter().filter(|directory| path.starts_with(directory));
    matches.map(|directory| directory.as_ref().as_os_str().len()).max()
}

/// Applies `path`, which need not exist, to the directory `resolved`. It follows a link for which
/// `keeps_link` holds only before `..`.
fn resolve_path(
    mut resolved: PathBuf,
    path: &Path,
    follows_last_link: bool,
    keeps_link: impl Fn(&Path) -> bool,
) -> Result<PathBuf> {
    let mut components: VecDeque<OsString> = path.iter().map(Into::into).collect();
    let mut link_count = 0;
    while let Some(component) = components.pop_front() {
        if component == ".." {
            resolved.pop();
        } else if component != "." {
            resolved.push(component);
        }
        let follows_link = match components.front() {
            Some(next) if next == ".." => true,
            None if !follows_last_link => false,
            _ => !keeps_link(&resolved),
        };
        // The links in `/proc` depend on the process that reads them.
        if follows_link
            && !resolved.starts_with("/proc")
            && let Ok(target) = fs::read_link(&resolved)
        {
            link_count += 1;
            if link_count > MAX_LINK_COUNT {
                return Err(refuse(libc::ELOOP));
            }
            resolved.pop();
            target.iter().rev().for_each(|component| components.push_front(component.into()));
        }
    }
    Ok(resolved)
}

impl Workspace {
    pub fn get_launch_directory(&self) -> &Path {
        self.launch_directory.as_deref().unwrap_or(Path::new("/"))
    }

    pub fn is_staged_directory(&self, base: &[u8]) -> bool {
        Path::new(OsStr::from_bytes(base)).starts_with(&self.directory.staging)
    }

    /// Returns whether the canonical `path` is outside the unprotected directories.
    pub fn is_protected_path(&self, path: &[u8]) -> bool {
        let location = self.classify_path(OsStr::from_bytes(path).into());
        self.is_staged_directory(path)
            || !matches!(location, Location::Unstaged(_, Policy::Unprotected))
    }

    pub fn locate_path(&self, path: &ProgramPath, follows_last_link: bool) -> Result<Location> {
        let [base, path] =
            [&path.base, &path.path].map(|bytes| Path::new(OsStr::from_bytes(bytes)));
        let roots = [self.get_launch_directory(), &self.directory.root];
        // The roots are canonical, and a link below them is staged under its own name.
        let keeps_link =
            |path: &Path| roots.iter().any(|root| root.starts_with(path) || path.starts_with(root));
        let base = self.translate_staging_path(base).unwrap_or_else(|| base.into());
        let resolved = resolve_path(base, path, follows_last_link, keeps_link)?;
        if !resolved.starts_with(&self.directory.staging) {
            return Ok(self.classify_path(resolved));
        }
        // The paths from `respare_get_output_path` need no translation.
        Ok(match self.translate_staging_path(&resolved).map(|path| self.classify_path(path)) {
            Some(Location::Staged { name, is_in_output_directory })
                if !self.segment_states.contains_key(&name) =>
            {
                Location::Staged { name, is_in_output_directory }
            }
            _ => Location::Unstaged(resolved, Policy::Unprotected),
        })
    }

    /// Returns the path that the program knows for a working copy or a directory listing.
    fn translate_staging_path(&self, path: &Path) -> Option<PathBuf> {
        let mut components = path.strip_prefix(&self.directory.staging).ok()?.iter();
        components.next()?.to_str()?.strip_prefix(GENERATION_PREFIX)?;
        let root = match components.next()?.to_str()? {
            tree if tree == FILES_DIRECTORY || tree.starts_with(VIEW_PREFIX) => {
                self.get_launch_directory()
            }
            tree if tree.starts_with(OUTPUT_VIEW_PREFIX) => &self.directory.root,
            _ => return None,
        };
        Some(root.iter().chain(components).collect())
    }

    fn classify_path(&self, path: PathBuf) -> Location {
        let (launch_directory, unstaged) =
            (self.get_launch_directory(), &self.unstaged_directories);
        let launch_match = find_longest_match(&[launch_directory], &path);
        let output_match = find_longest_match(&[&self.directory.root], &path);
        let unprotected_match = find_longest_match(&unstaged.unprotected, &path);
        let temporary_match = find_longest_match(&unstaged.temporary, &path);
        let is_mpi_session = unstaged.temporary.iter().any(|directory| {
            let name =
                path.strip_prefix(directory).map_or(&[][..], |name| name.as_os_str().as_bytes());
            MPI_SESSION_PREFIXES.iter().any(|prefix| name.starts_with(prefix.as_bytes()))
        });
        let staged_match = launch_match.max(output_match);
        if (is_mpi_session && temporary_match >= staged_match)
            || path.iter().any(|component| component == PYTHON_CACHE_DIRECTORY)
        {
            return Location::Unstaged(path, Policy::Unprotected);
        }
        if staged_match.is_some() && staged_match >= unprotected_match.max(temporary_match) {
            let is_in_output_directory = output_match > launch_match;
            let root = if is_in_output_directory { &self.directory.root } else { launch_directory };
            let name = path.strip_prefix(root).ok().and_then(OutputName::from_path);
            return match name {
                Some(name) if !is_in_output_directory || name.check_not_reserved().is_ok() => {
                    Location::Staged { name, is_in_output_directory }
                }
                _ => Location::Unstaged(path, Policy::ReadOnly),
            };
        }
        let policy = match (unprotected_match, temporary_match) {
            (Some(_), _) => Policy::Unprotected,
            (None, Some(_)) => Policy::Temporary,
            (None, None) => Policy::ReadOnly,
        };
        Location::Unstaged(path, policy)
    }
}
