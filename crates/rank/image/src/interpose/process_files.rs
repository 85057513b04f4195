//! Shows the application's process ids in the listing of `/proc`, and in the files `stat` and `status` of
//! other processes. `pgrep -P` and `ps` compare them with the ids that a restored script has kept.

use std::ffi::{CStr, c_int};
use std::io;
use std::mem::offset_of;
use std::os::fd::{AsRawFd, BorrowedFd};

use libc::dirent64;
use respare_image_abi::system_call::{check_result, get_process_id, invoke};
use rustix::buffer::spare_capacity;
use rustix::fs::{MemfdFlags, PROC_SUPER_MAGIC};
use rustix::io::FdFlags;

use super::identity::{convert_to_application, find_process_id_variable};
use crate::CriticalSection;

const PROC_ROOT_INODE: u64 = 1;
/// The indexes of the parent, the group and the session in `stat`, after the name.
const STAT_ID_INDEXES: std::ops::Range<usize> = 2..5;
const STATUS_ID_KEYS: [&[u8]; 4] = [b"Tgid:\t", b"Pid:\t", b"PPid:\t", b"TracerPid:\t"];
const READ_BYTES: usize = 4096;

fn convert_field(field: &[u8]) -> Vec<u8> {
    match str::from_utf8(field).ok().and_then(|text| text.parse().ok()) {
        Some(id @ 1..) => convert_to_application(id).to_string().into_bytes(),
        _ => field.into(),
    }
}

fn convert_stat(text: &[u8]) -> Vec<u8> {
    let name_start = text.iter().position(|&byte| byte == b' ').unwrap_or(0);
    let name_end = text.iter().rposition(|&byte| byte == b')').unwrap_or(name_start);
    let fields = text[name_end..].split(|&byte| byte == b' ').enumerate();
    let fields = Vec::from_iter(fields.map(|(index, field)| {
        if STAT_ID_INDEXES.contains(&index) { convert_field(field) } else { field.into() }
    }));
    [&convert_field(&text[..name_start]), &text[name_start..name_end], &fields.join(&b' ')].concat()
}

fn convert_status(text: &[u8]) -> Vec<u8> {
    let convert_line = |line: &[u8]| match STATUS_ID_KEYS.iter().find(|key| line.starts_with(key)) {
        Some(&key) => [key, &convert_field(&line[key.len()..])].concat(),
        None => line.into(),
    };
    Vec::from_iter(text.split(|&byte| byte == b'\n').map(convert_line)).join(&b'\n')
}

/// Returns whether `file` is in `/proc`, and a restore has changed the ids of this process's tree.
fn may_show_changed_ids(file: BorrowedFd<'_>) -> bool {
    find_process_id_variable().is_some()
        && rustix::fs::fstatfs(file).is_ok_and(|status| status.f_type == PROC_SUPER_MAGIC)
}

/// Returns whether the entries of `directory` need [`convert_entry`].
pub fn lists_changed_ids(directory: BorrowedFd<'_>) -> bool {
    may_show_changed_ids(directory)
        && rustix::fs::fstat(directory).is_ok_and(|status| status.st_ino == PROC_ROOT_INODE)
}

/// Gives an `entry` of `/proc` the application's id as its name.
pub fn convert_entry(entry: &mut dirent64) {
    // SAFETY: the name is terminated.
    let name = convert_field(unsafe { CStr::from_ptr(entry.d_name.as_ptr()) }.to_bytes());
    for (target, &byte) in entry.d_name.iter_mut().zip(name.iter().chain(&[0])) {
        *target = byte as _;
    }
    let entry_bytes = offset_of!(dirent64, d_name) + name.len() + 1;
    entry.d_reclen = entry_bytes.next_multiple_of(align_of::<dirent64>()) as u16;
}

/// Makes `file` refer to a converted copy of its text, if that has ids.
fn replace_file(file: BorrowedFd<'_>) -> io::Result<()> {
    let path = rustix::fs::readlink(format!("/proc/self/fd/{}", file.as_raw_fd()), Vec::new())?;
    let path = path.to_string_lossy();
    let convert_text = match Vec::from_iter(path.split('/'))[..] {
        // A process can read its own file again through one descriptor, for its memory use.
        [_, _, id, ..] if id.parse() == Ok(get_process_id()) => return Ok(()),
        [_, _, _, .., "stat"] => convert_stat,
        [_, _, _, .., "status"] => convert_status,
        _ => return Ok(()),
    };
    let mut text = Vec::with_capacity(READ_BYTES);
    while rustix::io::read(file, spare_capacity(&mut text))? > 0 {
        text.reserve(READ_BYTES);
    }
    let copy = rustix::fs::memfd_create("respare-process", MemfdFlags::CLOEXEC)?;
    rustix::io::pwrite(&copy, &convert_text(&text), 0)?;
    let closes_on_exec = rustix::io::fcntl_getfd(file)?.contains(FdFlags::CLOEXEC);
    let flags = if closes_on_exec { libc::O_CLOEXEC } else { 0 };
    let arguments = [copy.as_raw_fd(), file.as_raw_fd(), flags].map(|value| value as usize);
    // SAFETY: the application has yet to receive the number that the call replaces.
    check_result(unsafe { invoke(libc::SYS_dup3, arguments) }).map(drop)
}

/// The library that stages files calls it with each `descriptor` that the application has opened.
#[unsafe(no_mangle)]
extern "C" fn respare_convert_process_file(descriptor: c_int) {
    // SAFETY: the descriptor is open.
    let file = unsafe { BorrowedFd::borrow_raw(descriptor) };
    if may_show_changed_ids(file) {
        let (_section, saved_errno) = (CriticalSection::enter(), errno::errno());
        // If the process has exited, the application's own read fails too.
        let _ = replace_file(file);
        errno::set_errno(saved_errno);
    }
}
