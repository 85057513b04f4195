//! The layout of the output directory, and file system operations that several modules share.
//!
//! ```text
//! stdout/rank-N.log
//! .respare/job, job.1, ...     the claims of the first job and of those that continue it
//! .respare/lock-JOB            locked by the live agents of JOB
//! .respare/finished-JOB        how JOB ended
//! .respare/unpublished/        the logs and files of a failed job
//! .respare/unpublished-before-JOB/   what that directory held when JOB ended
//! .respare/staging-JOB/        created only by the claim, renamed to retired-JOB and then
//!                              to discarded-JOB when JOB ends
//!     generation-G/            what the ranks of generation G write
//!     sealed/                  immutable copies that output records refer to
//!     unpublished/             the logs of workers that stopped before JOB ended
//!     plans/                   the changes and the stdout of saved epochs that are not published yet
//!     last-epoch-G             see `plans::unconfirmed`
//!     publisher/               the publishing lock
//!     locks/                   locked together with the published files that the program locks
//!     remote/                  links to the staging directories on other file systems
//!     outside                  empty until a name outside the output directory is staged
//!     writers/                 the rank that writes each name
//!     removed/                 markers of removed inputs and directories
//!     directories/             markers with the attributes that directories get at the job's end
//! ```
//!
//! A job without `--output-directory` has a job directory `LAUNCH_DIRECTORY/.respare/NAME` with this
//! layout. Its files are published in the launch directory.

use std::fs::{self, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

pub use respare_output_client::name::STDOUT_DIRECTORY;
pub use respare_output_client::open_files::HIDDEN_DIRECTORY;
use respare_output_client::open_files::{FILES_DIRECTORY, GENERATION_PREFIX, convert_staged_name};
use respare_types::{Generation, JobId, Rank};

use crate::attributes::{Attributes, open_for_reading};
use crate::error::{IoContext, IoTolerance, OutputError, Result};
use crate::identity_tables::TableCache;
use crate::long_markers::resolve_marker;
use crate::name::OutputName;
use crate::nfs;
use crate::renamed_directories::RenamedDirectories;

pub const UNPUBLISHED_DIRECTORY: &str = "unpublished";
pub const LOCKS_DIRECTORY: &str = "locks";
pub const TOMBSTONES_DIRECTORY: &str = "removed";
pub const ATTRIBUTES_DIRECTORY: &str = "directories";
/// The permissions that publishers need on a directory until the job ends.
pub const OWNER_PERMISSIONS: u32 = 0o700;

#[derive(Clone, Debug)]
pub struct OutputDirectory {
    /// The directory in which files are published.
    pub root: PathBuf,
    /// The directory with the logs and `.respare/`: `root`, or a job directory.
    pub state_root: PathBuf,
    /// No code creates this directory except the claim, so a node that wakes after the job has
    /// ended can create nothing.
    pub staging: PathBuf,
    /// A directory with the same last two components that only this agent uses, for its listings.
    pub local_staging: PathBuf,
    pub job_id: JobId,
    pub(crate) identity_tables: TableCache,
    /// The directory that stands for `/` when outside names are published.
    outside_root: PathBuf,
    pub(crate) renamed_directories: RenamedDirectories,
}

impl OutputDirectory {
    /// `path` is an output directory or a job directory.
    pub fn new(path: &Path, job_id: JobId) -> Self {
        nfs::detect_mount(path);
        let staging = get_staging_path(path, job_id);
        let root = find_launch_directory(path).unwrap_or(path).into();
        let capture = Some(get_capture_path(path)).filter(|capture| is_present(capture));
        let outside_root = capture.unwrap_or("/".into());
        let (local_staging, identity_tables) = (get_staging_path(&staging, job_id), <_>::default());
        let (state_root, renamed_directories) = (path.into(), RenamedDirectories::default());
        Self {
            root,
            state_root,
            staging,
            local_staging,
            job_id,
            identity_tables,
            outside_root,
            renamed_directories,
        }
    }

    pub fn get_hidden_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.state_root.join(HIDDEN_DIRECTORY).join(name)
    }

    /// Returns the directory with the ranks' logs.
    pub fn get_logs_path(&self) -> PathBuf {
        match self.is_captured() {
            true => get_captured_logs_path(&self.state_root),
            false => self.state_root.join(STDOUT_DIRECTORY),
        }
    }

    fn is_captured(&self) -> bool {
        self.outside_root != Path::new("/")
    }

    /// Fails if respare itself writes `name`.
    pub fn check_not_reserved(&self, name: &OutputName) -> Result<()> {
        if !name.as_path().starts_with(STDOUT_DIRECTORY) {
            return name.check_not_reserved();
        } else if self.root != self.state_root || self.is_captured() {
            return Ok(());
        }
        // A plain run would get no error, so the program may ignore one.
        Err(OutputError::Unprotected(format!(
            "the program writes \"{name}\", but {} holds the ranks' logs; choose another name, or omit \
             --output-directory",
            self.get_logs_path().display()
        )))
    }

    pub fn get_finished_path(&self) -> PathBuf {
        self.get_hidden_path(format!("finished-{}", self.job_id))
    }

    pub fn get_unpublished_path(&self) -> PathBuf {
        self.get_hidden_path(UNPUBLISHED_DIRECTORY)
    }

    pub fn get_staged_logs_path(&self) -> PathBuf {
        self.staging.join(UNPUBLISHED_DIRECTORY)
    }

    pub fn get_sealed_path(&self) -> PathBuf {
        self.staging.join("sealed")
    }

    pub fn get_outside_flag_path(&self) -> PathBuf {
        self.staging.join("outside")
    }

    /// Returns the path of a file that exists once an agent is about to lock the published file with `inode`.
    pub fn get_proxy_lock_path(&self, inode: u64) -> PathBuf {
        self.staging.join(LOCKS_DIRECTORY).join(inode.to_string())
    }

    pub fn get_tombstone_path(&self, name: &OutputName) -> PathBuf {
        self.staging.join(TOMBSTONES_DIRECTORY).join(name.compute_key())
    }

    /// Returns the path of the marker `ATTRIBUTES/NAME` of the published directory `name`.
    pub fn get_attributes_path(&self, name: &OutputName) -> PathBuf {
        self.staging.join(ATTRIBUTES_DIRECTORY).join(name.compute_key())
    }

    /// Prepares `nfs` for the file system of an outside `name`, too.
    pub fn get_published_path(&self, name: &OutputName) -> PathBuf {
        if name.is_outside() && !nfs::is_used() {
            nfs::detect_mount(name.as_path());
        }
        self.resolve_name(name.as_path())
    }

    /// Returns the metadata of the published `name`, without following a link that is, or replaces, one
    /// of its ancestors.
    pub fn find_published_metadata(&self, name: &OutputName) -> Result<Option<Metadata>> {
        let metadata = find_metadata(&self.get_published_path(name))?;
        let get_path = |name: &OutputName| self.resolve_name(name.as_path());
        let is_hidden = metadata.is_some() && has_link_ancestor(name, get_path, |_| Ok(true))?;
        Ok(metadata.filter(|_| !is_hidden))
    }

    /// Returns where the name with the path `name` is published.
    pub(crate) fn resolve_name(&self, name: &Path) -> PathBuf {
        if let Some(path) = self.renamed_directories.find_new_path(name) {
            return path;
        }
        name.strip_prefix("/").map_or(self.root.join(name), |rest| self.outside_root.join(rest))
    }

    /// Creates the missing ancestors of `path` below the staging directory.
    pub fn create_staging_parents(&self, path: &Path) -> Result<()> {
        self.create_staging_directory(path.parent().unwrap_or(&self.staging))
    }

    /// Creates `path` and its missing ancestors below a staging directory, which it never creates.
    pub fn create_staging_directory(&self, path: &Path) -> Result<()> {
        let create = || fs::create_dir(path).tolerate(ErrorKind::AlreadyExists);
        if path.file_name() == self.staging.file_name() || create().is_ok() {
            return Ok(());
        }
        nfs::refresh_entry(&self.staging).context("inspect", &self.staging)?;
        self.create_staging_parents(path)?;
        create().map(drop).context("create", path)
    }
}

/// Returns the staging directory of `job_id` in `path`, without a call to the file system.
pub fn get_staging_path(path: &Path, job_id: JobId) -> PathBuf {
    path.join(HIDDEN_DIRECTORY).join(format!("staging-{job_id}"))
}

/// Returns a path in the output directory `path`. If that is a directory when a job starts, the job
/// publishes outside names below it, and only reads the files that they name.
pub fn get_capture_path(path: &Path) -> PathBuf {
    path.join(HIDDEN_DIRECTORY).join("captured")
}

/// Returns where such a job keeps the ranks' logs, so that the program can use the name [`STDOUT_DIRECTORY`].
pub fn get_captured_logs_path(path: &Path) -> PathBuf {
    path.join(HIDDEN_DIRECTORY).join(STDOUT_DIRECTORY)
}

/// Returns the launch directory if `path` is a job directory.
pub fn find_launch_directory(path: &Path) -> Option<&Path> {
    let launch_directory =
        path.parent().filter(|parent| parent.ends_with(HIDDEN_DIRECTORY))?.parent();
    launch_directory.map(|path| if path.as_os_str().is_empty() { Path::new(".") } else { path })
}

/// Lists the job directories in `launch_directory`.
pub fn list_job_directories(launch_directory: &Path) -> Result<Vec<PathBuf>> {
    nfs::detect_mount(launch_directory);
    let paths = list_directory(&launch_directory.join(HIDDEN_DIRECTORY))?.into_iter();
    let check_path = |path: PathBuf| match find_metadata(&path.join(HIDDEN_DIRECTORY)) {
        Err(error) if error.is_outage() => Some(Err(error)),
        // Another user's job directory may be unreadable.
        result => result.ok()?.map(|_| Ok(path)),
    };
    paths.filter_map(check_path).collect()
}

pub fn get_log_name(rank: Rank) -> String {
    format!("rank-{rank}.log")
}

/// Returns a file name that no other node or call generates.
pub fn generate_unique_name(prefix: &str) -> String {
    format!("{prefix}-{:016x}", rand::random::<u64>())
}

/// Returns the metadata of `path` itself, or `None` if there is no such entry.
pub fn find_metadata(path: &Path) -> Result<Option<Metadata>> {
    let result = nfs::use_current_entry(path, || fs::symlink_metadata(path));
    // An ancestor is a symbolic link that leads nowhere.
    if result.as_ref().is_err_and(|error| error.raw_os_error() == Some(libc::ELOOP)) {
        return Ok(None);
    }
    let result = result.tolerate(ErrorKind::NotADirectory);
    let result = result.tolerate(ErrorKind::NotFound).context("inspect", path)?;
    Ok(result.flatten())
}

/// Returns whether `name` has an ancestor for which `get_path` is a symbolic link and `is_selected` holds.
pub fn has_link_ancestor(
    name: &OutputName,
    get_path: impl Fn(&OutputName) -> PathBuf,
    is_selected: impl Fn(&OutputName) -> Result<bool>,
) -> Result<bool> {
    let ancestors = std::iter::successors(name.get_parent(), OutputName::get_parent);
    for ancestor in ancestors.filter(|ancestor| !ancestor.is_root()) {
        let path = get_path(&ancestor);
        // An NFS client that has a directory in its cache follows no link there.
        if path.is_symlink()
            && find_metadata(&path)?.is_some_and(|metadata| metadata.is_symlink())
            && is_selected(&ancestor)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether `path` is known not to exist. After an error, neither this nor [`is_present`] holds.
pub fn is_absent(path: &Path) -> bool {
    matches!(find_metadata(path), Ok(None))
}

/// Returns whether `path` is known to exist.
pub fn is_present(path: &Path) -> bool {
    matches!(find_metadata(path), Ok(Some(_)))
}

/// Lists the entries of `directory` in the order of their names; none if it does not exist.
pub fn list_directory(directory: &Path) -> Result<Vec<PathBuf>> {
    let names = nfs::use_current_entry(directory, || nfs::read_names(directory));
    let names = names.tolerate(ErrorKind::NotFound).context("list", directory)?;
    let mut paths = Vec::from_iter(names.into_iter().flatten().map(|name| directory.join(name)));
    paths.retain(|path| !nfs::is_hidden_name(path));
    paths.sort();
    Ok(paths)
}

/// Lists the directories of generations in `staging`.
pub fn list_generations(staging: &Path) -> Result<Vec<(Generation, PathBuf)>> {
    let generations = list_directory(staging)?.into_iter().filter_map(|path| {
        let number = path.file_name()?.to_str()?.strip_prefix(GENERATION_PREFIX)?;
        Some((Generation(number.parse().ok()?), path))
    });
    Ok(generations.collect())
}

/// Removes the directories of generations at `paths`. Only a marker keeps a fenced node from writing
/// a working copy that is also a published file, so no marker goes before all working copies have.
pub fn remove_generations(paths: &[PathBuf]) -> Result<()> {
    let results = Vec::from_iter(
        paths.iter().map(|path| remove_tree_if_present(&path.join(FILES_DIRECTORY))),
    );
    results.into_iter().collect::<Result<()>>()?;
    paths.iter().try_for_each(|path| remove_tree_if_present(path))
}

/// Creates the directory `path`, which only its owner may enter, and its missing ancestors. It passes on
/// its parent's group and default ACL.
pub fn create_private_directory(path: &Path) -> Result<()> {
    let result = fs::create_dir_all(path.parent().unwrap_or(path))
        .and_then(|()| fs::DirBuilder::new().mode(OWNER_PERMISSIONS).create(path));
    result.tolerate(ErrorKind::AlreadyExists).map(drop).context("create", path)
}

pub fn remove_file_if_present(path: &Path) -> Result<()> {
    let result = nfs::use_current_entry(path, || fs::remove_file(path));
    result.tolerate(ErrorKind::NotFound).map(drop).context("remove", path)
}

/// Also removes directories whose permissions the program has taken away.
pub fn remove_tree_if_present(path: &Path) -> Result<()> {
    let result = nfs::use_current_entry(path, || fs::remove_dir_all(path));
    if result.tolerate(ErrorKind::NotFound).is_ok() {
        return Ok(());
    }
    // Unlike `remove_dir_all`, this continues after an error, and reads no cached listing.
    match find_metadata(path)? {
        None => return Ok(()),
        Some(metadata) if !metadata.is_dir() => return remove_file_if_present(path),
        Some(_) => drop(fs::set_permissions(path, Permissions::from_mode(OWNER_PERMISSIONS))),
    }
    let results =
        Vec::from_iter(list_directory(path)?.iter().map(|child| remove_tree_if_present(child)));
    results.into_iter().collect::<Result<()>>()?;
    fs::remove_dir(path).tolerate(ErrorKind::NotFound).map(drop).context("remove", path)
}

/// Writes the content of a file, or the entries of a directory, to stable storage.
pub fn sync_path(path: &Path) -> Result<()> {
    let result = match open_for_reading(path) {
        // The user may write another user's directory, but not list it.
        Err(error) if error.kind() == ErrorKind::PermissionDenied && path.is_dir() => {
            sync_file_system(path)
        }
        result => result.and_then(|file| file.sync_all()),
    };
    result.context("sync", path)
}

fn sync_file_system(path: &Path) -> io::Result<()> {
    let ancestor = path.ancestors().find_map(|ancestor| fs::File::open(ancestor).ok());
    match ancestor {
        Some(ancestor) if ancestor.metadata()?.dev() == path.metadata()?.dev() => {
            rustix::fs::syncfs(ancestor)?
        }
        _ => rustix::fs::sync(),
    }
    Ok(())
}

pub fn report_damage(path: &Path, reason: impl Into<String>) -> OutputError {
    OutputError::Damaged { path: path.into(), reason: reason.into() }
}

/// Returns the target of the symbolic link `path`. Such a link stores a small value atomically.
pub fn read_marker(path: &Path) -> Result<Option<PathBuf>> {
    let result = nfs::use_current_entry(path, || fs::read_link(path));
    let target = result.tolerate(ErrorKind::NotFound).context("read", path)?;
    target.map(|target| resolve_marker(path, target)).transpose()
}

/// Reads a marker of [`OutputDirectory::get_attributes_path`]: the attributes, and the name.
pub fn read_attributes_marker(path: &Path) -> Result<Option<(Attributes, PathBuf)>> {
    let Some(value) = read_marker(path)? else { return Ok(None) };
    let mut components = value.iter();
    let attributes = components.next().and_then(|text| Attributes::parse(text.to_str()?));
    let attributes = attributes.ok_or_else(|| report_damage(path, "expected attributes"))?;
    Ok(Some((attributes, convert_staged_name(components.as_path()))))
}

/// Reads a marker whose value is a number.
pub fn read_number_marker(path: &Path) -> Result<Option<u64>> {
    let Some(value) = read_marker(path)? else { return Ok(None) };
    let number = value.to_str().and_then(|text| text.parse().ok());
    number.map(Some).ok_or_else(|| report_damage(path, "expected a link to a number"))
}

pub fn rename_path(source: &Path, target: &Path) -> Result<()> {
    nfs::rename_entry(source, target).context("move a file to", target)
}

/// Renames `temporary`, which only the caller uses, to a `target` that other hosts can replace too.
/// If a restarted NFS server repeats the request, `target` may already be another host's file.
pub fn replace_shared_path(temporary: &Path, target: &Path) -> Result<()> {
    match nfs::rename_entry(temporary, target) {
        Err(error)
            if error.kind() == ErrorKind::NotFound
                && temporary.parent().is_some_and(is_present)
                && is_present(target) =>
        {
            Ok(())
        }
        result => result.context("move a file to", target),
    }
}
