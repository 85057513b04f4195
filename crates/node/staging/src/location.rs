//! Decides whether a path of the program is staged. The innermost known directory decides.

use std::cell::Cell;
use std::collections::{BTreeSet, VecDeque};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{env, fs};

use respare_output_client::open_files::{
    FILES_DIRECTORY, GENERATION_PREFIX, HIDDEN_DIRECTORY, convert_staged_name,
};
use respare_output_client::protocol::{PathCall, ProgramPath, STAGED_DESCRIPTOR_FLAG};
use respare_publisher::directory::read_marker;
use respare_publisher::error::{IoContext, OutputError, Result, refuse};
use respare_publisher::launch_record::{JOB_CACHE_VARIABLE, JOB_TEMPORARY_VARIABLE};
use respare_publisher::name::OutputName;
use respare_publisher::remote::is_anchor_entry_name;

use crate::outside::ComponentUse;
use crate::path_calls::is_write_open;
use crate::path_suffix::{Suffix, check_suffixes, is_entry_change};
use crate::workspace::{Entry, Layer, Workspace};

const SYSTEM_DIRECTORIES: [&str; 3] = ["/dev", "/proc", "/sys"];
const MEMORY_DIRECTORIES: [&str; 3] = ["/dev/shm", "/run", "/run/lock"];
const TEMPORARY_DIRECTORIES: [&str; 2] = ["/tmp", "/var/tmp"];
/// The caches of libraries and of GPU drivers, relative to `$HOME`.
const CACHE_DIRECTORIES: [&str; 2] = [".cache", ".nv"];
const PYTHON_CACHE_DIRECTORY: &str = "__pycache__";
/// How the names start that MPI libraries and their launchers create in a temporary directory.
const MPI_SESSION_PREFIXES: [&str; 5] =
    ["openmpi-sessions-", "pmix_dstor_", "spmix_appdir_", "mpich_shar_tmp", "mpich_shm_"];
/// The same for the names that go on with a host, a user id or a process id, and so have a digit.
const NUMBERED_SESSION_PREFIXES: [&str; 6] =
    ["ompi.", "pmix.", "pmix-", "prte.", "prted.", "prterun."];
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

impl Location {
    pub fn get_name(&self) -> Option<&OutputName> {
        if let Self::Staged { name, .. } = self { Some(name) } else { None }
    }
}

/// Where a path of the program leads, once its symbolic links are followed.
pub struct ResolvedPath {
    pub location: Location,
    /// What the program sees at a staged location.
    pub entry: Option<Entry>,
    /// Whether the kernel could resolve the program's path differently, even if it is not staged.
    pub is_redirected: bool,
}

pub struct LocatedCall {
    /// Only a rename and a link have one.
    pub source: Option<ResolvedPath>,
    pub target: ResolvedPath,
}

#[derive(Debug, Default)]
pub struct UnstagedDirectories {
    unprotected: Vec<PathBuf>,
    temporary: Vec<PathBuf>,
    memory: Vec<PathBuf>,
    /// They are among `memory`.
    pub huge_page_mounts: Vec<PathBuf>,
    pub caches: Vec<PathBuf>,
    /// See `spool_directory.rs`.
    spools: Mutex<BTreeSet<PathBuf>>,
    /// The paths that are named like MPI's sessions, but that a rank's own code has created or written.
    program_paths: Mutex<BTreeSet<PathBuf>>,
}

impl UnstagedDirectories {
    /// Adds the directories of the system and of the environment to `unprotected`.
    pub fn new(unprotected: &[PathBuf]) -> Self {
        let home = env::var_os("HOME").map(PathBuf::from);
        let caches = (home.iter().flat_map(|home| CACHE_DIRECTORIES.map(|name| home.join(name))))
            .chain(
                ["XDG_CACHE_HOME", JOB_CACHE_VARIABLE]
                    .into_iter()
                    .flat_map(env::var_os)
                    .map(PathBuf::from),
            );
        let user_directory = format!("/run/user/{}", rustix::process::geteuid().as_raw());
        let memory = MEMORY_DIRECTORIES.map(PathBuf::from).into_iter();
        let huge_page_mounts = resolve_all(list_huge_page_mounts());
        let memory = memory.chain([user_directory.into()]).chain(huge_page_mounts.clone());
        let memory = resolve_all(memory);
        let unprotected =
            (unprotected.iter().cloned()).chain(SYSTEM_DIRECTORIES.map(PathBuf::from));
        let temporary = TEMPORARY_DIRECTORIES.map(PathBuf::from).into_iter();
        let temporary = temporary
            .chain([env::temp_dir()])
            .chain(env::var_os(JOB_TEMPORARY_VARIABLE).map(PathBuf::from));
        let (unprotected, temporary) = (resolve_all(unprotected), resolve_all(temporary));
        Self {
            unprotected,
            temporary,
            memory,
            huge_page_mounts,
            caches: resolve_all(caches),
            spools: Mutex::default(),
            program_paths: Mutex::default(),
        }
    }

    pub fn add_spool(&self, directory: PathBuf) {
        self.spools.lock().expect("no holder panics").insert(directory);
    }

    fn is_spooled(&self, path: &Path) -> bool {
        let spools = self.spools.lock().expect("no holder panics");
        !spools.is_empty() && path.ancestors().any(|directory| spools.contains(directory))
    }

    /// Returns whether `path` is a temporary directory of the system, or an ancestor of one.
    pub fn contains_temporary_root(&self, path: &Path) -> bool {
        self.temporary.iter().any(|directory| directory.starts_with(path))
    }

    /// Lists the directories in which images save files.
    pub fn list_saved_directories(&self) -> Vec<PathBuf> {
        [&self.temporary[..], &self.memory, &self.caches].concat()
    }

    /// Returns the path of `location` if images save files there.
    pub fn find_saved_path<'a>(&self, location: &'a Location) -> Option<&'a Path> {
        let path = match location {
            Location::Unstaged(path, Policy::Temporary) => return Some(path),
            Location::Unstaged(path, Policy::Unprotected) => path,
            _ => return None,
        };
        // `/dev` contains `/dev/shm`, but is no exemption.
        let is_exempt = |directory: &PathBuf| directory != "/dev" && path.starts_with(directory);
        let is_saved = find_longest_match(&self.memory, path)
            .or(find_longest_match(&self.caches, path))
            .is_some();
        (is_saved && !self.unprotected.iter().any(is_exempt) && !self.is_library_file(path))
            .then_some(path)
    }

    /// Returns the path of `location` if it is in a temporary directory, a cache, or one that the user has exempted.
    pub fn find_user_path<'a>(&self, location: &'a Location) -> Option<&'a Path> {
        match location {
            Location::Unstaged(path, Policy::Temporary) => Some(path),
            Location::Unstaged(path, Policy::Unprotected)
                if find_longest_match(&self.unprotected, path)
                    > find_longest_match(&SYSTEM_DIRECTORIES, path)
                    && !self.is_library_file(path) =>
            {
                Some(path)
            }
            _ => self.find_saved_path(location),
        }
    }

    pub fn add_program_path(&self, path: PathBuf) {
        self.program_paths.lock().expect("no holder panics").insert(path);
    }

    pub fn is_mpi_session_root(&self, path: &Path) -> bool {
        self.is_mpi_session(path) && !path.parent().is_some_and(|it| self.is_mpi_session(it))
    }

    fn is_mpi_session(&self, path: &Path) -> bool {
        let program_paths = self.program_paths.lock().expect("no holder panics");
        self.has_mpi_session_name(path) && !path.ancestors().any(|it| program_paths.contains(it))
    }

    fn has_mpi_session_name(&self, path: &Path) -> bool {
        self.temporary.iter().any(|directory| {
            let name = path.strip_prefix(directory).ok().and_then(|rest| rest.iter().next());
            let name = name.unwrap_or_default().as_bytes();
            let has_prefix = |prefix: &&str| name.starts_with(prefix.as_bytes());
            MPI_SESSION_PREFIXES.iter().any(has_prefix)
                || NUMBERED_SESSION_PREFIXES.iter().any(has_prefix)
                    && name.iter().any(u8::is_ascii_digit)
        })
    }

    /// Returns whether `path` belongs to MPI, Python or respare.
    fn is_library_file(&self, path: &Path) -> bool {
        self.is_mpi_session(path)
            || self.is_spooled(path)
            || path.iter().any(|name| name == PYTHON_CACHE_DIRECTORY || name == HIDDEN_DIRECTORY)
    }
}

/// An allocator creates and unlinks a file there to get huge pages. An image holds its mappings.
fn list_huge_page_mounts() -> impl Iterator<Item = PathBuf> {
    let mounts = procfs::mounts().unwrap_or_default().into_iter();
    mounts.filter(|mount| mount.fs_vfstype == "hugetlbfs").map(|mount| mount.fs_file.into())
}

fn resolve_all(paths: impl Iterator<Item = PathBuf>) -> Vec<PathBuf> {
    let paths = paths.filter(|path| path.is_absolute());
    paths.flat_map(|path| resolve_path("/".into(), &path, |path, _| read_link(path))).collect()
}

/// Returns the length of the longest of `directories` that contains `path`.
fn find_longest_match(directories: &[impl AsRef<Path>], path: &Path) -> Option<usize> {
    let matches = directories.iter().filter(|directory| path.starts_with(directory));
    matches.map(|directory| directory.as_ref().as_os_str().len()).max()
}

/// Returns `None` if `path` is no link, or if the program's own call fails in the same way.
fn read_link(path: &Path) -> Result<Option<PathBuf>> {
    // The links in `/proc` depend on the process that reads them.
    if path.starts_with("/proc") {
        return Ok(None);
    }
    match fs::read_link(path) {
        Err(error)
            if matches!(
                error.raw_os_error(),
                Some(libc::EINVAL | libc::ENOENT | libc::ENOTDIR | libc::EACCES)
            ) =>
        {
            Ok(None)
        }
        result => result.map(Some).context("inspect", path),
    }
}

/// Applies `path`, which need not exist, to the directory `resolved`. `find_target` gets each
/// prefix and whether it is the whole path, and returns the target of a link to follow there.
fn resolve_path(
    mut resolved: PathBuf,
    path: &Path,
    mut find_target: impl FnMut(&Path, bool) -> Result<Option<PathBuf>>,
) -> Result<PathBuf> {
    let mut components: VecDeque<OsString> = path.iter().map(Into::into).collect();
    // `Path::iter` omits this component, which makes the one before it a directory.
    if Suffix::from_path(path.as_os_str().as_bytes()) == Suffix::Dot {
        components.push_back(".".into());
    }
    let mut link_count = 0;
    while let Some(component) = components.pop_front() {
        if component == ".." {
            resolved.pop();
        } else if component != "." {
            resolved.push(component);
        }
        if let Some(target) = find_target(&resolved, components.is_empty())? {
            link_count += 1;
            if link_count > MAX_LINK_COUNT {
                return Err(refuse(libc::ELOOP));
            }
            resolved.pop();
            if Suffix::from_path(target.as_os_str().as_bytes()) != Suffix::None {
                components.push_front(".".into());
            }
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
        self.is_staging_path(OsStr::from_bytes(base).as_ref())
    }

    pub fn is_staging_path(&self, path: &Path) -> bool {
        self.directory.split_staging_path(path).is_some()
    }

    /// Returns whether the canonical `path` is outside the unprotected directories.
    pub fn is_protected_path(&self, path: &[u8]) -> bool {
        let location = self.classify_path(OsStr::from_bytes(path).into());
        self.is_staged_directory(path)
            || !matches!(location, Location::Unstaged(_, Policy::Unprotected))
    }

    /// Resolves the path of `call`, and the source of a rename or link.
    pub fn locate_call(&self, call: &PathCall, may_use_files: bool) -> Result<LocatedCall> {
        let is_change = match call {
            PathCall::Open { flags, .. } => {
                is_write_open(*flags as i32) || *flags as i32 & libc::O_CREAT != 0
            }
            PathCall::Inspect { .. }
            | PathCall::ChangeDirectory { .. }
            | PathCall::Resolve { .. }
            | PathCall::RunStatic { .. }
            | PathCall::ChangeInput { .. }
            | PathCall::MissLibrary { .. } => false,
            _ => true,
        };
        let follows_staged_link = matches!(call, PathCall::ChangeAttributes { flags, .. } if flags & STAGED_DESCRIPTOR_FLAG != 0);
        let is_open = matches!(call, PathCall::Open { .. });
        let usage = ComponentUse { is_last: true, is_change, is_open, follows_staged_link };
        let source = match call {
            PathCall::Rename { source, .. } | PathCall::Link { source, .. } => {
                let follows_last_link = matches!(call, PathCall::Link { follows_source_link, .. } if *follows_source_link || source.path.ends_with(b"/"));
                Some(self.locate_path(source, follows_last_link, usage, may_use_files)?)
            }
            _ => None,
        };
        let (path, follows_last_link) = call.get_path();
        let follows_last_link =
            follows_last_link || path.path.ends_with(b"/") && !is_entry_change(call);
        let mut target = self.locate_path(path, follows_last_link, usage, may_use_files)?;
        self.follow_hard_link(call, &mut target)?;
        let located = LocatedCall { source, target };
        check_suffixes(call, &located).map(|()| located)
    }

    /// Follows the links in `path` as the program sees them. Fails with [`OutputError::Frozen`] if
    /// that needs a staged name, unless `may_use_files`.
    fn locate_path(
        &self,
        path: &ProgramPath,
        follows_last_link: bool,
        usage: ComponentUse,
        may_use_files: bool,
    ) -> Result<ResolvedPath> {
        let moved_base = self.find_moved_base(path);
        let is_base_staged = moved_base.is_some() || self.is_staged_directory(&path.base);
        let [base, path] =
            [&path.base, &path.path].map(|bytes| Path::new(OsStr::from_bytes(bytes)));
        let (mut entry, mut location, mut has_followed_staged_link) = (None, None, false);
        let (program_path, is_translated) = (path, Cell::new(false));
        let mut find_target = |path: &Path, is_last: bool| {
            let roots = [self.get_launch_directory(), &self.directory.root];
            let follows_link = follows_last_link || !is_last;
            location = None;
            // The roots are canonical.
            if !is_last && roots.iter().any(|root| root.starts_with(path))
                || self.is_staging_path(path)
            {
                return Ok(None);
            }
            // A program that walks a tree must not get into a remote staging directory.
            if path.iter().any(is_anchor_entry_name) {
                return if is_last { Err(refuse(libc::ENOENT)) } else { Ok(None) };
            }
            let usage = ComponentUse {
                is_last,
                is_change: usage.is_change,
                is_open: usage.is_open,
                follows_staged_link: usage.follows_staged_link
                    || has_followed_staged_link
                    || is_base_staged && program_path.is_relative()
                    || is_translated.get(),
            };
            let found = match self.classify_path(path.into()) {
                Location::Unstaged(path, policy) => {
                    self.classify_outside_path(path, policy, usage)?
                }
                staged => staged,
            };
            let Location::Staged { ref name, is_in_output_directory } = *location.insert(found)
            else {
                let target = if follows_link { read_link(path)? } else { None };
                if target.is_none() && !is_last && !path.starts_with("/proc") && path.is_file() {
                    return Err(refuse(libc::ENOTDIR));
                }
                return Ok(target);
            };
            if !may_use_files {
                return Err(OutputError::Frozen);
            }
            if is_last {
                self.complete_working_copy(name, u64::MAX)?;
            }
            entry = self.find_current_entry(name)?;
            let is_directory = entry.as_ref().is_some_and(|entry| entry.metadata.is_dir());
            if is_in_output_directory
                && entry.as_ref().is_some_and(|entry| entry.layer == Layer::Input)
            {
                entry = self.find_published(name)?;
            }
            match &entry {
                Some(link) if follows_link && link.metadata.is_symlink() => {
                    has_followed_staged_link = true;
                    read_marker(&link.path)?.ok_or(refuse(libc::ENOENT)).map(Some)
                }
                _ if is_last || is_directory => Ok(None),
                Some(_) => Err(refuse(libc::ENOTDIR)),
                None => Err(refuse(libc::ENOENT)),
            }
        };
        let base =
            moved_base.or_else(|| self.translate_staging_path(base)).unwrap_or_else(|| base.into());
        let mut resolved = resolve_path(base, path, &mut find_target)?;
        if let Some(known_path) = self.translate_staging_path(&resolved)
            // The paths from `respare_get_output_path` need no translation.
            && !matches!(self.classify_path(known_path.clone()), Location::Staged { name, .. } if self.segment_states.contains_key(&name))
        {
            is_translated.set(true);
            resolved = resolve_path("/".into(), &known_path, &mut find_target)?;
        }
        let location = match location {
            _ if self.is_staging_path(&resolved) => {
                Location::Unstaged(resolved, Policy::Unprotected)
            }
            location => location.unwrap_or_else(|| self.classify_path(resolved)),
        };
        let entry = entry.filter(|_| matches!(location, Location::Staged { .. }));
        Ok(ResolvedPath {
            location,
            entry,
            is_redirected: is_base_staged || has_followed_staged_link || is_translated.get(),
        })
    }

    /// Returns the name to which `name`, from `respare_get_output_path`, leads through the links in the
    /// launch directory. With `--output-directory`, or if its target is not staged, a link stays.
    pub fn follow_output_links(&self, name: &OutputName) -> Result<OutputName> {
        let (root, mut has_link) = (&self.directory.root, false);
        if *root == self.directory.state_root || self.segment_states.contains_key(name) {
            return Ok(name.clone());
        }
        let get_name = |path: &Path| OutputName::from_path(path.strip_prefix(root).unwrap_or(path));
        let path = resolve_path(root.clone(), name.as_path(), |path, _| {
            let entry = get_name(path).map(|name| self.find_entry(&name)).transpose()?.flatten();
            let link = entry.filter(|entry| entry.metadata.is_symlink());
            has_link |= link.is_some();
            link.map_or(Ok(None), |link| read_marker(&link.path))
        })?;
        let usage = ComponentUse {
            is_last: true,
            is_change: true,
            is_open: false,
            follows_staged_link: true,
        };
        let location = match self.classify_path(path) {
            Location::Unstaged(path, policy) if has_link => {
                self.classify_outside_path(path, policy, usage)?
            }
            location => location,
        };
        Ok(match location {
            Location::Staged { name, .. } if has_link => name,
            _ => name.clone(),
        })
    }

    /// Returns the name that the entry with the kernel's `path` has if it is staged.
    pub fn find_kernel_path_name(&self, path: &Path) -> Option<OutputName> {
        match self.classify_by_directory(self.translate_staging_path(path).unwrap_or(path.into())) {
            Location::Staged { name, .. } => Some(name),
            Location::Unstaged(path, _) => OutputName::from_path(&path),
        }
    }

    /// Returns the path that the program knows for a working copy or a directory listing.
    fn translate_staging_path(&self, path: &Path) -> Option<PathBuf> {
        let (staging, rest) = self.directory.split_staging_path(path)?;
        let mut components = rest.iter();
        components.next()?.to_str()?.strip_prefix(GENERATION_PREFIX)?;
        let root = match components.next()?.to_str()? {
            tree if tree == FILES_DIRECTORY || tree.starts_with(VIEW_PREFIX) => {
                self.get_launch_directory()
            }
            tree if tree.starts_with(OUTPUT_VIEW_PREFIX) => &self.directory.root,
            _ => return None,
        };
        let name = convert_staged_name(components.as_path());
        // A remote staging directory has working copies only of the names below its anchor.
        let anchor_entry_name = self.directory.get_anchor_entry_name();
        let anchor_entry = staging.ancestors().find(|path| path.ends_with(&anchor_entry_name));
        let is_known =
            anchor_entry.and_then(Path::parent).is_none_or(|anchor| name.starts_with(anchor));
        is_known.then(|| root.join(name).components().collect())
    }

    fn classify_path(&self, path: PathBuf) -> Location {
        let cache = path.ancestors().filter(|path| path.ends_with(PYTHON_CACHE_DIRECTORY)).last();
        // After an error the path is staged, and the lookup of its name reports that error.
        if cache.is_some_and(|cache| matches!(self.is_cache_staged(cache), Ok(false))) {
            return Location::Unstaged(path, Policy::Unprotected);
        }
        self.classify_by_directory(path)
    }

    /// Returns whether the job has created, renamed or removed the parent of the Python cache `path`,
    /// so that the kernel would not find that cache as the program has left it.
    fn is_cache_staged(&self, path: &Path) -> Result<bool> {
        let name = match self.classify_by_directory(path.into()) {
            Location::Staged { name, .. } => name,
            Location::Unstaged(..) => OutputName::from_path(path).unwrap_or_default(),
        };
        let Some(parent) = name.get_parent() else { return Ok(true) };
        if !path.parent().is_some_and(Path::is_dir) {
            return Ok(self.find_entry(&parent)?.is_some());
        }
        Ok(self.find_staged(&parent)?.is_some()
            && (self.find_staged(&name)?.is_some()
                || self.read_whiteout(&name)?.is_some()
                || self.read_whiteout(&parent)?.is_some()))
    }

    fn classify_by_directory(&self, path: PathBuf) -> Location {
        let (launch_directory, unstaged) =
            (self.get_launch_directory(), &self.unstaged_directories);
        let launch_match = find_longest_match(&[launch_directory], &path);
        let output_match = find_longest_match(&[&self.directory.root], &path);
        let unprotected_match = [&unstaged.unprotected, &unstaged.memory, &unstaged.caches]
            .into_iter()
            .filter_map(|directories| find_longest_match(directories, &path))
            .max();
        let temporary_match = find_longest_match(&unstaged.temporary, &path);
        let staged_match = launch_match.max(output_match);
        if (unstaged.is_mpi_session(&path) && temporary_match >= staged_match)
            || unstaged.is_spooled(&path)
        {
            return Location::Unstaged(path, Policy::Unprotected);
        }
        if staged_match.is_some() && staged_match >= unprotected_match.max(temporary_match) {
            let is_in_output_directory = output_match > launch_match;
            let root = if is_in_output_directory { &self.directory.root } else { launch_directory };
            let name = path.strip_prefix(root).ok().and_then(OutputName::from_path);
            return match name {
                Some(name)
                    if output_match < launch_match
                        || self.directory.check_not_reserved(&name).is_ok() =>
                {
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
