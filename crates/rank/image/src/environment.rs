//! The application's environment: its changes before MPI starts, and its update after a restore.

use std::ffi::{CStr, CString, c_char};
use std::sync::OnceLock;

use respare_image_abi::LowerHalf;
use respare_rank_ipc::environment::SOCKET;

unsafe extern "C" {
    static mut environ: *mut *mut c_char;
}

static INITIAL_VARIABLES: OnceLock<Vec<CString>> = OnceLock::new();

/// Returns the slots of `environ`. No other thread may change the environment meanwhile.
fn iterate_slots() -> impl Iterator<Item = *mut *mut c_char> {
    // SAFETY: `environ` is null, or an array that ends with a null pointer.
    unsafe {
        let first = environ;
        let slots = (0..).map(move |index| first.wrapping_add(index));
        slots.take_while(move |slot| !first.is_null() && !slot.read().is_null())
    }
}

/// Returns the variables as `NAME=VALUE`.
pub(crate) fn list_variables() -> Vec<CString> {
    // SAFETY: each slot holds a string.
    iterate_slots().map(|slot| unsafe { CStr::from_ptr(*slot) }.to_owned()).collect()
}

pub(crate) fn split_variable(variable: &CStr) -> (&[u8], &CStr) {
    let bytes = variable.to_bytes();
    let length = bytes.iter().position(|&byte| byte == b'=').unwrap_or(bytes.len());
    (&bytes[..length], &variable[bytes.len().min(length + 1)..])
}

fn find_value<'a>(variables: &'a [CString], name: &[u8]) -> Option<&'a CStr> {
    let mut pairs = variables.iter().map(|variable| split_variable(variable));
    pairs.find(|(other, _)| *other == name).map(|(_, value)| value)
}

pub(crate) fn record_initial_variables() {
    INITIAL_VARIABLES.get_or_init(list_variables);
}

/// Returns the value that the process started with.
pub(crate) fn find_initial_value(name: &str) -> Option<&'static CStr> {
    find_value(INITIAL_VARIABLES.get()?, name.as_bytes())
}

pub(crate) fn is_started_by_agent() -> bool {
    find_initial_value(SOCKET).is_some()
}

/// Returns the variables that the application has set or removed since it started.
pub(crate) fn list_changes() -> Vec<(CString, Option<CString>)> {
    let (initial, current) = (INITIAL_VARIABLES.get_or_init(Vec::new), list_variables());
    let changed = current.iter().filter(|variable| !initial.contains(variable));
    let missing = initial.iter().filter(|variable| !current.contains(variable));
    let create_change = |variable: &CString| {
        let name = split_variable(variable).0;
        Some((CString::new(name).ok()?, find_value(&current, name).map(CStr::to_owned)))
    };
    missing.chain(changed).filter_map(create_change).collect()
}

/// Makes the process and its future children use the agent of this generation. No other thread of
/// the upper half may run.
pub(crate) fn update_after_restore(lower_half: &dyn LowerHalf) {
    let variables = lower_half.get_generation_variables();
    // SAFETY: each slot holds a string. The old one stays, since `getenv` may have returned it.
    unsafe {
        for slot in iterate_slots() {
            let (name, value) = split_variable(CStr::from_ptr(*slot));
            let mut pairs = variables.iter().map(|variable| (variable, split_variable(variable)));
            if let Some((variable, (_, new_value))) = pairs.find(|(_, pair)| pair.0 == name)
                && new_value != value
            {
                *slot = variable.clone().into_raw();
            }
        }
    }
    let socket = find_value(variables, b"RESPARE_OUTPUT_SOCKET");
    if let Some((socket, client)) = socket.zip(find_value(variables, b"RESPARE_OUTPUT_CLIENT")) {
        crate::staging::reconnect(socket, client);
    }
}
