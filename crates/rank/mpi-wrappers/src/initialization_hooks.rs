//! Takes over `MPI_Init` and `MPI_Init_thread`.
//!
//! A profiling library can define the `MPI_` names, the `PMPI_` names or both, and reach the MPI
//! library by name or through `dlsym`. So the definitions here only redirect the entries of the MPI
//! library itself, and then continue with the definition that the caller would have reached.

use std::ffi::{CStr, c_int};
use std::sync::Once;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use respare_image::{fail_unsupported, is_enabled, patch_function_entries};
use respare_rank_ipc::environment::{LAUNCHER_RANK_VARIABLES, PMI_RANK, PMIX_RANK};
use respare_rank_ipc::tcp_interface::{
    DEFAULT_INCLUSION_VARIABLE, INCLUSION_VARIABLE, has_exclusion,
};

use crate::library::Library;
use crate::lifecycle;

/// A function with fewer parameters ignores the other arguments.
type Initializer = unsafe extern "C" fn(usize, usize, usize, usize) -> c_int;

static HAS_WRITTEN_CONTROL_VARIABLE: AtomicBool = AtomicBool::new(false);

fn require_library() -> Library {
    Library::find_mpi().unwrap_or_else(|| {
        eprintln!("respare: MPI_Init was called, but no shared MPI library is loaded");
        std::process::exit(2)
    })
}

extern "C" fn replace_init() -> c_int {
    lifecycle::initialize(&require_library(), None);
    0
}

extern "C" fn replace_init_thread(
    _: usize,
    _: usize,
    required_level: c_int,
    provided_level: Option<&mut c_int>,
) -> c_int {
    let level = lifecycle::initialize(&require_library(), Some(required_level));
    provided_level.into_iter().for_each(|provided_level| *provided_level = level);
    0
}

fn redirect_entries(library: &Library) {
    let (init, init_thread) =
        (replace_init as *const () as usize, replace_init_thread as *const () as usize);
    let targets = [
        (c"MPI_Init", init),
        (c"PMPI_Init", init),
        (c"MPI_Init_thread", init_thread),
        (c"PMPI_Init_thread", init_thread),
    ];
    let patches = targets.map(|(name, target)| Some((library.find_export(name)?, target)));
    // SAFETY: the entries are functions of the library that no thread has called yet.
    unsafe { patch_function_entries(&Vec::from_iter(patches.into_iter().flatten())) }
        .unwrap_or_else(|error| {
            let path = library.path.display();
            fail_unsupported(&format!("cannot redirect MPI_Init of {path}: {error}"))
        });
}

/// Returns whether the rank's command has removed the variables through which `library` would join the job. That is how
/// a script runs a serial tool that calls `MPI_Init`.
fn is_singleton(library: &Library) -> bool {
    let given_names = std::env::var(LAUNCHER_RANK_VARIABLES).unwrap_or_default();
    let [contact_name, rank_name] = match given_names.split(' ').any(|name| name == PMI_RANK) {
        true if !library.is_open_mpi() => ["PMI_FD", PMI_RANK],
        _ => ["PMIX_NAMESPACE", PMIX_RANK],
    };
    given_names.split(' ').any(|name| name == rank_name)
        && [contact_name, rank_name].iter().all(|name| std::env::var_os(name).is_none())
}

/// Returns whether the MPI library of this process must run in the lower half.
fn is_rank(library: &Library) -> bool {
    is_enabled() && !is_singleton(library)
}

/// Removes the agent's default interface if a wrapper or the library's installation excludes one.
fn remove_conflicting_interface(library: &Library) {
    let [value, default] = [INCLUSION_VARIABLE, DEFAULT_INCLUSION_VARIABLE].map(std::env::var_os);
    if library.is_open_mpi()
        && default.is_some()
        && value == default
        && has_exclusion(|name| std::env::var_os(name), Some(&library.path))
    {
        // SAFETY: the `MPI_Init` of Open MPI changes the environment too.
        unsafe { std::env::remove_var(INCLUSION_VARIABLE) };
    }
}

fn prepare_initializer(name: &CStr) -> Initializer {
    static REDIRECTION: Once = Once::new();
    let library = require_library();
    remove_conflicting_interface(&library);
    if is_rank(&library) {
        if HAS_WRITTEN_CONTROL_VARIABLE.load(Relaxed) {
            fail_unsupported(
                "calls MPI_T_cvar_write, which process images do not support; set the variable in the environment",
            );
        }
        REDIRECTION.call_once(|| redirect_entries(&library));
    }
    find_next_definition(&library, name)
}

/// A library that `dlopen` has loaded can be out of scope.
fn find_next_definition(library: &Library, name: &CStr) -> Initializer {
    // SAFETY: `name` is a C string.
    let next = unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) } as usize;
    let address = Some(next).filter(|&next| next != 0).or_else(|| library.find_export(name));
    // SAFETY: every definition of `name` has this type.
    unsafe {
        std::mem::transmute::<usize, Initializer>(address.expect("every MPI has the function"))
    }
}

/// A session can begin before `MPI_Init`, and would start the library without the wrappers.
fn prepare_session(name: &CStr) -> Initializer {
    if is_rank(&require_library()) {
        fail_unsupported("calls MPI_Session_init, which process images do not support");
    }
    prepare_initializer(name)
}

/// Before `MPI_Init`, a write reaches only the application's copy of the library.
fn write_control_variable(name: &CStr, handle: usize, value: usize) -> c_int {
    // SAFETY: the arguments are the application's.
    let code = unsafe { find_next_definition(&require_library(), name)(handle, value, 0, 0) };
    HAS_WRITTEN_CONTROL_VARIABLE.fetch_or(code == 0, Relaxed);
    code
}

#[unsafe(no_mangle)]
unsafe extern "C" fn MPI_T_cvar_write(handle: usize, value: usize) -> c_int {
    write_control_variable(c"MPI_T_cvar_write", handle, value)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn PMPI_T_cvar_write(handle: usize, value: usize) -> c_int {
    write_control_variable(c"PMPI_T_cvar_write", handle, value)
}

macro_rules! define_initializers {
    ($($name:ident, $symbol:literal, $prepare:ident;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(first: usize, second: usize, third: usize, fourth: usize) -> c_int {
            let initializer = $prepare($symbol);
            // SAFETY: the arguments are the application's.
            unsafe { initializer(first, second, third, fourth) }
        }
    )*};
}

define_initializers! {
    MPI_Init, c"MPI_Init", prepare_initializer;
    PMPI_Init, c"PMPI_Init", prepare_initializer;
    MPI_Init_thread, c"MPI_Init_thread", prepare_initializer;
    PMPI_Init_thread, c"PMPI_Init_thread", prepare_initializer;
    MPI_Session_init, c"MPI_Session_init", prepare_session;
    PMPI_Session_init, c"PMPI_Session_init", prepare_session;
}
