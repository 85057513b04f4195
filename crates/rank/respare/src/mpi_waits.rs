//! Shows the agent's hang detector when a rank with regions is in an MPI call.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;

use respare_rank_ipc::ControlBlock;

thread_local! {
    /// Set on one thread only, since another may wait for a message during the whole run.
    static CONTROL: Cell<Option<&'static ControlBlock>> = const { Cell::new(None) };
}

/// Makes [`report_mpi_call`] on the calling thread write to `control`.
pub(crate) fn observe_thread(control: &'static ControlBlock) {
    // The thread level is unknown, so any running thread may end a wait.
    control.wait_state.is_thread_multiple.store(true, Relaxed);
    CONTROL.set(Some(control));
}

/// Runs `call`, a call of MPI. From the first checkpoint call on, it counts as a wait, and its end as
/// progress.
#[inline]
pub fn report_mpi_call<T>(call: impl FnOnce() -> T) -> T {
    let Some(control) = CONTROL.get().filter(|control| control.get_next_call() > 0) else {
        return call();
    };
    control.set_waiting(true);
    let result = call();
    control.set_waiting(false);
    control.record_progress();
    result
}
