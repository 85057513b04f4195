//! Files of `/proc` and `/sys`. The kernel generates their text, so an offset in it means nothing to
//! another process, and only the start and the end are saved. A monitor such as `vmstat` stays in the
//! middle between its samples, and then rewinds, so a member gets its offset in the new text.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use respare_image_abi::system_call::invoke;

use super::OpenDescriptor;
use crate::error::Obstacle;

/// Their offsets are addresses.
const ADDRESSED_FILES: [&str; 2] = ["mem", "pagemap"];

/// Returns whether the offsets of the file are positions in a text. `group` has one inode.
pub fn check_offsets(group: &[&OpenDescriptor]) -> Result<bool, Obstacle> {
    if ADDRESSED_FILES.iter().any(|name| group[0].path.ends_with(name))
        || group.iter().all(|it| it.is_of_member())
    {
        return Ok(false);
    }
    let has_unread_text = |descriptor: &&&OpenDescriptor| {
        // SAFETY: the address is invalid, so the call fails unless it copies nothing. It thus
        // consumes none of the text that the kernel keeps for the next read.
        descriptor.offset != 0
            && descriptor.is_readable()
            && unsafe { invoke(libc::SYS_read, [descriptor.as_fd().as_raw_fd() as usize, 0, 1]) }
                != 0
    };
    group.iter().find(has_unread_text).map_or(Ok(true), |descriptor| {
        Err(descriptor
            .refuse("a generated file that it has partly read; read it to its end, or rewind it"))
    })
}

pub fn skip_text(file: impl AsFd) -> io::Result<()> {
    let mut buffer = vec![0; 32 << 10];
    while rustix::io::read(&file, &mut buffer)? > 0 {}
    Ok(())
}
