//! Observes the command of a rank with regions, so that each epoch can say what a repetition must reproduce.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::process::Command;

use respare_output_client::protocol::PathCall;
use respare_publisher::error::Result;
use respare_publisher::name::OutputName;
use respare_rank_ipc::environment::{LOWER_HALF, RESTORE_ROLE};
use respare_rank_ipc::process_tree::regions::is_program_process;
use respare_types::Rank;
use serde::{Deserialize, Serialize};

use super::divergence::{report_divergence, report_repeated_wrapper};
use super::lineage::Lineage;
use super::variables::{VariableWord, WrapperVariables};
use super::wrapper_changes::{SavedChangeMap, WrapperChange, WrapperChanges};
use super::wrapper_files::WrapperFiles;
use super::wrapper_handles::WrapperHandles;
use crate::append_log::is_append_open;
use crate::location::LocatedCall;
use crate::path_calls::is_change;
use crate::readers::compare_files;
use crate::workspace::{Entry, Workspace};

/// How far the command of one rank had come at a cut.
#[derive(Default, Serialize, Deserialize)]
pub struct SavedCommand {
    arguments: Vec<OsString>,
    used_words: BTreeSet<VariableWord>,
    changes: SavedChangeMap,
    displaced_names: BTreeSet<OutputName>,
    /// Whether a background process has held an output open, which only its image can continue.
    needs_image: bool,
    /// Why the initial record cannot replace the wrapper. It completes "a wrapper that ...".
    obstacle: Option<String>,
}

/// The staged names of a call that changes a file or creates a directory.
pub struct NameChange {
    file_names: Vec<OutputName>,
    created_name: Option<OutputName>,
    is_append: bool,
}

/// One launch of a rank's command.
#[derive(Default)]
pub struct CommandObserver {
    /// `None` until the rank has joined its agent.
    rank: Option<Lineage>,
    arguments: Vec<OsString>,
    variables: WrapperVariables,
    changes: WrapperChanges,
    handles: WrapperHandles,
    pub(super) files: WrapperFiles,
    /// Whether the wrapper continues from its images.
    pub(super) is_restored: bool,
    /// Whether the latest cut has these images.
    pub has_images: bool,
    /// Whether a background process has held an output open at that cut.
    pub needs_image: bool,
}

impl NameChange {
    pub fn find(call: &PathCall, LocatedCall { source, target }: &LocatedCall) -> Option<Self> {
        if !is_change(call) {
            return None;
        }
        let target_name = target.location.get_name();
        let source = source.as_ref().filter(|_| matches!(call, PathCall::Rename { .. }));
        let names = source.and_then(|it| it.location.get_name()).into_iter().chain(target_name);
        // Any rank can win the creation of a directory, and a second one has no effect.
        let names = names.filter(|_| !matches!(call, PathCall::MakeDirectory { .. }));
        Some(Self {
            file_names: names.cloned().collect(),
            created_name: target_name.filter(|_| target.entry.is_none()).cloned(),
            is_append: is_append_open(call),
        })
    }
}

fn has_equal_content(left: Option<Entry>, right: Option<Entry>) -> bool {
    match (left, right) {
        (Some(left), Some(right)) if left.metadata.is_file() && right.metadata.is_file() => {
            matches!(compare_files(&left.path, &right.path), Ok(true))
        }
        (Some(left), Some(right)) => {
            left.metadata.file_type() == right.metadata.file_type()
                && left.path.read_link().ok() == right.path.read_link().ok()
        }
        (left, right) => left.is_none() && right.is_none(),
    }
}

impl CommandObserver {
    pub fn new(command: &Command) -> Self {
        let has_variable = |name: &str| command.get_envs().any(|it| it.0 == name && it.1.is_some());
        let mut observer = Self { variables: WrapperVariables::new(command), ..Self::default() };
        observer.files.is_observed = has_variable(LOWER_HALF);
        observer.is_restored = has_variable(RESTORE_ROLE);
        observer
    }

    /// Answers `Operation::ReportTreeCut`.
    pub fn record_tree_cut(
        &mut self,
        workspace: &Workspace,
        has_image: bool,
        saved: &SavedCommand,
    ) -> Option<String> {
        // The restored ancestors had no files when the rank joined.
        if let Some(rank) =
            self.rank.as_ref().filter(|_| self.is_restored && self.handles.is_empty())
        {
            self.handles = WrapperHandles::read(workspace, rank);
        }
        let obstacle = self.find_lasting_obstacle(workspace, saved);
        let obstacle = obstacle.or_else(|| workspace.find_path_obstacle());
        self.has_images = has_image && obstacle.is_none();
        obstacle.map(|action| format!("has a wrapper that {action}"))
    }

    fn find_lasting_obstacle(&self, workspace: &Workspace, saved: &SavedCommand) -> Option<String> {
        let rank_id = self.rank.as_ref().and_then(Lineage::get_process_id);
        saved.obstacle.clone().or_else(|| self.files.find_lasting_obstacle(workspace, rank_id))
    }

    /// Runs when `process_id` becomes the rank.
    pub fn set_rank_process(&mut self, workspace: &Workspace, process_id: u32) {
        // A process that has exited resumes nothing.
        let read_file =
            |name| std::fs::read(format!("/proc/{process_id}/{name}")).unwrap_or_default();
        let text = read_file("cmdline");
        let words = text.strip_suffix(&[0]).unwrap_or_default().split(|&byte| byte == 0).skip(1);
        self.arguments = words.map(|word| OsStr::from_bytes(word).into()).collect();
        let may_differ = |value: &OsStr| workspace.is_generation_path(value);
        self.variables.set_rank_environment(&read_file("environ"), may_differ);
        self.handles = WrapperHandles::read(workspace, self.rank.insert(Lineage::read(process_id)));
    }

    pub fn add_created_name(&mut self, name: &OutputName) {
        self.variables.add_created_name(name);
    }

    /// Runs once the call of `process_id` has been served. The reset undoes it if `is_discarded`.
    pub fn add_change(
        &mut self,
        NameChange { file_names, created_name, is_append }: NameChange,
        process_id: u32,
        is_discarded: bool,
        saved: &SavedCommand,
    ) -> Result<()> {
        created_name.inspect(|name| self.variables.add_created_name(name));
        let rank = self.rank.as_ref();
        if file_names.is_empty() || rank.is_some_and(|rank| rank.has_process_id(process_id)) {
            return Ok(());
        }
        let writer = &Lineage::read(process_id);
        // That includes the tree manager, which opens the files of the members.
        if rank.is_some_and(|rank| writer.is_started_by(rank))
            || self.is_restored && is_program_process(process_id as i32)
        {
            return Ok(());
        }
        let change =
            WrapperChange { writer, is_append, rank, is_discarded, is_restored: self.is_restored };
        file_names
            .iter()
            .try_for_each(|name| self.changes.add_change(name, &change, &saved.changes))
    }

    /// Returns whether a background process that still runs has made the last change of `name`.
    pub fn has_running_writer(&self, name: &OutputName) -> bool {
        self.rank.as_ref().is_some_and(|rank| self.changes.has_running_writer(name, rank))
    }

    /// Runs before a seal. Fails if the script has made a saved change again, with another result.
    pub fn check_repeated_changes(&mut self, workspace: &Workspace) -> Result<()> {
        let names = self.changes.get_repeated_names();
        while let Some(name) = names.first() {
            if !has_equal_content(workspace.find_entry(name)?, workspace.find_lower(name)?) {
                return Err(report_repeated_wrapper(format!(
                    "has replaced or removed \"{name}\" a second time"
                )));
            }
            names.pop_first();
        }
        Ok(())
    }

    fn list_displaced_names(&self, workspace: &Workspace) -> Result<BTreeSet<OutputName>> {
        self.handles
            .list_displaced_names(workspace, |name| self.changes.has_concurrent_change(name))
    }

    /// Runs while the command waits for a seal.
    pub fn update_saved_command(
        &self,
        workspace: &Workspace,
        saved: &mut SavedCommand,
    ) -> Result<()> {
        let Some(rank) = &self.rank else { return Ok(()) };
        saved.arguments.clone_from(&self.arguments);
        saved.needs_image = self.needs_image;
        saved.obstacle = self.find_lasting_obstacle(workspace, saved);
        saved.used_words.extend(self.variables.iterate_used_words().cloned());
        self.changes.update_saved_changes(rank, &mut saved.changes);
        saved.displaced_names.extend(self.list_displaced_names(workspace)?);
        Ok(())
    }

    /// Runs before the reset. Fails unless the command can continue from `saved`.
    pub fn check_repetition(
        &self,
        workspace: &Workspace,
        rank_number: Rank,
        saved: &SavedCommand,
    ) -> Result<()> {
        let Some(rank) = self.rank.as_ref().filter(|_| !self.is_restored) else { return Ok(()) };
        if saved.needs_image {
            return Err(report_repeated_wrapper(format!(
                "of rank {rank_number} would write the open output of its background process again"
            )));
        }
        let is_equivalent = |(first, new): (&OsString, &OsString)| {
            first == new || workspace.is_generation_path(first) && workspace.is_generation_path(new)
        };
        if saved.arguments.len() != self.arguments.len()
            || !saved.arguments.iter().zip(&self.arguments).all(is_equivalent)
        {
            return Err(report_divergence(format!(
                "has given rank {rank_number} the arguments {:?} instead of {:?}",
                self.arguments, saved.arguments
            )));
        }
        self.variables.check_words(&saved.used_words)?;
        for name in self.changes.iterate_unsaved_names(rank, &saved.changes) {
            if !has_equal_content(workspace.find_entry(name)?, workspace.find_lower(name)?) {
                return Err(report_repeated_wrapper(format!(
                    "has changed \"{name}\" before the restore, but the first one not before the checkpoint"
                )));
            }
        }
        match saved.displaced_names.difference(&self.list_displaced_names(workspace)?).next() {
            None => Ok(()),
            Some(name) => Err(report_divergence(format!(
                "has opened \"{name}\" in its wrapper script, although the job has renamed or removed \
                 the first one's"
            ))),
        }
    }
}
