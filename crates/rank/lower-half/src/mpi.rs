//! Loads and initializes the MPI library.

use std::env;
use std::ffi::{CStr, c_int, c_void};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use respare_rank_ipc::MpiLaunch;
use respare_rank_ipc::environment::{
    FOREIGN_PMI_VARIABLES, LOCAL_WINDOW_COMPONENTS, MPI_DEFAULT_PREFIX, PMI_SERVER,
    WINDOW_COMPONENTS,
};

use crate::agent_link::AgentLink;
use crate::collectives::Communicator;
use crate::polling::{SleepingYields, run_with_long_sleeps};

/// `MPI_COMM_WORLD` in the ABI that MPICH and its derivatives share.
const MPICH_COMM_WORLD: usize = 0x4400_0000;
const THREAD_MULTIPLE: c_int = 3;

type InitFunction = unsafe extern "C" fn(usize, usize) -> c_int;
type QueryThreadFunction = unsafe extern "C" fn(&mut c_int) -> c_int;
type InitThreadFunction = unsafe extern "C" fn(usize, usize, c_int, &mut c_int) -> c_int;
type ProbeFunction = unsafe extern "C" fn(c_int, c_int, usize, &mut c_int, &mut [u64; 8]) -> c_int;

/// An initialized MPI library.
#[derive(Clone, Copy)]
pub(crate) struct MpiLibrary {
    probe: ProbeFunction,
    world: usize,
    pub communicator: Communicator,
    pub thread_level: c_int,
}

/// Returns the address of a global symbol, or 0.
pub(crate) fn find_symbol(name: &CStr) -> usize {
    // SAFETY: `name` is a string.
    unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) as usize }
}

/// The hooks of UCX and libfabric invalidate the old range of an `mremap` before they make the system
/// call. The kernel then rejects the new length of 0, and changes nothing.
pub(crate) fn report_unmapping(range: Range<usize>) {
    // SAFETY: the call fails.
    unsafe { libc::mremap(range.start as _, range.len(), 0, 0) };
}

/// No other thread of the lower half may use the environment.
pub(crate) fn apply_environment_changes(launch: &MpiLaunch) {
    for (name, value) in &launch.environment_changes {
        // SAFETY: the arguments are strings, and the caller excludes other threads.
        unsafe {
            match value {
                Some(value) => libc::setenv(name.as_ptr(), value.as_ptr(), 1),
                None => libc::unsetenv(name.as_ptr()),
            };
        }
    }
    apply_agent_settings();
}

/// Changes the variables that the agent has chosen for MPI alone, or that a wrapper script has set
/// for another process manager.
fn apply_agent_settings() {
    let defaults = env::vars_os().filter_map(|(name, value)| {
        Some((name.to_str()?.strip_prefix(MPI_DEFAULT_PREFIX)?.to_owned(), value))
    });
    // SAFETY: as for `apply_environment_changes`, which is the only caller.
    unsafe {
        for (name, value) in defaults.filter(|(name, _)| env::var_os(name).is_none()) {
            env::set_var(name, value);
        }
        if env::var_os(PMI_SERVER).is_some() {
            FOREIGN_PMI_VARIABLES.into_iter().for_each(|name| env::remove_var(name));
        }
        // With its hooks, UCX 1.13 would move the application's heap.
        if !crate::confinement::is_heap_protected() {
            env::set_var("UCX_MEM_EVENTS", "n");
            env::set_var("UCX_RCACHE_ENABLE", "n");
        }
    }
}

/// Open MPI 4's `osc/pt2pt` refuses `MPI_THREAD_MULTIPLE`, so `osc/ucx` replaces it between the workers of one host.
/// Call it once the library is loaded, under the condition of [`apply_environment_changes`].
fn select_threaded_window_components() {
    // ORTE is the runtime of Open MPI up to version 4.
    if find_symbol(c"orte_init") != 0
        && let Some(components) = env::var_os(LOCAL_WINDOW_COMPONENTS)
        && env::var_os(WINDOW_COMPONENTS) == Some(components)
    {
        // SAFETY: the caller excludes other threads.
        unsafe { env::set_var(WINDOW_COMPONENTS, "^pt2pt") };
    }
}

impl MpiLibrary {
    /// An error completes "rank N ...".
    pub fn start(launch: &MpiLaunch, link: &AgentLink) -> Result<Self, String> {
        let _yields = SleepingYields::begin();
        let library = link.report_waiting(|| run_with_long_sleeps(|| Self::initialize(launch)))?;
        let is_multiple = library.thread_level == THREAD_MULTIPLE;
        link.get_control().wait_state.is_thread_multiple.store(is_multiple, Relaxed);
        if !is_multiple {
            crate::progress_hook::register_progress_hook();
        }
        Ok(library)
    }

    fn initialize(launch: &MpiLaunch) -> Result<Self, String> {
        let (library, dependencies) = launch.libraries.split_last().ok_or("has no MPI library")?;
        // SAFETY: the application has loaded the same libraries. The functions have these
        // signatures in every MPI, since a handle is passed in one integer register.
        unsafe {
            // The MPI library's own search then finds each dependency by its SONAME. One that
            // needs symbols of a sibling fails here, and is loaded with the MPI library.
            for path in dependencies {
                libc::dlopen(path.as_ptr(), libc::RTLD_LAZY);
            }
            if libc::dlopen(library.as_ptr(), libc::RTLD_LAZY | libc::RTLD_GLOBAL).is_null() {
                let error = CStr::from_ptr(libc::dlerror()).to_string_lossy();
                return Err(format!("cannot load its MPI library a second time: {error}"));
            }
            let find_function = |name: &CStr| match find_symbol(name) {
                0 => Err(format!("uses {library:?}, which lacks {name:?}")),
                address => Ok(address as *mut c_void),
            };
            let init_thread: InitThreadFunction =
                std::mem::transmute(find_function(c"PMPI_Init_thread")?);
            let init: InitFunction = std::mem::transmute(find_function(c"PMPI_Init")?);
            let query_thread: QueryThreadFunction =
                std::mem::transmute(find_function(c"PMPI_Query_thread")?);
            let probe: ProbeFunction = std::mem::transmute(find_function(c"PMPI_Iprobe")?);
            if launch.thread_level == Some(THREAD_MULTIPLE) {
                select_threaded_window_components();
            }
            let mut thread_level = 0;
            let error = match launch.thread_level {
                Some(required_level) => init_thread(0, 0, required_level, &mut thread_level),
                None => match init(0, 0) {
                    0 => query_thread(&mut thread_level),
                    error => error,
                },
            };
            if error != 0 {
                return Err(format!("cannot initialize MPI: error code {error}"));
            }
            let world = match find_symbol(c"ompi_mpi_comm_world") {
                0 => MPICH_COMM_WORLD,
                address => address,
            };
            Ok(Self { probe, world, communicator: Communicator::duplicate(world), thread_level })
        }
    }

    /// Lets the library send what it has queued, for which other ranks may wait.
    pub fn make_progress(&self) {
        // SAFETY: the call receives nothing, and a status has at most 64 bytes.
        unsafe { (self.probe)(0, 0, self.world, &mut 0, &mut [0; 8]) };
    }
}
