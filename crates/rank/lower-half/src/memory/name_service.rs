//! The caches of nscd and sssd, which a lookup of a user or a host maps into the process.
//!
//! Each belongs to one host, and changes at any time, so an image holds none of its bytes. A restore
//! maps a cache that its client library recognizes as invalid. The next lookup then asks the daemon
//! of the new host for another.

use std::path::Path;

use respare_kernel_state::SSSD_CACHE_DIRECTORY;

use super::maps::MapsEntry;

/// Where distributions put nscd's persistent and temporary databases.
const NSCD_DIRECTORIES: [&str; 5] =
    ["/var/cache/nscd", "/var/db/nscd", "/var/lib/nscd", "/var/run/nscd", "/run/nscd"];

/// The start of an invalid cache, whose other bytes are zeros.
///
/// As glibc's `struct database_pers_head`, it has an expired timestamp. For a lookup that is in
/// progress, `gc_cycle` at index 2 shows a garbage collection, and the divisor `module` at index 10
/// is not zero. As sssd's `struct sss_mc_header`, it has no valid barrier.
pub(super) const INVALID_HEADER: [i32; 11] = [0, 0, -1, 0, 0, 0, 0, 0, 0, 0, 1];

pub(super) fn is_cache(entry: &MapsEntry<'_>) -> bool {
    let mut directories = NSCD_DIRECTORIES.into_iter().chain([SSSD_CACHE_DIRECTORY]);
    entry.is_shared
        && entry.protection == libc::PROT_READ
        && directories.any(|directory| entry.get_path().parent() == Some(Path::new(directory)))
}
