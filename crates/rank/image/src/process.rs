//! How a process becomes a rank, or is replaced by a saved one, and how it ends.

use std::ffi::{CStr, CString, c_int};
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32};
use std::time::SystemTime;

use respare_image_abi::context::call_with_context;
use respare_image_abi::system_call::get_process_id;
use respare_image_abi::{IMAGE_STACK, Task, thread_pointer};
use respare_rank_ipc::environment::REDUCTION_ORDER_VARIABLES;
use respare_rank_ipc::environment::{LOWER_HALF, RESTORE_ROLE, SNAPSHOT};
use respare_rank_ipc::process_tree::RestoreRole;
use respare_rank_ipc::{AgentAddress, Greeting, MpiLaunch};

use crate::loader::PreparedLowerHalf;
use crate::lower::{find_lower_half, get_control_block, set_lower_half, with_lower_half};
use crate::signals::SignalActions;
use crate::suspension::Suspension;
use crate::thread_state::ThreadState;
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

static START_TIME: OnceLock<SystemTime> = OnceLock::new();
/// Distinguishes the rank from its forked children. It is 0 until the process is a rank.
static RANK_PROCESS_ID: AtomicI32 = AtomicI32::new(0);
static IS_DISABLED: AtomicBool = AtomicBool::new(false);
static IS_MPI_FINISHED: AtomicBool = AtomicBool::new(false);

/// Runs before `main` in every process that a rank's command starts. If an image is to replace the
/// process, it does not return.
pub fn initialize_process() {
    environment::record_initial_variables();
    get_start_time();
    get_inherited_child_ids();
    crate::interpose::delay_main_thread_exit();
    if environment::find_initial_value(LOWER_HALF).is_none() {
        return;
    }
    crate::program_start::count_initial_objects();
    // A program that is launched for regions is never an image.
    if checkpoint_calls::is_library_loaded()
        && [SNAPSHOT, RESTORE_ROLE].iter().all(|it| environment::find_initial_value(it).is_none())
    {
        return;
    }
    let saved_errno = errno::errno();
    prepare_for_cuts();
    if let Some(text) = environment::find_initial_value(RESTORE_ROLE) {
        let role = text.to_str().ok().and_then(RestoreRole::decode);
        let fail =
            || fail_unsupported(&format!("has the invalid variable {RESTORE_ROLE}={text:?}"));
        crate::tree_launch::assume_role(role.unwrap_or_else(fail));
    }
    crate::suspension::install_handler();
    errno::set_errno(saved_errno);
}

/// Does what needs the loader. Any process can become a member, whose cuts run in a signal handler.
fn prepare_for_cuts() {
    thread_pointer::detect_write_instruction();
    thread_state::find_libc_layout();
    crate::interpose::initialize();
    crate::staging::find_library();
    let result = crate::loader::find_loaded_objects()
        .and_then(|()| crate::interpose::redirect_execve())
        .and_then(|()| crate::interpose::redirect_waits())
        .and_then(|()| crate::unmapping::redirect_mmap())
        .and_then(|()| signals::wrap_handlers());
    if let Err(error) = result {
        crate::interpose::record_obstacle(format!("cannot be split for images: {error}").leak());
    }
    // SAFETY: the call has no precondition. Some of the lookups have failed.
    unsafe { libc::dlerror() };
}

pub(crate) fn get_start_time() -> SystemTime {
    *START_TIME.get_or_init(SystemTime::now)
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

/// Reports that the image cannot continue on this host. `cause` completes "cannot restore rank N: ...".
pub fn fail_restore(cause: &str) -> ! {
    if find_lower_half().is_some() {
        with_lower_half(|lower_half| lower_half.fail_restore(cause));
    }
    AgentAddress::exit_with_failure(cause, |identity, cause| Greeting::CannotRestore {
        identity,
        cause,
    })
}

/// Initializes `library`, which the application has loaded, in the lower half. Returns the
/// provided thread level.
pub fn start_mpi(
    library: &Path,
    required_thread_level: Option<c_int>,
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

fn prepare_lower_half(task: Task<'_>, variables: Vec<CString>) -> PreparedLowerHalf<'_> {
    get_thread_storage().is_lower_main_thread.store(true, Relaxed);
    PreparedLowerHalf::prepare(task, variables)
        .unwrap_or_else(|error| fail_unsupported(&format!("cannot be split for images: {error}")))
}

/// Runs `prepared` on the suspended `thread`, until it has joined the agent.
fn start_lower_half(prepared: &mut PreparedLowerHalf<'_>, thread: &ThreadState) {
    // SAFETY: the suspension blocks all signals.
    set_lower_half(unsafe { prepared.start() }.expect("the lower half hosts a rank"));
    thread.register_control_block();
}

/// Loads the lower half unless it is loaded, and initializes MPI in it if `launch` is given.
pub(crate) fn become_rank(launch: Option<&MpiLaunch>) -> c_int {
    let mut prepared = find_lower_half().is_none().then(|| {
        crate::interpose::emulate_dumpable_flag();
        std::sync::LazyLock::force(&crate::lease::VDSO_CLOCK);
        // A direct system call can have installed a handler since the start.
        signals::wrap_handlers().unwrap_or_else(|error| {
            fail_unsupported(&format!("cannot be split for images: {error}"))
        });
        let task = Task::HostRank { inherited_child_ids: get_inherited_child_ids(), links: &[] };
        prepare_lower_half(task, environment::list_current_variables())
    });
    record_rank_process();
    let suspension = begin_suspension();
    let actions = SignalActions::read();
    let mut provided_level = 0;
    suspension.run_as_suspended(|thread, _| {
        // The second libc must find the thread's rseq registration taken.
        thread.resume();
        if let Some(prepared) = &mut prepared {
            start_lower_half(prepared, thread);
        }
        if let Some(launch) = launch {
            provided_level = with_lower_half(|lower_half| lower_half.initialize_mpi(launch));
        }
    });
    actions.install();
    provided_level
}

fn begin_suspension() -> Suspension {
    let suspension = Suspension::begin();
    suspension.obstacle.as_deref().inspect(|obstacle| fail_unsupported(obstacle));
    suspension
}

/// Ends the threads that constructors have started, and blocks all signals. Returns the calling thread.
fn terminate_other_threads() -> ThreadState {
    std::mem::ManuallyDrop::new(begin_suspension()).terminate_threads();
    let thread = ThreadState::capture();
    thread.resume();
    thread
}

/// Replaces this process by the saved rank. `links` are those of [`RestoreRole::Rank`].
pub(crate) fn restore_rank(links: &[RawFd], variables: Vec<CString>) -> ! {
    crate::interpose::emulate_dumpable_flag();
    let task = Task::HostRank { inherited_child_ids: &[], links };
    let mut prepared = prepare_lower_half(task, variables);
    let thread = terminate_other_threads();
    start_lower_half(&mut prepared, &thread);
    thread.unregister_rseq_area();
    // SAFETY: only this thread runs, and it leaves its stack.
    with_lower_half(|lower_half| unsafe {
        call_with_context(Some(IMAGE_STACK.end), |_| lower_half.restore_image())
    });
    unreachable!("a restore does not return")
}

/// Replaces this process by the member whose image the rank sends on `link`.
pub(crate) fn restore_member(link: RawFd, variables: Vec<CString>) -> ! {
    let thread = terminate_other_threads();
    let release_thread = &|| _ = thread.unregister_rseq_area();
    let mut prepared = prepare_lower_half(Task::RestoreMember { link, release_thread }, variables);
    // SAFETY: all signals are blocked.
    unsafe { prepared.start() };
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
