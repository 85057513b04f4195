//! Provides thread-local storage of the lower libc for the application's threads.
//!
//! Only `pthread_create` initializes such storage, and it needs some itself. So a thread of the
//! lower half waits for a request, starts its successor, and sleeps forever while the requester
//! uses its storage.

use std::io;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicUsize};

use respare_image_abi::signal_action::replace_signal_mask;
use respare_image_abi::system_call::{wait_for_change, wake_waiters};
use respare_image_abi::thread_pointer;

use crate::agent_link::fail_unsupported;

const STACK_BYTES: usize = 256 << 10;

/// It is odd while a request is unanswered.
static SEQUENCE: AtomicU32 = AtomicU32::new(0);
static PROVIDED_POINTER: AtomicUsize = AtomicUsize::new(0);

pub(crate) fn start_provider() -> io::Result<()> {
    spawn_provider(0)
}

fn spawn_provider(idle_sequence: u32) -> io::Result<()> {
    let builder = std::thread::Builder::new().name("respare-storage".into());
    builder.stack_size(STACK_BYTES).spawn(move || provide_storage(idle_sequence)).map(drop)
}

fn provide_storage(idle_sequence: u32) {
    replace_signal_mask(u64::MAX);
    wait_for_sequence(idle_sequence + 1);
    if let Err(error) = spawn_provider(idle_sequence + 2) {
        fail_unsupported(&format!("cannot call MPI from another thread: {error}"));
    }
    PROVIDED_POINTER.store(thread_pointer::get(), Relaxed);
    SEQUENCE.store(idle_sequence + 2, Release);
    wake_waiters(&SEQUENCE);
    loop {
        wait_for_change(&AtomicU32::new(0), 0, None);
    }
}

fn wait_for_sequence(expected: u32) {
    while let sequence = SEQUENCE.load(Acquire)
        && sequence != expected
    {
        wait_for_change(&SEQUENCE, sequence, None);
    }
}

/// Uses no thread-local storage. Calls must not overlap.
pub(crate) fn create_thread_pointer() -> usize {
    let sequence = SEQUENCE.fetch_add(1, Release);
    wake_waiters(&SEQUENCE);
    wait_for_sequence(sequence + 2);
    PROVIDED_POINTER.load(Relaxed)
}
