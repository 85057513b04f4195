//! The C API of a program that marks its own steps. `librespare` forwards its calls here.

use std::ffi::{c_char, c_int};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use respare_image_abi::placeholders::{RESERVED_NUMBERS, fill_range};
use respare_image_abi::{Instruction, OutputPathRequest};
use respare_rank_ipc::{ImageFunctions, LINK_VERSION, MonotonicTime};

use crate::lower::{find_lower_half, get_control_block, with_lower_half};
use crate::{CriticalSection, cut, process};

/// The functions that `librespare` finds by the name `IMAGE_FUNCTIONS_SYMBOL`.
pub const FUNCTIONS: ImageFunctions = ImageFunctions {
    version: LINK_VERSION,
    record_library,
    disable_images,
    initialize,
    checkpoint,
    is_stop_requested,
    get_output_path,
    finalize,
};

static IS_LIBRARY_LOADED: AtomicBool = AtomicBool::new(false);
static IS_INITIALIZED: AtomicBool = AtomicBool::new(false);
static IS_STOP_REQUESTED: AtomicBool = AtomicBool::new(false);
/// The number of checkpoint calls in this generation.
static NEXT_CALL: AtomicU64 = AtomicU64::new(0);
/// The call of this generation that sets `IS_STOP_REQUESTED` on all ranks.
static STOP_CALL: AtomicU64 = AtomicU64::new(u64::MAX);

/// Returns whether the program links or has loaded the C API.
#[inline]
pub(crate) fn is_library_loaded() -> bool {
    IS_LIBRARY_LOADED.load(Relaxed)
}

pub(crate) fn is_initialized() -> bool {
    IS_INITIALIZED.load(Relaxed)
}

/// Copies the agent's stop request into the memory that an image saves.
#[inline]
pub(crate) fn read_stop_request() {
    if let Some(call) = get_control_block().get_stop_call() {
        STOP_CALL.fetch_min(call, Relaxed);
    }
}

/// Starts to count the calls of a new generation.
pub(crate) fn record_restore() {
    let call_count = NEXT_CALL.swap(0, Relaxed);
    STOP_CALL.store(STOP_CALL.load(Relaxed).saturating_sub(call_count), Relaxed);
}

extern "C" fn record_library() {
    if !IS_LIBRARY_LOADED.swap(true, Relaxed) {
        crate::program_start::record_start();
    }
}

extern "C" fn disable_images() -> bool {
    crate::tree_manager::start_first_manager();
    process::disable_images()
}

extern "C" fn initialize() -> bool {
    record_library();
    let is_enabled = process::is_enabled();
    IS_INITIALIZED.store(is_enabled, Relaxed);
    if !is_enabled {
        crate::tree_manager::start_first_manager();
    }
    respare_rank_ipc::ignore_unhandled_stop_signal();
    // MPI may still start, with variables that the program has yet to set.
    if is_enabled && find_lower_half().is_none() {
        // The lower half adopts them.
        std::mem::forget(fill_range(RESERVED_NUMBERS));
    }
    is_enabled
}

#[inline]
fn ensure_rank() {
    if find_lower_half().is_none() {
        process::become_rank(None);
    }
}

extern "C" fn checkpoint(step: u64) {
    ensure_rank();
    cut::enter_step(step);
    crate::output_paths::set_has_valid_path(false);
    if cut::is_cut_requested() {
        cut::find_mpi_layer().inspect(|layer| layer.serve_requested_cut());
    }
    // A restored process repeats the call as the first of its generation.
    while let Some(arrived_at) = wait_for_cut(step) {
        cut::find_mpi_layer().inspect(|layer| layer.quiesce());
        if !cut::take_cut(step, arrived_at) {
            break;
        }
    }
    read_stop_request();
    if NEXT_CALL.load(Relaxed) > STOP_CALL.load(Relaxed) {
        IS_STOP_REQUESTED.store(true, Relaxed);
    }
}

/// Enters a call. If it is a cut, returns the time at which the rank has arrived.
#[inline]
fn wait_for_cut(step: u64) -> Option<MonotonicTime> {
    let _section = CriticalSection::enter();
    crate::lease::wait_for_lease();
    let call = NEXT_CALL.load(Relaxed);
    NEXT_CALL.store(call + 1, Relaxed);
    if get_control_block().enter_call(call) {
        return None;
    }
    let arrived_at = crate::interpose::read_host_time();
    cut::record_computing();
    with_lower_half(|lower_half| lower_half.announce_arrival(call, step, arrived_at));
    loop {
        match with_lower_half(|lower_half| lower_half.poll_instruction()) {
            Some(Instruction::Continue) => return None,
            Some(Instruction::PrepareCut) => return Some(arrived_at),
            None => cut::find_mpi_layer().inspect(|layer| layer.make_progress()),
        };
    }
}

extern "C" fn is_stop_requested() -> bool {
    IS_STOP_REQUESTED.load(Relaxed)
}

unsafe extern "C" fn get_output_path(
    name: *const c_char,
    mode: c_int,
    is_shared: bool,
    text: *mut u8,
    length: &mut usize,
) -> c_int {
    ensure_rank();
    let _section = CriticalSection::enter();
    // SAFETY: the caller passes a string.
    let name = unsafe { std::ffi::CStr::from_ptr(name) }.to_string_lossy();
    crate::output_paths::set_has_valid_path(true);
    let request = OutputPathRequest { name: &name, mode, is_shared };
    let (error, bytes) = match with_lower_half(|lower_half| lower_half.get_output_path(&request)) {
        Ok(path) => (0, path),
        Err((error, message)) => (error, message),
    };
    *length = bytes.len().min(*length);
    // SAFETY: the caller passes `length` writable bytes.
    unsafe { text.copy_from(bytes.as_ptr(), *length) };
    error
}

extern "C" fn finalize() {
    ensure_rank();
    cut::announce_finalization();
}
