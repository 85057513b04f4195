//! Decides whether a process can enter the next generation, or must be relaunched.

use std::{fs, io, process};

use super::audit::has_child_process;
use super::held_files;
use crate::OutputClient;
use crate::open_files::{STAGING_MARKER, list_descriptors};

/// Returns what would carry the lost generation into the next one. It completes "rank N ...".
///
/// Any thread counts, since even one that outlives all steps can have lost work in its queue.
pub(super) fn find_rollback_obstacle(client: &OutputClient) -> io::Result<Option<&'static str>> {
    if fs::read_dir("/proc/self/task")?.count() > 1 {
        return Ok(Some("has another thread"));
    }
    if has_child_process() {
        return Ok(Some("has a child process"));
    }
    if held_files::has_released_stream() {
        return Ok(Some("has closed or redirected stdout or stderr"));
    }
    // The agent removes it before it starts a new process, which no longer knows its path.
    if client.has_lost_creation()? {
        return Ok(Some("has created a temporary entry in a lost step"));
    }
    let has_staged_descriptor = list_descriptors(process::id())?.iter().any(|descriptor| {
        descriptor.path.to_string_lossy().contains(STAGING_MARKER)
            && !held_files::contains_descriptor(descriptor.number)
    });
    Ok(has_staged_descriptor.then_some("holds a file or directory of the lost generation"))
}
