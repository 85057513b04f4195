//! How a process becomes a rank, or is replaced by a saved one, and how it ends.

use std::ffi::{CStr, CString, c_int};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32};
use std::time::SystemTime;

use respare_image_abi::context::call_with_context;
use respare_image_abi::system_call::get_process_id;
use respare_image_abi::{IMAGE_STACK, compute_process_digest, thread_pointer};
use respare_output_client::open_files::strip_deleted_suffix;
use respare_rank_ipc::environment::REDUCTION_ORDER_VARIABLES;
use respare_rank_ipc::environment::{RESTORED_PROCESS, SNAPSHOT};
use respare_rank_ipc::{AgentAddress, Greeting, MpiLaunch};

use crate::loader::PreparedLowerHalf;
use crate::lower::{find_lower_half, get_control_block, set_lower_half, with_lower_half};
use crate::signals::SignalActions;
use crate::suspension::Suspension;
use crate::thread_storage::get_thread_storage;
use crate::{MpiLayer, checkpoint_calls, cut, environment, libraries, signals, thread_state};

/// Their devices hold state that no image contains.
const GPU_LIBRARIES: [&CStr; 6] = [
    c"libcuda.so.1",
    c"libcudart.so.12",
    c"libcudart.so.13",
    c"libamdhip64.so.6",
    c"libamdhip64.so.7",
    c"libze_loader.so.1",
];

/// The digest of the process, and when it started.
static PROCESS_START: OnceLock<(u64, SystemTime)> = OnceLock::new();
/// Distinguishes the rank from its forked children. It is 0 until the process is a rank.
static RANK_PROCESS_ID: AtomicI32 = AtomicI32::new(0);
static IS_DISABLED: AtomicBool = AtomicBool::new(false);
static IS_MPI_FINISHED: AtomicBool = AtomicBool::new(false);

/// Runs before `main` in every process that a rank's command starts. If this is the process whose
/// image the job resumes from, it does not return.
pub fn initialize_process<'a>(arguments: impl Iterator<Item = &'a CStr>) {
    environment::record_initial_variables();
    let executable = std::fs::read_link("/proc/self/exe").unwrap_or_default();
    let path = strip_deleted_suffix(executable.as_os_str().as_bytes());
    let digest = compute_process_digest(path, arguments);
    PROCESS_START.get_or_init(|| (digest, SystemTime::now()));
    get_inherited_child_ids();
    crate::interpose::delay_main_thread_exit();
    let restored_digest = environment::find_initial_value(RESTORED_PROCESS);
    if restored_digest.is_some_and(|text| text.to_bytes() == digest.to_string().as_bytes()) {
        become_rank(None);
    }
}

/// Returns the children that the process had before `main`.
pub(crate) fn get_inherited_child_ids() -> &'static [i32] {
    static CHILD_IDS: OnceLock<Vec<i32>> = OnceLock::new();
    CHILD_IDS.get_or_init(|| {
        let text = std::fs::read_to_string("/proc/thread-self/children").unwrap_or_default();
        text.split_whitespace().flat_map(str::parse).collect()
    })
}

/// Returns whether this process may become a rank with images. If not, MPI runs natively.
pub fn is_enabled() -> bool {
    let Some(snapshot) = environment::find_initial_value(SNAPSHOT) else { return false };
    let has_alternative = || {
        checkpoint_calls::is_library_loaded()
            && (is_mpi_running_natively() || GPU_LIBRARIES.into_iter().any(libraries::is_loaded))
    };
    find_lower_half().is_some()
        || environment::is_started_by_agent()
            && !IS_DISABLED.load(Relaxed)
            && (snapshot != c"auto" || !has_alternative())
}

/// An MPI library that is linked into the executable starts without the wrappers.
fn is_mpi_running_natively() -> bool {
    let mut flag = 0;
    // SAFETY: the function has this signature in every MPI, and may be called at any time.
    unsafe {
        let address = libc::dlsym(libc::RTLD_DEFAULT, c"PMPI_Initialized".as_ptr());
        let query: Option<extern "C" fn(&mut c_int) -> c_int> = std::mem::transmute(address);
        query.is_some_and(|query| query(&mut flag) == 0 && flag != 0)
    }
}

/// Leaves the snapshots to the rank library. Returns `false` if it is too late for that.
pub(crate) fn disable_images() -> bool {
    IS_DISABLED.store(true, Relaxed);
    find_lower_half().is_none()
}

/// Ends the job with status 2. `cause` completes "rank N ...".
pub fn fail_unsupported(cause: &str) -> ! {
    AgentAddress::exit_with_failure(cause, |identity, cause| Greeting::Unsupported {
        identity,
        cause,
    })
}

/// Ends the process, and rolls the job back. `cause` completes "rank N ...".
pub fn fail_generation(cause: &str) -> ! {
    AgentAddress::exit_with_failure(cause, |identity, cause| Greeting::Crashed { identity, cause })
}

/// Initializes `library`, which the application has loaded, in the lower half. Returns the
/// provided thread level.
pub fn start_mpi(
    library: &Path,
    required_thread_level: c_int,
    layer: &'static dyn MpiLayer,
) -> c_int {
    let library = CString::new(library.as_os_str().as_bytes()).expect("a path has no zero byte");
    if cut::is_computing() {
        fail_unsupported("calls MPI_Init after its first checkpoint call; call it before");
    }
    crate::interpose::emulate_dumpable_flag();
    crate::unmapping::watch_libc()
        .unwrap_or_else(|error| fail_unsupported(&format!("cannot be split for images: {error}")));
    let mut environment_changes = environment::list_changes();
    // A wrapper script or the program may have changed what the agent has set.
    let pins = REDUCTION_ORDER_VARIABLES.iter().map(|&(name, value)| (name.into(), value.into()));
    environment_changes.extend(pins.chain(layer.list_required_variables()).map(|(name, value)| {
        let convert = |text| CString::new(text).expect("a variable has no zero byte");
        (convert(name), Some(convert(value)))
    }));
    let libraries = libraries::list_in_load_order(&library);
    let launch = MpiLaunch { libraries, thread_level: required_thread_level, environment_changes };
    let provided_level = become_rank(Some(&launch));
    cut::set_mpi_layer(layer);
    crate::stdout_buffering::imitate_mpiexec(&library)
        .unwrap_or_else(|error| fail_unsupported(&format!("cannot be split for images: {error}")));
    provided_level
}

/// Loads the lower half unless it is loaded, and initializes MPI in it if `launch` is given. In a
/// generation that resumes, it restores the image instead and does not return.
pub(crate) fn become_rank(launch: Option<&MpiLaunch>) -> c_int {
    let fail = |error| -> ! { fail_unsupported(&format!("cannot be split for images: {error}")) };
    let mut prepared = find_lower_half().is_none().then(|| {
        crate::interpose::emulate_dumpable_flag();
        thread_pointer::detect_write_instruction();
        thread_state::find_libc_layout();
        crate::interpose::initialize();
        std::sync::LazyLock::force(&crate::lease::VDSO_CLOCK);
        crate::staging::find_library();
        crate::interpose::redirect_execve().unwrap_or_else(|error| fail(error));
        signals::wrap_handlers().unwrap_or_else(|error| fail(error));
        get_thread_storage().is_lower_main_thread.store(true, Relaxed);
        let &(digest, started_at) = PROCESS_START.get().expect("the constructor has run");
        PreparedLowerHalf::prepare(digest, started_at).unwrap_or_else(|error| fail(error))
    });
    record_rank_process();
    let suspension = Suspension::begin();
    suspension.obstacle.as_deref().inspect(|obstacle| fail_unsupported(obstacle));
    let actions = SignalActions::read();
    let mut provided_level = 0;
    suspension.run_as_suspended(|thread, _| {
        // The second libc must find the thread's rseq registration taken.
        thread.resume();
        if let Some(prepared) = &mut prepared {
            // SAFETY: the suspension blocks all signals.
            set_lower_half(unsafe { prepared.start() });
            thread.register_control_block();
            if with_lower_half(|lower_half| lower_half.is_resuming()) {
                thread.unregister_rseq_area();
                replace_process(&suspension, thread.is_main_thread);
            }
        }
        if let Some(launch) = launch {
            provided_level = with_lower_half(|lower_half| lower_half.initialize_mpi(launch));
        }
    });
    actions.install();
    provided_level
}

fn replace_process(suspension: &Suspension, is_main_thread: bool) -> ! {
    if !is_main_thread {
        with_lower_half(|lower_half| {
            lower_half
                .fail_restore("its arguments have changed, and it starts MPI on another thread")
        });
    }
    suspension.terminate_threads();
    // SAFETY: only this thread runs, and it leaves its stack.
    with_lower_half(|lower_half| unsafe {
        call_with_context(Some(IMAGE_STACK.end), |_| lower_half.restore_image())
    });
    unreachable!("a restore does not return")
}

pub(crate) fn record_rank_process() {
    RANK_PROCESS_ID.store(get_process_id(), Relaxed);
}

/// All ranks call it directly before the lower half's `MPI_Finalize`.
pub fn prepare_mpi_finalization() {
    with_lower_half(|lower_half| lower_half.prepare_mpi_finalization());
}

/// Call it after the lower half's `MPI_Finalize`.
pub fn finish_mpi() {
    IS_MPI_FINISHED.store(true, Relaxed);
    with_lower_half(|lower_half| lower_half.finish_mpi());
    if !checkpoint_calls::is_initialized() {
        cut::announce_finalization();
    }
}

pub(crate) fn is_mpi_finished() -> bool {
    IS_MPI_FINISHED.load(Relaxed)
}

/// Returns whether this process is a rank with a lower half. The library that stages files calls it.
#[unsafe(no_mangle)]
pub(crate) extern "C" fn respare_is_image_rank() -> bool {
    RANK_PROCESS_ID.load(Relaxed) == get_process_id() && find_lower_half().is_some()
}

/// Runs when the process calls `exit`.
pub fn finish_process() {
    if respare_is_image_rank() {
        get_control_block().record_exit();
        // MPICH 5 says goodbye to its process manager in an exit handler.
        if is_mpi_finished() {
            with_lower_half(|lower_half| lower_half.run_exit_handlers());
        }
    }
}
