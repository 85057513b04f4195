//! Applies the steps of a replay, so that a successor can continue it without going back.
//!
//! Repeating a step is harmless until its name changes again. Before that happens, the marker
//! `replayed` in the staging directory gets the epoch and the index of the next step.

use std::collections::{HashMap, HashSet};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use respare_types::Epoch;

use crate::change_writer::ChangeWriter;
use crate::directory::{read_marker, remove_file_if_present, sync_path};
use crate::error::Result;
use crate::name::OutputName;
use crate::order::{FileTime, History};
use crate::parallel::{SYNCS_PER_THREAD, process_slices};
use crate::record::{Change, ChangeKind};
use crate::replay::{Replay, Step};
use crate::revision::{Revision, is_same_time};
use crate::version_content::VersionContent;

const MARKER_NAME: &str = "replayed";

fn read_start_index(marker: &Path, epoch: Epoch) -> Result<usize> {
    let value = read_marker(marker)?.unwrap_or_default();
    let index = value.strip_prefix(epoch.to_string()).ok().and_then(Path::to_str);
    Ok(index.and_then(|index| index.parse().ok()).unwrap_or(0))
}

impl<'a> ChangeWriter<'a> {
    pub(crate) fn apply_replay(&mut self, epoch: Epoch, replay: &Replay<'a>) -> Result<()> {
        let marker = self.directory.staging.join(MARKER_NAME);
        let start_index = read_start_index(&marker, epoch)?;
        let mut prepared_paths = std::mem::take(&mut self.prepared_paths);
        let mut previous_steps = HashMap::new();
        // The names of the steps since the marker, of all applied steps, and of other writers' files.
        let (mut unmarked_names, mut visited_names, mut foreign_names) =
            (HashSet::new(), HashSet::new(), HashSet::new());
        let mut unsynced_paths = Vec::<PathBuf>::new();
        for (index, step) in replay.steps.iter().enumerate() {
            let name = step.version.name;
            let previous = previous_steps.insert(name, step);
            if index < start_index {
                continue;
            }
            if !unmarked_names.insert(name) {
                let sync_paths = |paths: &[PathBuf]| paths.iter().try_for_each(|it| sync_path(it));
                process_slices(&std::mem::take(&mut unsynced_paths), SYNCS_PER_THREAD, sync_paths)?;
                self.lock.write_marker(format!("{epoch}/{index}").as_ref(), &marker)?;
                (unmarked_names, self.may_be_repeated) = ([name].into(), false);
            }
            let path = self.directory.get_published_path(name);
            let is_patch = matches!(step.end, Some(ChangeKind::Patch { .. }));
            let mut base = previous.filter(|previous| step.extends(previous));
            let is_only_step = previous.is_none() && step.version.is_final;
            self.is_own_entry = false;
            if visited_names.insert(name) && !is_only_step {
                let metadata = self.directory.find_published_metadata(name)?;
                let own_steps = || previous.into_iter().chain([step]);
                // An earlier holder can have stopped between two patches of one step, or have lost
                // bytes that its host had not synced.
                let revision = metadata
                    .as_ref()
                    .filter(|_| self.lock.may_repeat_changes)
                    .map(Revision::from_metadata);
                if let Some(revision) =
                    revision.filter(|found| own_steps().any(|it| it.has_time(found.modified)))
                {
                    self.add_revision(name, revision);
                }
                let length = metadata.map(|metadata| metadata.len());
                base = base.filter(|base| length >= Some(base.get_length().min(step.get_length())));
                // An interrupted patch and a symbolic link have the time of their publication.
                let is_own = is_patch
                    || self.lock.is_interrupted(name)?
                    || own_steps().any(|it| it.is_published_link(&path));
                if !is_own && self.is_superseded(name)? {
                    foreign_names.insert(name);
                }
            }
            self.is_own_entry = !is_only_step;
            if foreign_names.contains(name) {
                continue;
            }
            self.is_intermediate = !step.version.is_final;
            if step.version.is_final && base.is_none() && (previous.is_none() || !step.has_base()) {
                self.prepared_paths.extend(prepared_paths.remove_entry(name));
                self.apply_change(step.change)?;
            } else {
                self.apply_version(replay, step, base, previous.is_none())?;
            }
            if step.version.is_final
                && step.get_attributes().is_some()
                && self.unsynced_paths.contains(&path)
            {
                unsynced_paths.push(path);
            }
        }
        prepared_paths.values().try_for_each(|path| remove_file_if_present(path))
    }

    fn add_revision(&mut self, name: &'a OutputName, revision: Revision) {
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
        let lifetime = step.version.lifetime_index.map(|index| &replay.lifetimes[index]);
        let content =
            lifetime.and_then(|it| VersionContent::new(self.directory, step, &it.overwrites));
        let name = step.version.name;
        let mut apply = |kind| {
            Revision::from_change(&kind).into_iter().for_each(|it| self.add_revision(name, it));
            self.apply_change(&Change { name: name.clone(), kind, history, identity: None })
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

    fn has_time(&self, stored: FileTime) -> bool {
        self.get_attributes()
            .and_then(|it| it.modified)
            .is_some_and(|time| is_same_time(stored, time))
    }

    /// Returns whether this step makes the symbolic link that is at `path`.
    fn is_published_link(&self, path: &Path) -> bool {
        matches!(self.end, Some(ChangeKind::MakeSymbolicLink { target })
            if read_marker(path).is_ok_and(|link| link.is_some_and(|it| it.as_os_str().as_bytes() == target)))
    }

    /// Returns whether the sealed change expects the file that was published before the epoch.
    fn has_base(&self) -> bool {
        matches!(self.end, Some(ChangeKind::Patch { .. }))
            || self.change.history.base_length.is_some()
    }
}
