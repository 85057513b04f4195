//! The name, the error handler and the attributes of an object.

use std::ffi::{CStr, CString};

use crate::abi::{Handle, Kind};
use crate::attribute::Attribute;
use crate::call::{Call, RealCall};
use crate::function::{Function, Outcome};
use crate::state::{State, lock_state};
use crate::{error_handler, require_real};

/// At least `MPI_MAX_OBJECT_NAME` of every library.
const NAME_CAPACITY: usize = 256;

#[derive(Default)]
pub struct Properties {
    /// With the function that sets it.
    name: Option<(Function, CString)>,
    /// Holds a reference.
    pub(crate) error_handler: Option<Handle>,
    /// In the order in which they were set.
    pub(crate) attributes: Vec<Attribute>,
}

/// Returns the function that is named `MPI_Comm_SUFFIX` for communicators.
pub(crate) fn find_function(kind: Kind, suffix: &str) -> Function {
    let prefix = match kind {
        Kind::File => "File_",
        Kind::Window => "Win_",
        _ => "Comm_",
    };
    let mut functions = Function::ALL.into_iter();
    functions
        .find(|function| function.get_name().strip_prefix(prefix) == Some(suffix))
        .expect("the table has the function")
}

pub fn set_name(call: Call) -> Outcome {
    let mut state = lock_state();
    RealCall::translate(&state, call).run()?;
    // SAFETY: argument 1 is a C string.
    let name = unsafe { call.arguments[1].get_string() }.to_owned();
    state.properties.entry(call.get_object()).or_default().name = Some((call.function, name));
    Ok(())
}

/// Open MPI's default name has a context id, which a restore changes.
pub(crate) fn keep_window_name(state: &mut State, handle: Handle) {
    let mut name = [0_u8; NAME_CAPACITY];
    require_real!(Win_get_name, state.windows[handle].real, &mut name, &mut 0_i32);
    let name = CStr::from_bytes_until_nul(&name).unwrap_or_default().to_owned();
    state.properties.entry((Kind::Window, handle)).or_default().name =
        Some((Function::Win_set_name, name));
}

pub(crate) fn remove(state: &mut State, kind: Kind, handle: Handle) {
    if let Some(handler) =
        state.properties.remove(&(kind, handle)).and_then(|properties| properties.error_handler)
    {
        state.release(Kind::ErrorHandler, handler);
    }
}

/// Repeats the settings in a new lower half.
pub(crate) fn apply_all(state: &State) {
    for (&(kind, handle), properties) in &state.properties {
        let real = state.get_real(kind, handle);
        if let Some((function, name)) = &properties.name {
            require_real!(*function, real, name.as_ptr());
        }
        if let Some(handler) = properties.error_handler {
            require_real!(
                find_function(kind, "set_errhandler"),
                real,
                error_handler::get_real_handler(state, handler)
            );
        }
    }
}
