//! Finds the executables and libraries that the job has written.

use core::ffi::CStr;
use core::mem::offset_of;

use libc::{Elf64_Ehdr, Elf64_Phdr, S_IFREG, S_ISGID, S_ISUID, S_IXGRP, X_OK};
use respare_interpose::{ByteString, PathBuffer, get_variable};

use crate::Result;
use crate::agent::{CallKind, Message, add_remedy, forward_call, refuse_process};
use crate::environment::has_agent;
use crate::kernel::{self, OwnedDescriptor, has_type};
use crate::writes::appends;

/// Returns another path if the program sees another file at `path` than the kernel does. Any other
/// file keeps its path, which a script sees as `$0` and a library as `$ORIGIN`.
pub(crate) fn translate_path<'a>(
    message: &'a mut Message,
    path: &CStr,
) -> Result<Option<&'a CStr>> {
    forward_call(message, CallKind::Inspect.into(), path)?;
    let read_id =
        |path| kernel::read_path_status(path).ok().map(|status| (status.st_dev, status.st_ino));
    if message
        .get_path()
        .is_some_and(|staged_path| read_id(path).is_some_and(|id| Some(id) == read_id(staged_path)))
    {
        message.discard_path();
    }
    Ok(message.get_path())
}

/// Returns the status of `path` if it is a regular file that this process may run.
fn inspect_executable(path: &CStr) -> Option<libc::stat> {
    kernel::read_path_status(path).ok().filter(|status| {
        has_type(status.st_mode, S_IFREG) && kernel::check_access(path, X_OK).is_ok()
    })
}

/// Searches `$PATH`, and checks the result. Afterwards `message` has a path if libc's own search
/// would miss it.
#[inline(never)]
fn search_program(message: &mut Message, name: &[u8]) -> Result<()> {
    let mut candidate = PathBuffer::new();
    for directory in get_variable(c"PATH")
        .into_iter()
        .flat_map(|list| list.to_bytes().split(|&byte| byte == b':'))
    {
        if candidate
            .assign_parts(&[if directory.is_empty() { b"." } else { directory }, b"/", name])
            .is_ok()
            && let Ok(staged_path) = translate_path(message, candidate.as_c_str())
            && let file = staged_path.unwrap_or(candidate.as_c_str())
            && inspect_executable(file).is_some()
        {
            return check_program(file);
        }
    }
    message.discard_path();
    Ok(())
}

pub(super) fn is_ldconfig(path: &CStr) -> bool {
    path.to_bytes().get_file_name().starts_with(b"ldconfig")
}

/// It does not wait for the writer of a FIFO.
pub(super) fn open_program(path: &CStr) -> Option<OwnedDescriptor> {
    OwnedDescriptor::open_path(path, libc::O_RDONLY | libc::O_NONBLOCK).ok()
}

fn read_bytes<const LENGTH: usize>(file: &OwnedDescriptor, offset: u64) -> Option<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    (file.read_at(&mut bytes, offset) == Ok(LENGTH)).then_some(bytes)
}

/// Returns whether `path` is an executable that cannot load this library, or `None` if it has no
/// valid ELF header.
fn is_static_executable(path: &CStr) -> Option<bool> {
    let file = open_program(path)?;
    let header = read_bytes::<{ size_of::<Elf64_Ehdr>() }>(&file, 0)
        .filter(|header| header.starts_with(b"\x7fELF"))?;
    if header[libc::EI_CLASS] != libc::ELFCLASS64 {
        return Some(true);
    }
    let table_offset =
        u64::from_ne_bytes(*header[offset_of!(Elf64_Ehdr, e_phoff)..].first_chunk()?);
    let segment_count =
        u16::from_ne_bytes(*header[offset_of!(Elf64_Ehdr, e_phnum)..].first_chunk()?);
    Some((0..segment_count.into()).all(|index: u64| {
        const SEGMENT_BYTES: usize = size_of::<Elf64_Phdr>();
        read_bytes::<SEGMENT_BYTES>(&file, table_offset.wrapping_add(index * SEGMENT_BYTES as u64))
            .is_some_and(|segment| !segment.starts_with(&libc::PT_INTERP.to_ne_bytes()))
    }))
}

/// The filter needs `no_new_privs`, under which such a program would run without its privileges.
fn gains_privileges(path: &CStr) -> bool {
    let Some(status) = inspect_executable(path) else { return false };
    // SAFETY: the calls have no preconditions.
    let (user_id, group_id) = unsafe { (libc::geteuid(), libc::getegid()) };
    let key = c"security.capability";
    // SAFETY: both are strings, and the size of the buffer is 0.
    let has_capabilities =
        || unsafe { call_unstaged!(libc::SYS_getxattr, path.as_ptr(), key.as_ptr()) > 0 };
    (status.st_mode & S_ISUID != 0 && status.st_uid != user_id)
        || (status.st_mode & (S_ISGID | S_IXGRP) == S_ISGID | S_IXGRP && status.st_gid != group_id)
        || (user_id != 0 && has_capabilities())
}

#[inline(never)]
fn report_static_executable(file: &CStr) -> Result<()> {
    forward_call(&mut Message::new(), CallKind::RunStatic.into(), file).map(drop)
}

/// Fails if `file` must not run.
fn check_program(file: &CStr) -> Result<()> {
    if gains_privileges(file) {
        let end = add_remedy!(
            ", which is setuid or setgid or has capabilities, but would not get those privileges; run it \
             outside the job, or "
        );
        return Err(refuse_process("runs ", file.to_bytes(), end));
    }
    // Programs such as Python look for libraries with `ldconfig`. It is exempt, like the loader itself.
    let name = file.to_bytes().get_file_name();
    let is_exempt = is_ldconfig(file) || name.starts_with(b"ld-") || name.starts_with(b"ld.so");
    let is_static = !is_exempt && is_static_executable(file) == Some(true);
    if is_static || is_ldconfig(file) {
        appends::invalidate_inherited_logs();
    }
    if is_static { report_static_executable(file) } else { Ok(()) }
}

/// Returns the path that libc must run in place of `path`. Fails if nothing may run.
pub(super) fn find_program<'a>(
    message: &'a mut Message,
    path: Option<&CStr>,
    searches: bool,
) -> Result<Option<&'a CStr>> {
    let Some(path) = path.filter(|path| !path.is_empty() && has_agent()) else { return Ok(None) };
    if searches && !path.to_bytes().contains(&b'/') {
        search_program(message, path.to_bytes())?;
    } else {
        check_program(translate_path(message, path)?.unwrap_or(path))?;
    }
    Ok(message.get_path())
}
