//! Gives a published rename two properties of a real one, which sealed copies alone would lack.
//!
//! A renamed directory is built in the work directory, and appears complete, with one rename. A file that another
//! process may hold open for writing gets its new name as a link of the published inode, so that process stays
//! attached. The old names go in their own steps.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::Path;

use respare_types::Epoch;
use rustix::fs::{AtFlags, CWD, utimensat};

use crate::attributes::{Attributes, create_timestamps};
use crate::change_writer::{ChangeWriter, is_same_file};
use crate::directory::{
    OutputDirectory, find_metadata, remove_file_if_present, remove_tree_if_present, sync_path,
};
use crate::error::{IoContext, IoTolerance, Result};
use crate::name::OutputName;
use crate::nfs;
use crate::order::FileTime;
use crate::other_writers::has_writer;
use crate::progress::find_step_mount;
use crate::publisher::reach_fault_point;
use crate::record::{Change, ChangeKind, Content};
use crate::remote::find_mount;
use crate::replay::{Replay, Step};
use crate::revision::Revision;
use crate::sealed_content::{starts_with_content, write_file};

/// A network file system reveals no writer, so every renamed file up to this length is compared and linked,
/// as long as the epoch's total stays below the second limit. One node reads these bytes.
const MAX_COMPARED_FILE_BYTES: u64 = 16 << 20;
const MAX_COMPARED_EPOCH_BYTES: u64 = 256 << 20;
/// The same limit for a file that the program has changed without `O_APPEND`, which one node has to write again.
const MAX_REWRITTEN_FILE_BYTES: u64 = 1 << 20;

/// The steps with which one call creates a directory and entries below it.
pub(crate) struct Tree<'a> {
    root: &'a OutputName,
    /// In ascending order. The first step creates `root`, and the removals of the old names lie between them.
    indexes: Vec<usize>,
}

impl<'a> Tree<'a> {
    /// `steps` are those of one call, from `first_index` on: each name, and its entry unless it is removed.
    pub fn find(
        first_index: usize,
        mut steps: impl Iterator<Item = (&'a OutputName, Option<&'a ChangeKind>)>,
    ) -> Option<Self> {
        let (root, Some(ChangeKind::MakeDirectory { .. })) = steps.next()? else { return None };
        let (mut names, mut directories) = (HashSet::from([root]), HashSet::from([root]));
        let mut indexes = vec![first_index];
        for (index, (name, kind)) in (first_index + 1..).zip(steps) {
            if !name.as_path().starts_with(root.as_path()) {
                continue;
            }
            if !names.insert(name) || !directories.contains(&name.get_parent()?) {
                return None;
            }
            match kind? {
                ChangeKind::Patch { .. } | ChangeKind::Remove { .. } => return None,
                ChangeKind::MakeDirectory { .. } => drop(directories.insert(name)),
                _ => {}
            }
            indexes.push(index);
        }
        (indexes.len() > 1 && !root.is_root()).then_some(Self { root, indexes })
    }

    pub fn get_indexes(&self) -> &[usize] {
        &self.indexes
    }

    pub fn contains(&self, index: usize) -> bool {
        self.indexes.binary_search(&index).is_ok()
    }
}

/// The published files that an epoch unlinks, by length and time. Without a replay, only those relate the names
/// of a rename. `None` stands for several files.
pub(crate) struct RenameSources<'a>(HashMap<(u64, FileTime), Option<&'a OutputName>>);

impl<'a> RenameSources<'a> {
    pub fn new(changes: &'a [Change]) -> Self {
        let mut sources = HashMap::new();
        for Change { name, history, .. } in changes.iter().filter(|it| it.history.is_unlinked) {
            for revision in history.predecessors.iter().flatten() {
                let source =
                    sources.entry((revision.length, revision.modified)).or_insert(Some(name));
                source.take_if(|other| *other != name);
            }
        }
        Self(sources)
    }
}

/// Makes `path` a link of the published file `source`, if that starts with `content`. Returns whether it has.
fn link_equal_file(
    directory: &OutputDirectory,
    source: &Path,
    content: &Content,
    path: &Path,
) -> Result<bool> {
    // A write through a mapping need not change the modification time.
    let link = || {
        Ok(starts_with_content(directory, source, content)?
            && nfs::use_current_entry(source, || fs::hard_link(source, path)).map(|()| true)?)
    };
    // The file can be another user's, have just been taken by a consumer, or be under another quota.
    let result = link().tolerate(ErrorKind::PermissionDenied).tolerate(ErrorKind::NotFound);
    let result = result.tolerate(ErrorKind::CrossesDevices).context("link", source)?;
    Ok(result.flatten().flatten() == Some(true))
}

impl<'a> ChangeWriter<'a> {
    /// In an epoch without a replay, prepares a link for `change` if that renames an unchanged file which another
    /// process may have open for writing. Returns whether a predecessor has published that link.
    pub(crate) fn prepare_last_rename(
        &mut self,
        sources: &RenameSources,
        Change { name, kind, history, .. }: &'a Change,
    ) -> Result<bool> {
        let (ChangeKind::Replace { content, attributes }, Some(revision)) =
            (kind, Revision::from_change(kind).filter(|_| history.is_unlinked))
        else {
            return Ok(false);
        };
        let source = sources.0.get(&(revision.length, revision.modified)).copied().flatten();
        let Some(source) = source.filter(|it| *it != name && !self.kept_names.contains(it)) else {
            return Ok(false);
        };
        let file = self.directory.find_published_metadata(source)?;
        let Some(file) = file.filter(fs::Metadata::is_file) else { return Ok(false) };
        if file.nlink() > 1 {
            let target = self.directory.find_published_metadata(name)?;
            return Ok(self.lock.may_repeat_changes
                && revision.matches_exactly(&file)
                && target.is_some_and(|target| is_same_file(&target, &file)));
        }
        let (found, source_path) =
            (Attributes::from_metadata(&file), self.directory.get_published_path(source));
        if revision.matches_exactly(&file)
            && (found.mode, found.group_id) == (attributes.mode, attributes.group_id)
            && self.may_have_writer(&source_path, revision.length, MAX_COMPARED_FILE_BYTES)
        {
            let link =
                self.lock.generate_temporary_path(&self.directory.get_published_path(name))?;
            if link_equal_file(self.directory, &source_path, content, &link)?
                && let Some(prepared) = self.prepared_paths.insert(name, link)
            {
                remove_file_if_present(&prepared)?;
            }
        }
        Ok(false)
    }

    /// Makes all entries of `tree` appear at once, unless its root exists. Returns whether this or an earlier
    /// holder of the lock has done so. `add_entry` gets the index of each step, and the path of its new entry.
    pub(crate) fn publish_tree(
        &mut self,
        epoch: Epoch,
        tree: &Tree<'a>,
        get_name: impl Fn(usize) -> &'a OutputName,
        add_entry: impl Fn(&Self, usize, &Path) -> Result<()>,
    ) -> Result<bool> {
        let (index, path) = (tree.indexes[0], self.directory.get_published_path(tree.root));
        if self.lock.is_tree_published(epoch, index)? {
            return Ok(true);
        } else if self.directory.find_published_metadata(tree.root)?.is_some() {
            return Ok(false);
        }
        self.change_directory(&tree.root.get_parent().unwrap_or_default())?;
        self.lock.use_temporary_path(&path, None, |temporary| {
            for &index in &tree.indexes {
                let components =
                    get_name(index).as_path().iter().skip(tree.root.as_path().iter().count());
                add_entry(
                    self,
                    index,
                    &components.fold(temporary.to_owned(), |path, it| path.join(it)),
                )?;
            }
            let is_renamed = self.lock.rename_tree(epoch, index, temporary, || {
                reach_fault_point()?;
                // Another process has just created the name.
                let result = fs::rename(temporary, &path).tolerate(ErrorKind::DirectoryNotEmpty);
                let result = result.tolerate(ErrorKind::NotADirectory).context("create", &path)?;
                // That file system could lose the rename after this one has committed its record.
                if find_step_mount(&path)? != find_mount(&self.directory.staging)? {
                    sync_path(path.parent().unwrap_or(&path))?;
                }
                Ok(result.flatten().is_some())
            })?;
            remove_tree_if_present(temporary).map(|()| is_renamed)
        })
    }

    /// Creates `path`, in a tree that is not published yet, as the entry of `change`. `prepared` has its content.
    pub(crate) fn add_tree_entry(
        &self,
        change: &Change,
        prepared: Option<&Path>,
        path: &Path,
    ) -> Result<()> {
        let result = match &change.kind {
            ChangeKind::MakeDirectory { attributes } => {
                let extended_attributes = change.extended_attributes.as_ref();
                return self.create_directory(
                    &change.name,
                    Some(attributes),
                    extended_attributes,
                    path,
                );
            }
            ChangeKind::MakeSymbolicLink { target } => symlink(OsStr::from_bytes(target), path)
                .map(|()| {
                    // See `apply_change`. Not every file system can set it.
                    if let Some(time) = self.revisions[&change.name].last_change_time {
                        let _ = utimensat(
                            CWD,
                            path,
                            &create_timestamps(time),
                            AtFlags::SYMLINK_NOFOLLOW,
                        );
                    }
                }),
            ChangeKind::LinkSpecialFile { source } => fs::hard_link(source.as_path(), path),
            ChangeKind::Replace { content, attributes } => match prepared {
                Some(prepared)
                    if prepared.parent().is_some_and(|work| path.starts_with(work))
                        && find_metadata(prepared)?.is_some() =>
                {
                    fs::rename(prepared, path)
                }
                _ => write_file(
                    self.directory,
                    &self.group_sources,
                    change,
                    content,
                    attributes,
                    path,
                )
                .and_then(|file| file.map_or(Ok(()), |file| self.durability.sync_file(&file))),
            },
            ChangeKind::Patch { .. } | ChangeKind::Remove { .. } => {
                unreachable!("`Tree::find` excludes these")
            }
        };
        result.context("create", &self.directory.get_published_path(&change.name))
    }

    /// Does the rest of the step of `change`, whose entry has appeared with its tree.
    pub(crate) fn complete_tree_entry(&mut self, change: &Change) -> Result<()> {
        self.durability.add_directory(
            self.directory.get_published_path(&change.name.get_parent().unwrap_or_default()),
        );
        match &change.kind {
            ChangeKind::MakeDirectory { attributes } => self.complete_directory(change, attributes),
            ChangeKind::LinkSpecialFile { source } => {
                self.record_link_source(source)?;
                self.lock.remove_entry(&self.directory.get_tombstone_path(&change.name))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether another process may have `path` open for writing. If the kernel cannot tell, it counts
    /// the file's `length` toward `max_length` and the epoch's limit.
    fn may_have_writer(&self, path: &Path, length: u64, max_length: u64) -> bool {
        has_writer(path).unwrap_or_else(|| {
            let total = self.compared_bytes.get() + length;
            let is_in_limits = length <= max_length && total <= MAX_COMPARED_EPOCH_BYTES;
            if is_in_limits {
                self.compared_bytes.set(total);
            }
            is_in_limits
        })
    }

    /// Returns whether the published `file` has a group that the new file of `step` could not get.
    fn has_foreign_group(&self, step: &Step, file: &fs::Metadata) -> Result<bool> {
        let Some(attributes) = step.get_attributes() else { return Ok(false) };
        let result = self.directory.keep_foreign_group(attributes, file);
        let path = self.directory.get_published_path(step.version.name);
        Ok(result.context("inspect", &path)?.group_id != attributes.group_id)
    }

    /// Returns the old length of the published file that `step`, the first of its name, changes before a later step
    /// renames it, if that file has a foreign group, or another process may have it open for writing. It then has to
    /// keep its inode.
    pub(crate) fn find_attached_length(&self, replay: &Replay, step: &Step) -> Result<Option<u64>> {
        let (name, Some(end @ ChangeKind::Replace { .. })) = (step.version.name, step.end) else {
            return Ok(None);
        };
        let initial_file =
            step.version.lifetime_index.and_then(|index| replay.lifetimes[index].initial_file);
        let Some((_, length)) = initial_file.filter(|(initial_name, _)| *initial_name == name)
        else {
            return Ok(None);
        };
        if replay.find_change(end).is_none_or(|change| change.name == *name) {
            return Ok(None);
        }
        let file = self.directory.find_published_metadata(name)?;
        let Some(file) = file.filter(fs::Metadata::is_file) else { return Ok(None) };
        let path = self.directory.get_published_path(name);
        // Ranks that finish their restart files and rename them must not make one node write those again.
        let max_length = match step.change.history.is_appended {
            true => MAX_COMPARED_FILE_BYTES,
            false => MAX_REWRITTEN_FILE_BYTES,
        };
        let is_attached = || self.may_have_writer(&path, length.max(step.get_length()), max_length);
        // A predecessor can have begun the step, or have finished it.
        let is_in_place = self.lock.is_interrupted(name)?
            || file.nlink() == 1
                && [length, step.get_length()].contains(&file.len())
                && (self.has_foreign_group(step, &file)? || is_attached());
        Ok(is_in_place.then_some(length))
    }

    /// Returns whether `step` truncates a published file that keeps its inode for the program, although the epoch
    /// unlinks that name before or later, and that another process may have open for writing.
    pub(crate) fn is_attached_rewrite(&self, replay: &Replay, step: &Step) -> Result<bool> {
        let name = step.version.name;
        let Some(lifetime) = step.version.lifetime_index.map(|index| &replay.lifetimes[index])
        else {
            return Ok(false);
        };
        let published_origin = self.previous_step.map_or(Some(name), |previous| {
            replay.lifetimes[previous.version.lifetime_index?].inode_origin
        });
        if !self.revisions[name].is_unlinked
            || step.peer_name.is_some()
            || published_origin.is_none_or(|origin| lifetime.inode_origin != Some(origin))
        {
            return Ok(false);
        }
        let (file, path) = (
            self.directory.find_published_metadata(name)?,
            self.directory.get_published_path(name),
        );
        let Some(file) = file.filter(fs::Metadata::is_file) else { return Ok(false) };
        Ok(self.lock.is_interrupted(name)?
            || file.nlink() == 1
                && self.may_have_writer(&path, step.get_length(), MAX_REWRITTEN_FILE_BYTES))
    }

    /// Makes `path` a link of the published file that `step` renames, if that has a foreign group, or another process
    /// may have it open for writing and has at most appended to it. Returns whether it has.
    pub(crate) fn link_renamed_file(
        &self,
        replay: &Replay<'a>,
        step: &Step<'a>,
        path: &Path,
    ) -> Result<bool> {
        let (Some(source), Some(ChangeKind::Replace { content, .. }), Some(attributes)) =
            (step.peer_name, step.end, step.get_attributes())
        else {
            return Ok(false);
        };
        let (source_path, length) = (self.directory.get_published_path(source), step.get_length());
        // A file with further links is the sealed one, or one that a rank still reads.
        let file = self.directory.find_published_metadata(source)?;
        let Some(file) = file.filter(|file| file.is_file() && file.nlink() == 1) else {
            return Ok(false);
        };
        let has_foreign_group = self.has_foreign_group(step, &file)?;
        let is_unchanged = |file: &fs::Metadata| {
            let found = Attributes::from_metadata(file);
            found.mode == attributes.mode
                && (found.group_id == attributes.group_id || has_foreign_group)
                && match step.is_partial {
                    // Such a version has the time of a later one.
                    true => file.len() == length,
                    false => {
                        file.len() > length
                            || step.get_revision().is_some_and(|it| it.matches_exactly(file))
                    }
                }
        };
        if !is_unchanged(&file)
            || !(has_foreign_group
                || self.may_have_writer(&source_path, length, MAX_COMPARED_FILE_BYTES))
        {
            return Ok(false);
        }
        let partial_version = self.get_version_content(replay, step).filter(|_| step.is_partial);
        let partial_version = partial_version.map(|it| it.create_replacement()).transpose()?;
        let content = partial_version.as_ref().and_then(ChangeKind::get_content).unwrap_or(content);
        link_equal_file(self.directory, &source_path, content, path)
    }

    /// Returns whether both names of the rename that `step` belongs to are links of one published file.
    pub(crate) fn is_linked_to_peer(&self, step: &Step) -> Result<bool> {
        let Some(peer_name) = step.peer_name else { return Ok(false) };
        let file = self.directory.find_published_metadata(step.version.name)?;
        let Some(file) = file.filter(|file| file.is_file() && file.nlink() > 1) else {
            return Ok(false);
        };
        Ok(self
            .directory
            .find_published_metadata(peer_name)?
            .is_some_and(|it| is_same_file(&it, &file)))
    }
}
