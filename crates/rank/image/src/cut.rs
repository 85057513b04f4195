//! Steps and cuts, and the part that the MPI wrappers take in them.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use respare_image_abi::context::call_with_context;
use respare_image_abi::{IMAGE_STACK, SuspendedProcess};
use respare_rank_ipc::MonotonicTime;

use crate::lower::{call_lower, get_control_block, get_lower_half, with_lower_half};
use crate::runtime_stack::{CUT_STACK_BYTES, run_on_runtime_stack};
use crate::signals::SignalActions;
use crate::suspension::{check_restored_registers, resume_process};
use crate::wait_state::{enter_runtime_wait, enter_runtime_work};
use crate::{checkpoint_calls, environment, interpose, process};

/// A program that links the C API gets this long to reach its first checkpoint call. After that,
/// cuts at any MPI call protect it until it does.
const FIRST_CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// What the MPI wrappers do for a cut.
pub trait MpiLayer: Sync {
    /// Returns the variables that the lower MPI library must see, whatever the user has set.
    fn list_required_variables(&self) -> Vec<(String, String)> {
        Vec::new()
    }

    /// Runs while the rank waits for its agent in a checkpoint call. It must match no message.
    fn make_progress(&self);

    /// Runs in a checkpoint call while [`is_cut_requested`].
    fn serve_requested_cut(&self);

    /// Runs in a signal handler outside MPI, until the cut is taken or a short time has passed. `is_deferred`
    /// says that a command has kept the rank from the supervisor's attempt, which can have ended.
    fn serve_forced_cut(&self, _is_deferred: bool) {}

    /// Makes MPI quiescent until [`Self::resume`]. All ranks are in the same checkpoint call.
    fn quiesce(&self);

    /// Copies to the upper half what only the lower half holds. It runs on all ranks, while their
    /// other threads are suspended. An error completes "rank N ...", and refuses the cut.
    fn save_state(&self) -> Result<(), String>;

    /// Follows every [`Self::save_state`], before the other threads continue. If `is_restored`, the
    /// lower half has a newly initialized MPI library.
    fn resume(&self, is_restored: bool);
}

static MPI_LAYER: OnceLock<&'static dyn MpiLayer> = OnceLock::new();
static MPI_READY_AT: OnceLock<MonotonicTime> = OnceLock::new();
static WORLD_COLLECTIVE_COUNT: AtomicU64 = AtomicU64::new(0);
/// The smallest step that the next requested cut can have.
static MIN_CUT_STEP: AtomicU64 = AtomicU64::new(0);
/// One more than the step to which stdout is attributed, or 0.
static STDOUT_STEP: AtomicU64 = AtomicU64::new(0);
/// Whether the agent knows that the rank has finished its start.
static IS_COMPUTING: AtomicBool = AtomicBool::new(false);
/// Whether [`FIRST_CALL_TIMEOUT`] is running. A restore does not set it again.
static IS_BEFORE_FIRST_CALL: AtomicBool = AtomicBool::new(false);
static IS_FINALIZED: AtomicBool = AtomicBool::new(false);

pub(crate) fn set_mpi_layer(layer: &'static dyn MpiLayer) {
    MPI_LAYER.get_or_init(|| layer);
}

/// Returns `None` unless MPI is initialized and not finalized.
#[inline]
pub(crate) fn find_mpi_layer() -> Option<&'static dyn MpiLayer> {
    MPI_LAYER.get().copied().filter(|_| !process::is_mpi_finished())
}

/// Allows requests for cuts. Call it at the end of `MPI_Init`.
pub fn announce_mpi_ready() {
    MPI_READY_AT.get_or_init(MonotonicTime::now);
    crate::forced_cut::allow_forced_cuts();
    IS_BEFORE_FIRST_CALL.store(!is_computing(), Relaxed);
    if !checkpoint_calls::is_library_loaded() {
        announce_computing();
    }
}

fn announce_computing() {
    IS_BEFORE_FIRST_CALL.store(false, Relaxed);
    if !IS_COMPUTING.swap(true, Relaxed) {
        if checkpoint_calls::is_initialized() {
            get_control_block().record_stop_flag();
        }
        with_lower_half(|lower_half| lower_half.announce_computing());
    }
}

pub(crate) fn is_computing() -> bool {
    IS_COMPUTING.load(Relaxed)
}

/// Records that the arrival at a checkpoint call has told the agent the same.
pub(crate) fn record_computing() {
    IS_BEFORE_FIRST_CALL.store(false, Relaxed);
    IS_COMPUTING.store(true, Relaxed);
}

pub(crate) fn announce_finalization() {
    if !IS_FINALIZED.swap(true, Relaxed) {
        with_lower_half(|lower_half| lower_half.announce_finalization());
    }
}

/// Counts a blocking collective of all ranks, which is a step unless the program has its own.
/// With `orders_stdout` it also begins a step of stdout. Pass the result to [`call_lower_in_step`].
#[inline]
pub fn enter_world_collective(orders_stdout: bool) -> Option<u64> {
    WORLD_COLLECTIVE_COUNT.store(WORLD_COLLECTIVE_COUNT.load(Relaxed) + 1, Relaxed);
    get_control_block().record_progress();
    if !checkpoint_calls::is_library_loaded() {
        let step = orders_stdout.then(|| STDOUT_STEP.load(Relaxed).max(1))?;
        record_stdout_step(step);
        return Some(step);
    }
    if !IS_COMPUTING.load(Relaxed) {
        apply_first_call_timeout();
    }
    None
}

/// Call it in each MPI call in which a cut can fall.
#[inline(always)]
pub fn check_first_call_timeout() {
    if IS_BEFORE_FIRST_CALL.load(Relaxed) {
        apply_first_call_timeout();
    }
}

#[cold]
fn apply_first_call_timeout() {
    if let Some(&ready_at) = MPI_READY_AT.get()
        && let age = MonotonicTime::now().duration_since(ready_at)
        && age > FIRST_CALL_TIMEOUT
        && !crate::output_paths::prolongs_initialization(age)
    {
        announce_computing();
    }
}

/// Like [`call_lower`], and attributes later stdout to a result of [`enter_world_collective`]. That
/// saves a second switch of the thread pointer.
///
/// # Safety
/// As for [`call_lower`].
#[inline(always)]
pub unsafe fn call_lower_in_step<R>(step: Option<u64>, call: impl FnOnce() -> R) -> R {
    // SAFETY: the method runs entirely in the lower half, and the caller restricts `call`.
    unsafe {
        call_lower(
            #[inline(always)]
            || {
                step.inspect(|&step| get_lower_half().enter_step(step, false));
                call()
            },
        )
    }
}

#[inline]
fn record_stdout_step(step: u64) {
    STDOUT_STEP.store(STDOUT_STEP.load(Relaxed).max(step.saturating_add(1)), Relaxed);
}

/// Attributes later stdout to `step`.
#[inline]
pub(crate) fn enter_step(step: u64) {
    record_stdout_step(step);
    let is_checkpoint_call = checkpoint_calls::is_library_loaded();
    with_lower_half(|lower_half| lower_half.enter_step(step, is_checkpoint_call));
}

/// Records whether the calling thread waits in MPI. The end of a wait counts as progress.
#[inline]
pub fn report_waiting(is_waiting: bool) {
    let control = get_control_block();
    // Another thread may wait for a message during the whole run.
    if crate::thread_storage::get_thread_storage().is_lower_main_thread.load(Relaxed) {
        control.set_waiting(is_waiting);
        if is_waiting { control.cpu_lender.continue_wait() } else { control.cpu_lender.end_wait() }
    }
    if !is_waiting {
        control.record_progress();
    }
}

/// Counts a send or a collective, from whose rate the agent measures what a checkpoint costs. The
/// caller holds the lock of the MPI layer.
#[inline(always)]
pub fn record_operation() {
    crate::lease::wait_for_lease();
    get_control_block().record_operation();
}

/// Returns whether the agent asks for a cut at any MPI call. All ranks get the request.
#[inline(always)]
pub fn is_cut_requested() -> bool {
    get_control_block().is_cut_requested()
}

/// Answers the request for a cut, once MPI is quiescent on all ranks. The cut treats this rank's last
/// `uncounted_step_count` collectives of all ranks as not begun. Returns `true` in a restored process
/// that should take another cut before it continues, as after an OOM kill; see [`is_next_cut_awaited`].
pub fn take_requested_cut(uncounted_step_count: u64) -> bool {
    get_control_block().set_cut_requested(false);
    // Steps also grow in a program without collectives.
    let step = (WORLD_COLLECTIVE_COUNT.load(Relaxed) - uncounted_step_count)
        .max(MIN_CUT_STEP.load(Relaxed));
    MIN_CUT_STEP.store(step + 1, Relaxed);
    if !take_cut(step, interpose::read_host_time()) {
        return false;
    }
    // Afterwards, any epoch can set the limit.
    let is_held = get_control_block().is_first_call_held();
    announce_computing();
    is_held
}

/// Returns whether the agent holds the rank for an epoch whose cut it has not requested yet.
pub fn is_next_cut_awaited() -> bool {
    get_control_block().is_first_call_held() && !is_cut_requested()
}

/// Answers the request for a cut without one. `reason` completes "rank N ...".
pub fn decline_requested_cut(reason: &str) {
    get_control_block().set_cut_requested(false);
    if !IS_FINALIZED.load(Relaxed) {
        with_lower_half(|lower_half| lower_half.refuse_cut(reason, true));
    }
}

/// Saves an image if the agent wants one. Returns `true` in a process that was restored from it.
pub(crate) fn take_cut(step: u64, held_since: MonotonicTime) -> bool {
    let mut is_restored = false;
    run_on_runtime_stack(CUT_STACK_BYTES, || is_restored = save_and_resume(step, held_since));
    is_restored
}

fn save_and_resume(step: u64, held_since: MonotonicTime) -> bool {
    let saved_errno = errno::errno();
    let _work = enter_runtime_work();
    checkpoint_calls::read_stop_request();
    get_control_block().lacks_api.store(!checkpoint_calls::is_library_loaded(), Relaxed);
    crate::tile_registers::verify_restore();
    let staging_obstacle = crate::staging::check_cut().map(|obstacle| (obstacle, false));
    let staging_obstacle =
        staging_obstacle.or(crate::output_paths::find_obstacle().zip(Some(true)));
    let (layer, suspension) = (find_mpi_layer(), crate::staging::suspend_outside_calls());
    let mpi_obstacle = layer.and_then(|layer| {
        let _wait = enter_runtime_wait();
        layer.save_state().err()
    });
    let actions = SignalActions::read();
    let tiles = crate::tile_registers::capture_tiles();
    let libc_obstacle =
        staging_obstacle.or(interpose::prepare_cut()).or(tiles.as_ref().err().copied());
    let process = SuspendedProcess { step, held_since, resume: resume_process };
    get_control_block().signal_gate.close();
    let is_restored = suspension.run_as_suspended(|_, thread_obstacle| {
        let transient_obstacle = suspension.obstacle.as_deref().or(mpi_obstacle.as_deref());
        let (thread_obstacle, transient_obstacle) = match libc_obstacle {
            Some((obstacle, true)) => (thread_obstacle, transient_obstacle.or(Some(obstacle))),
            Some((obstacle, false)) => (Some(obstacle), transient_obstacle),
            None => (thread_obstacle, transient_obstacle),
        };
        let is_finalized = IS_FINALIZED.load(Relaxed);
        if is_finalized || thread_obstacle.or(transient_obstacle).is_some() {
            with_lower_half(|lower_half| lower_half.skip_image());
        }
        with_lower_half(|lower_half| match (thread_obstacle, transient_obstacle) {
            _ if is_finalized => {}
            (Some(obstacle), _) => lower_half.refuse_cut(obstacle, false),
            (_, Some(obstacle)) => lower_half.refuse_cut(obstacle, true),
            (None, None) => {
                let save_image = |_| {
                    lower_half.save_image(process);
                    0
                };
                // SAFETY: only the thread that holds the suspension uses the stack.
                unsafe { call_with_context(Some(IMAGE_STACK.end), save_image) };
            }
        });
    });
    get_control_block().signal_gate.open();
    if is_restored {
        adopt_new_process(&actions);
        check_restored_registers(tiles.ok().flatten().and_then(|tiles| tiles.load_and_compare()));
    }
    interpose::resume(is_restored);
    layer.inspect(|layer| {
        let _wait = enter_runtime_wait();
        layer.resume(is_restored)
    });
    drop(suspension);
    errno::set_errno(saved_errno);
    is_restored
}

fn adopt_new_process(actions: &SignalActions) {
    actions.install();
    process::record_rank_process();
    environment::update_after_restore(&crate::lower::get_restoration().generation_variables);
    checkpoint_calls::record_restore();
    IS_COMPUTING.store(false, Relaxed);
    if let Some(step) = STDOUT_STEP.load(Relaxed).checked_sub(1) {
        enter_step(step);
    }
}
