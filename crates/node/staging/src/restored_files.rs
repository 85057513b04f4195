//! Makes the working copies of the large files that restored images will open, with the help of all workers.
//!
//! Each is a new inode, which gets its name only once it is complete. Where that fails for a reason other than a
//! fault of the file system, the rank's own call copies the file.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;

use respare_publisher::attributes::{Attributes, open_for_reading};
use respare_publisher::directory::{generate_unique_name, remove_file_if_present};
use respare_publisher::error::{IoContext, IoTolerance, Result};
use respare_publisher::extended_attributes::copy_extended_attributes;
use respare_publisher::name::OutputName;
use respare_publisher::nfs;

use crate::read_only_directories::change_staged_entry;
use crate::spread_copies::{CopyTask, Receipts, Selection};
use crate::workspace::{Entry, Layer, Workspace};

/// The copies that this worker owns, each with its original as it was before the copy.
#[derive(Default)]
pub struct RestoredFiles(Vec<(CopyTask, Entry)>);

impl RestoredFiles {
    /// Call it after the reset of `held_names`, which this worker owns.
    pub fn plan_copies(workspace: &Workspace, held_names: &[OutputName]) -> Result<Self> {
        let mut copies = Vec::new();
        for name in held_names {
            let Some(original) = workspace.find_entry(name)? else { continue };
            let Entry { layer, path, metadata } = &original;
            if *layer != Layer::Published
                || !metadata.is_file()
                || !workspace.is_large(metadata.len())
                // Such names share one working copy; see `hard_links`.
                || metadata.nlink() > 1
                || !CopyTask::can_read(&original)
            {
                continue;
            }
            let staging =
                workspace.directory.find_or_create_staging(path.parent().unwrap_or(path))?;
            let generation = staging.join(workspace.root.file_name().unwrap_or_default());
            let (target, selection) = (
                generation.join(generate_unique_name("copy")),
                Selection::Whole { length: metadata.len() },
            );
            copies.push((
                CopyTask::create(workspace, name, &original, &target, selection)?,
                original,
            ));
        }
        Ok(Self(copies))
    }

    pub fn iterate_tasks(&self) -> impl Iterator<Item = &CopyTask> {
        self.0.iter().map(|(task, _)| task)
    }

    /// Turns the complete copies into working copies, and returns their names.
    pub fn finish_copies(
        self,
        workspace: &Workspace,
        receipts: &mut Receipts,
    ) -> Result<Vec<OutputName>> {
        let mut names = Vec::new();
        for (task, original) in self.0 {
            let get_state = |Entry { metadata: it, .. }: &Entry| {
                (it.ino(), it.len(), it.mtime(), it.mtime_nsec(), it.ctime(), it.ctime_nsec())
            };
            let is_unchanged = workspace
                .find_entry(&task.name)?
                .is_some_and(|it| get_state(&it) == get_state(&original));
            if receipts.take_checksums(&task).is_some()
                && is_unchanged
                && adopt_copy(workspace, &task, &original)?
            {
                names.push(task.name.clone());
            }
            remove_file_if_present(&task.get_target_path(workspace))?;
        }
        Ok(names)
    }
}

/// Returns `false` if the working copy belongs on another mount than the target of `task`.
fn adopt_copy(workspace: &Workspace, task: &CopyTask, original: &Entry) -> Result<bool> {
    let (name, target) = (&task.name, task.get_target_path(workspace));
    let set_attributes = || {
        let copy = nfs::use_current_entry(&target, || File::options().write(true).open(&target))?;
        copy_extended_attributes(&open_for_reading(&original.path)?, &copy)?;
        Attributes::from_metadata(&original.metadata).apply(&copy)
    };
    set_attributes().context("make a working copy of", &original.path)?;
    workspace.prepare_working_copy(name, original)?;
    let path = workspace.get_staged_path(name);
    let result = change_staged_entry(&path, || fs::hard_link(&target, &path));
    // A restarted NFS server can report the link that it has made.
    let result = result.tolerate(ErrorKind::AlreadyExists).tolerate(ErrorKind::CrossesDevices);
    match result.context("create", &path)? {
        Some(_) => workspace.record_copy(name, original).map(|()| true),
        None => workspace.remove_origin(name).map(|()| false),
    }
}
