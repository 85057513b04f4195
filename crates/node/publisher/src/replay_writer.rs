//! Applies the steps of an epoch. A successor repeats one step at most, and those that a power loss has undone.

pub(crate) mod removed_logs;

use std::collections::{HashMap, HashSet};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use respare_types::Epoch;

use crate::change_writer::ChangeWriter;
use crate::directory::{read_marker, remove_file_if_present};
use crate::error::Result;
use crate::name::OutputName;
use crate::order::{self, FileTime, History, order_changes};
use crate::progress::{Progress, find_step_mount};
use crate::published_renames::{RenameSources, Tree};
use crate::record::{Change, ChangeKind};
use crate::remote::MountId;
use crate::replay::{Replay, Step};
use crate::revision::{Revision, is_same_time};
use crate::version_content::VersionContent;
use crate::working_copies::SealedLinks;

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

    /// Updates `tree`, the last one that has appeared at once, before the step with `index`. `find_tree` returns
    /// the one that begins there, and `publish` makes it appear. Returns whether the step belongs to it.
    fn advance_tree(
        &mut self,
        progress: &mut Progress,
        (index, path): (usize, &Path),
        tree: &mut Option<Tree<'a>>,
        find_tree: impl FnOnce() -> Option<(Tree<'a>, bool)>,
        publish: impl FnOnce(&mut Self, &Tree<'a>) -> Result<bool>,
    ) -> Result<bool> {
        if tree.is_none()
            && let Some((new_tree, is_intermediate)) = find_tree()
        {
            let is_published = if progress.is_applied(index, path)? {
                self.lock.is_tree_published(progress.epoch, index)?
            } else {
                self.begin_step(progress, index, path, is_intermediate)?;
                publish(self, &new_tree)?
            };
            *tree = is_published.then_some(new_tree);
        }
        Ok(tree.as_ref().is_some_and(|tree| tree.contains(index)))
    }

    /// Removes what no successor needs once the step with `index` is recorded.
    fn release_step(
        &mut self,
        epoch: Epoch,
        index: usize,
        links: &SealedLinks,
        tree: &mut Option<Tree>,
    ) -> Result<()> {
        if let Some(tree) = tree.take_if(|tree| tree.get_indexes().last() == Some(&index)) {
            self.lock.remove_tree_record(epoch, tree.get_indexes()[0])?;
        }
        self.release_links(links, index)
    }

    /// Publishes an epoch that has no replay.
    pub(crate) fn apply_last_versions(
        &mut self,
        epoch: Epoch,
        changes: &'a [Change],
    ) -> Result<()> {
        tracing::info!("publishing only the last version of each file in epoch {epoch}");
        let (steps, rename_sources) = (order_changes(changes), RenameSources::new(changes));
        let get_change = |index: usize| {
            let (order::Step::Apply(change) | order::Step::RemoveOldFile(change)) = steps[index];
            change
        };
        let get_entry = |index: usize| {
            Some(&get_change(index).kind).filter(|_| matches!(steps[index], order::Step::Apply(_)))
        };
        let uses =
            (0..steps.len()).filter_map(|it| Some((it, &get_change(it).name, get_entry(it)?)));
        let (links, mut tree) = (SealedLinks::new(uses), None);
        let mut progress = Progress::read(self.directory, epoch)?;
        for (index, &step) in steps.iter().enumerate() {
            let change = get_change(index);
            let path = self.directory.get_published_path(&change.name);
            let find_tree = || {
                let get_ticket =
                    |index| get_change(index).history.get_completion().map(|it| it.ticket);
                let indexes = (index..steps.len()).take_while(|&it| {
                    get_ticket(it) == get_ticket(index)
                        && get_entry(it)
                            .is_some_and(|kind| !matches!(kind, ChangeKind::Remove { .. }))
                });
                Some((
                    Tree::find(index, indexes.map(|it| (&get_change(it).name, get_entry(it))))?,
                    false,
                ))
            };
            let add_entry = |this: &Self, index, path: &Path| {
                let change = get_change(index);
                this.add_tree_entry(
                    change,
                    this.prepared_paths.get(&change.name).map(AsRef::as_ref),
                    path,
                )
            };
            let publish = |this: &mut Self, tree: &Tree<'a>| {
                this.publish_tree(epoch, tree, |index| &get_change(index).name, add_entry)
            };
            let is_in_tree =
                self.advance_tree(&mut progress, (index, &path), &mut tree, find_tree, publish)?;
            if index >= progress.start_index {
                let mount = self.begin_step(&mut progress, index, &path, false)?;
                match step {
                    _ if self.is_skipped_append(change) => {}
                    order::Step::Apply(_) if is_in_tree => self.complete_tree_entry(change)?,
                    order::Step::Apply(_)
                        if self.prepare_last_rename(&rename_sources, change)? => {}
                    order::Step::Apply(_) => {
                        self.apply_change(change).and_then(|()| self.publish_holes(change))?
                    }
                    order::Step::RemoveOldFile(_) => self.remove_old_file(change)?,
                }
                self.finish_step(&progress, mount, index)?;
            }
            self.release_step(epoch, index, &links, &mut tree)?;
        }
        Ok(())
    }

    /// Creates `path`, in a tree that is not published yet, as the version of `step`.
    fn add_tree_version(
        &self,
        replay: &Replay<'a>,
        step: &Step<'a>,
        prepared: Option<&Path>,
        path: &Path,
    ) -> Result<()> {
        if !step.is_partial && self.link_renamed_file(replay, step, path)? {
            return Ok(());
        } else if step.version.is_final {
            return self.add_tree_entry(step.change, prepared, path);
        }
        let kind = match self.get_version_content(replay, step).filter(|_| step.is_partial) {
            Some(content) => content.create_replacement()?,
            None => step.end.expect("a tree has no removal").clone(),
        };
        self.add_tree_entry(&step.create_change(replay, kind, History::default()), None, path)
    }

    /// Applies `step` if it belongs to a rename that keeps the published inode, or prepares that. Returns
    /// whether nothing else is to be done.
    fn apply_linked_rename(
        &mut self,
        replay: &Replay<'a>,
        step: &Step<'a>,
        path: &Path,
    ) -> Result<bool> {
        let name = step.version.name;
        if step.peer_name.is_none() || self.kept_names.contains(name) {
            return Ok(false);
        }
        let is_linked = self.is_linked_to_peer(step)?;
        if step.end.is_none() {
            // The new name has all that another process has written, so this loses nothing.
            if is_linked {
                self.change_directory(&name.get_parent().unwrap_or_default())?;
                self.lock.remove_entry(path)?;
            }
            return Ok(false);
        }
        let Some(ChangeKind::Replace { .. }) = step.end else {
            return Ok(false);
        };
        let link = self.lock.generate_temporary_path(path)?;
        if !is_linked
            && self.link_renamed_file(replay, step, &link)?
            && let Some(prepared) = self.prepared_paths.insert(name, link)
        {
            remove_file_if_present(&prepared)?;
        }
        Ok(is_linked)
    }

    pub(crate) fn apply_replay(&mut self, epoch: Epoch, replay: &Replay<'a>) -> Result<()> {
        let mut progress = Progress::read(self.directory, epoch)?;
        let mut prepared_paths = std::mem::take(&mut self.prepared_paths);
        let mut previous_steps = HashMap::new();
        let mut applied_steps = HashMap::<_, Vec<_>>::new();
        // The names of all applied steps, and of other writers' files.
        let (mut visited_names, mut foreign_names) = (HashSet::new(), HashSet::new());
        let steps = &replay.steps;
        // The source of a rename is a link of the sealed file too, until the next step.
        let uses = steps.iter().enumerate().filter_map(|(index, step)| {
            let has_source =
                steps.get(index + 1).is_some_and(|it| it.peer_name == Some(step.version.name));
            Some((index + usize::from(has_source), step.version.name, step.end?))
        });
        let (links, mut tree) = (SealedLinks::new(uses), None);
        for (index, step) in steps.iter().enumerate() {
            let name = step.version.name;
            let previous = previous_steps.insert(name, step);
            let path = self.directory.get_published_path(name);
            let find_tree = || {
                let get_call = |step: &Step| (step.version.position, step.version.process);
                let call_steps =
                    steps[index..].iter().take_while(|it| get_call(it) == get_call(step));
                Some((
                    Tree::find(index, call_steps.map(|it| (it.version.name, it.end)))?,
                    !step.version.is_final,
                ))
            };
            let add_entry = |this: &Self, index: usize, path: &Path| {
                let prepared = prepared_paths.get(steps[index].version.name).map(AsRef::as_ref);
                this.add_tree_version(replay, &steps[index], prepared, path)
            };
            let publish = |this: &mut Self, tree: &Tree<'a>| {
                this.publish_tree(epoch, tree, |index| steps[index].version.name, add_entry)
            };
            let is_in_tree =
                self.advance_tree(&mut progress, (index, &path), &mut tree, find_tree, publish)?;
            if step.version.is_final {
                self.prepared_paths.extend(prepared_paths.remove_entry(name));
            }
            let is_applied = progress.is_applied(index, &path)?;
            if is_applied || is_in_tree {
                if !is_applied {
                    self.previous_step = None;
                    let mount =
                        self.begin_step(&mut progress, index, &path, !step.version.is_final)?;
                    self.complete_tree_version(replay, step)?;
                    self.finish_step(&progress, mount, index)?;
                }
                applied_steps.entry(name).or_default().push(step);
                self.release_step(epoch, index, &links, &mut tree)?;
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
            if !self.is_skipped_append(step.change)
                && self.apply_to_removed_log(epoch, replay, step)?
            {
                self.finish_step(&progress, mount, index)?;
                self.release_step(epoch, index, &links, &mut tree)?;
                continue;
            }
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
            let is_whole =
                step.version.is_final && base.is_none() && (previous.is_none() || !step.has_base());
            if !is_whole && let Some(prepared) = self.prepared_paths.remove(name) {
                remove_file_if_present(&prepared)?;
            }
            // The other steps of the name have no bearing on this one, which is then written in place.
            let is_unlinked = self.revisions[name].is_unlinked;
            let is_attached = base.is_none() && self.is_attached_rewrite(replay, step)?;
            self.revisions.entry(name).or_default().is_unlinked &= !is_attached;
            if self.apply_linked_rename(replay, step, &path)? {
                step.get_revision().into_iter().for_each(|it| self.add_revision(name, it));
            } else if is_whole {
                self.apply_change(step.change)?;
            } else {
                self.apply_version(replay, step, base, previous.is_none())?;
            }
            self.revisions.entry(name).or_default().is_unlinked = is_unlinked;
            // The next step, and its successor, know the linked file by the attributes of this version.
            if step.is_partial && self.is_linked_to_peer(step)? {
                self.apply_version(replay, step, Some(step), false)?;
            }
            if is_first_visit && base.is_some() {
                self.repair_version(replay, step, u64::MAX)?;
            }
            if step.version.is_final {
                self.publish_holes(step.change)?;
            }
            self.finish_step(&progress, mount, index)?;
            self.release_step(epoch, index, &links, &mut tree)?;
        }
        self.prepared_paths.extend(prepared_paths);
        Ok(())
    }

    /// Does the rest of `step`, whose version has appeared with its tree.
    fn complete_tree_version(&mut self, replay: &Replay<'a>, step: &Step<'a>) -> Result<()> {
        step.get_revision().into_iter().for_each(|it| self.add_revision(step.version.name, it));
        match step.end {
            Some(kind) if !step.version.is_final && kind.get_content().is_none() => self
                .complete_tree_entry(&step.create_change(replay, kind.clone(), History::default())),
            _ if step.version.is_final => self.complete_tree_entry(step.change),
            _ => Ok(()),
        }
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

    pub(crate) fn get_version_content<'b>(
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
        let attached_length = is_first.then(|| self.find_attached_length(replay, step));
        let attached_length = attached_length.transpose()?.flatten();
        let mut apply = |kind| {
            Revision::from_change(&kind).into_iter().for_each(|it| self.add_revision(name, it));
            self.apply_change(&step.create_change(replay, kind, history))
        };
        match (content, base, step.end) {
            (Some(content), Some(base), _) => {
                content.create_patches(Some(base.version_index), base.get_length(), apply)
            }
            (Some(content), None, Some(ChangeKind::Patch { previous_length, .. })) => {
                content.create_patches(None, *previous_length, apply)
            }
            (Some(content), ..) if let Some(length) = attached_length => {
                content.create_patches(None, length, apply)
            }
            (Some(content), ..) if step.is_partial => apply(content.create_replacement()?),
            (.., Some(end)) => apply(end.clone()),
            (.., None) => apply(ChangeKind::Remove { needs_tombstone: false }),
        }
    }
}

impl Step<'_> {
    /// Returns a change of this step's name with `kind`.
    fn create_change(&self, replay: &Replay, kind: ChangeKind, history: History) -> Change {
        // The entry can have another name at the end of the epoch.
        let last_change = self.end.and_then(|end| replay.find_change(end));
        let extended_attributes = last_change
            .or((!self.change.history.is_unlinked).then_some(self.change))
            .and_then(|change| change.extended_attributes.clone());
        Change {
            base_attributes: self.change.base_attributes,
            extended_attributes,
            ..Change::new(self.version.name.clone(), kind, history, None)
        }
    }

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
