//! Shows a repeated initialization the files that the wrappers have made, when those do not run again.
//!
//! The initial record has what the wrappers found. This adds the state of a name before its first change by a
//! program or beside its steps, or else at the first seal:
//!
//! ```text
//! KEY.wrapped            a marker with that `InitialState`, or `unchanged` if no wrapper had changed the name
//! KEY.wrapped-copy       its entry. A large file gets a copy only before the job changes it.
//! KEY.wrapped-replaced   a flag: a wrapper has discarded the earlier content
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::sync::atomic::Ordering::Acquire;

use respare_output_client::page::INITIALIZATION_LABEL;
use respare_output_client::protocol::PathCall;
use respare_publisher::directory::{
    find_metadata, generate_unique_name, read_marker, remove_file_if_present,
};
use respare_publisher::error::{IoContext, IoTolerance, OutputError, Result, refuse};
use respare_publisher::name::OutputName;
use respare_rank_ipc::process_tree::regions::is_program_process;

use super::outdated_copies::discards_content;
use super::record::{FLAG_VALUE, InitialRecord, InitialState};
use crate::append_log::is_append_open;
use crate::client::{Client, read_status_field};
use crate::location::{LocatedCall, Location, Policy, ResolvedPath};
use crate::path_calls::is_change;
use crate::workspace::{Entry, Layer, Workspace};

const STATE_SUFFIX: &str = ".wrapped";
const COPY_SUFFIX: &str = ".wrapped-copy";
const REPLACED_SUFFIX: &str = ".wrapped-replaced";
const UNCHANGED_VALUE: &str = "unchanged";
const MAX_EAGER_COPY_BYTES: u64 = 16 << 20;

/// What the processes of one launch have done that a restore from images must provide, or cannot.
#[derive(Default)]
pub struct WrapperFiles {
    /// Whether the launch has the image runtime, and has not chosen an image of its rank.
    pub is_observed: bool,
    /// The names that the program has found or changed before its first checkpoint call.
    program_names: BTreeSet<OutputName>,
    /// The outermost program processes that have changed a file before the rank joined its agent.
    changing_program_ids: BTreeSet<u32>,
    /// Whether this host lacks entries that the wrapper has made. Every call then fails, and so does the restore.
    pub lacks_paths: bool,
    /// It completes "a wrapper that ...".
    obstacle: Option<String>,
}

impl WrapperFiles {
    /// Returns why no cut of this job can have images of the wrapper of `rank_id`. It completes "a wrapper that ...".
    pub fn find_lasting_obstacle(
        &self,
        workspace: &Workspace,
        rank_id: Option<u32>,
    ) -> Option<String> {
        if !self.is_observed {
            return Some("has started without the image runtime".into());
        } else if self.changing_program_ids.iter().any(|&id| Some(id) != rank_id) {
            return Some("runs another program that links respare".into());
        }
        self.obstacle.clone().or(workspace.initialization.wrapper_paths.obstacle.clone())
    }

    fn add_obstacle(&mut self, action: String) {
        self.obstacle.get_or_insert(action);
    }
}

/// Returns the outermost program among `process_id` and its ancestors.
fn find_program_id(process_id: u32) -> u32 {
    let find_parent = |&id: &u32| {
        let parent_id = read_status_field(id, "PPid:")?.parse().ok();
        parent_id.filter(|&id| id > 0 && is_program_process(id as i32))
    };
    std::iter::successors(Some(process_id), find_parent).last().unwrap_or(process_id)
}

/// The names that local wrappers have changed before the first seal, each with whether one has replaced it.
pub type WrapperNames = BTreeMap<OutputName, bool>;

impl InitialRecord {
    /// Returns `None` unless a wrapper has changed `name`.
    fn read_wrapped_state(&self, name: &OutputName) -> Result<Option<InitialState>> {
        let value = read_marker(&self.get_path(name, STATE_SUFFIX))?;
        Ok(value.and_then(|value| InitialState::parse(value.to_str()?)))
    }

    /// Like [`Self::read_wrapped_state`], unless the wrappers run again.
    pub(super) fn find_wrapped_state(&self, name: &OutputName) -> Result<Option<InitialState>> {
        if self.shows_wrapper_files { self.read_wrapped_state(name) } else { Ok(None) }
    }

    /// Of several workers' copies the first stays, since a worker changes the name only after its own attempt.
    fn keep_wrapped_entry(&self, name: &OutputName, entry: &Entry) -> Result<()> {
        let target = self.get_path(name, COPY_SUFFIX);
        if !entry.metadata.is_file() {
            return self.copy_entry(name, entry, &target);
        }
        let temporary = self.root.join(generate_unique_name("wrapped"));
        self.copy_content(entry, &temporary)?;
        let result = fs::hard_link(&temporary, &target).tolerate(ErrorKind::AlreadyExists);
        result.tolerate(ErrorKind::NotFound).context("create", &target)?;
        remove_file_if_present(&temporary)
    }

    /// Runs before a change of `name` is published. Returns whether it has written anything.
    pub(super) fn preserve_wrapped_entry(
        &self,
        name: &OutputName,
        find_current: impl Fn() -> Result<Option<Entry>>,
    ) -> Result<bool> {
        if let Some(state) = self.read_wrapped_state(name)?
            && !self.has_file(name, COPY_SUFFIX)?
            && let Some(entry) = find_current()?.filter(|entry| state.matches(Some(entry)))
        {
            return self.keep_wrapped_entry(name, &entry).map(|()| true);
        }
        Ok(false)
    }

    /// Returns the entry with `state`, a result of [`Self::find_wrapped_state`], if the job still has it.
    pub(super) fn find_wrapped_entry(
        &self,
        name: &OutputName,
        state: InitialState,
        current: Option<Entry>,
    ) -> Result<Option<Entry>> {
        let path = self.get_path(name, COPY_SUFFIX);
        Ok(match (state, find_metadata(&path)?) {
            (InitialState::Absent, _) => None,
            (_, Some(metadata)) if !(metadata.is_dir() && state.matches(current.as_ref())) => {
                // A published outside directory could get a staging directory of its own.
                let is_input = name.is_outside() && metadata.is_dir();
                Some(Entry {
                    layer: if is_input { Layer::Input } else { Layer::Published },
                    path,
                    metadata,
                })
            }
            _ => current,
        })
    }

    /// Fails unless `entry`, from [`Self::find_wrapped_entry`], has the content that the wrapper gave `name`.
    pub(super) fn check_wrapped_content(
        &self,
        name: &OutputName,
        state: InitialState,
        entry: Option<&Entry>,
    ) -> Result<()> {
        if state.matches(entry) || entry.is_some_and(|entry| entry.path.starts_with(&self.root)) {
            return Ok(());
        }
        Err(OutputError::Unprotected(format!(
            "\"{name}\" has changed since a wrapper script wrote it, and the job has no copy, so the repeated \
             initialization could compute other values; do not change large inputs while the job runs"
        )))
    }

    /// Returns whether a rank that knows that it resumes must still see the wrapper's version of `name`.
    pub(super) fn is_wrapped_input(&self, name: &OutputName) -> Result<bool> {
        Ok(self.has_file(name, REPLACED_SUFFIX)? || !self.may_have_step_change(name)?)
    }
}

impl Workspace {
    /// Runs before `process_id`, which belongs to `client`, makes `call`.
    pub fn observe_wrapper_call(
        &mut self,
        client: &mut Client,
        process_id: u32,
        call: &PathCall,
        LocatedCall { source, target }: &LocatedCall,
    ) -> Result<()> {
        if !client.command.files.is_observed || client.uses_images() {
            return Ok(());
        } else if client.command.files.lacks_paths {
            return Err(refuse(libc::EIO));
        }
        let is_initializing = client.page.label.load(Acquire) == INITIALIZATION_LABEL;
        let is_program =
            client.rank_process_id == Some(process_id) || is_program_process(process_id as i32);
        let is_change = is_change(call) || matches!(call, PathCall::ChangeAttributes { .. });
        let files = &mut client.command.files;
        if is_program && is_change && client.rank_process_id.is_none() && is_initializing {
            files.changing_program_ids.insert(find_program_id(process_id));
        }
        let source = source.as_ref().filter(|_| matches!(call, PathCall::Rename { .. }));
        for ResolvedPath { location, entry, .. } in source.into_iter().chain([target]) {
            let name = match location {
                Location::Staged { name, .. } => name,
                Location::Unstaged(path, Policy::Temporary) if is_change && is_program => {
                    self.initialization.wrapper_paths.add_program_call(call, path);
                    continue;
                }
                Location::Unstaged(path, policy)
                    if is_change && !is_program && *policy != Policy::ReadOnly =>
                {
                    self.add_wrapper_path(call, path, *policy == Policy::Temporary);
                    continue;
                }
                Location::Unstaged(..) => continue,
            };
            if !self.initialization.is_recording {
                continue;
            }
            let is_directory = entry.as_ref().is_some_and(|it| it.metadata.is_dir());
            let is_pipe = entry.as_ref().is_some_and(Entry::is_special_file);
            if is_program && is_initializing && (is_change || entry.is_some()) {
                files.program_names.insert(name.clone());
            }
            if !is_change || is_directory && matches!(call, PathCall::MakeDirectory { .. }) {
                continue;
            } else if is_directory && source.is_some() {
                files.add_obstacle(format!("runs while the directory \"{name}\" is renamed"));
            } else if is_program || !is_initializing {
                if self.save_wrapped_state(name, !is_append_open(call))?
                    && name.is_outside()
                    && !is_append_open(call)
                {
                    files.add_obstacle(format!("shares \"{name}\" with the initialization"));
                }
            } else if is_pipe || files.program_names.contains(name) && !is_append_open(call) {
                files.add_obstacle(format!("shares \"{name}\" with the initialization"));
            } else {
                *self.initialization.wrapper_names.entry(name.clone()).or_default() |=
                    discards_content(call, entry.is_some());
            }
        }
        Ok(())
    }

    /// Runs before the program of `client` gets the path of the output `name`.
    pub fn observe_output_name(&mut self, client: &mut Client, name: &OutputName) -> Result<()> {
        client.command.add_created_name(name);
        if client.command.files.is_observed
            && self.initialization.is_recording
            && !client.uses_images()
        {
            self.save_wrapped_state(name, true)?;
        }
        Ok(())
    }

    /// Records the present state of `name`, unless it has one. Returns whether that is new and a wrapper's.
    fn save_wrapped_state(&self, name: &OutputName, needs_copy: bool) -> Result<bool> {
        let Some(record) = &self.initialization.record else { return Ok(false) };
        if record.has_file(name, STATE_SUFFIX)? {
            return Ok(false);
        }
        record.create_directory()?;
        let entry = self.find_staged(name)?;
        if entry.is_none() && self.read_whiteout(name)?.is_none() {
            return record.create_marker(name, STATE_SUFFIX, UNCHANGED_VALUE).map(|_| false);
        }
        if let Some(entry) =
            entry.as_ref().filter(|it| needs_copy || it.metadata.len() <= MAX_EAGER_COPY_BYTES)
        {
            record.keep_wrapped_entry(name, entry)?;
        }
        record.create_marker(name, STATE_SUFFIX, &InitialState::from_entry(entry.as_ref()).format())
    }

    /// Runs at the first cut, before the seal's round.
    pub(super) fn save_wrapper_names(&mut self) -> Result<()> {
        let names = std::mem::take(&mut self.initialization.wrapper_names);
        let Some(record) = self.initialization.record.as_ref().filter(|_| !names.is_empty()) else {
            return Ok(());
        };
        for (name, is_replaced) in names {
            self.save_wrapped_state(&name, false)?;
            if is_replaced {
                record.create_marker(&name, REPLACED_SUFFIX, FLAG_VALUE)?;
            }
        }
        record.sync()
    }
}
