//! The shared memory through which a supervisor stops a rank at a checkpoint call.
//!
//! The rank stores `next_call` and then loads `limit`; the supervisor stores `limit` and then loads
//! `next_call`. All four accesses are sequentially consistent, so at least one side sees the other's
//! store: either the rank stops, or the supervisor learns that the rank has entered the call.

use std::io;
use std::ops::Deref;
use std::os::fd::{AsFd, OwnedFd};
use std::ptr::NonNull;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};

use respare_types::Generation;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

/// The limit that stops no call.
pub const NO_LIMIT: u64 = u64::MAX;

#[repr(C)]
#[derive(Debug)]
pub struct ControlBlock {
    /// The number of checkpoint calls that the rank has entered in its generation.
    next_call: AtomicU64,
    /// The rank asks the supervisor before it passes a call with this index or a higher one.
    limit: AtomicU64,
    /// The newest generation that the supervisor has started.
    generation: AtomicU64,
    /// Whether the rank has called `exit`. Only a parent can read an exit status, and the parent of
    /// a rank can be a wrapper script.
    is_exiting: AtomicBool,
    /// Images: the supervisor sets it to ask for a cut at any MPI call, and the rank clears it.
    is_cut_requested: AtomicBool,
    /// Images: whether the rank waits in an MPI call.
    is_waiting: AtomicBool,
    /// Images: whether the program uses the C API, and can therefore test the stop flag.
    has_stop_flag: AtomicBool,
    /// Images: whether the rank is taking a cut. Other ranks read it.
    pub is_in_cut: AtomicBool,
    /// Images: whether the program had not loaded the C API at its latest cut.
    pub lacks_api: AtomicBool,
    /// Images: grows whenever the rank completes a wait in MPI or enters a step.
    progress_count: AtomicU64,
    /// Images: the sends and collectives that the rank has begun.
    operation_count: AtomicU64,
    pub signal_gate: crate::signal_gate::SignalGate,
    /// Images: overrides `is_waiting`.
    pub wait_state: crate::wait_state::WaitState,
    /// Set while all ranks of the job wait for the log's decision on an epoch. None needs the progress
    /// of MPI then, and a call into MPI would abort the rank after the death of a peer.
    pub is_progress_paused: AtomicBool,
    /// Images: one more than the checkpoint call that sets the program's stop flag, or 0.
    stop_call_count: AtomicU64,
    /// Regions: whether the rank has left its latest cut before all ranks had copied their regions.
    pub has_left_barrier: AtomicBool,
    pub abort_state: crate::AbortState,
    pub lease: crate::Lease,
    pub late_cut: crate::LateCutState,
    pub cpu_lender: crate::CpuLender,
}

// An agent with a shorter block of the same `LINK_VERSION` provides only one page. Only the image
// runtime uses `late_cut` and the later fields, and it is part of the agent.
const _: () = assert!(std::mem::offset_of!(ControlBlock, late_cut) <= 4096);

impl ControlBlock {
    /// For the rank: announces `call`, and returns whether it may pass without asking.
    #[inline]
    pub fn enter_call(&self, call: u64) -> bool {
        self.next_call.store(call + 1, SeqCst);
        call < self.limit.load(SeqCst)
    }

    /// For the rank: starts counting the calls of a new generation.
    pub fn reset_calls(&self) {
        self.next_call.store(0, SeqCst);
    }

    pub fn get_next_call(&self) -> u64 {
        self.next_call.load(SeqCst)
    }

    /// Returns whether the limit stops even the first call.
    pub fn is_first_call_held(&self) -> bool {
        self.limit.load(SeqCst) == 0
    }

    pub fn set_limit(&self, limit: u64) {
        self.limit.store(limit, SeqCst);
    }

    /// Ends the rank's generation: every communicator operation and checkpoint call notices.
    pub fn start_generation(&self, generation: Generation) {
        self.generation.store(generation.0, Release);
        self.set_limit(0);
    }

    #[inline]
    pub fn get_generation(&self) -> Generation {
        Generation(self.generation.load(Acquire))
    }

    pub fn set_cut_requested(&self, is_requested: bool) {
        self.is_cut_requested.store(is_requested, Release);
    }

    #[inline]
    pub fn is_cut_requested(&self) -> bool {
        self.is_cut_requested.load(Acquire)
    }

    #[inline]
    pub fn set_waiting(&self, is_waiting: bool) {
        self.is_waiting.store(is_waiting, Relaxed);
    }

    pub fn is_waiting(&self) -> bool {
        self.wait_state.is_waiting(self.is_waiting.load(Relaxed))
    }

    /// Concurrent calls can count as one.
    #[inline]
    pub fn record_progress(&self) {
        self.progress_count.store(self.get_progress_count() + 1, Relaxed);
    }

    #[inline]
    pub fn get_progress_count(&self) -> u64 {
        self.progress_count.load(Relaxed)
    }

    /// The caller excludes concurrent calls.
    #[inline]
    pub fn record_operation(&self) {
        self.operation_count.store(self.operation_count.load(Relaxed) + 1, Relaxed);
    }

    /// Returns a measure of the rank's work that, unlike `get_progress_count`, does not depend on
    /// how long it has waited: its checkpoint calls, sends and collectives.
    pub fn get_work_count(&self) -> u64 {
        self.get_next_call() + self.operation_count.load(Relaxed)
    }

    pub fn record_stop_flag(&self) {
        self.has_stop_flag.store(true, Release);
    }

    pub fn has_stop_flag(&self) -> bool {
        self.has_stop_flag.load(Acquire) || self.get_next_call() > 0
    }

    /// Only the first request counts, since another rank may have acted on it.
    pub fn request_stop_at(&self, call: u64) {
        let _ = self.stop_call_count.compare_exchange(0, call + 1, SeqCst, SeqCst);
    }

    #[inline]
    pub fn get_stop_call(&self) -> Option<u64> {
        self.stop_call_count.load(SeqCst).checked_sub(1)
    }

    pub fn record_exit(&self) {
        self.is_exiting.store(true, Release);
    }

    pub fn is_exiting(&self) -> bool {
        self.is_exiting.load(Acquire)
    }
}

/// A mapping of a [`ControlBlock`].
#[derive(Debug)]
pub struct SharedControlBlock(NonNull<ControlBlock>);

// SAFETY: the block consists of atomics, and the mapping is not bound to a thread.
unsafe impl Send for SharedControlBlock {}
// SAFETY: as above.
unsafe impl Sync for SharedControlBlock {}

impl SharedControlBlock {
    /// Returns a block of zeros, and the file through which the rank maps it.
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = memfd_create("respare-control-block", flags)?;
        ftruncate(&file, size_of::<ControlBlock>() as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK)?;
        Ok((Self::map(&file)?, file))
    }

    /// Maps a file that [`Self::create`] returned.
    pub fn map(file: impl AsFd) -> io::Result<Self> {
        Self::map_near(file, 0)
    }

    /// Like [`Self::map`], at `hint` if that address is unused.
    pub fn map_near(file: impl AsFd, hint: usize) -> io::Result<Self> {
        let (length, protection) = (size_of::<ControlBlock>(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel chooses an unused address range.
        let address = unsafe { mmap(hint as _, length, protection, MapFlags::SHARED, file, 0)? };
        Ok(Self(NonNull::new(address.cast()).expect("mmap does not return address 0")))
    }
}

impl Deref for SharedControlBlock {
    type Target = ControlBlock;

    #[inline]
    fn deref(&self) -> &ControlBlock {
        // SAFETY: the page is mapped until `drop`, and both processes access it through atomics.
        unsafe { self.0.as_ref() }
    }
}

impl Drop for SharedControlBlock {
    fn drop(&mut self) {
        // SAFETY: `self` owns the mapping, and no reference into it outlives `self`.
        let _ = unsafe { munmap(self.0.as_ptr().cast(), size_of::<ControlBlock>()) };
    }
}
