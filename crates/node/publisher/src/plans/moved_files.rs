//! Follows a file that another process renames between the seal of its patch and the publication, as a rotation
//! of logs does. The program's writes have preceded that rename, so they belong in the renamed file.
//!
//! ```text
//! moved-bases/EPOCH/KEY    a link to the name that gets the patch of the name with KEY, or to that name
//!                          itself if the search has failed
//! ```

use std::collections::{HashMap, HashSet};
use std::fs::Metadata;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use respare_types::Epoch;

use crate::directory::{OutputDirectory, list_directory, read_marker};
use crate::error::{IoContext, OutputError, Result};
use crate::journal::Journal;
use crate::link_search::find_moved_files;
use crate::name::OutputName;
use crate::progress::Progress;
use crate::publishing_lock::PublishingLock;
use crate::record::{Change, ChangeKind};
use crate::replay::Replay;
use crate::replay_writer::removed_logs::record_removed_log;
use crate::revision::{Revision, is_same_time};

/// The inode numbers of the published files to which patches apply.
pub type BaseInodes = Vec<(OutputName, u64)>;

fn get_markers_path(directory: &OutputDirectory, epoch: Epoch) -> PathBuf {
    directory.staging.join("moved-bases").join(epoch.to_string())
}

/// Call it directly after the seal. It omits a file that is still open, whose next write could not follow.
pub(crate) fn read_base_inodes(directory: &OutputDirectory, changes: &[Change]) -> BaseInodes {
    let patches = changes.iter().filter(|Change { kind, history, .. }| {
        matches!(kind, ChangeKind::Patch { .. }) && history.get_completion().is_some()
    });
    // Without its inode, a moved file fails the publication.
    let read_inode = |name| Some(directory.get_published_path(name).symlink_metadata().ok()?.ino());
    patches.filter_map(|Change { name, .. }| Some((name.clone(), read_inode(name)?))).collect()
}

/// Gives the patches of `epoch` the names that [`record_moved_files`] has found.
pub(crate) fn redirect_patches(
    directory: &OutputDirectory,
    epoch: Epoch,
    changes: &mut [Change],
    journal: &mut Journal,
) -> Result<()> {
    let markers_path = get_markers_path(directory, epoch);
    if list_directory(&markers_path)?.is_empty() {
        return Ok(());
    }
    let mut new_names = HashMap::new();
    for change in changes.iter_mut().filter(|it| matches!(it.kind, ChangeKind::Patch { .. })) {
        let target = read_marker(&markers_path.join(change.name.compute_key()))?;
        let new_name = target.as_deref().and_then(OutputName::from_path);
        if let Some(new_name) = new_name.filter(|new_name| *new_name != change.name) {
            change.identity = None;
            new_names.insert(std::mem::replace(&mut change.name, new_name.clone()), new_name);
        }
    }
    for event in &mut journal.events {
        if let Some(new_name) = new_names.get(&event.name) {
            event.name = new_name.clone();
        }
    }
    Ok(())
}

/// Returns whether `file` is as it was before `change`, or after one of its steps. Its inode number can have been reused.
fn is_base_of(change: &Change, file: &Metadata) -> bool {
    let modified = Revision::from_metadata(file).modified;
    change.history.predecessors.iter().flatten().any(|revision| revision.matches(file))
        || Revision::from_change(&change.kind).is_some_and(|it| is_same_time(modified, it.modified))
}

/// Searches for the files of `base_inodes` that have lost their names. Call it after the publication of `epoch` has
/// failed with `error`. If it finds one, or can start it again, it returns the error after which a publication is repeated, and else `error`.
pub(crate) fn record_moved_files(
    lock: &PublishingLock,
    epoch: Epoch,
    (changes, journal): (&[Change], &Journal),
    base_inodes: BaseInodes,
    error: OutputError,
) -> Result<OutputError> {
    let may_be_moved = error.get_io_kind() == Some(ErrorKind::NotFound)
        || matches!(error, OutputError::Damaged { .. });
    if !may_be_moved || !lock.is_held() {
        return Ok(error);
    }
    // Without a replay, the indexes of the steps depend on the names.
    let Some(replay) = Replay::create(changes, journal) else { return Ok(error) };
    let (directory, base_inodes) = (&lock.directory, HashMap::<_, _>::from_iter(base_inodes));
    let get_marker_path =
        |change: &Change| get_markers_path(directory, epoch).join(change.name.compute_key());
    let mut missing_changes = HashMap::new();
    for change in changes {
        // `logrotate` creates an empty file in the place of the old one.
        if let Some(&inode) = base_inodes.get(&change.name)
            && directory
                .find_published_metadata(&change.name)?
                .is_none_or(|file| file.len() == 0 && !is_base_of(change, &file))
            && read_marker(&get_marker_path(change))?.is_none()
        {
            missing_changes.insert(inode, change);
        }
    }
    let old_paths = missing_changes
        .iter()
        .map(|(&inode, change)| (inode, directory.get_published_path(&change.name)));
    let new_paths = find_moved_files(&old_paths.collect(), |file| {
        is_base_of(missing_changes[&file.ino()], file)
    });
    let root = directory.root.canonicalize().context("resolve", &directory.root)?;
    let own_names = HashSet::<_>::from_iter(changes.iter().map(|change| &change.name));
    let convert_path = |path: &Path| {
        let name = OutputName::from_path(path.strip_prefix(&root).unwrap_or(path))?;
        // Under `verify`, an outside name stands for another path.
        let is_published =
            directory.get_published_path(&name).canonicalize().is_ok_and(|it| it == path);
        Some(name).filter(|name| is_published && !own_names.contains(name))
    };
    let applied_steps =
        &replay.steps[..Progress::read(directory, epoch)?.start_index.min(replay.steps.len())];
    let mut error = error;
    for (inode, change) in &missing_changes {
        let new_name = new_paths.get(inode).and_then(|path| convert_path(path));
        // This comes first, since the marker of the search prevents another attempt.
        let is_restarted = !new_paths.contains_key(inode)
            && record_removed_log(lock, epoch, &replay, applied_steps, change)?;
        let marker = get_marker_path(change);
        directory.create_staging_parents(&marker)?;
        lock.write_marker(new_name.as_ref().unwrap_or(&change.name).as_path(), &marker)?;
        if let Some(new_name) = &new_name {
            tracing::info!(
                "\"{}\" has been renamed to \"{new_name}\", which gets its changes of epoch {epoch}",
                change.name
            );
        }
        if new_name.is_some() || is_restarted {
            let path = directory.get_published_path(&change.name);
            error = OutputError::Io { action: "update", path, cause: ErrorKind::NotFound.into() };
        }
    }
    Ok(error)
}
