//! Lets a progress thread of the MPI library run a user operation. It has no thread-local storage in the upper half,
//! so it uses that of the *proxy*, an idle thread which every restore recreates with the others.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{OnceLock, mpsc};
use std::{env, thread};

use respare_image_abi::signal_action::{SUSPENSION_SIGNAL, replace_signal_mask};
use respare_image_abi::system_call::invoke;
use respare_image_abi::thread_pointer;

use crate::lower::{call_upper, call_with_pointer, find_upper_pointer};
use crate::thread_storage::get_thread_storage;

/// `None` without asynchronous progress.
static PROXY_POINTER: OnceLock<Option<usize>> = OnceLock::new();
/// The lower pointer of the thread that uses the proxy's storage, or 0.
static USER_POINTER: AtomicUsize = AtomicUsize::new(0);

/// MPICH, Intel MPI, MVAPICH and Cray MPICH each have such a variable with their own prefix.
fn is_asynchronous_progress_requested() -> bool {
    env::vars_os()
        .any(|(name, value)| name.as_encoded_bytes().ends_with(b"_ASYNC_PROGRESS") && value != "0")
}

/// Precedes the creation of a user operation.
pub fn start_proxy_thread() {
    PROXY_POINTER.get_or_init(|| {
        let (sender, receiver) = is_asynchronous_progress_requested().then(mpsc::channel)?;
        // The proxy inherits the mask, and must run no handler of the program.
        let mask = replace_signal_mask(!(1 << (SUSPENSION_SIGNAL - 1)));
        let result = thread::Builder::new().spawn(move || {
            let _ = sender.send(thread_pointer::get());
            drop(sender);
            loop {
                // SAFETY: the call has no arguments. Unlike those of libc, it sets no `errno`.
                unsafe { invoke(libc::SYS_pause, []) };
            }
        });
        replace_signal_mask(mask);
        result.ok().and_then(|_| receiver.iter().last())
    });
}

/// Returns whether the calling thread is one of the library, in a user operation.
pub fn is_on_proxy_storage() -> bool {
    PROXY_POINTER.get() == Some(&Some(thread_pointer::get()))
}

/// Like [`call_upper`], also on a thread that the library has created.
///
/// # Safety
/// The thread has a pointer of the lower half.
pub unsafe fn call_upper_from_any_thread(call: impl FnOnce()) {
    let lower_pointer = thread_pointer::get();
    let proxy_pointer = PROXY_POINTER.get().copied().flatten();
    let Some(proxy_pointer) = proxy_pointer.filter(|_| find_upper_pointer(lower_pointer).is_none())
    else {
        // SAFETY: the caller's obligation is the same.
        return unsafe { call_upper(call) };
    };
    let previous_user = loop {
        match USER_POINTER.compare_exchange(0, lower_pointer, Acquire, Relaxed) {
            // SAFETY: the call has no arguments.
            Err(user) if user != lower_pointer => _ = unsafe { invoke(libc::SYS_sched_yield, []) },
            Ok(user) | Err(user) => break user,
        }
    };
    // SAFETY: the proxy is idle, and no other thread uses its storage.
    unsafe {
        call_with_pointer(proxy_pointer, || {
            get_thread_storage().lower_pointer.store(lower_pointer, Relaxed);
            call();
        });
    }
    USER_POINTER.store(previous_user, Release);
}
