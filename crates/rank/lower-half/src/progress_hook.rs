//! Lets a rank lend its CPU inside the library's blocking collectives; see `respare_rank_ipc::CpuLender`.

use std::ffi::c_int;

use respare_image_abi::CONTROL_BLOCK_ADDRESS;
use respare_rank_ipc::ControlBlock;

use crate::mpi::find_symbol;

type ProgressCallback = extern "C" fn() -> c_int;
type RegisterFunction = unsafe extern "C" fn(ProgressCallback) -> c_int;

/// Returns the number of events, which is none.
extern "C" fn offer_cpu() -> c_int {
    // SAFETY: the control block is mapped there before MPI is initialized.
    unsafe { &*(CONTROL_BLOCK_ADDRESS as *const ControlBlock) }.cpu_lender.continue_blocking_call();
    0
}

/// Only one thread at a time may call MPI. A library other than Open MPI has no such hook.
pub fn register_progress_hook() {
    let address = find_symbol(c"opal_progress_register");
    if address != 0 {
        // SAFETY: the function has this signature in Open MPI 4 and 5. After an error, no CPU is lent.
        unsafe { std::mem::transmute::<usize, RegisterFunction>(address)(offer_cpu) };
    }
}
