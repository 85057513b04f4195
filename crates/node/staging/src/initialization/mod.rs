//! Gives a repeated initialization the files and the answers that the first one got.
//!
//! Programs with regions, and their wrapper scripts, run their first part again after a failure, and keep
//! what they derive from files: a counter, the first unused name, the newest restart file. The first
//! initialization therefore records what it finds below the working copies. A repeated one sees that
//! in place of the published files, until its rank is restored or learns that it resumes.
//!
//! | Module | Job |
//! |---|---|
//! | `recording` | Collects the lookups of the first initialization. |
//! | `record` | Stores them, and the originals that the job changes. |
//! | `input_copies` | Keeps the files that it has read, in case the user changes them. |
//! | `outside_inputs` | The same outside the launch directory. |
//! | `outside_copies` | Shows an edit of such a file to a descriptor that stays open. |
//! | `outside_lookups` | The listings there, and the targets of links. |
//! | `outside_statuses` | Whether the names there exist, and what `readlink` returns. |
//! | `input_checksums` | Detects edits of the files that have no copy. |
//! | `job_changes` | Finds the inputs that the job has changed. |
//! | `divergence` | Stops the job if the repetition has other names. |
//! | `saved_progress` | Saves with each epoch what a repetition must reproduce, and compares it. |
//! | `command` | Its part for one rank: the arguments, `variables`, `wrapper_changes` and `wrapper_handles`. |
//! | `wrapper_files`, `wrapper_paths` | Add the wrappers' changes, for a restore that has their images. |
//! | `outdated_copies` | Shows the published files once a rank learns that it resumes. |
//! | `races` | Gives a race between ranks to create a name the same winner. |
//! | `reset` | Returns the directories to their state at the resumed epoch. |

mod command;
mod divergence;
mod input_checksums;
mod input_copies;
mod job_changes;
mod lineage;
mod outdated_copies;
mod outside_copies;
mod outside_inputs;
mod outside_lookups;
mod outside_statuses;
mod races;
mod record;
mod recording;
mod reset;
mod saved_progress;
mod variables;
mod wrapper_changes;
mod wrapper_files;
mod wrapper_handles;
mod wrapper_paths;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Acquire;
use std::sync::{Mutex, MutexGuard};

use respare_output_client::page::INITIALIZATION_LABEL;
use respare_output_client::protocol::PathCall;
use respare_publisher::error::Result;
use respare_publisher::name::OutputName;
use respare_publisher::record::{Change, ChangeKind};
use respare_rank_ipc::process_tree::regions::is_program_process;
use respare_types::ranks::{GenerationPlan, SnapshotKind};
use respare_types::{Epoch, Rank};

pub use self::command::{CommandObserver, NameChange};
use self::input_checksums::PendingChecksums;
use self::outside_inputs::OutsideInputs;
pub use self::outside_inputs::is_input_report;
use self::record::{InitialRecord, InitialState};
use self::recording::Recording;
pub use self::saved_progress::SavedProgress;
use crate::client::Client;
use crate::location::LocatedCall;
use crate::path_calls::{is_change, is_write_open};
use crate::workspace::{Entry, Layer, Workspace};

/// How the call that is being served sees the lower layers.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum View {
    #[default]
    Current,
    Recording(Rank),
    Repeating(Rank),
    /// A repeated initialization that knows that it resumes sees the job's outputs, and its first inputs.
    Resuming,
}

#[derive(Default)]
pub struct Initialization {
    view: View,
    /// `None` for images, and without a shared file system, where the job changes no file.
    record: Option<InitialRecord>,
    /// Whether this generation starts fresh, and has yet to reach its first cut.
    is_recording: bool,
    /// Whether the latest cut is that first one.
    is_first_seal: bool,
    /// Whether this generation resumes an epoch, and has yet to reset its files.
    pub is_repeating: bool,
    recording: Mutex<Recording>,
    /// The names that a repeated initialization has created, and that the first one did not know.
    new_names: BTreeSet<OutputName>,
    /// Those that the reset can have made writable. It includes the names of other entries.
    changed_directories: BTreeSet<OutputName>,
    outside_inputs: OutsideInputs,
    pending_checksums: Option<PendingChecksums>,
    /// `None` until a repeated initialization needs them.
    lost_races: Option<races::LostRaces>,
    /// Whether the caller's rank has asked whether it resumes.
    has_queried_resume: bool,
    /// The file that the call reads, if the record has only a placeholder of it.
    unobserved_input: Option<OutputName>,
    /// The outside names that this worker has last sealed as removed, with that epoch.
    removed_names: BTreeMap<OutputName, Epoch>,
    wrapper_names: wrapper_files::WrapperNames,
    wrapper_paths: wrapper_paths::WrapperPaths,
    /// Whether a local rank may be restored without its wrapper running again.
    has_wrapper_images: bool,
    /// Whether the first initialization of the caller is likely to be repeated.
    may_repeat_caller: bool,
    /// Whether the caller's rank saves images.
    pub is_caller_imaged: bool,
    pub resumes_images: bool,
}

impl Initialization {
    /// Chooses the view for a call of a client's process, or without one for the agent's own lookups.
    pub fn select_view(&mut self, caller: Option<(&Client, u32)>) {
        self.unobserved_input = None;
        self.is_caller_imaged =
            caller.is_some_and(|(client, _)| self.resumes_images || client.uses_images());
        let client = caller.and_then(|(client, process_id)| {
            let is_imaged = client.unstaged_files.temporary_paths.is_imaged;
            (!is_imaged || client.rank_process_id != Some(process_id)).then_some(client)
        });
        if let Some(record) = &mut self.record {
            record.shows_wrapper_files =
                self.is_repeating && client.is_some_and(|it| it.command.is_restored);
        }
        self.has_wrapper_images |= client.is_some_and(|it| it.command.files.is_observed);
        self.may_repeat_caller = self.is_recording
            && caller.is_some_and(|(client, process_id)| {
                !client.unstaged_files.temporary_paths.may_use_images
                    || is_program_process(process_id as i32)
            });
        self.has_queried_resume = client.is_some_and(|it| it.page.has_queried_resume.load(Acquire));
        self.view = match client {
            Some(Client { rank, page, .. })
                if self.is_recording && page.label.load(Acquire) == INITIALIZATION_LABEL =>
            {
                View::Recording(*rank)
            }
            Some(Client { rank, .. }) if self.is_repeating && !self.has_queried_resume => {
                View::Repeating(*rank)
            }
            Some(client) if self.is_repeating && client.is_reinitializing() => View::Resuming,
            _ => View::Current,
        };
    }

    fn lock_recording(&self) -> MutexGuard<'_, Recording> {
        self.recording.lock().expect("only the output thread locks it")
    }
}

/// Returns whether `call` can read the content of its target.
fn is_read_call(call: &PathCall) -> bool {
    matches!(call, PathCall::Open { flags, .. }
        if *flags as i32 & (libc::O_WRONLY | libc::O_TRUNC | libc::O_PATH) == 0)
}

impl Workspace {
    pub fn start_initialization(&mut self, plan: &GenerationPlan) -> Result<()> {
        let resumes_images =
            plan.resume.is_some_and(|resume| resume.snapshot == SnapshotKind::Image);
        self.initialization.resumes_images = resumes_images;
        if self.is_shared_file_system && !resumes_images {
            let is_resumed = plan.resume.is_some();
            let record = match is_resumed {
                true => InitialRecord::find_latest(&self.directory)?,
                false => InitialRecord::new(&self.directory, plan.generation),
            };
            self.initialization = Initialization {
                record: Some(record),
                is_recording: !is_resumed,
                is_repeating: is_resumed,
                outside_inputs: OutsideInputs::start(),
                ..Initialization::default()
            };
        }
        Ok(())
    }

    /// Returns what the current call sees below the working copy of `name`, where `current` is now.
    pub fn apply_initial_view(
        &self,
        name: &OutputName,
        current: Option<Entry>,
    ) -> Result<Option<Entry>> {
        match (self.initialization.view, &self.initialization.record) {
            _ if name.is_root() || current.as_ref().is_some_and(Entry::is_special_file) => {}
            _ if self.initialization.unobserved_input.as_ref() == Some(name) => {}
            (View::Recording(_), _) => {
                self.initialization.lock_recording().add_lookup(name, current.as_ref());
            }
            (View::Repeating(_), Some(record)) => return record.find_entry(name, current),
            (View::Resuming, Some(record)) if record.is_input(name, current.as_ref())? => {
                // The reader of a published file gets a working copy, which the reset updates.
                let layer = current.as_ref().map(|entry| entry.layer);
                let entry = record.find_entry(name, current)?;
                return Ok(entry.map(|it| Entry { layer: layer.unwrap_or(it.layer), ..it }));
            }
            _ => {}
        }
        Ok(current)
    }

    /// Makes `children`, the names in all layers of `directory`, those that the current call sees.
    pub fn apply_initial_listing(
        &self,
        directory: &OutputName,
        children: &mut BTreeSet<OutputName>,
    ) -> Result<()> {
        match (self.initialization.view, &self.initialization.record) {
            (View::Recording(_), _) => {
                self.initialization.lock_recording().add_listing(directory, children);
            }
            (View::Repeating(_), Some(record)) => {
                let Some(mut listing) = record.read_listing(directory)? else {
                    if directory.is_outside() {
                        children.extend(record.list_changed_entries(directory)?);
                    }
                    return Ok(());
                };
                for child in std::mem::take(children) {
                    if self.find_staged(&child)?.is_some() || record.read_state(&child)?.is_some() {
                        listing.insert(child);
                    }
                }
                *children = listing;
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns whether the current call may see another entry at the outside `name` than the kernel.
    pub fn has_initial_view(&self, name: &OutputName) -> Result<bool> {
        match (self.initialization.view, &self.initialization.record) {
            (View::Repeating(_), Some(record)) => record.is_changed(name),
            _ => Ok(false),
        }
    }

    /// Records or checks a call of an initialization. Returns whether it must be located again.
    pub fn prepare_initial_call(&mut self, call: &PathCall, located: &LocatedCall) -> Result<bool> {
        let read_path = located.source.as_ref().or(is_read_call(call).then_some(&located.target));
        let read_path = read_path.and_then(|path| Some((path.location.get_name()?, &path.entry)));
        match (self.initialization.view, &self.initialization.record, read_path) {
            (View::Recording(_), _, Some((name, entry))) => {
                let lower = InitialState::from_entry(self.find_lower(name)?.as_ref());
                let mut recording = self.initialization.lock_recording();
                recording.add_read(name, located.source.is_some());
                if self.initialization.has_queried_resume
                    && let PathCall::Open { flags, .. } = call
                    && entry.is_some()
                    && lower.matches(entry.as_ref())
                {
                    recording.add_input(name, !is_write_open(*flags as i32));
                }
            }
            (View::Current, ..)
                if self.initialization.is_recording
                    && self.initialization.has_queried_resume
                    && is_change(call) =>
            {
                self.initialization.lock_recording().has_early_steps = true;
            }
            (View::Repeating(_), Some(record), Some((name, _)))
                if name.is_outside()
                    && matches!(record.read_state(name)?, Some(InitialState::Unobserved)) =>
            {
                self.initialization.unobserved_input = Some(name.clone());
                return Ok(true);
            }
            (view @ (View::Repeating(_) | View::Resuming), Some(record), Some((name, entry)))
                if entry.as_ref().is_none_or(|entry| entry.layer != Layer::Staged)
                    && (view != View::Resuming
                        || record.is_input(name, self.find_published(name)?.as_ref())?) =>
            {
                record.check_content(name, self.find_lower(name)?.as_ref())?;
            }
            (View::Resuming, Some(record), Some((name, _))) if is_read_call(call) => {
                record.check_changed_input(name, self.find_published(name)?.as_ref())?;
            }
            _ => {}
        }
        self.note_created_name(call, located).map(|()| false)
    }

    /// Returns whether an exclusive creation may succeed although the job has published its target.
    /// That concerns a rank that knows that it resumes, and so sees the published files.
    pub fn is_creation_repeatable(&self, LocatedCall { target, .. }: &LocatedCall) -> Result<bool> {
        let (Some(record), Some(name), Some(entry)) =
            (&self.initialization.record, target.location.get_name(), &target.entry)
        else {
            return Ok(false);
        };
        match record.read_state(name)? {
            Some(state) => Ok(matches!(state, InitialState::Absent)),
            // Publishing an entry changes the time of its directory.
            None => Ok(!entry.metadata.is_dir() && self.is_own_output(entry)?),
        }
    }

    /// Stores what local ranks have seen, if this is the first cut. Call it before the seal's round.
    pub fn save_initial_record(&mut self, uses_images: bool) -> Result<()> {
        if uses_images {
            self.initialization = Initialization::default();
        }
        if self.initialization.is_recording {
            self.save_wrapper_names()?;
            self.save_wrapper_paths()?;
        }
        let is_recording = std::mem::take(&mut self.initialization.is_recording);
        self.initialization.is_first_seal = is_recording;
        let recording = std::mem::take(&mut *self.initialization.lock_recording());
        let Some(record) = &self.initialization.record else { return Ok(()) };
        if is_recording {
            self.initialization.outside_inputs.save_list(record, self.worker_index)?;
            let uncopied_inputs = recording.save(self, record)?;
            self.initialization.pending_checksums = PendingChecksums::start(uncopied_inputs)?;
        }
        self.initialization.pending_checksums.iter().try_for_each(|it| it.save_results(record))
    }

    /// Keeps the originals that `changes`, which are not published yet, are the first to overwrite.
    pub fn preserve_initial_entries(
        &mut self,
        changes: &[Change],
        epoch: Epoch,
        published_epoch: Epoch,
    ) -> Result<()> {
        let Some(record) = &self.initialization.record else { return Ok(()) };
        let removed_names = &mut self.initialization.removed_names;
        for (name, _) in removed_names.iter().filter(|&(_, &epoch)| epoch <= published_epoch) {
            record.forget_outside_name(name)?;
        }
        removed_names.retain(|_, epoch| *epoch > published_epoch);
        for Change { name, kind, .. } in changes.iter().filter(|change| change.name.is_outside()) {
            match kind {
                ChangeKind::Remove { .. } => removed_names.insert(name.clone(), epoch),
                _ => removed_names.remove(name),
            };
        }
        let mut has_preserved = false;
        for change @ Change { name, .. } in changes {
            has_preserved |= record.add_change(change, self.initialization.is_first_seal)?;
            record.add_private_input(name, || self.find_lower(name))?;
            has_preserved |= record.preserve_entry(name, || self.find_lower(name))?;
            if self.initialization.has_wrapper_images {
                has_preserved |= record.preserve_wrapped_entry(name, || self.find_lower(name))?;
            }
        }
        if has_preserved { record.sync() } else { Ok(()) }
    }
}
