//! The inotify instances of a member, such as that of `tail -f`.

use std::ffi::CString;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

use respare_image_abi::WatchedPath;
use rustix::fs::{FileType, major, minor};
use serde::{Deserialize, Serialize};

use super::OpenDescriptor;
use crate::error::{Context, Obstacle, check_result};
use crate::proc_file::parse_number;

/// The bits of the minor number in a device number inside the kernel.
const MINOR_BIT_COUNT: u32 = 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watch {
    watch_id: i32,
    /// For a file that the member holds open, it is the link in `/proc/self/fd`.
    path: CString,
    mask: u32,
}

pub fn capture_watches(
    instance: &OpenDescriptor,
    all_descriptors: &[OpenDescriptor],
    watched_paths: &[WatchedPath],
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
        let watch_id = parse_field(0)? as i32;
        let file_id = (parse_field(4)?, parse_field(2)?);
        let open_file = all_descriptors.iter().find(|descriptor| {
            let [device, inode] = descriptor.get_inode();
            let device = u64::from(major(device) << MINOR_BIT_COUNT | minor(device));
            descriptor.get_type() == FileType::RegularFile && (device, inode) == file_id
        });
        let path = match open_file {
            Some(file) => CString::new(format!("/proc/self/fd/{}", file.number)).ok(),
            None => (watched_paths.iter())
                .find(|it| (it.instance, it.watch_id) == (instance.number, watch_id))
                .map(|it| it.path.clone()),
        };
        let path = path.ok_or_else(|| instance.refuse("which watches an unknown path"))?;
        Ok(Watch { watch_id, path, mask: parse_field(6)? as u32 })
    };
    let watches = instance.details.list_values("inotify wd").map(capture_watch);
    let mut watches = watches.collect::<Result<Vec<_>, Obstacle>>()?;
    watches.sort_by_key(|watch| watch.watch_id);
    Ok(watches)
}

fn restore_watch(instance: BorrowedFd<'_>, watch: &Watch) -> io::Result<()> {
    loop {
        // SAFETY: the call only reads the path. It goes through libc, and so through staging.
        let watch_id = check_result(unsafe {
            libc::inotify_add_watch(instance.as_raw_fd(), watch.path.as_ptr(), watch.mask)
        })?;
        if watch_id >= watch.watch_id {
            return Ok(());
        }
        // The kernel numbers the watches consecutively, so the ids of removed ones are skipped this way.
        rustix::fs::inotify::remove_watch(instance, watch_id)?;
        rustix::io::read(instance, &mut [0; 4096])?;
    }
}

pub fn restore_watches(instance: BorrowedFd<'_>, watches: &[Watch]) -> io::Result<()> {
    watches.iter().try_for_each(|watch| {
        restore_watch(instance, watch).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot watch {:?}: {error}", watch.path))
        })
    })
}
