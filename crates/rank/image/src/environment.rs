//! The application's environment: its changes before MPI starts, and the variables of a generation.
//!
//! The application owns `environ` and its strings, so a restore changes neither. `getenv` and `exec`
//! substitute the current value of a variable that the agent has set anew.

use std::ffi::{CStr, CString, c_char};
use std::sync::OnceLock;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{Acquire, Release};

pub(crate) use respare_image_abi::variables::split_variable;
use respare_image_abi::variables::{find_value, list_environment_changes};
use respare_rank_ipc::environment::SOCKET;

unsafe extern "C" {
    static mut environ: *mut *mut c_char;
}

static INITIAL_VARIABLES: OnceLock<Vec<CString>> = OnceLock::new();
/// Null before the first restore. Each restore leaks a small table, since `getenv` returns its strings.
static SUBSTITUTIONS: AtomicPtr<Vec<Substitution>> = AtomicPtr::new(std::ptr::null_mut());

/// Two values of one variable, as `NAME=VALUE`.
struct Substitution {
    initial: &'static CStr,
    current: CString,
}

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

pub(crate) fn record_initial_variables() {
    INITIAL_VARIABLES.get_or_init(list_variables);
}

/// Returns the value that the process started with.
pub(crate) fn find_initial_value(name: &str) -> Option<&'static CStr> {
    find_value(INITIAL_VARIABLES.get()?, name.as_bytes())
}

/// Returns the value that the process would have started with in this generation.
pub(crate) fn find_start_value(name: &str) -> Option<&'static CStr> {
    let value = find_initial_value(name)?;
    Some(find_substitute_of(name.as_bytes(), value).map_or(value, |it| split_variable(it).1))
}

/// Returns the variables that the process would have started with in this generation.
pub(crate) fn list_start_variables() -> Vec<CString> {
    substitute_variables(INITIAL_VARIABLES.get_or_init(Vec::new))
}

/// Returns the variables as a program that the process executes would get them.
pub(crate) fn list_current_variables() -> Vec<CString> {
    substitute_variables(&list_variables())
}

fn substitute_variables(variables: &[CString]) -> Vec<CString> {
    variables.iter().map(|it| find_substitute(it).unwrap_or(it).to_owned()).collect()
}

/// Sets, or with `None` removes, each variable of `changes`.
pub(crate) fn apply_changes(variables: &mut Vec<CString>, changes: &[(CString, Option<CString>)]) {
    for (name, value) in changes {
        variables.retain(|variable| split_variable(variable).0 != name.to_bytes());
        let text = value.as_ref().map(|value| [name.to_bytes(), value.to_bytes()].join(&b'='));
        variables.extend(text.and_then(|text| CString::new(text).ok()));
    }
}

pub(crate) fn split_preload_list(list: &CStr) -> impl Iterator<Item = &[u8]> {
    list.to_bytes().split(|byte| b" :".contains(byte)).filter(|path| !path.is_empty())
}

pub(crate) fn is_agent_library(path: &[u8]) -> bool {
    path.starts_with(b"/proc/")
}

/// Returns `LD_PRELOAD` with the user's libraries in `initial_list`, and the agent's in `current_list`.
pub(crate) fn merge_preload_lists(initial_list: &CStr, current_list: &CStr) -> Option<CString> {
    let mut agent_paths = split_preload_list(current_list).filter(|path| is_agent_library(path));
    let paths = split_preload_list(initial_list)
        .filter_map(|path| if is_agent_library(path) { agent_paths.next() } else { Some(path) });
    CString::new([b"LD_PRELOAD=".into(), paths.collect::<Vec<_>>().join(&b' ')].concat()).ok()
}

/// Returns whether the variable `name` is `on`. Ends the job if it is neither that, `off` nor unset.
pub fn is_switch_on(name: &str) -> bool {
    let value = std::env::var_os(name).unwrap_or_default();
    match &*value.to_string_lossy().to_lowercase() {
        "on" | "1" | "y" | "yes" | "true" => true,
        "" | "off" | "0" | "n" | "no" | "false" => false,
        _ => crate::fail_unsupported(&format!("has {name}={value:?}; expected on or off")),
    }
}

pub(crate) fn is_started_by_agent() -> bool {
    find_initial_value(SOCKET).is_some()
}

/// Returns the variables that the application has set or removed since it started.
pub(crate) fn list_changes() -> Vec<(CString, Option<CString>)> {
    let (initial, current) = (INITIAL_VARIABLES.get_or_init(Vec::new), list_variables());
    list_environment_changes(initial, &current)
}

/// Returns this generation's `NAME=VALUE` in place of `variable`, if the process started with that.
pub(crate) fn find_substitute(variable: &CStr) -> Option<&'static CStr> {
    let (name, value) = split_variable(variable);
    find_substitute_of(name, value)
}

/// Like [`find_substitute`], and returns only the value.
pub(crate) fn find_substitute_value(name: &CStr, value: &CStr) -> Option<&'static CStr> {
    find_substitute_of(name.to_bytes(), value).map(|variable| split_variable(variable).1)
}

fn find_substitute_of(name: &[u8], value: &CStr) -> Option<&'static CStr> {
    // SAFETY: a table is never changed or freed.
    let mut substitutions = unsafe { SUBSTITUTIONS.load(Acquire).as_ref() }?.iter();
    Some(&substitutions.find(|it| split_variable(it.initial) == (name, value))?.current)
}

pub(crate) fn has_substitutions() -> bool {
    !SUBSTITUTIONS.load(Acquire).is_null()
}

/// Makes the process and its future children use the agent of this generation. No other thread of
/// the upper half may run.
pub(crate) fn update_after_restore(variables: &[CString]) {
    let find_variable = |name: &[u8]| variables.iter().find(|it| split_variable(it).0 == name);
    let create_substitution = |initial: &'static CString| {
        let current = match split_variable(initial) {
            (name @ b"LD_PRELOAD", list) => {
                merge_preload_lists(list, find_value(variables, name)?)?
            }
            (name, _) => find_variable(name)?.clone(),
        };
        (current != *initial).then_some(Substitution { initial, current })
    };
    let initial_variables = INITIAL_VARIABLES.get().into_iter().flatten();
    let substitutions = initial_variables.filter_map(create_substitution).collect();
    SUBSTITUTIONS.store(Box::into_raw(Box::new(substitutions)), Release);
    if let Some(socket) = find_value(variables, b"RESPARE_OUTPUT_SOCKET")
        && let Some(client) = find_value(variables, b"RESPARE_OUTPUT_CLIENT")
        && let Some(preload_variable) = find_variable(b"LD_PRELOAD")
    {
        crate::staging::reconnect(socket, client, Box::leak(preload_variable.as_c_str().into()));
    }
}
