//! Calls between the halves, which switch the thread pointer.

use std::ffi::{CStr, c_void};
use std::ptr::{NonNull, null_mut};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicPtr, AtomicUsize};
use std::sync::{Mutex, PoisonError};

use respare_image_abi::{CONTROL_BLOCK_ADDRESS, LowerHalf, Restoration, thread_pointer};
use respare_rank_ipc::ControlBlock;

use crate::thread_storage::get_thread_storage;
use crate::{CriticalSection, fail_unsupported, unmapping};

const MAX_THREAD_COUNT: usize = 4096;

/// Both point into the lower half.
static LOWER_HALF: AtomicPtr<&'static dyn LowerHalf> = AtomicPtr::new(null_mut());
static RESTORATION: AtomicPtr<Restoration> = AtomicPtr::new(null_mut());
/// The upper and the lower pointer of each thread that has called the current lower half. A new
/// thread that gets the control block of an ended one also takes over its entry.
static THREAD_POINTERS: [[AtomicUsize; 2]; MAX_THREAD_COUNT] =
    [const { [const { AtomicUsize::new(0) }; 2] }; MAX_THREAD_COUNT];
static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Forgets the previous lower half. It uses no thread-local storage.
pub(crate) fn set_lower_half(lower_half: &'static &'static dyn LowerHalf) {
    THREAD_COUNT.store(0, Relaxed);
    LOWER_HALF.store(std::ptr::from_ref(lower_half).cast_mut(), Release);
}

/// It uses no thread-local storage.
pub(crate) fn set_restoration(restoration: &'static Restoration) {
    RESTORATION.store(std::ptr::from_ref(restoration).cast_mut(), Release);
    restoration.lower_half.into_iter().for_each(set_lower_half);
}

/// Call it only between a restore and the end of its suspension.
pub(crate) fn get_restoration() -> &'static Restoration {
    // SAFETY: the lower half is loaded during that time.
    unsafe { RESTORATION.load(Acquire).as_ref() }.expect("the process is restored")
}

/// The result is valid until the calling thread is suspended or takes a cut.
#[inline]
pub(crate) fn find_lower_half() -> Option<&'static dyn LowerHalf> {
    // SAFETY: the pointer is null, or refers to a static variable of the lower half.
    unsafe { LOWER_HALF.load(Acquire).as_ref().copied() }
}

#[inline]
pub(crate) fn get_lower_half() -> &'static dyn LowerHalf {
    find_lower_half().expect("the lower half is loaded")
}

/// The lower half must be loaded.
#[inline(always)]
pub(crate) fn get_control_block() -> &'static ControlBlock {
    // SAFETY: every lower half maps its control block there, and never unmaps it.
    unsafe { &*(CONTROL_BLOCK_ADDRESS as *const ControlBlock) }
}

/// Runs `call` with this thread's pointer in the lower half, inside a critical section.
///
/// # Safety
/// The lower half is loaded. `call` uses no libc function, thread-local variable or allocator of
/// the upper half, and does not panic.
#[inline(always)]
pub unsafe fn call_lower<R>(call: impl FnOnce() -> R) -> R {
    let _section = CriticalSection::enter();
    let lower_pointer = match get_thread_storage().lower_pointer.load(Relaxed) {
        0 => attach_thread(),
        pointer => pointer,
    };
    // SAFETY: the pointer belongs to this thread, and the caller restricts `call`.
    unsafe {
        call_with_pointer(
            lower_pointer,
            #[inline(always)]
            || {
                if unmapping::has_pending_ranges() {
                    unmapping::deliver_pending_ranges();
                }
                call()
            },
        )
    }
}

/// Runs `call` with this thread's pointer in the upper half. It is for callbacks from MPI.
///
/// # Safety
/// The thread is inside [`call_lower`].
pub unsafe fn call_upper<R>(call: impl FnOnce() -> R) -> R {
    let Some(upper_pointer) = find_upper_pointer(thread_pointer::get()) else {
        let message = "respare: a thread of the MPI library has called the application\n";
        // SAFETY: the calls read `message` and end the process.
        unsafe {
            let arguments = [2, message.as_ptr() as usize, message.len()];
            respare_image_abi::system_call::invoke(libc::SYS_write, arguments);
            libc::_exit(2)
        }
    };
    // SAFETY: the pointer belongs to this thread.
    unsafe { call_with_pointer(upper_pointer, call) }
}

/// # Safety
/// As for `thread_pointer::set`.
#[inline(always)]
pub(crate) unsafe fn call_with_pointer<R>(pointer: usize, call: impl FnOnce() -> R) -> R {
    let previous_pointer = thread_pointer::get();
    // SAFETY: the caller's obligation is the same.
    unsafe { thread_pointer::set(pointer) };
    let result = call();
    // SAFETY: the thread had this pointer before.
    unsafe { thread_pointer::set(previous_pointer) };
    result
}

/// Calls a method of the loaded lower half. `call` must do nothing else.
#[inline]
pub(crate) fn with_lower_half<R>(call: impl FnOnce(&'static dyn LowerHalf) -> R) -> R {
    let _section = CriticalSection::enter();
    let lower_half = get_lower_half();
    // SAFETY: the methods run entirely in the lower half.
    unsafe { call_lower(|| call(lower_half)) }
}

/// Returns the address of a symbol of the lower MPI library. It is stale after a restore.
pub fn find_lower_symbol(name: &CStr) -> Option<NonNull<c_void>> {
    NonNull::new(with_lower_half(|lower_half| lower_half.find_symbol(name)) as *mut c_void)
}

/// See [`LowerHalf::report_input`].
pub fn report_input(path: &CStr) -> Option<bool> {
    with_lower_half(|lower_half| lower_half.report_input(path))
}

/// Returns `None` for a thread that the lower half has created. It uses no thread-local storage.
pub(crate) fn find_upper_pointer(lower_pointer: usize) -> Option<usize> {
    let mut entries = THREAD_POINTERS[..THREAD_COUNT.load(Acquire)].iter();
    Some(entries.find(|[_, lower]| lower.load(Relaxed) == lower_pointer)?[0].load(Relaxed))
}

/// Gives the calling thread, which is in a critical section, a pointer in the lower half.
#[cold]
fn attach_thread() -> usize {
    static LOCK: Mutex<()> = Mutex::new(());
    let _guard = LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    let (storage, upper_pointer) = (get_thread_storage(), thread_pointer::get());
    let count = THREAD_COUNT.load(Relaxed);
    let mut entries = THREAD_POINTERS[..count].iter();
    let lower_pointer = match entries.find(|[upper, _]| upper.load(Relaxed) == upper_pointer) {
        Some([_, lower]) => lower.load(Relaxed),
        None => {
            let Some([upper, lower]) = THREAD_POINTERS.get(count) else {
                fail_unsupported(&format!("calls MPI from more than {MAX_THREAD_COUNT} threads"))
            };
            let lower_pointer = match storage.is_lower_main_thread.load(Relaxed) {
                true => get_lower_half().get_main_thread_pointer(),
                false => get_lower_half().create_thread_pointer(),
            };
            upper.store(upper_pointer, Relaxed);
            lower.store(lower_pointer, Relaxed);
            THREAD_COUNT.store(count + 1, Release);
            lower_pointer
        }
    };
    storage.lower_pointer.store(lower_pointer, Relaxed);
    lower_pointer
}
