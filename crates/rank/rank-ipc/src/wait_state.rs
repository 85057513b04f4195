//! What a rank with images does inside an MPI call of its program, for the supervisor's hang detector.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32};

const RUNTIME_WAITS: u8 = 1;
const RUNTIME_WORKS: u8 = 2;

#[repr(C)]
#[derive(Debug, Default)]
pub struct WaitState {
    /// The user-defined reduction operations that are running.
    operation_count: AtomicU32,
    /// 0 outside the runtime. Only the thread that holds the lock of the MPI layer writes it.
    runtime_activity: AtomicU8,
    /// Whether the thread level lets one thread end the wait of another.
    pub is_thread_multiple: AtomicBool,
}

/// Restores the enclosing activity when it is dropped.
#[must_use]
pub struct RuntimeScope<'a>(&'a AtomicU8, u8);

#[must_use]
pub struct OperationScope<'a>(&'a AtomicU32);

impl WaitState {
    /// Marks a part of the runtime that waits for other ranks. Its end is no progress.
    pub fn enter_runtime_wait(&self) -> RuntimeScope<'_> {
        RuntimeScope(&self.runtime_activity, self.runtime_activity.swap(RUNTIME_WAITS, Relaxed))
    }

    /// Marks a part of the runtime that computes, or waits for its agent or a file system.
    pub fn enter_runtime_work(&self) -> RuntimeScope<'_> {
        RuntimeScope(&self.runtime_activity, self.runtime_activity.swap(RUNTIME_WORKS, Relaxed))
    }

    pub fn enter_user_operation(&self) -> OperationScope<'_> {
        self.operation_count.fetch_add(1, Relaxed);
        OperationScope(&self.operation_count)
    }

    pub fn is_runtime_working(&self) -> bool {
        self.runtime_activity.load(Relaxed) == RUNTIME_WORKS
    }

    /// Returns whether the program waits, for other ranks or for the runtime.
    pub(crate) fn is_waiting(&self, is_program_waiting: bool) -> bool {
        self.operation_count.load(Relaxed) == 0
            && (is_program_waiting || self.runtime_activity.load(Relaxed) != 0)
    }
}

impl Drop for RuntimeScope<'_> {
    fn drop(&mut self) {
        self.0.store(self.1, Relaxed);
    }
}

impl Drop for OperationScope<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
