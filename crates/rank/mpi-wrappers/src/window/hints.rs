//! The hints of a window. They describe the application's epochs, which the real window does not
//! have, so the wrappers keep them and the library never sees them.

use std::ffi::CStr;

use super::find_window;
use crate::abi::{Kind, RealHandle};
use crate::call::Call;
use crate::function::{Function, Outcome};
use crate::info::Hints;
use crate::state::{State, lock_state};

pub(super) const NONCONTIGUOUS_KEY: &CStr = c"alloc_shared_noncontig";
/// The keys that the standard defines. A library can report further ones.
const STANDARD_KEYS: [&CStr; 6] = [
    c"no_locks",
    c"accumulate_ordering",
    c"accumulate_ops",
    c"same_size",
    c"same_disp_unit",
    NONCONTIGUOUS_KEY,
];

/// Returns the content of the call's info argument.
pub(super) fn read_argument(state: &State, call: Call) -> Hints {
    Hints::read(state.get_real(Kind::Info, call.get_handle(Kind::Info)))
}

/// Unknown keys are ignored.
fn apply_changes(hints: &mut Hints, changes: Hints) {
    for (key, value) in changes.0 {
        match hints.0.iter_mut().find(|(known_key, _)| *known_key == key) {
            Some((_, known_value)) => *known_value = value,
            None if STANDARD_KEYS.contains(&&*key) => hints.0.push((key, value)),
            None => {}
        }
    }
}

/// Returns the library's defaults for the window `real`, changed by the application's `hints`.
pub(super) fn merge_with_defaults(real: RealHandle, hints: Hints) -> Hints {
    let mut defaults = Hints::read_from_object(Function::Win_get_info, real);
    apply_changes(&mut defaults, hints);
    defaults
}

pub(crate) fn set_info(call: Call) -> Outcome {
    let mut state = lock_state();
    let changes = read_argument(&state, call);
    apply_changes(&mut find_window(&mut state, call.get_handle(Kind::Window))?.hints, changes);
    Ok(())
}

pub(crate) fn get_info(call: Call) -> Outcome {
    let (mut state, [handle, result]) = (lock_state(), call.get_arguments());
    let real = find_window(&mut state, handle.get_word())?.hints.create_real();
    // SAFETY: `result` receives a handle of this kind.
    unsafe { result.write_handle(Kind::Info, 0, state.adopt(Kind::Info, real)) };
    Ok(())
}
