//! Decides how much of an epoch to publish after its job has stopped. The user may have prepared the
//! files for the next job meanwhile, knowing only those that were visible.
//!
//! | The user has | Result |
//! |---|---|
//! | removed a file that the epoch has yet to change, or all files that it has published | Nothing more is published. |
//! | removed only files to which the epoch appends, and kept another that it changes | These appends are skipped, and the files that the epoch would remove stay. |
//! | copied the job's directory and the epoch changes outside names, or moved them with it | Nothing more is published. |
//! | copied that directory without modification times, and the epoch overwrites or removes a file | Nothing more is published. |
//! | changed such a file | That file stays, and so do those that the epoch would remove, which it may name. |

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use respare_types::Epoch;

use crate::change_writer::ChangeWriter;
use crate::copied_publication::{
    has_lost_times, is_extended_by_change, mark_legacy_copy, restore_sealed_attributes,
};
use crate::directory::{OutputDirectory, get_staging_path, is_absent};
use crate::error::{IoContext, OutputError, Result};
use crate::journal::{EventKind, Journal};
use crate::late_conflict::record_late_conflict;
use crate::name::OutputName;
use crate::order::{self, order_changes};
use crate::other_writers::report_conflict;
use crate::progress::{Progress, find_step_mount};
use crate::record::{Change, ChangeKind};
use crate::replay::Replay;
use crate::revision::Revision;

const REMOVAL_CAUSE: &str = "was removed from outside";
const TIME_RESET_CAUSE: &str =
    "was copied without its modification time, and may not be the file of";

/// Returns the path of the marker that keeps every later command from completing `epoch`.
pub(crate) fn get_abandonment_path(directory: &OutputDirectory, epoch: Epoch) -> PathBuf {
    directory.staging.join(format!("abandoned-{epoch}"))
}

/// Returns the directory within which paths can have another meaning, now that the job's directory is no
/// longer at `previous_path`. After a copy, every path outside is the original's.
fn find_moved_tree(directory: &OutputDirectory, previous_path: &Path) -> Result<PathBuf> {
    // A copy on another file system can have the same inode number.
    if directory.find_original(&directory.staging)?.is_some()
        || !is_absent(&get_staging_path(previous_path, directory.job_id))
    {
        return Ok("/".into());
    }
    let root = &directory.state_root;
    let current_path = root.canonicalize().context("resolve", root)?;
    let ancestors = previous_path.ancestors().take_while(|path| !current_path.starts_with(path));
    Ok(ancestors.last().unwrap_or(previous_path).into())
}

/// Abandons `epoch`, and returns `true`, if it needs outside paths that a move or a copy of the job's directory
/// can have affected. Call it before the publishing lock is taken, which can replace an outside file.
pub(crate) fn abandon_relocated_epoch(
    directory: &OutputDirectory,
    epoch: Epoch,
    changes: &[Change],
    journal: &Journal,
) -> Result<bool> {
    let outside_names = changes.iter().map(|it| &it.name).filter(|name| name.is_outside());
    let mut paths = Vec::from_iter(outside_names.map(|name| name.as_path().to_owned()));
    paths.extend(directory.list_remote_stagings()?);
    if paths.is_empty() {
        return Ok(false);
    }
    mark_legacy_copy(directory, changes)?;
    let Some(previous_path) = directory.find_previous_path(&directory.staging)? else {
        return Ok(false);
    };
    let moved_tree = find_moved_tree(directory, &previous_path)?;
    let Some(path) = paths.iter().find(|path| path.starts_with(&moved_tree)) else {
        return Ok(false);
    };
    let cause = format!(
        "{} was copied or moved from {}, and epoch {epoch} of its job {} changes the outside path {}",
        directory.state_root.display(),
        previous_path.display(),
        directory.job_id,
        path.display()
    );
    // Only a replay can stop at any step.
    if Replay::create(changes, journal).is_none() {
        return Err(OutputError::Other(cause));
    }
    directory.create_marker(path, &get_abandonment_path(directory, epoch))?;
    tracing::warn!("{cause}, so the rest of that epoch stays unpublished");
    Ok(true)
}

/// The last change of a step's name, and the regular file that the step leaves, if any.
type StepResult<'a> = (&'a Change, Option<Revision>);

fn list_steps<'a>(changes: &'a [Change], replay: Option<&Replay<'a>>) -> Vec<StepResult<'a>> {
    let convert_step = |step| match step {
        order::Step::Apply(change) => (change, Revision::from_change(&change.kind)),
        order::Step::RemoveOldFile(change) => (change, None),
    };
    match replay {
        Some(replay) => {
            replay.steps.iter().map(|step| (step.change, step.get_revision())).collect()
        }
        None => order_changes(changes).into_iter().map(convert_step).collect(),
    }
}

/// Returns whether `change` only adds bytes at the end of a file.
fn is_pure_append(Change { name, kind, history, .. }: &Change, journal: &Journal) -> bool {
    let is_log = || {
        let mut events = journal.events.iter().filter(|event| event.name == *name);
        // The epoch that closes a file of an earlier one can complete a restart, and update its pointer.
        let is_completed = history.get_completion().is_some()
            && !events
                .clone()
                .min_by_key(|event| event.position)
                .is_some_and(|event| matches!(event.kind, EventKind::Open(_)));
        !journal.has_overflowed
            && !is_completed
            && !events.any(|event| {
                matches!(event.kind, EventKind::Overwrite { .. } | EventKind::UnsavedOverwrite)
            })
    };
    // The first extent starts with the old bytes of its block, so the extents do not show that those are kept.
    matches!(kind, ChangeKind::Patch { content, previous_length, length, .. }
        if length >= previous_length
            && content.iterate_ranges().all(|range| range.end > *previous_length)
            && (history.is_appended || length > previous_length && is_log()))
}

impl<'a> ChangeWriter<'a> {
    /// Returns whether `change` appends to a file that the user has removed since the job stopped.
    pub(crate) fn is_skipped_append(&self, change: &Change) -> bool {
        self.kept_names.contains(&change.name) && matches!(change.kind, ChangeKind::Patch { .. })
    }

    /// Returns whether to publish the rest of `epoch`.
    pub(crate) fn prepare_late_publication(
        &mut self,
        epoch: Epoch,
        changes: &'a [Change],
        journal: &Journal,
        replay: Option<&Replay<'a>>,
    ) -> Result<bool> {
        let has_lost_times = has_lost_times(self.directory, changes)?;
        let progress = Progress::read(self.directory, epoch)?;
        let (mut applied, mut pending, mut lagging_mounts) =
            (Vec::new(), Vec::new(), HashSet::new());
        for (index, step) in list_steps(changes, replay).into_iter().enumerate() {
            let path = self.directory.get_published_path(&step.0.name);
            if progress.is_applied(index, &path)? {
                applied.push(step);
            } else {
                let may_be_applied = index == progress.start_index
                    || index < progress.start_index
                        && lagging_mounts.insert(find_step_mount(&path)?);
                pending.push((step, may_be_applied));
            }
        }
        // After a power loss, another file system can be several steps behind the marker.
        let mut applied_files = HashMap::<_, Vec<_>>::new();
        for (change, file) in &applied {
            applied_files.entry(&change.name).or_default().extend(*file);
        }
        let mut applied =
            HashMap::<_, _>::from_iter(applied.iter().map(|(change, file)| (&change.name, *file)));
        let (mut visited_names, mut present_names, mut conflicting_name) =
            (HashSet::new(), Vec::new(), None);
        let (mut has_applied_file, mut has_kept_file, mut removed_logs) =
            (false, false, Vec::new());
        for &((change @ Change { name, history, .. }, file), may_be_applied) in &pending {
            if !visited_names.insert(name) {
                continue;
            }
            let applied_file = applied.remove(name);
            let Some(metadata) = self.directory.find_published_metadata(name)? else {
                let has_predecessor = history.predecessors.iter().any(Option::is_some)
                    && replay.is_none_or(|replay| !replay.absent_names.contains(name));
                // After release 0.3.0, any step may have been applied.
                let may_be_removed = may_be_applied && file.is_none()
                    || self.is_legacy
                    || self.has_replaced_ancestor(name)
                    || may_be_applied && self.directory.has_retained_file(name)?;
                if applied_file.map_or(has_predecessor, |file| file.is_some()) && !may_be_removed {
                    if !is_pure_append(change, journal) {
                        return self.abandon_epoch(epoch, name, REMOVAL_CAUSE);
                    }
                    removed_logs.push(name);
                }
                continue;
            };
            has_kept_file |= metadata.is_file()
                && history.predecessors.iter().flatten().any(|it| it.matches(&metadata));
            has_applied_file |= applied_file.flatten().is_some();
            let own_files = applied_files.get(name).into_iter().flatten().copied().chain(file);
            let is_own = own_files.clone().any(|file| file.matches(&metadata))
                || self.lock.is_interrupted(name)?;
            if !is_own && has_lost_times && !metadata.is_dir() {
                let revisions = own_files.chain(history.predecessors.into_iter().flatten());
                if is_extended_by_change(self.directory, change, &metadata, revisions)? {
                    self.add_revision(name, Revision::from_metadata(&metadata));
                } else if !self.is_known_file(name, &metadata)? {
                    return self.abandon_epoch(epoch, name, TIME_RESET_CAUSE);
                }
            }
            if !is_own && self.is_user_entry(change, &metadata, replay)? {
                conflicting_name = Some(name);
            }
            present_names.extend(matches!(change.kind, ChangeKind::Remove { .. }).then_some(name));
        }
        applied.retain(|_, file| file.is_some());
        for name in applied.keys() {
            has_applied_file =
                has_applied_file || self.directory.find_published_metadata(name)?.is_some();
        }
        if let Some(name) =
            applied.keys().min().filter(|_| !has_applied_file && !pending.is_empty())
        {
            return self.abandon_epoch(epoch, name, REMOVAL_CAUSE);
        }
        // Without any other file, the user may have removed all output.
        if let Some(name) = removed_logs.first().filter(|_| !has_applied_file && !has_kept_file) {
            return self.abandon_epoch(epoch, name, REMOVAL_CAUSE);
        }
        // The removed file can be the successor of one that the epoch removes.
        let conflicting_name = conflicting_name.or(removed_logs.first().copied());
        if let Some(name) = conflicting_name {
            let error = report_conflict(&self.directory.get_published_path(name));
            record_late_conflict(self.lock, &error)?;
        }
        for name in removed_logs {
            tracing::warn!(
                "{} {REMOVAL_CAUSE} job {}, so what its epoch {epoch} appends to that file stays unpublished, below {}",
                self.directory.get_published_path(name).display(),
                self.directory.job_id,
                self.directory.state_root.display()
            );
            self.kept_names.insert(name);
        }
        if has_lost_times {
            restore_sealed_attributes(self.directory, changes, journal)?;
        }
        if conflicting_name.is_some() && !present_names.is_empty() {
            tracing::warn!(
                "another process has changed a file of epoch {epoch}, so \"{}\" and the other files that the program has removed in that epoch stay",
                present_names[0]
            );
            self.kept_names.extend(present_names);
        }
        tracing::info!(
            "completing the publication of epoch {epoch} of job {}",
            self.directory.job_id
        );
        Ok(true)
    }

    /// Returns whether another process has made the published entry of `change`, which has `metadata`.
    fn is_user_entry(
        &self,
        change: &Change,
        metadata: &std::fs::Metadata,
        replay: Option<&Replay>,
    ) -> Result<bool> {
        if metadata.is_file() {
            // An empty flag file names no other.
            return Ok(metadata.len() > 0 && !self.may_overwrite(change, metadata)?);
        }
        let path = self.directory.get_published_path(&change.name);
        let mut steps = replay.into_iter().flat_map(|replay| &replay.steps);
        Ok(self.is_superseded(&change.name)?
            && !steps
                .any(|step| *step.version.name == change.name && step.is_published_link(&path)))
    }

    /// A step that gives a directory's name to a file removes the entries of that directory early.
    fn has_replaced_ancestor(&self, name: &OutputName) -> bool {
        std::iter::successors(name.get_parent(), OutputName::get_parent)
            .any(|ancestor| self.revisions.get(&ancestor).is_some_and(|it| it.is_replaced_by_file))
    }

    fn abandon_epoch(&self, epoch: Epoch, name: &OutputName, cause: &str) -> Result<bool> {
        self.lock.write_marker(name.as_path(), &get_abandonment_path(self.directory, epoch))?;
        tracing::warn!(
            "{} {cause} job {}, so the rest of its epoch {epoch} stays unpublished, below {}",
            self.directory.get_published_path(name).display(),
            self.directory.job_id,
            self.directory.state_root.display()
        );
        Ok(false)
    }
}
