//! Shows the agent's hang detector when a rank with regions is in an MPI call.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

use respare_rank_ipc::{ControlBlock, MpichStatus};

thread_local! {
    /// Set on one thread only, since another may wait for a message during the whole run.
    static CONTROL: Cell<Option<&'static ControlBlock>> = const { Cell::new(None) };
}

static PROCESS_CONTROL: OnceLock<&ControlBlock> = OnceLock::new();

/// Tells the agent that the program, and not its MPI library, calls `MPI_Abort`.
pub fn report_mpi_abort(error_code: i32) {
    if let Some(control) = PROCESS_CONTROL.get() {
        control.abort_state.record_program_abort(error_code);
    }
}

/// Makes [`report_mpi_call`] on the calling thread write to `control`.
pub(crate) fn observe_thread(control: &'static ControlBlock) {
    // The thread level is unknown, so any running thread may end a wait.
    control.wait_state.is_thread_multiple.store(true, Relaxed);
    CONTROL.set(Some(control));
    PROCESS_CONTROL.get_or_init(|| control);
}

#[inline]
fn find_observing_control() -> Option<&'static ControlBlock> {
    CONTROL.get().filter(|control| control.get_next_call() > 0)
}

/// Within [`report_mpi_call`]: runs `call` with the address that MPICH must get for `statuses`, so
/// that the agent can read their error codes.
pub fn report_mpich_statuses<T>(statuses: &mut [MpichStatus], call: impl FnOnce(usize) -> T) -> T {
    match find_observing_control() {
        Some(control) => control.abort_state.statuses.run_with_copy(statuses, call),
        None => call(statuses.as_mut_ptr() as usize),
    }
}

/// Runs `call`, a call of MPI. From the first checkpoint call on, it counts as a wait, and its end as
/// progress, unless it returns `false` for a poll without a result. `call` fails with an MPI error code.
#[inline]
pub fn report_mpi_call(
    is_open_mpi: bool,
    call: impl FnOnce() -> Result<bool, i32>,
) -> Result<(), i32> {
    let Some(control) = find_observing_control() else { return call().map(drop) };
    control.lease.wait_until_valid();
    control.abort_state.set_open_mpi(is_open_mpi);
    control.set_waiting(true);
    let result = call().inspect_err(|&code| control.abort_state.record_returned_error(code));
    control.abort_state.statuses.clear();
    control.set_waiting(false);
    match result {
        Ok(false) => control.late_cut.has_polled.store(true, Relaxed),
        _ => control.record_progress(),
    }
    result.map(drop)
}
