//! Detects a working copy that a process outside the job has removed, as `find -exec gzip` does.

use respare_publisher::directory::report_damage;
use respare_publisher::error::{OutputError, Result};
use respare_publisher::journal::EventKind;
use respare_publisher::name::OutputName;

use crate::rounds::Usages;
use crate::workspace::Workspace;

impl Workspace {
    pub fn report_vanished_copy(&self, name: &OutputName) -> OutputError {
        let reason = format!(
            "this unpublished version of \"{name}\" is missing; keep other tools out of the directories .respare*"
        );
        report_damage(&self.get_staged_path(name), reason)
    }

    /// Tells the owners of `usages` which names must have a working copy or a whiteout.
    pub fn mark_unsealed_copies(&self, usages: &mut Usages) -> Result<()> {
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
