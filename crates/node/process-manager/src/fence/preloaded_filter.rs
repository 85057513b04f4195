//! The files through which `preload/listeners.c` gets the filter, and reports where it is attached.

use std::path::Path;
use std::{fs, io};

use socket2::SockFilter;

pub(crate) const FILTER_DIRECTORY_VARIABLE: &str = "RESPARE_LISTENER_FILTER_DIRECTORY";
const FILTER_NAME: &str = "listener-filter";
const MARKER_PREFIX: &str = "filtered-listener-";

/// Call it before any rank proceeds in `MPI_Init`.
pub(super) fn publish_filter(directory: &Path, filter: &[SockFilter]) -> io::Result<()> {
    // SAFETY: a `SockFilter` is a transparent `sock_filter`, whose 8 bytes have no padding.
    let bytes = unsafe { std::slice::from_raw_parts(filter.as_ptr().cast(), size_of_val(filter)) };
    let temporary_path = directory.join(FILTER_NAME).with_extension("new");
    fs::write(&temporary_path, bytes)?;
    fs::rename(temporary_path, directory.join(FILTER_NAME))
}

/// Leaves later listeners, which are the program's own, without a filter.
pub(super) fn withdraw_filter(directory: &Path) {
    let _ = fs::remove_file(directory.join(FILTER_NAME));
}

pub(super) fn has_filter(directory: &Path, socket_inode: u64) -> bool {
    directory.join(format!("{MARKER_PREFIX}{socket_inode}")).exists()
}

pub(super) fn is_published(directory: &Path) -> bool {
    directory.join(FILTER_NAME).exists()
}
