//! Process and thread ids. The application keeps those of its first generation, because it may have
//! stored them or put them in file names. Calls that take an id get the kernel's.

use std::cell::Cell;
use std::ffi::{c_int, c_long, c_void};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicUsize};

use libc::pid_t;
use respare_image_abi::system_call::{get_process_id, get_thread_id, invoke};

use super::{get_record, get_restore_count};
use crate::CriticalSection;

/// It is added to the id of a thread that starts after a restore, which could equal a saved id.
/// Linux's ids are below it.
const GENERATION_ID_STEP: pid_t = 1 << 22;
const MAX_GENERATION_COUNT: u32 = (pid_t::MAX / GENERATION_ID_STEP) as u32;
const MAX_THREAD_COUNT: usize = 1 << 14;

/// The application's process id, and the kernel's id of the process that has it. The second is 0
/// before the first restore.
static PROCESS_IDS: [AtomicI32; 2] = [const { AtomicI32::new(0) }; _];
/// The same for each thread that the last restore has recreated.
static THREAD_IDS: [[AtomicI32; 2]; MAX_THREAD_COUNT] =
    [const { [const { AtomicI32::new(0) }; _] }; _];
/// How many threads all restores have recreated. `THREAD_IDS` is a ring that ends at this index.
static RECREATED_COUNT: AtomicUsize = AtomicUsize::new(0);
/// Its value at the last cut, and at the cut that the process was restored from.
static SAVED_COUNT: AtomicUsize = AtomicUsize::new(0);
static RESTORED_COUNT: AtomicUsize = AtomicUsize::new(0);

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

/// It is `false` in a child, also in one of `vfork`.
fn is_restored_process() -> bool {
    get_restore_count() > 0 && PROCESS_IDS[1].load(Relaxed) == get_process_id()
}

fn get_application_process_id() -> pid_t {
    let _section = CriticalSection::enter();
    convert_to_application(get_process_id())
}

fn convert_to_application(process_id: pid_t) -> pid_t {
    let [application_id, kernel_id] = PROCESS_IDS.each_ref().map(|id| id.load(Relaxed));
    if process_id == kernel_id && kernel_id != 0 { application_id } else { process_id }
}

pub fn save_process_id() {
    PROCESS_IDS[0].store(get_application_process_id(), Relaxed);
    SAVED_COUNT.store(RECREATED_COUNT.load(Relaxed), Relaxed);
}

pub fn restore_process_id() {
    PROCESS_IDS[1].store(get_process_id(), Relaxed);
    RESTORED_COUNT.store(SAVED_COUNT.load(Relaxed), Relaxed);
}

/// A new child can get the id that the application has for itself.
fn is_child(process_id: pid_t) -> bool {
    let options = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
    let arguments = [libc::P_PID as usize, process_id as usize, 0, options as usize, 0];
    // SAFETY: the call accesses no memory.
    unsafe { invoke(libc::SYS_waitid, arguments) == 0 }
}

/// Translates the id of the rank's process, and passes on any other.
fn convert_process_id(id: pid_t) -> pid_t {
    let [application_id, kernel_id] = PROCESS_IDS.each_ref().map(|id| id.load(Relaxed));
    if id == application_id && kernel_id != 0 && !is_child(id) { kernel_id } else { id }
}

/// Translates the id of one of the rank's threads, and passes on any other.
fn convert_thread_id(id: pid_t) -> pid_t {
    if id <= 0 || !is_restored_process() {
        return id;
    }
    let indices = RESTORED_COUNT.load(Relaxed)..RECREATED_COUNT.load(Relaxed);
    let mut entries = indices.map(|index| &THREAD_IDS[index % MAX_THREAD_COUNT]);
    let entry = entries.find(|[application_id, _]| application_id.load(Relaxed) == id);
    entry.map_or(id % GENERATION_ID_STEP, |[_, kernel_id]| kernel_id.load(Relaxed))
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
        libc::SYS_kill | libc::SYS_prlimit64 | libc::SYS_move_pages => &[convert_process_id],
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

    fn kill(id: pid_t, signal: c_int) -> c_int = |next| next(convert_process_id(id), signal);
    fn sigqueue(id: pid_t, signal: c_int, value: usize) -> c_int
        = |next| next(convert_process_id(id), signal, value);
    fn tgkill(process: pid_t, thread: pid_t, signal: c_int) -> c_int
        = |next| next(convert_process_id(process), convert_thread_id(thread), signal);

    fn getpgid(id: pid_t) -> pid_t = |next| next(convert_process_id(id));
    fn getsid(id: pid_t) -> pid_t = |next| next(convert_process_id(id));
    fn prlimit(id: pid_t, resource: c_int, new: Pointer, old: Pointer) -> c_int
        = |next| next(convert_process_id(id), resource, new, old);
    fn prlimit64(id: pid_t, resource: c_int, new: Pointer, old: Pointer) -> c_int
        = |next| next(convert_process_id(id), resource, new, old);

    fn sched_getaffinity(id: pid_t, size: usize, set: Pointer) -> c_int, version "GLIBC_2.3.4"
        = |next| next(convert_thread_id(id), size, set);
    fn sched_setaffinity(id: pid_t, size: usize, set: Pointer) -> c_int, version "GLIBC_2.3.4"
        = |next| next(convert_thread_id(id), size, set);
    fn sched_setscheduler(id: pid_t, policy: c_int, parameters: Pointer) -> c_int
        = |next| next(convert_thread_id(id), policy, parameters);
    fn sched_getscheduler(id: pid_t) -> c_int = |next| next(convert_thread_id(id));
    fn getpriority(kind: c_int, id: pid_t) -> c_int
        = |next| next(kind, convert_priority_target(kind, id));
    fn setpriority(kind: c_int, id: pid_t, priority: c_int) -> c_int
        = |next| next(kind, convert_priority_target(kind, id), priority);
}
