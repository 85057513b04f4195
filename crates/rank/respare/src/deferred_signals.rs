//! Delays the program's signal handlers while its regions are the snapshot of a blocking epoch.
//!
//! A signal mask would not do: the kernel would then run the handler on another thread, such as one of MPI.
//! So each handler is replaced by one that records the signal, which is sent again afterwards.

use std::cell::UnsafeCell;
use std::ffi::{c_int, c_void};
use std::mem::{self, MaybeUninit};
use std::ptr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};

use libc::{
    SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGPIPE, SIGSEGV, SIGSYS, SIGTRAP, SIGXFSZ, sighandler_t,
    siginfo_t,
};

type Handler = unsafe extern "C" fn(c_int, *mut siginfo_t, *mut c_void);

/// A thread causes these itself, and needs their handler before it continues.
const SYNCHRONOUS_SIGNALS: [c_int; 9] =
    [SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGPIPE, SIGSEGV, SIGSYS, SIGTRAP, SIGXFSZ];
const MAX_SIGNAL: usize = 64;
/// The kernel merges pending signals below this number, and queues the others.
const FIRST_QUEUED_SIGNAL: c_int = 32;
/// Further signals are sent again without their `siginfo_t`.
const MAX_RECORD_COUNT: usize = 1024;

/// A handler writes only the record whose index it has taken from `RECORD_COUNT`.
struct Records([UnsafeCell<MaybeUninit<siginfo_t>>; MAX_RECORD_COUNT]);

// SAFETY: no two handlers have the same index, and the records are read only after all have returned.
unsafe impl Sync for Records {}

static RECORDS: Records = Records([const { UnsafeCell::new(MaybeUninit::uninit()) }; _]);
static RECORD_COUNT: AtomicUsize = AtomicUsize::new(0);
/// By signal number: how often it must be sent again.
static SIGNAL_COUNTS: [AtomicU32; MAX_SIGNAL + 1] = [const { AtomicU32::new(0) }; _];
static PROGRAM_HANDLERS: [AtomicUsize; MAX_SIGNAL + 1] = [const { AtomicUsize::new(0) }; _];
static IS_DEFERRING: AtomicBool = AtomicBool::new(false);
static RUNNING_HANDLER_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Records the signal, and returns whether the program's handler must wait.
fn try_record_signal(information: &siginfo_t) -> bool {
    // Another thread of the process has sent this one, and may wait for its handler.
    if !IS_DEFERRING.load(SeqCst) || information.si_code == libc::SI_TKILL {
        return false;
    }
    let (number, count) = (information.si_signo, &SIGNAL_COUNTS[information.si_signo as usize]);
    let is_new = match number < FIRST_QUEUED_SIGNAL {
        true => count.swap(1, SeqCst) == 0,
        false => count.fetch_add(1, SeqCst) < u32::MAX,
    };
    if is_new && let Some(record) = RECORDS.0.get(RECORD_COUNT.fetch_add(1, SeqCst)) {
        // SAFETY: no other handler has this index.
        unsafe { record.get().write(MaybeUninit::new(*information)) };
    }
    true
}

unsafe extern "C" fn defer_signal(
    number: c_int,
    information: *mut siginfo_t,
    context: *mut c_void,
) {
    RUNNING_HANDLER_COUNT.fetch_add(1, SeqCst);
    // SAFETY: the kernel passes the structure.
    let is_recorded = try_record_signal(unsafe { &*information });
    RUNNING_HANDLER_COUNT.fetch_sub(1, SeqCst);
    if !is_recorded {
        let handler = PROGRAM_HANDLERS[number as usize].load(SeqCst);
        // SAFETY: the kernel too passes these three arguments to a handler of either form.
        unsafe { mem::transmute::<sighandler_t, Handler>(handler)(number, information, context) };
    }
}

/// Returns `None` for a signal that libc reserves.
fn read_action(number: c_int) -> Option<libc::sigaction> {
    let mut action = MaybeUninit::zeroed();
    // SAFETY: the call only writes the action, for which zeros are valid too.
    unsafe {
        (libc::sigaction(number, ptr::null(), action.as_mut_ptr()) == 0)
            .then(|| action.assume_init())
    }
}

/// No handler runs for a signal from outside the process until this value is dropped. Only one may exist.
pub(crate) struct DeferredSignals {
    program_actions: Vec<(c_int, libc::sigaction)>,
}

impl DeferredSignals {
    pub fn start() -> Self {
        let numbers = (1..=MAX_SIGNAL as c_int).filter(|it| !SYNCHRONOUS_SIGNALS.contains(it));
        let actions = numbers.filter_map(|number| Some((number, read_action(number)?)));
        let program_actions = Vec::from_iter(
            actions.filter(|(_, it)| ![libc::SIG_DFL, libc::SIG_IGN].contains(&it.sa_sigaction)),
        );
        IS_DEFERRING.store(true, SeqCst);
        for &(number, action) in &program_actions {
            PROGRAM_HANDLERS[number as usize].store(action.sa_sigaction, SeqCst);
            let action = libc::sigaction {
                sa_sigaction: defer_signal as Handler as sighandler_t,
                sa_flags: action.sa_flags & !libc::SA_RESETHAND | libc::SA_SIGINFO,
                ..action
            };
            // SAFETY: `defer_signal` uses only atomics and the program's handler.
            unsafe { libc::sigaction(number, &action, ptr::null_mut()) };
        }
        Self { program_actions }
    }
}

impl Drop for DeferredSignals {
    fn drop(&mut self) {
        for (number, action) in &self.program_actions {
            // Another thread can have installed a new action meanwhile.
            let handler = defer_signal as Handler as sighandler_t;
            if read_action(*number).is_some_and(|current| current.sa_sigaction == handler) {
                // SAFETY: it is the program's own action.
                unsafe { libc::sigaction(*number, action, ptr::null_mut()) };
            }
        }
        IS_DEFERRING.store(false, SeqCst);
        while RUNNING_HANDLER_COUNT.load(SeqCst) > 0 {
            std::thread::yield_now();
        }
        let mut counts = SIGNAL_COUNTS.each_ref().map(|count| count.swap(0, SeqCst));
        for record in RECORDS.0.iter().take(RECORD_COUNT.swap(0, SeqCst)) {
            // SAFETY: a handler has written the record. The kernel accepts any `si_code` only for the caller's
            // own thread id, and still sends the signal to the whole process.
            unsafe {
                let information = (*record.get()).assume_init_ref();
                let number = information.si_signo;
                counts[number as usize] -= 1;
                let thread_id = libc::syscall(libc::SYS_gettid);
                libc::syscall(libc::SYS_rt_sigqueueinfo, thread_id, number, information);
            }
        }
        for (number, count) in (0..).zip(counts) {
            // SAFETY: the calls access no memory.
            (0..count).for_each(|_| _ = unsafe { libc::kill(libc::getpid(), number) });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    static VALUE_SUM: AtomicUsize = AtomicUsize::new(0);
    static CALL_COUNT: AtomicUsize = AtomicUsize::new(0);

    unsafe extern "C" fn add_value(_: c_int, information: *mut siginfo_t, _: *mut c_void) {
        // SAFETY: the kernel passes the structure.
        VALUE_SUM.fetch_add(unsafe { (*information).si_value().sival_ptr.addr() }, SeqCst);
        CALL_COUNT.fetch_add(1, SeqCst);
    }

    fn wait_until(condition: impl Fn() -> bool) {
        let started_at = std::time::Instant::now();
        while !condition() {
            assert!(started_at.elapsed().as_secs() < 60, "the signals have not arrived");
            std::thread::yield_now();
        }
    }

    /// The test's thread is not the main thread, which the kernel prefers for a handler.
    #[test]
    fn handler_runs_afterwards_for_every_signal_with_its_value() {
        let (number, signal_count) = (libc::SIGRTMIN() + 3, MAX_RECORD_COUNT + 5);
        let action = libc::sigaction {
            sa_sigaction: add_value as Handler as sighandler_t,
            sa_flags: libc::SA_SIGINFO | libc::SA_RESTART,
            ..read_action(number).unwrap()
        };
        // SAFETY: the handler uses only atomics.
        unsafe { libc::sigaction(number, &action, ptr::null_mut()) };
        let deferred_signals = DeferredSignals::start();
        for _ in 0..signal_count {
            let value = libc::sigval { sival_ptr: ptr::without_provenance_mut(2) };
            // SAFETY: the signal has a handler.
            assert_eq!(unsafe { libc::sigqueue(libc::getpid(), number, value) }, 0);
        }
        wait_until(|| SIGNAL_COUNTS[number as usize].load(SeqCst) as usize == signal_count);
        assert_eq!(CALL_COUNT.load(SeqCst), 0);
        drop(deferred_signals);
        wait_until(|| CALL_COUNT.load(SeqCst) == signal_count);
        assert_eq!(VALUE_SUM.load(SeqCst), 2 * MAX_RECORD_COUNT);
        assert_eq!(read_action(number).unwrap().sa_sigaction, action.sa_sigaction);
    }
}
