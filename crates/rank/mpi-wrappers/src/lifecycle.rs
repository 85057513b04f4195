//! `MPI_Init`, `MPI_Finalize`, and the calls about the process.

use std::ffi::{CStr, c_int};
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use respare_image::{
    announce_mpi_ready, fail_unsupported, finish_mpi, prepare_mpi_finalization, start_mpi,
};

use crate::abi::{self, Kind};
use crate::call::Call;
use crate::communicator::{self, INTERNAL};
use crate::function::{self, Error, Outcome};
use crate::library::Library;
use crate::negotiation::{Negotiator, find_parent, list_children};
use crate::point_to_point::{FINALIZATION_TAG, send_internal};
use crate::predefined::{self, Predefined};
use crate::replay::{self, receive_finalization_message};
use crate::request;
use crate::state::{get_thread_pointer, initialize_state, lock_state};
use crate::{
    attribute, call_history, call_real, clock, cut, early_calls, history_probe, require_real,
};

/// `MPI_Alloc_mem` aligns to cache lines unless a hint asks for more.
const MIN_ALIGNMENT: usize = 64;
/// At least `MPI_MAX_PROCESSOR_NAME` of every library.
const PROCESSOR_NAME_CAPACITY: usize = 512;
const THREAD_MULTIPLE: c_int = 3;

struct Initialization {
    thread_level: c_int,
    main_thread: usize,
    /// It stays the same on another host, since programs derive their layout and file names from it.
    processor_name: [u8; PROCESSOR_NAME_CAPACITY],
}

static INITIALIZATION: OnceLock<Initialization> = OnceLock::new();
static IS_FINALIZED: AtomicBool = AtomicBool::new(false);

pub(crate) fn find_lower_symbols() {
    function::find_lower_functions();
    predefined::find_lower_objects();
    crate::abort::observe_library_exit();
}

fn get_initialization() -> &'static Initialization {
    INITIALIZATION.get().expect("the wrappers are installed after the initialization")
}

/// Returns the provided thread level. `required_level` is `None` for `MPI_Init`.
pub(crate) fn initialize(library: &Library, required_level: Option<c_int>) -> c_int {
    let is_open_mpi = library.is_open_mpi();
    if !is_open_mpi && library.find_export(c"MPIR_Dup_fn").is_none() {
        let path = library.path.display();
        fail_unsupported(&format!(
            "uses {path}, which has neither Open MPI's nor MPICH's binary interface"
        ));
    }
    abi::set_open_mpi(is_open_mpi);
    predefined::find_upper_objects(library);
    initialize_state();
    let early_infos = early_calls::read_infos(library);
    let thread_level = start_mpi(&library.path, required_level, &cut::Layer);
    find_lower_symbols();
    clock::start_clock();
    let mut state = lock_state();
    let wait = respare_image::enter_runtime_wait();
    state.control.connect();
    call_history::connect_history(&mut state);
    state.negotiator =
        Negotiator::new(state.control.rank, state.control.rank_count, clock::read_clock());
    communicator::insert_predefined(&mut state);
    crate::guard::update_guards(&mut state);
    for (early_handle, hints) in early_infos {
        let handle = state.adopt(Kind::Info, hints.create_real());
        state.early_infos.insert(early_handle, handle);
    }
    history_probe::check_reductions(&state);
    drop(wait);
    let mut processor_name = [0; _];
    require_real!(Get_processor_name, &mut processor_name, &mut 0_i32);
    INITIALIZATION.get_or_init(|| Initialization {
        thread_level,
        main_thread: get_thread_pointer(),
        processor_name,
    });
    drop(state);
    library.install_wrappers();
    crate::fortran::install_replacements(library);
    announce_mpi_ready();
    thread_level
}

pub fn reinitialize(_: Call) -> Outcome {
    Err(Error::new(abi::get_other_error()))
}

/// Waits for all ranks with messages that a cut can save, since some may compute for much longer.
fn wait_for_all_ranks() {
    let (rank, rank_count) = {
        let state = lock_state();
        (state.control.rank, state.control.rank_count)
    };
    list_children(rank, rank_count).for_each(receive_finalization_message);
    if let Some(parent) = find_parent(rank) {
        send_internal(&mut lock_state(), parent, FINALIZATION_TAG, Box::default());
        receive_finalization_message(parent);
    }
}

pub fn finalize(_: Call) -> Outcome {
    attribute::delete_attributes(Kind::Communicator, Predefined::SelfCommunicator.get_handle())?;
    if !abi::is_open_mpi() {
        attribute::delete_attributes(Kind::Communicator, Predefined::World.get_handle())?;
    }
    // A receiver may wait for a buffered or freed send, which the waits below keep in progress.
    wait_for_all_ranks();
    // From here on the rank never votes, so no cut is possible.
    let mut state = lock_state();
    for child in list_children(state.control.rank, state.control.rank_count) {
        send_internal(&mut state, child, FINALIZATION_TAG, Box::default());
    }
    let wait = respare_image::enter_runtime_wait();
    state.control.disconnect();
    request::test_active_requests(&mut state);
    replay::clear_log(&mut state);
    require_real!(Comm_free, &mut state.communicators[INTERNAL].real);
    prepare_mpi_finalization();
    call_real!(Finalize)?;
    drop(wait);
    IS_FINALIZED.store(true, Relaxed);
    drop(state);
    finish_mpi();
    Ok(())
}

pub fn is_initialized(call: Call) -> Outcome {
    // SAFETY: argument 0 is an output flag.
    unsafe { call.arguments[0].write_flag(true) };
    Ok(())
}

pub fn is_finalized(call: Call) -> Outcome {
    // SAFETY: argument 0 is an output flag.
    unsafe { call.arguments[0].write_flag(IS_FINALIZED.load(Relaxed)) };
    Ok(())
}

pub fn get_thread_level(call: Call) -> Outcome {
    // SAFETY: argument 0 is an output argument of this type.
    unsafe { call.arguments[0].write(get_initialization().thread_level) };
    Ok(())
}

pub(crate) fn allows_concurrent_calls() -> bool {
    get_initialization().thread_level == THREAD_MULTIPLE
}

pub(crate) fn is_on_main_thread() -> bool {
    get_initialization().main_thread == get_thread_pointer()
}

pub fn is_main_thread(call: Call) -> Outcome {
    // SAFETY: argument 0 is an output flag.
    unsafe { call.arguments[0].write_flag(is_on_main_thread()) };
    Ok(())
}

pub fn get_processor_name(call: Call) -> Outcome {
    let [text, length] = call.get_arguments();
    let name = CStr::from_bytes_until_nul(&get_initialization().processor_name).unwrap_or_default();
    name.to_bytes_with_nul()
        .iter()
        .enumerate()
        // SAFETY: `text` is an output array with this element.
        .for_each(|(index, &byte)| unsafe { text.write_element(index, byte) });
    // SAFETY: `length` is an output argument of this type.
    unsafe { length.write(name.count_bytes() as i32) };
    Ok(())
}

/// The memory must be part of the image, so it comes from the application's allocator.
pub fn allocate_memory(call: Call) -> Outcome {
    let [size, info, result] = call.get_arguments();
    let state = lock_state();
    let hints = crate::info::Hints::read(state.get_real(Kind::Info, info.get_word()));
    drop(state);
    let hint = hints.find_value(c"mpi_minimum_memory_alignment");
    let alignment =
        hint.and_then(|value| value.to_str().ok()?.parse().ok()).unwrap_or(0).max(MIN_ALIGNMENT);
    let mut address = std::ptr::null_mut();
    // SAFETY: the call only writes `address`.
    match unsafe { libc::posix_memalign(&mut address, alignment, size.get_word()) } {
        // SAFETY: `result` is an output argument of this type.
        0 => unsafe { result.write(address) },
        _ => return Err(Error::new(abi::get_memory_error())),
    }
    Ok(())
}

pub fn free_memory(call: Call) -> Outcome {
    // SAFETY: the address is from `allocate_memory`.
    unsafe { libc::free(call.arguments[0].get_word() as *mut _) };
    Ok(())
}

pub fn has_wrappers() -> bool {
    INITIALIZATION.get().is_some()
}
