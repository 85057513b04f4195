//! Gives a repeated initialization the first version of the files that it has read outside the launch
//! directory. Such reads need no staging, so the preloaded library reports them until the agent answers
//! [`Reply::Done`]. Each worker stores its list as `outside-inputs-W` in the initial record.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{File, Metadata};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::SystemTime;

use respare_output_client::protocol::{INPUT_READ_FLAG, INPUT_STATUS_FLAG, PathCall, Reply};
use respare_publisher::attributes::{Attributes, copy_file};
use respare_publisher::directory::generate_unique_name;
use respare_publisher::error::{IoContext, Result};
use respare_publisher::file_system::is_shareable;
use respare_publisher::name::OutputName;
use respare_publisher::revision::Revision;
use serde::{Deserialize, Serialize};

use super::View;
use super::input_copies::{MAX_SMALL_FILE_BYTES, read_range};
use super::outside_copies::{FileIdentity, OutsideCopy};
use super::outside_lookups::OutsideLookups;
use super::record::{InitialRecord, InitialState, READ_SUFFIX};
use crate::client::Client;
use crate::code_files::{get_absolute_path, is_changed_since, locate_target};
use crate::location::{Location, Policy};
use crate::outside::is_installed;
use crate::path_calls::reply_with_path;
use crate::timeline::Clients;
use crate::workspace::{Entry, Layer, Workspace};

/// The limit on the content in one list. Further files are left to `input_copies`.
const MAX_CONTENT_BYTES: u64 = 16 << 20;
/// A temporary or hidden file without these mode bits can hold credentials, which must be neither copied nor outdated.
pub const SHARED_READ_BITS: u32 = 0o044;

#[derive(Serialize, Deserialize)]
struct OutsideInput {
    revision: Revision,
    identity: FileIdentity,
    attributes: Attributes,
    /// `None` if the record has the state of its name instead.
    content: Option<Vec<u8>>,
    is_temporary: bool,
    /// Whether its path leads to the same file on all hosts.
    is_shared: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct InputList {
    boot_id: Option<String>,
    inputs: BTreeMap<OutputName, OutsideInput>,
    lookups: OutsideLookups,
}

struct LocatedInput {
    name: OutputName,
    is_temporary: bool,
    /// Whether one of the job's own links or directories is on its way.
    is_redirected: bool,
}

struct ChangedInput {
    first_version: OutsideInput,
    /// When the repeated initialization began. A later change can be its own.
    revision: Option<Revision>,
    copy: Option<OutsideCopy>,
}

#[derive(Default)]
pub struct OutsideInputs {
    started_at: Option<SystemTime>,
    recorded: BTreeMap<OutputName, OutsideInput>,
    /// The large hidden files that only their owner may read. They get a copy only before the job changes them.
    private_names: BTreeSet<OutputName>,
    /// Those that are being recorded, or those of the first initialization.
    lookups: OutsideLookups,
    content_bytes: u64,
    is_shared_by_device: HashMap<u64, bool>,
    /// `None` until a repeated initialization needs them.
    changed: Option<BTreeMap<OutputName, ChangedInput>>,
}

/// Returns whether `call` reports a path that its process is about to read or inspect.
pub fn is_input_report(call: &PathCall) -> bool {
    has_flag(call, INPUT_READ_FLAG | INPUT_STATUS_FLAG)
}

fn has_flag(call: &PathCall, mask: u32) -> bool {
    matches!(call, PathCall::Inspect { flags, .. } if flags & mask != 0)
}

fn get_file_name(worker_index: u32) -> String {
    format!("outside-inputs-{worker_index}")
}

/// Returns `None` if the program's own lookup fails.
fn find_current_entry(name: &OutputName) -> Option<Entry> {
    let metadata = name.as_path().symlink_metadata().ok()?;
    Some(Entry { layer: Layer::Published, path: name.as_path().into(), metadata })
}

fn read_revision(name: &OutputName) -> Option<Revision> {
    find_current_entry(name).map(|entry| Revision::from_metadata(&entry.metadata))
}

impl OutsideInputs {
    pub fn start() -> Self {
        Self { started_at: Some(SystemTime::now()), ..Self::default() }
    }

    pub fn save_list(&mut self, record: &InitialRecord, worker_index: u32) -> Result<()> {
        let mut inputs = std::mem::take(&mut self.recorded);
        // The initialization itself may have changed a temporary file.
        inputs.retain(|name, it| !it.is_temporary || read_revision(name) == Some(it.revision));
        let mut lookups = std::mem::take(&mut self.lookups);
        lookups.statuses.remove_changed_names();
        for name in std::mem::take(&mut self.private_names) {
            record.create_directory()?;
            record.set_read_flag(&name)?;
        }
        if inputs.is_empty() && lookups.is_empty() {
            return Ok(());
        }
        let boot_id = procfs::sys::kernel::random::boot_id().ok();
        record.create_directory()?;
        record.write_value(&get_file_name(worker_index), &InputList { boot_id, inputs, lookups })
    }
}

impl OutsideInput {
    fn is_changed(&self, name: &OutputName) -> bool {
        match (&self.content, find_current_entry(name)) {
            (Some(content), Some(entry)) if entry.metadata.is_file() => {
                read_range(&entry.path, 0..content.len() as u64 + 1).ok().as_ref() != Some(content)
            }
            _ => read_revision(name) != Some(self.revision),
        }
    }
}

impl InitialRecord {
    /// Records the state of `name` before the job's first change, if it is one of the `private_names`.
    pub(super) fn add_private_input(
        &self,
        name: &OutputName,
        find_current: impl Fn() -> Result<Option<Entry>>,
    ) -> Result<()> {
        if name.is_outside() && self.has_file(name, READ_SUFFIX)? && !self.has_file(name, "")? {
            self.write_state(name, InitialState::from_entry(find_current()?.as_ref()))?;
        }
        Ok(())
    }

    fn list_changed_inputs(
        &self,
        worker_index: u32,
    ) -> Result<(BTreeMap<OutputName, ChangedInput>, OutsideLookups)> {
        let mut list: InputList =
            self.read_value(&get_file_name(worker_index))?.unwrap_or_default();
        let is_same_host = list.boot_id == procfs::sys::kernel::random::boot_id().ok();
        let mut changed = BTreeMap::new();
        for (name, first_version) in list.inputs {
            if (first_version.is_shared || is_same_host) && first_version.is_changed(&name) {
                let revision = read_revision(&name);
                changed.insert(name, ChangedInput { first_version, revision, copy: None });
            }
        }
        list.lookups.statuses.remove_unchanged_names();
        Ok((changed, list.lookups))
    }

    /// Returns the path of a copy of the first version of `name`, unless the current file can be used.
    fn find_first_version(
        &self,
        name: &OutputName,
        input: &mut ChangedInput,
        is_read: bool,
        process_id: u32,
    ) -> Result<Option<PathBuf>> {
        let path = self.root.join(generate_unique_name("outside-copy"));
        if let (None, Some(content)) = (&input.copy, &input.first_version.content) {
            let result = File::create_new(&path).and_then(|mut file| {
                file.write_all(content)?;
                respare_publisher::nfs::flush_writes(&file)?;
                input.first_version.attributes.apply(&file)
            });
            result.context("write", &path)?;
        } else if input.copy.is_none() {
            let entry = self.find_entry(name, find_current_entry(name))?;
            if is_read {
                self.check_content(name, entry.as_ref())?;
            }
            let shared_path = entry.map(|entry| entry.path).filter(|it| it.starts_with(&self.root));
            let is_edited = input.first_version.identity.find_metadata(name.as_path()).is_some();
            match shared_path {
                // Every restore needs the record's copy, so that cannot follow the edit.
                Some(source) if is_edited && !self.is_changed(name)? => {
                    copy_file(&source, &path).context("copy", &source)?;
                }
                shared_path => return Ok(shared_path),
            }
        }
        let copy = input.copy.get_or_insert(OutsideCopy::new(path));
        copy.reader_ids.insert(process_id);
        Ok(Some(copy.path.clone()))
    }
}

impl Workspace {
    /// Answers a `call` for which [`is_input_report`] holds.
    pub fn serve_input_report(
        &mut self,
        call: &PathCall,
        process_id: u32,
        may_use_files: bool,
    ) -> Result<Reply> {
        match (self.initialization.view, self.initialization.record.clone()) {
            (View::Recording(_), _)
                if has_flag(call, INPUT_READ_FLAG) || self.initialization.may_repeat_caller =>
            {
                if let Some(LocatedInput { name, is_temporary, .. }) =
                    self.locate_outside_input(call, may_use_files)?
                {
                    if !is_temporary {
                        self.record_outside_status(&name);
                    }
                    if has_flag(call, INPUT_READ_FLAG) {
                        if !is_temporary {
                            self.record_outside_lookup(call, &name);
                        }
                        self.record_outside_input(name, is_temporary);
                    }
                }
                Ok(Reply::Unchanged)
            }
            (View::Repeating(_) | View::Resuming, Some(record)) => {
                self.redirect_outside_input(call, &record, process_id, may_use_files)
            }
            _ => Ok(Reply::Done),
        }
    }

    /// Runs at the end of a repeated initialization, and at each later seal.
    pub(super) fn update_outside_copies(&self, clients: &Clients) -> Result<()> {
        for (name, input) in self.initialization.outside_inputs.changed.iter().flatten() {
            if let Some(copy) = &input.copy
                && let Some(metadata) = input.first_version.identity.find_metadata(name.as_path())
            {
                let ids = Vec::from_iter(clients.values().flat_map(Client::iterate_process_ids));
                copy.follow_edit(name.as_path(), &metadata, &ids)?;
            }
        }
        Ok(())
    }

    /// Returns the outside name to which `call` leads, unless staging has a version or a whiteout of it.
    fn locate_outside_input(
        &self,
        call: &PathCall,
        may_use_files: bool,
    ) -> Result<Option<LocatedInput>> {
        let Some(target) = locate_target(self, call, may_use_files)? else { return Ok(None) };
        let input = match target.location {
            Location::Unstaged(_, Policy::Unprotected) => None,
            Location::Unstaged(path, _) if path.starts_with(&self.directory.root) => None,
            Location::Unstaged(path, policy) => {
                OutputName::from_path(&path).map(|name| (name, policy == Policy::Temporary))
            }
            Location::Staged { name, .. } => (name.is_outside()
                && target.entry.is_none_or(|entry| !self.is_staging_path(&entry.path))
                && self.read_whiteout(&name)?.is_none())
            .then_some((name, false)),
        };
        let (input, is_redirected) =
            (input.filter(|(name, _)| name.is_outside()), target.is_redirected);
        Ok(input.map(|(name, is_temporary)| LocatedInput { name, is_temporary, is_redirected }))
    }

    fn redirect_outside_input(
        &mut self,
        call: &PathCall,
        record: &InitialRecord,
        process_id: u32,
        may_use_files: bool,
    ) -> Result<Reply> {
        let inputs = &mut self.initialization.outside_inputs;
        if inputs.changed.is_none() {
            let (changed, lookups) = record.list_changed_inputs(self.worker_index)?;
            (inputs.changed, inputs.lookups) = (Some(changed), lookups);
        }
        if inputs.changed.iter().all(BTreeMap::is_empty) && inputs.lookups.is_empty() {
            return Ok(Reply::Done);
        }
        let Some(located) = self.locate_outside_input(call, may_use_files)? else {
            return Ok(Reply::Unchanged);
        };
        if record.find_wrapped_state(&located.name)?.is_some() {
            return Ok(Reply::Unchanged);
        }
        // A rank that knows that it resumes sees the job's own changes.
        let is_resuming = self.initialization.view == View::Resuming;
        let (program_path, follows_link) = call.get_path();
        let path = get_absolute_path(self, program_path);
        let lookups = &mut self.initialization.outside_inputs.lookups;
        let first_target = lookups.find_first_target(&path, &located.name).cloned();
        let first_target =
            first_target.filter(|_| follows_link && !(is_resuming && located.is_redirected));
        let default_reply = first_target
            .as_ref()
            .map_or(Reply::Unchanged, |it| reply_with_path(it.as_path().into()));
        let name = first_target.unwrap_or(located.name);
        if !is_resuming && let Some(listing) = lookups.take_changed_listing(&name) {
            record.replace_outside_listing(&name, &listing)?;
            self.set_outside_flag()?;
        }
        let OutsideInputs { changed, lookups, .. } = &mut self.initialization.outside_inputs;
        let Some(input) = changed.as_mut().and_then(|it| it.get_mut(&name)) else {
            // Staging has the first state of a name that the job has changed. A rank that resumes can need a new input.
            if is_resuming || record.is_changed(&name)? {
                return Ok(default_reply);
            }
            let is_read = has_flag(call, INPUT_READ_FLAG);
            let path = lookups.statuses.find_first_path(record, &name, is_read)?;
            return Ok(path.map_or(default_reply, reply_with_path));
        };
        let may_be_own_change = match input.first_version.is_temporary {
            true => is_resuming || read_revision(&name) != input.revision,
            false => is_resuming && record.is_changed(&name)?,
        };
        if may_be_own_change {
            return Ok(Reply::Unchanged);
        }
        let path =
            record.find_first_version(&name, input, has_flag(call, INPUT_READ_FLAG), process_id)?;
        Ok(path.map_or(default_reply, reply_with_path))
    }

    fn is_shared_file(&mut self, Entry { path, metadata, .. }: &Entry) -> bool {
        let root = &self.directory.root;
        let devices = &mut self.initialization.outside_inputs.is_shared_by_device;
        *devices.entry(metadata.dev()).or_insert_with(|| {
            root.metadata().is_ok_and(|root| root.dev() == metadata.dev())
                || matches!(is_shareable(path), Ok(true))
        })
    }

    fn record_outside_status(&mut self, name: &OutputName) {
        if self.initialization.may_repeat_caller
            && !is_installed(name.as_path())
            && let Some(parent) = name.get_parent().as_ref().and_then(find_current_entry)
            && self.is_shared_file(&parent)
        {
            self.initialization.outside_inputs.lookups.statuses.add_lookup(name);
        }
    }

    fn record_outside_lookup(&mut self, call: &PathCall, name: &OutputName) {
        let Some(entry) = find_current_entry(name).filter(|it| self.is_shared_file(it)) else {
            return;
        };
        let path = get_absolute_path(self, call.get_path().0);
        let lookups = &mut self.initialization.outside_inputs.lookups;
        match entry.metadata.is_dir() {
            true => lookups.add_listing(name),
            false => lookups.add_target(path, name),
        }
    }

    fn record_outside_input(&mut self, name: OutputName, is_temporary: bool) {
        let inputs = &mut self.initialization.outside_inputs;
        let is_public = |metadata: &Metadata| metadata.mode() & SHARED_READ_BITS != 0;
        let is_hidden = name.as_path().iter().any(|it| it.as_encoded_bytes().starts_with(b"."));
        // A file that changes during the initialization is its own work, or a channel to another program.
        let is_input = |metadata: &Metadata| {
            metadata.is_file()
                && (is_public(metadata) || !is_temporary && !is_hidden)
                && inputs.started_at.is_some_and(|time| !is_changed_since(metadata, time))
        };
        let entry = find_current_entry(&name);
        let is_large = entry
            .as_ref()
            .is_some_and(|it| it.metadata.is_file() && it.metadata.len() > MAX_SMALL_FILE_BYTES);
        let is_private = entry.as_ref().is_some_and(|it| !is_public(&it.metadata));
        let Some(entry) = entry.filter(|it| is_input(&it.metadata)) else {
            inputs.recorded.remove(&name);
            if is_large && is_private && !is_temporary {
                inputs.private_names.insert(name);
            }
            return;
        };
        if inputs.recorded.contains_key(&name) {
            return;
        }
        let (length, mut content) = (entry.metadata.len(), None);
        // A copy of its own keeps the mode of a private file.
        if is_public(&entry.metadata)
            && length <= MAX_SMALL_FILE_BYTES
            && inputs.content_bytes + length <= MAX_CONTENT_BYTES
        {
            // The program's own read fails too.
            let Ok(bytes) = read_range(&entry.path, 0..length) else { return };
            inputs.content_bytes += length;
            content = Some(bytes);
        }
        let is_shared = self.is_shared_file(&entry);
        if content.is_none() {
            if is_temporary || !is_shared {
                return;
            }
            let mut recording = self.initialization.lock_recording();
            recording.add_lookup(&name, Some(&entry));
            recording.add_read(&name, false);
        }
        let revision = Revision::from_metadata(&entry.metadata);
        let attributes = Attributes::from_metadata(&entry.metadata);
        let identity = FileIdentity::from_metadata(&entry.metadata);
        let input =
            OutsideInput { revision, identity, attributes, content, is_temporary, is_shared };
        self.initialization.outside_inputs.recorded.insert(name, input);
    }
}
