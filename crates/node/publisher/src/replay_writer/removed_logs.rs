//! Publishes the appends to a closed log that another process has removed or emptied since their seal, as `gzip` does.
//! They become a new file, as if that process had come first. The next seal of a further append rolls the job back,
//! since the working copy still has the old bytes.
//!
//! ```text
//! removed-logs/KEY/EPOCH    a link to the number of bytes that have gone with the old file
//! ```

use std::io::ErrorKind;
use std::path::PathBuf;

use respare_types::Epoch;

use crate::change_writer::ChangeWriter;
use crate::directory::{OutputDirectory, find_metadata, read_number_marker};
use crate::error::{IoContext, IoTolerance, Result};
use crate::extended_attributes::ExtendedAttributes;
use crate::launch_record::read_umask;
use crate::name::OutputName;
use crate::order::History;
use crate::publishing_lock::PublishingLock;
use crate::record::{Change, ChangeKind};
use crate::replay::{Replay, Step};
use crate::revision::Revision;

/// The new file is built in memory.
const MAX_TAIL_BYTES: u64 = 256 << 20;

fn get_markers_path(directory: &OutputDirectory, name: &OutputName) -> PathBuf {
    directory.staging.join("removed-logs").join(name.compute_key())
}

fn get_marker_path(directory: &OutputDirectory, epoch: Epoch, name: &OutputName) -> PathBuf {
    get_markers_path(directory, name).join(epoch.to_string())
}

impl OutputDirectory {
    /// Returns whether a publication has started the log `name` again, so that it can be shorter than its working copy.
    pub fn has_restarted_log(&self, name: &OutputName) -> Result<bool> {
        Ok(find_metadata(&get_markers_path(self, name))?.is_some())
    }
}

/// Call it for a `change` whose file is gone or empty, and was not found elsewhere. `applied_steps` are those that are
/// published. Returns whether its appends can become a new file.
pub(crate) fn record_removed_log(
    lock: &PublishingLock,
    epoch: Epoch,
    replay: &Replay,
    applied_steps: &[Step],
    Change { name, kind, history, .. }: &Change,
) -> Result<bool> {
    let &ChangeKind::Patch { previous_length, length, .. } = kind else { return Ok(false) };
    let mut steps = replay.steps.iter().filter(|step| step.version.name == name);
    // Without `O_APPEND`, the bytes can belong at their offsets.
    let is_log = history.is_appended
        && steps.all(|step| {
            step.version
                .lifetime_index
                .map(|index| &replay.lifetimes[index])
                .is_some_and(|it| it.overwrites.is_empty() && !it.has_unsaved_overwrite)
        });
    let last_step = applied_steps.iter().rfind(|step| step.version.name == name);
    let offset = last_step.map_or(previous_length, Step::get_length);
    let path = lock.directory.get_published_path(name);
    // After an interrupted append, the old file has had an unknown part of the bytes.
    if !is_log
        || offset == 0
        || length.checked_sub(offset).is_none_or(|count| count == 0 || count > MAX_TAIL_BYTES)
        || lock.is_interrupted(name)?
        || find_metadata(path.parent().unwrap_or(&path))?.is_none()
    {
        return Ok(false);
    }
    let marker = get_marker_path(&lock.directory, epoch, name);
    lock.directory.create_staging_parents(&marker)?;
    lock.write_marker(offset.to_string().as_ref(), &marker)?;
    tracing::warn!(
        "another process has removed or emptied {}, so it starts again with what the program has appended after its first {offset} bytes",
        path.display()
    );
    Ok(true)
}

impl<'a> ChangeWriter<'a> {
    /// Applies `step` if [`record_removed_log`] has accepted its file, and returns whether it has. Only the last
    /// step of that file has an effect.
    pub(super) fn apply_to_removed_log(
        &mut self,
        epoch: Epoch,
        replay: &Replay<'a>,
        step: &Step<'a>,
    ) -> Result<bool> {
        let name = step.version.name;
        // The marker follows a failed attempt.
        if !self.lock.may_repeat_changes || !matches!(step.end, Some(ChangeKind::Patch { .. })) {
            return Ok(false);
        }
        let offset = read_number_marker(&get_marker_path(self.directory, epoch, name))?;
        let Some((offset, content)) = offset.zip(self.get_version_content(replay, step)) else {
            return Ok(false);
        };
        if step.version.is_final {
            let (mut kind, path) =
                (content.create_tail(offset)?, self.directory.get_published_path(name));
            let result = ExtendedAttributes::read(&path).tolerate(ErrorKind::NotFound);
            let extended_attributes = result.context("inspect", &path)?;
            // The ACL has gone with the old file, and its mask must not give the group more than a new file does.
            if let (ChangeKind::Replace { attributes, .. }, None) =
                (&mut kind, &extended_attributes)
            {
                attributes.mode &= !read_umask().unwrap_or(0o077);
            }
            let empty_file =
                self.directory.find_published_metadata(name)?.filter(|it| it.len() == 0);
            let revisions = empty_file.iter().map(Revision::from_metadata);
            revisions
                .chain(Revision::from_change(&kind))
                .for_each(|it| self.add_revision(name, it));
            let mut history = History::default();
            // Another writer of the new file keeps its bytes.
            history.base_length = Some(0);
            self.apply_change(&Change {
                extended_attributes,
                ..step.create_change(replay, kind, history)
            })?;
        }
        Ok(true)
    }
}
