//! Error handlers and error codes. The lower half returns errors for an object that has a
//! user-defined handler, and the wrapper calls the handler when it holds no lock.

use std::ffi::CString;

use crate::abi::{Handle, Kind, Language, RealHandle};
use crate::call::{Call, Parameter, RealCall};
use crate::function::{Error, Function, Outcome};
use crate::handle_table::is_virtual;
use crate::predefined::Predefined;
use crate::properties::find_function;
use crate::state::{State, lock_state};
use crate::{call_real, communicator, conversion};

#[derive(Clone, Copy)]
pub struct ErrorHandler {
    function: usize,
    language: Language,
}

/// A call that has added or removed an error class, code or string.
pub(crate) struct CodeChange {
    function: Function,
    input: i32,
    text: CString,
    result: i32,
}

pub(crate) fn get_real_handler(state: &State, handler: Handle) -> RealHandle {
    match state.error_handlers.get(handler) {
        Some(_) => Predefined::ErrorsReturn.get_real(),
        None => state.get_real(Kind::ErrorHandler, handler),
    }
}

fn find_handler(state: &State, object: (Kind, Handle)) -> Option<Handle> {
    state.properties.get(&object)?.error_handler
}

/// A Fortran handler gets a Fortran handle.
pub fn create_handler(function: usize, language: Language) -> Handle {
    lock_state().error_handlers.insert(0, ErrorHandler { function, language })
}

fn record_handler(state: &mut State, object: (Kind, Handle), handler: Handle) {
    state.retain(Kind::ErrorHandler, handler);
    if let Some(previous) =
        state.properties.entry(object).or_default().error_handler.replace(handler)
    {
        state.release(Kind::ErrorHandler, previous);
    }
}

/// Records what the lower half has done for a new object.
pub fn inherit_handler(state: &mut State, parent: (Kind, Handle), child: (Kind, Handle)) {
    if let Some(handler) = find_handler(state, parent) {
        record_handler(state, child, handler);
    }
}

pub fn handle_create(call: Call) -> Outcome {
    let [function, result] = call.get_arguments();
    // SAFETY: `result` receives a handle of this kind.
    unsafe {
        result.write_handle(Kind::ErrorHandler, 0, create_handler(function.get_word(), Language::C))
    };
    Ok(())
}

pub fn handle_set(call: Call) -> Outcome {
    let (mut state, handler) = (lock_state(), call.arguments[1].get_word());
    let mut real_call = RealCall::translate(&state, call);
    real_call.words[1] = get_real_handler(&state, handler);
    // The duplicate of an incomplete `MPI_Comm_idup` has no real handle until [`apply_recorded_handler`].
    let (kind, handle) = call.get_object();
    if kind != Kind::Communicator || state.communicators.find_real(handle) != Some(0) {
        real_call.run()?;
    }
    record_handler(&mut state, (kind, handle), handler);
    Ok(())
}

/// Follows the successful end of the `MPI_Comm_idup` that has created `communicator`.
pub(crate) fn apply_recorded_handler(state: &State, communicator: Handle) {
    if let Some(handler) = find_handler(state, (Kind::Communicator, communicator)) {
        let real = state.communicators[communicator].real;
        crate::require_real!(Comm_set_errhandler, real, get_real_handler(state, handler));
    }
}

pub fn handle_get(call: Call) -> Outcome {
    let mut state = lock_state();
    let handler = match find_handler(&state, call.get_object()) {
        Some(handler) => state.retain_or_null(Kind::ErrorHandler, handler),
        None => {
            let real = RealCall::translate(&state, call).create(Kind::ErrorHandler)?;
            state.adopt(Kind::ErrorHandler, real)
        }
    };
    // SAFETY: argument 1 receives a handle of this kind.
    unsafe { call.arguments[1].write_handle(Kind::ErrorHandler, 0, handler) };
    Ok(())
}

pub fn handle_call(call: Call) -> Outcome {
    report_error(call.get_object(), Error::new(call.arguments[1].get_integer()));
    Ok(())
}

/// Applies the error handler of `object`, and returns the code for the application.
pub fn report_error((kind, handle): (Kind, Handle), error: Error) -> i32 {
    let state = lock_state();
    let handler =
        find_handler(&state, (kind, handle)).and_then(|handler| state.error_handlers.get(handler));
    let Some(ErrorHandler { function, language }) = handler.map(|handler| handler.value) else {
        if !error.is_from_library {
            let _ = call_real!(
                find_function(kind, "call_errhandler"),
                state.get_real(kind, handle),
                error.code
            );
        }
        return error.code;
    };
    drop(state);
    let (mut code, mut handle) = match language {
        Language::C => (error.code, handle),
        _ => (error.code, conversion::convert_to_fortran(kind, handle) as Handle),
    };
    type Handler = unsafe extern "C-unwind" fn(*mut Handle, *mut i32, ...);
    // SAFETY: the application has registered the function with this signature. Open MPI passes a
    // message and a null pointer as further arguments.
    unsafe {
        std::mem::transmute::<usize, Handler>(function)(
            &mut handle,
            &mut code,
            c"".as_ptr(),
            0_usize,
        )
    };
    error.code
}

#[cold]
pub(crate) fn report_call_error(call: Call, error: Error) -> i32 {
    let state = lock_state();
    let arguments = call.list_parameters().filter_map(|(parameter, argument)| match parameter {
        Parameter::Handle(kind) => Some((kind, argument.get_word())),
        // SAFETY: `argument` points to handles of this kind.
        Parameter::HandleReference(kind) => Some((kind, unsafe { argument.read_handle(kind, 0) })),
        _ => None,
    });
    let named = error.object.map(|(kind, handle)| (kind, handle as Handle));
    let null_file =
        call.function.get_name().starts_with("File_").then(|| (Kind::File, Kind::File.get_null()));
    let object = named.into_iter().chain(arguments).find_map(|(kind, handle)| match kind {
        Kind::Communicator if null_file.is_none() => Some((
            kind,
            communicator::get_public_handle(communicator::resolve(&state, handle).ok()?),
        )),
        Kind::File | Kind::Window => is_virtual(handle).then_some((kind, handle)),
        _ => None,
    });
    drop(state);
    if null_file.is_none() {
        respare_image::get_abort_state().record_returned_error(error.code);
    }
    report_error(
        object.or(null_file).unwrap_or((Kind::Communicator, Predefined::World.get_handle())),
        error,
    )
}

impl CodeChange {
    fn apply(&self) -> Outcome<i32> {
        let mut result = 0_i32;
        match self.function {
            Function::Add_error_class => call_real!(self.function, &mut result),
            Function::Add_error_code => call_real!(self.function, self.input, &mut result),
            _ => call_real!(self.function, self.input, self.text.as_ptr()),
        }?;
        Ok(result)
    }
}

pub fn change_codes(call: Call) -> Outcome {
    let (mut state, [last]) = (lock_state(), call.get_last_arguments());
    // SAFETY: `last` is a C string.
    let text = (call.function == Function::Add_error_string)
        .then(|| unsafe { last.get_string() }.to_owned());
    let input = call.arguments[0].get_integer();
    let mut change =
        CodeChange { function: call.function, input, text: text.unwrap_or_default(), result: 0 };
    change.result = change.apply()?;
    if matches!(call.function, Function::Add_error_class | Function::Add_error_code) {
        // SAFETY: `last` is an output argument of this type.
        unsafe { last.write(change.result) };
    }
    state.code_changes.push(change);
    Ok(())
}

pub(crate) fn repeat_code_changes(state: &State) {
    for change in &state.code_changes {
        if change.apply().ok() != Some(change.result) {
            let (name, code) = (change.function.get_name(), change.result);
            respare_image::fail_unsupported(&format!(
                "does not get {code} from MPI_{name} again in a restore"
            ));
        }
    }
}
