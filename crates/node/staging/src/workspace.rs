//! What the ranks of one generation see: working copies, over published files, over inputs.
//!
//! All workers share a generation's directory, so its state is in the file system:
//!
//! ```text
//! generation-G/files/NAME      the working copy of a name that this generation has written
//!     markers/KEY.removed      a whiteout: the lower layers of the name are hidden
//!     markers/KEY.lock         see `name_locks`
//!     markers/KEY.identity     see `identities`
//!     markers/KEY.origin       see `origins`, which has further markers
//!     markers/KEY.sealed       see `sealed_copies`
//!     markers/KEY.mode         the mode of a directory whose working copy has more permissions
//!     markers/KEY.protected    a flag: another process has set that mode since the copy was made
//!     markers/KEY.times        see `directory_times`
//!     renames/                 see `directory_handles`
//!     tickets                  see `histories`
//!     writes/WORKER            see `write_tickets`
//!     seal-time                see `journal`
//!     segments/                see `segments`
//!     copied/INODE             see `readers`
//! ```
//!
//! A working copy stays at least until it is published, so a name without one is up to date in the
//! output directory.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs::{self, Metadata, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use respare_output_client::open_files::{FILES_DIRECTORY, GENERATION_PREFIX, HIDDEN_DIRECTORY};
use respare_publisher::attributes::{
    Attributes, copy_file, copy_inherited_attributes, open_for_reading,
};
use respare_publisher::change_time::ChangeTime;
use respare_publisher::claim::read_claim_time;
use respare_publisher::directory::{
    OWNER_PERMISSIONS, OutputDirectory, find_metadata, generate_unique_name, has_link_ancestor,
    list_directory, read_attributes_marker, read_marker, read_number_marker,
    remove_file_if_present, rename_path,
};
use respare_publisher::error::{IoContext, IoTolerance, OutputError, Result, refuse};
use respare_publisher::file_copy::create_empty_copy;
use respare_publisher::input_fingerprint::Input;
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::remote::is_anchor_entry_name;
use respare_publisher::revision::Revision;
use respare_types::{Epoch, Generation};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::directory_handles::DirectoryHandles;
use crate::held_directories::HeldDirectories;
use crate::histories::Histories;
use crate::imports::Imports;
use crate::initialization::Initialization;
use crate::journal::JournalWriter;
use crate::listings::Listings;
use crate::location::UnstagedDirectories;
use crate::name_locks::hold_original;
use crate::read_only_directories::change_staged_entry;
use crate::removed_links::RemovedLink;
use crate::segments::SegmentState;

const WHITEOUT_SUFFIX: &str = "removed";
const MODE_SUFFIX: &str = "mode";
const PROTECTED_SUFFIX: &str = "protected";
const DIRECTORY_WHITEOUT: &str = "directory";
const FILE_WHITEOUT: &str = "file";

/// How ranks may have changed a name since it was last sealed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Access {
    #[default]
    Read,
    Append,
    /// Only in the blocks that their write logs list, and after its end.
    Logged,
    Write,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layer {
    Staged,
    Published,
    Input,
}

#[derive(Clone)]
pub struct Entry {
    pub layer: Layer,
    pub path: PathBuf,
    pub metadata: Metadata,
}

impl Entry {
    /// Devices, pipes and sockets hold no results.
    pub fn is_special_file(&self) -> bool {
        !self.metadata.is_file() && !self.metadata.is_dir() && !self.metadata.is_symlink()
    }

    fn get_change_time(&self) -> (i64, i64) {
        (self.metadata.ctime(), self.metadata.ctime_nsec())
    }
}

pub struct Workspace {
    pub directory: OutputDirectory,
    /// Holds the inputs. `None` if relative paths are not staged.
    pub launch_directory: Option<PathBuf>,
    pub unstaged_directories: Arc<UnstagedDirectories>,
    pub worker_index: u32,
    pub is_shared_file_system: bool,
    /// See `large_files`.
    pub max_small_bytes: u64,
    pub root: PathBuf,
    /// The names that local ranks have changed since the last seal.
    pub accesses: BTreeMap<OutputName, Access>,
    /// The small published files that local processes have opened for reading since the last seal.
    pub read_names: HashSet<OutputName>,
    /// The directories for which this worker has called `record_input_directory`.
    pub recorded_input_directories: BTreeSet<OutputName>,
    pub histories: Histories,
    pub journal_writer: JournalWriter,
    pub initialization: Initialization,
    /// The names in use, with the processes that opened them for writing while not being ranks.
    pub unlogged_writers: BTreeMap<OutputName, BTreeSet<u32>>,
    /// The names whose paths local ranks have asked for since the last seal.
    pub segment_states: HashMap<OutputName, SegmentState>,
    /// See `segments/links.rs`.
    pub new_links: BTreeSet<OutputName>,
    /// The working copies that were last found to equal their originals.
    pub unchanged_copies: Mutex<HashMap<OutputName, ChangeTime>>,
    /// The new names of renamed inputs that local processes hold open, by last path and inode number.
    pub renamed_inputs: Mutex<HashMap<(PathBuf, u64), OutputName>>,
    /// The inode numbers of the orphans that local processes hold; see `held_orphans.rs`.
    pub held_orphans: BTreeSet<u64>,
    pub removed_links: Vec<RemovedLink>,
    /// The groups of `copied_links` whose holder local ranks can have changed, with its time at the last seal.
    pub changed_link_groups: Mutex<BTreeMap<PathBuf, Option<ChangeTime>>>,
    pub directory_handles: DirectoryHandles,
    pub held_directories: HeldDirectories,
    pub listings: Listings,
    pub held_locks: Mutex<BTreeSet<PathBuf>>,
    /// `None` in a generation that has ended.
    pub imports: Option<Imports>,
}

impl Workspace {
    pub fn new(
        directory: OutputDirectory,
        launch_directory: Option<PathBuf>,
        generation: Generation,
        worker_index: u32,
        is_shared_file_system: bool,
    ) -> Self {
        Self {
            root: directory.staging.join(format!("{GENERATION_PREFIX}{generation}")),
            directory,
            launch_directory,
            unstaged_directories: Arc::default(),
            worker_index,
            is_shared_file_system,
            max_small_bytes: *crate::large_files::MAX_SMALL_BYTES,
            accesses: BTreeMap::new(),
            read_names: HashSet::new(),
            recorded_input_directories: BTreeSet::new(),
            held_orphans: BTreeSet::new(),
            removed_links: Vec::new(),
            changed_link_groups: Mutex::default(),
            histories: Histories::default(),
            journal_writer: JournalWriter::default(),
            initialization: Initialization::default(),
            unlogged_writers: BTreeMap::new(),
            segment_states: HashMap::new(),
            new_links: BTreeSet::new(),
            unchanged_copies: Mutex::default(),
            renamed_inputs: Mutex::default(),
            directory_handles: DirectoryHandles::default(),
            held_directories: HeldDirectories::default(),
            listings: Listings::default(),
            held_locks: Mutex::default(),
            imports: None,
        }
    }

    /// Returns this worker's workspace in another generation.
    pub fn derive(&self, generation: Generation) -> Self {
        let (directory, launch_directory) = (self.directory.clone(), self.launch_directory.clone());
        let workspace = Self::new(
            directory,
            launch_directory,
            generation,
            self.worker_index,
            self.is_shared_file_system,
        );
        Self { unstaged_directories: self.unstaged_directories.clone(), ..workspace }
    }

    pub fn get_staged_path(&self, name: &OutputName) -> PathBuf {
        self.root.join(FILES_DIRECTORY).join(name.to_staged_path())
    }

    pub fn get_marker_path(&self, name: &OutputName, suffix: &str) -> PathBuf {
        self.root.join("markers").join(format!("{}.{suffix}", name.compute_key()))
    }

    /// Records that a rank changes `name`, or fails if it may not.
    pub fn record_access(&mut self, name: &OutputName, access: Access) -> Result<()> {
        self.directory.check_not_reserved(name)?;
        if !self.is_shared_file_system {
            return Err(OutputError::NoSharedFileSystem { name: name.to_string() });
        }
        if self.launch_directory.is_some()
            && self.directory.root == self.directory.state_root
            && !self.accesses.contains_key(name)
        {
            match self.find_input(name)? {
                Some(input) => self.directory.record_input(name, self.describe_input(&input))?,
                None if self.accesses.is_empty() => self.directory.create_input_records()?,
                None => {}
            }
            if let Some(parent) = name.get_parent().filter(|parent| !parent.is_outside())
                && !self.recorded_input_directories.contains(&parent)
            {
                self.directory.record_input_directory(&parent, self.get_launch_directory())?;
                self.recorded_input_directories.insert(parent);
            }
        }
        let recorded = self.accesses.entry(name.clone()).or_default();
        *recorded = access.max(*recorded);
        Ok(())
    }

    /// Returns the entry that the program sees at the relative path `name`.
    pub fn find_entry(&self, name: &OutputName) -> Result<Option<Entry>> {
        match self.find_staged(name)? {
            Some(entry) => Ok(Some(entry)),
            None if self.read_whiteout(name)?.is_some() => Ok(None),
            None => self.find_lower(name),
        }
    }

    /// Like [`Self::find_entry`], but ignores inputs.
    pub fn find_output(&self, name: &OutputName) -> Result<Option<Entry>> {
        match self.find_entry(name)? {
            Some(entry) if entry.layer == Layer::Input => self.find_published(name),
            entry => Ok(entry),
        }
    }

    pub fn find_staged(&self, name: &OutputName) -> Result<Option<Entry>> {
        let mut path = self.get_staged_path(name);
        let mut metadata = find_metadata(&path)?;
        // Such a link stands for a directory that is staged on another file system.
        if metadata.as_ref().is_some_and(Metadata::is_symlink)
            && let Some(target) =
                read_marker(&path)?.filter(|target| self.is_remote_directory(name, target))
        {
            (metadata, path) = (find_metadata(&target)?, target);
        }
        let Some(metadata) = metadata else { return Ok(None) };
        let is_own_link = |ancestor: &OutputName| {
            let target = read_marker(&self.get_staged_path(ancestor))?;
            Ok(target.is_some_and(|target| !self.is_remote_directory(ancestor, &target)))
        };
        let is_hidden = has_link_ancestor(name, |name| self.get_staged_path(name), is_own_link)?;
        Ok((!is_hidden).then_some(Entry { layer: Layer::Staged, path, metadata }))
    }

    /// Returns the entry that a new generation would see.
    pub fn find_lower(&self, name: &OutputName) -> Result<Option<Entry>> {
        self.apply_initial_view(name, self.find_current_lower(name)?)
    }

    fn find_current_lower(&self, name: &OutputName) -> Result<Option<Entry>> {
        let entry = match self.find_published(name)? {
            Some(entry) if !entry.metadata.is_dir() => match self.find_newer_input(name, &entry)? {
                None => return Ok(Some(entry)),
                input => input,
            },
            Some(entry) => Some(entry),
            None => match self.find_input(name)? {
                Some(input)
                    if self.directory.is_input_removed(name, self.describe_input(&input))? =>
                {
                    None
                }
                input => input,
            },
        };
        if entry.is_some() && read_marker(&self.directory.get_tombstone_path(name))?.is_some() {
            return Ok(None);
        }
        Ok(entry)
    }

    fn describe_input<'a>(&'a self, Entry { path, metadata, .. }: &'a Entry) -> Input<'a> {
        Input { launch_directory: self.get_launch_directory(), path, metadata }
    }

    /// Returns the input `name` if the user has changed it since an earlier job has `published` it.
    fn find_newer_input(&self, name: &OutputName, published: &Entry) -> Result<Option<Entry>> {
        let Some(input) = self.find_input(name)? else { return Ok(None) };
        let is_newer = !input.metadata.is_dir()
            && self.directory.is_input_newer(
                name,
                self.describe_input(&input),
                &published.metadata,
            )?
            && !self.is_own_output(published)?;
        Ok(is_newer.then_some(input))
    }

    /// Returns whether `entry` was published after the start of this job.
    pub fn is_own_output(&self, entry: &Entry) -> Result<bool> {
        Ok(self.is_shared_file_system
            && entry.layer == Layer::Published
            && entry.get_change_time() >= read_claim_time(&self.directory)?)
    }

    pub fn find_published(&self, name: &OutputName) -> Result<Option<Entry>> {
        if self.directory.check_not_reserved(name).is_err() {
            return Ok(None);
        }
        let path = self.directory.get_published_path(name);
        let metadata = self.directory.find_published_metadata(name)?;
        let entry = metadata.map(|metadata| Entry { layer: Layer::Published, path, metadata });
        Ok(entry.filter(|entry| !entry.is_special_file()))
    }

    /// Where files are published in the launch directory, only special files are inputs.
    pub fn find_input(&self, name: &OutputName) -> Result<Option<Entry>> {
        let Some(launch_directory) = &self.launch_directory else { return Ok(None) };
        let path = launch_directory.join(name.as_path());
        let is_published_path = path == self.directory.get_published_path(name);
        // The job does not change inputs, so what an NFS client has cached is good enough.
        let result = fs::symlink_metadata(&path).tolerate(ErrorKind::NotADirectory);
        let metadata = match result.tolerate(ErrorKind::NotFound) {
            Ok(metadata) => metadata.flatten(),
            Err(_) => find_metadata(&path)?,
        };
        let entry = metadata.map(|metadata| Entry { layer: Layer::Input, path, metadata });
        let entry = entry.filter(|entry| !is_published_path || entry.is_special_file());
        let get_path = |name: &OutputName| launch_directory.join(name.as_path());
        let is_replaced = |name: &_| {
            Ok(read_marker(&self.get_replaced_link_path(name))?.is_some()
                || self.find_published(name)?.is_some_and(|entry| entry.metadata.is_dir()))
        };
        let is_hidden = entry.is_some() && has_link_ancestor(name, get_path, is_replaced)?;
        Ok(entry.filter(|_| !is_hidden))
    }

    /// Returns whether the removed entry was a directory, or `None` if `name` has no whiteout.
    pub fn read_whiteout(&self, name: &OutputName) -> Result<Option<bool>> {
        let value = read_marker(&self.get_marker_path(name, WHITEOUT_SUFFIX))?;
        Ok(value.map(|value| value == Path::new(DIRECTORY_WHITEOUT)))
    }

    pub fn create_whiteout(&self, name: &OutputName, is_directory: bool) -> Result<()> {
        self.replace_identity(name, None)?;
        let value = if is_directory { DIRECTORY_WHITEOUT } else { FILE_WHITEOUT };
        self.create_marker(&self.get_marker_path(name, WHITEOUT_SUFFIX), value)
    }

    pub fn remove_whiteout(&self, name: &OutputName) -> Result<()> {
        remove_file_if_present(&self.get_marker_path(name, WHITEOUT_SUFFIX))
    }

    /// Removes the markers of `name`, which no longer has a working copy.
    pub fn remove_markers(&self, name: &OutputName) -> Result<()> {
        self.remove_origin(name)?;
        if self.read_whiteout(name)?.is_some() {
            remove_file_if_present(&self.get_writer_marker_path(name))?;
            self.remove_whiteout(name)?;
        }
        self.remove_sealed_marker(name)?;
        self.remove_link_marker(name)?;
        self.remove_identity(name)
    }

    /// Stores `value` at `path`, unless a value is there already.
    pub fn create_marker(&self, path: &Path, value: impl AsRef<Path>) -> Result<()> {
        // The parent nearly always exists, and its `mkdir` is a request to the file server.
        match self.directory.create_marker(value.as_ref(), path) {
            Err(error)
                if matches!(
                    error.get_io_kind(),
                    Some(ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle)
                ) =>
            {
                self.directory.create_staging_parents(path)?;
                self.directory.create_marker(value.as_ref(), path)
            }
            result => result,
        }
    }

    /// Returns the path of the marker of an input link whose name the program has given to a directory.
    fn get_replaced_link_path(&self, name: &OutputName) -> PathBuf {
        self.directory.staging.join("replaced-links").join(name.compute_key())
    }

    /// Returns the staged path for a new entry `name`, whose parent must exist.
    pub fn prepare_new_entry(&self, name: &OutputName, is_directory: bool) -> Result<PathBuf> {
        self.stage_parent(name)?;
        if is_directory
            && self.find_input(name)?.is_some_and(|input| input.metadata.is_symlink())
            && (self.read_whiteout(name)?.is_some()
                || read_marker(&self.directory.get_tombstone_path(name))?.is_some())
        {
            self.create_marker(&self.get_replaced_link_path(name), name.as_path())?;
        }
        Ok(self.get_staged_path(name))
    }

    /// Returns the attributes that the program has given the directory `name`, which is not staged.
    pub fn read_directory_attributes(&self, name: &OutputName) -> Result<Option<Attributes>> {
        let marker = read_attributes_marker(&self.directory.get_attributes_path(name))?;
        Ok(marker.map(|(attributes, _)| attributes))
    }

    /// Gives the existing directory `name` a working copy, and returns its path.
    pub fn stage_directory(&self, name: &OutputName) -> Result<PathBuf> {
        self.stage_ancestor(name, true)
    }

    /// Prepares the parent of `name` for a change of its entries, if the program may make one.
    pub fn stage_parent(&self, name: &OutputName) -> Result<()> {
        let parent = name.get_parent().unwrap_or_default();
        self.check_outside_directory(&parent)?;
        let staged = self.stage_directory(&parent)?;
        if rustix::fs::access(&staged, rustix::fs::Access::WRITE_OK) == Err(Errno::ACCESS)
            || parent == OutputName::default()
                && !rustix::process::geteuid().is_root()
                && self.was_launch_directory_read_only()?
        {
            return Err(refuse(libc::EACCES));
        }
        self.remove_directory_times(&parent)?;
        // A new working copy has the permission. The program may have given it to the original.
        let published = self.directory.get_published_path(&parent);
        if rustix::fs::access(&published, rustix::fs::Access::WRITE_OK)
            .is_err_and(|error| error != Errno::NOENT)
            && let Some(entry) = self.find_published(&parent)?
            && entry.metadata.is_dir()
            && (entry.metadata.uid() != rustix::process::geteuid().as_raw()
                || read_number_marker(&self.get_marker_path(&parent, MODE_SUFFIX))?.is_some()
                || parent == OutputName::default()
                    && !self.initialization.is_repeating
                    && !self.has_unpublished_attributes(&parent)?)
        {
            return Err(refuse(libc::EACCES));
        }
        Ok(())
    }

    /// `is_used` is `false` if only a deeper directory is about to change.
    fn stage_ancestor(&self, name: &OutputName, is_used: bool) -> Result<PathBuf> {
        let path = self.get_staged_path(name);
        let entry = self.find_entry(name)?.ok_or(refuse(libc::ENOENT))?;
        if !entry.metadata.is_dir() {
            return Err(refuse(libc::ENOTDIR));
        }
        match name.get_parent() {
            _ if entry.layer == Layer::Staged => return Ok(entry.path),
            None => {
                if name.is_outside() {
                    self.set_outside_flag()?;
                }
                self.directory.create_staging_directory(&path)?
            }
            Some(parent) => {
                let parent_path = self.stage_ancestor(&parent, false)?;
                self.save_parent_times(name)?;
                self.save_directory_times(name, &entry.metadata)?;
                if entry.path == self.directory.get_published_path(name) {
                    self.write_published_marker(name, Epoch(0))?;
                }
                let mode = match self.find_read_only_mode(name)? {
                    Some(mode) => mode,
                    None => self.record_directory_mode(name, &entry)?,
                };
                let prepare = |copy: &Path| prepare_directory(copy, &entry, mode);
                let remote_path =
                    self.create_remote_directory(name, &entry, &parent_path, is_used)?;
                let result = match &remote_path {
                    Some(remote) => prepare(remote)
                        .and_then(|()| change_staged_entry(&path, || symlink(remote, &path))),
                    None => change_staged_entry(&path, || fs::create_dir(&path))
                        .and_then(|()| prepare(&path)),
                };
                result.tolerate(ErrorKind::AlreadyExists).context("create", &path)?;
                // `path` is then a symbolic link, which a call such as `lstat` would not follow.
                if remote_path.is_some()
                    && let Some(staged) = self.find_staged(name)?
                {
                    return Ok(staged.path);
                }
            }
        }
        Ok(path)
    }

    /// Returns the mode for a working copy of the directory `entry`, and records a stricter real one.
    fn record_directory_mode(&self, name: &OutputName, entry: &Entry) -> Result<u32> {
        let attributes = self.read_directory_attributes(name)?;
        let mode = attributes.unwrap_or(Attributes::from_metadata(&entry.metadata)).mode;
        if mode & OWNER_PERMISSIONS != OWNER_PERMISSIONS {
            self.create_marker(&self.get_marker_path(name, MODE_SUFFIX), mode.to_string())?;
        }
        Ok(mode | OWNER_PERMISSIONS)
    }

    /// Gives the working copy of the directory `name` the attributes of a new copy of `lower`.
    pub fn reset_directory_attributes(&self, name: &OutputName, lower: &Entry) -> Result<()> {
        remove_file_if_present(&self.get_marker_path(name, MODE_SUFFIX))?;
        let (path, mode) = (self.get_staged_path(name), self.record_directory_mode(name, lower)?);
        prepare_directory(&path, lower, mode).context("restore", &path)
    }

    /// Takes away the permissions that [`Self::stage_directory`] has added to make working copies.
    pub fn restore_directory_mode(&self, name: &OutputName) -> Result<()> {
        let (marker, path) = (self.get_marker_path(name, MODE_SUFFIX), self.get_staged_path(name));
        let Some(mode) = read_number_marker(&marker)? else { return Ok(()) };
        // A seal would take another process's mode for the program's, and keep it after that is undone.
        if self.take_text_marker(name, PROTECTED_SUFFIX)?.is_none() {
            fs::set_permissions(&path, Permissions::from_mode(mode as u32))
                .context("change", &path)?;
        }
        remove_file_if_present(&marker)
    }

    /// Stages the directory `name` with all permissions of its owner, whichever the program has set.
    pub fn add_owner_permissions(&self, name: &OutputName) -> Result<()> {
        let path = self.stage_directory(name)?;
        let mode = path.metadata().context("inspect", &path)?.mode();
        if mode & OWNER_PERMISSIONS == OWNER_PERMISSIONS {
            return Ok(());
        }
        self.create_marker(&self.get_marker_path(name, MODE_SUFFIX), mode.to_string())?;
        fs::set_permissions(&path, Permissions::from_mode(mode | OWNER_PERMISSIONS))
            .context("change", &path)
    }

    /// Lets the program find the working copy `copy` of the directory `name` without those of the owner's
    /// permissions that another process has taken from `twin`. The job itself publishes all of them until its end.
    pub fn refresh_owner_permissions(
        &self,
        name: &OutputName,
        copy: &Entry,
        twin: &Entry,
    ) -> Result<()> {
        let marker = self.get_marker_path(name, MODE_SUFFIX);
        let own_mode =
            self.read_directory_attributes(name)?.map_or(OWNER_PERMISSIONS, |it| it.mode);
        let mode = copy.metadata.mode() & (!OWNER_PERMISSIONS | own_mode & twin.metadata.mode());
        if mode == copy.metadata.mode() {
            self.take_text_marker(name, PROTECTED_SUFFIX)?;
            return remove_file_if_present(&marker);
        }
        match read_number_marker(&marker)? {
            Some(old_mode) if old_mode == u64::from(mode) => return Ok(()),
            Some(_) => {}
            None => self.write_text_marker(name, PROTECTED_SUFFIX, "true")?,
        }
        self.swap_marker(&marker, mode.to_string().as_ref())
    }

    /// Returns the mode of the directory `name` if another process has taken permissions from its owner.
    pub fn read_protected_mode(&self, name: &OutputName) -> Result<Option<u32>> {
        if read_marker(&self.get_marker_path(name, PROTECTED_SUFFIX))?.is_none() {
            return Ok(None);
        }
        Ok(read_number_marker(&self.get_marker_path(name, MODE_SUFFIX))?.map(|mode| mode as u32))
    }

    pub fn has_directory_mode(&self, name: &OutputName) -> Result<bool> {
        Ok(read_marker(&self.get_marker_path(name, MODE_SUFFIX))?.is_some())
    }

    pub fn remove_directory_mode(&self, name: &OutputName) -> Result<()> {
        remove_file_if_present(&self.get_marker_path(name, MODE_SUFFIX))
    }

    /// Returns the program's mode of the staged directory `name`, which keeps its added permissions.
    pub fn take_directory_mode(&self, name: &OutputName) -> Result<u32> {
        let (marker, path) = (self.get_marker_path(name, MODE_SUFFIX), self.get_staged_path(name));
        match read_number_marker(&marker)? {
            Some(mode) => remove_file_if_present(&marker).map(|()| mode as u32),
            None => Ok(path.metadata().context("inspect", &path)?.mode()),
        }
    }

    /// Gives the file or link `entry` a working copy, which is empty unless `keeps_content`. Several
    /// nodes may do so at once.
    pub fn copy_up(
        &self,
        name: &OutputName,
        entry: &Entry,
        keeps_content: bool,
    ) -> Result<PathBuf> {
        let path = self.get_staged_path(name);
        if entry.layer == Layer::Staged {
            return self.detach_sealed_copy(name, entry, keeps_content).map(|_| path);
        }
        hold_original(self, name, entry, |_| {
            self.prepare_working_copy(name, entry)?;
            if entry.is_special_file() {
                return fs::hard_link(&entry.path, &path).context("link", &entry.path);
            } else if !entry.metadata.is_symlink() {
                return self.link_new_copy(name, entry, keeps_content);
            }
            self.create_marker(&path, read_marker(&entry.path)?.ok_or(refuse(libc::ENOENT))?)
        })?;
        Ok(path)
    }

    /// Call it before `original` gets a working copy.
    pub fn prepare_working_copy(&self, name: &OutputName, original: &Entry) -> Result<()> {
        self.stage_directory(&name.get_parent().unwrap_or_default())?;
        self.save_parent_times(name)?;
        self.record_origin(name, original)
    }

    /// Copies `entry`, or only its attributes, to a new file that can become the working copy `path`.
    pub fn create_temporary_copy(
        &self,
        path: &Path,
        entry: &Entry,
        keeps_content: bool,
    ) -> Result<PathBuf> {
        let generation =
            self.find_staging_directory(path)?.join(self.root.file_name().unwrap_or_default());
        let temporary = generation.join(generate_unique_name("copy"));
        let result = if keeps_content {
            copy_file(&entry.path, &temporary).map(drop)
        } else {
            create_empty_copy(&entry.path, &entry.metadata, &temporary)
        };
        result.context("make a working copy of", &entry.path).map(|()| temporary)
    }

    /// Renames `source` to the working copy `target`, which may be on another file system.
    pub fn move_file(&self, source: &Path, target: &Path) -> Result<()> {
        match (rename_path(source, target), source.symlink_metadata()) {
            (Err(error), Ok(metadata))
                if error.get_io_kind() == Some(ErrorKind::CrossesDevices) && metadata.is_file() =>
            {
                let entry = Entry { layer: Layer::Staged, path: source.into(), metadata };
                rename_path(&self.create_temporary_copy(target, &entry, true)?, target)?;
                remove_file_if_present(source)
            }
            (result, _) => result,
        }
    }

    fn link_new_copy(&self, name: &OutputName, entry: &Entry, keeps_content: bool) -> Result<()> {
        let path = &self.get_staged_path(name);
        let temporary = self.create_temporary_copy(path, entry, keeps_content)?;
        let copy = temporary.metadata().context("inspect", &temporary)?;
        let result = change_staged_entry(path, || fs::hard_link(&temporary, path))
            .tolerate(ErrorKind::AlreadyExists);
        // Another process has changed the original since its origin was recorded.
        if result.context("create", path)?.is_some()
            && keeps_content
            && !Revision::from_metadata(&entry.metadata).matches(&copy)
        {
            self.replace_origin(name, entry, &copy)?;
        }
        remove_file_if_present(&temporary)
    }

    /// Returns the entries of the directory `name` in all layers.
    pub fn list_entries(&self, name: &OutputName) -> Result<Vec<(OutputName, Entry)>> {
        let mut children = BTreeSet::new();
        for layer in [self.find_staged(name)?, self.find_published(name)?, self.find_input(name)?] {
            let Some(layer) = layer.filter(|layer| layer.metadata.is_dir()) else { continue };
            let paths = list_directory(&layer.path)?;
            let paths =
                paths.iter().filter_map(|path| Some(name.as_path().join(path.file_name()?)));
            children.extend(paths.filter_map(|path| OutputName::from_path(&path)));
        }
        children.retain(|child| {
            child.as_path() != HIDDEN_DIRECTORY
                && !child.as_path().file_name().is_some_and(is_anchor_entry_name)
        });
        self.add_segment_children(name, &mut children)?;
        self.apply_initial_listing(name, &mut children)?;
        let find_child = |child| Ok(self.find_entry(&child)?.map(|entry| (child, entry)));
        nfs::run_in_snapshot(|| {
            children.into_iter().map(find_child).filter_map(Result::transpose).collect()
        })
    }
}

fn prepare_directory(copy: &Path, original: &Entry, mode: u32) -> std::io::Result<()> {
    if original.layer == Layer::Published {
        copy_inherited_attributes(&original.path, copy);
    }
    fs::set_permissions(copy, Permissions::from_mode(mode))
}

/// Lets other hosts read what this one has written to the working copy `path`. A client sends
/// written pages when a descriptor is closed, but not those of a mapping.
pub fn flush_writes(path: &Path) -> Result<()> {
    let result = open_for_reading(path).and_then(|file| nfs::flush_writes(&file));
    result.tolerate(ErrorKind::NotFound).map(drop).context("write", path)
}

/// Lets a rank that opens the working copy `path` read what other NFS clients have written.
pub fn forget_cached_content(path: &Path) -> Result<()> {
    if nfs::is_used() {
        open_for_reading(path).context("open", path)?;
    }
    Ok(())
}
