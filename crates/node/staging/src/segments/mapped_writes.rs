//! Lets the modification time of an attached segment show a later write through a mapping. The kernel updates that
//! time only at the first write to a clean page.

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::SystemTime;

use respare_output_client::open_files::{list_descriptors, list_file_mappings};
use respare_publisher::other_writers::has_writer;

fn is_open_without_mapping(path: &Path, process_id: u32) -> bool {
    list_descriptors(process_id)
        .is_ok_and(|all| all.iter().any(|it| it.is_writable && it.path == path))
        && list_file_mappings(process_id).is_ok_and(|all| all.iter().all(|it| it.path != path))
}

/// Sets the time of the segment `file` at `path` to 0, unless a later write could leave it so. `process_id` is the
/// caller, unless several ranks share the segment.
pub fn reset_modification_time(
    file: &File,
    path: &Path,
    process_id: Option<u32>,
) -> io::Result<()> {
    let may_have_writer = has_writer(path) != Some(false);
    // No page of tmpfs becomes clean, so each call on the name copies the segment again.
    if may_have_writer && rustix::fs::fstatfs(file)?.f_type == libc::TMPFS_MAGIC {
        return file.set_modified(SystemTime::now());
    }
    file.set_modified(SystemTime::UNIX_EPOCH)?;
    match may_have_writer && !process_id.is_some_and(|id| is_open_without_mapping(path, id)) {
        true => file.sync_data(),
        false => Ok(()),
    }
}
