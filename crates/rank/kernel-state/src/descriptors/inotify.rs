//! An inotify instance that watches only open files, as that of `tail -f` does.

use std::ffi::CString;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};

use respare_image_abi::system_call::{check_result, invoke};
use rustix::fs::{FileType, major, minor};
use serde::{Deserialize, Serialize};

use super::OpenDescriptor;
use crate::error::{Context, Obstacle};
use crate::proc_file::parse_number;

/// The bits of the minor number in a device number inside the kernel.
const MINOR_BIT_COUNT: u32 = 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watch {
    watch_id: usize,
    /// A descriptor of the watched file.
    number: RawFd,
    mask: usize,
}

pub fn capture_watches(
    instance: &OpenDescriptor,
    all_descriptors: &[OpenDescriptor],
) -> Result<Vec<Watch>, Obstacle> {
    let action = "inspect an inotify instance";
    if rustix::io::ioctl_fionread(instance).context(action)? > 0 {
        return Err(instance.refuse("whose events it has not read"));
    }
    // A line continues with `1 ino:9e7e sdev:800013 mask:2`.
    let capture_watch = |line: &str| {
        let fields = Vec::from_iter(line.split([' ', ':']));
        let parse_field =
            |index: usize| parse_number(fields.get(index).copied(), 16).context(action);
        let file_id = (parse_field(4)?, parse_field(2)?);
        let target = all_descriptors.iter().find(|descriptor| {
            let [device, inode] = descriptor.get_inode();
            let device = u64::from(major(device) << MINOR_BIT_COUNT | minor(device));
            descriptor.get_type() == FileType::RegularFile && (device, inode) == file_id
        });
        let target =
            target.ok_or_else(|| instance.refuse("which watches a directory or a closed file"))?;
        Ok(Watch {
            watch_id: parse_field(0)? as usize,
            number: target.number,
            mask: parse_field(6)? as usize,
        })
    };
    let watches = instance.details.list_values("inotify wd").map(capture_watch);
    let mut watches = watches.collect::<Result<Vec<_>, Obstacle>>()?;
    watches.sort_by_key(|watch| watch.watch_id);
    Ok(watches)
}

pub fn restore_watches(instance: BorrowedFd<'_>, watches: &[Watch]) -> io::Result<()> {
    let instance = instance.as_raw_fd() as usize;
    for &Watch { watch_id, number, mask } in watches {
        let path = CString::new(format!("/proc/self/fd/{number}"))?;
        // The kernel numbers the watches consecutively, so those that were removed are skipped that way.
        // SAFETY: the calls only read `path`.
        unsafe {
            let arguments = [instance, path.as_ptr() as usize, mask];
            while let new_id = check_result(invoke(libc::SYS_inotify_add_watch, arguments))?
                && new_id < watch_id
            {
                check_result(invoke(libc::SYS_inotify_rm_watch, [instance, new_id]))?;
                rustix::io::read(BorrowedFd::borrow_raw(instance as RawFd), &mut [0; 256])?;
            }
        }
    }
    Ok(())
}
