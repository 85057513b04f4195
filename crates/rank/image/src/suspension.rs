//! Suspends the other threads of the upper half in a signal handler, and recreates them.
//!
//! The signal is glibc's `SIGSETXID`, which no application can block, wait for or handle through
//! libc. Threads are found in `/proc`, so a race with `pthread_create` only takes another pass.

use std::arch::naked_asm;
use std::ffi::{c_int, c_void};
use std::marker::PhantomData;
use std::mem::MaybeUninit;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32, AtomicUsize, compiler_fence};
use std::time::Duration;

use respare_image_abi::context::{Context, call_with_context};
use respare_image_abi::signal_action::{SUSPENSION_SIGNAL, SignalAction, replace_signal_mask};
use respare_image_abi::system_call::{
    get_process_id, get_thread_id, invoke, wait_for_change, wake_waiters,
};
use respare_image_abi::vdso::MovedCode;
use respare_image_abi::{Restoration, WINDOW, thread_pointer};
use respare_rank_ipc::process_tree::{CUT_REQUEST_CODE, TRAP_REQUEST_CODE};
use respare_rank_ipc::{FORCED_CUT_MARKER, MonotonicTime};
use rustix::fs::{Mode, OFlags, RawDir};

use crate::lower::{get_restoration, set_restoration};
use crate::runtime_stack::{SUSPENSION_STACK_BYTES, run_on_runtime_stack};
use crate::signal_frame::find_lost_component;
use crate::signals::SA_RESTORER;
use crate::thread_state::{RESTORED, ThreadState};
use crate::thread_storage::get_thread_storage;

const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_micros(500);

/// It is odd during a suspension.
static SEQUENCE: AtomicU32 = AtomicU32::new(0);
/// Guards changes of `SEQUENCE` and `SUSPENDED_THREADS`. Its holders have all signals blocked.
static IS_LOCKED: AtomicBool = AtomicBool::new(false);
static SUSPENDED_THREADS: AtomicPtr<ThreadState> = AtomicPtr::new(null_mut());
static SUSPENDED_COUNT: AtomicU32 = AtomicU32::new(0);
static MUST_EXIT: AtomicBool = AtomicBool::new(false);
static GLIBC_HANDLER: AtomicUsize = AtomicUsize::new(0);

/// Keeps the calling thread from being suspended. Sections nest.
pub struct CriticalSection(PhantomData<*const ()>);

impl CriticalSection {
    #[inline(always)]
    pub fn enter() -> Self {
        let depth = &get_thread_storage().critical_depth;
        depth.store(depth.load(Relaxed) + 1, Relaxed);
        compiler_fence(SeqCst);
        Self(PhantomData)
    }
}

impl Drop for CriticalSection {
    #[inline(always)]
    fn drop(&mut self) {
        let depth = &get_thread_storage().critical_depth;
        compiler_fence(SeqCst);
        let outer_depth = depth.load(Relaxed) - 1;
        depth.store(outer_depth, Relaxed);
        compiler_fence(SeqCst);
        if SEQUENCE.load(Relaxed) % 2 == 1 && outer_depth == 0 {
            signal_thread(get_thread_id());
        }
    }
}

#[cold]
fn signal_thread(thread_id: i32) {
    // SAFETY: zeros are a valid value.
    let mut information: libc::siginfo_t = unsafe { std::mem::zeroed() };
    // glibc sends its own with `SI_TKILL`.
    information.si_code = libc::SI_QUEUE;
    let (process, signal) = (get_process_id() as usize, SUSPENSION_SIGNAL as usize);
    let arguments = [process, thread_id as usize, signal, &raw const information as usize];
    // SAFETY: the kernel only reads `information`.
    unsafe { invoke(libc::SYS_rt_tgsigqueueinfo, arguments) };
}

fn run_locked<R>(operation: impl FnOnce() -> R) -> R {
    while IS_LOCKED.swap(true, Acquire) {
        // SAFETY: the call has no arguments.
        unsafe { invoke(libc::SYS_sched_yield, []) };
    }
    let result = operation();
    IS_LOCKED.store(false, Release);
    result
}

extern "C" fn handle_signal(signal: c_int, information: &libc::siginfo_t, context: *mut c_void) {
    if information.si_code != libc::SI_QUEUE {
        if let handler @ 2.. = GLIBC_HANDLER.load(Relaxed) {
            // SAFETY: glibc has installed the handler with `SA_SIGINFO`.
            unsafe { crate::signals::call_handler(handler, signal, information, context) };
        }
        return;
    }
    if information.si_errno & !0xff == TRAP_REQUEST_CODE {
        return crate::signals::raise_trapped_signal(information.si_errno & 0xff);
    }
    // A thread in the lower half is in a critical section, or is not the application's.
    if WINDOW.contains(&thread_pointer::get()) {
        return;
    }
    let storage = get_thread_storage();
    storage.suspension_count.fetch_add(1, Relaxed);
    if information.si_errno == CUT_REQUEST_CODE {
        crate::member::serve_cut_request(information, context);
    } else if storage.critical_depth.load(Relaxed) == 0 {
        run_on_runtime_stack(SUSPENSION_STACK_BYTES, || wait_in_handler(context));
        if information.si_errno == FORCED_CUT_MARKER {
            crate::forced_cut::serve_forced_cut(context);
        }
    }
}

/// Keeps the calling thread suspended. `context` is that of its signal handler.
fn wait_in_handler(context: *mut c_void) {
    // The next suspension can begin before this thread has noticed the end of the previous one.
    while let sequence = SEQUENCE.load(Acquire)
        && sequence % 2 == 1
    {
        let is_restored = run_suspended(sequence, |_| {
            SUSPENDED_COUNT.fetch_add(1, Release);
            wake_waiters(&SUSPENDED_COUNT);
            wait_for_release(sequence);
        });
        if is_restored {
            // SAFETY: `context` is that of the handler, which blocks all signals.
            unsafe { adopt_signal_frame(context) };
        }
        wait_for_release(sequence);
    }
}

/// Prepares a restored thread for its return from the signal handler that has `context`.
///
/// # Safety
/// That handler is the caller, and blocks all signals.
pub(crate) unsafe fn adopt_signal_frame(context: *mut c_void) {
    let context = context.cast::<libc::ucontext_t>();
    // SAFETY: the caller's obligation is the same. The code of a vDSO is position-independent.
    unsafe {
        check_restored_registers(find_lost_component(context.cast()));
        let address = &mut (*context).uc_mcontext.gregs[libc::REG_RIP as usize];
        if let Some(MovedCode { range, copy_address }) = &get_restoration().moved_code
            && range.contains(&(*address as usize))
        {
            *address = (copy_address + (*address as usize - range.start)) as i64;
        }
    }
}

/// Fails the restore if the calling thread lacks `lost_component` of its saved registers.
pub(crate) fn check_restored_registers(lost_component: Option<u32>) {
    if let Some(component) = lost_component {
        let cause = format!("this host does not restore XSAVE component {component} of a thread");
        crate::process::fail_restore(&cause);
    }
}

fn wait_for_release(sequence: u32) {
    while SEQUENCE.load(Acquire) == sequence {
        wait_for_change(&SEQUENCE, sequence, None);
    }
    if MUST_EXIT.load(Relaxed) {
        // SAFETY: the thread's memory is about to be replaced.
        unsafe { invoke(libc::SYS_exit, [0]) };
    }
}

/// Lists the calling thread as suspended and runs `operation`, which must not return before the
/// suspension has ended unless this thread ends it. Returns `true` in a restored process, where
/// `operation` does not complete.
fn run_suspended(sequence: u32, mut operation: impl FnMut(&ThreadState)) -> bool {
    let mut state = ThreadState::capture();
    let critical_depth = get_thread_storage().critical_depth.load(Relaxed);
    let list_thread = |context: Context| {
        state.context = context;
        run_locked(|| {
            if SEQUENCE.load(Relaxed) == sequence {
                state.next = SUSPENDED_THREADS.load(Relaxed);
                SUSPENDED_THREADS.store(&raw mut state, Release);
            }
        });
        operation(&state);
        0
    };
    // SAFETY: the closure runs on the current stack.
    let is_restored = unsafe { call_with_context(None, list_thread) } == RESTORED;
    if is_restored {
        // The image includes the critical sections that `operation` had open.
        get_thread_storage().critical_depth.store(critical_depth, Relaxed);
        state.restore();
        crate::forced_cut::publish_thread();
    }
    state.resume();
    is_restored
}

fn iterate_suspended_threads() -> impl Iterator<Item = &'static ThreadState> + Clone {
    // SAFETY: the states stay on their threads' stacks until the suspension ends.
    let get_state = |pointer: *const ThreadState| unsafe { pointer.as_ref() };
    let first = get_state(SUSPENDED_THREADS.load(Acquire));
    std::iter::successors(first, move |state| get_state(state.next))
}

#[unsafe(naked)]
extern "C" fn return_from_signal() {
    naked_asm!("mov rax, {}", "syscall", const libc::SYS_rt_sigreturn)
}

pub(crate) fn install_handler() {
    let action = SignalAction {
        handler: handle_signal as *const () as usize,
        flags: (libc::SA_SIGINFO | libc::SA_RESTART) as u64 | SA_RESTORER,
        restorer: return_from_signal as *const () as usize,
        mask: u64::MAX,
    };
    let previous_handler = SignalAction::read(SUSPENSION_SIGNAL).handler;
    if previous_handler != action.handler {
        GLIBC_HANDLER.store(previous_handler, Relaxed);
        // SAFETY: both functions belong to this library, which is never unloaded.
        unsafe { action.install(SUSPENSION_SIGNAL) };
    }
}

/// Returns the other threads that are not known to belong to the lower half.
pub(crate) fn list_other_threads() -> Result<Vec<i32>, String> {
    let describe_error = |error| format!("cannot list its threads in /proc: {error}");
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let directory = rustix::fs::open(c"/proc/self/task", flags, Mode::empty());
    let mut buffer = [MaybeUninit::uninit(); 2048];
    let mut entries = RawDir::new(directory.map_err(describe_error)?, &mut buffer);
    let (mut thread_ids, own_id) = (Vec::new(), get_thread_id());
    while let Some(entry) = entries.next() {
        let name = entry.map_err(describe_error)?.file_name().to_string_lossy().parse::<i32>();
        thread_ids.extend(name.ok().filter(|&id| id != own_id && !is_lower_thread(id)));
    }
    Ok(thread_ids)
}

/// A thread's robust list lies in the control block of the libc that has created it.
pub(crate) fn is_lower_thread(thread_id: i32) -> bool {
    WINDOW.contains(&read_robust_list(thread_id))
}

/// Returns the address of the list's head, or 0. A `thread_id` of 0 is the calling thread.
pub(crate) fn read_robust_list(thread_id: i32) -> usize {
    let (mut head, mut length) = (0usize, 0usize);
    let arguments = [thread_id as usize, &raw mut head as usize, &raw mut length as usize];
    // SAFETY: the kernel writes only to `head` and `length`.
    unsafe { invoke(libc::SYS_get_robust_list, arguments) };
    head
}

/// While it exists, the calling thread has all signals blocked.
pub(crate) struct Suspension {
    sequence: u32,
    previous_mask: u64,
    /// Why another thread may still run. It completes "rank N ...".
    pub obstacle: Option<String>,
    _section: CriticalSection,
}

impl Suspension {
    /// Suspends the other threads of the upper half. Suspensions must not overlap.
    pub fn begin() -> Self {
        let (_section, previous_mask) = (CriticalSection::enter(), replace_signal_mask(u64::MAX));
        let sequence = SEQUENCE.load(Relaxed) + 1;
        let obstacle = suspend_threads(sequence).err();
        Self { sequence, previous_mask, obstacle, _section }
    }

    /// Runs `operation` with the calling thread among the suspended ones, and passes it the first
    /// obstacle of any of them. Returns `true` in a process that was restored from an image which
    /// `operation` has saved. Call it at most once.
    pub fn run_as_suspended(&self, mut operation: impl FnMut(&ThreadState, Option<&str>)) -> bool {
        run_suspended(self.sequence, |state| {
            operation(state, iterate_suspended_threads().find_map(|thread| thread.obstacle));
        })
    }

    /// Makes the other threads exit, without running any of their code.
    pub fn terminate_threads(&self) {
        MUST_EXIT.store(true, Relaxed);
        self.release_threads();
        while list_other_threads().is_ok_and(|thread_ids| !thread_ids.is_empty()) {
            wait_for_change(&AtomicU32::new(0), 0, Some(POLL_INTERVAL));
        }
    }

    fn release_threads(&self) {
        run_locked(|| {
            SUSPENDED_THREADS.store(null_mut(), Relaxed);
            SEQUENCE.store(self.sequence + 1, Release);
        });
        wake_waiters(&SEQUENCE);
    }
}

impl Drop for Suspension {
    fn drop(&mut self) {
        self.release_threads();
        replace_signal_mask(self.previous_mask);
    }
}

fn suspend_threads(sequence: u32) -> Result<(), String> {
    // With another thread, glibc has installed its own handler already, and does so only once.
    install_handler();
    SEQUENCE.store(sequence, SeqCst);
    let (started_at, mut signalled_ids) = (MonotonicTime::now(), Vec::new());
    loop {
        // A thread that was suspended before the listing cannot have created one after it.
        let suspended_count = SUSPENDED_COUNT.load(Acquire);
        let suspended_threads = iterate_suspended_threads();
        let mut running_ids = list_other_threads()?;
        running_ids.retain(|&id| suspended_threads.clone().all(|thread| thread.thread_id != id));
        let Some(&running_id) = running_ids.first() else { return Ok(()) };
        if running_ids == [get_process_id()] && crate::interpose::has_main_thread_exited() {
            return Err("has a main thread that has exited while it held a robust mutex".into());
        }
        if MonotonicTime::now().duration_since(started_at) > SUSPENSION_TIMEOUT {
            return Err(format!(
                "has a thread (id {running_id}) that did not stop within {SUSPENSION_TIMEOUT:?}"
            ));
        }
        running_ids.retain(|id| !signalled_ids.contains(id));
        running_ids.iter().copied().for_each(signal_thread);
        signalled_ids.extend(running_ids);
        wait_for_change(&SUSPENDED_COUNT, suspended_count, Some(POLL_INTERVAL));
    }
}

/// Recreates the suspended threads. It runs on the lower half's stack and thread pointer.
///
/// # Safety
/// The upper half has just been restored from an image.
pub(crate) unsafe fn resume_process(restoration: &'static Restoration) -> ! {
    set_restoration(restoration);
    // SAFETY: no thread has been recreated.
    unsafe { crate::scheduling::set_launch_cpus(restoration.launch_cpus) };
    if !crate::tile_registers::restore_permission() {
        (restoration.fail)("it uses Intel AMX, which this host's kernel denies");
    }
    // The lower half's libc has unblocked `SUSPENSION_SIGNAL`. Each recreated thread inherits the
    // mask, and a nested suspension would overwrite its saved id.
    replace_signal_mask(u64::MAX);
    // The thread that took the cut comes first in the list. It can end the suspension as soon as
    // it runs, so all others must exist by then.
    let mut threads = iterate_suspended_threads();
    let cutting_thread = threads.next().expect("the image has a thread");
    let mut main_thread = cutting_thread;
    for thread in threads.chain([cutting_thread]) {
        if thread.is_main_thread {
            main_thread = thread;
            thread.adopt_control_block();
        // SAFETY: each thread is recreated once.
        } else if unsafe { thread.recreate_thread() } < 0 {
            (restoration.fail)("cannot create a thread; raise the limit on processes");
        }
    }
    // SAFETY: the main thread has not been recreated.
    unsafe { main_thread.become_thread() }
}
