//! Lets the agent extend a lock on a working copy or a listing to the published inode; see staging's
//! `file_locks/`.

use core::ffi::{c_int, c_long};
use core::{iter, ptr};

use libc::{
    EACCES, EAGAIN, ENOLCK, F_GETLK, F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_RDLCK, F_SETLK,
    F_SETLKW, F_UNLCK, F_WRLCK, LOCK_EX, LOCK_NB, LOCK_SH, LOCK_UN, SEEK_CUR, SEEK_SET, off_t,
};
use respare_interpose::{
    ByteString, Errno, SavedErrno, TextBuffer, declare_next, export, parse_number,
};

use crate::Result;
use crate::agent::{Message, Outcome};
use crate::buffers::allocate_text;
use crate::call_state::{ActiveCall, ForwardedCall};
use crate::environment::has_agent;
use crate::kernel::{self, OwnedDescriptor, check_result};
use crate::locations::is_in_staging;

const MIN_RETRY_NANOSECONDS: c_long = 2_000_000;
const MAX_RETRY_NANOSECONDS: c_long = 128_000_000;
const DETAILS_BYTES: usize = 4096;

/// The fdinfo of a descriptor, which lists an owner's locks by their start.
type Details = TextBuffer<DETAILS_BYTES>;

/// The variants of `LockCall` in `protocol.rs`.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LockCall {
    Extend,
    Test,
    ResolveConflict,
    Transfer,
}

/// The variants of `LockKind` in `file_lock.rs`.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LockKind {
    Flock,
    Posix,
    Description,
}

declare_next! {
    static NEXT_FCNTL = fn fcntl(c_int, c_int, c_long) -> c_int;
    static NEXT_FLOCK = fn flock(c_int, c_int) -> c_int;
}

/// A signal handler may be the first to lock, and must not call `dlsym`.
fn create_lock(lock_type: c_int, origin: c_int, start: off_t, length: off_t) -> libc::flock {
    libc::flock {
        l_type: lock_type as _,
        l_whence: origin as _,
        l_start: start,
        l_len: length,
        l_pid: 0,
    }
}

/// Returns whether the details fit.
fn read_details(descriptor: c_int, details: &mut Details) -> bool {
    let path = TextBuffer::<32>::format_text(format_args!("/proc/self/fdinfo/{descriptor}"));
    let _call = ActiveCall::begin();
    let _ = OwnedDescriptor::open_path(path.as_c_str(), libc::O_RDONLY)
        .and_then(|file| file.read_text(details));
    (1..DETAILS_BYTES - 1).contains(&details.len())
}

/// Parses lines such as "lock: 1: POSIX ADVISORY WRITE 359 00:13:11691 0 EOF".
fn list_locks(details: &[u8], kind: LockKind) -> impl Iterator<Item = libc::flock> {
    let kind_name: &[u8] = match kind {
        LockKind::Flock => b" FLOCK ",
        LockKind::Posix => b" POSIX ",
        LockKind::Description => b" OFDLCK ",
    };
    let lines = details
        .split(|&byte| byte == b'\n')
        .filter_map(|line| Some(&line[line.find_text(kind_name)?..]));
    lines.map_while(|line| {
        let mut fields = line.split(|&byte| byte == b' ').filter(|field| !field.is_empty());
        let lock_type = if fields.nth(2)?.starts_with(b"W") { F_WRLCK } else { F_RDLCK };
        let start = parse_number(fields.nth(2)?, 10).0;
        let last = fields.next().filter(|field| field[0].is_ascii_digit());
        let length = last.map_or(0, |last| parse_number(last, 10).0 + 1 - start);
        Some(create_lock(lock_type, SEEK_SET, start as off_t, length as off_t))
    })
}

/// Unlike `nanosleep`, a read continues after a handler with `SA_RESTART`, as the wait for a lock does.
fn wait_for_retry(nanoseconds: c_long) -> Result<()> {
    let create_time = |tv_nsec| libc::timespec { tv_sec: 0, tv_nsec };
    let setting =
        libc::itimerspec { it_interval: create_time(0), it_value: create_time(nanoseconds) };
    let mut expiration_count = 0_u64;
    // SAFETY: the pointers are those of the two variables, and this function owns the descriptor.
    unsafe {
        let timer = check_result(libc::timerfd_create(libc::CLOCK_MONOTONIC, libc::TFD_CLOEXEC))
            .map_err(|_| Errno(ENOLCK))?;
        libc::timerfd_settime(timer, 0, &setting, ptr::null_mut());
        let result =
            check_result(libc::read(timer, (&raw mut expiration_count).cast(), size_of::<u64>()));
        libc::close(timer);
        result.map(drop)
    }
}

#[derive(Clone, Copy)]
struct LockRequest {
    descriptor: c_int,
    kind: LockKind,
    /// `flock` uses only its type.
    lock: libc::flock,
}

impl LockRequest {
    fn get_type(&self) -> c_int {
        self.lock.l_type.into()
    }

    fn apply_lock(&self, waits: bool) -> Result<()> {
        let command = match (self.kind, waits) {
            (LockKind::Flock, _) => return self.apply_flock(waits),
            (LockKind::Posix, false) => F_SETLK,
            (LockKind::Posix, true) => F_SETLKW,
            (LockKind::Description, false) => F_OFD_SETLK,
            (LockKind::Description, true) => F_OFD_SETLKW,
        };
        // SAFETY: these commands read a lock.
        check_result(unsafe {
            NEXT_FCNTL.get_function()(self.descriptor, command, &raw const self.lock as c_long)
        })
        .map(drop)
    }

    fn apply_flock(&self, waits: bool) -> Result<()> {
        let mode = match self.get_type() {
            F_WRLCK => LOCK_EX,
            F_RDLCK => LOCK_SH,
            _ => LOCK_UN,
        };
        // SAFETY: the call takes no pointer.
        check_result(unsafe {
            NEXT_FLOCK.get_function()(self.descriptor, mode | if waits { 0 } else { LOCK_NB })
        })
        .map(drop)
    }

    /// The kernel has validated the request. [`LockCall::Test`] also returns a conflicting lock.
    #[inline(never)]
    fn forward_lock(&self, call: LockCall) -> Result<(Outcome, Option<libc::flock>)> {
        let base = match self.lock.l_whence.into() {
            libc::SEEK_END => kernel::read_status(self.descriptor).map_or(0, |file| file.st_size),
            SEEK_CUR => kernel::seek_descriptor(self.descriptor, 0, SEEK_CUR),
            _ => 0,
        };
        let start = base.wrapping_add(self.lock.l_start).wrapping_add(self.lock.l_len.min(0));
        let is_exclusive = self.get_type() == F_WRLCK;
        let fields = [
            self.descriptor as u64,
            call as u64,
            self.kind as u64,
            is_exclusive.into(),
            start as u64,
            self.lock.l_len.unsigned_abs(),
        ];
        let _call = ForwardedCall::begin();
        let mut message = Message::new();
        let outcome = message.send_lock_call(&fields)?;
        let conflict = message.get_payload().and_then(|bytes| {
            let [lock_type, start, length, owner] =
                bytes.as_chunks().0.first_chunk()?.map(i64::from_ne_bytes);
            Some(libc::flock {
                l_pid: owner as _,
                ..create_lock(lock_type as c_int, SEEK_SET, start, length)
            })
        });
        Ok((outcome, conflict))
    }

    /// Reports that this request has been applied.
    #[inline(never)]
    fn extend_lock(&self, is_blocking: bool) -> Result<Outcome> {
        let fields = [self.descriptor as u64, LockCall::Extend as u64, is_blocking.into()];
        let _call = ForwardedCall::begin();
        Message::new().send_lock_call(&fields)
    }

    fn try_lock(self, lock: libc::flock) {
        let _ = Self { lock, ..self }.apply_lock(false);
    }

    /// Leaves only the locks of this kind that `details` lists.
    fn reset_locks(self, details: &[u8]) {
        let mut offset = 0;
        for lock in list_locks(details, self.kind) {
            if lock.l_start > offset {
                self.try_lock(create_lock(F_UNLCK, SEEK_SET, offset, lock.l_start - offset));
            }
            self.try_lock(lock);
            if lock.l_len == 0 {
                return;
            }
            offset = lock.l_start + lock.l_len;
        }
        self.try_lock(create_lock(F_UNLCK, SEEK_SET, offset, 0));
    }

    #[inline(never)]
    fn lock_staged_file(self, waits: bool) -> Result<()> {
        let is_release = self.get_type() == F_UNLCK;
        let mut details = allocate_text();
        // A record lock that fails leaves the previous ones, and an `flock` does not.
        let has_details = self.kind != LockKind::Flock
            && !is_release
            && read_details(self.descriptor, &mut details);
        for delay in iter::successors(Some(MIN_RETRY_NANOSECONDS), |delay| {
            Some(MAX_RETRY_NANOSECONDS.min(2 * delay))
        }) {
            self.apply_lock(waits)?;
            let error = match self.extend_lock(waits && !is_release) {
                // These errors say that this generation has ended.
                Ok(_) | Err(Errno(libc::EIO | libc::ESTALE)) => break,
                Err(_) if is_release => break,
                Err(error) => Errno(if error.0 == EAGAIN { EAGAIN } else { ENOLCK }),
            };
            let lock = libc::flock { l_type: F_UNLCK as _, ..self.lock };
            if has_details {
                self.reset_locks(&details);
            } else {
                self.try_lock(lock);
            }
            let _ = self.extend_lock(false);
            if !waits || error.0 != EAGAIN {
                return Err(error);
            }
            wait_for_retry(delay)?;
        }
        Ok(())
    }

    /// A read-only descriptor can refer to a published file that an agent has locked.
    fn lock_other_file(self, waits: bool) -> Result<()> {
        match self.apply_lock(false) {
            Err(Errno(EAGAIN | EACCES)) => match self.forward_lock(LockCall::ResolveConflict) {
                Ok((Outcome::Done, _)) => Ok(()),
                _ => self.apply_lock(waits),
            },
            result => result,
        }
    }

    fn change_lock(self, waits: bool) -> Result<()> {
        let _errno = SavedErrno::save();
        if is_in_staging(self.descriptor) {
            self.lock_staged_file(waits)
        } else {
            self.lock_other_file(waits)
        }
    }

    /// Returns a conflicting lock, or one of the type `F_UNLCK`.
    fn test_lock(self) -> Result<libc::flock> {
        let _errno = SavedErrno::save();
        let command = if self.kind == LockKind::Posix { F_GETLK } else { F_OFD_GETLK };
        let mut result = self.lock;
        // SAFETY: these commands read and write a lock.
        check_result(unsafe {
            NEXT_FCNTL.get_function()(self.descriptor, command, &raw mut result as c_long)
        })?;
        if c_int::from(result.l_type) == F_UNLCK
            && has_agent()
            && is_in_staging(self.descriptor)
            && let Ok((Outcome::Proceed, conflict)) = self.forward_lock(LockCall::Test)
        {
            return Ok(conflict.unwrap_or(self.lock));
        }
        Ok(result)
    }
}

#[inline(never)]
pub(crate) fn has_locks(descriptor: c_int) -> bool {
    let mut details = allocate_text();
    read_details(descriptor, &mut details);
    details.contains_text(b"lock:")
}

/// Gives `copy`, a private view, the `flock` of the listing `descriptor`. The agent's lock passes to it
/// without a release.
#[inline(never)]
pub(crate) fn transfer_listing_lock(descriptor: c_int, copy: c_int) -> Result<()> {
    let mut details = allocate_text();
    read_details(descriptor, &mut details);
    let Some(lock) = list_locks(&details, LockKind::Flock).next() else { return Ok(()) };
    LockRequest { descriptor: copy, kind: LockKind::Flock, lock }.apply_lock(false)?;
    let fields = [copy as u64, LockCall::Transfer as u64, descriptor as u64];
    // After a refusal, the process that has taken the lock keeps it.
    let _ = Message::new().send_lock_call(&fields);
    Ok(())
}

/// Like `dup2`, but keeps the descriptor's close-on-exec flag, and takes its locks again.
#[inline(never)]
pub(crate) fn replace_locked_descriptor(descriptor: c_int, copy: c_int) -> Result<()> {
    let _errno = SavedErrno::save();
    let flags = if kernel::is_inheritable(descriptor) { 0 } else { libc::O_CLOEXEC };
    let mut details = allocate_text();
    read_details(descriptor, &mut details);
    // SAFETY: the call takes no pointer.
    check_result(unsafe { call_unstaged!(libc::SYS_dup3, copy, descriptor, flags) })?;
    if details.contains_text(b"lock:") {
        let create_request =
            |kind| LockRequest { descriptor, kind, lock: create_lock(F_UNLCK, SEEK_SET, 0, 0) };
        for kind in [LockKind::Flock, LockKind::Posix, LockKind::Description] {
            create_request(kind).reset_locks(&details);
        }
        if is_in_staging(descriptor) {
            let _ = create_request(LockKind::Posix).extend_lock(false);
        }
    }
    Ok(())
}

fn convert_result(result: Result<()>) -> c_int {
    result.map_or_else(Errno::report_failure, |()| 0)
}

pub(crate) fn is_lock_command(command: c_int) -> bool {
    matches!(command, F_GETLK | F_SETLK | F_SETLKW | F_OFD_GETLK | F_OFD_SETLK | F_OFD_SETLKW)
}

/// Serves `fcntl`.
///
/// # Safety
/// `argument` must be valid for `command`.
pub(crate) unsafe fn control_descriptor(
    descriptor: c_int,
    command: c_int,
    argument: c_long,
) -> c_int {
    let kind = match command {
        F_GETLK | F_SETLK | F_SETLKW if argument != 0 => LockKind::Posix,
        F_OFD_GETLK | F_OFD_SETLK | F_OFD_SETLKW if argument != 0 => LockKind::Description,
        // SAFETY: the caller guarantees it.
        _ => return unsafe { NEXT_FCNTL.get_function()(descriptor, command, argument) },
    };
    let lock = argument as *mut libc::flock;
    // SAFETY: these commands take a lock.
    let request = LockRequest { descriptor, kind, lock: unsafe { lock.read_unaligned() } };
    convert_result(match command {
        F_GETLK | F_OFD_GETLK => {
            // SAFETY: these commands take a writable lock.
            request.test_lock().map(|result| unsafe { lock.write_unaligned(result) })
        }
        _ => request.change_lock(matches!(command, F_SETLKW | F_OFD_SETLKW)),
    })
}

fn lock_section(descriptor: c_int, command: c_int, length: off_t) -> Result<()> {
    let create_request = |lock_type| LockRequest {
        descriptor,
        kind: LockKind::Posix,
        lock: create_lock(lock_type, SEEK_CUR, 0, length),
    };
    match command {
        libc::F_LOCK | libc::F_TLOCK => {
            create_request(F_WRLCK).change_lock(command == libc::F_LOCK)
        }
        libc::F_ULOCK => create_request(F_UNLCK).change_lock(false),
        libc::F_TEST if c_int::from(create_request(F_RDLCK).test_lock()?.l_type) == F_UNLCK => {
            Ok(())
        }
        libc::F_TEST => Err(Errno(EACCES)),
        _ => Err(Errno(libc::EINVAL)),
    }
}

export! {
    fn flock(descriptor: c_int, operation: c_int) -> c_int = {
        let lock_type = match operation & !LOCK_NB {
            LOCK_EX => F_WRLCK,
            LOCK_SH => F_RDLCK,
            LOCK_UN => F_UNLCK,
            _ => return NEXT_FLOCK.get_function()(descriptor, operation),
        };
        let lock = create_lock(lock_type, SEEK_SET, 0, 0);
        let request = LockRequest { descriptor, kind: LockKind::Flock, lock };
        convert_result(request.change_lock(operation & LOCK_NB == 0))
    };

    // glibc's makes an internal call.
    fn lockf | lockf64(descriptor: c_int, command: c_int, length: off_t) -> c_int =
        convert_result(lock_section(descriptor, command, length));
}
