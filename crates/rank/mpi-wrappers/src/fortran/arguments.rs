//! Calls a C wrapper with the arguments of one of Open MPI's Fortran bindings.

use std::sync::OnceLock;

use crate::abi::{Handle, Kind, UNDEFINED, get_in_place};
use crate::call::{Argument, Call, Length, Parameter};
use crate::conversion::{convert_from_fortran, convert_to_fortran};
use crate::function::Function::{self, *};
use crate::function::MAX_ARGUMENT_COUNT;
use crate::library::Library;
use crate::reentry::call_wrapper;
use crate::state::lock_state;
use crate::topology;

/// The address of each Fortran constant that is a variable, with its value in C.
static SENTINELS: OnceLock<Vec<(usize, usize)>> = OnceLock::new();

pub(super) fn find_sentinels(library: &Library) {
    let values =
        [("in_place", get_in_place()), ("bottom", 0), ("status_ignore", 0), ("statuses_ignore", 0)];
    let sentinels = library.exports.iter().filter_map(|export| {
        // The library has the spellings of the compiler that it was built with.
        let name = export.name.to_str().ok()?.to_ascii_lowercase();
        let name = name.strip_prefix("mpi_fortran_")?.trim_end_matches('_');
        let (_, value) = values.iter().find(|(other, _)| *other == name)?;
        Some((library.find_bound_symbol(&export.name)?, *value))
    });
    SENTINELS.get_or_init(|| sentinels.collect());
}

fn translate_pointer(pointer: Argument) -> usize {
    let mut sentinels = SENTINELS.get().into_iter().flatten();
    sentinels
        .find(|(address, _)| *address == pointer.get_word())
        .map_or(pointer.get_word(), |pair| pair.1)
}

fn convert_array(kind: Kind, array: Argument, length: usize) -> Vec<Handle> {
    // SAFETY: `array` is an input array of this length.
    unsafe { array.get_slice(length) }
        .iter()
        .map(|&handle| convert_from_fortran(kind, handle))
        .collect()
}

/// `mpi_f08` can omit the argument for the error code.
pub(super) fn write_error_code(result: Argument, code: i32) {
    if result.get_word() != 0 {
        // SAFETY: `result` is an output argument of this type.
        unsafe { result.write(code) };
    }
}

/// Makes the indices that a completion call has returned start at 1.
fn convert_indices(function: Function, arguments: &[Argument]) {
    let (indices, count) = match function {
        Waitany | Testany => (arguments[2], 1),
        Waitsome | Testsome => {
            // SAFETY: argument 2 points to a value of this type.
            (arguments[3], unsafe { arguments[2].read::<i32>() }.max(0) as usize)
        }
        _ => return,
    };
    for position in 0..count {
        // SAFETY: `indices` is an input array of this length.
        let index = unsafe { indices.get_slice::<i32>(count) }[position];
        // SAFETY: `indices` is an output array with this element.
        unsafe {
            indices.write_element(position, if index == UNDEFINED { index } else { index + 1 })
        };
    }
}

/// `arguments` are references to those of the C function, followed by the error code's.
///
/// The function must have no string, callback or 64-bit integer among its parameters.
pub(super) fn forward_call(function: Function, arguments: &[Argument]) {
    let parameters = function.get_parameters();
    let (mut words, mut handles) = ([0; MAX_ARGUMENT_COUNT], [0; MAX_ARGUMENT_COUNT]);
    for (index, (&parameter, argument)) in parameters.iter().zip(arguments).enumerate() {
        if let Parameter::HandleReference(kind) = parameter {
            // SAFETY: `argument` points to a value of this type.
            handles[index] = convert_from_fortran(kind, unsafe { argument.read() });
        }
        words[index] = match parameter {
            // SAFETY: `argument` points to a value of this type.
            Parameter::Integer => unsafe { argument.read::<i32>() as usize },
            // SAFETY: `argument` points to a value of this type.
            Parameter::Handle(kind) => convert_from_fortran(kind, unsafe { argument.read() }),
            Parameter::NewHandle(_) | Parameter::HandleReference(_) => {
                &raw mut handles[index] as usize
            }
            _ => translate_pointer(*argument),
        };
    }
    let mut datatype_arrays = Vec::new();
    for (index, &parameter) in parameters.iter().enumerate() {
        if let Parameter::Datatypes(length) = parameter
            && !(length == Length::Destinations && words[0] == get_in_place())
        {
            let call =
                Call { function, arguments: &words.map(|word| Parameter::Word.decode(word)) };
            let count = topology::count_peers(&lock_state(), call, length);
            let datatypes = convert_array(Kind::Datatype, arguments[index], count);
            words[index] = datatypes.as_ptr() as usize;
            datatype_arrays.push(datatypes);
        }
    }
    let mut requests = Vec::new();
    if matches!(function, Waitall | Testall | Waitany | Testany | Waitsome | Testsome) {
        requests = convert_array(Kind::Request, arguments[1], (words[0] as i32).max(0) as usize);
        words[1] = requests.as_mut_ptr() as usize;
    }

    let code = call_wrapper(function, &words) as i32;

    for (index, &request) in requests.iter().enumerate() {
        // SAFETY: argument 1 is an output array with this element.
        unsafe { arguments[1].write_element(index, convert_to_fortran(Kind::Request, request)) };
    }
    for ((parameter, argument), handle) in parameters.iter().zip(arguments).zip(handles) {
        if let Parameter::NewHandle(kind) | Parameter::HandleReference(kind) = *parameter
            && handle != 0
        {
            // SAFETY: `argument` is an output argument of this type.
            unsafe { argument.write(convert_to_fortran(kind, handle)) };
        }
    }
    if code == 0 || code == crate::abi::get_in_status_error() {
        convert_indices(function, arguments);
    }
    write_error_code(arguments[parameters.len()], code);
}
