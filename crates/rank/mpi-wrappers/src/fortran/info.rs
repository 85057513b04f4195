//! The info queries that Open MPI 5's Fortran library answers from the object's private fields.

use std::ffi::{CStr, CString};

use super::arguments::write_error_code;
use crate::abi::Kind;
use crate::call::Argument;
use crate::conversion::convert_from_fortran;
use crate::function::Function;
use crate::reentry::call_wrapper;

/// More than `MPI_MAX_INFO_KEY` and `MPI_MAX_INFO_VAL`.
const MAX_TEXT_LENGTH: usize = 4096;

type TextBuffer = [u8; MAX_TEXT_LENGTH + 1];

/// Fills a Fortran string with the C string in `buffer`, and returns the length of that.
fn write_text(result: Argument, capacity: Argument, buffer: &TextBuffer) -> usize {
    let text = CStr::from_bytes_until_nul(buffer).unwrap_or_default().to_bytes();
    for index in 0..capacity.get_integer().max(0) as usize {
        // SAFETY: `result` is an output array with this element.
        unsafe { result.write_element(index, text.get(index).copied().unwrap_or(b' ')) };
    }
    text.len()
}

/// Returns the value of the key in the arguments of `MPI_Info_get` or `MPI_Info_get_string`.
fn find_value(arguments: &[Argument]) -> Option<TextBuffer> {
    let &[info, key, _, _, flag, code, key_length, ..] = arguments else { unreachable!() };
    // SAFETY: `key` is an input array of this length.
    let key = unsafe { key.get_slice::<u8>(key_length.get_integer().max(0) as usize) }.trim_ascii();
    let (key, mut buffer) = (CString::new(key).unwrap_or_default(), [0; MAX_TEXT_LENGTH + 1]);
    // SAFETY: `info` points to a value of this type.
    let info = convert_from_fortran(Kind::Info, unsafe { info.read() });
    // SAFETY: `flag` is an output flag.
    unsafe { flag.write_flag(false) };
    let words = [
        info,
        key.as_ptr() as usize,
        MAX_TEXT_LENGTH,
        buffer.as_mut_ptr() as usize,
        flag.get_word(),
    ];
    write_error_code(code, call_wrapper(Function::Info_get, &words) as i32);
    // SAFETY: `flag` points to a value of this type.
    (unsafe { flag.read::<i32>() } != 0).then_some(buffer)
}

pub(super) fn get_value(arguments: &[Argument]) {
    if let Some(value) = find_value(arguments) {
        write_text(arguments[3], arguments[7], &value);
    }
}

pub(super) fn get_value_and_length(arguments: &[Argument]) {
    if let Some(value) = find_value(arguments) {
        // SAFETY: argument 2 points to a value of this type.
        let capacity =
            if unsafe { arguments[2].read::<i32>() } == 0 { Argument::NULL } else { arguments[7] };
        // SAFETY: argument 2 is an output argument of this type.
        unsafe { arguments[2].write(write_text(arguments[3], capacity, &value) as i32) };
    }
}

pub(super) fn get_key(arguments: &[Argument]) {
    let &[info, index, key, code, key_length, ..] = arguments else { unreachable!() };
    let (info, mut buffer) =
        // SAFETY: `info` points to a value of this type.
        (convert_from_fortran(Kind::Info, unsafe { info.read() }), [0; MAX_TEXT_LENGTH + 1]);
    // SAFETY: `index` points to a value of this type.
    let words = [info, unsafe { index.read::<i32>() as usize }, buffer.as_mut_ptr() as usize];
    write_error_code(code, call_wrapper(Function::Info_get_nthkey, &words) as i32);
    write_text(key, key_length, &buffer);
}
