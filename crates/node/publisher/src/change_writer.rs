//! Makes the changes of one epoch to the published files, while it holds the publishing lock.

use std::cell::Cell;
use std::collections::{BTreeSet, HashMap};
use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use respare_types::Epoch;
use rustix::fs::{Access, CWD, RenameFlags, access, renameat_with};
use rustix::io::Errno;

use crate::attributes::Attributes;
use crate::deferred_locks::DeferredLocks;
use crate::directory::{
    OutputDirectory, find_metadata, list_directory, read_marker, remove_file_if_present,
    report_damage,
};
use crate::directory_attributes::apply_open_attributes;
use crate::displaced_files::record_own_tail;
use crate::durability::Durability;
use crate::error::{IoContext, IoTolerance, OutputError, Result};
use crate::exclusive_names::ExclusiveNames;
use crate::extended_attributes::ExtendedAttributes;
use crate::group_sources::GroupSources;
use crate::identity::publish_identities;
use crate::journal::Journal;
use crate::name::OutputName;
use crate::nfs;
use crate::order::FileTime;
use crate::other_writers::{has_holder, has_writer, keep_displaced_file, report_conflict};
use crate::outside_directory_changes::OtherEntries;
use crate::parallel::{SYNCS_PER_THREAD, process_slices};
use crate::publisher::reach_fault_point;
use crate::publishing_lock::PublishingLock;
use crate::record::{Change, ChangeKind, Content};
use crate::remote::is_anchor_entry_name;
use crate::replay::{Replay, Step};
use crate::revision::{NameRevisions, Revision, index_revisions};
use crate::sealed_content::{
    find_extended_attributes, is_sealed_file_missing, starts_with_content, write_file,
};

/// Up to this length, a file that the program has rewritten is updated in place if other hosts may hold
/// it open. A longer one is renamed into place, so that its bytes are written once.
const MAX_REWRITE_BYTES: u64 = 1 << 20;

pub struct ChangeWriter<'a> {
    pub(crate) directory: &'a OutputDirectory,
    pub(crate) lock: &'a PublishingLock,
    /// If the job may have been dead for long: the time after which a file is another writer's work.
    pub(crate) saved_at: Option<FileTime>,
    /// Whether release 0.3.0 has begun the epoch, whose markers say less.
    pub(crate) is_legacy: bool,
    /// The names whose removals are skipped; see `late_publication`.
    pub(crate) kept_names: BTreeSet<&'a OutputName>,
    pub(crate) exclusive_names: ExclusiveNames<'a>,
    /// The last step of the name that the current step changes.
    pub(crate) previous_step: Option<Step<'a>>,
    pub(crate) checked_directories: BTreeSet<OutputName>,
    pub(crate) deferred_locks: DeferredLocks,
    pub(crate) durability: Durability,
    pub(crate) group_sources: GroupSources,
    /// The complete files that wait for their rename, by name.
    pub(crate) prepared_paths: HashMap<&'a OutputName, PathBuf>,
    /// Whether the entry that the current step changes is known not to be another writer's.
    pub(crate) is_own_entry: bool,
    pub(crate) revisions: HashMap<&'a OutputName, NameRevisions>,
    /// Whether an earlier holder of the lock may have begun the current step.
    pub(crate) may_be_repeated: bool,
    /// The bytes of renamed files that `published_renames` has read without knowing of a writer.
    pub(crate) compared_bytes: Cell<u64>,
}

fn get_modification_time(metadata: &Metadata) -> FileTime {
    (metadata.mtime(), metadata.mtime_nsec())
}

pub(crate) fn is_same_file(left: &Metadata, right: &Metadata) -> bool {
    (left.dev(), left.ino()) == (right.dev(), right.ino())
}

impl<'a> ChangeWriter<'a> {
    pub fn new(
        directory: &'a OutputDirectory,
        lock: &'a PublishingLock,
        saved_at: Option<FileTime>,
        is_legacy: bool,
        epoch_duration: Duration,
    ) -> Result<Self> {
        let (checked_directories, prepared_paths, revisions) = Default::default();
        Ok(Self {
            directory,
            lock,
            saved_at,
            is_legacy,
            kept_names: BTreeSet::new(),
            exclusive_names: ExclusiveNames::default(),
            group_sources: GroupSources::default(),
            previous_step: None,
            checked_directories,
            deferred_locks: DeferredLocks::default(),
            durability: Durability::new(directory, epoch_duration)?,
            prepared_paths,
            revisions,
            is_own_entry: false,
            may_be_repeated: lock.may_repeat_changes,
            compared_bytes: Cell::new(0),
        })
    }

    /// Does all work that has no order first, so that the files change within a short time. Returns
    /// whether the epoch is complete; see `late_publication`.
    pub fn apply_changes(
        mut self,
        epoch: Epoch,
        changes: &'a [Change],
        journal: &'a Journal,
    ) -> Result<bool> {
        self.revisions = index_revisions(changes);
        self.exclusive_names = ExclusiveNames::new(epoch, journal);
        self.group_sources = GroupSources::new(changes, journal);
        let replay = Replay::create(changes, journal);
        if self.saved_at.is_some()
            && !self.prepare_late_publication(epoch, changes, journal, replay.as_ref())?
        {
            return Ok(false);
        }
        // A change between these two calls is then seen by both, instead of by neither.
        let other_entries = OtherEntries::read(self.directory, changes)?;
        if !self.is_legacy {
            self.lock.expire_directory_times(changes)?;
        }
        self.deferred_locks = DeferredLocks::read(self.directory, epoch)?;
        let (directory, lock, group_sources) = (self.directory, self.lock, &self.group_sources);
        let prepared_paths = process_slices(changes, SYNCS_PER_THREAD, |changes| {
            let mut paths = Vec::new();
            for change @ Change { name, kind, .. } in changes {
                let ChangeKind::Replace { content, attributes } = kind else { continue };
                // A predecessor has applied its step; see `working_copies`.
                if lock.may_repeat_changes && is_sealed_file_missing(directory, content)? {
                    continue;
                }
                let path = directory.get_published_path(name);
                let temporary = lock.generate_temporary_path(&path)?;
                write_file(directory, group_sources, change, content, attributes, &temporary)
                    .and_then(|file| file.map_or(Ok(()), |file| file.sync_all()))
                    .context("write", &path)?;
                paths.push((name, temporary));
            }
            Ok(paths)
        })?;
        self.prepared_paths.extend(prepared_paths.into_iter().flatten());
        publish_identities(self.directory, self.lock, changes)?;
        match replay {
            Some(replay) => self.apply_replay(epoch, &replay)?,
            None => self.apply_last_versions(epoch, changes)?,
        }
        self.prepared_paths.values().try_for_each(|path| remove_file_if_present(path))?;
        self.lock.publish_directory_times(changes, &other_entries)?;
        self.directory.write_fingerprints(epoch, changes)?;
        self.durability.sync_directories().map(|()| true)
    }

    /// Returns whether the published `file` of `name` is one that the program has seen, or the job has made.
    pub(crate) fn is_known_file(&self, name: &OutputName, file: &Metadata) -> Result<bool> {
        let revisions = &self.revisions[name];
        let has_edit = self.directory.has_foreign_edit(name, file)?;
        Ok(revisions.contains_exactly(file, has_edit == Some(true))
            || revisions.contains(file) && has_edit.map_or(self.is_legacy, |has_edit| !has_edit)
            || revisions.is_unlinked
                && self.directory.has_linked_revision(file)?
                && has_edit != Some(true))
    }

    /// Returns the attributes that the name of `change` has had for the program before the current step.
    pub(crate) fn get_base_attributes(&self, change: &Change) -> Option<Attributes> {
        self.previous_step.map_or(change.base_attributes, |step| step.get_attributes())
    }

    /// Returns whether another writer has changed the file `name` since the job stopped.
    pub(crate) fn is_superseded(&self, name: &OutputName) -> Result<bool> {
        let Some(saved_at) = self.saved_at.filter(|_| !self.is_own_entry) else { return Ok(false) };
        let metadata = self.directory.find_published_metadata(name)?;
        let Some(metadata) = metadata.filter(|metadata| !metadata.is_dir()) else {
            return Ok(false);
        };
        // A time in the future was set, and says nothing.
        let time = get_modification_time(&metadata);
        // `saved_at` can be from the clock of another file server, and a link has no revision.
        let saved_at = match metadata.is_symlink() {
            true => self
                .lock
                .convert_to_server_time(saved_at, &self.directory.get_published_path(name))?,
            false => saved_at,
        };
        Ok(saved_at < time
            && time <= (metadata.ctime(), metadata.ctime_nsec())
            && !self.is_known_file(name, &metadata)?)
    }

    pub(crate) fn apply_change(&mut self, change: &Change) -> Result<()> {
        let Change { name, kind, .. } = change;
        self.directory.check_not_renamed(name)?;
        let path = self.directory.get_published_path(name);
        let parent = name.get_parent().unwrap_or_default();
        let old_entry = self.directory.find_published_metadata(name)?;
        if old_entry.as_ref().map_or(Ok(false), |entry| self.check_exclusive_name(change, entry))? {
            return Ok(());
        }
        // A consumer has removed what a predecessor has published in this step.
        if old_entry.is_none() && self.lock.has_step_published_name()? {
            return match kind {
                ChangeKind::MakeDirectory { .. } | ChangeKind::LinkSpecialFile { .. } => {
                    self.lock.remove_entry(&self.directory.get_tombstone_path(name))
                }
                _ => Ok(()),
            };
        }
        let has_directory = old_entry.as_ref().is_some_and(Metadata::is_dir);
        let old_file = old_entry.filter(Metadata::is_file);
        let is_interrupted = self.lock.is_interrupted(name)?;
        if let Some(old_file) = old_file.as_ref().filter(|_| !is_interrupted)
            && !self.may_overwrite(change, old_file)?
        {
            // A flag file that was set again stays, as it would after the program's removal.
            let is_flag = matches!(kind, ChangeKind::Remove { .. }) && old_file.len() == 0;
            return if is_flag { Ok(()) } else { self.reject_change(report_conflict(&path)) };
        }
        let is_file = matches!(
            kind,
            ChangeKind::Replace { .. }
                | ChangeKind::MakeSymbolicLink { .. }
                | ChangeKind::LinkSpecialFile { .. }
        );
        if is_file && has_directory && !self.remove_unlinked_tree(name)? {
            return self.reject_change(report_conflict(&path));
        }
        let result = match kind {
            ChangeKind::Patch { content, previous_length, length, attributes } => {
                self.patch_file(change, content, Some(*previous_length), *length, attributes)
            }
            _ if !is_interrupted && self.is_superseded(name)? => Ok(()),
            ChangeKind::Replace { content, attributes } => {
                self.replace_file(change, content, attributes, old_file)?;
                self.prepared_paths
                    .remove(name)
                    .map_or(Ok(()), |path| remove_file_if_present(&path))
            }
            ChangeKind::LinkSpecialFile { source } => {
                self.record_link_source(source)?;
                self.change_directory(&parent)?;
                self.lock.replace_with_link(source.as_path(), &path)?;
                self.lock.remove_entry(&self.directory.get_tombstone_path(name))
            }
            ChangeKind::MakeSymbolicLink { target } => {
                self.change_directory(&parent)?;
                // With the time of its publication, it could follow the plan of the next epoch, for
                // which `is_superseded` would then hold.
                let modified = self.revisions[name].last_change_time;
                self.lock.write_link(OsStr::from_bytes(target).as_ref(), &path, modified)
            }
            ChangeKind::Remove { .. } if self.kept_names.contains(name) => Ok(()),
            ChangeKind::Remove { needs_tombstone } => self.remove_entry(name, *needs_tombstone),
            ChangeKind::MakeDirectory { attributes } => {
                self.make_directory(name, Some(attributes), change.extended_attributes.as_ref())?;
                self.complete_directory(change, attributes)
            }
        };
        if is_interrupted
            && self.may_be_repeated
            && result.is_ok()
            && Revision::from_change(kind).is_some()
        {
            record_own_tail(self.lock, &path)?;
        }
        result
    }

    /// Lets later steps remove or replace the names that are linked to `source`.
    pub(crate) fn record_link_source(&self, source: &OutputName) -> Result<()> {
        let file = find_metadata(source.as_path())?.filter(Metadata::is_file);
        file.map_or(Ok(()), |file| {
            self.record_linked_revision(&file, Revision::from_metadata(&file))
        })
    }

    /// Gives the directory of `change`, which exists, its `attributes`, and lets later generations see it.
    pub(crate) fn complete_directory(
        &self,
        change: &Change,
        attributes: &Attributes,
    ) -> Result<()> {
        let (base, extended_attributes) =
            (self.get_base_attributes(change), change.extended_attributes.as_ref());
        self.lock.publish_directory_attributes(
            &change.name,
            attributes,
            base,
            extended_attributes,
        )?;
        self.lock.remove_entry(&self.directory.get_tombstone_path(&change.name))
    }

    /// Returns whether `change` destroys nothing that another process has written to `old_file`.
    pub(crate) fn may_overwrite(&self, change: &Change, old_file: &Metadata) -> Result<bool> {
        let Change { name, kind, history, .. } = change;
        if self.is_known_file(name, old_file)? {
            return Ok(true);
        }
        let path = self.directory.get_published_path(name);
        match kind {
            ChangeKind::Replace { .. } if self.exclusive_names.contains(name) => Ok(false),
            // Two jobs have written the same file, for example a cache.
            ChangeKind::Replace { content, .. }
                if (history.is_replaced || old_file.len() == 0)
                    && content.get_length() == old_file.len() =>
            {
                starts_with_content(self.directory, &path, content).context("read", &path)
            }
            // It changes only the attributes.
            ChangeKind::Patch { content, previous_length, length, .. } => {
                Ok(content.get_length() == 0 && previous_length == length)
            }
            _ => Ok(false),
        }
    }

    /// Gives the name of `change` the whole `content`. `old_file` is the regular file that it has.
    fn replace_file(
        &mut self,
        change @ Change { name, history, .. }: &Change,
        content: &Content,
        attributes: &Attributes,
        old_file: Option<Metadata>,
    ) -> Result<()> {
        let (path, length) = (self.directory.get_published_path(name), content.get_length());
        let has_old_writer = old_file.as_ref().and_then(|_| has_writer(&path));
        if let Some(old_file) = &old_file {
            // A predecessor has made this change.
            if self.is_sealed_link(Some(content), old_file)? {
                return Ok(());
            }
            // Other writers keep their descriptors wherever they would in a plain run.
            if !self.revisions[name].is_unlinked
                && (has_old_writer.unwrap_or(length <= MAX_REWRITE_BYTES)
                    // Another process may be about to lock it.
                    || length == 0 && old_file.len() == 0
                    || self.lock.is_interrupted(name)?
                    || self.must_keep_inode(change, attributes, old_file)?)
            {
                return self.patch_file(change, content, history.base_length, length, attributes);
            }
        }
        self.change_directory(&name.get_parent().unwrap_or_default())?;
        self.lock.use_temporary_path(&path, self.prepared_paths.get(name), |temporary| {
            if self.prepared_paths.get(name).is_none_or(|prepared| prepared != temporary) {
                write_file(
                    self.directory,
                    &self.group_sources,
                    change,
                    content,
                    attributes,
                    temporary,
                )
                .and_then(|file| file.map_or(Ok(()), |file| self.durability.sync_file(&file)))
                .context("write", &path)?;
            }
            reach_fault_point()?;
            match &old_file {
                Some(old_file) => self.displace_file(name, old_file, has_old_writer, || {
                    self.lock.replace_entry(temporary, &path)
                })?,
                None => self.create_file(temporary, &path)?,
            }
            // The caller removes the prepared file.
            if self.prepared_paths.get(name).is_some_and(|prepared| prepared == temporary) {
                return Ok(());
            }
            remove_file_if_present(temporary)
        })
    }

    /// Returns whether `file` is a link to the sealed file of `content`.
    fn is_sealed_link(&self, content: Option<&Content>, file: &Metadata) -> Result<bool> {
        let Some(name) = content.and_then(Content::get_file_name) else { return Ok(false) };
        let sealed = find_metadata(&self.directory.get_sealed_path().join(name))?;
        Ok(sealed.is_some_and(|sealed| is_same_file(&sealed, file)))
    }

    /// Returns whether a rename would lose a property of `old_file`, which `change` rewrites.
    fn must_keep_inode(
        &self,
        change: &Change,
        attributes: &Attributes,
        old_file: &Metadata,
    ) -> Result<bool> {
        let (path, staging) =
            (self.directory.get_published_path(&change.name), &self.directory.staging);
        let previous_content = self.previous_step.and_then(|step| step.end?.get_content());
        let has_other_attributes =
            |sealed| ExtendedAttributes::read(&path).map(|old| !old.is_equivalent(sealed));
        Ok(old_file.nlink() > 1 && !self.is_sealed_link(previous_content, old_file)?
            // A private link is recognized by its inode number, also once it is the only one.
            || self.directory.split_staging_path(change.name.as_path()).is_some()
            // A file server can give this user's files another owner.
            || old_file.uid() != staging.metadata().context("inspect", staging)?.uid()
            || access(path.parent().unwrap_or(&path), Access::WRITE_OK).is_err()
            || attributes.merge_changes(self.get_base_attributes(change), old_file) != *attributes
            || self.directory.keep_foreign_group(*attributes, old_file).context("inspect", &path)? != *attributes
            || change.extended_attributes.as_ref().map_or(Ok(false), has_other_attributes).context("inspect", &path)?
            // A reader follows a file that grows, or uses it as a lock.
            || (change.history.base_length.is_some_and(|length| Some(length) < change.kind.get_content().map(Content::get_length))
                || self.was_locked(old_file)?)
                && has_holder(&path) == Some(true))
    }

    /// Returns whether the program has locked the published `file`, for which an agent opens it for writing.
    fn was_locked(&self, file: &Metadata) -> Result<bool> {
        Ok(find_metadata(&self.directory.get_proxy_lock_path(file.ino()))?.is_some())
    }

    /// Gives the file `temporary` the name `path`, which was no regular file.
    fn create_file(&self, temporary: &Path, path: &Path) -> Result<()> {
        // Both calls keep a file that another writer has just created. NFS and Lustre lack the first.
        let create = || match renameat_with(CWD, temporary, CWD, path, RenameFlags::NOREPLACE) {
            Err(Errno::INVAL | Errno::NOSYS) => fs::hard_link(temporary, path),
            result => Ok(result?),
        };
        self.lock.record_rename(temporary, path)?;
        let result = nfs::use_current_entry(path, create);
        if result.tolerate(ErrorKind::AlreadyExists).context("create", path)?.is_some() {
            return Ok(());
        }
        match find_metadata(path)?.filter(Metadata::is_file) {
            // NFS can report a failure of a link that it has made.
            Some(file)
                if find_metadata(temporary)?.is_some_and(|own| is_same_file(&own, &file)) =>
            {
                Ok(())
            }
            Some(_) => self.reject_change(report_conflict(path)),
            None => self.lock.replace_entry(temporary, path),
        }
    }

    /// Runs `unlink`, which takes `name` from `old_file`. If another process has meanwhile
    /// written that file, or has opened it for writing, this keeps it and fails.
    fn displace_file(
        &self,
        name: &OutputName,
        old_file: &Metadata,
        has_old_writer: Option<bool>,
        unlink: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let path = &self.directory.get_published_path(name);
        let link = self.lock.generate_temporary_path(path)?;
        // The user may lack the permission to link another user's file.
        let is_linked = nfs::use_current_entry(path, || fs::hard_link(path, &link)).is_ok();
        if !is_linked {
            self.lock.retain_file(name, path, old_file)?;
        }
        reach_fault_point()?;
        unlink()?;
        if !is_linked {
            return Ok(());
        }
        let is_opened = has_old_writer == Some(false)
            && has_writer(&link) == Some(true)
            && !self.was_locked(old_file)?;
        let is_changed = |file: Metadata| !Revision::from_metadata(old_file).matches(&file);
        if is_opened || find_metadata(&link)?.is_some_and(is_changed) {
            return self.reject_change(keep_displaced_file(self.directory, &link, path));
        }
        remove_file_if_present(&link)
    }

    /// Fails with `error`, which describes another writer's change. After the job has stopped, it only
    /// warns, so that the other changes of the epoch are published.
    pub(crate) fn reject_change(&self, error: OutputError) -> Result<()> {
        if self.saved_at.is_none() {
            return Err(error);
        }
        crate::late_conflict::record_late_conflict(self.lock, &error)?;
        let directory = self.directory.state_root.display();
        tracing::warn!("{error}; the job's version of that file stays below {directory}");
        Ok(())
    }

    pub(crate) fn remove_old_file(&mut self, Change { name, kind, .. }: &Change) -> Result<()> {
        let ChangeKind::Replace { attributes, .. } = kind else { return Ok(()) };
        // A predecessor may have published the new file.
        let is_old =
            |metadata: &Metadata| Some(get_modification_time(metadata)) != attributes.modified;
        if let Some(metadata) = self.directory.find_published_metadata(name)?.filter(is_old)
            && (!metadata.is_file() || self.is_known_file(name, &metadata)?)
            && !self.is_superseded(name)?
        {
            self.remove_entry(name, false)?;
        }
        Ok(())
    }

    /// Removes `name` with all below it, as far as the program has done so in this epoch. Returns
    /// whether it is gone. A name that changes its type cannot wait for the steps that remove them.
    fn remove_unlinked_tree(&mut self, name: &OutputName) -> Result<bool> {
        let Some(metadata) = self.directory.find_published_metadata(name)? else { return Ok(true) };
        let is_removed = self.revisions.get(name).is_some_and(|revisions| revisions.is_unlinked)
            && (!metadata.is_file() || self.is_known_file(name, &metadata)?);
        if !is_removed {
            return Ok(false);
        }
        if metadata.is_dir() {
            for path in list_directory(&self.directory.get_published_path(name))? {
                let child = name.as_path().join(path.file_name().unwrap_or_default());
                if !self.remove_unlinked_tree(&OutputName::from_path(&child).unwrap_or_default())? {
                    return Ok(false);
                }
            }
        }
        self.remove_entry(name, false)?;
        Ok(self.directory.find_published_metadata(name)?.is_none())
    }

    /// Returns whether the published directory `name`, which the program has removed, has another process's entry.
    fn has_outside_entry(&self, name: &OutputName) -> Result<bool> {
        for path in list_directory(&self.directory.get_published_path(name))? {
            let file_name = path.file_name().unwrap_or_default();
            if !is_anchor_entry_name(file_name)
                && let Some(child) = OutputName::from_path(&name.as_path().join(file_name))
                && !self.revisions.contains_key(&child)
                && read_marker(&self.directory.get_tombstone_path(&child))?.is_none()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A directory with another process's entry stays, as if that process had created it again. One that only the
    /// job's own entries keep, such as an open file on NFS, stays behind a tombstone.
    fn remove_entry(&mut self, name: &OutputName, needs_tombstone: bool) -> Result<()> {
        let path = self.directory.get_published_path(name);
        let metadata = self.directory.find_published_metadata(name)?;
        let is_directory = metadata.as_ref().is_some_and(Metadata::is_dir);
        let is_kept = is_directory && !list_directory(&path)?.is_empty();
        let write_tombstone = |this: &Self| {
            let tombstone = this.directory.get_tombstone_path(name);
            this.directory.create_staging_parents(&tombstone)?;
            this.lock.write_marker(name.as_path(), &tombstone)
        };
        if needs_tombstone || is_kept && !self.has_outside_entry(name)? {
            write_tombstone(self)?;
        }
        if is_directory {
            self.checked_directories.remove(name);
            // Moving a directory changes its entry `..`.
            if !is_kept {
                self.lock.make_directory_writable(name)?;
            }
            self.lock.remove_entry(&self.directory.get_attributes_path(name))?;
        }
        if metadata.is_some() && !is_kept {
            self.change_directory(&name.get_parent().unwrap_or_default())?;
            let remove = || self.lock.remove_entry(&path);
            match metadata.filter(Metadata::is_file) {
                Some(old_file) => self.displace_file(name, &old_file, None, remove)?,
                // Another process has just created an entry.
                None if is_directory && !self.lock.remove_empty_directory(&path)? => {
                    if !self.has_outside_entry(name)? {
                        write_tombstone(self)?
                    }
                }
                None if is_directory => {}
                None => remove()?,
            }
        }
        Ok(())
    }

    /// Prepares the published directory `name` for a change of its entries.
    pub(crate) fn change_directory(&mut self, name: &OutputName) -> Result<()> {
        self.directory.check_not_renamed(name)?;
        self.durability.add_directory(self.directory.get_published_path(name));
        self.make_directory(name, None, None)?;
        self.lock.make_directory_writable(name)
    }

    /// Creates the directory `temporary`, which is to be published as `name`.
    pub(crate) fn create_directory(
        &self,
        name: &OutputName,
        attributes: Option<&Attributes>,
        extended_attributes: Option<&ExtendedAttributes>,
        temporary: &Path,
    ) -> Result<()> {
        fs::create_dir(temporary).context("create", temporary)?;
        let result = find_extended_attributes(self.directory, name, extended_attributes, true)
            .and_then(|extended| match attributes {
                Some(attributes) => {
                    let attributes = self.group_sources.resolve_attributes(
                        self.directory,
                        name,
                        *attributes,
                        &temporary.metadata()?,
                    )?;
                    apply_open_attributes(temporary, &attributes, Some(&extended))
                }
                None => extended.apply(temporary),
            });
        result.context("create", &self.directory.get_published_path(name))?;
        self.lock.record_directory_inode(name, temporary)
    }

    /// Creates the published directory `name` and its ancestors, and refuses symbolic links.
    fn make_directory(
        &mut self,
        name: &OutputName,
        attributes: Option<&Attributes>,
        extended_attributes: Option<&ExtendedAttributes>,
    ) -> Result<()> {
        let parent = name.get_parent().filter(|_| self.checked_directories.insert(name.clone()));
        let parent = parent.filter(|_| !self.directory.renamed_directories.contains_name(name));
        let Some(parent) = parent else { return Ok(()) };
        self.make_directory(&parent, None, None)?;
        let path = self.directory.get_published_path(name);
        match find_metadata(&path)? {
            Some(metadata) if metadata.is_dir() => return Ok(()),
            Some(_) if !self.remove_unlinked_tree(name)? => {
                return Err(report_damage(&path, "expected a directory, not a file or a link"));
            }
            _ => self.change_directory(&parent)?,
        }
        self.lock.use_temporary_path(&path, None, |temporary| {
            self.create_directory(name, attributes, extended_attributes, temporary)?;
            if attributes.is_none() {
                self.directory.restrict_twin_directory(name, temporary)?;
            }
            self.lock.record_rename(temporary, &path)?;
            reach_fault_point()?;
            // Another job may have created and filled the directory meanwhile.
            fs::rename(temporary, &path)
                .tolerate(ErrorKind::DirectoryNotEmpty)
                .context("create", &path)
        })?;
        find_metadata(&path).map(drop)
    }
}
