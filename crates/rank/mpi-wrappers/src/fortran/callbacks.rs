//! Attributes and callbacks, whose values and calling conventions depend on the language.

use super::arguments::write_error_code;
use crate::abi::{Handle, Kind, Language};
use crate::call::Argument;
use crate::function::{Function, Outcome};
use crate::predefined::Predefined;
use crate::{attribute, error_handler, operation};

/// Applies the error handler that a call on `handle` has, and returns the error code.
fn report_outcome(kind: Kind, handle: Handle, outcome: Outcome) -> i32 {
    let object = match kind {
        Kind::Communicator | Kind::Window => (kind, handle),
        _ => (Kind::Communicator, Predefined::World.get_handle()),
    };
    outcome.map_or_else(|error| error_handler::report_error(object, error), |()| 0)
}

pub(super) fn set_attribute(
    kind: Kind,
    handle: Handle,
    keyval: i32,
    value: usize,
    language: Language,
) -> i32 {
    report_outcome(kind, handle, attribute::set_attribute(kind, handle, keyval, value, language))
}

/// `write_value` runs if the attribute exists.
pub(super) fn get_attribute(
    (kind, handle): (Kind, Handle),
    keyval: i32,
    language: Language,
    flag: Argument,
    write_value: impl FnOnce(usize),
) -> i32 {
    let value = attribute::get_attribute(kind, handle, keyval, language);
    report_outcome(
        kind,
        handle,
        // SAFETY: `flag` is an output flag.
        value.map(|value| unsafe { flag.write_flag(value.map(write_value).is_some()) }),
    )
}

/// A new handle is virtual, and therefore the same in Fortran.
pub(super) fn create_operation(language: Language, arguments: &[Argument]) {
    let &[function, flag, result, code, ..] = arguments else { unreachable!() };
    // SAFETY: `flag` points to a value of this type.
    let (function, is_commutative) = (function.get_word(), unsafe { flag.read::<i32>() } != 0);
    let handle =
        operation::create_operation(Function::Op_create, function, is_commutative, language);
    // SAFETY: `result` is an output argument of this type.
    let outcome = handle.map(|handle| unsafe { result.write(handle as i32) });
    write_error_code(code, report_outcome(Kind::Operation, 0, outcome));
}

pub(super) fn create_error_handler(arguments: &[Argument]) {
    let &[function, result, code, ..] = arguments else { unreachable!() };
    // SAFETY: `result` is an output argument of this type.
    unsafe {
        result.write(error_handler::create_handler(function.get_word(), Language::Fortran) as i32)
    };
    write_error_code(code, 0);
}
