//! Conversions between C and Fortran. They take no lock.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use respare_image::CriticalSection;

use crate::abi::{self, Handle, Kind, is_open_mpi};
use crate::call::Call;
use crate::function::{Function, Outcome};
use crate::handle_table::is_virtual;
use crate::predefined;

/// Open MPI numbers the predefined objects of each kind from 0, and has fewer than this.
const INDEX_COUNT: usize = 128;

/// The functions to and from Fortran, in the order of `Kind`.
const FUNCTIONS: [(Kind, Function, Function); Kind::COUNT] = {
    use Function::*;
    [
        (Kind::Communicator, Comm_c2f, Comm_f2c),
        (Kind::Datatype, Type_c2f, Type_f2c),
        (Kind::ErrorHandler, Errhandler_c2f, Errhandler_f2c),
        (Kind::File, File_c2f, File_f2c),
        (Kind::Group, Group_c2f, Group_f2c),
        (Kind::Info, Info_c2f, Info_f2c),
        (Kind::Message, Message_c2f, Message_f2c),
        (Kind::Operation, Op_c2f, Op_f2c),
        (Kind::Request, Request_c2f, Request_f2c),
        (Kind::Window, Win_c2f, Win_f2c),
    ]
};

/// Open MPI's predefined C handles by Fortran index, or 0. They are the same in every lower half.
static PREDEFINED_HANDLES: [[AtomicUsize; INDEX_COUNT]; Kind::COUNT] =
    [const { [const { AtomicUsize::new(0) }; _] }; _];

/// Keeps the Fortran `index` that Open MPI has given the info object `handle` before `MPI_Init`.
pub fn register_early_info(handle: Handle, index: usize) {
    PREDEFINED_HANDLES[Kind::Info as usize]
        .get(index)
        .inspect(|known| known.store(handle, Relaxed));
}

#[inline(always)]
pub fn convert_to_fortran(kind: Kind, handle: Handle) -> i32 {
    if is_virtual(handle) || !is_open_mpi() {
        return handle as i32;
    }
    let known_index =
        PREDEFINED_HANDLES[kind as usize].iter().position(|known| known.load(Relaxed) == handle);
    known_index
        .filter(|_| handle != 0)
        .map_or_else(|| look_up_index(kind, handle), |index| index as i32)
}

#[cold]
fn look_up_index(kind: Kind, handle: Handle) -> i32 {
    let _section = CriticalSection::enter();
    let Some(real) = predefined::find_real(handle) else { return -1 };
    let index = FUNCTIONS[kind as usize].1.call_for_word(&[real]) as i32;
    PREDEFINED_HANDLES[kind as usize]
        .get(index as usize)
        .inspect(|known| known.store(handle, Relaxed));
    index
}

#[inline(always)]
pub fn convert_from_fortran(kind: Kind, handle: i32) -> Handle {
    let handle = handle as u32 as Handle;
    match PREDEFINED_HANDLES[kind as usize].get(handle).map(|known| known.load(Relaxed)) {
        _ if is_virtual(handle) || !is_open_mpi() => handle,
        Some(0) => look_up_handle(kind, handle),
        known => known.unwrap_or(0),
    }
}

#[cold]
fn look_up_handle(kind: Kind, index: usize) -> Handle {
    let _section = CriticalSection::enter();
    let real = FUNCTIONS[kind as usize].2.call_for_word(&[index]);
    let handle = predefined::find_handle(real).filter(|_| real != 0).unwrap_or(0);
    PREDEFINED_HANDLES[kind as usize][index].store(handle, Relaxed);
    handle
}

#[inline(always)]
pub fn convert_handle(call: Call) -> usize {
    let mut functions = FUNCTIONS.into_iter();
    let (kind, to_fortran, _) = functions
        .find(|&(_, to, from)| call.function == to || call.function == from)
        .expect("the table agrees with the handler");
    crate::fortran::find_fortran_library();
    match call.function == to_fortran {
        true => convert_to_fortran(kind, call.arguments[0].get_word()) as usize,
        false => convert_from_fortran(kind, call.arguments[0].get_integer()),
    }
}

/// A status has the same layout in all languages.
#[inline(always)]
pub fn convert_status(call: Call) -> Outcome {
    let [source, target] = call.get_arguments();
    // SAFETY: `source` is an input array of this length.
    let fields = unsafe { source.get_slice::<i32>(abi::get_status_size() / size_of::<i32>()) };
    // SAFETY: `target` is an output array with this element.
    (0..fields.len()).for_each(|index| unsafe { target.write_element(index, fields[index]) });
    Ok(())
}
