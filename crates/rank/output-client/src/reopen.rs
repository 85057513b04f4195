//! Moves the descriptors of a resumed rank to the working copies of its generation.

use std::fs::File;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::{env, fs, io, process};

use crate::name::check_not_reserved;
use crate::open_files::{list_descriptors, parse_path};
use crate::protocol::{LAUNCH_DIRECTORY_VARIABLE, OUTPUT_DIRECTORY_VARIABLE};
use crate::streams::{Stream, get_status_flags, replace_descriptor};

fn get_launch_directory() -> PathBuf {
    env::var_os(LAUNCH_DIRECTORY_VARIABLE).unwrap_or_default().into()
}

/// Makes `descriptor` refer to `name`, opened through the preloaded library with the same flags.
pub fn reopen_descriptor(descriptor: RawFd, name: &Path) -> io::Result<()> {
    let flags = get_status_flags(descriptor);
    let replacement = File::options()
        .read(flags & libc::O_ACCMODE != libc::O_WRONLY)
        .write(flags & libc::O_ACCMODE != libc::O_RDONLY)
        .custom_flags(flags & libc::O_APPEND | libc::O_CREAT)
        .open(get_launch_directory().join(name))?;
    replace_descriptor(descriptor, replacement.as_raw_fd())
}

/// Before the restore, a reader of an output file saw what any rank wrote later. A published file,
/// or a working copy of an earlier generation, would not show that.
pub fn move_readers_to_working_copies(generation: u64) -> io::Result<()> {
    let launch_directory = get_launch_directory();
    let Some(output_directory) = env::var_os(OUTPUT_DIRECTORY_VARIABLE) else { return Ok(()) };
    for descriptor in list_descriptors(process::id())?.iter().filter(|entry| !entry.is_writable) {
        let name = match parse_path(descriptor.path.as_os_str().as_bytes(), None, false) {
            Some(file) => Some(file.name).filter(|_| file.generation != generation),
            // The inputs count as published files, but are not worth copying.
            None if launch_directory.starts_with(&output_directory) => None,
            None => descriptor.path.strip_prefix(&output_directory).ok().map(Path::to_owned),
        };
        let Some(name) = name.filter(|name| check_not_reserved(name).is_ok()) else { continue };
        let link = format!("/proc/self/fd/{}", descriptor.number);
        // Opening for writing makes the working copy. It fails if no rank can change the file.
        if fs::metadata(link).is_ok_and(|metadata| metadata.is_file())
            && File::options().read(true).write(true).open(launch_directory.join(&name)).is_ok()
        {
            let stream = Stream::Descriptor(descriptor.number);
            let offset = stream.get_position()?;
            reopen_descriptor(descriptor.number, &name)?;
            stream.set_position(offset)?;
        }
    }
    Ok(())
}
