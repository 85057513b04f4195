//! `MPI_Abort`. Where the library ends the process with `exit`, that is the lower half's, which
//! knows neither the application's exit handlers nor its buffered output.

use std::ffi::{c_int, c_void};
use std::mem::transmute;

use respare_image::{call_lower, call_upper, find_lower_symbol};

use crate::call::{Call, RealCall};
use crate::collective::run_blocking_call;
use crate::function::Outcome;
use crate::state::lock_state;

type ExitHandler = extern "C" fn(c_int, usize);

extern "C" fn exit_upper_half(status: c_int, _: usize) {
    // SAFETY: the lower half's `exit` runs inside the call of `MPI_Abort`.
    unsafe { call_upper(|| libc::exit(status)) }
}

pub fn abort_job(call: Call) -> Outcome {
    type OnExit = unsafe extern "C" fn(ExitHandler, usize) -> c_int;
    let mut state = lock_state();
    let symbol = find_lower_symbol(c"on_exit").expect("glibc has `on_exit`");
    // SAFETY: `on_exit` has this type.
    unsafe {
        let on_exit = transmute::<*mut c_void, OnExit>(symbol.as_ptr());
        call_lower(|| on_exit(exit_upper_half, 0));
    }
    let real_call = RealCall::translate(&state, call);
    // An exit handler can wait for a thread that calls MPI.
    run_blocking_call(&mut state, || real_call.run())
}
