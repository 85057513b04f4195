//! Corrects the paths in `/proc`, which miss the renames and removals of other hosts, and show a file
//! as deleted once a lookup of it has failed.

use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use respare_output_client::Agent;
use respare_output_client::open_files::{parse_path, strip_deleted_suffix};
use respare_output_client::protocol::{Operation, Reply};

use super::{PrivateMapping, SharedMapping};

/// Returns the current path of the regular file with `inode`, for which the kernel shows `path`.
pub fn find_current_path(path: &Path, inode: u64) -> io::Result<PathBuf> {
    let bytes = path.as_os_str().as_bytes();
    if parse_path(strip_deleted_suffix(bytes), None, false).is_none() {
        return Ok(path.into());
    }
    match Agent::from_environment()?.call(Operation::FindHeldPath { path: bytes.into(), inode })? {
        Reply::Path(path) => Ok(OsString::from_vec(path).into()),
        reply => Err(io::Error::other(format!("expected a path from the agent, found {reply:?}"))),
    }
}

pub fn correct_shared_mapping(mapping: &SharedMapping) -> io::Result<SharedMapping> {
    let path = find_current_path(&mapping.path, mapping.inode)?;
    Ok(SharedMapping { path, range: mapping.range.clone(), ..*mapping })
}

pub fn correct_private_mapping(mapping: &PrivateMapping) -> io::Result<PrivateMapping> {
    Ok(PrivateMapping {
        line: correct_shared_mapping(&mapping.line)?,
        private_pages: mapping.private_pages.clone(),
    })
}
