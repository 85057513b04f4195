//! Process and thread ids. The application keeps those of its first generation, because it may have
//! stored them, sent them to other ranks or put them in file names. Calls that take an id get the
//! kernel's.

use std::cell::Cell;
use std::ffi::{CStr, CString, c_int, c_long, c_void};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicPtr, AtomicUsize};

use libc::pid_t;
use respare_image_abi::system_call::{get_process_id, get_thread_id, invoke};
use respare_image_abi::{
    GENERATION_ID_STEP, ProcessIdChange, find_application_id, find_tree_kernel_id,
};
use respare_rank_ipc::environment;

use super::{get_record, get_restore_count, read_adjusted};
use crate::CriticalSection;

const MAX_GENERATION_COUNT: u32 = (pid_t::MAX / GENERATION_ID_STEP) as u32;
const MAX_THREAD_COUNT: usize = 1 << 14;

/// Null before the first restore. Each restore leaks a small table, so that readers need no lock.
static PROCESS_IDS: AtomicPtr<ProcessIdTable> = AtomicPtr::new(std::ptr::null_mut());
/// The kernel's id of the process that was last restored from this memory.
static RESTORED_PROCESS_ID: AtomicI32 = AtomicI32::new(0);
/// The application's and the kernel's id of each thread that the last restore has recreated.
static THREAD_IDS: [[AtomicI32; 2]; MAX_THREAD_COUNT] =
    [const { [const { AtomicI32::new(0) }; _] }; _];
/// How many threads all restores have recreated. `THREAD_IDS` is a ring that ends at this index.
static RECREATED_COUNT: AtomicUsize = AtomicUsize::new(0);
/// Its value at the last cut, and at the cut that the process was restored from.
static SAVED_COUNT: AtomicUsize = AtomicUsize::new(0);
static RESTORED_COUNT: AtomicUsize = AtomicUsize::new(0);

struct ProcessIdTable {
    changes: Vec<ProcessIdChange>,
    /// Those of the generation that has saved the process.
    previous_changes: &'static [ProcessIdChange],
    /// Passes the changes of the tree to another program.
    variable: Option<CString>,
}

pub struct ThreadIdentity {
    /// 0 until it is needed.
    application_id: Cell<pid_t>,
    /// The kernel's id at the last suspension.
    kernel_id: Cell<pid_t>,
}

impl ThreadIdentity {
    fn get_application_id(&self) -> pid_t {
        let _section = CriticalSection::enter();
        match (self.application_id.get(), get_thread_id()) {
            (_, kernel_id) if !is_restored_process() => kernel_id,
            (0, kernel_id) => {
                let generation = 1 + get_restore_count() % (MAX_GENERATION_COUNT - 1);
                kernel_id + generation as pid_t * GENERATION_ID_STEP
            }
            (application_id, _) => application_id,
        }
    }

    pub fn save(&self) {
        self.application_id.set(self.get_application_id());
        self.kernel_id.set(get_thread_id());
    }

    /// Returns the kernel's old and new id.
    pub fn restore(&self) -> (pid_t, pid_t) {
        let new_id = get_thread_id();
        let [application_id, kernel_id] =
            &THREAD_IDS[RECREATED_COUNT.fetch_add(1, Relaxed) % MAX_THREAD_COUNT];
        application_id.store(self.application_id.get(), Relaxed);
        kernel_id.store(new_id, Relaxed);
        (self.kernel_id.get(), new_id)
    }
}

fn find_table() -> Option<&'static ProcessIdTable> {
    // SAFETY: a table is never changed or freed.
    unsafe { PROCESS_IDS.load(Relaxed).as_ref() }
}

fn get_process_id_changes() -> &'static [ProcessIdChange] {
    find_table().map_or(&[], |table| &table.changes)
}

/// Returns the variable from which a new program learns the ids of its tree, as `NAME=VALUE`.
pub fn find_process_id_variable() -> Option<&'static CStr> {
    find_table()?.variable.as_deref()
}

fn install_table(changes: Vec<ProcessIdChange>) {
    let tree_changes = changes.iter().filter(|change| change.is_in_tree);
    let pairs = Vec::from_iter(tree_changes.map(|change| format!("{}:{}", change.old, change.new)));
    let variable = CString::new(format!("{}={}", environment::PROCESS_IDS, pairs.join(",")));
    let variable = variable.ok().filter(|_| !pairs.is_empty());
    let table = ProcessIdTable { changes, previous_changes: get_process_id_changes(), variable };
    PROCESS_IDS.store(Box::into_raw(Box::new(table)), Relaxed);
}

/// Takes over the result of [`find_process_id_variable`] in the process that has executed this program.
pub fn inherit_process_ids() {
    let parse_change = |pair: &str| {
        let (old, new) = pair.split_once(':')?;
        Some(ProcessIdChange { old: old.parse().ok()?, new: new.parse().ok()?, is_in_tree: true })
    };
    if let Some(text) = crate::environment::find_initial_value(environment::PROCESS_IDS) {
        install_table(text.to_string_lossy().split(',').filter_map(parse_change).collect());
    }
}

/// It is `false` in a child, also in one of `vfork`.
fn is_restored_process() -> bool {
    get_restore_count() > 0 && RESTORED_PROCESS_ID.load(Relaxed) == get_process_id()
}

fn get_application_process_id() -> pid_t {
    let _section = CriticalSection::enter();
    convert_to_application(get_process_id())
}

pub fn convert_to_application(process_id: pid_t) -> pid_t {
    find_application_id(get_process_id_changes(), process_id)
}

/// Translates the `result` of a call that began after `restore_count` restores. If another has followed,
/// the kernel can have returned before or after the cut, and `is_current` tells which.
pub fn convert_child_id(result: pid_t, restore_count: u32, is_current: fn(pid_t) -> bool) -> pid_t {
    let convert_result = || match find_table() {
        Some(table) if get_restore_count() != restore_count && !is_current(result) => {
            find_application_id(table.previous_changes, result)
        }
        _ => convert_to_application(result),
    };
    if result > 0 { read_adjusted(convert_result, |id| id) } else { result }
}

/// Returns whether the last restore has created a process with the kernel's `process_id`.
pub fn is_recreated(process_id: pid_t) -> bool {
    get_process_id_changes().iter().any(|change| change.new == process_id)
}

/// Returns `si_pid`.
pub fn get_sender_field(information: &mut libc::siginfo_t) -> &mut pid_t {
    /// Its index among the integers of the structure.
    const SENDER_INDEX: usize = 4;
    // SAFETY: the structure consists of integers.
    unsafe { &mut *std::ptr::from_mut(information).cast::<pid_t>().add(SENDER_INDEX) }
}

/// Returns `information` with the id that the application knows for the sender of a signal. It
/// uses no thread-local storage.
pub fn translate_sender(mut information: libc::siginfo_t) -> libc::siginfo_t {
    if matches!(information.si_code, libc::SI_USER | libc::SI_QUEUE | libc::SI_TKILL)
        || information.si_signo == libc::SIGCHLD
    {
        let sender = get_sender_field(&mut information);
        *sender = convert_to_application(*sender);
    }
    information
}

pub fn save_thread_count() {
    SAVED_COUNT.store(RECREATED_COUNT.load(Relaxed), Relaxed);
}

pub fn restore_process_ids(changes: &[ProcessIdChange]) {
    install_table(changes.to_vec());
    RESTORED_PROCESS_ID.store(get_process_id(), Relaxed);
    RESTORED_COUNT.store(SAVED_COUNT.load(Relaxed), Relaxed);
}

/// A new child can get the id that the application has for a rank.
pub fn is_child(process_id: pid_t) -> bool {
    let options = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
    let arguments = [libc::P_PID as usize, process_id as usize, 0, options as usize, 0];
    // SAFETY: the call accesses no memory.
    unsafe { invoke(libc::SYS_waitid, arguments) == 0 }
}

/// Like [`convert_process_id`]. A negative id is that of a process group.
pub fn convert_signed_id(id: pid_t) -> pid_t {
    if id < -1 { -convert_process_id(id.saturating_neg()) } else { convert_process_id(id) }
}

/// Translates the id of a rank, of its parent or of a member, and passes on any other.
fn convert_process_id(id: pid_t) -> pid_t {
    if let Some(kernel_id) = find_tree_kernel_id(get_process_id_changes(), id) {
        return kernel_id;
    }
    let change = get_process_id_changes().iter().find(|change| change.old == id);
    let is_own_id = || !is_restored_process() && id == get_process_id();
    change.filter(|_| !is_own_id() && !is_child(id)).map_or(id, |change| change.new)
}

/// The library that stages files calls it for the paths in `/proc`.
#[unsafe(no_mangle)]
extern "C" fn respare_convert_process_id(id: pid_t) -> pid_t {
    convert_thread_id(id)
}

/// Also translates the id of one of the rank's threads. That of a main thread is its process's.
fn convert_thread_id(id: pid_t) -> pid_t {
    if id <= 0 || !is_restored_process() {
        return convert_process_id(id);
    }
    let indices = RESTORED_COUNT.load(Relaxed)..RECREATED_COUNT.load(Relaxed);
    let mut entries = indices.map(|index| &THREAD_IDS[index % MAX_THREAD_COUNT]);
    let entry = entries.find(|[application_id, _]| application_id.load(Relaxed) == id);
    match entry {
        Some([_, kernel_id]) => kernel_id.load(Relaxed),
        None if id >= GENERATION_ID_STEP => id % GENERATION_ID_STEP,
        None => convert_process_id(id),
    }
}

/// Returns whether the process with the kernel's `process_id` is a rank that takes a cut.
fn is_in_cut(process_id: pid_t) -> bool {
    let mut flag = 0_u8;
    let local = [&raw mut flag as usize, 1];
    // Every rank has its control block at this address.
    let remote = [crate::lower::get_control_block().is_in_cut.as_ptr() as usize, 1];
    let arguments =
        [process_id as usize, local.as_ptr() as usize, 1, remote.as_ptr() as usize, 1, 0];
    // SAFETY: the call writes only to `flag`.
    unsafe { invoke(libc::SYS_process_vm_readv, arguments) == 1 && flag == 1 }
}

/// Calls `write` with the kernel's id for `id`. A rank can continue after a cut while another still
/// copies its memory, so it waits for the end of that.
fn write_to_process<R>(id: pid_t, write: impl FnOnce(pid_t) -> R) -> R {
    loop {
        let section = CriticalSection::enter();
        let process_id = convert_process_id(id);
        if crate::lower::find_lower_half().is_none()
            || process_id == get_process_id()
            || !is_in_cut(process_id)
        {
            return write(process_id);
        }
        drop(section);
        std::thread::yield_now();
    }
}

/// Calls `create` with `event`, or for `SIGEV_THREAD_ID` with a copy that has the kernel's id.
///
/// # Safety
///
/// `event` must be null or readable.
pub unsafe fn create_timer_with_kernel_id<R>(
    event: *const libc::sigevent,
    create: impl FnOnce(*const libc::sigevent) -> R,
) -> R {
    // SAFETY: the caller guarantees it.
    match unsafe { event.as_ref() } {
        Some(&(mut copy)) if copy.sigev_notify == libc::SIGEV_THREAD_ID => {
            let _section = CriticalSection::enter();
            copy.sigev_notify_thread_id = convert_thread_id(copy.sigev_notify_thread_id);
            create(&copy)
        }
        _ => create(event),
    }
}

/// Makes the call `number` of `syscall` with the kernel's ids.
pub fn call_with_kernel_ids(
    number: c_long,
    mut arguments: [usize; 6],
    call: impl FnOnce([usize; 6]) -> c_long,
) -> c_long {
    let converters: &[fn(pid_t) -> pid_t] = match number {
        libc::SYS_getpid => return get_application_process_id().into(),
        libc::SYS_gettid => return get_record().identity.get_application_id().into(),
        libc::SYS_getppid => return convert_to_application(call(arguments) as pid_t).into(),
        libc::SYS_kill
        | libc::SYS_prlimit64
        | libc::SYS_move_pages
        | libc::SYS_migrate_pages
        | libc::SYS_pidfd_open
        | libc::SYS_process_vm_readv => &[convert_process_id],
        libc::SYS_process_vm_writev => {
            return write_to_process(arguments[0] as pid_t, |id| {
                arguments[0] = id as usize;
                call(arguments)
            });
        }
        libc::SYS_tgkill => &[convert_process_id, convert_thread_id],
        libc::SYS_tkill | libc::SYS_sched_setaffinity | libc::SYS_sched_getaffinity => {
            &[convert_thread_id]
        }
        _ => &[],
    };
    for (argument, convert_id) in arguments.iter_mut().zip(converters) {
        *argument = convert_id(*argument as pid_t) as usize;
    }
    call(arguments)
}

fn convert_priority_target(kind: c_int, id: pid_t) -> pid_t {
    if kind == libc::PRIO_PROCESS as c_int { convert_thread_id(id) } else { id }
}

type Pointer = *mut c_void;

interpose! {
    fn getpid() -> pid_t = |_next| get_application_process_id();
    fn getppid() -> pid_t = |next| convert_to_application(next());
    fn gettid() -> pid_t = |_next| get_record().identity.get_application_id();

    fn kill(id: pid_t, signal: c_int) -> c_int = |next| next(convert_signed_id(id), signal);
    fn sigqueue(id: pid_t, signal: c_int, value: usize) -> c_int
        = |next| next(convert_process_id(id), signal, value);
    fn tgkill(process: pid_t, thread: pid_t, signal: c_int) -> c_int
        = |next| next(convert_process_id(process), convert_thread_id(thread), signal);

    fn pidfd_open(id: pid_t, flags: c_int) -> c_int = |next| next(convert_process_id(id), flags);

    fn process_vm_readv(
        id: pid_t, local: Pointer, local_count: usize, remote: Pointer, remote_count: usize, flags: usize,
    ) -> isize = |next| next(convert_process_id(id), local, local_count, remote, remote_count, flags);
    fn process_vm_writev(
        id: pid_t, local: Pointer, local_count: usize, remote: Pointer, remote_count: usize, flags: usize,
    ) -> isize = |next| write_to_process(id, |id| next(id, local, local_count, remote, remote_count, flags));

    fn getpgid(id: pid_t) -> pid_t = |next| convert_to_application(next(convert_process_id(id)));
    fn getpgrp() -> pid_t = |next| convert_to_application(next());
    fn setpgid(id: pid_t, group: pid_t) -> c_int
        = |next| next(convert_process_id(id), convert_process_id(group));
    fn killpg(group: pid_t, signal: c_int) -> c_int = |next| next(convert_process_id(group), signal);
    fn getsid(id: pid_t) -> pid_t = |next| convert_to_application(next(convert_process_id(id)));
    fn prlimit(id: pid_t, resource: c_int, new: Pointer, old: Pointer) -> c_int
        = |next| next(convert_process_id(id), resource, new, old);
    fn prlimit64(id: pid_t, resource: c_int, new: Pointer, old: Pointer) -> c_int
        = |next| next(convert_process_id(id), resource, new, old);

    fn sched_getaffinity(id: pid_t, size: usize, set: Pointer) -> c_int
        = |next| next(convert_thread_id(id), size, set);
    fn sched_setaffinity(id: pid_t, size: usize, set: Pointer) -> c_int
        = |next| next(convert_thread_id(id), size, set);
    fn sched_setscheduler(id: pid_t, policy: c_int, parameters: Pointer) -> c_int
        = |next| next(convert_thread_id(id), policy, parameters);
    fn sched_getscheduler(id: pid_t) -> c_int = |next| next(convert_thread_id(id));
    fn getpriority(kind: c_int, id: pid_t) -> c_int
        = |next| next(kind, convert_priority_target(kind, id));
    fn setpriority(kind: c_int, id: pid_t, priority: c_int) -> c_int
        = |next| next(kind, convert_priority_target(kind, id), priority);
}
