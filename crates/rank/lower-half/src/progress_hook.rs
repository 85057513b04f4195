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

/// Only one thread at a time may call MPI. There is no hook in a library of the MPICH family without UCX.
pub fn register_progress_hook() {
    let addresses = [c"opal_progress_register", c"respare_register_ucx_callback"].map(find_symbol);
    if let Some(address) = addresses.into_iter().find(|&address| address != 0) {
        // SAFETY: the functions of Open MPI 4 and 5, and of `respare-ucx-preload`, have this signature. After an
        // error, no CPU is lent.
        unsafe { std::mem::transmute::<usize, RegisterFunction>(address)(offer_cpu) };
    }
}
