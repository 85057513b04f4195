//! Generalized requests, which the lower half never sees.

use crate::abi::{Handle, Kind, Status};
use crate::call::Call;
use crate::function::{Error, Outcome};
use crate::request::{self, Definition, Phase, Request, create_invalid_request_error};
use crate::state::{State, lock_state};

type Callback = Option<unsafe extern "C-unwind" fn(usize, usize, usize) -> i32>;

#[derive(Clone, Copy)]
pub struct Callbacks {
    query: Callback,
    free: Callback,
    cancel: Callback,
    extra_state: usize,
    is_fortran: bool,
}

impl Callbacks {
    fn run(self, callback: Callback, argument: Option<usize>) -> Outcome {
        let Some(callback) = callback else { return Ok(()) };
        let mut code = 0_i32;
        let address = &raw mut code as usize;
        // SAFETY: each callback takes the extra state and at most one more word. Fortran returns
        // its error code in a further argument, which C ignores.
        let result = unsafe { callback(self.extra_state, argument.unwrap_or(address), address) };
        match if self.is_fortran { code } else { result } {
            0 => Ok(()),
            code => Err(Error::new(code)),
        }
    }

    pub fn finish(self, is_freed: bool) -> (Status, Outcome) {
        let mut status = Status::create_empty();
        let outcome = self.run(self.query, Some(&raw mut status as usize));
        (status, outcome.and(if is_freed { self.free() } else { Ok(()) }))
    }

    pub fn free(self) -> Outcome {
        self.run(self.free, None)
    }

    pub fn cancel(self, is_complete: bool) -> Outcome {
        let flag = usize::from(is_complete);
        self.run(self.cancel, Some(if self.is_fortran { &raw const flag as usize } else { flag }))
    }
}

pub fn find_completed(state: &State, handle: Handle) -> Option<Callbacks> {
    let request = state.requests.table.get(handle)?;
    match (request.definition.as_deref(), request.phase) {
        (Some(&Definition::Generalized(callbacks)), Phase::Complete(..)) => Some(callbacks),
        _ => None,
    }
}

pub fn start(call: Call) -> Outcome {
    let [query, free, cancel, extra_state, result] = call.get_arguments();
    // SAFETY: the arguments are function pointers, or null.
    let [query, free, cancel] = [query, free, cancel]
        .map(|argument| unsafe { std::mem::transmute::<usize, Callback>(argument.get_word()) });
    let callbacks =
        Callbacks { query, free, cancel, extra_state: extra_state.get_word(), is_fortran: false };
    let request = Request::define(Definition::Generalized(callbacks), Phase::Suspended);
    // SAFETY: `result` receives a handle of this kind.
    unsafe {
        result.write_handle(Kind::Request, 0, lock_state().requests.table.insert(0, request))
    };
    Ok(())
}

pub(crate) fn use_fortran_callbacks(handle: Handle) {
    if let Some(request) = lock_state().requests.table.get_mut(handle)
        && let Some(Definition::Generalized(callbacks)) = request.definition.as_deref_mut()
    {
        callbacks.is_fortran = true;
    }
}

pub fn complete(call: Call) -> Outcome {
    let (mut state, (_, handle)) = (lock_state(), call.get_object());
    let request = state.requests.table.get(handle).ok_or_else(create_invalid_request_error)?;
    let Some(&Definition::Generalized(callbacks)) = request.definition.as_deref() else {
        return Err(create_invalid_request_error());
    };
    let is_detached = request.is_detached;
    request::set_complete(&mut state, handle, Status::create_empty(), Ok(()));
    drop(state);
    if is_detached { callbacks.free() } else { Ok(()) }
}
