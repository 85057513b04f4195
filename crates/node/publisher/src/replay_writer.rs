//! Applies the steps of an epoch. A successor repeats one step at most, and those that a power loss has undone.

use std::collections::{HashMap, HashSet};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use respare_types::Epoch;

use crate::change_writer::ChangeWriter;
use crate::directory::read_marker;
use crate::error::Result;
use crate::name::OutputName;
use crate::order::{self, FileTime, History, order_changes};
use crate::progress::{Progress, find_step_mount};
use crate::record::{Change, ChangeKind};
use crate::remote::MountId;
use crate::replay::{Replay, Step};
use crate::revision::{Revision, is_same_time};
use crate::version_content::VersionContent;

impl<'a> ChangeWriter<'a> {
    /// Returns the mount of `path`, which the step with `index` is about to change.
    fn begin_step(
        &mut self,
        progress: &mut Progress,
        index: usize,
        path: &Path,
        is_intermediate: bool,
    ) -> Result<MountId> {
        let mount = find_step_mount(path)?;
        let prepare_unsynced_step = || progress.prepare_unsynced_step(self.lock, mount, index);
        self.durability.begin_step(mount, is_intermediate, prepare_unsynced_step)?;
        self.lock.begin_step(progress.epoch, index, path.into());
        Ok(mount)
    }

    fn finish_step(&mut self, progress: &Progress, mount: MountId, index: usize) -> Result<()> {
        self.durability.sync_if_remote()?;
        self.durability.add_directory(self.directory.staging.clone());
        progress.finish_step(self.lock, mount, index)?;
        self.lock.finish_step()
    }

    /// Publishes an epoch that has no replay.
    pub(crate) fn apply_last_versions(&mut self, epoch: Epoch, changes: &[Change]) -> Result<()> {
        tracing::info!("publishing only the last version of each file in epoch {epoch}");
        let steps = order_changes(changes).into_iter().enumerate();
        let mut progress = Progress::read(self.directory, epoch)?;
        for (index, step) in steps.skip(progress.start_index) {
            let (order::Step::Apply(change) | order::Step::RemoveOldFile(change)) = step;
            let path = self.directory.get_published_path(&change.name);
            let mount = self.begin_step(&mut progress, index, &path, false)?;
            match step {
                _ if self.is_skipped_append(change) => {}
                order::Step::Apply(_) => {
                    self.apply_change(change).and_then(|()| self.publish_holes(change))?
                }
                order::Step::RemoveOldFile(_) => self.remove_old_file(change)?,
            }
            self.finish_step(&progress, mount, index)?;
        }
        Ok(())
    }

    pub(crate) fn apply_replay(&mut self, epoch: Epoch, replay: &Replay<'a>) -> Result<()> {
        let mut progress = Progress::read(self.directory, epoch)?;
        let mut prepared_paths = std::mem::take(&mut self.prepared_paths);
        let mut previous_steps = HashMap::new();
        let mut applied_steps = HashMap::<_, Vec<_>>::new();
        // The names of all applied steps, and of other writers' files.
        let (mut visited_names, mut foreign_names) = (HashSet::new(), HashSet::new());
        for (index, step) in replay.steps.iter().enumerate() {
            let name = step.version.name;
            let previous = previous_steps.insert(name, step);
            let path = self.directory.get_published_path(name);
            if progress.is_applied(index, &path)? {
                applied_steps.entry(name).or_default().push(step);
                continue;
            }
            self.previous_step = previous.copied();
            let is_first_visit = visited_names.insert(name);
            self.may_be_repeated &= is_first_visit;
            let is_patch = matches!(step.end, Some(ChangeKind::Patch { .. }));
            let mut base = previous.filter(|previous| step.extends(previous));
            let is_only_step = previous.is_none() && step.version.is_final;
            self.is_own_entry = false;
            let mount = self.begin_step(&mut progress, index, &path, !step.version.is_final)?;
            if is_first_visit && !is_only_step {
                if let Some(base) = base {
                    self.repair_version(replay, base, base.get_length().min(step.get_length()))?;
                }
                let metadata = self.directory.find_published_metadata(name)?;
                // After a power loss, another file system can be several steps behind the marker.
                let found_time =
                    metadata.as_ref().map(|file| Revision::from_metadata(file).modified);
                let is_found = |it: &&Step| found_time.is_some_and(|time| it.has_time(time));
                let mut name_steps = applied_steps.get(name).into_iter().flatten().copied();
                let outdated_step = name_steps
                    .find(is_found)
                    .filter(|_| !previous.iter().chain([&step]).any(is_found));
                base = base.filter(|_| outdated_step.is_none());
                let own_steps = || previous.into_iter().chain([step]).chain(outdated_step);
                // An earlier holder can have stopped between two patches of one step, or have lost
                // bytes that its host had not synced.
                let revision = metadata
                    .as_ref()
                    .filter(|_| self.lock.may_repeat_changes)
                    .map(Revision::from_metadata);
                // The job cannot give another user's file the time of a step.
                let has_edit = metadata
                    .as_ref()
                    .map_or(Ok(None), |file| self.directory.has_foreign_edit(name, file))?;
                if let Some(revision) = revision.filter(|found| {
                    has_edit == Some(false) || own_steps().any(|it| it.has_time(found.modified))
                }) {
                    self.add_revision(name, revision);
                }
                let length = metadata.map(|metadata| metadata.len());
                base = base.filter(|base| length >= Some(base.get_length().min(step.get_length())));
                // An interrupted patch has the time of its publication, and a symbolic link can have it.
                let is_own = is_patch
                    || self.lock.is_interrupted(name)?
                    || own_steps().any(|it| it.is_published_link(&path));
                if !is_own && self.is_superseded(name)? {
                    foreign_names.insert(name);
                }
            }
            self.is_own_entry = !is_only_step;
            if foreign_names.contains(name) || self.is_skipped_append(step.change) {
                continue;
            }
            if step.version.is_final && base.is_none() && (previous.is_none() || !step.has_base()) {
                self.prepared_paths.extend(prepared_paths.remove_entry(name));
                self.apply_change(step.change)?;
            } else {
                self.apply_version(replay, step, base, previous.is_none())?;
            }
            if is_first_visit && base.is_some() {
                self.repair_version(replay, step, u64::MAX)?;
            }
            if step.version.is_final {
                self.publish_holes(step.change)?;
            }
            self.finish_step(&progress, mount, index)?;
        }
        self.prepared_paths.extend(prepared_paths);
        Ok(())
    }

    /// Restores the bytes of the applied `step` that an earlier holder's host has lost, if the file is
    /// shorter than `length_limit`. Only the job gives a file the time of that step.
    fn repair_version(
        &self,
        replay: &Replay<'a>,
        step: &Step<'a>,
        length_limit: u64,
    ) -> Result<()> {
        let name = step.version.name;
        let metadata = self.directory.find_published_metadata(name)?;
        let metadata = metadata.filter(|file| file.is_file() && file.len() < length_limit);
        let Some((metadata, content)) = metadata.zip(self.get_version_content(replay, step)) else {
            return Ok(());
        };
        if !step.has_time(Revision::from_metadata(&metadata).modified) {
            return Ok(());
        }
        let synced_length = match step.end {
            Some(ChangeKind::Patch { previous_length, .. }) => *previous_length,
            _ => 0,
        };
        content.create_patches(None, synced_length, |patch| {
            patch.get_content().map_or(Ok(()), |content| self.restore_extents(name, content))
        })
    }

    fn get_version_content<'b>(
        &self,
        replay: &'b Replay<'a>,
        step: &Step<'a>,
    ) -> Option<VersionContent<'b>> {
        let lifetime = &replay.lifetimes[step.version.lifetime_index?];
        VersionContent::new(self.directory, step, &lifetime.overwrites)
    }

    pub(crate) fn add_revision(&mut self, name: &'a OutputName, revision: Revision) {
        self.revisions.entry(name).or_default().add(revision);
    }

    /// Makes the version of `step` from `base`, the published version of the same file, if any.
    fn apply_version(
        &mut self,
        replay: &Replay<'a>,
        step: &Step<'a>,
        base: Option<&Step<'a>>,
        is_first: bool,
    ) -> Result<()> {
        // Only the first step meets the file to which another writer may have appended.
        let history = if is_first { step.change.history } else { History::default() };
        let content = self.get_version_content(replay, step);
        let name = step.version.name;
        let base_attributes = step.change.base_attributes;
        // The entry can have another name at the end of the epoch.
        let last_change = step.end.and_then(|end| replay.find_change(end));
        let extended_attributes = last_change
            .or((!step.change.history.is_unlinked).then_some(step.change))
            .and_then(|change| change.extended_attributes.as_ref());
        let mut apply = |kind| {
            Revision::from_change(&kind).into_iter().for_each(|it| self.add_revision(name, it));
            self.apply_change(&Change {
                base_attributes,
                extended_attributes: extended_attributes.cloned(),
                ..Change::new(name.clone(), kind, history, None)
            })
        };
        match (content, base, step.end) {
            (Some(content), Some(base), _) => {
                content.create_patches(Some(base.version_index), base.get_length(), apply)
            }
            (Some(content), None, Some(ChangeKind::Patch { previous_length, .. })) => {
                content.create_patches(None, *previous_length, apply)
            }
            (Some(content), ..) if step.is_partial => apply(content.create_replacement()?),
            (.., Some(end)) => apply(end.clone()),
            (.., None) => apply(ChangeKind::Remove { needs_tombstone: false }),
        }
    }
}

impl Step<'_> {
    /// Returns whether this step patches the file that `previous`, the last one of its name, has made.
    /// A complete file is a link to its sealed content, which must not change.
    fn extends(&self, previous: &Self) -> bool {
        let is_patch = matches!(self.end, Some(ChangeKind::Patch { .. }));
        let has_content = previous.get_length() > 0 || self.change.history.is_appended;
        previous.version.lifetime_index == self.version.lifetime_index
            && (is_patch || previous.is_partial && has_content)
    }

    /// Returns the revision that this step creates, if that is a regular file.
    pub(crate) fn get_revision(&self) -> Option<Revision> {
        let modified = self.get_attributes()?.modified.unwrap_or_default();
        Some(Revision { length: self.get_length(), modified, is_own: true })
    }

    fn has_time(&self, stored: FileTime) -> bool {
        self.get_attributes()
            .and_then(|it| it.modified)
            .is_some_and(|time| is_same_time(stored, time))
    }

    /// Returns whether this step makes the symbolic link that is at `path`.
    pub(crate) fn is_published_link(&self, path: &Path) -> bool {
        matches!(self.end, Some(ChangeKind::MakeSymbolicLink { target })
            if read_marker(path).is_ok_and(|link| link.is_some_and(|it| it.as_os_str().as_bytes() == target)))
    }

    /// Returns whether the sealed change expects the file that was published before the epoch.
    fn has_base(&self) -> bool {
        matches!(self.end, Some(ChangeKind::Patch { .. }))
            || self.change.history.base_length.is_some()
    }
}
