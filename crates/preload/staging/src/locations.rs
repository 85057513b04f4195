//! Decides by a path whether the agent must see a call.

use core::ffi::c_int;
use core::sync::atomic::AtomicBool;
use core::sync::atomic::Ordering::SeqCst;

use respare_interpose::{ByteString, PathBuffer};

use crate::buffers::allocate_path;
use crate::environment::{
    LAUNCH_DIRECTORY, OUTPUT_DIRECTORY, OUTSIDE_FLAG_PATH, TEMPORARY_DIRECTORY,
    UNPROTECTED_DIRECTORIES, is_serving_mpi, is_verify_run,
};
use crate::foreign_memory::is_huge_page_directory;
use crate::kernel::{self, OwnedDescriptor};

/// Every path in a staging directory contains this.
const STAGING_MARKER: &[u8] = b"/.respare/staging-";

/// Splits a path in a staging directory into the path of that directory's grandparent, and the
/// rest from the job's id on.
pub(crate) fn split_staging_path(path: &[u8]) -> Option<(&[u8], &[u8])> {
    let index = path.find_text(STAGING_MARKER)?;
    Some((&path[..=index], &path[index + STAGING_MARKER.len()..]))
}

pub(crate) fn is_staging_path(path: &[u8]) -> bool {
    split_staging_path(path).is_some()
}

/// Returns whether `descriptor` refers to a working copy or a listing.
#[inline(never)]
pub(crate) fn is_in_staging(descriptor: c_int) -> bool {
    let mut path = allocate_path();
    kernel::read_descriptor_path(descriptor, &mut path);
    is_staging_path(&path)
}

#[inline]
fn is_inside(path: &[u8], directory: &[u8]) -> bool {
    !directory.is_empty()
        && path
            .strip_prefix(directory)
            .is_some_and(|rest| directory.len() == 1 || matches!(rest, [] | [b'/', ..]))
}

fn is_temporary(path: &[u8]) -> bool {
    is_inside(path, b"/tmp")
        || is_inside(path, b"/var/tmp")
        || is_inside(path, TEMPORARY_DIRECTORY.get_bytes())
}

pub(crate) fn is_unprotected(path: &[u8]) -> bool {
    UNPROTECTED_DIRECTORIES
        .get_bytes()
        .split(|&byte| byte == b':')
        .any(|directory| is_inside(path, directory))
}

/// Returns whether the resolved `path` is in the launch directory or the output directory, and not unprotected.
pub(crate) fn is_in_protected_directory(path: &[u8]) -> bool {
    (is_inside(path, LAUNCH_DIRECTORY.get_bytes()) || is_inside(path, OUTPUT_DIRECTORY.get_bytes()))
        && !is_unprotected(path)
}

/// The agent stages nothing in these directories; staging's `outside.rs` has the same list.
pub(crate) fn is_installed(path: &[u8]) -> bool {
    const DIRECTORIES: [&str; 12] = [
        "/bin",
        "/etc",
        "/lib",
        "/lib32",
        "/lib64",
        "/sbin",
        "/usr/bin",
        "/usr/include",
        "/usr/lib",
        "/usr/lib64",
        "/usr/sbin",
        "/usr/share",
    ];
    DIRECTORIES.iter().any(|directory| is_inside(path, directory.as_bytes()))
}

/// Returns whether any rank may have staged `path`, which is outside the launch directory.
fn may_be_staged_outside(path: &[u8]) -> bool {
    static IS_FLAG_SET: AtomicBool = AtomicBool::new(false);
    if is_installed(path) {
        return false;
    }
    if !IS_FLAG_SET.load(SeqCst) {
        // An NFS client asks the server for the length of a file that is opened.
        let Ok(flag) = OwnedDescriptor::open_path(OUTSIDE_FLAG_PATH.get_text(), libc::O_RDONLY)
        else {
            return true;
        };
        IS_FLAG_SET
            .fetch_or(kernel::seek_descriptor(flag.get_number(), 0, libc::SEEK_END) != 0, SeqCst);
    }
    IS_FLAG_SET.load(SeqCst)
}

/// What a call does with its path.
#[derive(Clone, Copy)]
pub(crate) struct Access {
    pub(crate) is_change: bool,
    pub(crate) is_open: bool,
    pub(crate) checks_temporary_files: bool,
    pub(crate) is_code: bool,
}

enum Location {
    /// In /proc or /sys.
    Kernel,
    /// In a staged directory, or not resolvable here.
    Staged,
    Outside,
}

/// Returns the target if `path` is a symbolic link, which it holds in the spare bytes of `path`. An
/// empty one stands for a target that does not fit.
fn read_link_in_place(path: &mut PathBuffer) -> Option<&[u8]> {
    let (path, target) = path.split_spare_bytes();
    // SAFETY: `path` is a string, and the kernel writes at most `target.len()` bytes.
    let length = unsafe {
        call_unstaged!(
            libc::SYS_readlinkat,
            libc::AT_FDCWD,
            path,
            target.as_mut_ptr(),
            target.len()
        )
    };
    let length = usize::try_from(length).ok().filter(|&length| length > 0)?;
    // SAFETY: the kernel has written `length` bytes.
    Some(if length < target.len() { unsafe { target[..length].assume_init_ref() } } else { &[] })
}

/// Resolves the absolute `path`, which it overwrites, until its location is known.
fn resolve_path(path: &mut PathBuffer, resolved: &mut PathBuffer) -> Location {
    const MAX_LINK_COUNT: u32 = 40;
    let launch_directory = LAUNCH_DIRECTORY.get_bytes();
    let output_directory = OUTPUT_DIRECTORY.get_bytes();
    let mut resolved_byte_count = 0;
    let mut link_count = 0;
    loop {
        let (name, rest) = path[resolved_byte_count..].skip_bytes(b"/").split_before(b'/');
        resolved_byte_count = path.len() - rest.len();
        let parent_length = resolved.len();
        match name {
            b"" => return Location::Outside,
            b"." => {}
            b".." => resolved.truncate(resolved.split_file_name().0.len().saturating_sub(1)),
            _ if parent_length + name.len() + 3 > respare_interpose::PATH_MAX => {
                return Location::Staged;
            }
            _ => _ = resolved.append_text(b"/").and_then(|()| resolved.append_text(name)),
        }
        if is_inside(resolved, b"/proc") || is_inside(resolved, b"/sys") {
            return Location::Kernel;
        }
        if is_inside(resolved, launch_directory)
            || is_inside(resolved, output_directory)
            || is_staging_path(resolved)
        {
            return Location::Staged;
        }
        if is_inside(launch_directory, resolved) {
            continue;
        }
        let Some(target) = read_link_in_place(resolved) else { continue };
        link_count += 1;
        if target.is_empty()
            || link_count > MAX_LINK_COUNT
            || path.replace_prefix(resolved_byte_count, target).is_err()
        {
            return Location::Staged;
        }
        resolved_byte_count = 0;
        resolved.truncate(if path.starts_with(b"/") { 0 } else { parent_length });
    }
}

/// Returns whether the agent must see a call on the absolute `path`, which this function overwrites.
/// It follows links itself, which saves a round trip.
#[inline(never)]
pub(crate) fn needs_agent(path: &mut PathBuffer, access: Access) -> bool {
    let mut resolved = allocate_path();
    match resolve_path(path, &mut resolved) {
        Location::Kernel => return false,
        Location::Staged => return true,
        Location::Outside => {}
    }
    if access.is_code && !is_installed(&resolved) {
        return true;
    }
    let mut is_on_huge_pages = || {
        let directory = resolved.split_file_name().0.strip_suffix(b"/").unwrap_or_default();
        path.assign_parts(&[directory]).is_ok() && is_huge_page_directory(path.as_c_str())
    };
    let is_in_memory = is_inside(&resolved, b"/dev/shm")
        || is_inside(&resolved, b"/run")
        || (access.is_change && is_on_huge_pages());
    let is_in_devices = is_inside(&resolved, b"/dev");
    let is_ignored = if is_in_memory { is_serving_mpi() } else { is_in_devices };
    if is_ignored {
        return false;
    }
    // The agent must know which of these files the job has created; see staging's `imports.rs` and
    // `originals.rs`.
    if is_unprotected(&resolved) {
        return access.is_change
            && !(access.is_open && !is_verify_run() && kernel::is_present(resolved.as_c_str()));
    }
    access.is_change
        || (access.checks_temporary_files && is_temporary(&resolved))
        || (!is_in_devices && may_be_staged_outside(&resolved))
}
