//! What the first initialization has found, in the staging directory:
//!
//! ```text
//! initial/generation-G/KEY     a marker with the `InitialState` of a name
//!     KEY.read                 a flag: the initialization may have read the content
//!     KEY.listing              the names in a directory that it has listed
//!     KEY.copy                 see `input_copies`; `job_changes` has further flags
//!     KEY.original             the entry before the job's first change, with content if that is needed
//!     KEY.changed              a flag: the job has changed this outside name, or one of its entries
//!     KEY.entries/NAME         a flag: the job has changed this entry, which the outside directory had
//! ```
//!
//! G is the last generation that has started fresh, from which every saved epoch descends.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use respare_output_client::open_files::GENERATION_PREFIX;
use respare_publisher::attributes::{Attributes, copy_file, open_for_reading};
use respare_publisher::directory::{
    OutputDirectory, find_metadata, generate_unique_name, list_directory, list_generations,
    read_marker, remove_file_if_present, rename_path, replace_shared_path, report_damage,
    sync_path,
};
use respare_publisher::error::{IoContext, IoTolerance, Result};
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::revision::Revision;
use respare_types::Generation;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::input_copies::{MAX_SMALL_FILE_BYTES, read_range};
use super::outside_inputs::SHARED_READ_BITS;
use crate::workspace::{Entry, Layer};

const RECORDS_DIRECTORY: &str = "initial";
pub const READ_SUFFIX: &str = ".read";
const LISTING_SUFFIX: &str = ".listing";
pub const COPY_SUFFIX: &str = ".copy";
pub const ORIGINAL_SUFFIX: &str = ".original";
const CHANGED_SUFFIX: &str = ".changed";
const ENTRIES_SUFFIX: &str = ".entries";
pub const FLAG_VALUE: &str = "true";
/// Of the flag `changed`, if the job has created the name and no recorded lookup needs its state.
const ADDED_VALUE: &str = "added";

#[derive(Clone, Copy)]
pub enum InitialState {
    Absent,
    Present {
        layer: Layer,
        /// `None` for a directory.
        revision: Option<Revision>,
    },
    /// A large outside file that the job has changed. The agent has seen no lookup of it, and keeps
    /// only its length and attributes.
    Unobserved,
}

impl InitialState {
    pub fn from_entry(entry: Option<&Entry>) -> Self {
        entry.map_or(Self::Absent, |Entry { layer, metadata, .. }| Self::Present {
            layer: *layer,
            revision: (!metadata.is_dir()).then(|| Revision::from_metadata(metadata)),
        })
    }

    pub fn matches(&self, entry: Option<&Entry>) -> bool {
        match (self, entry) {
            (Self::Present { revision, .. }, Some(Entry { metadata, .. })) => revision
                .map_or(metadata.is_dir(), |revision| {
                    !metadata.is_dir() && revision.matches(metadata)
                }),
            (Self::Absent, None) | (Self::Unobserved, _) => true,
            _ => false,
        }
    }

    pub fn format(&self) -> String {
        match self {
            Self::Absent => "absent".into(),
            Self::Unobserved => "unobserved".into(),
            Self::Present { layer, revision } => {
                let layer = if *layer == Layer::Input { "input" } else { "published" };
                format!("{layer},{}", revision.as_ref().map(Revision::format).unwrap_or_default())
            }
        }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (kind, revision) = text.split_once(',').unwrap_or((text, ""));
        let revision = Revision::parse(revision);
        match kind {
            "absent" => Some(Self::Absent),
            "unobserved" => Some(Self::Unobserved),
            "input" => Some(Self::Present { layer: Layer::Input, revision }),
            "published" => Some(Self::Present { layer: Layer::Published, revision }),
            _ => None,
        }
    }
}

/// Returns whether the file `entry` starts like one that `exec` or the dynamic loader can load.
fn is_code_file(entry: &Entry) -> bool {
    read_range(&entry.path, 0..4).is_ok_and(|bytes| bytes == b"\x7fELF" || bytes.starts_with(b"#!"))
}

#[derive(Clone)]
pub struct InitialRecord {
    directory: OutputDirectory,
    pub root: PathBuf,
    /// Whether the current call is that of a program whose wrapper does not run again.
    pub shows_wrapper_files: bool,
}

impl InitialRecord {
    pub fn new(directory: &OutputDirectory, generation: Generation) -> Self {
        let records = directory.staging.join(RECORDS_DIRECTORY);
        let root = records.join(format!("{GENERATION_PREFIX}{generation}"));
        Self { directory: directory.clone(), root, shows_wrapper_files: false }
    }

    pub fn find_latest(directory: &OutputDirectory) -> Result<Self> {
        let records = list_generations(&directory.staging.join(RECORDS_DIRECTORY))?;
        let generation = records.into_iter().map(|(generation, _)| generation).max();
        Ok(Self::new(directory, generation.unwrap_or_default()))
    }

    pub fn get_path(&self, name: &OutputName, suffix: &str) -> PathBuf {
        self.root.join(name.compute_key() + suffix)
    }

    pub fn has_file(&self, name: &OutputName, suffix: &str) -> Result<bool> {
        Ok(find_metadata(&self.get_path(name, suffix))?.is_some())
    }

    /// Returns `false` if the marker exists already.
    pub fn create_marker(&self, name: &OutputName, suffix: &str, value: &str) -> Result<bool> {
        let path = self.get_path(name, suffix);
        let result = symlink(value, &path).tolerate(ErrorKind::AlreadyExists);
        Ok(result.context("create", &path)?.is_some())
    }

    /// Call it before anything is written.
    pub fn create_directory(&self) -> Result<()> {
        self.directory.create_staging_directory(&self.root)
    }

    pub fn sync(&self) -> Result<()> {
        sync_path(&self.root)
    }

    pub fn write_state(&self, name: &OutputName, state: InitialState) -> Result<()> {
        self.create_marker(name, "", &state.format()).map(drop)
    }

    /// Returns `None` if the first initialization has not looked up `name`.
    pub fn read_state(&self, name: &OutputName) -> Result<Option<InitialState>> {
        if let state @ Some(_) = self.find_wrapped_state(name)? {
            return Ok(state);
        }
        let path = self.get_path(name, "");
        let Some(value) = read_marker(&path)? else { return Ok(None) };
        let state = value.to_str().and_then(InitialState::parse);
        state.map(Some).ok_or_else(|| report_damage(&path, "expected the state of a name"))
    }

    /// Returns `false` if another worker has set the flag.
    pub fn set_read_flag(&self, name: &OutputName) -> Result<bool> {
        self.create_marker(name, READ_SUFFIX, FLAG_VALUE)
    }

    pub fn write_value(&self, file_name: &str, value: &impl Serialize) -> Result<()> {
        let temporary = self.root.join(generate_unique_name("value"));
        let bytes = postcard::to_stdvec(value).expect("names and numbers can be encoded");
        nfs::write_file(&temporary, bytes).context("write", &temporary)?;
        sync_path(&temporary)?;
        replace_shared_path(&temporary, &self.root.join(file_name))
    }

    pub fn read_value<T: DeserializeOwned>(&self, file_name: &str) -> Result<Option<T>> {
        let (path, mut bytes) = (self.root.join(file_name), Vec::new());
        let result = open_for_reading(&path).and_then(|mut file| file.read_to_end(&mut bytes));
        let value = result.tolerate(ErrorKind::NotFound).context("read", &path)?;
        let value = value.map(|_| postcard::from_bytes(&bytes)).transpose();
        value.map_err(|error| report_damage(&path, error.to_string()))
    }

    pub fn write_listing(&self, name: &OutputName, children: &BTreeSet<OutputName>) -> Result<()> {
        if self.has_file(name, LISTING_SUFFIX)? {
            return Ok(());
        }
        self.write_value(&(name.compute_key() + LISTING_SUFFIX), children)
    }

    /// Makes the repeated initialization list the outside directory `name` through staging, as `children`.
    pub fn replace_outside_listing(
        &self,
        name: &OutputName,
        children: &BTreeSet<OutputName>,
    ) -> Result<()> {
        self.write_listing(name, children)?;
        self.create_marker(name, CHANGED_SUFFIX, FLAG_VALUE).map(drop)
    }

    pub fn read_listing(&self, name: &OutputName) -> Result<Option<BTreeSet<OutputName>>> {
        self.read_value(&(name.compute_key() + LISTING_SUFFIX))
    }

    /// A failed copy does not end the job, which may never need it; see [`Self::check_content`].
    pub fn copy_content(&self, entry: &Entry, target: &Path) -> Result<()> {
        let temporary = self.root.join(generate_unique_name("copy"));
        match copy_file(&entry.path, &temporary).and_then(|file| file.sync_all()) {
            Ok(()) => replace_shared_path(&temporary, target),
            Err(error) => {
                let path = entry.path.display();
                tracing::warn!("cannot keep {path} for a repeated initialization: {error}");
                remove_file_if_present(&temporary)
            }
        }
    }

    /// The agent does not see the reads of the kernel, nor those of an outside name before it is staged.
    pub fn needs_content(&self, name: &OutputName, entry: &Entry) -> Result<bool> {
        Ok(entry.metadata.mode() & 0o111 != 0
            || name.is_outside() && entry.metadata.len() <= MAX_SMALL_FILE_BYTES
            || self.has_file(name, READ_SUFFIX)?
            || is_code_file(entry))
    }

    /// Runs before a change of `name` is published. Returns whether it has written anything.
    pub fn preserve_entry(
        &self,
        name: &OutputName,
        find_current: impl Fn() -> Result<Option<Entry>>,
    ) -> Result<bool> {
        // The change of an entry sets the flag of its directory, but records no state for that.
        let is_new_outside =
            name.is_outside() && !(self.is_changed(name)? && self.has_file(name, "")?);
        if is_new_outside {
            self.add_outside_name(name, find_current()?.as_ref())?;
        }
        let Some(state) = self.read_state(name)?.filter(|it| !matches!(it, InitialState::Absent))
        else {
            return Ok(is_new_outside);
        };
        let original = self.get_path(name, ORIGINAL_SUFFIX);
        if self.has_file(name, ORIGINAL_SUFFIX)? {
            return Ok(is_new_outside);
        } else if self.has_file(name, COPY_SUFFIX)? {
            return rename_path(&self.get_path(name, COPY_SUFFIX), &original).map(|()| true);
        }
        match (state, find_current()?.filter(|entry| state.matches(Some(entry)))) {
            (InitialState::Unobserved, Some(entry)) => self
                .create_placeholder(&entry, &original)
                .context("keep", &entry.path)
                .map(|()| true),
            (_, Some(entry)) => self.copy_entry(name, &entry, &original).map(|()| true),
            (_, None) => Ok(is_new_outside),
        }
    }

    /// The initialization may have looked up the outside `name` without a request to the agent.
    fn add_outside_name(&self, name: &OutputName, entry: Option<&Entry>) -> Result<()> {
        let is_large = entry.is_some_and(|entry| {
            entry.metadata.is_file()
                && entry.metadata.len() > MAX_SMALL_FILE_BYTES
                && !is_code_file(entry)
        });
        let state =
            if is_large { InitialState::Unobserved } else { InitialState::from_entry(entry) };
        self.create_directory()?;
        let is_added = self.create_marker(name, "", &state.format())? && entry.is_none();
        let parent = name.get_parent().unwrap_or_default();
        if let Some(file_name) = entry.and(name.as_path().file_name()) {
            let entries = self.get_path(&parent, ENTRIES_SUFFIX);
            self.directory.create_staging_directory(&entries)?;
            let path = entries.join(file_name);
            symlink(FLAG_VALUE, &path)
                .tolerate(ErrorKind::AlreadyExists)
                .context("create", &path)?;
        }
        self.create_marker(name, CHANGED_SUFFIX, if is_added { ADDED_VALUE } else { FLAG_VALUE })?;
        self.create_marker(&parent, CHANGED_SUFFIX, FLAG_VALUE).map(drop)
    }

    /// Returns the entries that the outside `directory` had before the job changed or removed them.
    pub fn list_changed_entries(&self, directory: &OutputName) -> Result<Vec<OutputName>> {
        let flags = list_directory(&self.get_path(directory, ENTRIES_SUFFIX))?;
        let paths =
            flags.iter().filter_map(|flag| Some(directory.as_path().join(flag.file_name()?)));
        Ok(paths.filter_map(|path| OutputName::from_path(&path)).collect())
    }

    /// Call it once the removal of the outside `name` is published.
    pub fn forget_outside_name(&self, name: &OutputName) -> Result<()> {
        let flag = self.get_path(name, CHANGED_SUFFIX);
        if read_marker(&flag)?.is_some_and(|value| value == Path::new(ADDED_VALUE)) {
            remove_file_if_present(&self.get_path(name, ""))?;
            remove_file_if_present(&flag)?;
        }
        Ok(())
    }

    pub fn is_changed(&self, name: &OutputName) -> Result<bool> {
        self.has_file(name, CHANGED_SUFFIX)
    }

    pub fn copy_entry(&self, name: &OutputName, entry: &Entry, target: &Path) -> Result<()> {
        let attributes = Attributes::from_metadata(&entry.metadata);
        let result = if entry.metadata.is_dir() {
            fs::create_dir(target).and_then(|()| attributes.apply(&File::open(target)?))
        } else if entry.metadata.is_symlink() {
            fs::read_link(&entry.path).and_then(|link| symlink(link, target))
        } else if entry.is_special_file() && fs::hard_link(&entry.path, target).is_ok() {
            Ok(())
        } else if entry.metadata.is_file() && self.needs_content(name, entry)? {
            return self.copy_content(entry, target);
        } else {
            self.create_placeholder(entry, target)
        };
        result.tolerate(ErrorKind::AlreadyExists).map(drop).context("keep", &entry.path)
    }

    /// Creates a file with the length and attributes of `entry`, and without its content.
    fn create_placeholder(&self, entry: &Entry, target: &Path) -> std::io::Result<()> {
        let temporary = self.root.join(generate_unique_name("copy"));
        let file = File::create_new(&temporary)?;
        file.set_len(entry.metadata.len())?;
        Attributes::from_metadata(&entry.metadata).apply(&file)?;
        fs::rename(&temporary, target)
    }

    /// Returns the placeholder of the unobserved file `name`. A private file may have been read without a
    /// record, and `cp` requires that its lookup and its read find one file, so that stays `current`.
    fn find_placeholder(&self, name: &OutputName, current: Option<Entry>) -> Result<Option<Entry>> {
        let path = self.get_path(name, ORIGINAL_SUFFIX);
        let metadata = find_metadata(&path)?
            .filter(|metadata| current.is_none() || metadata.mode() & SHARED_READ_BITS != 0);
        Ok(metadata.map(|metadata| Entry { layer: Layer::Published, path, metadata }).or(current))
    }

    /// Returns the entry that the first initialization has found at `name`, where `current` is now.
    pub fn find_entry(&self, name: &OutputName, current: Option<Entry>) -> Result<Option<Entry>> {
        if let Some(state) = self.find_wrapped_state(name)? {
            return self.find_wrapped_entry(name, state, current);
        }
        let (state, layer) = match self.read_state(name)? {
            None => return Ok(current),
            Some(InitialState::Unobserved) => return self.find_placeholder(name, current),
            Some(InitialState::Absent) => return Ok(None),
            Some(state @ InitialState::Present { layer, .. }) => (state, layer),
        };
        // The job can change a file and keep its length and time.
        let suffixes: &[&str] = match current.as_ref().filter(|entry| state.matches(Some(entry))) {
            Some(entry) if entry.metadata.is_dir() => &[],
            Some(_) => &[ORIGINAL_SUFFIX],
            None => &[ORIGINAL_SUFFIX, COPY_SUFFIX],
        };
        for path in suffixes.iter().map(|suffix| self.get_path(name, suffix)) {
            if let Some(metadata) = find_metadata(&path)? {
                // A published outside directory could get a staging directory of its own.
                let layer =
                    if name.is_outside() && metadata.is_dir() { Layer::Input } else { layer };
                return Ok(Some(Entry { layer, path, metadata }));
            }
        }
        Ok(current)
    }
}
