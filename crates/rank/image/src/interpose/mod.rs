//! The functions of libc that would show the application that it was suspended or restored.
//!
//! Their frames hold nothing to drop across a blocking call; see [`respare_interpose`].

/// Puts [`respare_interpose::interpose!`] in the scope of the modules below.
macro_rules! interpose {
    ($($functions:tt)*) => { respare_interpose::interpose! { $($functions)* } };
}

mod children;
mod clocks;
mod deadlines;
mod dumpable_flag;
mod exec;
mod executable_link;
mod identity;
mod inodes;
mod listings;
mod lock_owners;
mod main_thread;
mod memory_advice;
mod process_files;
mod sockets;
mod steady_clock;
mod streams;
mod unsupported;
mod waits;
mod watches;

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, compiler_fence};

use respare_interpose::get_errno;

pub(crate) use self::children::redirect_waits;
pub use self::clocks::{get_recovery_nanoseconds, read_host_time};
pub(crate) use self::dumpable_flag::emulate_dumpable_flag;
pub(crate) use self::exec::redirect_execve;
pub(crate) use self::identity::translate_sender;
pub(crate) use self::lock_owners::{is_in_locale_call, is_loader_locked};
pub(crate) use self::main_thread::{delay_main_thread_exit, has_main_thread_exited};
pub(crate) use self::unsupported::record_obstacle;
pub(crate) use self::watches::list_watched_paths;
use crate::thread_storage::get_thread_storage;

static RESTORE_COUNT: AtomicU32 = AtomicU32::new(0);

/// What the replaced functions keep for one thread. It starts as zeros.
pub(crate) struct ThreadRecord {
    /// How many of the application's signal handlers the thread has run.
    handler_count: AtomicU32,
    cpu_clock: clocks::ThreadClock,
    deadline: deadlines::Deadline,
    steady_clock: steady_clock::SteadyClock,
    identity: identity::ThreadIdentity,
    locks: lock_owners::HeldLocks,
}

fn get_record() -> &'static ThreadRecord {
    &get_thread_storage().interposition
}

#[inline]
pub(crate) fn get_restore_count() -> u32 {
    RESTORE_COUNT.load(Relaxed)
}

/// Calls `read`, and after a restore `adjust`, until no restore has happened between the two.
#[inline(always)]
fn read_adjusted<R: Copy>(read: impl Fn() -> R, adjust: impl Fn(R) -> R) -> R {
    loop {
        let restore_count = get_restore_count();
        compiler_fence(SeqCst);
        let result = if restore_count == 0 { read() } else { adjust(read()) };
        compiler_fence(SeqCst);
        if get_restore_count() == restore_count {
            return result;
        }
    }
}

/// Returns the address of libc's own function `name`, which must exist.
fn find_libc_entry(name: &std::ffi::CStr) -> usize {
    // SAFETY: both arguments are strings, and the calls load nothing.
    unsafe {
        let library = libc::dlopen(c"libc.so.6".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        libc::dlsym(library, name.as_ptr()) as usize
    }
}

/// Runs once before `main`.
pub(crate) fn initialize() {
    clocks::resolve_next_clock();
    clocks::read_pause_switch();
    identity::inherit_process_ids();
    lock_owners::find_loader_state();
    if inodes::find_library().is_none() {
        unsupported::record_obstacle("has removed one of respare's libraries from LD_PRELOAD");
    }
    if streams::replace_transfers().is_none() {
        unsupported::record_obstacle(
            "cannot replace the functions with which stdio reads and writes",
        );
    }
    // SAFETY: the handler only stores to atomics.
    unsafe { libc::pthread_atfork(None, None, Some(clocks::reset_cpu_clocks)) };
}

/// Runs before each of the application's signal handlers.
pub(crate) fn record_signal_handler() {
    get_record().handler_count.fetch_add(1, Relaxed);
}

/// Runs on each thread when it is suspended.
pub(crate) fn suspend_thread() {
    get_record().cpu_clock.save();
    get_record().deadline.save();
    get_record().identity.save();
}

/// Runs on each recreated thread, before it continues.
pub(crate) fn restore_thread() {
    let record = get_record();
    record.cpu_clock.restore();
    record.deadline.restore();
    let (old_id, new_id) = record.identity.restore();
    record.locks.replace_owner(old_id, new_id);
}

/// A member has no control block.
fn announce_cut(is_in_cut: bool) {
    if crate::lower::find_lower_half().is_some() {
        crate::lower::get_control_block().is_in_cut.store(is_in_cut, SeqCst);
    }
}

/// Runs before the image is saved, while the other threads are suspended. Returns what refuses the
/// cut, which completes "rank N ...", and whether that is transient.
pub(crate) fn prepare_cut() -> Option<(&'static str, bool)> {
    announce_cut(true);
    clocks::save_process_clocks();
    identity::save_thread_count();
    executable_link::save_target();
    if memory_advice::save_advice().is_err() {
        return Some(("cannot read /proc/self/smaps", true));
    }
    let permanent_obstacle = unsupported::find_obstacle().map(|obstacle| (obstacle, false));
    permanent_obstacle.or_else(|| lock_owners::find_obstacle().map(|obstacle| (obstacle, true)))
}

/// Runs after a cut, before the other threads continue.
pub(crate) fn resume(is_restored: bool) {
    announce_cut(false);
    if is_restored {
        clocks::restore_process_clocks();
        let changes = &crate::lower::get_restoration().id_changes;
        identity::restore_process_ids(&changes.process_ids);
        inodes::apply_changes(&changes.inodes);
        if let Err(error) = memory_advice::restore_advice() {
            let cause = format!("cannot repeat its madvise: errno {:?}", error.raw_os_error());
            crate::process::fail_restore(&cause);
        }
        RESTORE_COUNT.fetch_add(1, Relaxed);
    }
}
