//! Locks that exclude the other nodes while one call changes a name in several steps.
//!
//! A call that gets [`OutputError::Locked`] is repeated from its start, so it takes its locks before its
//! first journal event.

use std::fs;
use std::io::{self, ErrorKind};
use std::ops::Deref;
use std::os::unix::fs::symlink;
use std::path::Path;

use respare_publisher::directory::generate_unique_name;
use respare_publisher::error::{IoContext, IoTolerance, OutputError, Result};
use respare_publisher::name::OutputName;

use crate::workspace::{Entry, Layer, Workspace};

const LOCK_SUFFIX: &str = "lock";

/// Runs `work` with the lock `path`, which `workspace` may hold already.
pub fn hold_lock<W: Deref<Target = Workspace>, T>(
    mut workspace: W,
    path: &Path,
    work: impl FnOnce(&mut W) -> Result<T>,
) -> Result<T> {
    let update = |workspace: &W, is_held| {
        let mut locks = workspace.held_locks.lock().expect("only the output thread locks it");
        if is_held { locks.insert(path.into()) } else { locks.remove(path) }
    };
    if !update(&workspace, true) {
        return work(&mut workspace);
    }
    let result = workspace.directory.create_staging_parents(path).and_then(|()| {
        // A restarted NFS server can answer this node's own request with `EEXIST`.
        let token = generate_unique_name("holder");
        let result = symlink(&token, path).tolerate(ErrorKind::AlreadyExists);
        if result.context("create", path)?.is_none()
            && fs::read_link(path).ok() != Some(token.into())
        {
            return Err(OutputError::Locked);
        }
        let result = work(&mut workspace);
        // Only a rollback discards a lock that stays, and `ESTALE` can repeat the call or go to the program instead.
        let removal = fs::remove_file(path).map_err(|error| match error.kind() {
            ErrorKind::StaleNetworkFileHandle => io::Error::from_raw_os_error(libc::EIO),
            _ => error,
        });
        removal.tolerate(ErrorKind::NotFound).context("remove", path).and(result)
    });
    update(&workspace, false);
    result
}

/// Runs `work` with the lock of `name`.
pub fn hold_name_lock<W: Deref<Target = Workspace>, T>(
    workspace: W,
    name: &OutputName,
    work: impl FnOnce(&mut W) -> Result<T>,
) -> Result<T> {
    let path = workspace.get_marker_path(name, LOCK_SUFFIX);
    hold_lock(workspace, &path, work)
}

/// Runs `work`, which gives `entry` a working copy unless it is one. Fails with [`OutputError::Locked`]
/// also if another node has copied, renamed or removed `name` since `entry` was found.
pub fn hold_original<W: Deref<Target = Workspace>, T>(
    mut workspace: W,
    name: &OutputName,
    entry: &Entry,
    work: impl FnOnce(&mut W) -> Result<T>,
) -> Result<T> {
    if entry.layer == Layer::Staged {
        return work(&mut workspace);
    }
    hold_name_lock(workspace, name, |workspace| match workspace.find_entry(name)? {
        Some(current) if current.layer != Layer::Staged => work(workspace),
        _ => Err(OutputError::Locked),
    })
}

impl Workspace {
    /// Runs `work`, or fails with [`OutputError::Locked`] while another node does so for `name`.
    pub fn run_locked(&self, name: &OutputName, work: impl FnOnce() -> Result<()>) -> Result<()> {
        hold_name_lock(self, name, |_| work())
    }

    pub fn run_with_lock(&self, lock: &Path, work: impl FnOnce() -> Result<()>) -> Result<()> {
        hold_lock(self, lock, |_| work())
    }
}
