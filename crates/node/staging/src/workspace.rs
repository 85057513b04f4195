//! What the ranks of one generation see: working copies, over published files, over inputs.
//!
//! All workers share a generation's directory, so its state is in the file system:
//!
//! ```text
//! generation-G/files/NAME      the working copy of a name that this generation has written
//!     markers/KEY.removed      a whiteout: the lower layers of the name are hidden
//!     markers/KEY.lock         held by the node that makes the working copy
//!     markers/KEY.*            see `segments`
//!     copied/INODE             see `readers`
//!     view-W/NAME/             a directory's merged listing, for the ranks of worker W
//!     output-view-W/NAME/      the same without the inputs
//! ```
//!
//! A working copy stays at least until it is published, so a name without one is up to date in the
//! output directory.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, File, Metadata, OpenOptions, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use respare_output_client::open_files::{FILES_DIRECTORY, GENERATION_PREFIX};
use respare_types::Generation;
use serde::{Deserialize, Serialize};

use crate::directory::{
    OutputDirectory, find_metadata, generate_unique_name, list_directory, read_marker,
    remove_file_if_present,
};
use crate::error::{IoContext, IoTolerance, OutputError, Result, refuse, refuse_with_message};
use crate::location::UnstagedDirectories;
use crate::name::OutputName;
use crate::segments::SegmentState;

/// Only one node at a time makes a working copy of a larger file.
const MAX_REDUNDANT_COPY_BYTES: u64 = 256 << 10;
const WHITEOUT_SUFFIX: &str = "removed";
const DIRECTORY_WHITEOUT: &str = "directory";
const FILE_WHITEOUT: &str = "file";

/// How ranks may have changed a name since it was last sealed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Access {
    #[default]
    Read,
    Append,
    Write,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layer {
    Staged,
    Published,
    Input,
}

pub struct Entry {
    pub layer: Layer,
    pub path: PathBuf,
    pub metadata: Metadata,
}

pub struct Workspace {
    pub directory: OutputDirectory,
    /// Holds the inputs. `None` if relative paths are not staged.
    pub launch_directory: Option<PathBuf>,
    pub unstaged_directories: Arc<UnstagedDirectories>,
    pub worker_index: u32,
    pub is_shared_file_system: bool,
    pub root: PathBuf,
    /// The names that local ranks have changed since the last seal.
    pub accesses: BTreeMap<OutputName, Access>,
    /// The names whose paths local ranks have asked for since the last seal.
    pub segment_states: HashMap<OutputName, SegmentState>,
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
            accesses: BTreeMap::new(),
            segment_states: HashMap::new(),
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
        self.root.join(FILES_DIRECTORY).join(name.as_path())
    }

    pub fn get_marker_path(&self, name: &OutputName, suffix: &str) -> PathBuf {
        self.root.join("markers").join(format!("{}.{suffix}", name.compute_key()))
    }

    /// Records that a rank changes `name`, or fails if it may not.
    pub fn record_access(&mut self, name: &OutputName, access: Access) -> Result<()> {
        name.check_not_reserved()?;
        if !self.is_shared_file_system {
            return Err(OutputError::NoSharedFileSystem { name: name.to_string() });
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
        Ok(self.find_entry(name)?.filter(|entry| entry.layer != Layer::Input))
    }

    pub fn find_staged(&self, name: &OutputName) -> Result<Option<Entry>> {
        let path = self.get_staged_path(name);
        Ok(find_metadata(&path)?.map(|metadata| Entry { layer: Layer::Staged, path, metadata }))
    }

    /// Returns the entry that a new generation would see.
    pub fn find_lower(&self, name: &OutputName) -> Result<Option<Entry>> {
        let entry = match self.find_published(name)? {
            Some(entry) if entry.metadata.is_file() => return Ok(Some(entry)),
            Some(entry) => Some(entry),
            None => self.find_input(name)?,
        };
        if entry.is_some() && read_marker(&self.directory.get_tombstone_path(name))?.is_some() {
            return Ok(None);
        }
        Ok(entry)
    }

    pub fn find_published(&self, name: &OutputName) -> Result<Option<Entry>> {
        let path = self.directory.get_published_path(name);
        let metadata =
            if name.check_not_reserved().is_err() { None } else { find_metadata(&path)? };
        let metadata = metadata.filter(|metadata| metadata.is_file() || metadata.is_dir());
        Ok(metadata.map(|metadata| Entry { layer: Layer::Published, path, metadata }))
    }

    pub fn find_input(&self, name: &OutputName) -> Result<Option<Entry>> {
        let Some(launch_directory) = &self.launch_directory else { return Ok(None) };
        let path = launch_directory.join(name.as_path());
        let metadata = fs::metadata(&path).ok();
        Ok(metadata.map(|metadata| Entry { layer: Layer::Input, path, metadata }))
    }

    /// Returns whether the removed entry was a directory, or `None` if `name` has no whiteout.
    pub fn read_whiteout(&self, name: &OutputName) -> Result<Option<bool>> {
        let value = read_marker(&self.get_marker_path(name, WHITEOUT_SUFFIX))?;
        Ok(value.map(|value| value == Path::new(DIRECTORY_WHITEOUT)))
    }

    pub fn create_whiteout(&self, name: &OutputName, is_directory: bool) -> Result<()> {
        let value = if is_directory { DIRECTORY_WHITEOUT } else { FILE_WHITEOUT };
        self.create_marker(&self.get_marker_path(name, WHITEOUT_SUFFIX), value)
    }

    pub fn remove_whiteout(&self, name: &OutputName) -> Result<()> {
        remove_file_if_present(&self.get_marker_path(name, WHITEOUT_SUFFIX))
    }

    /// Stores `value` at `path`, unless a value is there already.
    pub fn create_marker(&self, path: &Path, value: impl AsRef<Path>) -> Result<()> {
        self.directory.create_staging_parents(path)?;
        symlink(value, path).tolerate(ErrorKind::AlreadyExists).map(drop).context("create", path)
    }

    /// Returns the staged path for a new entry `name`, whose parent must exist.
    pub fn prepare_new_entry(&self, name: &OutputName, is_directory: bool) -> Result<PathBuf> {
        match self.find_entry(&name.get_parent().unwrap_or_default())? {
            None => return Err(refuse(libc::ENOENT)),
            Some(parent) if !parent.metadata.is_dir() => return Err(refuse(libc::ENOTDIR)),
            Some(_) => {}
        }
        // Different workers publish a directory and its entries, in no common order.
        let published = self.find_published(name)?.map(|entry| entry.metadata.is_dir());
        if self.read_whiteout(name)?.or(published) == Some(!is_directory) {
            let message = format!("\"{name}\" cannot be a file and a directory in the same job");
            return Err(refuse_with_message(libc::EPERM, message));
        }
        let path = self.get_staged_path(name);
        self.directory.create_staging_parents(&path).map(|()| path)
    }

    /// Gives the file `entry` a working copy, which is empty unless `keeps_content`. Several
    /// nodes may do so at once.
    pub fn copy_up(
        &self,
        name: &OutputName,
        entry: &Entry,
        keeps_content: bool,
    ) -> Result<PathBuf> {
        let path = self.get_staged_path(name);
        if entry.layer == Layer::Staged {
            return Ok(path);
        }
        self.directory.create_staging_parents(&path)?;
        if keeps_content && entry.metadata.len() > MAX_REDUNDANT_COPY_BYTES {
            let copy = || match self.find_staged(name)? {
                Some(_) => Ok(()),
                None => self.link_new_copy(&path, entry, true),
            };
            self.run_locked(name, copy)?;
        } else {
            self.link_new_copy(&path, entry, keeps_content)?;
        }
        Ok(path)
    }

    /// Runs `work`, or fails with [`OutputError::Locked`] while another node does so for `name`.
    pub fn run_locked(&self, name: &OutputName, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let lock = self.get_marker_path(name, "lock");
        self.directory.create_staging_parents(&lock)?;
        let result = fs::create_dir(&lock).tolerate(ErrorKind::AlreadyExists);
        result.context("create", &lock)?.ok_or(OutputError::Locked)?;
        let result = work();
        fs::remove_dir(&lock).context("remove", &lock).and(result)
    }

    fn link_new_copy(&self, path: &Path, entry: &Entry, keeps_content: bool) -> Result<()> {
        let temporary = self.root.join(generate_unique_name("copy"));
        overwrite_file(&temporary, keeps_content.then_some(entry))?;
        let permissions = Permissions::from_mode(entry.metadata.permissions().mode() | 0o600);
        fs::set_permissions(&temporary, permissions).context("create", path)?;
        let result = fs::hard_link(&temporary, path).tolerate(ErrorKind::AlreadyExists);
        result.context("create", path)?;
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
        let mut entries = Vec::new();
        for child in children {
            entries.extend(self.find_entry(&child)?.map(|entry| (child, entry)));
        }
        Ok(entries)
    }
}

/// Gives `path` the content and modification time of `source`, or no content, keeping its inode.
pub fn overwrite_file(path: &Path, source: Option<&Entry>) -> Result<()> {
    let file = OpenOptions::new().write(true).create(true).truncate(true).open(path);
    let mut file = file.context("create", path)?;
    let Some(source) = source else { return Ok(()) };
    let mut reader = File::open(&source.path).context("open", &source.path)?;
    io::copy(&mut reader, &mut file).context("make a working copy of", &source.path)?;
    source.metadata.modified().and_then(|time| file.set_modified(time)).context("write", path)
}
