//! User-defined reduction operations.

use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use respare_image::{call_upper_from_any_thread, fail_unsupported};

use crate::abi::{Handle, Kind, Language};
use crate::call::{Call, require_recreated};
use crate::function::{Function, Outcome};
use crate::library::{THUNK_COUNT, define_thunks};
use crate::state::{State, lock_state, run_with_lent_state};
use crate::{call_real, conversion, datatype};

/// MPI passes no context to a callback, so each distinct function gets its own thunk.
static CALLBACKS: [OnceLock<(usize, Language)>; THUNK_COUNT] = [const { OnceLock::new() }; _];
static CALLBACK_COUNT: AtomicUsize = AtomicUsize::new(0);

pub struct UserOperation {
    constructor: Function,
    thunk_index: usize,
    is_commutative: bool,
}

define_thunks!(get_callback_thunk, run_callback);

/// Returns how often the library has called any of the application's operations.
#[inline(always)]
pub(crate) fn get_callback_count() -> usize {
    CALLBACK_COUNT.load(Relaxed)
}

/// The lower half calls this through a thunk.
extern "C" fn run_callback(
    input: usize,
    output: usize,
    length: usize,
    datatype: usize,
    index: usize,
) {
    type Callback = unsafe extern "C" fn(usize, usize, usize, *mut Handle);
    CALLBACK_COUNT.fetch_add(1, Relaxed);
    // SAFETY: MPI calls operations with a pointer of the lower half, and with a pointer to a datatype. The
    // application has registered the function with this signature.
    unsafe {
        call_upper_from_any_thread(|| {
            let _operation = respare_image::enter_user_operation();
            let &(function, language) = CALLBACKS[index].get().expect("the thunk is assigned");
            let mut handle = datatype::find_handle(Kind::Datatype.read(datatype, 0));
            if language != Language::C {
                handle = conversion::convert_to_fortran(Kind::Datatype, handle) as Handle;
            }
            let pointers = [input, output];
            let [input, output] = match language {
                Language::IntelFortran2008 => {
                    pointers.each_ref().map(|word| &raw const *word as usize)
                }
                _ => pointers,
            };
            let function = std::mem::transmute::<usize, Callback>(function);
            run_with_lent_state(|| function(input, output, length, &mut handle));
        });
    }
}

impl UserOperation {
    fn create_real(&self) -> Outcome<usize> {
        let (thunk, mut real) = (get_callback_thunk(self.thunk_index), 0_usize);
        call_real!(self.constructor, thunk, self.is_commutative, &mut real).map(|()| real)
    }
}

/// `constructor` is `Op_create` or `Op_create_c`. A Fortran callback gets a Fortran handle.
pub fn create_operation(
    constructor: Function,
    function: usize,
    is_commutative: bool,
    language: Language,
) -> Outcome<Handle> {
    respare_image::start_proxy_thread();
    let (mut state, callback) = (lock_state(), (function, language));
    let thunk_index = CALLBACKS.iter().position(|slot| *slot.get_or_init(|| callback) == callback);
    let thunk_index = thunk_index.unwrap_or_else(|| {
        fail_unsupported(&format!(
            "creates MPI operations from more than {THUNK_COUNT} distinct functions"
        ))
    });
    let operation = UserOperation { constructor, thunk_index, is_commutative };
    Ok(state.operations.insert(operation.create_real()?, operation))
}

pub fn create(call: Call) -> Outcome {
    let [function, is_commutative, result] = call.get_arguments();
    // Open MPI's own Fortran binding would write to the result as an object. The search refuses that caller.
    if crate::abi::is_open_mpi() {
        crate::fortran::find_fortran_library();
    }
    create_operation(
        call.function,
        function.get_word(),
        is_commutative.get_integer() != 0,
        Language::C,
    )
    // SAFETY: `result` receives a handle of this kind.
    .map(|handle| unsafe { result.write_handle(Kind::Operation, 0, handle) })
}

pub(crate) fn recreate_all(state: &mut State) {
    for (_, operation) in state.operations.iter_mut() {
        operation.real = require_recreated(operation.constructor, operation.create_real());
    }
}
