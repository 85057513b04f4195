//! Detects a working copy that a process outside the job has removed, as `find -exec gzip` does, and a
//! published file that it has moved or emptied under unsaved changes. The job then rolls back, so that the
//! program repeats its calls on the files as they are now.

use std::io::ErrorKind;

use respare_publisher::error::{OutputError, Result};
use respare_publisher::journal::EventKind;
use respare_publisher::name::OutputName;
use respare_publisher::order::History;
use respare_publisher::record::{Change, ChangeKind};

use crate::rounds::Usages;
use crate::workspace::{Entry, Workspace};

impl Workspace {
    pub fn report_vanished_copy(&self, name: &OutputName) -> OutputError {
        OutputError::Outdated(format!(
            "another process has removed {}, the unpublished version of \"{name}\"; keep other tools out \
             of the directories .respare*",
            self.get_staged_path(name).display()
        ))
    }

    /// Fails if `sealed`, the result of sealing `name`, builds on a published file that another process has
    /// moved, removed, emptied, or replaced by another kind of entry. `was_held` says that a process held it open at
    /// the last seal.
    pub fn check_published_base(
        &self,
        name: &OutputName,
        sealed: &Result<Option<ChangeKind>>,
        history: &History,
        was_held: bool,
    ) -> Result<()> {
        let has_lost_base = || match sealed {
            Ok(Some(ChangeKind::Patch { previous_length, .. })) => {
                match self.find_published(name)? {
                    Some(Entry { metadata, .. }) => Ok(!metadata.is_file()
                        || metadata.len() < *previous_length
                            && self.directory.has_restarted_log(name)?
                        || metadata.len() == 0
                            && (*previous_length > 0 || self.read_origin_length(name)? > Some(0))),
                    None => Ok(true),
                }
            }
            // The whole file would repeat what the user has archived, or take the place of a link to that.
            Ok(Some(ChangeKind::Replace { .. })) if !history.is_unlinked => {
                Ok(self.read_origin_length(name)?.is_some()
                    && self
                        .find_lower(name)?
                        .map_or(!history.is_replaced, |it| !it.metadata.is_file()))
            }
            Err(error) if error.get_io_kind() == Some(ErrorKind::NotFound) => {
                Ok(self.find_published(name)?.is_none())
            }
            _ => Result::Ok(false),
        };
        // A publication may have ended since the first lookup.
        if !(has_lost_base()? && self.is_origin_published(name)? && has_lost_base()?) {
            return Ok(());
        }
        Err(self.report_lost_base(name, was_held))
    }

    /// Fails if the program has renamed, truncated or removed `name` with bytes that the published log has lost, since a
    /// publication has started it again.
    pub fn check_restarted_log(&self, name: &OutputName) -> Result<()> {
        let Some(length) = self.read_origin_length(name)? else { return Ok(()) };
        let is_outdated = self.directory.has_restarted_log(name)?
            && self.is_origin_published(name)?
            && self.find_published(name)?.is_some_and(|file| file.metadata.len() < length);
        if is_outdated { Err(self.report_lost_base(name, false)) } else { Ok(()) }
    }

    /// Fails if another process has put a link or a file in the place of a directory in which `changes` lie.
    pub fn check_published_ancestors(&self, changes: &[Change]) -> Result<()> {
        let ancestor = self.find_replaced_ancestor(changes.iter().map(|change| &change.name))?;
        ancestor.map_or(Ok(()), |name| Err(self.report_lost_base(&name, false)))
    }

    /// Fails the next seal. Call it if a call reads or renames the changed working copy of `name`, whose published
    /// file is gone or empty: the seal may no longer find a change of that name.
    pub fn record_outdated_use(&self, name: &OutputName) -> Result<()> {
        let was_held = self.has_held_flag(name)?;
        self.journal_writer.outdated_name.get_or_init(|| (name.clone(), was_held));
        Ok(())
    }

    fn report_lost_base(&self, name: &OutputName, was_held: bool) -> OutputError {
        // A rollback would restore that descriptor, and repeat the write.
        if was_held {
            return self.report_write_to_moved_file(name);
        }
        OutputError::Outdated(format!(
            "another process has moved, removed or emptied {}, which has unpublished changes",
            self.directory.get_published_path(name).display()
        ))
    }

    /// Tells the owners of `usages` which names must have a working copy or a whiteout.
    pub fn mark_unsealed_copies(&self, usages: &mut Usages) -> Result<()> {
        if let Some((name, was_held)) = self.journal_writer.outdated_name.get() {
            return Err(self.report_lost_base(name, *was_held));
        }
        for (name, usage) in usages {
            usage.has_unsealed_copy = self.journal_writer.unsealed_names.contains(name);
        }
        self.journal_writer
            .vanished_name
            .as_ref()
            .map_or(Ok(()), |name| Err(self.report_vanished_copy(name)))
    }

    /// Records that the working copy of `name`, if there is one, has changes that no other file has.
    pub fn record_unsealed_copy(&mut self, name: &OutputName) -> Result<()> {
        if !self.journal_writer.unsealed_names.contains(name) && self.find_staged(name)?.is_some() {
            self.journal_writer.unsealed_names.insert(name.clone());
        }
        Ok(())
    }

    /// Call it for each event, which could start a vanished working copy again. Only the next seal fails,
    /// since a fenced node loses its working copies too, and must not end the job.
    pub fn track_unsealed_copy(&mut self, name: &OutputName, kind: &EventKind) -> Result<()> {
        let is_replaced =
            || self.histories.by_name.get(name).is_some_and(|history| history.is_replaced);
        match kind {
            EventKind::Write { .. } => self.record_unsealed_copy(name),
            EventKind::Close if is_replaced() => self.record_unsealed_copy(name),
            // A removal by the program creates the whiteout first.
            EventKind::Create { .. } | EventKind::Open(_)
                if self.journal_writer.unsealed_names.contains(name)
                    && self.find_staged(name)?.is_none()
                    && self.read_whiteout(name)?.is_none() =>
            {
                self.journal_writer.vanished_name = Some(name.clone());
                Ok(())
            }
            _ => Ok(()),
        }
    }
}
