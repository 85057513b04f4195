//! Everything that the wrappers know about a rank, and the lock that protects it.

use std::cell::UnsafeCell;
use std::collections::{BTreeMap, VecDeque};
use std::mem::MaybeUninit;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use respare_image::CriticalSection;

use crate::abi::{Handle, Kind, RealHandle};
use crate::attribute::Keyval;
use crate::call_history::CallHistory;
use crate::clock::read_clock;
use crate::communicator::{self, Communicator};
use crate::cut::Control;
use crate::datatype::{self, Datatypes};
use crate::error_handler::{CodeChange, ErrorHandler};
use crate::group::Group;
use crate::handle_table::{Table, is_virtual};
use crate::info::Hints;
use crate::negotiation::Negotiator;
use crate::operation::UserOperation;
use crate::point_to_point::Traffic;
use crate::predefined::{self, Predefined};
use crate::probe::MatchedMessage;
use crate::properties::{self, Properties};
use crate::request::Requests;
use crate::require_real;

/// Busy waiting yields the processor after this many attempts.
const SPIN_COUNT: u32 = 256;
/// The owner of the lock can be waiting in the library for the progress thread that asks for it.
const PROGRESS_THREAD_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct State {
    pub communicators: Table<Communicator>,
    /// Those without references, the oldest first.
    pub(crate) retired_communicators: VecDeque<Handle>,
    /// The parent of each incomplete `MPI_Comm_idup` of Open MPI. That library starts nonblocking
    /// collectives on the parent whenever it makes progress. Any progress by the runtime could so
    /// order them before the application's next one on some ranks, and after it on others.
    pub(crate) duplicated_communicators: Vec<Handle>,
    pub datatypes: Datatypes,
    pub error_handlers: Table<ErrorHandler>,
    pub files: Table<crate::file::File>,
    pub groups: Table<Group>,
    /// By the real handle. An entry can be out of date after a restore.
    group_handles: BTreeMap<RealHandle, Handle>,
    pub infos: Table<Hints>,
    pub keyvals: Table<Keyval>,
    pub(crate) messages: Table<MatchedMessage>,
    pub operations: Table<UserOperation>,
    pub requests: Requests,
    pub windows: Table<crate::window::Window>,
    pub properties: BTreeMap<(Kind, Handle), Properties>,
    pub negotiator: Negotiator,
    pub(crate) call_history: CallHistory,
    pub(crate) replay_log: crate::replay::ReplayLog,
    pub(crate) guard_limits: crate::guard::GuardLimits,
    pub(crate) control: Control,
    pub(crate) traffic: Traffic,
    /// The virtual handle of each info object that is older than `MPI_Init`.
    pub(crate) early_infos: BTreeMap<Handle, Handle>,
    pub(crate) code_changes: Vec<CodeChange>,
    /// The application holds pointers to these values.
    pub(crate) predefined_attributes: BTreeMap<i32, Box<i32>>,
    /// How many communicators each set of ranks has created without a common parent.
    pub(crate) creation_counts: BTreeMap<u64, u64>,
}

impl State {
    /// Returns the null handle for an invalid one: either MPI ignores the argument, or it reports
    /// the error.
    #[inline(always)]
    pub fn get_real(&self, kind: Kind, handle: Handle) -> RealHandle {
        let real = match kind {
            Kind::Info => self.infos.find_real(self.resolve_info(handle)),
            _ if !is_virtual(handle) => None,
            Kind::Communicator => self.communicators.find_real(handle),
            Kind::Datatype => self.datatypes.table.find_real(handle),
            Kind::File => self.files.find_real(handle),
            Kind::Group => self.groups.find_real(handle),
            Kind::Operation => self.operations.find_real(handle),
            Kind::Window => self.windows.find_real(handle),
            Kind::ErrorHandler | Kind::Message | Kind::Request => None,
        };
        real.or_else(|| predefined::find_real(handle).filter(|_| !is_virtual(handle)))
            .unwrap_or_else(|| kind.get_real_null())
    }

    fn resolve_info(&self, handle: Handle) -> Handle {
        self.early_infos.get(&handle).copied().unwrap_or(handle)
    }

    /// Returns a handle for a new group or info object, or for a predefined object.
    pub fn adopt(&mut self, kind: Kind, real: RealHandle) -> Handle {
        match kind {
            _ if real == kind.get_real_null() => kind.get_null(),
            Kind::Group if real == Predefined::EmptyGroup.get_real() => {
                Predefined::EmptyGroup.get_handle()
            }
            Kind::Group => self.adopt_group(real),
            Kind::Info => self.infos.insert(real, Hints::default()),
            _ => predefined::find_handle(real).unwrap_or(kind.get_null()),
        }
    }

    /// `MPI_Comm_group` only adds a reference to the communicator's group, so some programs never free it.
    fn adopt_group(&mut self, mut real: RealHandle) -> Handle {
        if let Some(&handle) = self.group_handles.get(&real)
            && self.groups.find_real(handle) == Some(real)
        {
            self.groups.retain(handle);
            require_real!(Group_free, &mut real);
            return handle;
        }
        let handle = self.groups.insert(real, Group::default());
        self.group_handles.insert(real, handle);
        handle
    }

    /// Keeps an object alive, with its real handle, even if the application frees it.
    #[inline(always)]
    pub fn retain(&mut self, kind: Kind, handle: Handle) -> bool {
        match kind {
            Kind::Communicator => self.communicators.retain(handle),
            Kind::Datatype => self.datatypes.table.retain(handle),
            Kind::ErrorHandler => self.error_handlers.retain(handle),
            Kind::Group => self.groups.retain(handle),
            Kind::Info => self.infos.retain(handle),
            Kind::Operation => self.operations.retain(handle),
            Kind::File | Kind::Message | Kind::Request | Kind::Window => false,
        }
    }

    /// Retains an argument that MPI may ignore, and that can therefore hold any value.
    pub fn retain_or_null(&mut self, kind: Kind, handle: Handle) -> Handle {
        if self.retain(kind, handle) || !is_virtual(handle) { handle } else { kind.get_null() }
    }

    /// Undoes [`Self::retain`], or drops the application's reference.
    #[inline(always)]
    pub fn release(&mut self, kind: Kind, handle: Handle) {
        match kind {
            Kind::Communicator => communicator::release(self, handle),
            _ if is_virtual(handle) || kind == Kind::Info => self.release_virtual(kind, handle),
            _ => {}
        }
    }

    fn release_virtual(&mut self, kind: Kind, handle: Handle) {
        match kind {
            Kind::Datatype => datatype::release(self, handle),
            Kind::ErrorHandler => drop(self.error_handlers.release(handle)),
            Kind::Group if let Some(mut group) = self.groups.release(handle) => {
                self.group_handles.remove(&group.real);
                require_real!(Group_free, &mut group.real);
            }
            Kind::Info if let Some(mut info) = self.infos.release(self.resolve_info(handle)) => {
                self.early_infos.remove(&handle);
                require_real!(Info_free, &mut info.real);
            }
            Kind::Operation if let Some(mut operation) = self.operations.release(handle) => {
                require_real!(Op_free, &mut operation.real);
            }
            _ => {}
        }
    }

    /// Forgets the name and the error handler of an object that no longer exists.
    pub fn remove_properties(&mut self, kind: Kind, handle: Handle) {
        properties::remove(self, kind, handle);
    }
}

struct SharedState(UnsafeCell<MaybeUninit<State>>);

// SAFETY: only the thread in `OWNER` accesses the state.
unsafe impl Sync for SharedState {}

static STATE: SharedState = SharedState(UnsafeCell::new(MaybeUninit::uninit()));
/// The thread pointer of the lock's owner, or 0. Unlike a thread id, it survives a restore.
static OWNER: AtomicUsize = AtomicUsize::new(0);
/// The value of `OWNER` while `LENDER` runs a user operation, and no thread has borrowed the lock.
const LENT: usize = 1;
static LENDER: AtomicUsize = AtomicUsize::new(0);
static WAITING_THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Holds the lock and a critical section, so real handles stay valid.
///
/// The lock is reentrant for user operations, which the lower half calls and which can query
/// datatypes. No other application code runs while it is held.
pub struct StateGuard {
    /// What `OWNER` was before: 0, [`LENT`] or this thread.
    previous_owner: usize,
    _section: CriticalSection,
}

/// Must precede every other use of the state.
pub(crate) fn initialize_state() {
    // SAFETY: no wrapper is installed yet.
    unsafe { (*STATE.0.get()).write(State::default()) };
}

#[inline(always)]
pub(crate) fn get_thread_pointer() -> usize {
    let pointer;
    // SAFETY: the first word of the thread control block points to the block.
    unsafe {
        std::arch::asm!("mov {}, fs:0", out(reg) pointer, options(nostack, readonly, preserves_flags));
    }
    pointer
}

#[inline(always)]
pub(crate) fn try_lock_state() -> Option<StateGuard> {
    let (section, thread) = (CriticalSection::enter(), get_thread_pointer());
    match OWNER.compare_exchange(0, thread, Acquire, Relaxed) {
        Err(LENT) if LENDER.load(Relaxed) == thread => try_borrow_state(),
        Err(owner) if owner != thread => None,
        Ok(previous_owner) | Err(previous_owner) => {
            Some(StateGuard { previous_owner, _section: section })
        }
    }
}

#[cold]
fn try_borrow_state() -> Option<StateGuard> {
    let section = CriticalSection::enter();
    let previous_owner =
        OWNER.compare_exchange(LENT, get_thread_pointer(), Acquire, Relaxed).ok()?;
    Some(StateGuard { previous_owner, _section: section })
}

/// Like [`lock_state`], and also succeeds while another thread runs a user operation. The caller must change nothing,
/// and while [`StateGuard::is_borrowed`] must not call the library, whose locks that thread can hold.
#[inline(always)]
pub fn lock_state_for_query() -> StateGuard {
    try_lock_state().unwrap_or_else(|| wait_for_lock(true))
}

/// Runs a user `operation`, which can wait for a thread that makes a local call, as Python's waits for the GIL.
pub(crate) fn run_with_lent_state(operation: impl FnOnce()) {
    let thread = get_thread_pointer();
    if OWNER.load(Relaxed) != thread {
        return operation();
    }
    LENDER.store(thread, Relaxed);
    OWNER.store(LENT, Release);
    operation();
    let mut backoff = Backoff::default();
    while OWNER.compare_exchange(LENT, thread, Acquire, Relaxed).is_err() {
        backoff.spin();
    }
}

#[inline(always)]
pub fn lock_state() -> StateGuard {
    try_lock_state().unwrap_or_else(|| wait_for_lock(false))
}

/// Waits outside a critical section, since the owner can be taking a cut.
#[cold]
fn wait_for_lock(can_borrow: bool) -> StateGuard {
    WAITING_THREAD_COUNT.fetch_add(1, Relaxed);
    let mut backoff = Backoff::default();
    let deadline =
        respare_image::is_on_proxy_storage().then(|| read_clock() + PROGRESS_THREAD_TIMEOUT);
    loop {
        if deadline.is_some_and(|deadline| read_clock() > deadline) {
            respare_image::fail_unsupported(
                "has a user operation that calls MPI on the library's progress thread while another thread \
                 waits in MPI; turn asynchronous progress off",
            );
        }
        let guard = match OWNER.load(Relaxed) {
            LENT if can_borrow => try_borrow_state(),
            0 | LENT => try_lock_state(),
            _ => None,
        };
        if let Some(guard) = guard {
            WAITING_THREAD_COUNT.fetch_sub(1, Relaxed);
            return guard;
        }
        backoff.spin();
    }
}

impl StateGuard {
    #[inline(always)]
    pub fn is_borrowed(&self) -> bool {
        self.previous_owner == LENT
    }

    /// Lets other threads call MPI during a blocking call of the lower half. The caller must have
    /// made a cut impossible, as `collective::begin_collective` does.
    #[inline(always)]
    pub fn run_unlocked<R>(&mut self, call: impl FnOnce() -> R) -> R {
        if self.previous_owner != 0 {
            return call();
        }
        OWNER.store(0, Release);
        let result = call();
        // `self` takes over the lock, and has its own critical section.
        lock_state().previous_owner = get_thread_pointer();
        result
    }
}

impl Drop for StateGuard {
    #[inline(always)]
    fn drop(&mut self) {
        OWNER.store(self.previous_owner, Release);
    }
}

impl Deref for StateGuard {
    type Target = State;
    #[inline(always)]
    fn deref(&self) -> &State {
        // SAFETY: the state is initialized, and this thread holds the lock.
        unsafe { (*STATE.0.get()).assume_init_ref() }
    }
}

impl DerefMut for StateGuard {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut State {
        // SAFETY: the state is initialized, and this thread holds the lock.
        unsafe { (*STATE.0.get()).assume_init_mut() }
    }
}

/// Paces a busy wait.
#[derive(Default)]
pub struct Backoff {
    attempt_count: u32,
}

impl Backoff {
    pub fn spin(&mut self) {
        self.attempt_count = self.attempt_count.wrapping_add(1);
        if self.attempt_count >= SPIN_COUNT && self.attempt_count.is_multiple_of(16) {
            std::thread::yield_now();
        }
    }

    /// Spins between two acquisitions of the lock, and lets a waiting thread have it.
    pub fn pass_lock(&mut self) {
        if WAITING_THREAD_COUNT.load(Relaxed) != 0 {
            std::thread::yield_now();
        }
        self.spin();
    }
}
