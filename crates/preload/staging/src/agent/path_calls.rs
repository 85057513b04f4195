//! Forwards the calls on paths that the agent must see.

use core::ffi::{CStr, c_int, c_uint};

use libc::{
    AT_FDCWD, AT_SYMLINK_NOFOLLOW, O_ACCMODE, O_APPEND, O_CREAT, O_NOFOLLOW, O_TRUNC, O_WRONLY,
};
use respare_interpose::{ByteString, Errno, PathBuffer, SavedErrno, parse_number};

use super::{Message, Operation, Outcome, refuse_process};
use crate::buffers::allocate_path;
use crate::call_state::ForwardedCall;
use crate::code_files::{self, CODE_FILE_FLAG, MAIN_SCRIPT_FLAG};
use crate::environment::{REPLACED_CODE, WRITE_LOG_PATH, has_regions, is_serving_mpi};
use crate::image::IMAGE_FUNCTIONS;
use crate::kernel::{self, OwnedDescriptor};
use crate::locations::{self, Access};
use crate::process_links::{expand_process_link, may_have_process_link, split_own_link};
use crate::{Result, descriptors, filter, foreign_memory, identity, lease};

/// As in `protocol.rs`.
const STAGED_DESCRIPTOR_FLAG: c_int = 1 << 30;
const OWNER_CHANGE_FLAG: c_int = 1 << 25;
const MODE_CHANGE_FLAG: c_int = 1 << 24;

/// The variants of `PathCall` in `protocol.rs`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CallKind {
    Open,
    Inspect,
    ChangeDirectory,
    MakeDirectory,
    RemoveFile,
    RemoveDirectory,
    MakeSymbolicLink,
    Rename,
    Link,
    Resolve,
    ChangeAttributes,
    ChangeExtendedAttribute,
    CloseReader,
    RunStatic,
    ChangeInput,
    MissLibrary,
    CloseWriter,
    ReportFailedWrite,
    RefreshCopy,
}

impl CallKind {
    /// Returns the call with `flags`, for a path that is relative to the working directory.
    pub(crate) const fn with_flags(self, flags: c_int) -> PathCall {
        PathCall { kind: self, directory: AT_FDCWD, flags }
    }

    pub(crate) const fn at_directory(self, directory: c_int, flags: c_int) -> PathCall {
        PathCall { kind: self, directory, flags }
    }

    /// Returns the kind of a call of `unlinkat` with `flags`.
    pub(crate) fn select_removal(flags: c_int) -> Result<Self> {
        match flags {
            0 => Ok(Self::RemoveFile),
            libc::AT_REMOVEDIR => Ok(Self::RemoveDirectory),
            _ => Err(Errno(libc::EINVAL)),
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct PathCall {
    pub(crate) kind: CallKind,
    pub(crate) directory: c_int,
    /// The flags of `open`, or those of a function such as `fstatat`.
    pub(crate) flags: c_int,
}

impl From<CallKind> for PathCall {
    fn from(kind: CallKind) -> Self {
        kind.with_flags(0)
    }
}

impl PathCall {
    pub(crate) const INSPECT_LINK: Self = CallKind::Inspect.with_flags(AT_SYMLINK_NOFOLLOW);
    pub(crate) const CREATE_FILE: Self = CallKind::Open.with_flags(O_WRONLY | O_CREAT | O_TRUNC);

    /// Tells the agent that only the file's owner may make this change of attributes, if `is_required`.
    pub(crate) const fn require_owner(self, is_required: bool) -> Self {
        Self { flags: self.flags | if is_required { OWNER_CHANGE_FLAG } else { 0 }, ..self }
    }

    /// Tells the agent that this call sets the mode.
    pub(crate) const fn mark_mode_change(self) -> Self {
        Self { flags: self.flags | OWNER_CHANGE_FLAG | MODE_CHANGE_FLAG, ..self }
    }

    /// Returns whether this is a call of `kind` with any of `flags`.
    fn has_flags(self, kind: CallKind, flags: c_int) -> bool {
        self.kind == kind && self.flags & flags != 0
    }

    pub(crate) fn is_read(self) -> bool {
        self.kind == CallKind::Inspect || (self.kind == CallKind::Open && !self.is_change())
    }

    fn is_change(self) -> bool {
        use CallKind::*;
        match self.kind {
            Open => self.flags & (O_ACCMODE | O_CREAT | O_TRUNC) != 0,
            RemoveFile | ChangeAttributes | RunStatic | ChangeInput | MakeDirectory
            | RemoveDirectory | MakeSymbolicLink => true,
            _ => false,
        }
    }
}

/// Returns whether the working directory is removed, as the publication of its rename does.
fn read_working_directory(path: &mut PathBuffer) -> bool {
    // SAFETY: the kernel initializes the bytes that it counts, of which the last is the terminator.
    let result = unsafe {
        kernel::fill_text(path, |bytes, capacity| {
            call_unstaged!(libc::SYS_getcwd, bytes, capacity + 1) - 1
        })
    };
    if result.is_err() {
        kernel::read_descriptor_path(AT_FDCWD, path);
    }
    result == Err(Errno(libc::ENOENT))
}

/// Appends a `ProgramPath`. Returns whether the agent must see it.
#[inline(never)]
fn put_path(message: &mut Message, directory: c_int, path: &[u8], access: Access) -> Result<bool> {
    if access.is_change && !access.is_open {
        lease::wait_for_lease();
    }
    let _errno = SavedErrno::save();
    let is_relative = !path.starts_with(b"/");
    let mut base = allocate_path();
    let mut is_base_removed = false;
    if is_relative && directory == AT_FDCWD {
        is_base_removed = read_working_directory(&mut base);
    } else if is_relative {
        kernel::read_descriptor_path(directory, &mut base);
        is_base_removed = base.ends_with(b" (deleted)");
    }
    message.packet.put_text(&base)?;
    message.packet.put_text(path)?;
    match u64::try_from(directory) {
        Ok(descriptor) => message.packet.put_integers(&[1, descriptor])?,
        Err(_) => message.packet.put_integers(&[0])?,
    }
    // See staging's `lost_mount.rs`.
    if is_relative && !base.starts_with(b"/") {
        return Ok(base.starts_with(b"("));
    }
    // Only the agent knows whether the job has renamed a removed directory into a staged one.
    Ok(is_base_removed
        || base.append_text(b"/").and_then(|()| base.append_text(path)).is_err()
        || locations::needs_agent(&mut base, access))
}

fn start_request(message: &mut Message, kind: CallKind) -> bool {
    let operation = if is_serving_mpi() { Operation::MpiPath } else { Operation::Path };
    message.packet.start_request(operation) && message.packet.put_integers(&[kind as u64]).is_ok()
}

/// Appends `path`, made absolute and terminated by a zero byte, to the log of `respare verify`.
fn log_unstaged_write(directory: c_int, path: &CStr) {
    #[inline(never)]
    fn append_entry(log_path: &CStr, directory: c_int, path: &CStr) -> Result<()> {
        let mut base = allocate_path();
        if !path.to_bytes().starts_with(b"/") {
            kernel::read_link(kernel::format_descriptor_link(directory).as_c_str(), &mut base)?;
        }
        let log = OwnedDescriptor::open_path(log_path, O_WRONLY | O_APPEND)?;
        let separator: &[u8] = if base.is_empty() { b"" } else { b"/" };
        kernel::write_parts(log.get_number(), [&base, separator, path.to_bytes_with_nul()]);
        Ok(())
    }
    if let Some(log_path) = WRITE_LOG_PATH.find_text() {
        let _errno = SavedErrno::save();
        let _ = append_entry(log_path, directory, path);
    }
}

/// Replaces the ids in /proc/ID and /proc/ID/task/ID, which a restored rank keeps although the kernel
/// has assigned others. Returns whether `message` has another path now.
fn redirect_process(message: &mut Message, path: &[u8]) -> bool {
    const MAX_NAME_BYTES: usize = 10;
    let Some(convert_id) = IMAGE_FUNCTIONS.convert_process_id else { return false };
    message.format_path(|result| {
        let mut rest = path;
        let mut is_changed = false;
        for prefix in [b"/proc/", b"/task/"] {
            let Some(after_prefix) = rest.strip_prefix(prefix) else { break };
            let name;
            (name, rest) = after_prefix.split_before(b'/');
            if name.len() > MAX_NAME_BYTES {
                return None;
            }
            let (id, other_bytes) = parse_number(name, 10);
            let kernel_id = other_bytes.is_empty().then(|| convert_id(id as libc::pid_t));
            result.append_text(prefix).ok()?;
            match kernel_id.filter(|&kernel_id| kernel_id as u64 != id) {
                Some(kernel_id) => {
                    is_changed = true;
                    result.append_format(format_args!("{kernel_id}")).ok()?;
                }
                None => result.append_text(name).ok()?,
            }
        }
        is_changed.then(|| result.append_text(rest).ok())?
    })
}

/// Like [`forward_call`], for a path that this library has found itself.
pub(crate) fn resolve_call(message: &mut Message, call: PathCall, path: &CStr) -> Result<Outcome> {
    use CallKind::*;
    let path = path.to_bytes();
    message.discard_path();
    if (call.kind != Resolve && redirect_process(message, path))
        || path.is_empty()
        || !start_request(message, call.kind)
    {
        return Ok(Outcome::Proceed);
    }
    let replaced_code = REPLACED_CODE.get_bytes();
    let is_replaced_name =
        || !path.ends_with(b"/") && replaced_code.contains_text(path.get_file_name());
    let access = Access {
        is_change: call.is_change(),
        is_open: call.kind == Open,
        // With regions, the agent checks which step wrote a temporary file.
        checks_temporary_files: call.kind == Open && has_regions(),
        is_code: call.has_flags(Inspect, CODE_FILE_FLAG)
            || (!replaced_code.is_empty() && is_replaced_name()),
    };
    // Of the system's files, the agent holds only scripts.
    let is_held_script = || {
        access.is_code
            && locations::is_installed(path)
            && (call.has_flags(Inspect, MAIN_SCRIPT_FLAG) || replaced_code.contains_text(path))
    };
    if !put_path(message, call.directory, path, access)? && !is_held_script() {
        return Ok(Outcome::Proceed);
    }
    if matches!(call.kind, Open | Inspect | ChangeAttributes | ReportFailedWrite) {
        message.packet.put_integers(&[(call.flags as c_uint).into()])?;
    }
    message.call_agent()
}

/// Like [`resolve_call`], for a path that [`may_have_process_link`].
#[inline(never)]
fn resolve_process_link(message: &mut Message, call: PathCall, path: &CStr) -> Result<Outcome> {
    if let Some((directory, rest)) = split_own_link(path).filter(|(_, rest)| !rest.is_empty()) {
        return resolve_call(message, PathCall { directory, ..call }, rest);
    }
    let call = PathCall { directory: AT_FDCWD, ..call };
    let changes_target = match call.kind {
        CallKind::Open => call.flags & (O_ACCMODE | O_TRUNC) != 0 && call.flags & O_NOFOLLOW == 0,
        kind => kind == CallKind::ChangeAttributes && call.flags & AT_SYMLINK_NOFOLLOW == 0,
    };
    redirect_process(message, path.to_bytes());
    let mut expanded = allocate_path();
    if expand_process_link(
        message.get_path().unwrap_or(path).to_bytes(),
        changes_target,
        &mut expanded,
    ) {
        let outcome = resolve_call(message, call, expanded.as_c_str())?;
        if outcome == Outcome::Done || message.get_path().is_some() {
            return Ok(outcome);
        }
    }
    resolve_call(message, call, path)
}

/// Lets the agent serve `call`, or replace `path`, if that may be staged.
pub(crate) fn forward_call(message: &mut Message, call: PathCall, path: &CStr) -> Result<Outcome> {
    let is_input_access = match call.kind {
        CallKind::Inspect => call.flags & CODE_FILE_FLAG == 0,
        kind => kind == CallKind::Open && call.flags & (O_ACCMODE | O_CREAT) == 0,
    };
    if is_input_access {
        code_files::report_included_script(call.directory, path);
        if !is_serving_mpi() && code_files::redirect_input(message, call, path) {
            return Ok(Outcome::Proceed);
        }
    }
    if call.has_flags(CallKind::Open, O_TRUNC) {
        lease::wait_for_lease();
    }
    message.discard_path();
    message.is_input = false;
    message.identity = Default::default();
    // glibc makes some of these calls where they trap, also on threads that it has made itself.
    if call.kind == CallKind::ChangeAttributes {
        filter::unblock_filter_signal();
    }
    let outcome = if may_have_process_link(path.to_bytes()) {
        resolve_process_link(message, call, path)?
    } else {
        resolve_call(message, call, path)?
    };
    if outcome == Outcome::Proceed && call.has_flags(CallKind::Open, O_ACCMODE) {
        let path = message.get_path().unwrap_or(path);
        if foreign_memory::is_foreign_memory_path(path.to_bytes()) {
            let end =
                " for writing, which can race with that process's snapshot; use process_vm_writev";
            return Err(refuse_process("opens ", path.to_bytes(), end));
        }
        if !message.is_input {
            log_unstaged_write(call.directory, path);
        }
    }
    Ok(outcome)
}

/// Returns the path of the working copy if `descriptor` refers to a staged name.
#[inline(never)]
pub(crate) fn forward_descriptor(
    message: &mut Message,
    call: PathCall,
    descriptor: c_int,
) -> Result<Option<&CStr>> {
    let _errno = SavedErrno::save();
    let mut own_path = allocate_path();
    kernel::read_descriptor_path(descriptor, &mut own_path);
    filter::unblock_filter_signal();
    let flags = if identity::is_staged_descriptor(descriptor) { STAGED_DESCRIPTOR_FLAG } else { 0 };
    let named_file = kernel::read_status(descriptor)
        .ok()
        .filter(|file| own_path.starts_with(b"/") && file.st_nlink > 0);
    let path = match named_file {
        // The agent knows the new name of a renamed directory.
        Some(file) if kernel::has_type(file.st_mode, libc::S_IFDIR) => c".",
        None if descriptor != AT_FDCWD => return Ok(None),
        _ => own_path.as_c_str(),
    };
    match resolve_call(message, call.kind.at_directory(descriptor, call.flags | flags), path) {
        // A removed file has no name to stage.
        Ok(_) | Err(Errno(libc::ENOENT)) => Ok(message.get_path()),
        Err(error) => Err(error),
    }
}

/// [`put_path`] for one end of a rename or a link.
fn put_pair_path(message: &mut Message, directory: c_int, path: &CStr) -> Result<bool> {
    const CHANGE: Access =
        Access { is_change: true, is_open: false, checks_temporary_files: false, is_code: false };
    #[inline(never)]
    fn put_expanded_path(message: &mut Message, directory: c_int, path: &[u8]) -> Result<bool> {
        let mut expanded = allocate_path();
        let is_expanded = expand_process_link(path, false, &mut expanded);
        put_path(message, directory, if is_expanded { &expanded } else { path }, CHANGE)
    }
    match split_own_link(path) {
        Some((directory, rest)) if !rest.is_empty() => {
            put_path(message, directory, rest.to_bytes(), CHANGE)
        }
        _ if may_have_process_link(path.to_bytes()) => {
            put_expanded_path(message, directory, path.to_bytes())
        }
        _ => put_path(message, directory, path.to_bytes(), CHANGE),
    }
}

/// A link is a copy, so a `descriptor` from `O_TMPFILE` must continue with that.
fn follow_first_link(
    message: &mut Message,
    descriptor: c_int,
    directory: c_int,
    path: &CStr,
) -> Result<()> {
    let flags = kernel::read_status_flags(descriptor) & (O_ACCMODE | O_APPEND | libc::O_SYNC);
    if kernel::read_status(descriptor)
        .is_ok_and(|file| file.st_nlink == 0 && file.st_mode & libc::S_IWUSR != 0)
    {
        forward_call(message, CallKind::Open.at_directory(directory, flags), path)?;
        descriptors::move_descriptor(descriptor, message.get_path().unwrap_or(path), flags)?;
        identity::keep_identity(descriptor, Some(message.identity.id));
    }
    Ok(())
}

/// Forwards a rename or a link, with the `flags` of `renameat2` or `linkat`. Each end is a directory
/// descriptor and a path.
#[inline(never)]
pub(crate) fn forward_pair(
    kind: CallKind,
    (source_directory, source): (c_int, Option<&CStr>),
    (target_directory, target): (c_int, Option<&CStr>),
    flags: c_int,
) -> Result<Outcome> {
    if kind == CallKind::Link && flags & !(libc::AT_SYMLINK_FOLLOW | libc::AT_EMPTY_PATH) != 0 {
        return Err(Errno(libc::EINVAL));
    }
    let _call = ForwardedCall::begin();
    let mut message = Message::new();
    let (Some(mut source), Some(target)) = (source, target) else { return Ok(Outcome::Proceed) };
    let own_link;
    if kind == CallKind::Link && flags & libc::AT_EMPTY_PATH != 0 && source.is_empty() {
        own_link = kernel::format_descriptor_link(source_directory);
        source = own_link.as_c_str();
    }
    if source.is_empty() || target.is_empty() || !start_request(&mut message, kind) {
        return Ok(Outcome::Proceed);
    }
    let is_source_needed = put_pair_path(&mut message, source_directory, source)?;
    let is_target_needed = put_pair_path(&mut message, target_directory, target)?;
    if !is_source_needed && !is_target_needed {
        return Ok(Outcome::Proceed);
    }
    if kind == CallKind::Rename {
        let inode = identity::read_unstaged_inode(source_directory, source);
        message.packet.put_integers(&[(flags as c_uint).into(), inode])?;
    } else {
        message.packet.put_integers(&[(flags & libc::AT_SYMLINK_FOLLOW != 0).into()])?;
    }
    let outcome = message.call_agent()?;
    if kind == CallKind::Link
        && outcome == Outcome::Done
        && let Some((descriptor, rest)) = split_own_link(source)
        && rest.is_empty()
    {
        follow_first_link(&mut message, descriptor, target_directory, target)?;
    }
    log_unstaged_write(target_directory, target);
    Ok(outcome)
}
